//! Lets two releases run side by side. `journal/rolling-upgrades.md` has the reasons, and how to add a version.
//!
//! A new release writes only what the one before can read, so it can be rolled back, until the stewards allow its
//! version in the roster. Each node then raises its data folder, which shuts older releases out of it, and reports that
//! once it is flushed. A leader whose members have all reported so adds [`Op::Raise`] to the log, and later batches are
//! judged by that version. A data folder's version never falls, so a report cannot go out of date.

use crate::batch::Op;
use crate::host::Host;
use crate::record::{Record, Row};
use crate::replica::Replica;
use crate::storage::Storage;
use crate::{CommandError, Event};
use keelway_format::{Member, PublicKey, decode};
use keelway_marks::rule;
use keelway_raft::Index;
use keelway_roster::{FIRST_VERSION, Version};
use keelway_store::{Pos, StoreError};
use std::ops::RangeInclusive;

/// What this release speaks.
pub const VERSIONS: RangeInclusive<Version> = FIRST_VERSION..=FIRST_VERSION;

/// Why a node rejects a batch or an offer of a committee that is at a later version than it speaks.
pub(crate) const TOO_OLD: &str =
    "the committee is at a later version than this release speaks: install a later release";

/// The version that a release must speak in order to open this node's data folder.
pub(crate) struct DataVersion {
    /// It is `latest` once the journal is flushed up to `at`, and `earlier` until then.
    latest: Version,
    at: Pos,
    earlier: Version,
}

impl DataVersion {
    /// The journal's record may not be flushed, and the next checkpoint passes it, so `found` is stored again.
    pub fn open(found: Version, storage: &mut Storage) -> Self {
        let mut opened = Self { latest: FIRST_VERSION, at: Pos(0), earlier: FIRST_VERSION };
        opened.raise(found, storage);
        opened
    }

    /// Call this before anything of that version is stored. Returns whether it has risen.
    pub fn raise(&mut self, to: Version, storage: &mut Storage) -> bool {
        let rises = to > self.latest;
        if rises {
            if rule("core.data_versions_are_journalled") {
                storage.append(&Record::DataVersion(to), Default::default());
            }
            storage.put(Row::DataVersion, &to);
            *self = Self { latest: to, at: storage.end(), earlier: self.flushed(storage) };
        }
        rises
    }

    pub fn flushed(&self, storage: &Storage) -> Version {
        let is_flushed = self.at <= storage.flushed || !rule("core.data_versions_are_flushed_first");
        if is_flushed { self.latest } else { self.earlier }
    }

    /// Fails if a release that speaks up to `spoken` is too old for data at the version `found`.
    pub fn check(found: Version, spoken: Version) -> Result<Version, StoreError> {
        if found <= spoken { Ok(found) } else { Err(StoreError::Raised { found, spoken }) }
    }

    /// The same for any row. Look at all rows so before reading one, since a later version's would seem damaged.
    pub fn check_row(key: &[u8], value: &[u8], spoken: Version) -> Result<(), StoreError> {
        match decode(key) {
            Ok(Row::DataVersion) => Self::check(decode(value)?, spoken).map(drop),
            _ => Ok(()),
        }
    }
}

impl Host {
    pub fn raise_data(&mut self, to: Version) {
        if self.control.data_version.raise(to, &mut self.storage) {
            self.out.event(Event::DataRaised(to));
        }
    }

    /// Raises the data folder as far as the roster allows. Fails if this release is too old for the network.
    pub fn heed_network_version(&mut self) -> Result<(), String> {
        let (network, spoken) = (self.control.folded.roster.version, self.tuning.version);
        if network.required > spoken {
            return Err(format!(
                "the network is at version {}, and this release speaks up to version {spoken}: install a later release",
                network.required
            ));
        }
        self.raise_data(network.allowed.min(spoken));
        Ok(())
    }
}

/// The version after `ops`.
pub(crate) fn after<'a>(before: Version, ops: impl Iterator<Item = &'a Op>) -> Version {
    ops.fold(before, |version, op| if let Op::Raise(to) = op { version.max(*to) } else { version })
}

impl Replica {
    /// The version by which the batch at `index` is judged. That batch is not applied yet.
    pub fn version_at(&self, index: Index) -> Version {
        let earlier = self.unapplied_batches().take((index - self.applied - 1) as usize);
        after(self.ledger.version, earlier.flat_map(|(batch, _)| &batch.header.ops))
    }

    /// The version that every member's data has reached, if that is past the committee's. It takes in those that are
    /// leaving, since they may still get the next entry.
    pub fn next_version(&self, host: &Host) -> Option<Version> {
        let own = host.control.data_version.flushed(&host.storage);
        if own <= self.ledger.version {
            return None;
        }
        let reported = |member: Member| {
            let report =
                host.control.reports.latest(&member.node).filter(|report| report.disk == member.disk);
            report.map_or(FIRST_VERSION, |report| report.data_version)
        };
        let members = self.raft.config().members().chain(self.raft.config_at(self.applied).members());
        let others = members.filter(|member| *member != self.seat.member && rule("core.raises_wait_for_all"));
        Some(others.map(reported).fold(own, Version::min)).filter(|common| *common > self.ledger.version)
    }
}

/// Whether `node` may be given a seat in a committee at `version`. If it has not said what it speaks, it is asked.
pub(crate) fn check_newcomer(node: PublicKey, version: Version, host: &mut Host) -> Result<(), CommandError> {
    match host.control.reports.latest(&node) {
        _ if version == FIRST_VERSION || !rule("core.old_releases_get_no_seat") => Ok(()),
        Some(report) if report.version >= version => Ok(()),
        Some(_) => Err(CommandError::TooOld(node, version)),
        None => {
            let (soon, roster_size) = (host.tuning.repair.soon(), host.control.folded.roster.size);
            host.control.reports.ask(node, soon, roster_size, host.now.elapsed, &mut host.out);
            Err(CommandError::Unheard(node))
        }
    }
}
