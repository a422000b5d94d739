//! Repairs and moves that would never end, though a spare is at hand.

use crate::full::{RESERVE, leave_free};
use crate::repair::{DEAD_AFTER, stage};
use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_format::{Change, NodeInfo, Placement, Prefix};
use keelway_roster::Record;
use keelway_sim::{Plan, ms};

const REPLACED: &str = "the members that it should have";

#[test]
fn a_dead_member_is_replaced_while_the_lead_keeps_moving() {
    needs("core.silence_outlasts_a_term", REPLACED, || {
        let mut stage = stage(plan())?;
        stage.kill(C);
        for leader in [B, A, B, A] {
            stage.run_for(DEAD_AFTER * 3 / 5)?;
            stage.make_leader(root(), leader)?;
        }
        expect(!stage.members(root()).contains(&C), REPLACED)?;
        stage.end()
    });
}

#[test]
fn a_newcomer_whose_disk_fills_gives_way_to_another() {
    needs("core.full_newcomers_give_way", REPLACED, || {
        let mut plan = Plan::calm(5, &[&[A, B, C]]);
        (plan.tuning.reserve_bytes, plan.tuning.retain_every) = (RESERVE, ms(100));
        let mut stage = stage(plan)?;
        stage.kill(C);
        stage
            .demand("a newcomer", |world| world.replica(A, root()).is_some_and(|a| !a.learners.is_empty()))?;
        let learner =
            stage.replica(A, root()).and_then(|a| stage.node_with(a.learners[0])).expect("it is a node");
        leave_free(&mut stage, learner, RESERVE / 4);
        stage.restart(learner);
        stage.await_members(root(), |members| members.len() == 3 && !members.contains(&C))?;
        stage.end()
    });
}

#[test]
fn a_latecomer_with_a_new_disk_reads_the_roster_through_its_peers() {
    needs("core.peers_show_a_node_its_listing", STUCK, || {
        let mut stage = stage(Plan { latecomers: vec![D], ..Plan::calm(4, &[&[A, B, C]]) })?;
        stage.join(D, A)?;
        stage.move_to(root(), &[A, B, D])?;
        stage.kill(C);
        stage.wipe(D);
        stage.start(D);
        stage.insist("D's seat", |world| world.replica(D, root()).is_some_and(|d| !d.gated))?;
        stage.end()
    });
}

#[test]
fn a_learner_is_dismissed_only_once_its_removal_has_committed() {
    const SEATED: &str = "the learner keeps its seat";
    needs("core.dismissals_wait_for_the_commit", SEATED, || {
        let mut stage = Stage::new()?;
        let [to_d, back] = [D, C].map(|third| [A, B, third].map(|node| stage.key_of(node)).to_vec());
        stage.hold(D, Lane::Read);
        stage.command(A, Command::Move { committee: root(), nodes: to_d });
        stage.run_for(ms(200))?;
        stage.tell("the move is called off, and the new list of learners reaches nobody");
        let is_shorter =
            |entry: &keelway_raft::Entry<_>| entry.config.as_ref().is_some_and(|new| new.learners.is_empty());
        stage.cut_before(move |heard| heard.entries().iter().any(is_shorter));
        stage.command(A, Command::Move { committee: root(), nodes: back });
        stage.run_for(ms(50))?;
        stage.kill(A);
        expect(stage.replica(D, root()).is_some(), SEATED)?;
        stage.isolate_instead(&[]);
        stage.release(D);
        stage.start(A);
        stage.move_to(root(), &[A, B, D])?;
        stage.end()
    });
}

#[test]
fn a_node_that_leads_many_committees_repairs_the_last_of_them() {
    needs("core.reviews_wait_for_their_answers", REPLACED, || {
        let mut stage = Stage::with(Plan::calm(5, &[&[A, B, C]]))?;
        let mut apps = Vec::from_iter((0..300).map(|_| stage.app_under(root())));
        apps.sort_by_key(|app| app.ns);
        let last = apps.pop().expect("there are many");
        stage.create(A, &last)?;
        stage.open_roster(A)?;
        for app in apps.iter().chain([&last]) {
            stage.command(A, Command::Carve { prefix: Prefix::whole(app.ns) });
            stage.run_for(ms(20))?;
        }
        stage.run_for(ms(30_000))?;
        let (user, five) = (stage.via(A), Placement { members: Some(5), ..Placement::default() });
        stage.save(user, last.ns, &last.owner, keelway_format::Action::change(Change::SetPlacement(five)))?;
        stage.await_members(Prefix::whole(last.ns), |members| members.len() == 5)
    });
}

#[test]
fn nodes_that_are_listed_and_never_run_split_no_committee() {
    const WHOLE: &str = "the committee stays whole";
    needs("core.only_running_nodes_count", WHOLE, || {
        let mut plan = Plan::calm(3, &[&[A, B, C]]);
        plan.tuning.repair.balance = true;
        let mut stage = stage(plan)?;
        let (user, roster, operator) = (stage.via(A), stage.roster.ns, stage.operator_keys[A].clone());
        for nth in 0..8 {
            let card = NodeInfo {
                key: stage.new_key().public(),
                name: format!("ghost{nth}"),
                ..stage.cards[A].clone()
            };
            stage.save(user, roster, &operator, Record::Node(Box::new(card)).action())?;
        }
        stage.run_for(ms(20_000))?;
        expect(stage.status(A).is_some_and(|a| a.replicas.len() == 1), WHOLE)?;
        stage.end()
    });
}
