//! What a rolling upgrade costs the writers and readers of a busy auction over three sites, with hubs and relays.

use crate::audience::{busy, send_bid};
use crate::stage::*;
use crate::upgrades::knows_raise;
use keelway_format::Change;
use keelway_protocol::{Command, Id, Outcome, Read};
use keelway_roster::version::LATEST;
use keelway_sim::{Failure, Plan, World, ms, us};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::SliceRandom};
use rayon::prelude::*;
use std::collections::BTreeMap;

const NODES: usize = 12;
const LONGEST_WAIT_MS: u64 = 500;
/// The writers take turns, with a bid at each step.
const STEP_MS: u64 = 10;

struct Auction {
    stage: Stage,
    writers: Vec<usize>,
    readers: Vec<Id>,
    /// When each bid was sent that has no receipt yet, and each that some reader lacks.
    unanswered: Vec<(Id, u64)>,
    unread: BTreeMap<u64, u64>,
    longest_ms: u64,
}

/// The sites' round trips are 20, 28 and 35 ms. Each node has a writer and a reader, who know all the others.
fn open() -> Result<Auction, Failure> {
    let calm = Plan::calm(NODES, &[&[A, B, C, D, E]]);
    let mut plan = busy(Plan { sites: 3, old_nodes: Vec::from_iter(0..NODES), ..calm });
    plan.tuning.most_gateways = 4;
    let mut stage = crate::repair::stage(plan)?;
    stage.remove_jitter();
    for (from, to) in (0..NODES).flat_map(|from| (0..NODES).map(move |to| (from, to))) {
        let (one, other) = (stage.plan.site_of(from), stage.plan.site_of(to));
        if one != other {
            stage.slow_down(from, to, us([10_000, 14_000, 17_500][one + other - 1]));
        }
    }
    stage.change(Change::CloseAt(Some(stage.time().plus_ms(3_600_000))))?;
    let mut at = |home| stage.user(&Vec::from_iter((home..NODES).chain(0..home)), true);
    let [writers, readers] = [(); 2].map(|()| Vec::from_iter((0..NODES).map(&mut at)));
    let read = Read::new(stage.app.ns).key(&stage.app.owner).follow();
    let readers = readers.into_iter().map(|user| stage.call(user, Command::Read(read.clone()))).collect();
    stage.run_for(ms(500))?;
    Ok(Auction { stage, writers, readers, unanswered: Vec::new(), unread: BTreeMap::new(), longest_ms: 0 })
}

impl Auction {
    fn go_on(&mut self, span_ms: u64) -> Verdict {
        let Self { stage, writers, readers, unanswered, unread, longest_ms } = self;
        for _ in 0..span_ms / STEP_MS {
            writers.rotate_left(1);
            unanswered.push((send_bid(stage, writers[0], "a price"), stage.time().0));
            stage.run_for(ms(STEP_MS))?;
            let now = stage.time().0;
            let waits = |sent: Option<u64>| sent.map_or(0, |sent| now - sent);
            let (writer, reader) =
                (waits(unanswered.first().map(|(_, at)| *at)), waits(unread.values().copied().min()));
            *longest_ms = writer.max(reader).max(*longest_ms);
            expect(writer <= LONGEST_WAIT_MS, "no writer waits too long")?;
            expect(reader <= LONGEST_WAIT_MS, "no reader waits too long")?;
            for (bid, at) in unanswered.extract_if(.., |(bid, _)| stage.outcome(*bid).is_some()) {
                let Some(Outcome::Saved(seq)) = stage.outcome(bid) else {
                    return Err(Failure::Unexpected("every bid is saved"));
                };
                unread.insert(seq, at);
            }
            let read = readers.iter().map(|reader| stage.reading(*reader).at).min().unwrap_or(0);
            *unread = unread.split_off(&(read + 1));
        }
        Ok(())
    }

    fn until(&mut self, what: &'static str, is_so: impl Fn(&World) -> bool) -> Verdict {
        for _ in 0..3_000 {
            if is_so(&self.stage) {
                return Ok(());
            }
            self.go_on(10)?;
        }
        Err(Failure::Unexpected(what))
    }

    /// Stops the node as SIGTERM does.
    fn install(&mut self, node: usize, down_ms: u64) -> Verdict {
        self.stage.command(node, keelway_core::Command::Drain);
        self.until("it hands over", |world| {
            world.status(node).is_some_and(|status| status.replicas.iter().all(|seat| !seat.leads))
        })?;
        self.stage.kill(node);
        self.go_on(down_ms)?;
        self.stage.install(node, LATEST);
        self.stage.start(node);
        self.until("it is ready", |world| world.status(node).is_some_and(|status| status.ready))
    }
}

/// Returns the longest wait.
fn roll() -> Result<u64, Failure> {
    let (mut auction, mut random) = (open()?, ChaCha8Rng::seed_from_u64(seed()));
    let mut nodes = Vec::from_iter(0..NODES);
    nodes.shuffle(&mut random);
    for node in nodes {
        auction.install(node, random.random_range(10..300))?;
        auction.go_on(random.random_range(50..300))?;
    }
    let steward = auction.stage.via(A);
    auction.stage.post_raise(steward);
    auction.until("the version is raised", |world| world.nodes().all(|node| knows_raise(world, node)))?;
    auction.go_on(1_000)?;
    auction.stage.end().map(|()| auction.longest_ms)
}

#[test]
fn no_bid_waits_over_half_a_second_while_every_node_is_upgraded_and_the_version_raised() {
    let first = seed();
    let seeds = first..first + std::env::var("ROLLS").map_or(2, |count| count.parse().expect("a number"));
    let ends = Vec::from_par_iter(seeds.into_par_iter().map(|seed| {
        let end = with_seed(seed, roll).map_err(|failure| failure.to_string());
        println!("seed {seed}: {end:?}");
        end
    }));
    assert!(ends.iter().all(Result::is_ok), "{ends:?}");
}
