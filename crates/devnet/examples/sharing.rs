//! Compares shared committees with one for each namespace, on three nodes.
//!
//! `cargo run --release -p keelway-devnet --example sharing -- BINARY FOLDER NAMESPACES shared|own`

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use keelway_client::{Client, new_key};
use keelway_devnet::{Devnet, Spec};
use keelway_format::NsId;
use keelway_node::seats::Seats;
use keelway_ops::Http;
use std::path::Path;
use std::time::{Duration, Instant};

const NODES: usize = 3;
const IN_FLIGHT: usize = 4096;
/// How many namespaces are written to as the leader dies.
const SAMPLE: usize = 1000;
const SETTLE: Duration = Duration::from_secs(8);
const IDLE: Duration = Duration::from_secs(20);
const PATIENCE: Duration = Duration::from_secs(120);

/// The nodes' mean resident MiB, and the processor time of all.
fn usage(devnet: &Devnet) -> Result<(u64, Duration)> {
    let (mut kib, mut busy) = (0, Duration::ZERO);
    for at in 0..NODES {
        let read = |file| std::fs::read_to_string(format!("/proc/{}/{file}", devnet.pid(at).unwrap_or(0)));
        let (status, stat) = (read("status")?, read("stat")?);
        let resident = status.split_whitespace().skip_while(|word| *word != "VmRSS:").nth(1);
        kib += resident.context("no VmRSS")?.parse::<u64>()?;
        for ticks in stat.split_whitespace().skip(13).take(2) {
            busy += Duration::from_millis(10) * ticks.parse()?;
        }
    }
    Ok((kib / NODES as u64 / 1024, busy))
}

#[tokio::main]
async fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [binary, folder, count, mode] = &args[..] else { bail!("give BINARY FOLDER NAMESPACES shared|own") };
    let (count, folder): (usize, _) = (count.parse()?, tempfile::tempdir_in(folder)?);
    let spec = Spec { nodes: NODES, own_committees: mode == "own", ..Spec::default() };
    let devnet = Devnet::start(folder.path(), Path::new(binary), &spec)?;
    let client =
        Client::connect([&devnet.nodes()[NODES - 1].url], devnet.network()).await?.with_timeout(PATIENCE);
    let key = new_key();
    let write = async |ns: NsId| client.write(ns, &key, "bid").await.saved().map(|_| ns);
    let (empty_mib, _) = usage(&devnet)?;

    let began = Instant::now();
    let create = async |at: usize| {
        let (ns, created) = client.create(&key, &at.to_string());
        created.await.saved()?;
        write(ns).await
    };
    let all: Vec<NsId> = stream::iter(0..count).map(create).buffer_unordered(IN_FLIGHT).try_collect().await?;
    println!(
        "{count} {mode}: {:.0} created and written a second",
        count as f64 / began.elapsed().as_secs_f64()
    );

    let (http, gateway) = (Http::new(PATIENCE), &devnet.nodes()[NODES - 1].url);
    while spec.own_committees && http.get::<Seats>(gateway, "/v1/seats").await?.total < count {
        tokio::time::sleep(began.elapsed() / 20).await;
    }
    println!("  placed after {:.1?}", began.elapsed());

    tokio::time::sleep(SETTLE).await;
    let (_, before) = usage(&devnet)?;
    tokio::time::sleep(IDLE).await;
    let (mib, after) = usage(&devnet)?;
    let percent = 100.0 * (after - before).as_secs_f64() / IDLE.as_secs_f64() / NODES as f64;
    println!("  idle: {mib} MiB a node, from {empty_mib}; {percent:.2}% of a core a node");

    let leader = devnet.index_of(&client.locate(all[0]).await?.leader).context("no such node")?;
    let began = Instant::now();
    devnet.kill(leader)?;
    let timed = async |ns: &NsId| write(*ns).await.map(|_| began.elapsed());
    let mut waits =
        futures::future::try_join_all(all.iter().step_by(count.div_ceil(SAMPLE)).map(timed)).await?;
    waits.sort_unstable();
    println!(
        "  leader killed: median wait {:.0?}, longest {:.0?}",
        waits[waits.len() / 2],
        waits[waits.len() - 1]
    );

    let began = Instant::now();
    devnet.start_node(leader, false)?;
    devnet.wait_ready(leader)?;
    println!("  restarted: ready in {:.2?}, then {} MiB a node", began.elapsed(), usage(&devnet)?.0);
    Ok(())
}
