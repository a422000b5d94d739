//! The files that commands read and write. What they write is readable by its owner alone.

pub use keelway_node::durable::finish;

use anyhow::{Context, Result};
use keelway_node::durable::{self, Readers};
use std::{fs, io, path::Path};
use tempfile::NamedTempFile;

pub fn draft(path: &Path) -> Result<NamedTempFile> {
    durable::draft(path, Readers::Owner)
}

pub fn replace(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    durable::replace(path, Readers::Owner, bytes)
}

/// A file that people may have edited. A byte order mark gives the encoding, and is dropped.
/// `-` is standard input.
pub fn read_text(path: &Path) -> Result<String> {
    let read = || -> io::Result<String> {
        let source: Box<dyn io::Read> =
            if path == Path::new("-") { Box::new(io::stdin()) } else { Box::new(fs::File::open(path)?) };
        io::read_to_string(decoded(source))
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_text_if_there(path: &Path) -> Result<Option<String>> {
    path.exists().then(|| read_text(path)).transpose()
}

pub fn decoded(source: impl io::Read) -> impl io::Read {
    encoding_rs_io::DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(source)
}
