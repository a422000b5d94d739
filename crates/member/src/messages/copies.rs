//! What a source sends with the entries of a catch-up, so that the member need not take its word for them.

use super::peer::Want;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Entry, NsId};
use keelway_marks::rule;
use keelway_roster::version::{V0_7, Version};
pub(crate) use keelway_store::End;
use std::ops::ControlFlow::{self, Break, Continue};

/// A part of a leave ends with the first entry that takes it to this size.
const PART_BYTES: usize = 4 << 20;
/// The leave of a full policy has fewer parts.
const MOST_PARTS: usize = 256;

/// Why a source lacks the first entries of a namespace.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Leave {
    pub ns: NsId,
    /// See [`keelway_recover::leave`]. They are in order.
    pub entries: Vec<Entry>,
    /// Of the entries that the source still has.
    pub bytes: u64,
}

impl Leave {
    pub(crate) fn entry_bytes(&self) -> usize {
        self.entries.iter().map(encoded_len).sum()
    }

    /// Keeps only the first part.
    pub(crate) fn cut(&mut self) {
        let mut bytes = 0;
        let fills = |entry: &Entry| {
            bytes += encoded_len(entry);
            bytes >= PART_BYTES
        };
        if let Some(last) = self.entries.iter().position(fills) {
            self.entries.truncate(last + 1);
        }
    }
}

/// Puts together a leave that takes several answers.
#[derive(Default)]
pub(crate) struct Parts {
    so_far: Option<Leave>,
    count: usize,
}

impl Parts {
    /// Takes the next answer. Returns the whole of it, or else what to ask for next.
    pub fn take(&mut self, mut answer: Vec<Leave>, network: Version) -> ControlFlow<Vec<Leave>, Want> {
        let Self { so_far, count } = std::mem::take(self);
        let is_cut = matches!(&answer[..], [only] if only.entry_bytes() >= PART_BYTES);
        let goes_on = is_cut && count < MOST_PARTS && network >= V0_7 && rule("core.leaves_come_in_parts");
        if let Some(mut whole) = so_far {
            whole.entries.extend(answer.into_iter().flat_map(|part| part.entries));
            answer = vec![whole];
        }
        let Some(leave) = answer.pop_if(|_| goes_on) else { return Break(answer) };
        let want = Want::LeaveAfter(leave.ns, leave.entries.last().map_or(0, |last| last.seq));
        *self = Self { so_far: Some(leave), count: count + 1 };
        Continue(want)
    }
}

fn encoded_len(entry: &Entry) -> usize {
    borsh::object_length(entry).expect("an entry has a length")
}
