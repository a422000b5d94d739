//! Forgets what the earlier eras have left in a decreed range, and keeps other forgetting away from it until then.

use crate::host::Host;
use crate::{Effect, Leftovers, RangeId};
use keelway_format::{Decreed, Directory, NsId, Prefix};
use keelway_marks::{mark, rule};
use keelway_store::{Disk, StoreError};

/// Picks namespaces by the latest decree that covers each. A job can take it along.
pub struct Selection {
    /// Latest first, each with whether its namespaces are picked.
    ranges: Vec<(Decreed, bool)>,
    has_era_0: bool,
}

impl Selection {
    fn under(
        prefix: Prefix,
        has_era_0: bool,
        picks: impl Fn(RangeId) -> bool,
        directory: &Directory,
    ) -> Self {
        let overlaps = |new: &&Decreed| {
            new.committee == prefix || new.committee.is_above(&prefix) || prefix.is_above(&new.committee)
        };
        let mut ranges = Vec::new();
        for known in directory.decrees() {
            let pick = |new: &Decreed| (new.clone(), picks((known.decree.era, new.committee)));
            ranges.extend(known.decree.committees.iter().filter(overlaps).map(pick));
        }
        ranges.reverse();
        Self { ranges, has_era_0 }
    }

    pub fn of_range(id: RangeId, directory: &Directory) -> Self {
        Self::under(id.1, false, |other| other == id, directory)
    }

    /// The namespaces under `prefix` that may go when this node leaves a committee. The others await their archive, or
    /// are a seed.
    pub(super) fn of_leavings(prefix: Prefix, directory: &Directory, leftovers: &impl Leftovers) -> Self {
        let picks = |id| leftovers.is_settled(id) || !rule("core.leaving_spares_decreed_ranges");
        Self::under(prefix, true, picks, directory)
    }

    /// Puts the range's namespaces to sleep, and returns them once all are.
    pub fn asleep(id: RangeId, host: &mut Host) -> Option<Self> {
        let selection = Self::of_range(id, &host.directory);
        host.spaces.put_to_sleep(|ns| selection.has(ns)).then_some(selection)
    }

    pub fn has(&self, ns: NsId) -> bool {
        let covering = self.ranges.iter().find(|(new, _)| new.replaces(&Prefix::whole(ns)));
        covering.map_or(self.has_era_0, |(_, is_picked)| *is_picked)
    }
}

/// One step of forgetting a range. It changes the index, so it runs as one of upkeep's chores.
pub struct Forget {
    id: RangeId,
    from: NsId,
    selection: Selection,
    notes_refunds: bool,
}

pub struct Forgot {
    id: RangeId,
    gone: Vec<NsId>,
    next: Option<NsId>,
}

impl Forget {
    pub fn run(self, disk: &Disk, rows_of: impl Fn(NsId) -> Vec<Vec<u8>>) -> Result<Forgot, StoreError> {
        let Self { id, from, selection, notes_refunds } = self;
        let goes = |ns| selection.has(ns) && rule("core.cleared_ranges_are_forgotten");
        let (gone, next) =
            keelway_store::forget_some(disk, from..=*id.1.ids().end(), goes, notes_refunds, rows_of)?;
        Ok(Forgot { id, gone, next })
    }
}

pub(super) fn next_to_forget(leftovers: &impl Leftovers, host: &mut Host) -> Option<Forget> {
    let (id, from) =
        leftovers.next_to_clear(host.storage.indexed).filter(|_| host.storage.is_index_free())?;
    Some(Forget { id, from, selection: Selection::asleep(id, host)?, notes_refunds: host.apps.has_tickets() })
}

pub(super) fn on_forgot(Forgot { id, gone, next }: Forgot, host: &mut Host) {
    mark("core.range_forgotten");
    host.apps.expect_refunds();
    host.upkeep.forgot(gone, &mut host.storage);
    host.out.effect(Effect::Cleared { range: id, next });
}
