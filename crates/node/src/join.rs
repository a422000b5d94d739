//! How a node finds a network in which it knows nobody: as a client, from the network ID and a URL.
//!
//! The node behind that URL is trusted with nothing, since the founding policy hashes to the ID and
//! the roster's entries are certified. Once the node has peers, it reads the roster through them.

use crate::config::Config;
use crate::driver::Driver;
use crate::durable::{self, Readers};
use crate::{Http, founding};
use anyhow::{Context, Result, ensure};
use keelway_client::{Client, Cursor, Options, Read, ReadError, Start, Trust};
use keelway_core::Command;
use keelway_format::{Directory, FirstPolicy, PublicKey, encode};
use std::{sync::Arc, time::Duration};

/// How long one reading of the roster may take.
const PATIENCE: Duration = Duration::from_secs(20);
/// The wait before another try, for a node that is not in the roster and for one that is.
const RETRY_UNLISTED: Duration = Duration::from_secs(1);
const RETRY_LISTED: Duration = Duration::from_secs(300);
/// How often a node asks where a `join` node is: while it is not ready or has just started, and at other times.
const ASK_ADDRESSES: Duration = Duration::from_secs(2);
const ASK_ADDRESSES_LATER: Duration = Duration::from_secs(30);
/// How long a node that starts waits for those answers before a dial may fail.
const FIRST_ANSWERS: Duration = Duration::from_secs(2);
const JUST_STARTED: Duration = Duration::from_secs(120);

/// Reads the network file, after fetching it if it is missing and the settings say from where.
pub async fn network(config: &Config) -> Result<Directory> {
    let file = &config.network_file;
    if let Some(network) = config.network.filter(|_| !file.exists() && !config.join.is_empty()) {
        let client =
            Client::connect(config.join.clone(), network).await.context("cannot join the network")?;
        let directory = client.trust().directory().context("no node sent the founding policy")?;
        durable::replace(file, Readers::Anybody, encode(directory.founding()))?;
    }
    let directory = founding::read(file)?;
    let found = directory.network();
    let file = file.display();
    ensure!(
        config.network.is_none_or(|id| id == found),
        "{file} is of network {found}: delete it, or correct `network`"
    );
    Ok(directory)
}

/// Reads the roster from `urls` until the node is in it.
pub async fn roster(driver: Arc<Driver>, urls: Vec<String>, founding: Arc<FirstPolicy>) {
    loop {
        let read = tokio::time::timeout(PATIENCE, read(&driver, &urls, &founding)).await;
        let listed = driver.status().listed;
        match read {
            Ok(Ok(())) => return,
            Ok(Err(error)) => tracing::warn!("cannot read the roster from the `join` nodes: {error:#}"),
            Err(_) if listed => tracing::info!("the `join` nodes do not answer"),
            Err(_) => {
                tracing::warn!("this node is not in the roster yet: its operator runs `keelway node add`")
            }
        }
        tokio::time::sleep(if listed { RETRY_LISTED } else { RETRY_UNLISTED }).await;
    }
}

/// Asks each `join` node for its peer port, until it has answered and this node is ready. If every address has
/// changed, the roster cannot say so until its own committee has met again.
pub async fn addresses(driver: Arc<Driver>, urls: Vec<String>, trust: Trust) {
    #[derive(serde::Deserialize)]
    struct Whereabouts {
        node: PublicKey,
        peer_address: String,
    }
    let http = Http::new(PATIENCE).trusting(trust).reading_at_most(4 << 10);
    let began = tokio::time::Instant::now();
    let ask = async |url: &String| {
        let Ok(Whereabouts { node, peer_address }) = http.get(url, "/v1/network").await else { return false };
        if driver.peers.node(node).is_none() {
            // The core asks only its peers for decrees, and this may be the only node in reach that holds one.
            _ = tokio::time::timeout(PATIENCE, crate::peers::introduce(&driver, node, &peer_address)).await;
        }
        driver.peers.hint(node, peer_address);
        true
    };
    _ = tokio::time::timeout(FIRST_ANSWERS, futures::future::join_all(urls.iter().map(ask))).await;
    driver.peers.first_hints_are_in();
    let follow = async |url: &String| loop {
        if ask(url).await && driver.is_ready() {
            break;
        }
        let is_urgent = began.elapsed() < JUST_STARTED || !driver.is_ready();
        tokio::time::sleep(if is_urgent { ASK_ADDRESSES } else { ASK_ADDRESSES_LATER }).await;
    };
    futures::future::join_all(urls.iter().map(follow)).await;
}

async fn read(driver: &Arc<Driver>, urls: &[String], founding: &Arc<FirstPolicy>) -> Result<()> {
    let client = Client::start(Options::with_trust(urls.to_vec(), Trust::founded(founding.clone())?))?;
    let read = read_on(driver, &client).await;
    let error = read.as_ref().err().and_then(|error| error.downcast_ref());
    let is_lost = matches!(error, Some(ReadError::Diverged { .. } | ReadError::Behind { .. }));
    // A listed node finds that out through its peers.
    if !is_lost || driver.status().listed {
        return read;
    }
    let (mut reader, mut entries) = (client.read(Read::new(client.network())).await?, Vec::new());
    while let Some(batch) = reader.next_batch().await {
        entries.extend(batch?.entries);
    }
    driver.command(Command::ReplaceRoster(entries, reader.cursor().root))?;
    read_on(driver, &client).await
}

async fn read_on(driver: &Arc<Driver>, client: &Client) -> Result<()> {
    let mut status = driver.status();
    let cursor = Cursor {
        ns: client.network(),
        seq: status.roster_size,
        root: status.roster_root,
        era: 0,
        lineage: Default::default(),
    };
    let mut reader = client.read(Read::new(cursor.ns).start(Start::After(cursor)).follow()).await?;
    let committee = reader.head().certificate.statement.committee;
    let handovers = client.trust().directory().map(|directory| directory.chain(&committee));
    driver.command(Command::Join {
        entries: Vec::new(),
        root: None,
        handovers: handovers.unwrap_or_default(),
    })?;
    while !status.listed || status.roster_size < reader.head().item.size {
        let entries = reader.next_batch().await.context("the roster has ended")??.entries;
        driver.command(Command::Join { entries, root: reader.cursor().root, handovers: Vec::new() })?;
        status = driver.status();
    }
    Ok(())
}
