//! What a history that a restore has lost leaves outside a committee's log.

use crate::lost_backups::{bids, restore};
use crate::stage::*;
use keelway_core::Command;
use keelway_format::{Change, Handover, Retention, decode};
use keelway_protocol::Outcome;
use keelway_sim::{Failure, Plan, ms};
use keelway_store::memory::Backup;

const READABLE: &str = "every saved entry can be read";

fn back_up_all(stage: &mut Stage) -> Result<Vec<Backup>, Failure> {
    stage.run_for(ms(6_000))?;
    Ok(stage.hosts.iter().map(|host| host.memory.backup()).collect())
}

fn keep(max_age_ms: Option<u64>) -> Change {
    Change::SetRetention(Retention { max_age_ms, max_bytes: None })
}

fn is_whole_through(stage: &mut Stage, node: usize) -> Verdict {
    let (user, app) = (stage.via(node), stage.app.clone());
    expect(stage.floor(user, &app).is_ok_and(|floor| floor == 1), READABLE)
}

#[test]
fn a_member_that_is_killed_as_it_forgets_keeps_no_lost_floor() {
    needs("core.floors_go_with_their_namespace", READABLE, || {
        let mut stage = Stage::new()?;
        let earlier = back_up_all(&mut stage)?;
        stage.change(keep(Some(1_000)))?;
        bids(&mut stage, 10, "lost")?;
        stage.run_for(ms(20_000))?;
        let lost = back_up_all(&mut stage)?;
        restore(&mut stage, &earlier);
        bids(&mut stage, 30, "saved")?;
        stage.make_leader(root(), A)?;
        stage.restore(B, &lost[B]);
        stage.start(B);
        let ns = stage.app.ns;
        stage.demand("B forgets the auction", |world| {
            keelway_store::size(&world.hosts[B].memory.disk(), ns).is_ok_and(|size| size == 0)
        })?;
        stage.checkpoint(B);
        stage.restart(B);
        stage.run_for(ms(10_000))?;
        stage.make_leader(root(), B)?;
        is_whole_through(&mut stage, B)
    });
}

#[test]
fn a_restored_parent_trims_nothing_of_a_child_that_lives_elsewhere() {
    needs("core.trims_follow_the_births", READABLE, || {
        let (mut stage, child) = keelway_marks::without_rule("core.missed_births_are_carved", || {
            let mut stage = Stage::new()?;
            stage.change(keep(Some(60_000)))?;
            bids(&mut stage, 10, "saved")?;
            let (earlier, child) = (back_up_all(&mut stage)?, stage.child());
            stage.change(keep(None))?;
            stage.carve(root(), child)?;
            stage.move_to(child, &[B, D, E])?;
            stage.make_leader(child, D)?;
            stage.run_for(ms(60_000))?;
            stage.tell("the parent has many lost carve-outs to repeat, and this one's turn comes late");
            restore(&mut stage, &earlier);
            stage.run_for(ms(15_000))?;
            Ok::<_, Failure>((stage, child))
        })?;
        stage.restart_with_clocks(0)?;
        stage.run_for(ms(10_000))?;
        stage.make_leader(child, B)?;
        is_whole_through(&mut stage, B)
    });
}

#[test]
fn what_a_leader_said_before_a_restore_lets_in_no_charter_that_it_has_undone() {
    const KEPT: &str = "C keeps its seat";
    needs("core.claims_to_lead_end_with_the_era", KEPT, || {
        let mut stage = Stage::new()?;
        let first = back_up_all(&mut stage)?;
        restore(&mut stage, &first);
        stage.bid(A, "after an earlier restore")?;
        stage.make_leader(root(), A)?;
        let earlier = back_up_all(&mut stage)?;
        stage.tell("C hears from the leader that the committee has moved, but not where");
        stage.isolate(&[C]);
        stage.move_to(root(), &[D, E, F])?;
        stage.take_letters();
        let (user, app) = (stage.via(G), stage.app.clone());
        stage.floor(user, &app)?;
        let chains = stage.take_letters().into_iter().filter(|one| one.kind == "Chain" && one.to == G);
        let chain: Vec<Handover> =
            decode(&chains.max_by_key(|one| one.body.len()).expect("G is told").body).expect("a chain");
        [E, F, G].into_iter().for_each(|node| stage.kill(node));
        stage.hosts[D].withholds = vec!["Chain", "ChainPart", "Generations"];
        [A, B].into_iter().for_each(|node| stage.restore(node, &earlier[node]));
        stage.isolate_instead(&[]);
        stage.say(D, C, "Generations", &(vec![(root(), 2u64)], true));
        stage.run_for(ms(100))?;
        stage.kill(D);
        for node in [A, B] {
            stage.start(node);
            stage.command(node, Command::ConfirmRestore);
        }
        stage.bid(A, "after the restore")?;
        stage.run_for(ms(1_000))?;
        stage.isolate(&[A, B, C]);
        stage.start(G);
        stage.lose_waiting();
        stage.isolate_instead(&[A, B]);
        stage.say(G, C, "Chain", &chain);
        stage.run_for(ms(1_000))?;
        expect(stage.replica(C, root()).is_some(), KEPT)
    });
}

#[test]
#[ignore = "fails: every node learns the undone move from the roster, and looks only for its members"]
fn a_new_node_finds_a_restored_committee_whose_undone_move_the_roster_holds() {
    holds(|| {
        const H: usize = 9;
        let mut stage = Stage::with(Plan::calm(10, &[&[A, B, C]]))?;
        stage.create(A, &stage.roster.clone())?;
        let child = stage.child();
        stage.carve(root(), child)?;
        stage.move_to(child, &[D, E, F])?;
        stage.run_for(ms(30_000))?;
        let earlier = back_up_all(&mut stage)?;
        stage.move_to(child, &[G, 7, 8])?;
        stage.run_for(ms(30_000))?;
        [G, 7, 8].into_iter().for_each(|node| stage.wipe(node));
        stage.isolate(&[D, E, F]);
        [D, E, F].into_iter().for_each(|node| stage.restore(node, &earlier[node]));
        stage.lose_waiting();
        for node in [D, E, F] {
            stage.start(node);
            stage.command(node, Command::ConfirmRestore);
        }
        expect(stage.bid(D, "after the restore")? == 3, "the restored members serve")?;
        stage.isolate_instead(&[]);
        stage.wipe(H);
        stage.start(H);
        stage.run_for(ms(30_000))?;
        expect(stage.try_bid(D, "through a member")? == Outcome::Saved(4), "they keep their seats")?;
        expect(stage.try_bid(H, "through the new node")? == Outcome::Saved(5), "the new node finds them")
    });
}
