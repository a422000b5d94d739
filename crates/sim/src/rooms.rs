//! Judges the rules of a namespace that need more than its log: the true time of its close, and each key's rate.

use crate::workload::YEAR_MS;
use crate::world::{Failure, World};
use keelway_check::Policy;
use keelway_format::{Author, Entry, NsId, Rate, Setting};
use std::collections::BTreeMap;

/// What each key has used since one rate was set. Only a rate that nobody regains within a run is judged.
#[derive(Default)]
struct Meter {
    amount: Option<u64>,
    used: BTreeMap<Author, u64>,
}

impl Meter {
    fn new(rate: Option<Rate>) -> Self {
        Self { amount: rate.filter(|rate| rate.per_ms >= YEAR_MS).map(|rate| rate.amount), ..Self::default() }
    }

    fn is_passed(&mut self, author: Author, cost: u64, leaders: u64) -> bool {
        let used = self.used.entry(author).or_default();
        *used += cost;
        self.amount.is_some_and(|amount| *used > amount * leaders)
    }
}

impl World {
    /// `log` may lack trimmed data, which only makes the close seem earlier and the keys more modest.
    pub(crate) fn judge_room(&self, ns: NsId, log: &[Entry]) -> Result<(), Failure> {
        let leaders = self.terms_led.iter().filter(|(committee, ..)| committee.covers(ns)).count() as u64;
        let (mut policy, mut writes, mut bytes) =
            (Policy::new(self.network, ns), Meter::default(), Meter::default());
        for Entry { seq, time, write } in log {
            policy.apply(*seq, *time, write);
            for setting in
                write.body.action.changes().iter().flat_map(|change| change.settings().into_owned())
            {
                match setting {
                    Setting::WritesPerKey(rate) => writes = Meter::new(rate),
                    Setting::BytesPerKey(rate) => bytes = Meter::new(rate),
                    _ => {}
                }
            }
            if let Some(payload) = write.payload()
                && (writes.is_passed(write.author(), 1, leaders)
                    || bytes.is_passed(write.author(), payload.len() as u64, leaders))
            {
                return Err(Failure::Unexpected("no key writes more than its amount under one leader"));
            }
        }
        match self.truth.closed_by(ns) {
            Some(time) if !policy.is_closed(time) => Err(Failure::Untimely(format!("{ns:?} is closed"))),
            _ => Ok(()),
        }
    }
}
