//! A survivor that has yet to apply what it knows to be committed.

use super::*;
use keelway_core::{Command as Order, Lane};

const ALL: [&str; 3] = ["first", "second", "third"];

/// The power fails a second after two more bids, and before the next checkpoint.
fn crashed() -> Result<Stage, Failure> {
    let mut stage = staged(two_committees(7), right())?;
    ALL[1..].iter().try_for_each(|text| stage.bid(A, text).map(drop))?;
    stage.run_for(ms(1_000))?;
    [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
    Ok(stage)
}

impl Stage {
    /// Starts a node that can check no batch, and stops it after a checkpoint.
    fn start_and_stop_in_mid_replay(&mut self, node: usize) -> Verdict {
        self.hold(node, Lane::Cpu);
        self.start(node);
        self.run_for(ms(2_000))?;
        self.command(node, Order::Checkpoint);
        self.demand("a checkpoint", |world| world.status(node).is_some_and(|status| !status.syncing))?;
        expect(self.held(node, self.app.ns).0 == 3, "the replay has not ended")?;
        self.cut_power(node);
        self.release(node);
        Ok(())
    }
}

#[test]
fn a_stop_during_a_replay_forgets_no_commit() {
    needs("core.commits_outlast_checkpoints", WRONG_LOG, || {
        let mut stage = crashed()?;
        (0..2).try_for_each(|_| stage.start_and_stop_in_mid_replay(B))?;
        stage.start(B);
        stage.run_for(ms(3_000))?;
        stage.recover()?;
        stage.end_with_seed(1, G, &ALL)
    });
}

#[test]
fn a_killed_nodes_backup_holds_all_that_it_knew_to_be_committed() {
    needs("core.unapplied_entries_count", WRONG_LOG, || {
        let mut stage = crashed()?;
        let backups = stage.backups(&[B])?;
        stage.recover_with(PlanInputs { backups, ..Default::default() })?;
        stage.end_in(1, G, &ALL)
    });
}

#[test]
fn that_backup_still_fits_once_the_node_has_started() {
    needs("core.unapplied_entries_count", "no backup holds", || {
        let mut stage = crashed()?;
        let backups = stage.backups(&[B])?;
        stage.start(B);
        stage.run_for(ms(3_000))?;
        stage
            .world
            .plan_recovery(PlanInputs { backups, ..Default::default() })?
            .map(drop)
            .map_err(tool_failed)
    });
}

#[test]
fn a_node_that_meets_the_decree_during_its_replay_archives_all_as_a_backup() {
    needs("core.unapplied_entries_count", "are archived", || {
        let mut stage = crashed()?;
        stage.recover()?;
        stage.start_and_stop_in_mid_replay(B)?;
        stage.start(B);
        expect(stage.replica(B, left()).is_none(), "it holds the decree")?;
        stage.run_for(ms(30_000))?;
        expect(stage.has_archived(B, "third"), "the lost bids are archived")?;
        let left = stage.take_backup(B)?.bytes;
        expect(!left.windows(5).any(|bytes| bytes == b"third"), "and then forgotten")
    });
}

/// A's power fails. The auction moves on, with its committee or as a new child, and its members lose their disks.
/// A starts, and is slow to replay.
fn former_member_holds_the_last_copy(is_carved: bool) -> Verdict {
    let mut stage = staged(two_committees(9), right())?;
    ALL[1..].iter().try_for_each(|text| stage.bid(A, text).map(drop))?;
    stage.run_for(ms(1_000))?;
    stage.cut_power(A);
    if is_carved {
        stage.carve_auction()?;
    }
    let committee = if is_carved { stage.child() } else { left() };
    stage.move_to(committee, &[G, H, I])?;
    stage.run_for(ms(30_000))?;
    stage.renew(&[G, H, I])?;
    stage.hold(A, Lane::Cpu);
    stage.start(A);
    stage.run_for(ms(15_000))?;
    stage.release(A);
    stage.run_for(ms(60_000))?;
    expect(stage.replica(A, committee).is_none(), "A has given up its seat")?;
    stage.restart(A);
    stage.run_for(ms(60_000))?;
    stage.recover()?;
    stage.end_in(1, G, &ALL)
}

#[test]
fn a_member_that_was_replaced_while_away_keeps_its_copy_until_its_successors_serve() {
    for is_carved in [false, true] {
        needs("core.former_members_await_proof", "", || former_member_holds_the_last_copy(is_carved));
    }
}

#[test]
fn leaving_the_parent_too_takes_nothing_of_the_childs_last_copy() {
    let script = |had_a_seat: bool, pause| {
        let mut stage = staged(two_committees(9), right())?;
        if !had_a_seat {
            stage.cut_power(A);
        }
        stage.carve_auction()?;
        stage.settle()?;
        stage.cut_power(A);
        stage.move_auction(&[G, H, I])?;
        stage.run_for(ms(30_000))?;
        stage.renew(&[G, H, I])?;
        stage.start(A);
        stage.run_for(pause)?;
        stage.move_to(left(), &[B, C, D])?;
        stage.run_for(ms(90_000))?;
        expect(stage.held(A, stage.app.ns).0 == 3, "A keeps the auction")
    };
    holds(|| script(false, ms(2_000)));
    for had_a_seat in [true, false] {
        needs("core.former_members_await_proof", "keeps the auction", || script(had_a_seat, ms(30_000)));
    }
}

#[test]
fn it_ends_its_replay_before_it_gives_up_its_seat() {
    needs("core.former_members_end_their_replay", WRONG_LOG, || former_member_holds_the_last_copy(false));
}

#[test]
fn a_member_that_misses_only_the_end_of_a_move_keeps_its_copy_too() {
    let script = |is_paused: bool| {
        let mut stage = staged(two_committees(9), right())?;
        ALL[1..].iter().try_for_each(|text| stage.bid(A, text).map(drop))?;
        stage.make_leader(left(), B)?;
        let nodes = Vec::from([G, H, I].map(|node| stage.key_of(node)));
        stage.command_leader(left(), Order::Move { committee: left(), nodes });
        stage.demand("the move's first step", |world| {
            world.replica(A, left()).is_some_and(|replica| !replica.outgoing.is_empty())
        })?;
        match is_paused {
            true => stage.pause(A),
            false => stage.isolate(&[A]),
        }
        stage.run_for(ms(30_000))?;
        expect(stage.held(B, stage.app.ns).0 == 0, "B has forgotten the auction")?;
        stage.renew(&[G, H, I])?;
        stage.thaw(A);
        stage.mend();
        stage.run_for(ms(90_000))?;
        expect(stage.replica(A, left()).is_none(), "A has given up its seat")?;
        expect(stage.held(A, stage.app.ns).0 == 5, "A keeps the auction")
    };
    for is_paused in [true, false] {
        needs("core.former_members_await_proof", "keeps the auction", || script(is_paused));
    }
}

#[test]
fn a_stopped_folders_backup_proves_what_its_latest_members_have_certified() {
    const EXPORTS: &str = "the export reaches the last bid";
    needs("core.backups_take_the_journals_handovers", EXPORTS, || {
        let mut stage = staged(two_committees(7), right())?;
        stage.wipe(C);
        stage.start(C);
        let rejoined = |world: &World| world.replica(B, left()).is_some_and(|one| one.generation == 2);
        stage.demand("C has a seat on its new disk", rejoined)?;
        stage.run_for(ms(300))?;
        let (last, ns) = (stage.bid(A, "second")?, stage.app.ns);
        stage.run_for(ms(700))?;
        stage.cut_power(B);
        let file = std::io::Cursor::new(crate::stored_heads::stopped_backup(&stage, B));
        let exported = keelway_recover::backup::export(stage.network(), file, ns, Vec::new());
        expect(exported.is_ok_and(|exported| exported.last == last), EXPORTS)
    });
}
