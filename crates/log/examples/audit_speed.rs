//! Writes an auction's export to a temporary file, and prints how long it takes to verify.
//!
//! The argument is the number of bids, 9 million by default. They have 256 bytes each, and come
//! from 200,000 keys at 40,000 a second. The file takes 410 bytes a bid.

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

#[path = "../../format/tests/support/mod.rs"]
mod support;

use keelway_format::*;
use keelway_log::Log;
use keelway_log::audit::{self, Chunk, ExportWriter, Report};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use rayon::prelude::*;
use std::io::{BufReader, BufWriter, Seek};
use std::sync::Arc;
use std::time::{Duration, Instant};

const BIDDERS: u64 = 200_000;
const BIDS_PER_MS: u64 = 40;
const RUNS_PER_PAGE: usize = 64;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let bids: u64 = std::env::args().nth(1).map_or(Ok(9_000_000), |count| count.parse())?;
    let (directory, owner) = (support::directory(), support::key(1));
    let first = FirstPolicy::plain(directory.network(), owner.public(), "auction");
    let (network, ns) = (directory.network(), first.id());
    let body =
        |ms, nonce, action| Body::new(ns, WriteId::Auto { deadline: Time(ms + 30_000), nonce }, action);
    let bidder = |seed| SecretKey::from_seed(ChaCha8Rng::seed_from_u64(seed).random());
    let bidders: Vec<SecretKey> = (0..BIDDERS).into_par_iter().map(bidder).collect();
    let grants = bidders.chunks(limits::KEYS_PER_CHANGE).map(|keys| {
        Action::change(Change::Grant {
            role: Role::Writer,
            keys: keys.iter().map(SecretKey::public).collect(),
        })
    });
    let setup = [Action::Create(Box::new(first))].into_iter().chain(grants).zip(0..);

    // Each page is certified as a live one is, by the head at its end.
    let (mut log, mut pages) = (Log::new(network, ns), Vec::new());
    let quorum = support::Quorum::new(network, 0, &[0, 1, 2]);
    let mut add_page = |batches: Vec<(Time, Vec<Hashed>)>| {
        let (left, time) = (log.tree().clone(), batches[batches.len() - 1].0);
        let run = |(time, writes): (Time, Vec<Hashed>)| {
            let mut bytes = Vec::new();
            for write in &writes {
                log.append(write, time, |_, _| {});
                encode_into(&write.write, &mut bytes);
            }
            Run { time, count: writes.len() as u32, writes: bytes.into() }
        };
        let runs = batches.into_iter().map(run).collect();
        pages.push(Arc::new(Page {
            left,
            runs,
            right: Vec::new(),
            head: quorum.certify(log.size(), log.head(time)),
        }));
    };
    for (action, nonce) in setup {
        add_page(vec![(Time(0), vec![Hashed::new(body(0, nonce, action).sign(&owner))])]);
    }
    let batch = |&ms: &u64| {
        let mut rng = ChaCha8Rng::seed_from_u64(ms);
        let bid = |_| {
            let body = body(ms, rng.random(), Action::data(rng.random::<[u8; 256]>().to_vec()));
            Hashed::new(body.sign(&bidders[rng.random_range(0..bidders.len())]))
        };
        (Time(ms), (0..BIDS_PER_MS).map(bid).collect())
    };
    for times in (0..bids / BIDS_PER_MS).collect::<Vec<_>>().chunks(RUNS_PER_PAGE) {
        add_page(times.par_iter().map(batch).collect());
    }

    let head = pages[pages.len() - 1].head.clone();
    let mut writer = ExportWriter::new(BufWriter::new(tempfile::tempfile()?), &directory, &head, 1, &[])?;
    pages.into_iter().try_for_each(|page| writer.page(&page, &directory))?;
    let mut file = writer.finish()?.into_inner()?;
    let bytes = file.stream_position()?;
    file.rewind()?;

    let (start, mut parallel) = (Instant::now(), Duration::ZERO);
    let check_all = |chunks: Vec<Chunk>| {
        let start = Instant::now();
        let checked = chunks.into_par_iter().map(Chunk::check).collect();
        parallel += start.elapsed();
        checked
    };
    let report = audit::verify(network, BufReader::new(file), check_all, drop)?;
    assert!(matches!(report, Report::Export(summary) if summary.head == head.item));
    let (size, threads) = (head.item.size, rayon::current_num_threads());
    println!(
        "{size} entries, {} MB: {:.1?}, of which {parallel:.1?} on {threads} threads ({})",
        bytes / 1_000_000,
        start.elapsed(),
        backend()
    );
    Ok(())
}
