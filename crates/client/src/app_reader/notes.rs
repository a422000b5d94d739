//! What a reader of an app keeps among its consumer's cursors, beside the places.
//!
//! Other readers' places may be kept with those, and be handed in with them. So each note has an ID of its own, which no
//! namespace has. One holds the catalog's mark, and one for each namespace says that it is this app's.

use super::starts::Leeway;
use keelway_format::{NsId, Time};
use keelway_protocol::Cursor;
use sha2::{Digest, Sha256};

fn id(words: String) -> NsId {
    NsId(Sha256::digest(words).into())
}

pub(super) fn mark_id(catalog: NsId) -> NsId {
    id(format!("keelway app {catalog}"))
}

pub(super) fn member_id(catalog: NsId, ns: NsId) -> NsId {
    id(format!("keelway app {catalog} {ns}"))
}

/// Its number is 0, unless the start is yet to be found. It is then twice the time, and one more for `Last`.
pub(super) fn member(catalog: NsId, ns: NsId, leeway: Option<&Leeway>) -> Cursor {
    let number = match leeway {
        Some(Leeway::AsOf { time, has_last, .. }) => 2 * time.0 + u64::from(*has_last),
        _ => 0,
    };
    Cursor::mark(member_id(catalog, ns), number)
}

/// The start that an earlier read has left to be found.
pub(super) fn leeway(note: &Cursor, place: &Cursor) -> Option<Leeway> {
    let (time, has_last) = (Time(note.seq / 2), note.seq % 2 == 1);
    (note.seq > 0 && place.seq == 0).then_some(Leeway::AsOf { time, has_last, is_late: true })
}
