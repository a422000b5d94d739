//! What a leader's failure costs the writers and readers of a busy auction over three sites.

use crate::audience::{busy, gather, saves_within, send_bid};
use crate::overload::counters;
use crate::stage::*;
use keelway_core::Lane;
use keelway_format::Change;
use keelway_protocol::{Command, Draft, Id, Outcome, Read};
use keelway_sim::{Failure, Plan, World, ms, us};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

const GATEWAYS: Range<usize> = 5..8;

#[derive(Debug, Default)]
pub struct Longest {
    pub writer: Duration,
    pub reader: Duration,
}

/// An auction with a closing time, and a writer and a reader in each site and on the leader itself.
pub struct Rush {
    pub stage: Stage,
    users: Vec<usize>,
    readers: Vec<Id>,
    /// When each bid was sent.
    unanswered: Vec<(Id, u64)>,
    sent_at: BTreeMap<u64, u64>,
    /// When all readers had come this far.
    read_at: BTreeMap<u64, u64>,
    longest: Longest,
}

impl Rush {
    /// Five members take the sites in turn, whose round trips are 20, 28 and 35 ms. A gateway's first credit covers
    /// 20 ms of its bids, as it does with six gateways at 40,000 a second.
    fn led_by(leader: usize) -> Result<Self, Failure> {
        Self::with(leader, |_| {})
    }

    pub fn with(leader: usize, amend: impl FnOnce(&mut Plan)) -> Result<Self, Failure> {
        let mut plan = busy(Plan { sites: 3, ..Plan::calm(GATEWAYS.end, &[&[A, B, C, D, E]]) });
        plan.tuning.first_credit_bytes = 4 * 512;
        amend(&mut plan);
        let mut stage = Stage::with(plan)?;
        stage.make_leader(root(), leader)?;
        stage.remove_jitter();
        for (from, to) in stage.nodes().flat_map(|from| (0..GATEWAYS.end).map(move |to| (from, to))) {
            let (one, other) = (stage.plan.site_of(from), stage.plan.site_of(to));
            if one != other {
                stage.slow_down(from, to, us([10_000, 14_000, 17_500][one + other - 1]));
            }
        }
        stage.change(Change::CloseAt(Some(stage.time().plus_ms(3_600_000))))?;
        let (mut stage, mut readers) = gather(stage, GATEWAYS)?;
        let mut users = Vec::from_iter(GATEWAYS.map(|node| stage.via(node)));
        let [writer, reader] = [(); 2].map(|()| stage.user(&[leader, GATEWAYS.start], false));
        let read = Read::new(stage.app.ns).key(&stage.app.owner).follow();
        users.push(writer);
        readers.push(stage.call(reader, Command::Read(read)));
        let (unanswered, sent_at, read_at, longest) = Default::default();
        let mut rush = Self { stage, users, readers, unanswered, sent_at, read_at, longest };
        rush.go_on(500)?;
        Ok(rush)
    }

    /// Bids through each gateway every 5 ms. Returns the longest of the waits that end meanwhile.
    pub fn go_on(&mut self, span_ms: u64) -> Result<Longest, Failure> {
        let Self { stage, users, readers, unanswered, sent_at, read_at, longest } = self;
        for step in 0..span_ms {
            for user in users.iter().filter(|_| step % 5 == 0) {
                unanswered.push((send_bid(stage, *user, "a price"), stage.time().0));
            }
            stage.run_for(ms(1))?;
            let now = stage.time().0;
            for (bid, at) in unanswered.extract_if(.., |(bid, _)| stage.outcome(*bid).is_some()) {
                let Some(Outcome::Saved(seq)) = stage.outcome(bid) else {
                    return Err(Failure::Unexpected("every bid is saved"));
                };
                longest.writer = longest.writer.max(ms(now - at));
                sent_at.insert(seq, at);
            }
            read_at.entry(readers.iter().map(|id| stage.reading(*id).at).min().unwrap_or(0)).or_insert(now);
        }
        let now = stage.time().0;
        longest.writer = unanswered.iter().map(|(_, at)| ms(now - at)).fold(longest.writer, Ord::max);
        for (seq, at) in std::mem::take(sent_at) {
            let read = read_at.range(seq..).next().map_or(now, |(_, read)| *read);
            longest.reader = longest.reader.max(ms(read - at));
        }
        Ok(std::mem::take(longest))
    }
}

fn cost(fault: fn(&mut World, usize), leader: usize) -> Result<Longest, Failure> {
    let mut rush = Rush::led_by(leader)?;
    fault(&mut rush.stage, leader);
    let longest = rush.go_on(700)?;
    println!("{longest:?}");
    rush.stage.end().map(|()| longest)
}

#[test]
fn a_failed_leader_costs_no_writer_or_reader_more_than_its_target() {
    let script = |fault: fn(&mut World, usize), leader, [writer_ms, reader_ms]: [u64; 2]| {
        let Longest { writer, reader } = cost(fault, leader)?;
        expect(writer <= ms(writer_ms) && reader <= ms(reader_ms), "every wait is within the target")
    };
    holds(|| [A, B, C, D, E].into_iter().try_for_each(|leader| script(World::kill, leader, [250, 400])));
    needs("client-watches-brisk-nodes-closely", "within the target", || script(World::freeze, A, [600, 800]));
}

#[test]
fn a_client_keeps_a_node_whose_pauses_grow() {
    holds(|| {
        let mut stage = Stage::new()?;
        let user = stage.user(&[D, E], false);
        for pause_ms in [0; 40].into_iter().chain([150, 0, 0, 700]) {
            stage.freeze(D);
            let bid = send_bid(&mut stage, user, "a price");
            stage.run_for(ms(pause_ms))?;
            stage.thaw(D);
            stage.await_outcome(bid)?;
        }
        expect(counters(&stage, E).requests == 0, "it stays")?;
        stage.end()
    });
}

#[test]
fn the_only_member_of_a_site_leaves_the_election_to_the_others() {
    needs("core.outliers_stand_last", "another leads", || {
        [A, B, D, E].into_iter().try_for_each(|leader| {
            let Rush { mut stage, .. } = Rush::led_by(leader)?;
            stage.kill(leader);
            stage.demand("an election", |world| world.leader(root()).is_some())?;
            expect(stage.leader(root()) != Some(C), "another leads")?;
            stage.end()
        })
    });
}

#[test]
fn a_member_whose_disk_hangs_adds_nothing_to_a_failover() {
    needs("core.lagging_disks_yield", "it adds nothing", || {
        let mut rush = Rush::led_by(A)?;
        rush.stage.hold(B, Lane::Journal);
        rush.go_on(150)?;
        rush.stage.kill(A);
        let Longest { writer, reader } = rush.go_on(700)?;
        expect(writer.max(reader) <= ms(300), "it adds nothing")?;
        rush.stage.end()
    });
}

/// B alone has A's last bid, and is out of reach while the others elect.
fn cut_a_tail(stage: &mut Stage, draft: Draft) -> Verdict {
    stage.bid(A, "before")?;
    stage.cut(&[A, B], &[C, D, E]);
    let user = stage.user(&[A, C], false);
    let lost = stage.send(user, draft, ms(60_000));
    stage.run_for(ms(20))?;
    stage.hold(B, Lane::Read);
    stage.kill(A);
    stage.demand("an election", |world| world.leader(root()).is_some())?;
    stage.await_outcome(lost)?;
    stage.mend();
    Ok(())
}

#[test]
fn a_follower_whose_bids_are_cut_goes_on_without_its_disk() {
    needs("core.cut_data_is_rolled_back", "B keeps up", || {
        let mut stage = Stage::with(Plan::calm(5, &[&[A, B, C, D, E]]))?;
        let bid = Draft::data(stage.app.ns, &stage.bidder, "cut");
        cut_a_tail(&mut stage, bid)?;
        stage.run_for(ms(1_000))?;
        let absent = [C, D, E].into_iter().find(|node| stage.leader(root()) != Some(*node));
        stage.kill(absent.expect("only one leads"));
        expect(saves_within(&mut stage, B, ms(1_000))?, "B keeps up")?;
        stage.release(B);
        stage.end()
    });
}

#[test]
fn clients_that_share_a_list_spread_over_it() {
    const SPREAD: &str = "no node has nearly all of them";
    needs("clients-spread-over-their-list", SPREAD, || {
        let mut stage = Stage::new()?;
        let users = Vec::from_iter((0..60).map(|_| stage.user(&[D, E, F], false)));
        stage.run_for(ms(100))?;
        for lost in [D, E, F] {
            stage.kill(lost);
            stage.run_for(ms(500))?;
            stage.start(lost);
            stage.run_for(ms(3_000))?;
            let requests = |stage: &Stage| [D, E, F].map(|node| counters(stage, node).requests);
            let before = requests(&stage);
            for user in &users {
                let bid = send_bid(&mut stage, *user, "a price");
                stage.await_outcome(bid)?;
            }
            let taken =
                Vec::from_iter(requests(&stage).into_iter().zip(before).map(|(now, then)| now - then));
            expect(taken.iter().all(|one| 10 * one < 9 * taken.iter().sum::<u64>()), SPREAD)?;
        }
        stage.end()
    });
}

#[test]
fn a_handover_costs_less_than_a_failure() {
    holds(|| {
        [(C, A), (B, A), (A, D)].into_iter().try_for_each(|(leader, heir)| {
            let mut rush = Rush::led_by(leader)?;
            let to = Some(rush.stage.key_of(heir));
            rush.stage.command(leader, keelway_core::Command::Transfer { committee: root(), to });
            let longest @ Longest { writer, reader } = rush.go_on(700)?;
            println!("{longest:?}");
            expect(rush.stage.leader(root()) == Some(heir) && writer.max(reader) <= ms(250), "it is quick")?;
            rush.stage.end()
        })
    });
}

#[test]
fn a_gateway_that_always_has_a_write_out_notices_its_silent_member() {
    const SOON: &str = "every bid is saved within a second";
    needs("gateway.waiting_routes_keep_their_watch", SOON, || {
        let mut stage = Stage::with(busy(plan().near(B, [D])))?;
        stage.slow_down(B, A, ms(30));
        stage.slow_down(C, A, ms(30));
        let (user, mut bids) = (stage.via(D), Vec::new());
        for step in 0..1_200 {
            bids.push(send_bid(&mut stage, user, "a price"));
            stage.run_for(ms(5))?;
            (step == 1_100).then(|| stage.freeze(B));
        }
        stage.run_for(ms(500))?;
        expect(bids.iter().all(|bid| matches!(stage.outcome(*bid), Some(Outcome::Saved(_)))), SOON)?;
        stage.thaw(B);
        stage.end()
    });
}
