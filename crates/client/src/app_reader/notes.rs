//! What a reader of an app keeps among its consumer's cursors, beside the places.
//!
//! Other readers' places may be kept with those, and be handed in with them. So each note has an ID of its own, which no
//! namespace has. One holds the catalog's mark, and one for each lister of a namespace says that it is this app's.
//! A group keeps those of the listers in its log.

use super::starts::Leeway;
use keelway_format::{NsId, PublicKey, Time};
use keelway_protocol::Cursor;
use sha2::{Digest, Sha256};

fn id(words: String) -> NsId {
    NsId(Sha256::digest(words).into())
}

pub(super) fn mark_id(catalog: NsId) -> NsId {
    id(format!("keelway app {catalog}"))
}

/// That of the note whose number is the time at which the first read started, if that had yet to come.
pub(super) fn since_id(catalog: NsId) -> NsId {
    id(format!("keelway since {catalog}"))
}

pub(super) fn member_id(catalog: NsId, ns: NsId) -> NsId {
    id(format!("keelway app {catalog} {ns}"))
}

/// Its second half is that of the key. The note's number is the time of that key's first listing.
pub(super) fn lister_id(catalog: NsId, ns: NsId, signer: &PublicKey) -> NsId {
    of_key(id(format!("keelway lister {catalog} {ns}")), signer)
}

/// That of another lister of the same namespace.
pub(super) fn of_key(mut id: NsId, signer: &PublicKey) -> NsId {
    id.0[16..].copy_from_slice(&signer.0[16..]);
    id
}

pub(super) fn names(lister_id: NsId, key: &PublicKey) -> bool {
    lister_id.0[16..] == key.0[16..]
}

/// For a start that is yet to be found. Its number is twice the time, and one more for `Last`.
pub(super) fn member(catalog: NsId, ns: NsId, leeway: &Leeway) -> Option<Cursor> {
    let Leeway::AsOf { time, has_last, .. } = leeway else { return None };
    Some(Cursor::mark(member_id(catalog, ns), 2 * time.0 + u64::from(*has_last)))
}

/// The start that an earlier read has left to be found.
pub(super) fn leeway(note: &Cursor, place: &Cursor) -> Option<Leeway> {
    let (time, has_last) = (Time(note.seq / 2), note.seq % 2 == 1);
    (note.seq > 0 && place.seq == 0).then_some(Leeway::AsOf { time, has_last, is_late: true })
}

/// That of the note which says that a namespace's close has been told. It is in that namespace's share.
pub(super) fn closed_id(ns: NsId) -> NsId {
    in_share_of(ns, format!("keelway closed {ns}"))
}

/// That of the note whose number is a namespace's last letter in the namespace `dead`. It is in the same share.
pub(super) fn letter_id(dead: NsId, ns: NsId) -> NsId {
    in_share_of(ns, format!("keelway letter {dead} {ns}"))
}

/// That of the note whose number is twice that of what the group is giving up in a namespace, and one more for a notice.
pub(crate) fn given_up_id(ns: NsId) -> NsId {
    in_share_of(ns, format!("keelway given up {ns}"))
}

/// Those of the notes with a bound on the time of a namespace's last data, and with that entry's number.
pub(crate) fn dropped_ids(ns: NsId) -> [NsId; 2] {
    ["time", "entry"].map(|what| in_share_of(ns, format!("keelway dropped {what} {ns}")))
}

fn in_share_of(ns: NsId, words: String) -> NsId {
    let mut id = id(words);
    id.0[31] = ns.0[31];
    id
}

pub(super) fn closed(place: Cursor) -> Cursor {
    Cursor { era: place.era, ..Cursor::mark(closed_id(place.ns), place.seq) }
}

/// For a close that is older than the group. It holds at every place of that era.
pub(super) fn closed_earlier(place: Cursor) -> Cursor {
    closed(Cursor { seq: 0, ..place })
}

/// A recovery, or a seek to an earlier place, has the close told again.
pub(super) fn is_told(note: &Cursor, place: &Cursor) -> bool {
    note.is_mark() && note.seq <= place.seq && note.era >= place.era
}

/// That of the note whose number is the time at which a group began, if it began with the next entries.
pub(crate) fn began_id() -> NsId {
    id("keelway began".into())
}
