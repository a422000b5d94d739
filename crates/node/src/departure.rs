//! Moves a data folder on purpose, so that the copy counts as a reboot and not as a backup.
//!
//! If most of a committee's folders are copied, the originals are a majority too, and nothing in them shows it. So
//! `keelway node depart` first disables the original. Only a copy of it can start, with `--arrive`.
//!
//! The flag serves once, so that it does no harm in a start command: a start that has nothing to arrive is refused,
//! and so is a copy that is no later than one which has arrived.

use crate::arrivals::{Arrivals, Departure};
use crate::inventory::Inventory;
use crate::origin::{self, Marker, Use};
use anyhow::{Context, Result, bail, ensure};
use keelway_core::Provenance;
use rustix::process::geteuid;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;

/// Disables a stopped node's folder. It may be repeated.
pub fn depart(data: &Path) -> Result<()> {
    let shown = data.display();
    ensure!(
        data.join("journal").is_dir(),
        "{shown} holds no node's data: name the node's settings with --config"
    );
    let _held = keelway_disk::hold(data)?;
    let departure = match (origin::last_use(data)?, origin::is_copy(data)?) {
        (Use::Departed(_), true) => return Ok(()),
        (Use::Departed(departure), false) => departure,
        (_, true) => bail!(
            "{shown} is a copy, whose original may have run since: run `keelway node depart` on the original, \
             and copy that again"
        ),
        (_, false) => Departure::next(data)?,
    };
    origin::mark_as(data, Use::Departed(departure), Some(Inventory::of(data)?))?;
    // The node's own user must be able to open what root has made here.
    let journal = std::fs::metadata(data.join("journal"))?;
    for made in ["origin", "lock"].into_iter().filter(|_| geteuid().is_root()) {
        lchown(data.join(made), Some(journal.uid()), Some(journal.gid()))
            .with_context(|| format!("cannot give {shown}/{made} to the node's user"))?;
    }
    Ok(())
}

/// Refuses a copy of a departed folder that is not whole. It must come before the files are opened, which changes them.
pub(crate) fn check_copy(data: &Path) -> Result<()> {
    let (Some(original), true) = (origin::inventory(data)?, origin::is_copy(data)?) else { return Ok(()) };
    if let Some(difference) = original.difference(&Inventory::of(data)?) {
        bail!(
            "{} is not a whole copy of the folder that departed: {difference}. Run `keelway node depart` on the \
             original again, and copy all of it, as `rsync --archive --checksum --delete` does",
            data.display()
        );
    }
    origin::mark_as_copy(data, origin::last_use(data)?)
}

/// Lets a copy arrive although its original has not departed, and returns whether `data` is one. Only a caller that
/// is starting every node of the network may do so.
pub fn take_as_departed(data: &Path) -> Result<bool> {
    let is_copy = origin::is_copy(data)?;
    if is_copy {
        check_copy(data)?;
        origin::mark_as_copy(data, Use::Departed(Departure::next(data)?))?;
    }
    Ok(is_copy)
}

/// What a start is to take these files for. [`settle`] then ends the departure.
/// `is_founder` says that the founding policy gives the node a seat.
pub(crate) fn provenance(
    data: &Path,
    arrivals: &Arrivals,
    arrives: bool,
    is_founder: bool,
) -> Result<Provenance> {
    let provenance = by_own_files(data, arrives, is_founder)?;
    if arrives {
        let records = arrivals.against(origin::last_use(data)?.departure())?;
        ensure!(
            records.is_empty(),
            "{} cannot arrive, since this node has arrived here before and may have saved writes that this copy lacks. \
             Leave out --arrive to start it as a backup. If the node has served nothing since the copy was made, delete {}",
            data.display(),
            records.join(" and ")
        );
        check_copy(data)?;
    }
    Ok(provenance)
}

/// Makes these files the original, and records an arrival. A start that fails before this may be repeated as it was.
pub(crate) fn settle(data: &Path, arrivals: &Arrivals, arrives: bool) -> Result<Marker> {
    let (last_use, marker) = (origin::last_use(data)?, Marker::new(data)?);
    if arrives {
        let advice =
            "the folder has arrived, but that could not be recorded: start it again without --arrive";
        arrivals.record(last_use.departure()).context(advice)?;
    }
    Ok(marker)
}

fn by_own_files(data: &Path, arrives: bool, is_founder: bool) -> Result<Provenance> {
    let (shown, is_copy, has_run) = (data.display(), origin::is_copy(data)?, origin::has_run(data)?);
    match origin::last_use(data)? {
        Use::Departed(_) if !is_copy => bail!(
            "{shown} has departed, and must not run again. Start a copy of it with --arrive, and delete this folder"
        ),
        Use::Departed(_) if !arrives => {
            bail!(
                "{shown} is a copy of a folder that has departed: start it with --arrive, and start no other copy"
            )
        }
        Use::Departed(_) => Ok(Provenance::Arrival),
        Use::Unknown if arrives && has_run => bail!(
            "{shown} cannot arrive, since nothing shows that it is a whole copy. Run this release's `keelway node \
             depart` on the original, and copy all of it again"
        ),
        _ if arrives && has_run && !is_copy => bail!(
            "{shown} has run here already, so it has nothing to arrive: take --arrive out of the start command"
        ),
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
            hosts.run("mkdir -p notes old/journal; echo >old/journal/01.segment");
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
            [false, true].map(|arrives| provenance(&self.at(name), &self.arrivals(name), arrives, true).ok())
        }

        fn arrivals(&self, name: &str) -> Arrivals {
            Arrivals::new(&self.at(name), &self.at("notes"), keelway_format::PublicKey([1; 32])).unwrap()
        }

        fn arrive(&self, name: &str) {
            assert_eq!(self.starts(name)[1], Some(Provenance::Arrival));
            settle(&self.at(name), &self.arrivals(name), true).unwrap();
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
        hosts.arrive("new");
        assert_eq!(hosts.starts("new"), [Some(Provenance::Original), None]);
    }

    #[test]
    fn a_copy_that_is_put_back_does_not_arrive_again() {
        let after_a_reboot = "rm -r notes/* new/data; cp -a old new/data";
        let with_the_folder_above = "rm -r new; mkdir new; cp -a old new/data";
        for put_back in [after_a_reboot, with_the_folder_above] {
            let hosts = Hosts::new();
            depart(&hosts.at("old")).unwrap();
            hosts.run("mkdir new; cp -a old new/data");
            hosts.arrive("new/data");
            hosts.run(put_back);
            assert_eq!(hosts.starts("new/data"), [None, None]);
        }
    }

    #[test]
    fn a_copy_arrives_only_once_it_is_whole() {
        let hosts = Hosts::new();
        hosts.run("mkdir old/tables; echo a >old/tables/01.segment");
        depart(&hosts.at("old")).unwrap();
        for fault in ["rm -r journal", "rm tables/*", "echo b >tables/01.segment", "touch journal/00.segment"]
        {
            hosts.run(&format!("rm -rf new; cp -a old new; cd new; {fault}"));
            assert_eq!(hosts.starts("new"), [None, None], "{fault}");
        }
        hosts.run("rm new/journal/00.segment");
        assert_eq!(hosts.starts("new"), [None, Some(Provenance::Arrival)]);
        // That start has begun a segment, and failed.
        hosts.run("echo >new/journal/02.segment");
        hosts.arrive("new");
    }

    #[test]
    fn a_half_copy_of_an_earlier_releases_folder_does_not_arrive() {
        let hosts = Hosts::new();
        hosts.run(r#"sed -i 's/,"last_use":"Running"//' old/origin"#);
        hosts.run("cp -a old new; echo saved >old/journal/01.segment");
        assert_eq!(hosts.starts("new")[1], None);
    }

    /// Only root can make files for another user, so for others it shows nothing.
    #[test]
    fn a_departure_leaves_the_folder_to_its_user() {
        let hosts = Hosts::new();
        hosts.run("chown -R 65534:65534 old 2>/dev/null || true");
        depart(&hosts.at("old")).unwrap();
        let owner = |name| hosts.at(name).metadata().unwrap().uid();
        assert_eq!(["old/origin", "old/lock"].map(owner), [owner("old/journal"); 2]);
    }

    #[test]
    fn so_must_its_archives_and_what_was_set_aside_be() {
        for folder in ["archive", "set-aside-1"] {
            let hosts = Hosts::new();
            hosts.run(&format!("mkdir old/{folder}; echo last copy >old/{folder}/file"));
            depart(&hosts.at("old")).unwrap();
            hosts.run(&format!("cp -a old new; echo last >new/{folder}/file"));
            assert_eq!(hosts.starts("new"), [None, None]);
            hosts.run(&format!("cp -a old/{folder} new; touch new/{folder}/unlisted"));
            hosts.arrive("new");
        }
    }

    #[test]
    fn a_founder_whose_journal_is_gone_is_left_for_the_store_to_judge() {
        let hosts = Hosts::new();
        hosts.run("rm old/journal/*");
        assert_eq!(by_own_files(&hosts.at("old"), false, true).unwrap(), Provenance::Copy);
    }

    #[test]
    fn data_that_was_set_aside_and_moved_back_is_what_it_was() {
        let hosts = Hosts::new();
        hosts.run("cp -a old copy");
        for (name, provenance) in [("old", Provenance::Original), ("copy", Provenance::Copy)] {
            keelway_disk::set_aside(&hosts.at(name)).unwrap();
            hosts.run(&format!("mkdir {name}/journal; echo >{name}/journal/01.segment"));
            origin::mark(&hosts.at(name)).unwrap();
            hosts.run(&format!("cd {name}; mv journal unwanted; mv set-aside-1/* ."));
            assert_eq!(hosts.starts(name)[0], Some(provenance));
        }
    }

    #[test]
    fn a_later_departure_arrives_in_the_same_place() {
        let (hosts, copy_in_place) = (Hosts::new(), "cp -a old copy; rm -r old; mv copy old");
        for _ in 0..2 {
            depart(&hosts.at("old")).unwrap();
            hosts.run(copy_in_place);
            hosts.arrive("old");
            hosts.run(copy_in_place);
            assert!(take_as_departed(&hosts.at("old")).unwrap());
            hosts.arrive("old");
        }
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
