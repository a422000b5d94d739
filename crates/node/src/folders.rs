//! Keeps a node to its own folders, and the host's other users out of them.

use crate::Config;
use crate::durable::{self, Readers};
use anyhow::{Context, Result, bail, ensure};
use keelway_format::{DiskId, NodeInfo, NsId, PublicKey};
use rustix::{fs::Mode, process::geteuid};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{fs, io, sync::Arc};

const CURE: &str = "Set `data`, `key_file` and `network_file` to this node's own";
const PRIVATE: u32 = 0o700;

/// Makes the data folder if need be, and closes to other users what an earlier release left open in it.
pub fn prepare_data(data: &Path) -> Result<()> {
    durable::create_folder(data, Readers::Owner)
        .with_context(|| format!("cannot create {}", data.display()))?;
    ensure!(
        !is_writable_by_all(&fs::metadata(data)?),
        "any user can write in {}: run `chmod o-w` on it, or set `data` to a folder of the node's own",
        data.display()
    );
    for part in ["journal", "index"].map(|name| data.join(name)).iter().filter(|part| part.exists()) {
        make_private(part)?;
    }
    Ok(())
}

/// Tools that copy files do not flush them. What a node acknowledges is no more durable than the files below it.
pub fn flush_copy(config: &Config) -> Result<()> {
    for name in crate::inventory::parts(&config.data)? {
        durable::flush_all(&config.data.join(name))?;
    }
    // These may be on a file system that takes no writes, and so no flush.
    for file in [&config.key_file, &config.network_file] {
        _ = durable::flush_all(file).map(|()| durable::sync_name(file));
    }
    Ok(())
}

pub fn has_journal(data: &Path) -> bool {
    fs::read_dir(data.join("journal")).is_ok_and(|mut segments| segments.next().is_some())
}

/// The identity of the data that `node` has already, if it has any. A node that has no key yet can have none.
pub fn disk_of(config: &Config, node: Option<PublicKey>) -> Result<Option<DiskId>> {
    let (data, label) = (&config.data, config.data.join("label"));
    if !has_journal(data) {
        return Ok(None);
    }
    let is_named =
        |node| fs::read_to_string(&label).is_ok_and(|text| text.starts_with(&format!("node {node} ")));
    let node = node.filter(|node| !label.exists() || is_named(*node));
    let node = node.with_context(|| {
        format!("{} already holds another node's data. Choose an empty folder", data.display())
    })?;
    crate::departure::check_copy(data)?;
    let notes = prepare_notes(config, node)?;
    let read = || keelway_store::disk_id(&keelway_disk::open(data, &notes)?);
    read().map(Some).with_context(|| data.display().to_string())
}

/// Finds or makes the folder of this node's restart note.
///
/// Any user can make a folder in `/dev/shm`, and a node's key is public. So a folder counts only if this user owns
/// it, and if another has taken the usual name, the folder gets a random suffix.
pub fn prepare_notes(config: &Config, node: PublicKey) -> Result<PathBuf> {
    let (notes, usual) = (&config.notes, config.note_folder(node));
    let prepare = || {
        durable::create_folder(notes, Readers::Owner)?;
        let (shared, me) = (fs::metadata(notes)?, geteuid().as_raw());
        let is_sticky = Mode::from_raw_mode(shared.mode()).contains(Mode::SVTX);
        ensure!(
            [0, me].contains(&shared.uid()) && (is_sticky || !is_writable_by_all(&shared)),
            "another user could replace what is in it: set `notes` to /dev/shm, or to a tmpfs folder of this user's"
        );
        if let Some(own) = find_notes(config, node, me)? {
            return make_private(&own).map(|()| own);
        }
        let create = |folder: PathBuf| fs::DirBuilder::new().mode(PRIVATE).create(&folder).map(|()| folder);
        let unguessable = usual.with_extension(format!("{:016x}", rand::random::<u64>()));
        Ok(create(usual.clone()).or_else(|_| create(unguessable))?)
    };
    prepare().with_context(|| format!("cannot keep the restart note in {}", notes.display()))
}

/// The folder that [`prepare_notes`] has made for this user.
pub fn find_notes(config: &Config, node: PublicKey, user: u32) -> io::Result<Option<PathBuf>> {
    let usual = config.note_folder(node);
    let is_own = |entry: &fs::DirEntry| {
        entry.path().as_os_str().as_encoded_bytes().starts_with(usual.as_os_str().as_encoded_bytes())
            && entry
                .metadata()
                .is_ok_and(|found| found.is_dir() && found.uid() == user && !is_writable_by_all(&found))
    };
    let entries = fs::read_dir(&config.notes)?.collect::<io::Result<Vec<_>>>()?;
    Ok(entries.into_iter().filter(is_own).map(|entry| entry.path()).min())
}

fn is_writable_by_all(found: &fs::Metadata) -> bool {
    Mode::from_raw_mode(found.mode()).contains(Mode::WOTH)
}

fn make_private(folder: &Path) -> Result<()> {
    fs::set_permissions(folder, fs::Permissions::from_mode(PRIVATE))
        .with_context(|| format!("cannot make {} private: the node's user must own it", folder.display()))
}

/// The file in a data folder that names the node and the network whose data it holds.
pub struct Label {
    path: PathBuf,
    node: PublicKey,
    /// What to write, if the folder has no label yet.
    missing: Option<String>,
}

impl Label {
    fn text(node: PublicKey, network: NsId) -> String {
        format!("node {node} of network {network}")
    }

    /// Gives `node` a folder that is labelled with its `former` key.
    pub fn pass_on(data: &Path, former: PublicKey, node: PublicKey, network: NsId) -> Result<()> {
        let path = data.join("label");
        if fs::read_to_string(&path).is_ok_and(|found| found.trim() == Self::text(former, network)) {
            durable::replace(&path, Readers::Owner, Self::text(node, network) + "\n")?;
        }
        Ok(())
    }

    /// Refuses a folder that is labelled as another node's or another network's.
    pub fn check(data: &Path, node: PublicKey, network: NsId) -> Result<Self> {
        let (path, own) = (data.join("label"), Self::text(node, network));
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
