//! Tells a data folder from a copy of it.
//!
//! The file `origin` holds the birth times of itself, of the journal's folder and of its newest segment. No tool that
//! copies files can set a birth time, so in a copy they no longer match. The file is made with the folder, and afresh at
//! each start, with each change of members and soon after any other write, so that a restore which skips unchanged
//! files, or overwrites them in place, is noticed too. It also says how far the journal was flushed, which shows a
//! restore that leaves this file alone.

use crate::arrivals::Departure;
use crate::durable::{self, Readers};
use crate::inventory::Inventory;
use anyhow::{Context, Result};
use keelway_store::{Pos, Segment};
use serde::{Deserialize, Serialize};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};
use std::{fs, io};

const FILE: &str = "origin";
/// How long the mark may lag behind the journal.
pub const RENEW_EVERY: Duration = Duration::from_secs(5);

/// What a file keeps through a reboot, a rename and a change of owner, and a copy of it lacks.
#[derive(Serialize, Deserialize)]
struct Identity {
    inode: u64,
    born: Option<SystemTime>,
}

impl Identity {
    fn of(file: &Path) -> io::Result<Self> {
        let found = fs::metadata(file)?;
        Ok(Self {
            inode: found.ino(),
            born: found.created().ok().filter(|born| *born > SystemTime::UNIX_EPOCH),
        })
    }

    /// Some file systems number their files anew at each mount, so the inode counts only for want of a birth time.
    fn is(&self, other: &Self) -> bool {
        self.born.zip(other.born).map_or(self.inode == other.inode, |(one, other)| one == other)
    }
}

/// What the folder was used for when it was last marked.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Use {
    /// The mark is of 0.4.0, or is missing or unreadable.
    #[default]
    Unknown,
    Running,
    Departed(Departure),
}

impl Use {
    pub fn departure(self) -> Departure {
        if let Self::Departed(departure) = self { departure } else { Departure::default() }
    }
}

/// What the file `origin` holds.
#[derive(Serialize, Deserialize)]
struct Mark {
    own: Identity,
    journal: Identity,
    #[serde(default)]
    segment: Option<(PathBuf, Identity)>,
    #[serde(default)]
    last_use: Use,
    /// The journal was durable up to here.
    #[serde(default)]
    flushed: u64,
    /// What the folder held when it departed, until a copy has been found to hold the same.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    inventory: Option<Inventory>,
}

impl Mark {
    fn new(file: &Path, data: &Path, last_use: Use) -> io::Result<Self> {
        let (folder, mut segment) = (data.join("journal"), None);
        if let Some(name) = newest_segment(data)? {
            let path = folder.join(&name);
            segment = Some((name, Identity::of(&path)?));
            // A power cut must not leave the mark without the segment that it names.
            durable::sync_name(&path)?;
        }
        Ok(Self {
            own: Identity::of(file)?,
            journal: Identity::of(&folder)?,
            segment,
            last_use,
            flushed: 0,
            inventory: None,
        })
    }

    /// A node never makes a segment twice, and removes one only when it has a later one.
    fn fits_segments(&self, data: &Path) -> io::Result<bool> {
        let Some((name, marked)) = &self.segment else { return Ok(true) };
        match Identity::of(&data.join("journal").join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Ok(newest_segment(data)?.is_some_and(|newest| newest > *name))
            }
            found => Ok(marked.is(&found?)),
        }
    }
}

/// The name of the segment that takes the journal's writes. Those of the annex begin with a 2.
fn newest_segment(data: &Path) -> io::Result<Option<PathBuf>> {
    let files = journal(data)?;
    let names = files.iter().filter_map(|file| file.file_name()?.to_str());
    let is_segment = |name: &&str| {
        let digits = name.strip_suffix(".segment").filter(|digits| digits.starts_with('0'));
        digits.is_some_and(|digits| u64::from_str_radix(digits, 16).is_ok())
    };
    Ok(names.filter(is_segment).max().map(PathBuf::from))
}

/// The journal's files. There are none if its folder is missing.
fn journal(data: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(data.join("journal")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        files => files?.map(|file| Ok(file?.path())).collect(),
    }
}

/// Whether a node may have run on this data. `node init` makes the journal's first segment, and each start begins another.
pub fn has_run(data: &Path) -> Result<bool> {
    let files = journal(data).with_context(|| format!("cannot read {}", data.display()))?;
    Ok(files.is_empty()
        || files.iter().any(|file| file.file_stem().is_some_and(|name| *name != *Segment(0).to_string())))
}

/// Whether another program may have written these files since a node last ran on them.
pub fn may_be_copy(data: &Path) -> Result<bool> {
    Ok(!data.join(FILE).exists() || is_copy(data)?)
}

pub fn is_copy(data: &Path) -> Result<bool> {
    let path = data.join(FILE);
    let fits = || {
        let (text, own, journal) =
            (fs::read(&path)?, Identity::of(&path)?, Identity::of(&data.join("journal"))?);
        let Ok(mark) = serde_json::from_slice::<Mark>(&text) else { return Ok(false) };
        Ok::<_, io::Error>(mark.own.is(&own) && mark.journal.is(&journal) && mark.fits_segments(data)?)
    };
    match fits() {
        Ok(fits) => Ok(!fits),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            is_unmarked_copy(data).with_context(|| format!("cannot read {}", data.display()))
        }
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Releases before 0.4.0 left no mark. But each start writes to the journal, and backup tools keep the time of a
/// file's last change. So the data is a copy if the file that changed last was born after that time.
/// A restore in place keeps that file's birth, but puts old times on the files that a later release has made anew.
fn is_unmarked_copy(data: &Path) -> io::Result<bool> {
    let mut latest = None;
    for file in journal(data)? {
        latest = latest.max(Some((fs::metadata(&file)?.modified()?, file)));
    }
    let Some((changed, file)) = latest else { return Ok(false) };
    for file in [file, data.join("label"), data.join("admin.token"), data.join("index")] {
        if file.try_exists()?
            && Identity::of(&file)?.born > Some(changed.max(fs::metadata(&file)?.modified()?))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Readies data that has no mark for a start, which changes the files' times and may then fail.
/// A copy gets a mark that matches nothing. An original gets a new label, which shows if a backup is written over it.
pub fn prepare_unmarked(data: &Path) -> Result<()> {
    let path = data.join(FILE);
    let label = data.join("label");
    if path.exists() {
        Ok(())
    } else if is_copy(data)? {
        mark_as_copy(data, Use::Unknown)
    } else {
        fs::read(&label).map_or(Ok(()), |text| durable::replace(&label, Readers::Owner, text))
    }
}

/// Leaves a mark that tells of this use, and matches no file.
pub fn mark_as_copy(data: &Path, last_use: Use) -> Result<()> {
    let none = || Identity { inode: 0, born: None };
    let mark = Mark { own: none(), journal: none(), segment: None, last_use, flushed: 0, inventory: None };
    durable::replace(&data.join(FILE), Readers::Owner, serde_json::to_vec(&mark)?)
}

pub fn last_use(data: &Path) -> Result<Use> {
    Ok(read(data)?.map_or(Use::Unknown, |mark| mark.last_use))
}

/// How far the journal had been flushed when the folder was last marked, if its node was running then.
pub fn flushed(data: &Path) -> io::Result<Pos> {
    Ok(Pos(read(data).map_err(io::Error::other)?.map_or(0, |mark| mark.flushed)))
}

pub fn inventory(data: &Path) -> Result<Option<Inventory>> {
    Ok(read(data)?.and_then(|mark| mark.inventory))
}

fn read(data: &Path) -> Result<Option<Mark>> {
    let path = data.join(FILE);
    match fs::read(&path) {
        Ok(text) => Ok(serde_json::from_slice(&text).ok()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Makes these files the original. The core must have opened them first, since its start ID then remembers a copy.
pub fn mark(data: &Path) -> Result<()> {
    mark_as(data, Use::Running, None)
}

pub fn mark_as(data: &Path, last_use: Use, inventory: Option<Inventory>) -> Result<()> {
    write(data, last_use, 0, inventory)
}

fn write(data: &Path, last_use: Use, flushed: u64, inventory: Option<Inventory>) -> Result<()> {
    let path = data.join(FILE);
    let draft = durable::draft(&path, Readers::Owner)?;
    let write = || {
        let mark = Mark { flushed, inventory, ..Mark::new(draft.path(), data, last_use)? };
        fs::write(draft.path(), serde_json::to_vec(&mark)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))?;
    durable::finish(draft, &path)
}

/// Renews the mark before the core learns that a change of members is on disk, and so before the node acknowledges it.
pub struct Marker {
    data: PathBuf,
    /// [`keelway_core::Node::member_changes`] as of the flush that is out, and as of the mark.
    flushing: AtomicU64,
    marked: AtomicU64,
    flushed: AtomicU64,
    /// Whether a flush has ended since [`Self::catch_up`] last began a mark.
    is_behind: AtomicBool,
}

impl Marker {
    pub fn new(data: &Path) -> Result<Self> {
        mark(data)?;
        Ok(Self {
            data: data.into(),
            flushing: AtomicU64::new(0),
            marked: AtomicU64::new(0),
            flushed: AtomicU64::new(0),
            is_behind: false.into(),
        })
    }

    fn mark(&self) -> Result<()> {
        write(&self.data, Use::Running, self.flushed.load(Relaxed), None)
    }

    /// Takes what [`keelway_core::Node::flushed`] says now.
    pub fn see_flushed(&self, to: Pos) {
        if self.flushed.load(Relaxed) != to.0 {
            self.flushed.store(to.0, Relaxed);
            self.is_behind.store(true, Relaxed);
        }
    }

    pub fn flush_begins(&self, member_changes: u64) {
        self.flushing.store(member_changes, Relaxed);
    }

    /// A mark that came before the flush could be backed up without the change. If this fails, so has the flush.
    pub fn flush_ends(&self) -> Result<()> {
        self.is_behind.store(true, Relaxed);
        let flushed = self.flushing.load(Relaxed);
        if self.marked.load(Relaxed) != flushed {
            self.mark()?;
            self.marked.store(flushed, Relaxed);
        }
        Ok(())
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind.load(Relaxed)
    }

    /// Renews the mark if the journal has been written to. No write waits for this, and a failure leaves the old mark.
    pub fn catch_up(&self) {
        if self.is_behind.swap(false, Relaxed)
            && let Err(error) = self.mark()
        {
            tracing::debug!("{error:#}");
            self.is_behind.store(true, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::Command;

    fn run(folder: &tempfile::TempDir, script: &str) {
        // Birth times are only as fine as the kernel's tick.
        let script = format!("set -e; sleep 0.05; {script}");
        assert!(Command::new("sh").args(["-c", &script]).current_dir(folder).status().unwrap().success());
    }

    /// Whether the data counts as a copy after a backup, another start, and then `script`.
    fn is_copy_after(script: &str) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path().join("data");
        run(&folder, "mkdir -p data/journal");
        assert!(!is_copy(&data).unwrap());
        mark(&data).unwrap();
        run(&folder, "cp -a data backup");
        mark(&data).unwrap();
        run(&folder, script);
        is_copy(&data).unwrap()
    }

    #[test]
    fn a_backup_from_before_the_mark_is_noticed() {
        let folder = tempfile::tempdir().unwrap();
        let after = |script: &str| {
            run(&folder, script);
            is_copy(&folder.path().join("data")).unwrap()
        };
        assert!(!after("mkdir -p data/journal; echo >data/journal/1.segment"));
        assert!(after("tar -cf all.tar data; rm -r data; tar -xf all.tar"));
        assert!(!after("echo >data/journal/2.segment; chmod -R g+r data"), "a node has run on the copy");
    }

    #[test]
    fn so_is_one_whose_first_start_has_failed() {
        let folder = tempfile::tempdir().unwrap();
        run(&folder, "mkdir -p old/journal; echo >old/journal/1.segment; sleep 0.05; cp -a old data");
        let data = folder.path().join("data");
        prepare_unmarked(&data).unwrap();
        run(&folder, "echo >data/journal/2.segment");
        assert!(is_copy(&data).unwrap());
    }

    #[test]
    fn so_is_one_that_is_written_over_the_upgraded_files() {
        // What 0.3.0 and 0.2.0 had, and what a later release makes anew in its place.
        for (old, upgrade, undo) in [
            ("echo >data/admin.token", "rm data/admin.token; echo >data/admin.token", ":"),
            ("mkdir data/index", "rmdir data/index; echo >data/index", "rm data/index"),
        ] {
            let folder = tempfile::tempdir().unwrap();
            let after = |script: &str| {
                run(&folder, script);
                is_copy(&folder.path().join("data")).unwrap()
            };
            run(&folder, "mkdir -p data/journal; echo >data/journal/1.segment");
            assert!(!after(&format!("{old}; cp -a data backup")));
            assert!(!after(upgrade));
            assert!(after(&format!("{undo}; cp -a backup/. data")), "{old}");
        }
    }

    #[test]
    fn so_is_one_that_has_no_token() {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path().join("data");
        run(
            &folder,
            "mkdir -p data/journal; echo >data/label; echo >data/journal/1.segment; cp -a data backup; sleep 0.05",
        );
        prepare_unmarked(&data).unwrap();
        assert!(!is_copy(&data).unwrap());
        run(&folder, "cp -a backup/. data");
        assert!(is_copy(&data).unwrap());
    }

    #[test]
    fn every_restore_of_files_is_noticed() {
        assert!(is_copy_after("mv data old; mv backup data"));
        assert!(is_copy_after("tar -cf all.tar data; mv data old; tar -xf all.tar"));
        assert!(is_copy_after("cp -a backup/. data"));
        assert!(is_copy_after("mv data/journal old; cp -a backup/journal data"));
    }

    /// Whether the data counts as a copy after a snapshot of its running node, a write, `then`, and `script`.
    fn is_copy_after_snapshot(then: fn(&Marker), script: &str) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path().join("data");
        run(
            &folder,
            "mkdir -p data/journal; cd data/journal; touch 01.segment 02.segment 20.segment 03.draft",
        );
        let marker = Marker::new(&data).unwrap();
        run(&folder, "cp -a data backup; echo >>data/journal/02.segment; sleep 0.05");
        marker.flush_ends().unwrap();
        then(&marker);
        run(&folder, script);
        is_copy(&data).unwrap()
    }

    #[test]
    fn a_restore_that_leaves_the_mark_alone_is_noticed() {
        assert!(is_copy_after_snapshot(|_| (), "mv backup/journal/02.segment data/journal"));
        assert!(is_copy_after_snapshot(|_| (), "rm data/journal/02.segment"));
    }

    #[test]
    fn so_is_a_snapshot_that_is_written_in_place() {
        assert!(is_copy_after_snapshot(Marker::catch_up, "cp -a backup/. data"));
    }

    #[test]
    fn the_mark_keeps_how_far_the_journal_was_flushed() {
        let data = tempfile::tempdir().unwrap();
        run(&data, "mkdir journal");
        let marker = Marker::new(data.path()).unwrap();
        marker.see_flushed(Pos(77));
        marker.catch_up();
        assert_eq!(flushed(data.path()).unwrap(), Pos(77));
    }

    #[test]
    fn nothing_that_a_node_does_to_its_journal_makes_a_copy() {
        for script in [
            "touch -d 2001-01-01 data/journal/*",
            "cd data/journal; mv 03.draft 03.segment",
            "cd data/journal; mv 03.draft 03.segment; rm 01.segment 02.segment",
            "cd data/journal; rm 03.draft 20.segment",
        ] {
            assert!(!is_copy_after_snapshot(|_| (), script), "{script}");
            assert!(!is_copy_after_snapshot(Marker::catch_up, script), "{script}");
        }
    }

    #[test]
    fn the_same_files_are_no_copy() {
        assert!(!is_copy_after(
            "mv data away; chmod -R g+r away; touch away/*; ln away/origin link; mv away data"
        ));
    }
}
