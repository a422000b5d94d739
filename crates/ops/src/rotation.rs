//! Replaces a running node's key. Each step follows from the key files, the roster and the node's status, so a repeat
//! goes on from wherever the last try stopped.

use crate::{AdminPort, Card, roster};
use anyhow::{Context, Result};
use keelway_client::Client;
use keelway_format::{NodeInfo, PublicKey, SecretKey, Seq};
use keelway_node::durable::{self, Readers};
use keelway_node::{Config, keyfile};
use serde::Deserialize;
use std::path::Path;
use std::time::{Duration, Instant};

const GLANCE: Duration = Duration::from_millis(100);
/// How long the node may be silent, or show no progress. A start may have to replay a long journal.
const PATIENCE: Duration = Duration::from_secs(120);
const READING: Duration = Duration::from_secs(2);

pub struct Rotation<'a> {
    config: &'a Config,
    admin: AdminPort,
    _hold: std::fs::File,
    pub old: PublicKey,
    /// None until the key files are swapped.
    new: Option<PublicKey>,
    /// Whether the node still runs under the old key.
    pub must_restart: bool,
    /// Whether it has no room to catch up in, and so would be given no seat.
    pub is_full: bool,
}

pub enum Finish {
    /// With the new key.
    Done(PublicKey),
    /// So many committees have long not taken the new key in. With none, the node has yet to read its listing.
    Stalled(usize),
}

/// The parts of the admin port's status that matter here.
#[derive(Deserialize)]
struct Status {
    node: PublicKey,
    listed: bool,
    roster_size: Seq,
    disk_full: bool,
    counters: Counters,
    replicas: Vec<Replica>,
}

#[derive(Deserialize)]
struct Counters {
    catch_up_bytes: u64,
}

#[derive(Deserialize)]
struct Replica {
    members: Vec<PublicKey>,
    outgoing: Vec<PublicKey>,
}

impl Status {
    /// How many of the node's committees have yet to seat `key`.
    fn awaited(&self, key: PublicKey) -> usize {
        self.replicas.iter().filter(|seat| !(seat.members.contains(&key) && seat.outgoing.is_empty())).count()
    }

    fn has_taken(&self, key: PublicKey) -> bool {
        self.node == key && self.listed && self.awaited(key) == 0
    }
}

impl<'a> Rotation<'a> {
    pub async fn of(config: &'a Config, admin: AdminPort, client: &Client) -> Result<Self> {
        let (_hold, former) = (keyfile::hold(&config.key_file)?, keyfile::former(&config.key_file));
        // A repeat may find the node in the middle of its restart.
        let patience = if former.exists() { PATIENCE } else { Duration::ZERO };
        let status = watch(&admin, patience, |_| true).await?;
        let (running, is_full) = (status.node, status.disk_full);
        let key = keyfile::read(&config.key_file)?.public();
        let mut old = keyfile::find(&former)?.unwrap_or(key);
        // The operator may have swapped the two files, and only the roster says which key is the later.
        if old != key && roster::read(client).await?.heir(key) == Some(old) {
            anyhow::ensure!(running == key, "the key files are swapped: restart the node, or swap them back");
            std::fs::rename(former, keyfile::next(&config.key_file))?;
            old = key;
        } else if old != key && status.has_taken(key) {
            // The last change has ended without its command, and its key may have leaked since.
            std::fs::remove_file(former).context("cannot delete the old key")?;
            old = key;
        }
        anyhow::ensure!(
            [old, key].contains(&running),
            "the node runs with another key than these settings name"
        );
        Ok(Self {
            config,
            admin,
            _hold,
            old,
            new: Some(key).filter(|key| *key != old),
            must_restart: running == old,
            is_full,
        })
    }

    /// Lists a new key in the roster and on the node's `card`, and puts it in the key file.
    pub async fn list(&mut self, client: &Client, operator: &SecretKey, card: &Path) -> Result<()> {
        if self.new.is_some() {
            return Ok(());
        }
        let (old, new) = (self.old, keyfile::prepare_next(&self.config.key_file)?);
        let mut listed = roster::read(client).await?;
        if listed.heir(old) != Some(new) {
            roster::replace_key(client, operator, &listed, (old, new), self.config.listed_url(new)?).await?;
            listed = roster::read(client).await?;
        }
        let listing = listed.nodes.get(&new).context("the node's listing changed meanwhile: repeat this")?;
        let NodeInfo { key, disk, name, operator, site, address, url } = listing.info.clone();
        let operator_name = listed.operators.get(&operator).cloned().unwrap_or_default();
        let text = toml::to_string(&Card { name, site, operator_name, operator, key, disk, address, url })?;
        durable::replace(card, Readers::Anybody, text)?;
        // It had best know its own new listing, but a key with no seat may be shut out before it has read that.
        watch(&self.admin, READING, |status| status.roster_size >= listed.size).await?;
        keyfile::advance(&self.config.key_file)?;
        self.new = Some(new);
        Ok(())
    }

    /// Restarts the node, waits until no seat here names the old key, and deletes that.
    pub async fn finish(self) -> Result<Finish> {
        let new = self.new.expect("the new key is listed first");
        if self.must_restart {
            // The node may be gone before its answer is.
            _ = self.admin.post("/restart", serde_json::json!({})).await;
        }
        let progress =
            |status: &Status| Some((status.node, status.awaited(new), status.counters.catch_up_bytes));
        let mut before = None;
        loop {
            let status =
                watch(&self.admin, PATIENCE, |status| status.has_taken(new) || progress(status) != before)
                    .await;
            let status =
                status.context("the node does not answer: see its log, start it, and repeat this")?;
            if status.has_taken(new) {
                break;
            } else if std::mem::replace(&mut before, progress(&status)) == before {
                return Ok(Finish::Stalled(status.awaited(new)));
            }
            tokio::time::sleep(GLANCE).await;
        }
        std::fs::remove_file(keyfile::former(&self.config.key_file)).context("cannot delete the old key")?;
        Ok(Finish::Done(new))
    }
}

/// The node's first status of which `is_so` holds, or else its last answer within `patience`.
async fn watch(admin: &AdminPort, patience: Duration, is_so: impl Fn(&Status) -> bool) -> Result<Status> {
    let end = Instant::now() + patience;
    loop {
        let status = admin.get("/status").await;
        if status.as_ref().is_ok_and(&is_so) || Instant::now() >= end {
            return status;
        }
        tokio::time::sleep(GLANCE).await;
    }
}
