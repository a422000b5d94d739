//! Lists a data folder's files with their checksums, so that a copy of it can be known to be whole.
//!
//! Names and sizes would not do, since a segment's length is reserved ahead of its contents.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// What a data folder holds of the node's data, in any release.
const PARTS: [&str; 4] = ["journal", "tables", "index", "label"];
const READ_BYTES: usize = 1 << 20;

/// Whether this is among the files that the node only keeps for its operator. They may be last copies.
fn is_kept(name: &Path) -> bool {
    name.starts_with("archive") || name.to_string_lossy().starts_with(keelway_disk::SET_ASIDE)
}

/// The names in `data` that a move must bring along.
pub fn parts(data: &Path) -> Result<Vec<PathBuf>> {
    let list = || {
        fs::read_dir(data)?.map(|entry| Ok(entry?.file_name().into())).collect::<io::Result<Vec<PathBuf>>>()
    };
    let kept = list()
        .with_context(|| format!("cannot read {}", data.display()))?
        .into_iter()
        .filter(|name| is_kept(name));
    Ok(PARTS.iter().map(PathBuf::from).chain(kept).collect())
}

#[derive(Default, Serialize, Deserialize)]
pub struct Inventory(BTreeMap<PathBuf, u64>);

impl Inventory {
    /// Reads all the data.
    pub fn of(data: &Path) -> Result<Self> {
        let mut inventory = Self::default();
        parts(data)?.into_iter().try_for_each(|part| inventory.add(data, part)).map(|()| inventory)
    }

    fn add(&mut self, data: &Path, name: PathBuf) -> Result<()> {
        let path = data.join(&name);
        let context = || format!("cannot read {}", path.display());
        if path.is_dir() {
            for entry in fs::read_dir(&path).with_context(context)? {
                self.add(data, name.join(entry.with_context(context)?.file_name()))?;
            }
        } else if path.is_file() {
            let (file, mut sum) =
                (fs::File::open(&path).with_context(context)?, xxhash_rust::xxh3::Xxh3::new());
            io::copy(&mut io::BufReader::with_capacity(READ_BYTES, file), &mut sum).with_context(context)?;
            self.0.insert(name, sum.digest());
        }
        Ok(())
    }

    /// A file in which `copy` differs, and how.
    pub fn difference(&self, copy: &Self) -> Option<String> {
        self.0.keys().chain(copy.0.keys()).find_map(|name| {
            let how = match (self.0.get(name), copy.0.get(name)) {
                (original, copied) if original == copied => return None,
                (_, None) => "is missing",
                (None, _) if is_kept(name) => return None,
                (None, _) => "is not in the original",
                _ => "differs",
            };
            Some(format!("{} {how}", name.display()))
        })
    }
}
