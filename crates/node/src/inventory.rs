//! Lists a data folder's files with their checksums, so that a copy of it can be known to be whole.
//!
//! Names and sizes would not do, since a segment's length is reserved ahead of its contents.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// What a data folder holds of the node's data, in any release.
pub const PARTS: [&str; 4] = ["journal", "tables", "index", "label"];
const READ_BYTES: usize = 1 << 20;

#[derive(Default, Serialize, Deserialize)]
pub struct Inventory(BTreeMap<PathBuf, u64>);

impl Inventory {
    /// Reads all the data.
    pub fn of(data: &Path) -> Result<Self> {
        let mut inventory = Self::default();
        PARTS.iter().try_for_each(|part| inventory.add(data, part.into())).map(|()| inventory)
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
                (None, _) => "is not in the original",
                _ => "differs",
            };
            Some(format!("{} {how}", name.display()))
        })
    }
}
