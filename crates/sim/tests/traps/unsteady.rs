//! Members whose machines keep pausing, each time for too short to count as lagging or sick.

use crate::audience::*;
use crate::stage::*;
use keelway_protocol::Id;
use keelway_sim::{Failure, ms};
use std::time::Duration;

const STEADY: &str = "no bid waits for a pause";

/// A bid every 5 ms through each of E and F, whose nearest members are B and C.
struct Load {
    stage: Stage,
    users: [usize; 2],
    unanswered: Vec<(Id, u64)>,
}

impl Load {
    fn new() -> Result<Self, Failure> {
        let mut stage = Stage::with(three_sites())?;
        let users = [E, F].map(|node| stage.via(node));
        let mut load = Self { stage, users, unanswered: Vec::new() };
        load.go_on(1, &[])?;
        Ok(load)
    }

    /// Returns the longest wait. The `pausing` nodes stand still for 70 ms of every 250.
    fn go_on(&mut self, seconds: u64, pausing: &[usize]) -> Result<Duration, Failure> {
        let (Self { stage, users, unanswered }, mut longest_ms) = (self, 0);
        for step in 0..200 * seconds {
            unanswered.extend(users.map(|user| (send_bid(stage, user, "a bid"), stage.time().0)));
            pausing
                .iter()
                .for_each(|node| if step % 50 < 14 { stage.freeze(*node) } else { stage.thaw(*node) });
            stage.run_for(ms(5))?;
            unanswered.retain(|(bid, _)| stage.outcome(*bid).is_none());
            longest_ms = longest_ms.max(unanswered.first().map_or(0, |(_, at)| stage.time().0 - at));
        }
        Ok(ms(longest_ms))
    }

    fn moves(&self) -> (u64, u64) {
        (total(&self.stage, |all| all.gateways_sent_away), self.stage.term(A).max(self.stage.term(B)))
    }
}

#[test]
fn gateways_leave_a_follower_that_keeps_pausing_and_return_once_it_has_stopped() {
    needs("core.unsteady_followers_are_left", STEADY, || {
        let mut load = Load::new()?;
        load.go_on(2, &[B])?;
        expect(load.go_on(6, &[B])? < ms(35), STEADY)?;
        load.go_on(8, &[])?;
        load.stage.take_letters();
        load.go_on(1, &[])?;
        let letters = load.stage.take_letters();
        expect(letters.iter().all(|one| one.from != E || one.to == B), "E is back at B")?;
        load.stage.end()
    });
}

#[test]
fn nothing_moves_while_all_members_pause() {
    holds(|| {
        let mut load = Load::new()?;
        let before = load.moves();
        load.go_on(6, &[A, B, C])?;
        expect(load.moves() == before, "the gateways and the lead stay")?;
        load.stage.end()
    });
}
