//! Copies a backup without some of its namespaces.

use super::{BACKUP, Record};
use crate::frames::{FileError, FrameReader, FrameWriter};
use keelway_format::NsId;
use std::io::{Read, Write};

/// Writes to `out` all of `file` but the namespaces that `keeps` turns down. It may ask about one more than once.
pub fn copy_only(
    file: impl Read,
    mut keeps: impl FnMut(NsId) -> bool,
    mut out: impl Write,
) -> Result<(), FileError> {
    let (mut reader, mut writer) = (FrameReader::open(file, BACKUP)?, FrameWriter::new(BACKUP));
    let mut is_kept = true;
    loop {
        let record = reader.next()?;
        match &record {
            Record::Namespace(claim) | Record::NamespaceWithDrops(claim, _) => is_kept = keeps(claim.ns),
            Record::End => {
                writer.put(&record);
                return out.write_all(&writer.take()).map_err(FileError::Io);
            }
            _ => {}
        }
        if is_kept {
            writer.put(&record);
        }
        if writer.is_full() {
            out.write_all(&writer.take()).map_err(FileError::Io)?;
        }
    }
}
