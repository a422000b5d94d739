//! Tells a data folder from a copy of it.
//!
//! The file `origin` holds the birth times of itself and of the journal's folder. No tool that copies files can set a
//! birth time, so in a copy they no longer match. The file is made with the folder, and afresh at each start and with
//! each change of members, so that a restore which skips unchanged files, or overwrites them in place, is noticed too.

use crate::durable::{self, Readers};
use anyhow::{Context, Result};
use keelway_store::Segment;
use serde::{Deserialize, Serialize};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::SystemTime;
use std::{fs, io};

const FILE: &str = "origin";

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

fn identities(mark: &Path, data: &Path) -> io::Result<[Identity; 2]> {
    Ok([Identity::of(mark)?, Identity::of(&data.join("journal"))?])
}

/// The journal's files. There are none if its folder is missing.
fn journal(data: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(data.join("journal")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        files => files?.map(|file| Ok(file?.path())).collect(),
    }
}

/// Whether a node has run on this data. `node init` makes the journal's first segment, and each start begins another.
pub fn has_run(data: &Path) -> Result<bool> {
    let files = journal(data).with_context(|| format!("cannot read {}", data.display()))?;
    Ok(files.iter().any(|file| file.file_stem().is_some_and(|name| *name != *Segment(0).to_string())))
}

/// Whether another program may have written these files since a node last ran on them.
pub fn may_be_copy(data: &Path) -> Result<bool> {
    Ok(!data.join(FILE).exists() || is_copy(data)?)
}

pub fn is_copy(data: &Path) -> Result<bool> {
    let path = data.join(FILE);
    let read = || Ok::<_, io::Error>((fs::read(&path)?, identities(&path, data)?));
    match read() {
        Ok((text, found)) => {
            let marked = serde_json::from_slice::<[Identity; 2]>(&text);
            Ok(!marked.is_ok_and(|marked| marked.iter().zip(&found).all(|(marked, found)| marked.is(found))))
        }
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
        durable::replace(&path, Readers::Owner, "")
    } else {
        fs::read(&label).map_or(Ok(()), |text| durable::replace(&label, Readers::Owner, text))
    }
}

/// Makes these files the original. The core must have opened them first, since its start ID then remembers a copy.
pub fn mark(data: &Path) -> Result<()> {
    let path = data.join(FILE);
    let draft = durable::draft(&path, Readers::Owner)?;
    let write = || fs::write(draft.path(), serde_json::to_vec(&identities(draft.path(), data)?)?);
    write().with_context(|| format!("cannot write {}", path.display()))?;
    durable::finish(draft, &path)
}

/// Renews the mark before the core learns that a change of members is on disk, and so before the node acknowledges it.
pub struct Marker {
    data: PathBuf,
    /// [`keelway_core::Node::member_changes`] as of the flush that is out, and as of the mark.
    flushing: AtomicU64,
    marked: AtomicU64,
}

impl Marker {
    pub fn new(data: &Path) -> Result<Self> {
        mark(data)?;
        Ok(Self { data: data.into(), flushing: AtomicU64::new(0), marked: AtomicU64::new(0) })
    }

    pub fn flush_begins(&self, member_changes: u64) {
        self.flushing.store(member_changes, Relaxed);
    }

    /// A mark that came before the flush could be backed up without the change. If this fails, so has the flush.
    pub fn flush_ends(&self) -> Result<()> {
        let flushed = self.flushing.load(Relaxed);
        if self.marked.load(Relaxed) != flushed {
            mark(&self.data)?;
            self.marked.store(flushed, Relaxed);
        }
        Ok(())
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

    #[test]
    fn the_same_files_are_no_copy() {
        assert!(!is_copy_after(
            "mv data away; chmod -R g+r away; touch away/*; ln away/origin link; mv away data"
        ));
    }
}
