//! Changes that hold a copy of part of a setting, which can go stale before they land.
//!
//! A retention or a placement is replaced whole. So the ID of a change that copies part of one says at which size
//! of the log it did, and a leader turns the change away if the setting has changed since. That is admission:
//! followers and auditors do not repeat it, since earlier releases have saved such changes.

use crate::Policy;
use keelway_format::{Action, Body, Change, Seq, WriteId};

/// It is followed by the log's size at the copy, in six bytes.
const MARK: [u8; 4] = *b"copy";

/// A random name, marked as that of a change whose copy was made when the log had this size.
pub fn name_of_copy(mut name: [u8; 16], size: Seq) -> [u8; 16] {
    name[..4].copy_from_slice(&MARK);
    name[4..10].copy_from_slice(&size.to_be_bytes()[2..]);
    name
}

/// The size that [`name_of_copy`] put in this ID.
pub fn copied_at(id: WriteId) -> Option<Seq> {
    let WriteId::Named { name, .. } = id else { return None };
    Some(name.strip_prefix(&MARK)?[..6].iter().fold(0, |size, byte| size << 8 | Seq::from(*byte)))
}

impl Policy {
    /// The entry that this write could undo with its copy, if it landed next.
    pub fn undone_by(&self, body: &Body) -> Option<Seq> {
        let Action::Change(change) = &body.action else { return None };
        let changed_at = match &**change {
            Change::SetRetention(retention) if *retention != self.retention() => self.retention_changed_at,
            Change::SetPlacement(placement) if placement != self.placement() => self.placement_changed_at,
            _ => return None,
        };
        (copied_at(body.id)? < changed_at).then_some(changed_at)
    }
}
