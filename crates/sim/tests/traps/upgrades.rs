//! Two releases side by side, and the raising of versions.

use crate::repair::stage;
use crate::stage::*;
use keelway_core::{Command, Lane, TEST_VERSION as NEW};
use keelway_format::Prefix;
use keelway_protocol::Draft;
use keelway_roster::{FIRST_VERSION as OLD, NetworkVersion, Record, Version};
use keelway_sim::{Failure, Plan, World, ms};

const SPOKEN: &str = "no node holds a committee at a version that it does not speak";

fn version(world: &World, node: usize, committee: Prefix) -> Option<Version> {
    world.replica(node, committee).map(|seat| seat.version)
}

impl Stage {
    fn install_on(&mut self, nodes: &[usize], version: Version) -> Verdict {
        nodes.iter().try_for_each(|node| {
            self.install(*node, version);
            self.bid(*node, "after an installation").map(drop)
        })
    }

    fn allow(&mut self) {
        let user = self.via(A);
        self.post_version(user, OLD);
    }

    fn await_raise(&mut self, committee: Prefix, nodes: &[usize]) -> Verdict {
        self.insist("the raise", |world| {
            nodes.iter().all(|node| version(world, *node, committee) == Some(NEW))
        })
    }

    fn order_move(&mut self, nodes: [usize; 3]) -> bool {
        let nodes = nodes.map(|node| self.key_of(node)).to_vec();
        self.command_leader(root(), Command::Move { committee: root(), nodes })
    }

    fn speaks(&self, node: usize) -> Option<Version> {
        self.status(node).map(|status| status.version)
    }
}

/// A, B and C run the new release, and A leads.
fn rolled() -> Result<Stage, Failure> {
    let mut stage = stage(plan())?;
    stage.install_on(&[A, B, C], NEW)?;
    stage.make_leader(root(), A)?;
    Ok(stage)
}

fn raised() -> Result<Stage, Failure> {
    let mut stage = rolled()?;
    stage.allow();
    stage.await_raise(root(), &[A, B, C])?;
    Ok(stage)
}

#[test]
fn nodes_can_go_back_until_the_stewards_raise_the_version_and_not_after() {
    holds(|| {
        let mut stage = rolled()?;
        stage.tell("an operator's word raises nothing");
        let (user, word) = (stage.via(A), Record::Version(NetworkVersion { required: NEW, allowed: NEW }));
        let draft = Draft::new(stage.roster.ns, &stage.operator_keys[A], word.action());
        let posted = stage.send(user, draft, ms(5_000));
        expect(matches!(stage.await_outcome(posted)?, keelway_protocol::Outcome::Saved(_)), "it is saved")?;
        stage.run_for(ms(5_000))?;
        stage.install_on(&[A, B, C], OLD)?;
        expect([A, B, C].map(|node| stage.speaks(node)) == [Some(OLD); 3], "all go back")?;

        stage.install_on(&[A, B, C, D, E, F], NEW)?;
        stage.post_version(user, NEW);
        stage.await_raise(root(), &[A, B, C])?;
        stage.tell("a node that refuses to run is given the new release");
        stage.insist("G stops", |world| world.status(G).is_some_and(|g| g.version == NEW))?;
        stage.command(B, Command::Checkpoint);
        stage.run_for(ms(3_000))?;
        stage.install_on(&[A, B, F], OLD)?;
        expect([A, B, F].map(|node| stage.speaks(node)) == [Some(NEW); 3], "none goes back")?;
        stage.end()
    });
}

#[test]
fn a_slow_operator_holds_back_only_its_own_committees() {
    const WAITS: &str = "its committee waits";
    needs("core.raises_wait_for_all", WAITS, || {
        let mut stage = stage(Plan::calm(4, &[&[A, B, C], &[A, B, D]]))?;
        let [quick, slow] = [0, 1].map(|at| Prefix::nth(at, 1));
        stage.install_on(&[A, B, C], NEW)?;
        stage.make_leader(slow, A)?;
        stage.allow();
        stage.await_raise(quick, &[A, B, C])?;
        stage.run_for(ms(10_000))?;
        expect(version(&stage, A, slow) == Some(OLD), WAITS)?;
        stage.bid(D, "through an old gateway to a raised committee")?;
        stage.install(D, NEW);
        stage.await_raise(slow, &[A, B, D])?;
        stage.end()
    });
}

#[test]
fn a_member_that_goes_back_after_a_power_cut_is_never_in_a_raised_committee() {
    for (rule, is_held) in
        [("core.data_versions_are_flushed_first", true), ("core.data_versions_are_journalled", false)]
    {
        needs(rule, SPOKEN, || {
            let mut stage = rolled()?;
            if is_held {
                stage.hold(C, Lane::Journal);
            }
            stage.allow();
            stage.run_until(ms(4_000), |world| version(world, A, root()) == Some(NEW))?;
            stage.cut_power(C);
            stage.release(C);
            stage.install(C, OLD);
            stage.start(C);
            expect(stage.speaks(C) >= version(&stage, A, root()), SPOKEN)?;
            stage.end()
        });
    }
}

#[test]
fn a_raise_waits_for_a_move_to_an_old_release() {
    needs("core.raises_wait_for_moves", SPOKEN, || {
        let mut stage = rolled()?;
        stage.hosts[C].withholds.push("Report");
        stage.allow();
        stage.run_for(ms(2_000))?;
        stage.tell("the move comes just after the last member's report");
        stage.hosts[C].withholds.clear();
        while !stage.take_letters().iter().any(|one| (one.from, one.to, one.kind) == (C, A, "Report")) {
            stage.run_for(ms(1))?;
        }
        stage.run_for(ms(5))?;
        expect(stage.order_move([A, B, D]), "the move is taken")?;
        stage.run_for(ms(500))?;
        expect(version(&stage, A, root()) == Some(OLD), SPOKEN)?;
        stage.await_members(root(), |members| members == [A, B, D])?;
        stage.end()
    });
}

#[test]
fn a_raised_committee_and_its_children_seat_only_nodes_that_speak_their_version() {
    const REFUSED: &str = "the move is refused";
    needs("core.old_releases_get_no_seat", REFUSED, || {
        let mut stage = raised()?;
        for _ in 0..2 {
            expect(!stage.order_move([A, B, D]), REFUSED)?;
            stage.run_for(ms(500))?;
        }
        let child = stage.child();
        stage.kill(C);
        stage.carve(root(), child)?;
        expect(version(&stage, A, child) == Some(NEW), "a child has its parent's version")?;
        stage.install(F, NEW);
        for committee in [root(), child] {
            stage.await_members(committee, |members| members == [A, B, F])?;
            stage.await_raise(committee, &[F])?;
        }
        stage.end()
    });
}

#[test]
fn a_member_that_is_put_back_with_an_old_disk_and_release_misreads_nothing_and_is_replaced() {
    let script = |log_window_bytes| {
        let mut plan = plan();
        plan.tuning.log_window_bytes = log_window_bytes;
        let mut stage = stage(plan)?;
        stage.install_on(&[A, B, C], NEW)?;
        stage.make_leader(root(), A)?;
        let image = stage.hosts[C].memory.backup();
        stage.tell("C acknowledges nothing, so the leader keeps the raise in its log if it has room");
        stage.hosts[C].withholds.push("Raft");
        stage.allow();
        stage.await_raise(root(), &[A, B])?;
        stage.bid(A, "of the new version")?;
        stage.has_faulty_build = true;
        stage.cut_power(C);
        stage.hosts[C].withholds.clear();
        stage.restore_image(C, &image);
        stage.install(C, OLD);
        stage.start(C);
        for _ in 0..10 {
            stage.bid(A, "without C")?;
            stage.run_for(ms(500))?;
            expect(version(&stage, C, root()) == Some(OLD), SPOKEN)?;
        }
        stage.install(D, NEW);
        stage.await_members(root(), |members| members == [A, B, D])?;
        stage.end()
    };
    needs("core.old_releases_stop_at_a_raise", SPOKEN, || script(1 << 20));
    needs("core.old_releases_take_no_offer", SPOKEN, || script(0));
    needs("core.old_releases_give_way", "the committee reaches", || script(1 << 20));
}
