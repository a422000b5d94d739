//! The host's part in the leap that a confirmed restore makes the term take.

use super::Replica;
use crate::Event;
use crate::host::Host;
use crate::message::MemberMessage;
use keelway_format::{Charter, Member, Prefix, PublicKey};
use keelway_marks::{mark, rule};
use keelway_raft::{Ballot, Gate, Message};
use std::time::Duration;

/// Longer than any wait between a candidate's tries.
const OVERTAKEN_FOR: Duration = Duration::from_secs(30);

pub(super) struct Objection {
    /// The objector, if it sits with this copy. The objection ends once a charter or a known member introduces it.
    colleague: Option<Member>,
    /// Set by a later confirmation. It outlasts the objector until then, since that may be down only for a while.
    until: Option<Duration>,
}

impl Replica {
    /// Each voter tells the time before it answers a pre-vote, so the winner has heard all its supporters' clocks.
    pub fn tell_the_time(&mut self, Host { clocks, now, .. }: &Host) {
        if self.raft.leader().is_none() {
            let agreed = clocks.agreed(self.raft.electorate(), *now);
            let agreed = agreed.filter(|_| rule("core.terms_leap_by_most_clocks"));
            self.raft.set_clock(agreed.unwrap_or(clocks.own(*now)).0 / 1000);
        }
    }

    /// A log that holds an undone move knows nobody who has gone on without it, and no charter can introduce them.
    pub(super) fn note_if_overtaken(&mut self, stranger: Member, message: &MemberMessage, host: &mut Host) {
        let term = match message {
            MemberMessage::Raft(Message::PreVote(ballot)) => ballot.last_term,
            MemberMessage::Raft(Message::Append { term, .. }) => *term,
            _ => return,
        };
        if self.is_copy() && self.raft.ends_before_leap(term) && rule("core.later_histories_stop_copies") {
            let until = host.now.elapsed + OVERTAKEN_FOR;
            if self.overtaken_by.replace((stranger, until)).is_none() {
                host.out.event(Event::Overtaken(self.committee, stranger.node));
            }
        }
    }

    /// Whether its log is a copy that has not rejoined, confirmed or not.
    fn is_copy(&self) -> bool {
        self.applied > 0 && (self.raft.is_unconfirmed_copy() || self.raft.standing().restored_in.is_some())
    }

    pub fn is_waiting_copy(&self) -> bool {
        self.raft.leader().is_none() && self.is_copy()
    }

    /// `objector` sits on `present`, which orders this copy's namespaces. See [`crate::inquiry::objections`].
    pub fn heed_objection(&mut self, objector: PublicKey, present: &Charter, host: &mut Host) {
        let is_own = present.committee == self.committee;
        let is_seated = is_own && present.everyone().any(|one| *one == self.seat.member);
        let colleague = present.everyone().copied().find(|one| one.node == objector && is_seated);
        // The present members then speak to this copy, and it cannot go on without them.
        let is_born_again = !is_own && present.members == self.raft.config().voters;
        if is_born_again || is_seated && colleague.is_none_or(|one| self.knows(one, host)) {
            return;
        }
        mark("core.copy_objected_to");
        let before = self.objection.replace(Box::new(Objection { colleague, until: None }));
        if before.is_none_or(|before| before.until.is_some()) {
            host.out.event(Event::Objected(self.committee, objector));
        }
        self.raft.set_overtaken(host.now.elapsed, true);
    }

    pub fn end_objection_by(&mut self, at: Duration) {
        self.objection.iter_mut().for_each(|objection| _ = objection.until.get_or_insert(at));
    }

    pub fn is_objected_to(&self) -> bool {
        self.objection.is_some()
    }

    pub fn is_overtaken(&self) -> bool {
        (self.overtaken_by.is_some() || self.is_objected_to()) && rule("core.overtaken_copies_take_no_vouch")
    }

    /// While a stranger speaks or an objection stands, this replica is old data, whatever an operator has confirmed.
    pub(super) fn doubt_while_overtaken(&mut self, host: &Host) {
        if self.overtaken_by.is_none() && !self.is_objected_to() {
            return;
        }
        let (now, is_copy) = (host.now.elapsed, self.is_copy());
        let holds = |stranger: Option<Member>, until: Option<Duration>| {
            is_copy && stranger.is_none_or(|one| !self.knows(one, host)) && until.is_none_or(|at| now < at)
        };
        let speaks = self.overtaken_by.is_some_and(|(stranger, until)| holds(Some(stranger), Some(until)));
        let stands = self.objection.as_ref().is_some_and(|one| holds(one.colleague, one.until));
        self.overtaken_by.take_if(|_| !speaks);
        self.objection.take_if(|_| !stands);
        self.raft.set_overtaken(now, speaks || stands);
        let ends =
            [self.overtaken_by.map(|(_, until)| until), self.objection.as_ref().and_then(|one| one.until)];
        ends.into_iter().flatten().for_each(|at| self.wake_by(at));
    }

    /// The children that the entries after `applied` carve out.
    pub fn carving(&self) -> impl Iterator<Item = Prefix> {
        self.carving_with_terms().map(|(child, _)| child)
    }

    /// Whether a message shows that what this node holds of the committee may be of a history that a restore has lost.
    /// `has_leftovers` says whether other seats may have left entries here before the leap to a term.
    pub fn is_shown_lost(
        &self,
        from: Member,
        message: &MemberMessage,
        has_leftovers: impl Fn(u64, &Host) -> bool,
        host: &mut Host,
    ) -> bool {
        let is_lost = if self.applied == 0 {
            // It has no log to compare, but may have begun to copy from a leader of its present term.
            let leap = term_entered(message).filter(|term| self.raft.would_leap(*term));
            leap.is_some_and(|term| self.raft.term() > 0 || has_leftovers(term, host))
                && rule("core.newcomers_start_afresh")
        } else {
            self.is_log_lost(from, message, host)
        };
        is_lost && self.knows(from, host)
    }

    /// Until it has rejoined, a replica may be any older copy of itself. One that has may be needed by a later
    /// charter than the leader knows, which a false confirmation has passed over.
    fn is_log_lost(&self, from: Member, message: &MemberMessage, host: &mut Host) -> bool {
        let has_rejoined = || matches!(self.raft.standing().gate, Gate::Lifted { .. });
        match message {
            MemberMessage::Raft(Message::Append { term, prev_index, prev_term, entries, .. }) => {
                let terms = [*prev_term].into_iter().chain(entries.iter().map(|entry| entry.term));
                let mut points = (*prev_index..=self.raft.commit()).zip(terms);
                let is_named = |charter: &Charter| charter.everyone().any(|one| *one == self.seat.member);
                points.any(|point| self.raft.has_lost_history(*term, point))
                    && !(has_rejoined() && host.directory.latest(&self.committee).is_some_and(is_named))
                    && rule("core.lost_logs_are_discarded")
            }
            MemberMessage::Offer(offer) | MemberMessage::BareOffer(offer) => {
                let (term, base) = (offer.term, &offer.base);
                let is_latest = |charter: &Charter| charter.generation <= base.config.generation;
                (self.raft.has_lost_history(term, (base.index, base.term))
                    || self.raft.has_missed_a_leap(term, base.term))
                    // The latest charter keeps an empty replica from voting under earlier members.
                    && (!has_rejoined()
                        || host.learn_from(from.node, &offer.chain)
                            && host.directory.latest(&self.committee).is_none_or(is_latest))
                    && rule("core.no_catch_up_across_a_leap")
            }
            _ => false,
        }
    }
}

/// The term that a replica enters on this message, if it is later than its own.
fn term_entered(message: &MemberMessage) -> Option<u64> {
    match message {
        MemberMessage::Raft(
            Message::Append { term, .. } | Message::Stale { term } | Message::Vote(Ballot { term, .. }),
        ) => Some(*term),
        MemberMessage::Offer(offer) | MemberMessage::BareOffer(offer) => Some(offer.term),
        _ => None,
    }
}
