//! The segments in which releases before 0.5.0 dropped or copied entries without listing them for erasure.
//!
//! Nothing says where those bytes are, so the cleaner empties each such segment once. The annex has no headers, so all of
//! it counts that is there when this version first opens the disk.

use crate::rows::{Key, Step};
use crate::segment::Header;
use crate::{Result, Segment};
use borsh::{BorshDeserialize, BorshSerialize};

/// The first versions of the format that list what they drop, and that keep this row.
const LISTS_DROPS: u32 = 4;
const KEEPS_ROW: u32 = 5;

/// The last such segment of the journal, and of the annex.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Unlisted {
    journal: Option<Segment>,
    annex: Option<Segment>,
}

impl Unlisted {
    /// Notes them, unless the opening that began the journal's `last` segment has.
    pub fn find(step: &mut Step, last: Segment) -> Result<()> {
        if Header::version(step.disk, last)? >= Some(KEEPS_ROW) {
            return Ok(());
        }
        let mut unlisted = Self::default();
        for (segment, _) in step.disk.files.list()? {
            if segment >= Segment::FIRST_ANNEX {
                unlisted.annex = Some(segment);
            } else if Header::version(step.disk, segment)? < Some(LISTS_DROPS) {
                unlisted.journal = Some(segment);
            }
        }
        step.put(Key::unlisted(), &unlisted);
        Ok(())
    }

    pub fn read(step: &Step) -> Result<Self> {
        Ok(step.get(Key::unlisted())?.unwrap_or_default())
    }

    pub fn has(self, segment: Segment) -> bool {
        Some(segment) <= if segment < Segment::FIRST_ANNEX { self.journal } else { self.annex }
    }
}
