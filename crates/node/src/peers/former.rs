//! Stops the folder that a node left on its former host.
//!
//! If most of a committee moves at once, the folders that stay behind are a majority too, and nothing in them shows
//! that they were copied. So a node whose copy an operator has confirmed keeps calling the address that it was copied
//! from, and every node waits for such a call before it helps to elect a leader. One that moves alone need not call, since its
//! committees' logs gate the folder that it left.

use super::twin::{self, Visit};
use crate::driver::Driver;
use crate::durable::{self, Readers};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

const FILE: &str = "moves.json";
const CALL_EVERY: Duration = Duration::from_millis(250);
/// How long a node that restarts takes no part in elections, which leaves time for a call to reach it.
pub const LISTEN_FOR: Duration = Duration::from_secs(1);
const CALL_TAKES: Duration = Duration::from_secs(2);
const FORMER_ADDRESSES: usize = 4;

/// What a data folder remembers of the folders that it descends from.
#[derive(Clone, Default, Serialize, Deserialize)]
struct History {
    /// The node's address when it was last copied, until an operator confirms that copy.
    copied_from: Option<String>,
    confirmed_copies: u32,
    /// The latest first.
    former_addresses: Vec<String>,
}

pub struct Moves {
    file: PathBuf,
    history: Mutex<History>,
    confirmed: Notify,
}

/// What a node says at its former address.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Successor {
    confirmed_copies: u32,
    roster_size: u64,
    address: String,
}

impl Moves {
    pub(super) fn read(data: &Path) -> Result<Self> {
        let file = data.join(FILE);
        let history = match fs::read(&file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(History::default()),
            read => read.and_then(|text| Ok(serde_json::from_slice(&text)?)),
        };
        let cure = || format!("cannot read {}: delete it if it is damaged", file.display());
        Ok(Self { history: Mutex::new(history.with_context(cure)?), file, confirmed: Notify::new() })
    }

    fn change(&self, change: impl FnOnce(&mut History)) -> Result<()> {
        let mut history = self.history.lock();
        let mut new = history.clone();
        change(&mut new);
        durable::replace(&self.file, Readers::Owner, serde_json::to_vec(&new)?)?;
        *history = new;
        Ok(())
    }

    /// The data is a copy, and its roster has the node at `address`.
    pub fn copied_from(&self, address: &str) -> Result<()> {
        self.change(|history| history.copied_from = Some(address.into()))
    }

    /// The operator says that the folder which this one was copied from must never run again.
    pub fn confirm(&self) -> Result<()> {
        self.change(|History { copied_from, confirmed_copies, former_addresses }| {
            let Some(address) = copied_from.take() else { return };
            *confirmed_copies = confirmed_copies.saturating_add(1);
            former_addresses.retain(|known| *known != address);
            former_addresses.insert(0, address);
            former_addresses.truncate(FORMER_ADDRESSES);
        })?;
        self.confirmed.notify_one();
        Ok(())
    }

    /// Fails if this folder was left behind by `caller`. A later roster shows that it has been taken into use again.
    pub fn give_way_to(&self, caller: &Successor, roster_size: u64) -> Result<()> {
        ensure!(
            caller.confirmed_copies <= self.history.lock().confirmed_copies
                || caller.roster_size < roster_size,
            "another process runs this node at {}, on a copy of this folder that its operator has confirmed. \
             Delete this folder",
            caller.address
        );
        Ok(())
    }
}

/// Runs until the process ends. Calls overlap, so that one which gets no answer does not delay the next.
pub async fn call_former_addresses(driver: Arc<Driver>) {
    let peers = &driver.peers;
    loop {
        let History { confirmed_copies, former_addresses, .. } = peers.moves.history.lock().clone();
        let present = peers.advertised.clone().or_else(|| Some(peers.node(peers.me)?.address.clone()));
        let present = present.unwrap_or_default();
        for former in former_addresses.into_iter().filter(|former| *former != present) {
            let (driver, address) = (driver.clone(), present.clone());
            let successor = move |driver: &Driver| {
                let roster_size = driver.status().roster_size;
                Visit::Successor(Successor { confirmed_copies, roster_size, address })
            };
            tokio::spawn(async move { timeout(CALL_TAKES, twin::visit(&driver, &former, successor)).await });
        }
        if confirmed_copies == 0 {
            peers.moves.confirmed.notified().await;
        } else {
            sleep(CALL_EVERY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_copy_with_no_older_roster_stops_a_folder() {
        let data = tempfile::tempdir().unwrap();
        let moves = Moves::read(data.path()).unwrap();
        moves.copied_from("old:1").unwrap();
        moves.confirm().unwrap();
        moves.confirm().unwrap();
        let moves = Moves::read(data.path()).unwrap();
        let stops = |(confirmed_copies, roster_size)| {
            let caller = Successor { confirmed_copies, roster_size, address: String::new() };
            moves.give_way_to(&caller, 5).is_err()
        };
        assert_eq!([(2, 5), (2, 4), (1, 9), (0, 9)].map(stops), [true, false, false, false]);
    }
}
