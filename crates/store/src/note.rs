//! The restart notes, which tell a plain restart of the process from a disk that may be old.
//!
//! They are kept in the host's memory, outside the data folder, and say how far the journal and the
//! index are known to be durable. A disk that is from the same opening, and has come at least that
//! far, has forgotten nothing that the node ever promised.

use crate::{Disk, Pos, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{DiskId, decode, encode};
use keelway_marks::rule;

pub(crate) trait Note: BorshSerialize + BorshDeserialize {
    const KIND: &str;

    fn name(id: DiskId) -> String {
        format!("{id}.{}", Self::KIND)
    }

    /// A note that cannot be understood proves nothing, like one that is missing.
    fn read(disk: &Disk, id: DiskId) -> Result<Option<Self>> {
        Ok(disk.files.note(&Self::name(id))?.and_then(|bytes| decode(&bytes).ok()))
    }

    fn write(&self, disk: &Disk, id: DiskId) -> Result<()> {
        disk.files.set_note(&Self::name(id), &encode(self))
    }
}

/// The last flush.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Flushed {
    pub opening: [u8; 16],
    pub from: Pos,
    pub to: Pos,
}

impl Note for Flushed {
    const KIND: &str = "journal";
}

/// The index's last synced step.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Synced {
    pub step: u64,
}

impl Note for Synced {
    const KIND: &str = "index";
}

/// Has the next opening draw a new start ID, unless there is a flush before it.
pub fn renounce_start(disk: &Disk) -> Result<()> {
    disk.files.remove_note(&Flushed::name(crate::disk_id(disk)?))
}

/// Has the next opening of any other disk draw a new start ID. Such a disk lacks all that the node is about to
/// promise from `kept`, such as that it has stopped for a decree. Its journal's note stays, as the proof of
/// what it had flushed, and keeps no start ID without the index's.
pub(crate) fn renounce_other_disks(disk: &Disk, kept: DiskId) -> Result<()> {
    let kind = if rule("store.other_disks_keep_their_proof") { Synced::KIND } else { Flushed::KIND };
    let is_anothers = |name: &String| name.ends_with(kind) && !name.starts_with(&kept.to_string());
    disk.files
        .note_names()?
        .into_iter()
        .filter(is_anothers)
        .try_for_each(|name| disk.files.remove_note(&name))
}

/// What a node believes the time to be, for its next start on the same boot. It has no bearing on the start ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockNote {
    pub boot: [u8; 16],
    /// The time of the boot, by the clock that the node believes,
    pub booted_ms: i64,
    /// and by the wall clock. If they differ, that has jumped,
    pub wall_booted_ms: i64,
    /// at this uptime.
    pub jumped_at_ms: i64,
}

impl Note for ClockNote {
    const KIND: &str = "clock";
}

impl ClockNote {
    pub fn find(disk: &Disk) -> Result<Option<Self>> {
        Self::read(disk, crate::disk_id(disk)?)
    }

    pub fn leave(&self, disk: &Disk) -> Result<()> {
        self.write(disk, crate::disk_id(disk)?)
    }
}
