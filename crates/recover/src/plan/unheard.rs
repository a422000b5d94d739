//! Tells whether the backups have the entries that a node does not know to be committed. Its holdings leave those out.
//!
//! A backup cannot always note them, and a plan must never ask for one in vain. So any doubt counts as a yes.

use super::Unsettled;
use crate::backup::{Note, Origin};
use keelway_format::{Directory, NsId, Time};

/// A backup of this age is as good as one that the plan could ask for.
const FRESH_MS: u64 = 600_000;

/// What one backup notes of such entries.
pub struct Noted {
    origin: Origin,
    /// The namespace and the length of each run.
    runs: Vec<(NsId, u64)>,
    /// False for a damaged folder, and for one below the version that keeps tails.
    can_note: bool,
}

impl Noted {
    pub fn of(origin: Origin, notes: &[Note]) -> Self {
        let run = |note: &Note| match note {
            Note::Unsettled(one) => Some((one.ns, one.run.count.into())),
            _ => None,
        };
        let can_note = notes.iter().any(|note| matches!(note, Note::Settled { .. }));
        Self { origin, runs: notes.iter().filter_map(run).collect(), can_note }
    }
}

/// Whether the node's own backup has some of these entries or can have no more, or another's has as many.
pub(super) fn is_noted(tail: &Unsettled, backups: &[Noted], directory: &Directory, now: Time) -> bool {
    let era = directory.era_at(&tail.committee);
    let later = directory.decrees().filter(|known| known.decree.era > era);
    // A backup leaves out the entries of a child that a decree has taken.
    let has_lost_a_child =
        later.flat_map(|known| &known.decree.committees).any(|new| tail.committee.is_above(&new.committee));
    backups.iter().any(|Noted { origin, runs, can_note }| {
        let count: u64 =
            runs.iter().filter(|(ns, _)| tail.committee.covers(*ns)).map(|(_, count)| count).sum();
        let is_all = count > 0 || !can_note || has_lost_a_child || now <= origin.time.plus_ms(FRESH_MS);
        count >= tail.entries || (origin.node == tail.node && is_all)
    })
}
