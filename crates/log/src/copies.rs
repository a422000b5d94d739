//! Changes that hold a copy of part of a setting, which can go stale before they land.
//!
//! A retention or a placement is replaced whole. So the ID of a change that copies part of one says at which size
//! of the log it did, and a leader turns the change away if the setting has changed since. That is admission:
//! followers and auditors do not repeat it, since earlier releases have saved such changes.

use crate::Policy;
use keelway_format::{Action, Body, Change, Seq, WriteId};

/// It is followed by a [`Guard`], and the log's size at the copy in six bytes.
const MARK: [u8; 3] = *b"cop";

/// What must not have changed since the copy. The first of several changes guards the copies of them all, so
/// that none lands if a later one cannot.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Guard {
    /// The setting that the change replaces, unless the change would leave it as it is.
    Own = b'y',
    Retention = b'r',
    Placement = b'p',
    Both = b'b',
}

/// A random name, marked as that of a change that rests on a copy from when the log had this size.
pub fn name_of_copy(mut name: [u8; 16], guard: Guard, size: Seq) -> [u8; 16] {
    name[..3].copy_from_slice(&MARK);
    name[3] = guard as u8;
    name[4..10].copy_from_slice(&size.to_be_bytes()[2..]);
    name
}

/// What [`name_of_copy`] put in this ID.
pub fn copied_at(id: WriteId) -> Option<(Guard, Seq)> {
    let WriteId::Named { name, .. } = id else { return None };
    let rest = name.strip_prefix(&MARK)?;
    let guards = [Guard::Own, Guard::Retention, Guard::Placement, Guard::Both];
    let guard = guards.into_iter().find(|guard| *guard as u8 == rest[0])?;
    Some((guard, rest[1..7].iter().fold(0, |size, byte| size << 8 | Seq::from(*byte))))
}

impl Policy {
    /// The entry that this write, or one that follows it, could undo with its copy.
    pub fn undone_by(&self, body: &Body) -> Option<Seq> {
        let Action::Change(change) = &body.action else { return None };
        let (guard, size) = copied_at(body.id)?;
        let changed_at = match (guard, &**change) {
            (Guard::Own, Change::SetRetention(new)) if *new != self.retention() => self.retention_changed_at,
            (Guard::Own, Change::SetPlacement(new)) if new != self.placement() => self.placement_changed_at,
            (Guard::Own, _) => return None,
            (Guard::Retention, _) => self.retention_changed_at,
            (Guard::Placement, _) => self.placement_changed_at,
            (Guard::Both, _) => self.retention_changed_at.max(self.placement_changed_at),
        };
        (size < changed_at).then_some(changed_at)
    }
}
