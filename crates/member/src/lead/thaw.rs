//! Lets a frozen namespace go on from which a recovery has [withheld](Withheld) something.
//!
//! The withheld entries and the write that resumes the namespace go into one batch, so neither lands without the other.
//! They keep their stamps, so each run has a section of its own.

use super::replay::{Replay, Step};
use crate::spaces::Tip;
use keelway_format::{
    Change, Decline, DecreeProof, Hashed, IdKey, NotYet, Run, Seen, Time, Write, wire::Query,
};
use keelway_log::{Decision, Known, Log};
use keelway_marks::rule;
use keelway_recover::{LastWords, Withheld};
use std::collections::{BTreeMap, BTreeSet};

/// A resumption or a takeover that may land, with the writes that may go before it.
pub(super) struct Thaw {
    /// Each has its stamp, and says whether it is of the tail.
    writes: Vec<(Time, Hashed, bool)>,
    last_words: LastWords,
}

fn is_frozen(withheld: &Withheld, log: &Log) -> bool {
    log.size() == withheld.size && log.policy().is_some_and(|policy| policy.is_frozen(withheld.era))
}

fn takes_over(write: &Write) -> bool {
    matches!(write.body.action.changes(), [Change::Recover(_)])
}

fn sets_closing(write: &Write) -> bool {
    write.body.action.changes().iter().any(Change::sets_closing)
}

/// The time for a committed change that had `stamp`. If it moved the closing, the namespace was still open then, though
/// the data that had kept it open may be lost.
fn while_open(write: &Write, stamp: Time, log: &Log) -> Time {
    let closing = log.policy().and_then(|policy| policy.closing_time()).filter(|_| sets_closing(write));
    closing.map_or(stamp, |closing| stamp.min(Time(closing.0.saturating_sub(1))))
}

/// Whether a lost change of the closing goes before `thaw`: the namespace would be closed without it, and stays shut. In
/// any other case the owners can repeat it later, and may have a lost close to weigh first.
fn needs_closing(thaw: &Write, log: &Log, now: Time) -> bool {
    !matches!(thaw.body.action.changes(), [Change::Resume { open: true, .. }])
        && log.policy().is_some_and(|policy| policy.is_closed(now))
}

/// Whether the write would resume the namespace, and must then say which entries were kept.
fn must_name_kept(withheld: &Withheld, write: &Write, log: &Log) -> bool {
    let has_more = !withheld.tail.is_empty() || !withheld.handovers.is_empty();
    write.resumed_era() == Some(withheld.era)
        && (has_more || withheld.kept < withheld.size)
        && is_frozen(withheld, log)
}

/// Whether the write says so rightly. After a batch that was cut it also expects its number.
pub(super) fn releases(withheld: &Withheld, write: &Write, log: &Log) -> bool {
    let Withheld { kept, size, .. } = *withheld;
    (write.body.kept(), write.body.expect_seq) == (Some(kept), (kept < size).then_some(size + 1))
        && must_name_kept(withheld, write, log)
        && !is_former_heir(withheld, write)
}

fn is_former_heir(withheld: &Withheld, write: &Write) -> bool {
    matches!((write.body.action.changes(), &withheld.heirs),
        ([Change::Recover(owners)], Some(heirs)) if !heirs.contains(&owners.commitment()))
}

/// Why a leader holds back a write that has no verdict yet, and that [`Thaw`] has not taken.
pub(super) fn objection(withheld: Option<&Withheld>, write: &Write, log: &Log) -> Option<NotYet> {
    match withheld {
        Some(withheld) if is_former_heir(withheld, write) => Some(NotYet::NotEntitled),
        Some(withheld) if releases(withheld, write, log) => Some(NotYet::NotEntitled),
        Some(withheld @ &Withheld { era, kept, size, .. }) if must_name_kept(withheld, write, log) => {
            Some(NotYet::Withheld { era, kept, last: size })
        }
        // Its signers may have believed a gateway that lied.
        _ => {
            let is_false = write.body.kept().is_some_and(|kept| kept != log.size())
                && log.policy().is_some_and(|policy| Some(policy.era()) < write.resumed_era());
            is_false.then_some(NotYet::NotEntitled)
        }
    }
}

/// A log that ends inside an atomic batch has no entry to read, and only its `Resume` will tell readers what to undo.
pub(super) fn bar_to_query(withheld: &Withheld, query: Query, log: &Log) -> Option<Decline> {
    let reads = matches!(query.plain(), Query::Read { .. } | Query::Follow)
        && !query.locates()
        && query != Query::TIME;
    (reads
        && withheld.kept < withheld.size
        && is_frozen(withheld, log)
        && rule("core.cut_batches_are_not_read"))
    .then_some(Decline::NotYet(NotYet::Frozen { era: withheld.era }))
}

impl Thaw {
    /// None unless `write` releases what is withheld. Only those who may be entitled cost the leader any work.
    pub fn of(withheld: &Withheld, write: &Hashed, log: &Log) -> Option<Self> {
        let is_entitled = || match write.body.action.changes() {
            [Change::Recover(owners)] if withheld.heirs.is_some() => owners.are_signers(&write.signers),
            _ if withheld.successors.as_ref().is_some_and(|owners| owners.are_signers(&write.signers)) => {
                true
            }
            _ => log.policy().is_some_and(|policy| policy.entitles(write)),
        };
        if !(releases(withheld, write, log) && is_entitled()) {
            return None;
        }
        let of = |runs: &[Run], is_tail| {
            let writes = |run: &Run| Hashed::all(run.writes().unwrap_or_default()).collect::<Vec<_>>();
            Vec::from_iter(
                runs.iter().flat_map(|run| writes(run).into_iter().map(move |one| (run.time, one, is_tail))),
            )
        };
        let writes = [of(&withheld.tail, true), of(&withheld.handovers, false)].concat();
        Some(Self { writes, last_words: withheld.last_words.clone() })
    }

    pub fn bytes(&self) -> usize {
        self.writes().map(|write| write.encoded_len()).sum()
    }

    /// Those whose IDs must be looked up.
    pub fn writes(&self) -> impl Iterator<Item = &Hashed> {
        self.writes.iter().map(|(_, write, _)| write)
    }

    /// The most of its writes that the namespace accepts, that leave no field [astray](Replay), and after which it
    /// accepts `thaw` at `now`. So the former owners' resumption stops short of a change of owners. None if `thaw`
    /// cannot land at all, or is such a resumption and would cost the tail a later write. The new owners' would not.
    pub fn before(&self, thaw: &Hashed, tip: &Tip, now: Time) -> Option<Vec<(Time, &Hashed)>> {
        let (mut log, mut ids) = (tip.log.clone(), BTreeMap::<IdKey, Seen>::new());
        let known = |ids: &BTreeMap<IdKey, Seen>, write: &Hashed| {
            let Known { own, predecessor } = tip.known(write);
            let is_here = write.after.is_some_and(|key| ids.contains_key(&key));
            Known {
                own: ids.get(&write.id_key()).copied().or(own),
                predecessor: predecessor || is_here || tip.cannot_deny_predecessor(write),
            }
        };
        let lands = |log: &Log, ids: &_, replay: &Replay| {
            replay.may_end() && log.judge(thaw, now, known(ids, thaw)) == Decision::Accept
        };
        let (mut taken, mut most, mut last, mut has_gap) = (Vec::new(), None, tip.applied_time, false);
        let mut of_tail = 0;
        let awaited = BTreeSet::from_iter(self.writes().filter_map(|write| write.after));
        let writes = self.writes().map(|write| &write.write);
        let mut replay = Replay::new(&self.last_words, tip.log.policy()?, takes_over(thaw), writes);
        for (at, &(stamp, ref write, is_tail)) in self.writes.iter().enumerate() {
            // An entry with a later stamp may have overruled a lost change. A takeover overrules both.
            let is_latest = stamp >= tip.applied_time;
            let is_due = if DecreeProof::is_rotation(write) || awaited.contains(&write.id_key()) {
                is_latest || takes_over(thaw)
            } else {
                is_latest && sets_closing(write) && needs_closing(thaw, &log, now)
            };
            let due_at = if is_tail { stamp } else { while_open(write, stamp, &log) };
            let time = last.max(due_at).min(now);
            let step = Step { at, write, stamp, is_late: time > stamp, is_tail };
            if !(is_tail || ((is_due || replay.is_mended_by(write)) && replay.allows(&step))) {
                continue;
            }
            // Each was once accepted after this very log, so the IDs that members have forgotten since do not matter.
            let decision = log.judge_numbered(write, time, known(&ids, write));
            let is_accepted = (decision == Decision::Accept
                || !is_tail && decision.lets_lost_change_land(write))
                && (rule("core.thaws_outlast_forgotten_ids") || !tip.may_be_a_repeat(write));
            has_gap |= is_tail && !is_accepted;
            if !is_accepted || (is_tail && has_gap) {
                continue;
            }
            if !write.body.action.changes().is_empty() && lands(&log, &ids, &replay) {
                most = Some(taken.len());
            }
            ids.extend(write.rows_at(log.append(write, time, |_, _| ())));
            replay.take(&step);
            taken.push((time, write));
            (last, of_tail) = (time, of_tail + usize::from(is_tail));
        }
        let count = if lands(&log, &ids, &replay) { taken.len() } else { most? };
        let is_left_to_successors = count + 1 < of_tail
            && !takes_over(thaw)
            && replay.may_end()
            && log.policy().is_some_and(|policy| !policy.entitles(thaw))
            && rule("core.successors_resume_after_a_tail");
        taken.truncate(count);
        (!is_left_to_successors).then_some(taken)
    }
}
