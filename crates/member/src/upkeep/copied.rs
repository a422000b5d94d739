//! Slows the trims of the namespaces that other members, or a backup, are copying from this node.
//!
//! A member needs several round trips to pass a gap. If the cleaner had gone on by then, the member would meet another
//! gap, and so on for ever. So the cleaner carries out the first trim after a fetch, and holds the later ones for a while.

use crate::Tuning;
use keelway_format::{NsId, Seq};
use std::collections::BTreeMap;
use std::time::Duration;

/// A hold lasts for at most this many rounds of retention: 20 s. It also ends after one round with no fetch.
const ROUNDS_PER_HOLD: u32 = 4;

#[derive(Default)]
pub struct Copied(BTreeMap<NsId, Hold>);

struct Hold {
    since: Duration,
    until: Duration,
    /// The floor of its first trim.
    floor: Option<Seq>,
}

impl Copied {
    pub fn note_fetch(&mut self, ns: NsId, now: Duration, tuning: &Tuning) {
        let hold = self.0.entry(ns).or_insert(Hold { since: now, until: now, floor: None });
        hold.until = (now + tuning.retain_every).min(hold.since + ROUNDS_PER_HOLD * tuning.retain_every);
    }

    pub(super) fn note_trim(&mut self, ns: NsId, floor: Seq) {
        self.0.get_mut(&ns).map(|hold| hold.floor.get_or_insert(floor));
    }

    /// The floors past which the cleaner is not to go yet.
    pub(super) fn floors(&self) -> BTreeMap<NsId, Seq> {
        self.0.iter().filter_map(|(ns, hold)| Some((*ns, hold.floor?))).collect()
    }

    /// Ends the holds that are over. Returns whether the cleaner may have more to do.
    pub(super) fn release(&mut self, now: Duration) -> bool {
        self.0.extract_if(.., |_, hold| hold.until <= now).filter(|(_, hold)| hold.floor.is_some()).count()
            > 0
    }

    pub(super) fn deadline(&self) -> Option<Duration> {
        self.0.values().filter(|hold| hold.floor.is_some()).map(|hold| hold.until).min()
    }
}
