//! What is still owed to logs that went on from a restore under 0.4.0.
//!
//! That release began the new history with an election that *leapt* past any term which the lost one could have
//! reached. Nothing leaps now. But a node that was off at the time may still hold the lost history's handovers or
//! entries, so the first are ignored, and the second are never joined to the leader's log.

use crate::Event;
use crate::committees::Committees;
use crate::host::Host;
use crate::messages::peer::MemberMessage;
use crate::replica::Replica;
use keelway_format::{Handover, Member, Prefix, PrefixMap};
use keelway_marks::{mark, rule};
use keelway_raft::{Index, Message, Raft, Term};
use std::collections::BTreeSet;

use crate::messages::ledger::LEAP;

/// An entry can be committed some terms after its own. This much tells two histories apart.
const APART: Term = 1 << 8;
/// The generations from here on are of committees that a decree has begun, whose terms say nothing of a leap.
const FIRST_DECREED: u64 = 1 << 32;

pub fn has_leapt(from: Term, to: Term) -> bool {
    to >= LEAP && from.saturating_add(APART) <= to
}

#[derive(Default)]
pub struct Leaps {
    /// The replicas here that have applied an entry from past a leap, with its term and their generation.
    leapt: PrefixMap<(Term, u64)>,
    /// Chains that begin with a birth which only the parent's replica can judge.
    doubted: Vec<Vec<Handover>>,
    /// The replicas that have asked for a new disk.
    reported: BTreeSet<Prefix>,
}

impl Leaps {
    pub fn note(&mut self, replica: &Replica) {
        let term = replica.raft.term_at(replica.applied).unwrap_or(0);
        if term >= LEAP {
            self.leapt.insert(replica.committee, (term, replica.raft.config().generation));
        }
    }

    pub fn leave(&mut self, committee: &Prefix) {
        self.leapt.remove(committee);
        self.reported.remove(committee);
    }

    /// Whether to stop short of `chain`, whose first handover is news. A log holds every entry that was committed in
    /// terms before its last, so a handover from before its leap that it lacks is not of its history.
    pub(crate) fn holds_back(&mut self, chain: &[Handover]) -> bool {
        let (charter, signed) = (&chain[0].item, &chain[0].certificate.statement);
        let Some(&(term, generation)) = self.leapt.get(&signed.committee) else { return false };
        if !(has_leapt(signed.term, term)
            && charter.generation < FIRST_DECREED
            && rule("core.handovers_from_before_a_leap_are_ignored"))
        {
            return false;
        }
        if charter.generation == 0 {
            self.doubted.push(chain.to_vec());
        }
        charter.generation == 0 || charter.generation > generation
    }
}

/// Learns the doubted births that the parent's log holds, and drops the others.
pub(crate) fn judge_births(committees: &Committees, host: &mut Host) {
    for chain in std::mem::take(&mut host.leaps.doubted) {
        let parent = committees.get(&chain[0].certificate.statement.committee);
        if parent.is_some_and(|parent| !parent.carved.has(&chain[0].item.committee)) {
            mark("core.lost_birth_ignored");
        } else if host.learn_one(&chain[0]).is_ok() {
            host.learn(&chain[1..]);
        }
    }
}

/// Whether `message` is from a leader whose leap this replica has missed, and so must be dropped. The first such
/// message tells the operator.
pub(crate) fn has_missed_a_leap(replica: &Replica, message: &MemberMessage, host: &mut Host) -> bool {
    let raft = &replica.raft;
    let has_missed = match message {
        MemberMessage::Raft(Message::Append { term, prev_index, prev_term, entries, .. })
            if *term >= LEAP =>
        {
            let terms = [*prev_term].into_iter().chain(entries.iter().map(|entry| entry.term));
            *term >= raft.term() && (*prev_index..=raft.commit()).zip(terms).any(|point| differs(raft, point))
        }
        MemberMessage::Offer(offer) | MemberMessage::BareOffer(offer) => {
            let last_term = raft.term_at(raft.last_index()).unwrap_or(0);
            offer.term >= raft.term() && has_leapt(last_term, offer.base.term)
        }
        _ => false,
    };
    let has_missed = has_missed && replica.applied > 0 && rule("core.missed_leaps_need_a_new_disk");
    if has_missed && host.leaps.reported.insert(replica.committee) {
        host.out.event(Event::MissedRestore(replica.committee));
    }
    has_missed
}

/// Whether a log with that entry cannot be the one that `raft` has committed up to there.
fn differs(raft: &Raft<Member>, (index, term): (Index, Term)) -> bool {
    match raft.term_at(index) {
        Some(own) => own != term,
        None => raft.term_at(raft.first_index() - 1) < Some(term),
    }
}
