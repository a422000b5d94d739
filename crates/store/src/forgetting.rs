//! Forgets the automatic IDs of trimmed entries, some time after their writes have expired.
//!
//! A trim books a sweep for when all the IDs that it covers are old enough. The time that counts is that of the
//! namespace's committee, so every later batch finds those IDs as old. Named IDs never expire, and stay.

use crate::rows::{self, Budget, Key, Kind, Shelf, Step, go_on_if};
use crate::summary::Summary;
use crate::walk::Listed;
use crate::{Disk, Result, View, extent, ids};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::limits::{DEADLINE_AHEAD_MS, TRIMMED_IDS_KEPT_MS};
use keelway_format::{Bucket, NsId, PrefixMap, Seq, Time, decode, encode};
use keelway_marks::mark;
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64;

/// The trims of one namespace in this long share a sweep.
const PERIOD_MS: u64 = 600_000;

/// Which automatic IDs a disk may lack: those in a bucket `before` this one, of entries up to `through`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Forgotten {
    pub through: Seq,
    pub before: Bucket,
}

impl Forgotten {
    pub(crate) fn read(view: &dyn View, summary: &Summary) -> Result<Self> {
        let Some(shelf) = summary.shelf.filter(|_| summary.trimmed.size() > 0) else {
            return Ok(Self::default());
        };
        Ok(rows::get(view, Key::shelf(shelf, Kind::Forgotten))?.unwrap_or_default())
    }

    /// Adds this to what the shelf has forgotten.
    pub(crate) fn file(self, step: &mut Step, shelf: Shelf) -> Result<()> {
        let held: Self = step.get(Key::shelf(shelf, Kind::Forgotten))?.unwrap_or_default();
        let both = Self { through: held.through.max(self.through), before: held.before.max(self.before) };
        if both != held {
            step.put(Key::shelf(shelf, Kind::Forgotten), &both);
        }
        Ok(())
    }
}

/// It only grows. So read it after a search for IDs, and it covers all that the search has missed.
pub fn forgotten(disk: &Disk, ns: NsId) -> Result<Forgotten> {
    let view = disk.index.view()?;
    Forgotten::read(&*view, &Summary::read(&*view, ns)?)
}

/// For each committee, a time that its applied batches have reached.
#[derive(Clone, Debug, Default)]
pub struct LogTimes(pub PrefixMap<Time>);

impl LogTimes {
    fn of(&self, ns: NsId) -> Option<Time> {
        self.0.longest(ns).map(|(_, time)| *time)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Sweep {
    through: Seq,
    /// The key at which it goes on.
    from: Vec<u8>,
}

/// The namespace has just been trimmed.
pub(crate) fn book(step: &mut Step, ns: NsId, summary: &Summary, times: &LogTimes) {
    let Some(now) = times.of(ns) else { return };
    let due = summary.time.max(now).plus_ms(DEADLINE_AHEAD_MS + TRIMMED_IDS_KEPT_MS);
    step.put(
        Key::sweep(due.0 / PERIOD_MS + 2, ns),
        &Sweep { through: summary.trimmed.size(), from: Vec::new() },
    );
}

/// A pass over the booked sweeps. None comes due until some committee enters another period, so only that begins one.
#[derive(Clone, Debug, Default)]
pub(crate) struct Round {
    /// A hash of each committee's period when it began.
    periods: u64,
    /// The key at which it goes on, unless it has ended.
    pub from: Option<Key>,
}

impl Round {
    /// Carries out the sweeps that are due, as far as the budget goes.
    pub fn go_on(&mut self, step: &mut Step, budget: &mut Budget, times: &LogTimes) -> Result<()> {
        let periods = Vec::from_iter(times.0.iter().map(|(committee, time)| (committee, time.0 / PERIOD_MS)));
        let (hash, [first, last]) = (xxh3_64(&encode(&periods)), [0, u8::MAX].map(|byte| NsId([byte; 32])));
        if self.from.is_none() && std::mem::replace(&mut self.periods, hash) != hash {
            self.from = Some(Key::sweep(0, first));
        }
        let latest = periods.iter().map(|(_, period)| *period).max();
        let Some((from, latest)) = self.from.take().zip(latest) else { return Ok(()) };
        let (view, mut swept) = (step.view.clone(), BTreeSet::new());
        rows::scan(&*view, from, Key::sweep(latest, last), |key, row| {
            let (_, period, ns): (u8, [u8; 8], NsId) = decode(key)?;
            // A step does not see its own changes, so it leaves a namespace's next sweep to the next step.
            if !budget.is_left() || swept.contains(&ns) {
                self.from = Some(Key(key.into()));
                return Ok(go_on_if(false));
            }
            let (due, sweep) = (Time(u64::from_be_bytes(period) * PERIOD_MS), decode::<Sweep>(row)?);
            let summary: Summary = rows::get(&*view, Key::summary(ns))?.unwrap_or_default();
            match summary.shelf {
                Some(_) if times.of(ns).is_none_or(|now| now < due) => {}
                Some(shelf) if let Some(rest) = sweep.run(step, budget, (shelf, &summary), due)? => {
                    step.put(Key(key.into()), &rest);
                    self.from = Some(Key(key.into()));
                }
                _ => {
                    swept.insert(ns);
                    step.delete(Key(key.into()));
                }
            }
            _ = budget.spend(0);
            Ok(go_on_if(self.from.is_none()))
        })
    }
}

impl Sweep {
    /// Returns what is left of it.
    fn run(
        self,
        step: &mut Step,
        budget: &mut Budget,
        (shelf, summary): (Shelf, &Summary),
        due: Time,
    ) -> Result<Option<Self>> {
        let (view, through) = (step.view.clone(), self.through.min(summary.trimmed.size()));
        let mut first_kept = summary.time;
        extent::visit_from(&*view, summary, summary.trimmed.size() + 1, |extent| {
            first_kept = extent.time;
            Ok(go_on_if(false))
        })?;
        let old_enough = Bucket::of(Time(due.0.saturating_sub(TRIMMED_IDS_KEPT_MS)));
        let before = old_enough.min(Bucket(Bucket::of(first_kept.plus_ms(DEADLINE_AHEAD_MS)).0 + 1));
        let mut stopped_at = None;
        for kind in [Kind::Annexed, Kind::Automatic] {
            let all = Key::shelf(shelf, kind);
            let first = Key(all.0.clone().max(self.from.clone()));
            rows::scan(&*view, first, all.number(before.0), |key, row| {
                if !budget.is_left() {
                    stopped_at = Some(key.to_vec());
                    return Ok(go_on_if(false));
                }
                let mut kept = ids::in_row(step.disk, kind, key, row)?;
                _ = budget.spend(kept.len() * ids::PACKED_BYTES);
                let gone = kept.extract_if(.., |(_, seen)| seen.last() <= through);
                if let Some(Bucket(latest)) = gone.filter_map(|(id, _)| id.bucket).max() {
                    mark("store.ids_forgotten");
                    Forgotten { through, before: Bucket(latest + 1) }.file(step, shelf)?;
                    if kind == Kind::Annexed {
                        decode::<Listed>(row)?.extents.iter().for_each(|page| step.release(page));
                    }
                    step.delete(Key(key.into()));
                    ids::put_rows(step, shelf, &kept);
                }
                Ok(go_on_if(true))
            })?;
            if let Some(from) = stopped_at {
                return Ok(Some(Self { from, ..self }));
            }
        }
        Ok(None)
    }
}
