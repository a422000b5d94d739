//! One committee and its child, vote by vote: Raft, the restart gate, moves, carve-outs, cold starts, a new
//! key and a decree.
//!
//! The rest of the network is one record, [`Outside`](outside::Outside), which never forgets. The
//! [`network`](crate::network) model checks when that is so, and takes from this one that Raft and the gate hold.
//!
//! # What it leaves out
//! - A request and its answer are one step. An answer may be lost, and stays on record while its sender restarts
//!   or is restored, which stands in for a late answer. Late requests are left to `keelway-raft`'s random test.
//! - Every change is flushed at once, an append carries the whole log, and there are no pre-votes.
//! - Catch-up is an append. The contents of namespaces, and certificates, are not modelled.
//! - Progress is checked only as "somebody can be elected".

mod approvals;
mod bounds;
pub mod checks;
mod consensus;
mod host;
mod new_keys;
mod notices;
mod outside;
mod replica;
mod state;

pub use bounds::{Bounds, Rule};
use replica::{Kind, Member, Role, Term};
use state::{Broken, Committee, State};
use stateright::{Model, Property};

pub const NO_LOSS: &str = "a committed entry is never lost or changed";
pub const ONE_LEADER: &str = "a term is led once";
pub const ONE_OWNER: &str = "a child commits only after its carve-out";
pub const REPLACED: &str = "a replaced committee saves no write that comes after the new era began";
pub const APPROVED: &str = "a committee moves only with its majority's approval";
pub const ELECTABLE: &str = "somebody can be elected";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// The candidate moves to `term`, unless it already stands there, and gets one vote.
    Vote {
        committee: Committee,
        candidate: Member,
        term: Term,
        voter: Member,
    },
    Append {
        committee: Committee,
        leader: Member,
        kind: Kind,
    },
    Replicate {
        committee: Committee,
        leader: Member,
        follower: Member,
        answered: bool,
    },
    Notice {
        committee: Committee,
        leader: Member,
        follower: Member,
    },
    /// The member applies the carve-out.
    Replay(Member),
    /// The member hears of the certified birth.
    HearOfBirth(Member),
    /// The process restarts, and its note survives.
    Restart(Member),
    /// The host restarts, and the note is gone.
    Reboot(Member),
    BackUp(Member),
    /// The disk is copied, and the copy runs on another host. The first host keeps its note.
    MoveDisk(Member),
    /// The process is paused, and a snapshot of its disk runs on another host.
    Pause(Member),
    /// The process starts on the old copy, with whatever note its host has, or the paused one goes on.
    Restore(Member),
    Vouch(Member),
    /// The counter asks outside, for the starts that have answered it.
    Clear {
        committee: Committee,
        counter: Member,
    },
    /// The roster, or half of the outsiders, stores the joint charter's certificate.
    RecordMove,
    /// The roster stores the decree that replaces the parent.
    RecordDecree,
    StoreDecree(Member),
    Approve(Member),
    /// The member's view of the roster changes, so that it would no longer approve.
    Regret(Member),
    TakeNewKey,
    /// The member gets an entry from the dormant seat.
    Inherit(Member),
    GiveWay,
}

impl Model for Bounds {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::founded(self)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for member in self.living() {
            for committee in [Committee::Parent, Committee::Child] {
                let Some(replica) = state.replica(committee, member) else { continue };
                let first_term = replica.term + Term::from(replica.role != Role::Candidate);
                let is_alone =
                    replica.config(self).is_some_and(|it| it.voters.with(it.outgoing).iter().eq([member]));
                for other in self.living().filter(|other| *other != member || is_alone) {
                    let vote = |term| Action::Vote { committee, candidate: member, term, voter: other };
                    actions.extend((first_term..=self.terms[committee as usize]).map(vote));
                    if replica.role == Role::Leader && other != member {
                        let send = |answered| Action::Replicate {
                            committee,
                            leader: member,
                            follower: other,
                            answered,
                        };
                        actions.push(send(true));
                        actions.extend(self.lost_answers.then(|| send(false)));
                        let notice = Action::Notice { committee, leader: member, follower: other };
                        actions.extend(self.notices.then_some(notice));
                    }
                }
                actions.extend(self.cold_starts.then_some(Action::Clear { committee, counter: member }));
                if replica.role == Role::Leader {
                    let append = |kind| Action::Append { committee, leader: member, kind };
                    actions.extend(
                        [Kind::Write, Kind::LateWrite, Kind::Joint, Kind::Leave, Kind::CarveOut].map(append),
                    );
                }
            }
            self.host_actions(state, member, actions);
            actions.extend(self.named_lost.map(|_| Action::StoreDecree(member)));
            if self.approvals {
                actions.extend([Action::Approve(member), Action::Regret(member)]);
            }
        }
        self.key_actions(actions);
        actions.extend(self.cold_starts.then_some(Action::RecordMove));
        actions.extend(self.named_lost.map(|_| Action::RecordDecree));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        match action {
            Action::Vote { committee, candidate, term, voter } => {
                self.vote(&mut state, committee, candidate, term, voter)?;
            }
            Action::Append { committee, leader, kind } => self.append(&mut state, committee, leader, kind)?,
            Action::Replicate { committee, leader, follower, answered } => {
                self.replicate(&mut state, committee, leader, follower, answered)?;
            }
            Action::Notice { committee, leader, follower } => {
                self.notice(&mut state, committee, leader, follower)?
            }
            Action::Replay(member) => self.replay(&mut state, member)?,
            Action::HearOfBirth(member) => self.hear_of_birth(&mut state, member)?,
            Action::Restart(member) => self.restart(&mut state, member),
            Action::Reboot(member) => state.reboot(member),
            Action::BackUp(member) => state.back_up(member, false),
            Action::MoveDisk(member) => state.back_up(member, true),
            Action::Pause(member) => state.pause(member),
            Action::Restore(member) => self.restore(&mut state, member)?,
            Action::Vouch(member) => state.vouch(member),
            Action::Clear { committee, counter } => self.clear(&mut state, committee, counter)?,
            Action::RecordMove => state.record_move()?,
            Action::RecordDecree => state.outside.has_decree = true,
            Action::StoreDecree(member) => self.store_decree(&mut state, member)?,
            Action::Approve(member) => self.approve(&mut state, member)?,
            Action::Regret(member) => state.regret(member),
            Action::TakeNewKey => self.take_new_key(&mut state)?,
            Action::Inherit(member) => self.inherit(&mut state, member)?,
            Action::GiveWay => self.give_way(&mut state)?,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, state: &State| state.broken != Some(Broken::Loss)),
            Property::always(ONE_LEADER, |_, state: &State| state.broken != Some(Broken::LedTwice)),
            Property::always(ONE_OWNER, |_, state: &State| {
                state.history[Committee::Child as usize].committed.is_empty()
                    || state.has_committed(Kind::CarveOut)
            }),
            Property::always(REPLACED, |_, state: &State| !state.has_committed(Kind::LateWrite)),
            Property::always(APPROVED, |bounds: &Self, state: &State| {
                !state.has_committed(Kind::Joint) || bounds.is_approved(state)
            }),
            Property::always(ELECTABLE, Self::is_electable),
        ]
    }
}
