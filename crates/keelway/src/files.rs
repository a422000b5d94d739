//! The files that commands read and write. What they write is readable by its owner alone.

use crate::stdio::Waiting;
use anyhow::{Context, Result, ensure};
use keelway_node::durable::{self, Readers};
use std::path::{Path, PathBuf};
use std::{fs, io};
use tempfile::NamedTempFile;

/// A file at a path that the user gave. It appears whole or not at all, and a link to it stays a link.
pub struct Output {
    pub file: NamedTempFile,
    pub path: PathBuf,
    replace: bool,
}

impl Output {
    /// Call it before the work starts, so that a bad path fails before anything is sent.
    pub fn open(path: &Path, replace: bool) -> Result<Self> {
        let is_special = path.metadata().is_ok_and(|found| !found.is_file());
        ensure!(!is_special, "{} is not a plain file: pick a path for one", path.display());
        let path = durable::target(path)?;
        let output = Self { file: durable::draft(&path, Readers::Owner)?, path, replace };
        output.check_place().map(|()| output)
    }

    /// The same for a file that takes long to write. It removes what such commands have left there when they were stopped.
    pub fn open_large(path: &Path, replace: bool) -> Result<Self> {
        Self::open(path, replace).inspect(|output| durable::remove_abandoned(&output.file))
    }

    pub fn finish(self) -> Result<()> {
        self.check_place()?;
        durable::finish(self.file, &self.path)
    }

    fn check_place(&self) -> Result<()> {
        let is_free = self.replace || self.path.symlink_metadata().is_err();
        ensure!(is_free, "{} exists: pick another file, or add --replace", self.path.display());
        Ok(())
    }
}

pub fn open(path: &Path) -> Result<io::BufReader<fs::File>> {
    fs::File::open(path).map(io::BufReader::new).with_context(|| format!("cannot read {}", path.display()))
}

/// Whether `is_kind` knows the first bytes of the regular file at `path`. A pipe is not read.
pub fn starts_as(path: &Path, is_kind: fn(&[u8]) -> bool) -> bool {
    path.is_file() && open(path).is_ok_and(|mut file| io::BufRead::fill_buf(&mut file).is_ok_and(is_kind))
}

pub fn replace(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    durable::replace(path, Readers::Owner, bytes)
}

/// A file that people may have edited. A byte order mark gives the encoding, and is dropped.
/// `-` is standard input.
pub fn read_text(path: &Path) -> Result<String> {
    let read = || -> io::Result<String> {
        let source: Box<dyn io::Read> = if path == Path::new("-") {
            Box::new(Waiting(io::stdin()))
        } else {
            Box::new(fs::File::open(path)?)
        };
        io::read_to_string(decoded(source))
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_text_if_there(path: &Path) -> Result<Option<String>> {
    path.exists().then(|| read_text(path)).transpose()
}

fn decoded(source: impl io::Read) -> impl io::Read {
    encoding_rs_io::DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(source)
}
