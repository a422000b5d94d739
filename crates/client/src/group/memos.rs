//! What a worker notes in the group's log for its successors, and in no caller's places.
//!
//! It notes that it gives an entry or a notice up before it writes the dead letter, so whoever takes over writes the
//! letter too and asks no sink. It also notes a bound on the time of a last bid that has been dropped, since only a
//! head that is one extension later proves a soft close.

use super::ledger::Ledger;
use crate::app_reader::{Piece, notes};
use crate::closing::Stamp;
use keelway_format::{NsId, Time};
use keelway_protocol::Cursor;
use serde::{Deserialize, Serialize};

/// An entry of the group's log that says why something is about to be given up. It is no record, so the ledger passes
/// over it.
#[derive(Serialize, Deserialize)]
#[serde(tag = "op", rename = "cause")]
pub(super) struct Cause {
    pub ns: String,
    pub error: String,
}

/// The note which says that a piece's first write, or its notice, is given up. A loss in the catalog has none.
pub(super) fn giving_up(piece: &Piece) -> Option<Cursor> {
    let number = 2 * piece.seq() + u64::from(piece.entries.is_empty());
    let note = Cursor { era: piece.after.era, ..Cursor::mark(notes::given_up_id(piece.ns()), number) };
    (piece.is_work() && !piece.after.is_mark()).then_some(note)
}

impl Ledger {
    pub(super) fn has_given_up(&self, piece: &Piece) -> bool {
        giving_up(piece).is_some_and(|note| self.place(note.ns) == Some(note))
    }

    /// What ends that note, if the group is to go on from `place`, or has been `moved` there by hand.
    pub(super) fn going_on(&self, place: &Cursor, is_moved: bool) -> Option<Cursor> {
        let note = self.place(notes::given_up_id(place.ns)).filter(|note| note.seq > 0)?;
        (is_moved || note.seq / 2 <= place.seq).then(|| Cursor::mark(note.ns, 0))
    }

    pub(super) fn dropped_data(&self, ns: NsId) -> Option<Stamp> {
        let [time_id, seq_id] = notes::dropped_ids(ns);
        let (time, Cursor { seq, era, .. }) = (self.place(time_id)?, self.place(seq_id)?);
        (time.era == era).then_some(Stamp { seq, era, time: Time(time.seq), is_exact: false })
    }
}

/// They must be saved in this order. A later bound also holds for the entry that an earlier note names.
pub(super) fn dropped(ns: NsId, Stamp { seq, era, time, .. }: Stamp) -> [Cursor; 2] {
    let [time_id, seq_id] = notes::dropped_ids(ns);
    [(time_id, time.0), (seq_id, seq)].map(|(id, number)| Cursor { era, ..Cursor::mark(id, number) })
}
