//! `KEELWAY_HOME`: keys, profiles, the dev network, and what is cached about networks.

use crate::{files, keys};
use anyhow::{Context, Result, anyhow, bail};
use keelway_format::{
    DecreeProof, Era, FirstPolicy, NsId, PublicKey, SecretKey, Stewardship, decode, encode,
};
use keelway_node::durable::{self, Readers};
use keelway_node::keyfile;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::{fmt, str::FromStr};

/// The name of the key and of the profile that `keelway dev` makes.
pub const DEV: &str = "dev";
const LABEL_BYTES: usize = 48;

/// The name of a key or profile. It is safe as a file name, and too short to be a public key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Label(String);

impl TryFrom<String> for Label {
    type Error = String;
    fn try_from(text: String) -> Result<Self, String> {
        let fits = text.len() <= LABEL_BYTES
            && text.starts_with(char::is_alphanumeric)
            && text.chars().all(|c| c.is_alphanumeric() || "._-@".contains(c));
        let rule =
            || format!("a name is a letter or digit, then more or any of ._-@, up to {LABEL_BYTES} bytes");
        fits.then_some(Self(text)).ok_or_else(rule)
    }
}

impl FromStr for Label {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    pub network: NsId,
    pub nodes: Vec<String>,
    /// Signs unless `--key` says otherwise. A name stands for this key's namespace of that name.
    pub key: Option<Label>,
    /// The latest era in which `ns create` also resumes what it creates.
    #[serde(default, skip_serializing_if = "is_first_era")]
    pub accept_era: Era,
    /// Names that stand for other namespaces.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub names: BTreeMap<String, NsId>,
}

fn is_first_era(era: &Era) -> bool {
    *era == 0
}

pub struct Home {
    path: PathBuf,
    secrets: OnceLock<BTreeMap<[u8; 32], Label>>,
}

impl fmt::Debug for Home {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "home in {}", self.path.display())
    }
}

impl Home {
    pub fn new(path: Option<PathBuf>) -> Result<Self> {
        let path = path.or_else(|| Some(std::env::home_dir()?.join(".keelway")));
        let path = std::path::absolute(path.context("there is no home folder: set KEELWAY_HOME")?)?;
        Ok(Self { path, secrets: OnceLock::new() })
    }

    /// Makes a folder of the home, for its owner alone.
    pub fn folder(&self, name: &str) -> Result<PathBuf> {
        let path = self.path.join(name);
        let made = durable::create_folder(&path, Readers::Owner);
        made.with_context(|| {
            format!("cannot make {}: set KEELWAY_HOME to a folder of yours", path.display())
        })?;
        Ok(path)
    }

    fn list(&self, folder: &str, extension: &str) -> Result<Vec<Label>> {
        let mut labels = Vec::new();
        for file in fs::read_dir(self.folder(folder)?)? {
            let name = file?.file_name();
            labels.extend(name.to_str().and_then(|name| name.strip_suffix(extension)?.parse::<Label>().ok()));
        }
        labels.sort();
        Ok(labels)
    }

    pub fn key_path(&self, name: &Label) -> PathBuf {
        self.path.join(format!("keys/{name}.key"))
    }

    pub fn keys(&self) -> Result<Vec<Label>> {
        self.list("keys", ".key")
    }

    pub fn key(&self, name: &Label) -> Result<SecretKey> {
        let path = self.key_path(name);
        if !path.exists() {
            bail!("there is no key named {name}: make one with `keelway key new {name}`");
        }
        keyfile::read(&path)
    }

    /// Never replaces a key.
    pub fn new_key(&self, name: &Label) -> Result<SecretKey> {
        self.folder("keys")?;
        let path = self.key_path(name);
        if path.exists() {
            bail!("a key named {name} exists: see it with `keelway key show {name}`, or pick another name");
        }
        keyfile::create(&path)
    }

    /// A public key in hexadecimal, or a local key's name.
    pub fn public_key(&self, text: &str) -> Result<PublicKey> {
        keys::public_key(self, text)
    }

    /// The local key that has this secret. Key files that cannot be read are passed over.
    pub fn key_with_secret(&self, seed: &[u8; 32]) -> Option<&Label> {
        let read = || {
            let names = self.path.join("keys").exists().then(|| self.keys().ok()).flatten();
            names
                .into_iter()
                .flatten()
                .filter_map(|name| Some((self.key(&name).ok()?.seed(), name)))
                .collect()
        };
        self.secrets.get_or_init(read).get(seed)
    }

    fn profile_path(&self, name: &Label) -> PathBuf {
        self.path.join(format!("profiles/{name}.toml"))
    }

    pub fn profiles(&self) -> Result<Vec<Label>> {
        self.list("profiles", ".toml")
    }

    pub fn profile_if_there(&self, name: &Label) -> Result<Option<Profile>> {
        let path = self.profile_path(name);
        let parse = |text: String| toml::from_str(&text).with_context(|| format!("in {}", path.display()));
        files::read_text_if_there(&path)?.map(parse).transpose()
    }

    pub fn profile(&self, name: &Label) -> Result<Profile> {
        self.profile_if_there(name)?
            .with_context(|| format!("there is no profile {name}: see `keelway profile list`"))
    }

    /// Changes or makes a profile, one process at a time. The first profile becomes the current one.
    pub fn edit_profile(
        &self,
        name: &Label,
        edit: impl FnOnce(Option<Profile>) -> Result<Profile>,
    ) -> Result<()> {
        let lock = File::open(self.folder("profiles")?)?;
        lock.lock()?;
        files::replace(&self.profile_path(name), toml::to_string(&edit(self.profile_if_there(name)?)?)?)?;
        if self.current()?.is_none() { self.set_current(name) } else { Ok(()) }
    }

    /// The profile that is used when none is named.
    pub fn current(&self) -> Result<Option<Label>> {
        let path = self.path.join("profile");
        let parse = |text: String| text.trim().parse().map_err(|why| anyhow!("in {}: {why}", path.display()));
        files::read_text_if_there(&path)?.map(parse).transpose()
    }

    pub fn set_current(&self, name: &Label) -> Result<()> {
        files::replace(&self.path.join("profile"), format!("{name}\n"))
    }

    /// The network's first policy, if it is cached. Its hash is the network's ID, so it is never stale.
    pub fn founding(&self, network: NsId) -> Option<FirstPolicy> {
        let bytes = fs::read(self.path.join(format!("networks/{network}"))).ok()?;
        decode(&bytes).ok().filter(|founding: &FirstPolicy| founding.id() == network)
    }

    /// The decrees that earlier commands have met, so that later ones refuse the replaced committees too.
    pub fn decrees(&self, network: NsId) -> Vec<Arc<DecreeProof>> {
        self.kept(&format!("networks/{network}.decrees")).filter_map(|bytes| decode(&bytes).ok()).collect()
    }

    /// Each decree has its own file, so commands that run together lose none.
    pub fn keep_decree(&self, network: NsId, era: Era, proof: &DecreeProof) -> Result<()> {
        let path = self.folder(&format!("networks/{network}.decrees"))?.join(era.to_string());
        if path.exists() { Ok(()) } else { files::replace(&path, encode(proof)) }
    }

    /// What earlier commands have heard of the stewards, oldest first.
    pub fn stewards(&self, network: NsId) -> Vec<Stewardship> {
        let mut all: Vec<Stewardship> = self
            .kept(&format!("networks/{network}.stewards"))
            .filter_map(|bytes| decode(&bytes).ok())
            .collect();
        all.sort_by_key(|one| (one.rotations.len(), one.decrees.len()));
        all
    }

    pub fn keep_stewards(&self, network: NsId, stewards: &Stewardship) -> Result<()> {
        // After a recovery, other rotations can take the place of as many that were lost.
        let name = format!("{}-{}", stewards.rotations.len(), stewards.decrees.len());
        let path = self.folder(&format!("networks/{network}.stewards"))?.join(name);
        if path.exists() { Ok(()) } else { files::replace(&path, encode(stewards)) }
    }

    /// The hosts and ports at which earlier commands have been shown a certificate.
    pub fn certified(&self, network: NsId) -> impl Iterator<Item = String> + use<> {
        let files =
            fs::read_dir(self.path.join(format!("networks/{network}.certified"))).into_iter().flatten();
        files.filter_map(|file| file.ok()?.file_name().into_string().ok())
    }

    pub fn keep_certified(&self, network: NsId, place: &str) -> Result<()> {
        let path = self.folder(&format!("networks/{network}.certified"))?.join(place);
        if path.exists() { Ok(()) } else { Ok(fs::write(path, "")?) }
    }

    fn kept(&self, folder: &str) -> impl Iterator<Item = Vec<u8>> + use<> {
        let files = fs::read_dir(self.path.join(folder)).into_iter().flatten();
        files.filter_map(|file| fs::read(file.ok()?.path()).ok())
    }

    pub fn keep_founding(&self, founding: &FirstPolicy) -> Result<()> {
        files::replace(&self.folder("networks")?.join(founding.id().to_string()), encode(founding))
    }
}
