//! A leader that answers, but keeps its writers waiting, beside a committee that would keep them waiting under any leader.

use crate::audience::send_bid;
use crate::stage::*;
use keelway_protocol::Id;
use keelway_sim::{Failure, Plan, ms};
use std::time::Duration;

const NORMAL: &str = "waits are normal again";
const STAYS: &str = "the lead stays";
/// Two thirds of what a leader must send.
const THIN: Option<u64> = Some(250_000);

/// Forty bids of 5,000 bytes a second, through D and E.
struct Load {
    stage: Stage,
    users: [usize; 2],
    unanswered: Vec<(Id, u64)>,
}

impl Load {
    fn new() -> Result<Self, Failure> {
        Self::with(plan())
    }

    fn with(plan: Plan) -> Result<Self, Failure> {
        let mut stage = Stage::with(plan)?;
        let users = [D, E].map(|node| stage.via(node));
        Ok(Self { stage, users, unanswered: Vec::new() })
    }

    /// Returns the longest wait. The `starved` nodes run for only 10 ms of every 100.
    fn go_on(&mut self, seconds: u64, starved: &[usize]) -> Result<Duration, Failure> {
        let (Self { stage, users, unanswered }, mut longest_ms) = (self, 0);
        for step in 0..100 * seconds {
            for user in users.iter().filter(|_| step % 5 == 0) {
                unanswered.push((send_bid(stage, *user, vec![7; 5_000]), stage.time().0));
            }
            starved
                .iter()
                .for_each(|node| if step % 10 == 9 { stage.thaw(*node) } else { stage.freeze(*node) });
            stage.run_for(ms(10))?;
            longest_ms = longest_ms.max(unanswered.first().map_or(0, |(_, at)| stage.time().0 - at));
            unanswered.retain(|(bid, _)| stage.outcome(*bid).is_none());
        }
        Ok(ms(longest_ms))
    }

    fn term(&self) -> u64 {
        [A, B, C].map(|node| self.stage.term(node)).into_iter().max().unwrap_or_default()
    }

    fn heals(mut self, starved: &[usize]) -> Verdict {
        self.go_on(15, starved)?;
        let term = self.term();
        let longest = self.go_on(5, starved)?;
        expect(self.stage.leader(root()) != Some(A) && self.term() == term && longest < ms(50), NORMAL)?;
        self.stage.end()
    }
}

#[test]
fn a_leader_whose_link_is_thin_hands_over() {
    for calm_seconds in [0, 3] {
        needs("core.sick_leaders_make_way", NORMAL, || {
            let mut load = Load::new()?;
            load.go_on(calm_seconds, &[])?;
            load.stage.hosts[A].link_rate = THIN;
            load.heals(&[])
        });
    }
}

#[test]
fn so_does_one_whose_gateways_have_little_credit() {
    needs("core.sick_leaders_make_way", NORMAL, || {
        let mut plan = crate::audience::busy(plan());
        plan.tuning.first_credit_bytes = 4 << 10;
        let mut load = Load::with(plan)?;
        load.go_on(3, &[])?;
        load.stage.hosts[A].link_rate = Some(300_000);
        load.heals(&[])
    });
}

#[test]
fn a_leader_that_is_short_of_processor_time_hands_over() {
    needs("core.sick_leaders_make_way", NORMAL, || Load::new()?.heals(&[A]));
}

#[test]
fn a_leader_whose_disk_is_slow_hands_over() {
    needs("core.sick_leaders_make_way", NORMAL, || {
        let mut load = Load::new()?;
        load.stage.hosts[A].flush = ms(200);
        load.heals(&[])
    });
}

#[test]
fn a_committee_that_is_slow_as_a_whole_keeps_its_leader() {
    let script = |flush_ms, starved: &[usize]| {
        let mut load = Load::new()?;
        load.go_on(2, &[])?;
        let term = load.term();
        load.stage.hosts.iter_mut().for_each(|host| host.flush = ms(flush_ms));
        load.go_on(12, starved)?;
        expect(load.term() == term, STAYS)?;
        load.stage.end()
    };
    needs("core.overload_moves_no_leader", STAYS, || script(200, &[]));
    needs("core.overload_moves_no_leader", STAYS, || script(1, &[A, B, C]));
}

#[test]
fn members_that_are_all_held_up_are_not_surveyed() {
    needs("core.held_up_members_are_not_surveyed", "no survey", || {
        let mut load = Load::new()?;
        load.stage.hosts.iter_mut().for_each(|host| host.flush = ms(200));
        load.go_on(4, &[])?;
        load.stage.take_letters();
        load.go_on(4, &[])?;
        expect(load.stage.take_letters().iter().all(|one| one.kind != "Survey"), "no survey")
    });
}

#[test]
fn a_short_spell_on_a_thin_link_moves_no_leader() {
    holds(|| {
        let mut load = Load::new()?;
        load.go_on(2, &[])?;
        let term = load.term();
        load.stage.hosts[A].link_rate = THIN;
        expect(load.go_on(2, &[])? > ms(300), "bids wait")?;
        load.stage.hosts[A].link_rate = None;
        load.go_on(8, &[])?;
        expect(load.term() == term, STAYS)?;
        load.stage.end()
    });
}

#[test]
fn a_handover_that_does_not_help_is_not_soon_repeated() {
    const ONCE: &str = "the lead moves once";
    needs("core.vain_handovers_back_off", ONCE, || {
        let mut load = Load::new()?;
        let term = load.term();
        [A, B, C].into_iter().for_each(|node| load.stage.hosts[node].link_rate = Some(380_000));
        load.go_on(30, &[])?;
        expect(load.term() == term + 1, ONCE)?;
        load.stage.end()
    });
}

#[test]
fn a_leader_that_has_given_way_is_not_handed_the_lead_again() {
    needs("core.benched_nodes_are_no_heirs", "the third member leads", || {
        let mut load = Load::new()?;
        load.go_on(15, &[A])?;
        let heir = load.stage.leader(root()).expect("there is a leader");
        load.stage
            .tell("A is well again, as far as anybody can tell, and the third member is a little behind");
        let third = B + C - heir;
        load.stage.slow_down(heir, third, ms(30));
        load.go_on(35, &[heir])?;
        expect(load.stage.leader(root()) == Some(third), "the third member leads")?;
        load.stage.end()
    });
}
