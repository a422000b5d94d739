//! What keeps old disks from bringing back a committee that has been replaced.

pub(crate) mod arrivals;
pub(crate) mod backup;
pub(crate) mod cold;
pub(crate) mod decrees;
pub(crate) mod former;
pub(crate) mod leaving;
pub(crate) mod legacies;
pub(crate) mod roll_call;
mod salvage;
pub(crate) mod successors;
mod unindexed;
mod waits;

use crate::Awaited;
use crate::host::Host;
use keelway_format::{NsId, Prefix};
use keelway_member::committees::Committees;
use keelway_member::{Leftovers, RangeId};
use std::collections::BTreeMap;
use waits::{Rounds, Wait, named};

#[derive(Default)]
pub(crate) struct Restore {
    pub decrees: decrees::Decrees,
    pub successors: successors::Successors,
    /// The replicas that wait for a clearance, and the leaders that wait to leave a joint charter.
    asks: BTreeMap<Prefix, cold::Ask>,
    leaving: BTreeMap<Prefix, leaving::Leaving>,
    keeping: leaving::Keeping,
    /// The replicas whose arrival a member has asked about, and whether the operator has vouched for each since.
    arrivals: BTreeMap<Prefix, bool>,
}

impl Restore {
    /// What the replica of `committee` waits for outside its committee.
    pub fn awaited(&self, committee: &Prefix) -> Option<Awaited> {
        let cold = self.asks.get(committee).map(|ask| &ask.wait);
        cold.or(self.leaving.get(committee).map(|leaving| &leaving.wait))?.awaited.clone()
    }

    /// The replica of `committee` has gone.
    pub fn leave(&mut self, committee: &Prefix) {
        self.asks.remove(committee);
        self.leaving.remove(committee);
        self.arrivals.remove(committee);
    }
}

impl Leftovers for Restore {
    fn next_to_clear(&self, indexed: u64) -> Option<(RangeId, NsId)> {
        self.decrees.next_to_clear(indexed)
    }

    fn is_settled(&self, range: RangeId) -> bool {
        self.decrees.is_done(range)
    }

    fn unproved_under(&self, committee: Prefix) -> impl Iterator<Item = Prefix> {
        self.successors.under(committee)
    }
}

/// Passes on what the roster and the disk have done to those that wait for it.
pub(crate) fn wake_waiting(committees: &mut Committees, host: &mut Host) {
    leaving::answer_leaders(host);
    let (Restore { asks, leaving, .. }, readings) = (&host.restore, &mut host.control.folded.readings);
    if std::mem::take(&mut readings.has_news) {
        asks.keys().chain(leaving.keys()).for_each(|committee| _ = committees.touch(committee));
        if asks.is_empty() && leaving.is_empty() {
            readings.withdraw();
        }
    }
}
