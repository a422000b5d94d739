//! Makes a backup: from the folder of a node that is stopped, or through the admin port of one that runs.

use crate::driver::Driver;
use crate::http::Problem;
use crate::panics::{aside, vital};
use crate::{AdminPort, Config, Host, Http, folders, founding, keyfile};
use anyhow::{Context, Result, ensure};
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::routing::{MethodRouter, get};
use keelway_core::{Command, JournalTail, ReplicaStatus, Status, begin_backup};
use keelway_format::{FirstPolicy, NsId, Prefix, PublicKey};
use keelway_store::{Ending, StoreError};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wanted {
    #[serde(default)]
    prefix: Prefix,
}

/// Streams a backup. Each step is read only once the caller has taken the last, and none holds up the core.
pub(crate) fn route(founding: Arc<FirstPolicy>, node: PublicKey) -> MethodRouter<Arc<Driver>> {
    get(async move |State(driver): State<Arc<Driver>>, Query(Wanted { prefix })| {
        tracing::info!(%prefix, "making a backup");
        let unapplied = vital(|| driver.core.lock().unapplied(prefix));
        driver.command(Command::Checkpoint).expect("any node makes a checkpoint");
        crate::admin::await_checkpoint(&driver, "the node's latest entries are not in its index yet").await?;
        let (disk, now) = (driver.disk.clone(), driver.clock.now().wall);
        let begun =
            aside(move || Ok((begin_backup((&disk, unapplied), founding, node, now, prefix)?, disk))).await;
        let begun = begun.map_err(|why: StoreError| {
            Problem::new(
                StatusCode::INTERNAL_SERVER_ERROR,
                "unreadable",
                why,
                "stop the node, and back it up again",
            )
        })?;
        let steps = futures::stream::try_unfold(begun, move |(mut backup, disk)| {
            if let Some(ns) = backup.overtaken() {
                vital(|| driver.core.lock().hold_trims(ns));
            }
            aside(move || {
                let bytes =
                    backup.next(&disk).inspect_err(|error| tracing::warn!(%error, "a backup failed"))?;
                Ok::<_, StoreError>(bytes.map(|bytes| (bytes, (backup, disk))))
            })
        });
        Ok::<_, Problem>(Body::from_stream(steps))
    })
}

/// The folders that `--new-disk` had set aside when the node started, each with its journal's ending.
#[derive(Default)]
pub(crate) struct SetAside(Vec<(PathBuf, Ending)>);

impl SetAside {
    pub fn find(data: &Path) -> Self {
        let folders = keelway_disk::find_set_aside(data).into_iter();
        Self(
            folders
                .filter_map(|folder| keelway_disk::ending(&folder).map(|ending| (folder, ending)))
                .collect(),
        )
    }

    /// Those that are still there, by name.
    pub fn left(&self) -> BTreeMap<String, String> {
        let left = self.0.iter().filter(|(folder, _)| folder.try_exists().unwrap_or(true));
        left.filter_map(|(folder, ending)| {
            Some((folder.file_name()?.display().to_string(), ending.to_string()))
        })
        .collect()
    }
}

pub struct Saved {
    pub network: NsId,
    pub was_running: bool,
    /// The entries in the node's journal that it does not know to be committed, but for those that a leader is settling.
    pub left_out: u64,
    /// Why a stopped node's index or journal could not be read whole.
    pub damage: Option<String>,
    /// Whether its index has a bad byte that its checksum gave away.
    pub is_mended: bool,
}

/// Writes what the node with these settings holds under `prefix`.
pub async fn save(config: &Config, prefix: Prefix, http: Http, out: &mut impl Write) -> Result<Saved> {
    let founding = founding::read(&config.network_file)?.founding().clone();
    let (network, node, data) =
        (founding.id(), keyfile::read(&config.key_file)?.public(), config.data.display());
    // Until the node has started under a new key, its folder is the former one's.
    let is_labelled =
        |key: &keelway_format::PublicKey| folders::Label::check(&config.data, *key, network).is_ok();
    let former = keyfile::find(&keyfile::former(&config.key_file))?;
    let node = [node].into_iter().chain(former).find(is_labelled).unwrap_or(node);
    folders::Label::check(&config.data, node, network)?;
    ensure!(
        folders::has_journal(&config.data),
        "{data} holds no node's data: name the node's settings with --config"
    );
    let user = config.data.join("journal").metadata().with_context(|| data.to_string())?.uid();
    // A folder can be backed up on a host that has no notes.
    let notes = folders::find_notes(config, node, user).ok().flatten();
    let (disk, index) = match keelway_disk::salvage(&config.data, notes.as_deref().unwrap_or(&config.data)) {
        Err(StoreError::Locked(_)) => {
            let (admin, path) = (AdminPort::of(config, http)?, format!("/backup?prefix={prefix}"));
            let cure = "the running node did not finish the backup: see its log, and try again, with the node stopped if its disk is damaged";
            admin.download(&path, out).await.context(cure)?;
            let is_stalled_there = |one: &&ReplicaStatus| {
                let overlaps =
                    |other: Prefix| other == prefix || other.is_above(&prefix) || prefix.is_above(&other);
                one.leader.is_none() && one.committee.parse().is_ok_and(overlaps)
            };
            let replicas = admin.get::<Status>("/status").await.context(cure)?.replicas;
            let left_out = replicas.iter().filter(is_stalled_there).map(|one| one.unsettled_entries).sum();
            return Ok(Saved { network, was_running: true, left_out, damage: None, is_mended: false });
        }
        disk => disk.with_context(|| data.to_string())?,
    };
    let tail = match index.check().and_then(|()| keelway_store::disk_id(&disk)) {
        Err(StoreError::Damaged(why)) => JournalTail::read_without_index(&disk, prefix, why),
        id => id.and_then(|_| JournalTail::read(&disk, founding.clone(), prefix)),
    };
    let JournalTail { unapplied, unsettled: left_out, damage } = tail.with_context(|| data.to_string())?;
    let mut backup = begin_backup((&disk, unapplied), founding, node, (Host::default().wall)(), prefix)?;
    if let Some(ending) = Ending::of(&*disk.files) {
        backup.note_ending(ending);
    }
    while let Some(bytes) = backup.next(&disk).with_context(|| data.to_string())? {
        out.write_all(&bytes).context("cannot write the backup")?;
    }
    Ok(Saved { network, was_running: false, left_out, damage, is_mended: index.has_mended() })
}
