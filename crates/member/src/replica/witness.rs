//! Holds what catch-up has copied from the leader against a second member's list.
//!
//! A certified head proves its entries, but nothing proves that there are no later ones, and no other namespaces. So the survey
//! is made again with another voter that has reached the offer's position, and anything more that it
//! holds is fetched from there.
//!
//! A learner waits for such a witness as long as it takes: its move needs a majority of the voters
//! anyway. A voter may be the very member that the majority lacks, so it goes on alone if none answers.
//! It then keeps asking, and makes that survey once one does.

use super::Replica;
use crate::host::Host;
use crate::messages::peer::{MemberMessage, Offer, Want};
use crate::messages::record::Row;
use keelway_format::{Member, NsId};
use keelway_marks::{mark, rule};
use keelway_raft::Index;
use std::time::Duration;

pub(super) const ASK_EVERY: Duration = Duration::from_millis(100);
pub(super) const VOTER_WAITS: Duration = Duration::from_millis(500);
/// A sound voter has what its leader has within this time. After it, the next offer starts afresh.
pub(super) const DOUBT_LASTS: Duration = Duration::from_secs(5);
const ASK_LATER_EVERY: Duration = Duration::from_secs(10);

/// The members that one catch-up deals with.
pub(super) struct Peers {
    me: Member,
    pub leader: Member,
    /// The leader, and later a witness.
    pub source: Member,
    /// Those of the certified charter.
    voters: Vec<Member>,
    /// The offer's position, which a voter must have reached for its word to count.
    pub index: Index,
    /// Whether the leader has committed in its own term. Until then it may need even a newcomer, and lag a witness.
    is_current: bool,
    /// Whether it has waited in vain for a second voter's word on its leader's entries, which it does only once.
    pub is_alone: bool,
}

/// Whether a part of a copy may be taken.
pub(super) enum Verdict {
    MayPass,
    /// For an answer, or until this time at most.
    Waits(Option<Duration>),
    Unconfirmed,
    /// Only the witness has these namespaces' entries, and the member goes on without them.
    PassOver(Vec<NsId>),
    False(&'static str),
}

impl Peers {
    pub fn new(me: Member, leader: Member, voters: Vec<Member>, offer: &Offer) -> Self {
        let (index, is_current) = (offer.base.index, offer.is_current());
        Self { me, leader, source: leader, voters, index, is_current, is_alone: false }
    }

    /// Whether the source is a witness, and the leader may need this member before it can get as far as that one.
    pub fn may_pass_over(&self) -> bool {
        self.source != self.leader
            && (self.is_voter() || !self.is_current)
            && rule("core.witnesses_may_be_ahead")
    }

    pub fn is_voter(&self) -> bool {
        self.voters.contains(&self.me)
    }

    /// The voters that can bear the source out.
    pub fn others(&self) -> impl Iterator<Item = Member> {
        self.voters.iter().copied().filter(|voter| ![self.source.node, self.me.node].contains(&voter.node))
    }

    /// Only a voter may, and only on its leader's word. Returns whether it does.
    pub fn go_on_alone(&mut self) -> bool {
        self.is_alone = self.is_voter() && self.source == self.leader && rule("core.voters_go_on_alone");
        self.is_alone
    }
}

#[derive(Default)]
pub(super) struct Witnesses {
    /// The voters that may be asked. Empty once one has agreed, or none is needed.
    pub candidates: Vec<Member>,
    is_required: bool,
    /// Whether it has gone on without one.
    pub is_missed: bool,
    is_objected_to: bool,
    /// When they were first asked, and when they are next.
    asking: Option<(Duration, Duration)>,
    /// Of all its questions. An answer to an earlier catch-up is about an earlier position.
    pub token: Option<u64>,
}

pub(super) enum Search {
    /// Ask every candidate, and come back at this time.
    Ask(Duration),
    Wait(Duration),
    Over,
    /// Some have objected to the offer, and none has agreed.
    Objected,
}

impl Witnesses {
    pub fn new(peers: &Peers) -> Self {
        let candidates = peers.others().filter(|_| rule("core.copies_have_a_witness")).collect();
        Self { candidates, is_required: !peers.is_voter(), ..Self::default() }
    }

    /// Whether `member` is the first to agree.
    pub fn take(&mut self, member: Member, token: u64) -> bool {
        let is_asked =
            self.token.is_some_and(|asked| asked == token || !rule("core.witnesses_answer_this_catch_up"));
        let is_taken = is_asked && self.candidates.contains(&member);
        if is_taken {
            self.candidates.clear();
        }
        is_taken
    }

    /// `member` has reached the offer's position, and has another state there.
    pub fn object(&mut self, member: Member, token: u64) {
        self.is_objected_to |= self.token == Some(token) && self.candidates.contains(&member);
    }

    pub fn search(&mut self, now: Duration) -> Search {
        let (since, next) = self.asking.get_or_insert((now, now));
        if self.is_objected_to && *since + VOTER_WAITS <= now && !self.candidates.is_empty() {
            return Search::Objected;
        }
        if !self.is_required && *since + VOTER_WAITS <= now && !self.candidates.is_empty() {
            mark("core.copy_has_no_witness");
            self.is_missed = true;
            self.candidates.clear();
        }
        if self.candidates.is_empty() {
            Search::Over
        } else if now < *next {
            Search::Wait(*next)
        } else {
            *next = now + ASK_EVERY;
            Search::Ask(*next)
        }
    }
}

/// The search for a witness to a copy that had none.
#[derive(Default)]
pub(super) struct LateWitness {
    ask_at: Duration,
    token: Option<u64>,
}

impl Replica {
    /// A catch-up from `source` is ending with no witness.
    pub(super) fn owe_a_witness(&mut self, source: Member, host: &mut Host) {
        let owed = host
            .upkeep
            .retention
            .unwitnessed
            .entry(self.committee)
            .or_insert((self.ledger.time, source.node));
        host.storage.put(Row::Unwitnessed(self.committee), owed);
        self.late_witness.ask_at = host.now.elapsed + ASK_LATER_EVERY;
    }

    pub(super) fn owe_no_witness(&self, host: &mut Host) {
        if host.upkeep.retention.unwitnessed.remove(&self.committee).is_some() {
            host.storage.delete(Row::Unwitnessed(self.committee));
        }
    }

    /// A survey holds up the checking of batches, so only a follower makes it.
    fn may_survey(&self) -> bool {
        self.import.is_none() && self.raft.leader().is_some_and(|leader| leader != self.seat.member)
    }

    pub(super) fn seek_late_witness(&mut self, host: &mut Host) {
        let Some(&(_, source)) = host.upkeep.retention.unwitnessed.get(&self.committee) else { return };
        if !(self.may_survey() && rule("core.late_witnesses_are_heard")) {
            return;
        }
        if self.late_witness.ask_at <= host.now.elapsed {
            let token = host.out.token();
            self.late_witness =
                LateWitness { ask_at: host.now.elapsed + ASK_LATER_EVERY, token: Some(token) };
            let is_third = |voter: &Member| voter.node != source && *voter != self.seat.member;
            for voter in self.raft.config().all_voters().filter(is_third) {
                let want = Want::Witness(self.applied);
                host.out.post(self.envelope(voter), MemberMessage::Fetch { stamp: 0, token, want });
            }
        }
        self.wake_by(self.late_witness.ask_at);
    }

    /// Whether this is the first good answer to that search.
    pub(super) fn takes_late_witness(&mut self, token: u64) -> bool {
        self.may_survey() && self.late_witness.token.take_if(|asked| *asked == token).is_some()
    }
}
