//! Tells a data folder from a copy of it.
//!
//! The file `origin` holds the birth times of itself and of the journal's folder. No tool that copies files can set a
//! birth time, so in a copy they no longer match. The file is made afresh at each start and after each change of
//! members, so that a restore which skips unchanged files, or overwrites them in place, is noticed too.

use crate::driver::Driver;
use crate::durable::{self, Readers};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fs, io};

const FILE: &str = "origin";
/// How often a running node looks for a change of members.
const LOOK_EVERY: Duration = Duration::from_secs(5);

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

/// Data that no node of this release has run on has no mark, and is not known to be a copy.
pub fn is_copy(data: &Path) -> Result<bool> {
    let path = data.join(FILE);
    let read = || Ok::<_, io::Error>((fs::read(&path)?, identities(&path, data)?));
    match read() {
        Ok((text, found)) => {
            let marked = serde_json::from_slice::<[Identity; 2]>(&text);
            Ok(!marked.is_ok_and(|marked| marked.iter().zip(&found).all(|(marked, found)| marked.is(found))))
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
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

pub async fn keep_marked(driver: Arc<Driver>, data: PathBuf) {
    let seats =
        || Vec::from_iter(driver.status().replicas.into_iter().map(|one| (one.committee, one.generation)));
    let mut marked = seats();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let (present, data) = (seats(), data.clone());
        if present != marked {
            match tokio::task::spawn_blocking(move || mark(&data)).await {
                Ok(Err(error)) => tracing::warn!("{error:#}"),
                _ => marked = present,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::Command;

    /// Whether the data counts as a copy after a backup, another start, and then `script`.
    fn is_copy_after(script: &str) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path().join("data");
        // Birth times are only as fine as the kernel's tick.
        let run = |script: &str| {
            let script = format!("set -e; sleep 0.05; {script}");
            assert!(
                Command::new("sh").args(["-c", &script]).current_dir(&folder).status().unwrap().success()
            );
        };
        run("mkdir -p data/journal");
        assert!(!is_copy(&data).unwrap());
        mark(&data).unwrap();
        run("cp -a data backup");
        mark(&data).unwrap();
        run(script);
        is_copy(&data).unwrap()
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
