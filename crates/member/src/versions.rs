//! Lets two releases run side by side. [`keelway_roster::version`] has the numbers.
//!
//! Whatever an older release cannot read waits for [`Host::version`]. A follower takes any kind of entry that it knows,
//! since its copy of the roster may be behind its leader's. [`crate::storage::Storage`] marks the data folder before
//! it stores a later kind of record or row, so an older release refuses the folder and never calls it damaged.

use crate::host::Host;
use crate::messages::record::Row;
use keelway_format::{Write, decode};
use keelway_marks::rule;
use keelway_roster::version::{BATCHES, FIRST, LATEST, V0_7, Version, WITHDRAWALS};
use keelway_store::StoreError;

/// Why a node that the stewards have left behind rejects a batch, if that comes before their entry.
pub const TOO_NEW: &str = "it is of a later version: install a later release";

impl Host {
    /// The version that every node must speak, as far as this one has heard.
    pub fn version(&self) -> Version {
        self.view.version
    }

    /// Marks the data folder with the roster's version. If this release is too old for that, the node must stop before
    /// it stores its copy of the roster, which may lack records that it could not read.
    pub fn heed_version(&mut self) -> Result<(), String> {
        let (required, spoken) = (self.version(), self.tuning.version);
        if required > spoken && rule("core.old_releases_stop") {
            return Err(format!(
                "the network is at version {required}, and this release speaks up to version {spoken}. The data is \
                 sound: install a later release"
            ));
        }
        self.storage.raise(self.view.roster.version().min(spoken));
        Ok(())
    }

    /// Marks the data folder for these writes from another node, since this one's copy of the roster may be behind.
    /// False if this release is too old for one of them.
    pub(crate) fn make_room_for<'a>(&mut self, writes: impl Iterator<Item = &'a Write>) -> bool {
        let stored = self.storage.version();
        let needed = if stored >= LATEST { None } else { writes.map(since).max() };
        let Some(needed) = needed.filter(|needed| *needed > stored.max(FIRST)) else { return true };
        self.storage.raise(needed.min(self.tuning.version));
        self.tuning.version >= needed
    }
}

/// The first version that can decode and judge the write.
fn since(write: &Write) -> Version {
    if write.body.asks_for_span() || write.body.kept().is_some() {
        V0_7
    } else if write.body.needs_withdrawals() {
        WITHDRAWALS
    } else if write.body.action.needs_batches() {
        BATCHES
    } else {
        FIRST
    }
}

/// Whether a node of a network at this version may be unable to decode the write. No link or log may carry it then.
#[inline]
pub fn is_too_new(write: &Write, network: Version) -> bool {
    network < LATEST && network.max(FIRST) < since(write) && rule("core.batches_wait_for_the_version")
}

/// Whether a member of a network at this version may reject a write that `log` accepts.
#[inline]
pub(crate) fn is_newly_allowed(write: &Write, log: &keelway_log::Log, network: Version) -> bool {
    network < V0_7
        && log.policy().is_some_and(|policy| policy.rests_on_renewal(write))
        && rule("core.renewals_wait_for_the_version")
}

/// Fails if a release that speaks up to `spoken` is too old for data at the version `found`.
pub(crate) fn check(found: Version, spoken: Version) -> Result<Version, StoreError> {
    let is_known = found <= spoken || !rule("core.old_releases_refuse_raised_data");
    if is_known { Ok(found) } else { Err(StoreError::Raised { found, spoken }) }
}

/// The same for any row. Look at all rows so before reading one, since a later version's would seem damaged.
pub fn check_row(key: &[u8], value: &[u8], spoken: Version) -> Result<(), StoreError> {
    match decode(key) {
        Ok(Row::DataVersion) => check(decode(value)?, spoken).map(drop),
        _ => Ok(()),
    }
}
