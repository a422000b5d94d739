//! Stops a second process that runs under a node's key, such as a copy of its folder on another host.
//!
//! Two such processes take each other's links, so that neither does a member's work. The roster says which is the
//! node: the one that answers at its address. So each process dials that address now and then, and if another
//! proves the same key there, it exits. A dial that fails shows nothing, since many hosts cannot reach their own
//! public address.

use super::tls::Stream;
use crate::driver::Driver;
use crate::tcp;
use anyhow::{Context, Result};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

const LOOK_EVERY: Duration = Duration::from_secs(30);
const PATIENCE: Duration = Duration::from_secs(10);
/// How long a process that has just started holds back its dials, if its address is silent.
const HOLD_DIALS: Duration = Duration::from_secs(1);

/// Runs until the process ends.
pub async fn give_way_to_twin(driver: Arc<Driver>) {
    loop {
        if let Ok(Ok((address, process))) = timeout(PATIENCE, ask(&driver)).await
            && process != driver.peers.process
        {
            tracing::error!(
                "stopping: another process runs this node at {address}, its address in the roster. \
                 To move the node, stop that one first. To add a node, run `keelway node init` in an empty folder"
            );
            crate::logs::exit(1);
        }
        _ = driver.peers.seems_alone.set(());
        sleep(LOOK_EVERY).await;
    }
}

/// Waits for the first look. A twin that reached a leader even once would have its start ID committed, and the real
/// node would count toward no majority until the leader had heard from it again.
pub(super) async fn first_look(driver: &Driver) {
    _ = timeout(HOLD_DIALS, driver.peers.seems_alone.wait()).await;
}

/// This node's address in the roster, and the process that answers there with its key.
async fn ask(driver: &Driver) -> Result<(String, u64)> {
    let peers = &driver.peers;
    let node = peers.node(peers.me).context("it is not in the roster")?;
    let stream = tcp::connect(&node.address, peers.dial_from).await?;
    let process = peers.tls.connect(stream, peers.me).await?.read_u64_le().await?;
    Ok((node.address.clone(), process))
}

/// Answers a connection that has proved this node's own key.
pub(super) async fn answer(driver: &Driver, mut stream: Stream) -> Result<()> {
    stream.write_u64_le(driver.peers.process).await?;
    Ok(stream.shutdown().await?)
}
