//! The host's part in the leap that a confirmed restore makes the term take.

use super::Replica;
use crate::Event;
use crate::host::Host;
use crate::message::MemberMessage;
use keelway_format::{Charter, Member, Prefix, PublicKey};
use keelway_marks::{mark, rule};
use keelway_raft::{Ballot, Era, Gate, Message, Term};
use std::time::Duration;

/// Longer than any wait between a candidate's tries.
const OVERTAKEN_FOR: Duration = Duration::from_secs(30);

/// See [`crate::inquiry::objections`].
pub(super) struct Objection {
    /// The highest last term of any objector's log.
    term: Term,
    /// An objector that no charter here seats with this copy. Without one, a colleague is simply to lead.
    outsider: Option<PublicKey>,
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

    /// `objector` holds this copy's namespaces in a log that ends in `term`.
    pub fn heed_objection(&mut self, objector: PublicKey, term: Term, host: &mut Host) {
        let is_outsider = !self.sits_with(objector, host);
        if !(self.raft.ends_before_leap(term) && (is_outsider || rule("core.colleagues_object_too"))) {
            return;
        }
        mark("core.copy_objected_to");
        let before = self.objection.take().filter(|before| before.until.is_none());
        let (highest, named) = before.map_or((0, None), |before| (before.term, before.outsider));
        if is_outsider && named.is_none() {
            host.out.event(Event::Objected(self.committee, objector));
        }
        let outsider = is_outsider.then_some(objector).or(named);
        self.objection = Some(Box::new(Objection { term: highest.max(term), outsider, until: None }));
        self.raft.set_overtaken(host.now.elapsed, true);
    }

    /// A leader from past a leap would have objected if it had been asked. A copy that loses one before it has caught
    /// up acts as if it had, for as long as it takes to ask.
    pub(super) fn presume_objection(&mut self, host: &mut Host) {
        let (now, term) = (host.now.elapsed, self.raft.term());
        let is_behind = self.raft.ends_before_leap(term) && self.is_copy();
        let has_leader = self.raft.leader().is_some();
        let followed = std::mem::replace(&mut self.follows_past_leap, is_behind && has_leader);
        if !(followed && is_behind && !has_leader && rule("core.copies_that_lose_a_leader_ask_again")) {
            return;
        }
        let due = crate::inquiry::objections_due(host);
        let presumed = || Box::new(Objection { term, outsider: None, until: Some(due) });
        let objection = self.objection.get_or_insert_with(presumed);
        objection.until = objection.until.map(|_| due);
        host.restore.awaits_objections_until = Some(due);
        self.raft.set_overtaken(now, true);
        // Tries that cannot succeed would only lengthen its backoff.
        self.defers_until = self.defers_until.max(due);
        self.wake_by(due);
    }

    fn sits_with(&self, node: PublicKey, host: &Host) -> bool {
        let latest = host.directory.latest(&self.committee);
        latest.is_some_and(|charter| charter.everyone().any(|member| member.node == node))
    }

    /// Whether `message` asks for a vote for a log that the objection is to as well.
    pub(super) fn objects_to(&self, message: &Message<Member>) -> bool {
        let (Message::PreVote(ballot) | Message::Vote(ballot)) = message else { return false };
        let era = self.objection.as_ref().and_then(|objection| Era::of(objection.term));
        era.is_some_and(|era| era.is_after(ballot.last_term)) && rule("core.objections_bind_voters")
    }

    pub(super) fn is_objected_to_from_outside(&self, host: &Host) -> bool {
        self.objection.as_ref().and_then(|one| one.outsider).is_some_and(|one| !self.sits_with(one, host))
    }

    pub fn end_objection_by(&mut self, at: Duration) {
        self.objection.iter_mut().for_each(|objection| _ = objection.until.get_or_insert(at));
    }

    pub fn is_objected_to(&self) -> bool {
        self.objection.is_some()
    }

    pub fn is_overtaken(&self) -> bool {
        self.overtaken_by.is_some() && rule("core.overtaken_copies_take_no_vouch")
    }

    /// For as long as that stranger speaks, this replica counts as old data, whatever an operator has confirmed.
    /// Nor does it stand then, or under an objection.
    pub(super) fn doubt_while_overtaken(&mut self, host: &Host) {
        let now = host.now.elapsed;
        if let Some((stranger, until)) = self.overtaken_by {
            let still_is = now < until && self.is_copy() && !self.knows(stranger, host);
            self.raft.set_inquiring(now, still_is || host.restore.is_inquiring);
            if still_is { self.wake_by(until) } else { self.overtaken_by = None }
        }
        if let Some(&Objection { term, until, .. }) = self.objection.as_deref() {
            if self.is_copy() && self.raft.ends_before_leap(term) && until.is_none_or(|at| now < at) {
                until.into_iter().for_each(|at| self.wake_by(at));
            } else {
                self.objection = None;
            }
        }
        self.raft.set_overtaken(now, self.overtaken_by.is_some() || self.is_objected_to());
    }

    /// Whether a child that the log lacks, and whose latest charter this is, was lost with it. Any other lives elsewhere.
    pub fn would_bear_again(&self, child: &Charter) -> bool {
        child.generation == 0 && child.members == self.raft.config().voters
    }

    /// The term of the entry after `applied` that carves out `child`, or a committee above it.
    pub fn carving_term(&self, child: Prefix) -> Option<Term> {
        self.carving_with_terms().find(|(one, _)| *one == child || one.is_above(&child)).map(|(_, term)| term)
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
