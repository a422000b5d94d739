//! Stops a second process that runs under a node's key, such as a copy of its folder on another host.
//!
//! Two such processes take each other's links, so that neither does a member's work. The roster says which is the
//! node: the one that answers at its address. So each process dials that address now and then, and if another
//! proves the same key there, it exits. A dial that fails shows nothing, since many hosts cannot reach their own
//! public address. Nor does a process exit if the other has a later roster, in which the node has another address.
//!
//! A folder that was left on a moved node's old host has an old roster, and its links are too short-lived to read a new
//! one. So a process also looks where its peers say that the node is, and exits for one there that has a later roster.

use super::Peers;
use super::tls::Stream;
use crate::driver::Driver;
use crate::tcp;
use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{decode, encode};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

const LOOK_EVERY: Duration = Duration::from_secs(30);
const CHECK_ADDRESS_EVERY: Duration = Duration::from_secs(3);
const CLAIM_BYTES: u64 = 4096;
const PATIENCE: Duration = Duration::from_secs(10);
/// How long a process that has just started holds back its dials, if its address is silent.
const HOLD_DIALS: Duration = Duration::from_secs(1);

/// A process, and where its copy of the roster has the node.
#[derive(BorshSerialize, BorshDeserialize)]
struct Claim {
    process: u64,
    roster_size: u64,
    address: String,
}

impl Claim {
    /// None if the node is not in its own roster.
    fn of(driver: &Driver) -> Option<Self> {
        let (peers, roster_size) = (&driver.peers, driver.status().roster_size);
        Some(Self { process: peers.process, roster_size, address: peers.node(peers.me)?.address.clone() })
    }

    /// Whether this process must exit, given the one that answers at its address.
    fn yields_to(&self, other: &Self) -> bool {
        let is_outdated = other.roster_size >= self.roster_size && other.address != self.address;
        other.process != self.process && !is_outdated
    }
}

/// Runs until the process ends.
pub async fn give_way_to_twin(driver: Arc<Driver>) {
    loop {
        let mine = Claim::of(&driver);
        if let Some(mine) = &mine
            && let Some(address) = find_rightful(&driver, mine).await
        {
            tracing::error!(
                "stopping: another process runs this node at {address}, its address in the roster. \
                 To move the node, stop that one first. To add a node, run `keelway node init` in an empty folder"
            );
            crate::logs::exit(1);
        }
        _ = driver.peers.seems_alone.set(());
        let is_moved = || {
            driver
                .peers
                .node(driver.peers.me)
                .is_some_and(|node| mine.as_ref().is_none_or(|mine| mine.address != node.address))
        };
        let news = async {
            while timeout(CHECK_ADDRESS_EVERY, driver.peers.suspects_twin.notified()).await.is_err()
                && !is_moved()
            {}
        };
        _ = timeout(LOOK_EVERY, news).await;
    }
}

/// The address of another process that is the node, if there is one.
async fn find_rightful(driver: &Driver, mine: &Claim) -> Option<String> {
    let look = async |address: &str| timeout(PATIENCE, ask(driver, address)).await.ok()?.ok();
    let rumoured = driver.peers.rumoured_address.lock().clone().filter(|address| *address != mine.address);
    let at_rumoured = async {
        let address = rumoured?;
        look(&address)
            .await
            .filter(|theirs| theirs.address == address && theirs.roster_size > mine.roster_size)
    };
    let (here, there) = tokio::join!(look(&mine.address), at_rumoured);
    let moved = there.filter(|theirs| theirs.process != mine.process).map(|theirs| theirs.address);
    moved.or(here.filter(|theirs| mine.yields_to(theirs)).map(|_| mine.address.clone()))
}

/// A peer's roster has this node at `address`. That only says where to look, so it need not be true.
pub(super) fn hear_address(peers: &Peers, address: &[u8]) {
    let Some(address) = str::from_utf8(address).ok().filter(|_| address.len() as u64 <= CLAIM_BYTES) else {
        return;
    };
    if peers.node(peers.me).is_some_and(|node| node.address != address)
        && peers.rumoured_address.lock().replace(address.into()).as_deref() != Some(address)
    {
        peers.suspects_twin.notify_one();
    }
}

/// Waits for the first look. A twin that reached a leader even once would have its start ID committed, and the real
/// node would count toward no majority until the leader had heard from it again.
pub(super) async fn first_look(driver: &Driver) {
    _ = timeout(HOLD_DIALS, driver.peers.seems_alone.wait()).await;
}

async fn ask(driver: &Driver, address: &str) -> Result<Claim> {
    let peers = &driver.peers;
    let mut stream = peers.tls.connect(tcp::connect(address, peers.dial_from).await?, peers.me).await?;
    stream.write_all(&encode(&peers.process)).await?;
    stream.shutdown().await?;
    read(&mut stream).await
}

async fn read<T: BorshDeserialize>(stream: &mut Stream) -> Result<T> {
    let mut bytes = Vec::new();
    stream.take(CLAIM_BYTES).read_to_end(&mut bytes).await?;
    Ok(decode(&bytes)?)
}

/// Answers a connection that has proved this node's own key.
pub(super) async fn answer(driver: &Driver, mut stream: Stream) -> Result<()> {
    if read::<u64>(&mut stream).await? != driver.peers.process {
        driver.peers.suspects_twin.notify_one();
    }
    stream.write_all(&encode(&Claim::of(driver).context("it is not in the roster")?)).await?;
    Ok(stream.shutdown().await?)
}
