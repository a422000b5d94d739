//! Keeps a node to its own data folder.

use crate::durable::{self, Readers};
use anyhow::{Context, Result, bail, ensure};
use keelway_format::{DiskId, NodeInfo, NsId, PublicKey};
use std::path::{Path, PathBuf};
use std::{fs, io, sync::Arc};

const CURE: &str = "Set `data`, `key_file` and `network_file` to this node's own";

/// The file in a data folder that names the node and the network whose data it holds.
pub struct Label {
    path: PathBuf,
    node: PublicKey,
    /// What to write, if the folder has no label yet.
    missing: Option<String>,
}

impl Label {
    /// Refuses a folder that is labelled as another node's or another network's.
    pub fn check(data: &Path, node: PublicKey, network: NsId) -> Result<Self> {
        let (path, own) = (data.join("label"), format!("node {node} of network {network}"));
        let missing = match fs::read(&path) {
            Ok(found) => {
                let (found, path) = (String::from_utf8_lossy(&found), path.display());
                ensure!(
                    found.trim() == own,
                    "{path} says that this folder belongs to {:?}, and this is {own}. {CURE}, \
                     or delete that file if it is only damaged",
                    found.trim()
                );
                None
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => Some(own),
            Err(error) => return Err(error).with_context(|| format!("cannot read {}", path.display())),
        };
        Ok(Self { path, node, missing })
    }

    /// Labels a folder that has no label, unless `roster` lists its `disk` as another node's.
    pub fn attach(self, disk: DiskId, roster: &[Arc<NodeInfo>]) -> Result<()> {
        let Some(text) = self.missing else { return Ok(()) };
        if let Some(other) = roster.iter().find(|other| other.disk == disk && other.key != self.node) {
            bail!("{} holds the data of {}. {CURE}", self.path.with_file_name("").display(), other.name);
        }
        durable::replace(&self.path, Readers::Owner, text + "\n")
    }
}
