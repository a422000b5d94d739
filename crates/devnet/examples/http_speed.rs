//! Times the HTTP API on three nodes, through one that does not lead:
//! `cargo run --release -p keelway-devnet --example http_speed -- target/release/keelway`

use anyhow::{Context, Result, ensure};
use keelway_devnet::{Devnet, Spec};
use keelway_format::{Action, Body, Change, FirstPolicy, SecretKey, Time, WriteId, encode};
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

const PAYLOAD_BYTES: usize = 256;
/// Connections, and writes on each.
const ROUNDS: [(usize, usize); 2] = [(1, 2000), (64, 1500)];

fn main() -> Result<()> {
    let binary = PathBuf::from(std::env::args_os().nth(1).context("name the keelway binary")?);
    let folder = tempfile::tempdir()?;
    let devnet = Devnet::start(folder.path(), &binary, &Spec::default())?;
    let key = SecretKey::from_seed(rand::random());
    let mut first = FirstPolicy::plain(devnet.network(), key.public(), "timed");
    first.changes.push(Change::SetPublic(true));
    let (ns, now) = (first.id(), Time(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64));
    let sign = |action| {
        let id = WriteId::Auto { deadline: now.plus_ms(240_000), nonce: rand::random() };
        encode(&Body::new(ns, id, action).sign(&key))
    };
    let leads = |at: &usize| devnet.status(*at).is_ok_and(|status| status["replicas"][0]["leads"] == true);
    let url = format!("{}/v1/ns/{ns}", devnet.nodes()[(0..3).find(|at| !leads(at)).unwrap_or(0)].url);
    let agent = || ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let post = |agent: &ureq::Agent, write: &[u8]| {
        let sent = Instant::now();
        let answer: Value = agent.post(format!("{url}/writes")).send(write)?.body_mut().read_json()?;
        anyhow::Ok((answer["seq"].as_u64().context("no number")?, sent, sent.elapsed()))
    };
    // When each entry of a range arrives as an event.
    let stream = |from: u64, to: u64| {
        let request = agent().get(format!("{url}/entries?from={from}&to={to}"));
        let body = request.header("accept", "text/event-stream").call()?.into_body().into_reader();
        let lines = BufReader::with_capacity(1 << 16, body).lines().map_while(Result::ok);
        anyhow::Ok(lines.filter(|line| line.starts_with("id: ")).map(|_| Instant::now()))
    };

    let (mut last, ..) = post(&agent(), &sign(Action::Create(Box::new(first))))?;
    for (connections, each) in ROUNDS {
        let writes: Vec<_> =
            (0..connections * each).map(|_| sign(Action::data(vec![b'x'; PAYLOAD_BYTES]))).collect();
        let (events, began) = (stream(last + 1, last + writes.len() as u64)?, Instant::now());
        let (arrivals, saved) = std::thread::scope(|scope| {
            let send = |part: &[Vec<u8>]| {
                let agent = agent();
                part.iter().map(|write| post(&agent, write)).collect::<Vec<_>>()
            };
            let writers: Vec<_> = writes.chunks(each).map(|part| scope.spawn(move || send(part))).collect();
            let arrivals: Vec<_> = events.collect();
            (
                arrivals,
                writers
                    .into_iter()
                    .flat_map(|writer| writer.join().expect("no panic"))
                    .collect::<Result<Vec<_>>>(),
            )
        });
        let (saved, per_s) = (saved?, writes.len() as f64 / began.elapsed().as_secs_f64());
        let receipts = spread(saved.iter().map(|(_, _, wait)| *wait));
        let events = spread(saved.iter().map(|(seq, sent, _)| arrivals[(seq - last - 1) as usize] - *sent));
        println!("{connections} connections: {per_s:.0} writes/s, answer {receipts}, event {events}");
        last += writes.len() as u64;
    }
    let began = Instant::now();
    ensure!(stream(1, last)?.count() as u64 == last, "the stream fell short");
    println!("catching up by events: {:.0} entries/s", last as f64 / began.elapsed().as_secs_f64());
    Ok(())
}

fn spread(waits: impl Iterator<Item = Duration>) -> String {
    let mut waits: Vec<_> = waits.collect();
    waits.sort_unstable();
    format!("p50 {:.2?} p99 {:.2?}", waits[waits.len() / 2], waits[waits.len() * 99 / 100])
}
