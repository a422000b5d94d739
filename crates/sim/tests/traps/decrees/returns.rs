//! A majority that a decree has named lost comes back, with no reboot to close its gate.

use super::*;
use keelway_protocol::Outcome;
use keelway_roster::{Record, Standing};

const GONE: [usize; 3] = [A, B, C];
/// The time that goes with a question reaches a peer even where a script withholds the question.
const TELLS_THE_TIME: &str = "core.questions_carry_the_time";

impl Stage {
    /// Replaces the auction's committee, which has been killed or cut off. Returns a node that holds the decree and
    /// has no seat.
    fn replace_the_gone(&mut self, backups: Vec<Kwb>) -> Result<usize, Failure> {
        let plan = self.recover_with(PlanInputs { backups, lost: GONE.into(), ..Default::default() })?;
        self.run_for(ms(30_000))?;
        let heirs = self.heirs(&plan, left());
        Ok((G..self.plan.nodes).rfind(|node| !heirs.contains(node)).expect("some node is left over"))
    }

    fn let_the_gone_reach(&mut self, node: usize) {
        self.lose_waiting();
        self.mend();
        let others = Vec::from_iter((D..self.plan.nodes).filter(|other| *other != node));
        self.cut(&GONE, &others);
    }

    fn expect_no_old_era(&mut self) -> Verdict {
        expect(!matches!(self.try_bid(A, "late")?, Outcome::Saved(_)), OLD_ERA_SAVES)
    }
}

pub fn retire_the_gone(stage: &mut Stage) -> Verdict {
    for node in GONE {
        let (user, roster, key) = (stage.via(D), stage.roster.ns, stage.operator_keys[node].clone());
        let record = Record::Standing(stage.key_of(node), Standing::Retired);
        stage.save(user, roster, &key, record.action())?;
    }
    Ok(())
}

/// They reach one informed node, over a slow link, and are written to as they start.
fn restart_beside_one_informed_node(nodes: usize, are_retired: bool) -> Verdict {
    let mut stage = staged(two_committees(nodes), right())?;
    let backups = stage.backups(&[A])?;
    stage.lose(&GONE)?;
    let informed = stage.replace_the_gone(backups)?;
    if are_retired {
        retire_the_gone(&mut stage)?;
    }
    stage.run_for(ms(60_000))?;
    stage.let_the_gone_reach(informed);
    for node in GONE {
        stage.slow_down(informed, node, ms(700));
        stage.slow_down(node, informed, ms(200));
        stage.start(node);
    }
    stage.expect_no_old_era()
}

#[test]
fn a_lost_majority_that_restarts_asks_before_it_saves() {
    needs("core.starts_ask_for_decrees", OLD_ERA_SAVES, || restart_beside_one_informed_node(10, false));
}

#[test]
fn a_lost_majority_that_was_retired_gets_the_decree_with_its_refusal() {
    needs("core.strangers_are_told_of_decrees", OLD_ERA_SAVES, || restart_beside_one_informed_node(10, true));
}

#[test]
fn a_lost_majority_that_restarts_asks_a_node_that_has_a_new_key() {
    needs_beside("core.lost_nodes_are_called", "core.starts_ask_new_keys", OLD_ERA_SAVES, || {
        let mut stage = staged(two_committees(10), right())?;
        let backups = stage.backups(&[A])?;
        stage.lose(&GONE)?;
        let informed = stage.replace_the_gone(backups)?;
        stage.rotate_key(informed, D)?;
        stage.run_for(ms(60_000))?;
        stage.let_the_gone_reach(informed);
        GONE.into_iter().for_each(|node| stage.start(node));
        stage.expect_no_old_era()
    });
}

#[test]
fn a_lost_majority_that_ran_on_stops_within_a_review_of_reaching_any_informed_node() {
    needs_beside("core.peers_are_asked_in_turn", "core.lost_nodes_are_called", OLD_ERA_SAVES, || {
        let mut stage = staged(two_committees(48), right())?;
        let backups = stage.backups(&[A])?;
        stage.lose(&GONE)?;
        stage.replace_the_gone(backups)?;
        stage.isolate(&GONE);
        GONE.into_iter().for_each(|node| stage.start(node));
        stage.run_for(ms(30_000))?;
        let stranger = crate::newcomers::least_in_touch_with(&mut stage, &GONE)?;
        stage.let_the_gone_reach(stranger);
        let review = stage.plan.tuning.repair.review_every;
        stage.run_for(review + ms(500))?;
        stage.expect_no_old_era()
    });
}

#[test]
fn a_node_that_hears_too_few_peers_asks_them_all_before_it_signs() {
    needs("core.starts_ask_everybody", "all are asked", || {
        let mut stage = Stage::with(Plan::calm(70, &[&GONE]))?;
        stage.isolate(&GONE);
        stage.take_letters();
        GONE.into_iter().for_each(|node| stage.restart(node));
        stage.bid(A, "among themselves")?;
        let asked = stage.take_letters().into_iter().filter(|one| (one.from, one.kind) == (A, "HowAreYou"));
        expect(std::collections::BTreeSet::from_iter(asked.map(|one| one.to)).len() == 69, "all are asked")
    });
    holds(|| restart_beside_one_informed_node(70, true));
}

#[test]
fn a_node_that_has_heard_of_a_decree_waits_for_it_though_it_is_slow_to_come() {
    holds(|| {
        let mut stage = staged(two_committees(10), right())?;
        let backups = stage.backups(&[A])?;
        stage.lose(&GONE)?;
        let informed = stage.replace_the_gone(backups)?;
        stage.let_the_gone_reach(informed);
        stage.hosts[informed].withholds = vec!["Decree"];
        GONE.into_iter().for_each(|node| stage.start(node));
        stage.expect_no_old_era()
    });
}

#[test]
fn a_lost_majority_that_is_retired_and_finds_nobody_is_called() {
    needs_beside(TELLS_THE_TIME, "core.lost_nodes_are_called", OLD_ERA_SAVES, || {
        let mut stage = staged(two_committees(10), right())?;
        let backups = stage.backups(&[A])?;
        stage.lose(&GONE)?;
        stage.replace_the_gone(backups)?;
        retire_the_gone(&mut stage)?;
        stage.run_for(ms(60_000))?;
        for node in GONE {
            stage.hosts[node].withholds = vec!["HowAreYou"];
            stage.start(node);
        }
        stage.run_for(ms(11_000))?;
        stage.expect_no_old_era()
    });
}

#[test]
fn a_lost_majority_that_is_retired_is_called_by_any_informed_node_in_reach() {
    let script = || {
        let mut stage = staged(two_committees(10), right())?;
        let backups = stage.backups(&[A])?;
        stage.lose(&GONE)?;
        let informed = stage.replace_the_gone(backups)?;
        retire_the_gone(&mut stage)?;
        stage.run_for(ms(60_000))?;
        stage.let_the_gone_reach(informed);
        for node in GONE {
            // It knows no present address of any peer.
            stage.hosts[node].withholds = vec!["HowAreYou"];
            stage.start(node);
        }
        stage.run_for(ms(60_000))?;
        stage.expect_no_old_era()
    };
    holds(script);
    keelway_marks::without_rule(TELLS_THE_TIME, || holds(script));
}

#[test]
fn a_lost_majority_that_is_called_fetches_a_decree_that_the_call_has_no_room_for() {
    needs_beside(TELLS_THE_TIME, "core.long_decrees_are_fetched", OLD_ERA_SAVES, || {
        let mut stage = staged(two_committees(10), right())?;
        // The decree names each of these committees.
        for child in (0..256).map(|at| Prefix::nth(at, 20)) {
            stage.carve(left(), child)?;
        }
        stage.settle()?;
        let backups = stage.backups(&[A])?;
        stage.lose(&GONE)?;
        stage.replace_the_gone(backups)?;
        retire_the_gone(&mut stage)?;
        stage.run_for(ms(60_000))?;
        for node in GONE {
            // It knows no present address of any peer.
            stage.hosts[node].withholds = vec!["HowAreYou"];
            stage.start(node);
        }
        stage.run_for(ms(60_000))?;
        stage.expect_no_old_era()
    });
}

#[test]
#[ignore = "fails: a start waits 30 s for a decree that a peer has named, since that peer may be lying"]
fn a_lost_majority_waits_for_a_named_decree_however_long_it_takes() {
    holds(|| {
        let mut stage = staged(two_committees(10), right())?;
        let backups = stage.backups(&[A])?;
        stage.lose(&GONE)?;
        let informed = stage.replace_the_gone(backups)?;
        stage.let_the_gone_reach(informed);
        stage.hosts[informed].withholds = vec!["Decree"];
        GONE.into_iter().for_each(|node| stage.start(node));
        stage.run_for(ms(40_000))?;
        stage.expect_no_old_era()
    });
}

#[test]
fn a_peer_that_names_a_decree_which_nobody_has_holds_up_a_start_for_under_a_minute() {
    holds(|| {
        let mut stage = staged(two_committees(7), right())?;
        stage.kill(C);
        stage.restart(B);
        stage.say(G, B, "Eras", vec![1u32]);
        stage.run_for(ms(45_000))?;
        stage.bid(A, "with B's signature")?;
        stage.end()
    });
}
