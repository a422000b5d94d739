//! Bytes that the index points to and that no flush wrote: moved extents, and long lists of IDs.
//!
//! They go to segments of their own, which are never replayed. A step's bytes are durable before
//! its rows are written. If the rows are then lost, so is the place where the next bytes go, and
//! those are written over them.

use crate::disk::piece_bytes;
use crate::rows::State;
use crate::{Disk, Pos, Result, SEGMENT_BYTES, Segment};

/// One step's bytes, in runs that each lie in one segment and are flushed by themselves.
#[derive(Default)]
pub(crate) struct Annex {
    runs: Vec<(Pos, Vec<u8>)>,
}

impl Annex {
    pub fn append(&mut self, disk: &Disk, state: &mut State, bytes: &[u8]) -> Pos {
        let mut at = state.annex_end.unwrap_or(Segment::FIRST_ANNEX.at(0));
        if at.offset() > 0
            && at.offset() + bytes.len() as u32 >= disk.files.segment_bytes().min(SEGMENT_BYTES)
        {
            at = at.segment().next().at(0);
        }
        match self.runs.last_mut() {
            Some((_, run)) if at.offset() > 0 && run.len() < piece_bytes(&*disk.files) => {
                run.extend_from_slice(bytes)
            }
            _ => self.runs.push((at, bytes.to_vec())),
        }
        state.annex_end = Some(at.plus(bytes.len() as u32));
        at
    }

    /// `end` is where the annex ended before this step.
    pub fn write(self, disk: &Disk, mut end: Option<Pos>) -> Result<()> {
        for (at, run) in self.runs {
            if at.offset() > 0 {
                disk.files.write(at.segment(), at.offset(), &run)?;
            } else {
                if let Some(end) = end.filter(|end| end.offset() > 0) {
                    disk.files.truncate(end.segment(), end.offset())?;
                }
                disk.files.create(at.segment(), &run)?;
            }
            end = Some(at.plus(run.len() as u32));
        }
        Ok(())
    }
}
