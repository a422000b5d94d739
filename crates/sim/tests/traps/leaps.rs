//! Logs that went on from a restore under 0.4.0, whose next election leapt to a very high term.

use crate::stage::*;
use keelway_core::Command;
use keelway_format::{Member, encode};
use keelway_sim::ms;
use keelway_store::memory::Backup;

fn back_up(stage: &mut Stage) -> Result<Vec<Backup>, keelway_sim::Failure> {
    stage.run_for(ms(6_000))?;
    Ok(stage.hosts.iter().map(|host| host.memory.backup()).collect())
}

/// Does to `nodes` what a confirmed restore did. A and B are among them.
fn restore_with_a_leap(stage: &mut Stage, nodes: &[usize], backups: &[Backup]) -> Verdict {
    stage.run_for(ms(6_000))?;
    stage.nodes().for_each(|node| stage.kill(node));
    nodes.iter().for_each(|node| stage.restore_image(*node, &backups[*node]));
    stage.lose_waiting();
    nodes.iter().for_each(|node| stage.start(*node));
    let leap = encode(&keelway_raft::Message::<Member>::Stale { term: 1 << 36 });
    for (from, to) in [(A, B), (B, A)] {
        let envelope = (root(), stage.member(from), stage.member(to));
        stage.forge((from, to), envelope, "Raft", &leap);
        stage.command(to, Command::Vouch);
    }
    stage.insist("an election", |world| world.leader(root()).is_some())?;
    stage.run_for(ms(1_000))
}

#[test]
fn a_move_from_before_the_leap_unseats_nobody() {
    const SEATED: &str = "C keeps its seat";
    needs("core.handovers_from_before_a_leap_are_ignored", SEATED, || {
        let mut stage = Stage::new()?;
        let backups = back_up(&mut stage)?;
        stage.move_to(root(), &[D, E, F])?;
        restore_with_a_leap(&mut stage, &[A, B, C], &backups)?;
        stage.start(D);
        stage.run_for(ms(15_000))?;
        expect(stage.replica(C, root()).is_some(), SEATED)?;
        stage.bid(A, "after the restore").map(drop)
    });
}

#[test]
fn a_member_that_missed_the_leap_adds_nothing_to_its_lost_entries() {
    const APART: &str = "C takes nothing from its leader";
    needs_beside("core.lists_have_roots", "core.missed_leaps_need_a_new_disk", APART, || {
        let mut stage = Stage::new()?;
        let backups = back_up(&mut stage)?;
        stage.change(keelway_format::Change::SetPublic(true))?;
        restore_with_a_leap(&mut stage, &[A, B], &backups)?;
        // Its receipt would be a second one for that number, so nobody waits for it.
        let bid = stage.signed_bid("after the restore", 30_000);
        stage.plant(A, &bid);
        stage.run_for(ms(6_000))?;
        [A, B].into_iter().for_each(|node| stage.restart(node));
        stage.start(C);
        let applied = |stage: &Stage| stage.replica(C, root()).map(|one| (one.applied, one.catching_up));
        let before = applied(&stage);
        stage.run_for(ms(15_000))?;
        expect(applied(&stage) == before, APART)
    });
}
