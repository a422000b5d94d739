//! Moves a data folder on purpose, so that the copy counts as a reboot and not as a backup.
//!
//! If most of a committee's folders are copied, the originals are a majority too, and nothing in them shows it. So
//! `keelway node depart` first disables the original. Only a copy of it can start, with `--arrive`.

use crate::origin::{self, Use};
use anyhow::{Result, bail, ensure};
use keelway_core::Provenance;
use std::path::Path;

/// Disables a stopped node's folder. It may be repeated.
pub fn depart(data: &Path) -> Result<()> {
    let shown = data.display();
    ensure!(
        data.join("journal").is_dir(),
        "{shown} holds no node's data: name the node's settings with --config"
    );
    let _held = keelway_disk::hold(data)?;
    match (origin::last_use(data)?, origin::is_copy(data)?) {
        (Use::Departed, _) => Ok(()),
        (_, true) => bail!(
            "{shown} is a copy, whose original may have run since: run `keelway node depart` on the original, \
             and copy that again"
        ),
        (_, false) => origin::mark_as(data, Use::Departed),
    }
}

/// Lets a copy arrive although its original has not departed, and returns whether `data` is one. Only a caller that
/// is starting every node of the network may do so.
pub fn take_as_departed(data: &Path) -> Result<bool> {
    let is_copy = origin::is_copy(data)?;
    if is_copy {
        origin::erase(data)?;
    }
    Ok(is_copy)
}

/// What a start is to take these files for. The start's own mark then ends the departure.
/// `is_founder` says that the founding policy gives the node a seat.
pub(crate) fn provenance(data: &Path, arrives: bool, is_founder: bool) -> Result<Provenance> {
    let (shown, is_copy, has_run) = (data.display(), origin::is_copy(data)?, origin::has_run(data)?);
    match origin::last_use(data)? {
        Use::Departed if !is_copy => bail!(
            "{shown} has departed, and must not run again. Start a copy of it with --arrive, and delete this folder"
        ),
        Use::Departed if !arrives => {
            bail!(
                "{shown} is a copy of a folder that has departed: start it with --arrive, and start no other copy"
            )
        }
        // Releases before 0.5.0 had no way to depart.
        Use::Departed | Use::Unknown if arrives => Ok(Provenance::Arrival),
        _ if !is_copy => Ok(Provenance::Original),
        _ if !has_run && (arrives || !is_founder) => Ok(Provenance::Arrival),
        // It would take its founding seats again, and may know of no node that could say that they have moved.
        _ if !has_run => bail!(
            "{shown} is a copy of a founder's folder that had never run. If this node has never run anywhere, start it \
             with --arrive. Otherwise empty the folder, which holds no data, and start it with --new-disk"
        ),
        _ if arrives => bail!(
            "{shown} cannot arrive, since it was copied before its original had departed. Run `keelway node depart` \
             on the original and copy that again, or leave out --arrive to start this as a backup"
        ),
        _ => Ok(Provenance::Copy),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::Command;

    /// A folder `old` on which a node has run.
    struct Hosts(tempfile::TempDir);

    impl Hosts {
        fn new() -> Self {
            let hosts = Self(tempfile::tempdir().unwrap());
            hosts.run("mkdir -p old/journal; echo >old/journal/01.segment");
            origin::mark(&hosts.at("old")).unwrap();
            hosts
        }

        fn at(&self, name: &str) -> std::path::PathBuf {
            self.0.path().join(name)
        }

        fn run(&self, script: &str) {
            // Birth times are only as fine as the kernel's tick.
            let script = format!("set -e; sleep 0.05; {script}");
            assert!(
                Command::new("sh").args(["-c", &script]).current_dir(&self.0).status().unwrap().success()
            );
        }

        /// What a start makes of a folder, without `--arrive` and with it.
        fn starts(&self, name: &str) -> [Option<Provenance>; 2] {
            [false, true].map(|arrives| provenance(&self.at(name), arrives, true).ok())
        }
    }

    #[test]
    fn only_a_copy_of_a_departed_folder_starts_and_it_arrives_once() {
        let hosts = Hosts::new();
        depart(&hosts.at("old")).unwrap();
        hosts.run("cp -a old new");
        depart(&hosts.at("new")).unwrap();
        assert_eq!(hosts.starts("old"), [None, None]);
        assert_eq!(hosts.starts("new"), [None, Some(Provenance::Arrival)]);
        origin::mark(&hosts.at("new")).unwrap();
        assert_eq!(hosts.starts("new"), [Some(Provenance::Original); 2]);
    }

    #[test]
    fn a_backup_can_neither_depart_nor_arrive() {
        let hosts = Hosts::new();
        hosts.run("cp -a old backup");
        assert!(depart(&hosts.at("backup")).is_err());
        assert_eq!(hosts.starts("backup"), [Some(Provenance::Copy), None]);
    }

    #[test]
    fn a_folder_that_is_in_use_or_is_no_nodes_cannot_depart() {
        let hosts = Hosts::new();
        let _running = keelway_disk::hold(&hosts.at("old")).unwrap();
        assert!(depart(&hosts.at("old")).is_err() && depart(&hosts.at("none")).is_err());
        assert!(!hosts.at("none").exists());
    }
}
