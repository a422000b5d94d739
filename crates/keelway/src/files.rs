//! Small files that are either whole or absent, whatever happens to the process or the power.

use anyhow::{Context, Result};
use keelway_node::keyfile;
use std::io::{self, Write};
use std::{fs, path::Path};
use tempfile::NamedTempFile;

/// A file beside `path`, readable by its owner alone, for [`finish`] to put in its place.
pub fn draft(path: &Path) -> Result<NamedTempFile> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    NamedTempFile::new_in(folder).with_context(|| format!("cannot write {}", path.display()))
}

pub fn finish(draft: NamedTempFile, path: &Path) -> Result<()> {
    draft.as_file().sync_data()?;
    let named = draft.persist(path).map_err(io::Error::from).and_then(|_| keyfile::sync_name(path));
    named.with_context(|| format!("cannot write {}", path.display()))
}

pub fn replace(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    let mut file = draft(path)?;
    file.write_all(bytes.as_ref())?;
    finish(file, path)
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
