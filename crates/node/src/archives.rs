//! Erases from this node's archives the namespaces that its index, or else their committee, shows to be deleted.
//!
//! An archive may be the last copy of other namespaces' writes. So it is copied without the deleted ones, and replaced
//! only once that copy is durable.

use crate::http::{Deletions, ends_in_deletion};
use crate::panics::aside;
use anyhow::{Result, ensure};
use keelway_format::NsId;
use keelway_store::{self as store, Disk, StoreError};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// The shortest wait between two rounds.
const ROUND_EVERY: Duration = Duration::from_secs(10);
/// The wait is at least so many times as long as the last round took, so that large archives cost the node little.
const REST_PER_WORK: u32 = 10;
/// How many namespaces that the index lacks are asked about in one round.
const ASKED_AT_ONCE: usize = 32;
/// The pause after asking about them all doubles up to this, since each question costs a committee a batch.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
/// The copy that is being written.
const COPY: &str = "erasing";

/// Runs for as long as the node does. It leaves the disk `reserve_bytes` of free space.
pub async fn erase_deleted(data: PathBuf, disk: Disk, reserve_bytes: u64, deletions: Deletions) {
    let (folder, (listed, elsewhere, proved)) = (data.join("archive"), Default::default());
    let mut archives = Archives { folder, disk, reserve_bytes, listed, elsewhere, proved };
    let mut asking = Asking { left: Vec::new(), next_pass: Instant::now(), pause: ROUND_EVERY, count: 0 };
    let mut took = Duration::ZERO;
    loop {
        tokio::time::sleep(ROUND_EVERY.max(REST_PER_WORK * took)).await;
        let began = Instant::now();
        archives = aside(move || {
            archives.round();
            archives
        })
        .await;
        took = began.elapsed();
        let is_proved = async |ns| deletions.is_proved(ns).await.then_some(ns);
        let answers = futures::future::join_all(asking.due(&archives.elsewhere).map(is_proved)).await;
        archives.proved.extend(answers.into_iter().flatten());
    }
}

/// Takes the namespaces that the index lacks in passes, which grow rarer until there are more of them.
struct Asking {
    left: Vec<NsId>,
    next_pass: Instant,
    pause: Duration,
    /// How many there were in the last round.
    count: usize,
}

impl Asking {
    fn due(&mut self, all: &BTreeSet<NsId>) -> impl Iterator<Item = NsId> + use<> {
        let now = Instant::now();
        if std::mem::replace(&mut self.count, all.len()) < all.len() {
            (self.next_pass, self.pause) = (now, ROUND_EVERY);
        }
        if self.left.is_empty() && self.next_pass <= now {
            (self.left, self.next_pass) = (Vec::from_iter(all.iter().copied()), now + self.pause);
            self.pause = LONGEST_PAUSE.min(2 * self.pause);
        }
        self.left.split_off(self.left.len().saturating_sub(ASKED_AT_ONCE)).into_iter()
    }
}

struct Archives {
    folder: PathBuf,
    disk: Disk,
    reserve_bytes: u64,
    /// The namespaces of each file that has been read.
    listed: BTreeMap<Version, BTreeSet<NsId>>,
    /// Those of them that the index lacked in the last round.
    elsewhere: BTreeSet<NsId>,
    /// Those whose committees have proved their deletion.
    proved: BTreeSet<NsId>,
}

/// A file's path, inode and length.
type Version = (PathBuf, u64, u64);

impl Archives {
    fn round(&mut self) {
        _ = fs::remove_file(self.folder.join(COPY));
        let mut earlier = std::mem::take(&mut self.listed);
        self.elsewhere.clear();
        for path in fs::read_dir(&self.folder).into_iter().flatten().flatten().map(|entry| entry.path()) {
            let is_archive = path.extension().is_some_and(|kind| kind == "kwb" || kind == "jsonl");
            let Some(file) = path.symlink_metadata().ok().filter(|file| is_archive && file.is_file()) else {
                continue;
            };
            let version = (path.clone(), file.ino(), file.len());
            let held = earlier.remove(&version).unwrap_or_else(|| list(&path));
            let deleted = BTreeSet::from_iter(held.iter().filter(|ns| self.is_deleted(**ns) == Ok(true)));
            if !deleted.is_empty() {
                let (archive, namespaces) = (path.display(), deleted.len());
                match self.erase(&path, file.len(), &deleted) {
                    Ok(()) => {
                        tracing::info!(%archive, namespaces, "erased deleted namespaces from an archive")
                    }
                    Err(error) => {
                        tracing::warn!(%archive, %error, "an archive still holds deleted namespaces")
                    }
                }
                _ = fs::remove_file(self.folder.join(COPY));
            }
            self.listed.insert(version, held);
        }
        self.proved.retain(|ns| self.listed.values().any(|held| held.contains(ns)));
    }

    fn is_deleted(&mut self, ns: NsId) -> Result<bool, StoreError> {
        let size = store::size(&self.disk, ns)?;
        if size == 0 {
            self.elsewhere.insert(ns);
            return Ok(self.proved.contains(&ns));
        }
        let last = if size > 1 { store::read_policy(&self.disk, ns, size, size)?.0 } else { Vec::new() };
        Ok(ends_in_deletion(&last))
    }

    fn erase(&self, path: &Path, bytes: u64, deleted: &BTreeSet<&NsId>) -> Result<()> {
        ensure!(
            self.disk.files.free_bytes()? >= self.reserve_bytes.saturating_add(bytes),
            "the disk has no room to copy it: free {bytes} bytes, or delete it if no owner needs it"
        );
        let copy = self.folder.join(COPY);
        let mut out = BufWriter::new(File::options().write(true).create_new(true).mode(0o600).open(&copy)?);
        copy_only(path, |ns| !deleted.contains(&ns), &mut out)?;
        out.into_inner()?.sync_all()?;
        fs::rename(copy, path)?;
        Ok(File::open(&self.folder)?.sync_all()?)
    }
}

/// The namespaces in an archive, up to any damage.
fn list(path: &Path) -> BTreeSet<NsId> {
    let mut held = BTreeSet::new();
    let note = |ns| {
        held.insert(ns);
        false
    };
    if let Err(error) = copy_only(path, note, io::sink()) {
        tracing::warn!(archive = %path.display(), %error, "an archive cannot be read, so no deletion reaches it");
    }
    held
}

fn copy_only(path: &Path, mut keeps: impl FnMut(NsId) -> bool, mut out: impl Write) -> Result<()> {
    #[derive(Deserialize)]
    struct Line {
        ns: NsId,
    }
    let file = BufReader::new(File::open(path)?);
    if path.extension().is_some_and(|kind| kind == "kwb") {
        return Ok(keelway_recover::backup::copy_only(file, keeps, out)?);
    }
    for line in file.lines() {
        let line = line?;
        if keeps(serde_json::from_str::<Line>(&line)?.ns) {
            writeln!(out, "{line}")?;
        }
    }
    Ok(())
}
