//! Traps 27 to 33: carve-outs, moves, idleness and catch-up.

use crate::stage::*;
use keelway_core::{Command, Lane};
use keelway_format::{Action, Body, Change, Prefix, WriteId};
use keelway_protocol::{Answer, Draft, Outcome, Question};
use keelway_sim::{Party, Plan, ms};

/// A member that lags at all must catch up by namespace.
fn no_log_window() -> Plan {
    let mut plan = plan();
    plan.tuning.log_window_bytes = 0;
    plan
}

#[test]
fn many_births_after_many_moves_fit_their_messages() {
    needs("core.ops_are_bounded", "over the limit", || {
        let mut stage = Stage::new()?;
        for third in [D, C].into_iter().cycle().take(80) {
            stage.move_to(root(), &[A, B, third])?;
        }
        let children = (0..128).map(|n| Prefix::nth(n, 8));
        for prefix in children.clone() {
            stage.command_leader(root(), Command::Carve { prefix });
        }
        for child in children {
            stage.insist("a birth", |world| world.leader(child).is_some())?;
        }
        stage.end()
    });
}

#[test]
fn trap_27_a_member_that_catches_up_past_a_carve_out_makes_the_child_whole() {
    needs_beside("core.children_are_certified", "core.catch_up_carries_births", STUCK, || {
        let mut stage = Stage::with(no_log_window())?;
        let child = stage.child();
        stage.tell("C misses a bid and the carve-out, and B is too slow to make the child");
        stage.isolate(&[C]);
        stage.bid(A, "before the carve-out")?;
        stage.hold(B, Lane::Index);
        stage.command(A, Command::Carve { prefix: child });
        stage.run_for(ms(500))?;
        stage.tell("C catches up with the parent, and the child has no majority without it");
        stage.isolate_instead(&[]);
        stage.bid(A, "after the carve-out")?;
        stage.end()
    });
}

#[test]
fn trap_27_a_node_that_has_the_child_does_not_put_the_parents_state_over_it() {
    holds(|| {
        let mut stage = Stage::new()?;
        let child = stage.child();
        stage.carve(root(), child)?;
        stage.tell("D and E join the child, which goes on without A and B, and then they join the parent");
        stage.move_to(child, &[C, D, E])?;
        stage.bid(D, "newer than the parent's state")?;
        stage.move_to(root(), &[A, D, E])?;
        stage.restart(D);
        stage.make_leader(child, D)?;
        expect(stage.bid(D, "next")? == 4, "the numbers go on")?;
        stage.end()
    });
}

#[test]
fn trap_28_the_parent_numbers_nothing_after_a_carve_out() {
    needs("core.carve_at_tip", LOST, || {
        let mut stage = Stage::new()?;
        let child = stage.child();
        stage.tell("a bid queues behind a carve-out that is not committed");
        [B, C].into_iter().for_each(|node| stage.hold(node, Lane::Journal));
        stage.command(A, Command::Carve { prefix: child });
        stage.run_for(ms(5))?;
        let (user, bid) = (stage.via(A), stage.signed_bid("queued", 30_000));
        let bid = stage.submit(user, &bid, ms(10_000));
        stage.run_for(ms(50))?;
        [B, C].into_iter().for_each(|node| stage.release(node));
        stage.await_outcome(bid)?;
        let receipt = stage.written(bid).and_then(|written| written.receipt.as_ref());
        let numbered_by = receipt.map(|receipt| receipt.certified().certificate.statement.committee);
        stage.tell("the child moves away, and a gateway that never heard of it sends the parent a bid");
        stage.isolate(&[G]);
        stage.move_to(child, &[D, E, F])?;
        stage.isolate_instead(&[D, E, F]);
        stage.try_bid(G, "to the parent")?;
        stage.bid(D, "to the child")?;
        stage.end()?;
        expect(numbered_by == Some(child), "the child numbers the queued bid")
    });
}

#[test]
fn trap_29_members_that_have_left_do_not_revive_the_committee() {
    let script = |pause| {
        let mut stage = Stage::new()?;
        stage.tell("the committee moves wholly, and its former members drop their replicas");
        stage.isolate(&[G]);
        stage.move_to(root(), &[D, E, F])?;
        stage.run_for(ms(1_000))?;
        stage.isolate_instead(&[D, E, F]);
        stage.tell("they restart, the founding policy still names them, and G knows no better");
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        stage.run_for(pause)?;
        let (user, app) = (stage.via(G), stage.app.clone());
        for action in [app.creation(), Action::data("to the old members")] {
            let write = stage.send(user, Draft::new(app.ns, &app.owner, action), ms(5_000));
            stage.await_outcome(write)?;
        }
        stage.bid(D, "to the new members")?;
        [A, B, C].into_iter().for_each(|node| stage.wipe(node));
        stage.end()
    };
    holds(|| script(ms(0)));
    // Asked before they have a leader, they would tell G of the move even without the rule.
    holds(|| script(ms(100)));
    let unasking = || keelway_marks::without_rule("core.starts_ask_for_decrees", || script(ms(100)));
    unannounced(|| needs_beside("core.known_charters_end_seats", "core.tombstones", LOST, unasking));
}

#[test]
fn trap_30_followers_elect_when_a_live_leader_has_stepped_down() {
    needs("raft.former_leader_says_so", STUCK, || {
        let mut stage = Stage::new()?;
        stage.tell("the followers' flushes hang until A steps down. It still answers their pings");
        [B, C].into_iter().for_each(|node| stage.hold(node, Lane::Journal));
        let bid = stage.signed_bid("held up", 30_000);
        stage.plant(A, &bid);
        stage.demand("A steps down", |world| world.leader(root()).is_none())?;
        [B, C].into_iter().for_each(|node| stage.release(node));
        stage.demand("an election that no request prompts", |world| world.leader(root()).is_some())?;
        stage.bid(D, "afterwards")?;
        stage.end()
    });
}

/// The auction's committee moves wholly, unknown to G. Then its first members die, and the roster with them.
fn no_hint_is_left(is_carved: bool, give_up_ms: u64) -> Verdict {
    let mut plan = Plan::calm(7, &[&[A, B, C], &[A, B, C]]);
    plan.tuning.give_up = ms(give_up_ms);
    let mut stage = Stage::with(plan)?;
    let mut committee = keelway_format::Prefix::nth(0, 1);
    stage.isolate(&[G]);
    if is_carved {
        let parent = std::mem::replace(&mut committee, stage.child());
        stage.carve(parent, committee)?;
    }
    stage.move_to(committee, &[D, E, F])?;
    [A, B, C].into_iter().for_each(|node| stage.kill(node));
    stage.isolate_instead(&[]);
    stage.tell("G knows only dead members");
    stage.bid(G, "found")?;
    stage.end()
}

#[test]
fn trap_31_a_committee_that_has_moved_wholly_is_found() {
    needs("core.strangers_are_asked", STUCK, || no_hint_is_left(false, 3_000));
}

#[test]
fn trap_31_a_child_is_found_while_its_parent_is_down() {
    needs("core.children_are_sought", STUCK, || no_hint_is_left(true, 3_000));
}

#[test]
fn trap_31_a_search_goes_on_when_its_requests_are_given_up() {
    needs("gateway.searches_outlast_requests", STUCK, || no_hint_is_left(false, 500));
}

#[test]
fn trap_33_catch_up_lists_a_namespace_that_is_not_indexed_yet() {
    needs("core.list_after_index", "every member holds", || {
        let mut plan = no_log_window();
        plan.tuning.index_every = ms(20_000);
        let mut stage = Stage::with(plan)?;
        stage.tell("C misses a new namespace, and catches up before the leader has indexed it");
        stage.isolate(&[C]);
        let apps = [stage.app_under(root()), stage.app.clone()];
        stage.create(A, &apps[0])?;
        stage.run_for(ms(500))?;
        stage.isolate_instead(&[]);
        stage.run_for(ms(1_000))?;
        let held = keelway_store::size(&stage.hosts[C].memory.disk(), apps[0].ns);
        expect(held == Ok(1), "every member holds the new namespace")?;
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn trap_33_a_named_id_outlasts_a_trim_and_a_move() {
    let script = || {
        let mut stage = Stage::new()?;
        let order = |stage: &Stage| {
            let id = WriteId::from_text("order 7", stage.time().plus_ms(1_000));
            Body::new(stage.app.ns, id, Action::data("once")).sign(&stage.bidder)
        };
        let first = order(&stage);
        expect(stage.offer(A, &first)? == Outcome::Saved(3), "the order is saved")?;
        stage.tell("the order is trimmed, and the committee moves to nodes that never held it");
        // The store drops entries in whole tiles of 64.
        for _ in 0..130 {
            stage.bid(A, "later")?;
        }
        stage.change(Change::Trim { floor: 130 })?;
        stage.run_for(ms(10_000))?;
        stage.move_to(root(), &[D, E, F])?;
        let again = order(&stage);
        expect(stage.offer(D, &again)? == Outcome::Saved(3), "the order keeps its number")?;
        stage.end()
    };
    needs("store.remains_keep_named_ids", STUCK, script);
    needs("store.remains_keep_named_ids", "keeps its number", || {
        keelway_marks::without_rule("core.copies_bring_every_id", script)
    });
}

#[test]
fn a_move_that_is_called_off_while_batches_wait_does_not_remove_a_member_first() {
    needs("core.queued_aims_hold_a_move", STUCK, || {
        let mut plan = plan();
        plan.tuning.batches_in_flight = 1;
        let mut stage = Stage::with(plan)?;
        let [to_d, back] = [D, C].map(|third| [A, B, third].map(|node| stage.key_of(node)).to_vec());
        stage.isolate(&[D]);
        stage.command(A, Command::Move { committee: root(), nodes: to_d });
        stage.run_for(ms(50))?;
        stage.tell("a batch loses its signatures, and holds up the word to keep C after all");
        [B, C].into_iter().for_each(|node| stage.cut_one_way(Party::Node(node), Party::Node(A)));
        let bid = stage.signed_bid("never certified", 30_000);
        stage.plant(A, &bid);
        stage.run_for(ms(20))?;
        stage.command(A, Command::Move { committee: root(), nodes: back });
        stage.isolate_instead(&[]);
        stage.run_for(ms(10_000))?;
        [B, D].into_iter().for_each(|node| stage.kill(node));
        stage.bid(A, "on A and C")?;
        stage.end()
    });
}

#[test]
fn a_childs_leader_that_left_the_parent_before_the_birth_was_recorded_learns_of_it() {
    needs("core.births_are_asked_for", STUCK, || {
        let mut stage = Stage::new()?;
        let child = stage.child();
        stage.tell("C makes the child, and hears no more of the parent than that it has been removed");
        stage.command(A, Command::Carve { prefix: child });
        stage.demand("C makes the child", |world| world.replica(C, child).is_some())?;
        stage.isolate(&[C]);
        stage.run_for(ms(50))?;
        stage.move_to(root(), &[A, B, D])?;
        stage.isolate_instead(&[]);
        stage.run_for(ms(1_000))?;
        stage.make_leader(child, C)?;
        stage.bid(A, "under C")?;
        stage.end()
    });
}

#[test]
fn a_chain_too_long_for_a_message_reaches_new_clients_gateways_and_members() {
    let script = || {
        let mut plan = plan();
        plan.tuning.chain_bytes = 2 << 10;
        let mut stage = Stage::with(plan)?;
        stage.tell("F and G miss many moves, before and after a carve-out");
        [F, G].into_iter().for_each(|node| stage.kill(node));
        let child = stage.child();
        for committee in [root(), child] {
            for third in [D, C, D, C, D, C] {
                stage.move_to(committee, &[A, B, third])?;
            }
            if committee == root() {
                stage.carve(root(), child)?;
            }
        }
        [F, G].into_iter().for_each(|node| stage.start(node));
        stage.bid(F, "by a new client, through a gateway that knows no handover")?;
        stage.move_to(child, &[A, B, G])?;
        stage.kill(A);
        stage.bid(G, "on B and G")?;
        stage.end()
    };
    needs("core.long_chains_are_fetched", STUCK, script);
    unannounced(|| needs("long-chains-are-fetched", "lying", script));
}

#[test]
fn a_location_holds_the_charter_of_every_earlier_certificate() {
    needs("core.locations_wait_for_their_charter", "the chain has the new charter", || {
        let mut stage = Stage::with(Plan { flush: ms(20), ..plan() })?;
        let (user, app) = (stage.via(D), stage.app.clone());
        stage.ask(user, &app, Question::Head, ms(5_000))?.expect("the head");
        let nodes = [A, B, E].map(|node| stage.key_of(node)).to_vec();
        stage.command_leader(root(), Command::Move { committee: root(), nodes });
        stage.demand("the joint charter", |world| {
            world.replica(A, root()).is_some_and(|one| one.generation == 1)
        })?;
        stage
            .tell("the new members sign batches from here on, two flushes before their charter is on record");
        let Ok(Answer::Location(location)) = stage.ask(user, &app, Question::Locate, ms(5_000))? else {
            return expect(false, "the namespace is located");
        };
        expect(!location.chain.is_empty(), "the chain has the new charter")?;
        stage.end()
    });
}
