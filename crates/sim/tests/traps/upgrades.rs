//! Two releases side by side, and the raising of the network's version.

use crate::repair::stage;
use crate::stage::*;
use keelway_core::Command;
use keelway_protocol::{Draft, Outcome};
use keelway_roster::Record;
use keelway_roster::version::{FIRST, LATEST as NEW, Version};
use keelway_sim::{Failure, Plan, World, ms};

pub const OLD: Version = NEW - 1;

fn speaks(world: &World, node: usize) -> Option<Version> {
    world.status(node).map(|status| status.version)
}

pub fn knows_raise(world: &World, node: usize) -> bool {
    world.status(node).is_some_and(|status| status.network_version == world.plan.tuning.version)
}

impl Stage {
    fn install_on(&mut self, nodes: &[usize], version: Version) -> Verdict {
        nodes.iter().try_for_each(|node| {
            self.install(*node, version);
            self.bid(*node, "after an installation").map(drop)
        })
    }

    pub fn raise(&mut self, via: usize) -> Verdict {
        let user = self.via(via);
        let raise = self.post_raise(user);
        expect(matches!(self.await_outcome(raise)?, Outcome::Saved(_)), "the raise is saved")
    }
}

/// The network was founded by the older release, which only G still runs.
pub fn rolled() -> Result<Stage, Failure> {
    stage(Plan { old_nodes: vec![G], ..plan() })
}

#[test]
fn a_new_network_starts_at_the_latest_version() {
    holds(|| {
        let stage = Stage::new()?;
        expect(stage.nodes().all(|node| knows_raise(&stage, node)), "no feature starts switched off")
    });
}

#[test]
fn joined_messages_wait_for_the_raise() {
    needs("core.joined_messages_wait_for_the_version", "the older release", || {
        let mut stage = rolled()?;
        let joins = |stage: &mut Stage| {
            stage.take_letters();
            stage.bid(A, "alone")?;
            stage.run_for(ms(1_000))?;
            let letters = stage.take_letters();
            Ok::<_, Failure>(["Acked", "Committed"].map(|kind| letters.iter().any(|one| one.kind == kind)))
        };
        expect(joins(&mut stage)? == [false; 2], "the older release can read every message")?;
        stage.install_on(&[G], NEW)?;
        stage.raise(A)?;
        stage.run_for(ms(15_000))?;
        expect(joins(&mut stage)? == [true; 2], "both kinds are used after the raise")?;
        stage.end()
    });
}

#[test]
fn nodes_can_go_back_until_the_stewards_raise_the_version() {
    holds(|| {
        let mut stage = rolled()?;
        stage.tell("an operator's word raises nothing");
        let (user, word) = (stage.via(A), Record::Version(NEW).action());
        let (roster, operator) = (stage.roster.ns, stage.operator_keys[A].clone());
        let posted = stage.send(user, Draft::new(roster, &operator, word), ms(5_000));
        expect(matches!(stage.await_outcome(posted)?, Outcome::Saved(_)), "it is saved")?;
        stage.run_for(ms(15_000))?;
        for version in [OLD, NEW] {
            stage.install_on(&[A, B, C], version)?;
            expect([A, B, C].map(|node| speaks(&stage, node)) == [Some(version); 3], "all start")?;
        }
        stage.end()
    });
}

#[test]
fn an_older_release_refuses_raised_data_by_its_journal_or_its_index() {
    const REFUSED: &str = "the older release does not open the data";
    for has_checkpoint in [false, true] {
        let script = || {
            let mut stage = rolled()?;
            stage.raise(A)?;
            stage.demand("B hears of it", |world| knows_raise(world, B))?;
            if has_checkpoint {
                stage.command(B, Command::Checkpoint);
            }
            stage.run_for(ms(500))?;
            stage.cut_power(B);
            stage.install(B, OLD);
            stage.start(B);
            expect(!stage.is_running(B), REFUSED)?;
            stage.demand("the later one does", |world| speaks(world, B) == Some(NEW))?;
            stage.end()
        };
        // Its copy of the roster would stop it too, but only after it had read data that it may not understand.
        keelway_marks::without_rule("core.old_releases_stop", || {
            needs("core.old_releases_refuse_raised_data", REFUSED, script)
        });
    }
}

#[test]
fn a_node_that_is_left_behind_stops_and_keeps_its_seats_once_it_is_upgraded() {
    const STOPS: &str = "C stops, and is given the later release";
    needs("core.old_releases_stop", STOPS, || {
        let mut stage = rolled()?;
        stage.install_on(&[C], OLD)?;
        stage.raise(A)?;
        stage.run_for(ms(3_000))?;
        expect(speaks(&stage, C) == Some(NEW) && knows_raise(&stage, C), STOPS)?;
        stage.kill(B);
        stage.bid(A, "with the signature of C")?;
        stage.end()
    });
}

#[test]
fn a_node_whose_former_release_skipped_the_raise_reads_the_roster_again() {
    const KNOWS: &str = "C comes to know of the raise";
    needs("core.misread_rosters_are_read_again", KNOWS, || {
        let mut from_the_first = Plan { old_nodes: vec![G], ..plan() };
        from_the_first.tuning.version = FIRST + 1;
        let mut stage = stage(from_the_first)?;
        stage.tell("C runs a release before 0.6.0, which skips the records that it does not know");
        stage.hosts[C].lacks = Some("roster.raises_are_read");
        stage.raise(A)?;
        stage.run_for(ms(15_000))?;
        stage.kill(C);
        stage.hosts[C].lacks = None;
        stage.start(C);
        expect(!knows_raise(&stage, C), "its stored copy lacks the raise")?;
        stage.run_for(ms(30_000))?;
        expect(knows_raise(&stage, C), KNOWS)?;
        stage.end()
    });
}
