//! Remembers, outside a data folder, which departure last arrived there.
//!
//! A moved folder and an old copy of it hold the same bytes, so only such a record can tell them apart. One lies
//! beside the folder and outlasts a reboot. Another lies with the restart note, and outlasts a restore of the folder
//! above.

use crate::durable::{self, Readers};
use anyhow::{Context, Result};
use keelway_format::PublicKey;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

/// Orders one node's departures. The default stands for a folder that had no way to depart, and is below all others.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Departure(u64);

impl Departure {
    /// Later than the one that brought the folder here. The clock only spares a refusal where that record is lost.
    pub fn next(data: &Path) -> Result<Self> {
        let last = Record::read(&beside(data)?)?.map_or(0, |record| record.departure.0);
        let clock_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Ok(Self(clock_ms.max(last.saturating_add(1))))
    }
}

#[derive(Serialize, Deserialize)]
struct Record {
    /// What the file's place leaves open: the node for one beside a folder, and the folder for one among the notes.
    of: String,
    departure: Departure,
}

impl Record {
    fn read(file: &Path) -> Result<Option<Self>> {
        let read = || match fs::read(file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            text => io::Result::Ok(serde_json::from_slice(&text?)?),
        };
        read().with_context(|| format!("cannot read {}", file.display()))
    }
}

fn beside(data: &Path) -> io::Result<PathBuf> {
    let mut name = PathBuf::from_iter(std::path::absolute(data)?.components()).into_os_string();
    name.push(".arrived");
    Ok(name.into())
}

/// The records of one node's data folder: each file, and what a record there must be of.
pub struct Arrivals([(PathBuf, String); 2]);

impl Arrivals {
    pub fn new(data: &Path, notes: &Path, node: PublicKey) -> Result<Self> {
        let beside = beside(data)?;
        Ok(Self([(notes.join("arrived"), beside.display().to_string()), (beside, node.to_string())]))
    }

    /// The files which show that this departure, or a later one, has arrived.
    pub fn against(&self, departure: Departure) -> Result<Vec<String>> {
        let mut files = Vec::new();
        for (file, of) in &self.0 {
            if Record::read(file)?.is_some_and(|last| last.of == *of && last.departure >= departure) {
                files.push(file.display().to_string());
            }
        }
        Ok(files)
    }

    pub fn record(&self, departure: Departure) -> Result<()> {
        self.0.iter().try_for_each(|(file, of)| {
            durable::replace(file, Readers::Owner, serde_json::to_vec(&Record { of: of.clone(), departure })?)
        })
    }
}
