//! Faults that are not cured. Each script fails, and the README's known issues describe it.

use crate::bare::LEAKED;
use crate::clocks::read_after_slow_start;
use crate::stage::*;
use keelway_format::Token;
use keelway_format::wire::{Query, Request};
use keelway_sim::ms;

#[test]
#[ignore = "fails: members that all boot with fast clocks cannot tell that from a long outage"]
fn clocks_that_are_all_fast_at_boot_take_no_log_time_ahead() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.restart_with_clocks(86_400_000)?;
        stage.try_bid(A, "while the clocks are a day ahead")?;
        stage.restart_with_clocks(0)?;
        stage.run_for(ms(5_000))?;
        let log_times =
            stage.status(A).into_iter().flat_map(|status| status.replicas).map(|one| one.log_time_ms);
        expect(log_times.max() <= Some(stage.time().0 + 1_000), "log time is not ahead")
    });
}

#[test]
#[ignore = "fails: a leader's first long stall looks like a freeze, which must be answered in 400 ms"]
fn a_leader_that_overload_stalls_once_is_kept() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.bid(A, "before")?;
        let term = stage.term(A);
        stage.freeze(A);
        stage.run_for(ms(600))?;
        stage.thaw(A);
        stage.bid(D, "afterwards")?;
        expect(stage.term(B) == term, "the term stays")
    });
}

#[test]
#[ignore = "fails: a client whose own clock is wrong signs no token that a committee in doubt can judge"]
fn a_client_with_a_wrong_clock_reads_after_most_clocks_were_a_year_slow() {
    for ahead_ms in [86_400_000, -86_400_000] {
        holds(|| read_after_slow_start(365 * 86_400_000, ahead_ms));
    }
}

#[test]
#[ignore = "fails: an open follow goes by the stamps, which are early until a step of most clocks is believed"]
fn a_follow_ends_with_a_token_that_expired_while_the_members_were_paused() {
    holds(|| {
        let mut stage = Stage::new()?;
        let ns = stage.app.ns;
        let token = Some(Token::sign(&stage.app.owner, ns, stage.time().plus_ms(100_000)));
        stage.tell("three minutes pass that none of the members' clocks count");
        [A, B, C].into_iter().for_each(|node| stage.kill(node));
        stage.run_for(ms(180_000))?;
        stage.restart_with_clocks(-180_000)?;
        stage.request(D, Request::Query { tag: 1, ns, token, query: Query::Follow });
        stage.run_for(ms(3_000))?;
        stage.hosts.iter_mut().for_each(|host| host.clock_ms = 0);
        stage.bid(A, "after the expiry")?;
        stage.run_for(ms(100))?;
        expect(stage.live_pages_on_bare_connection() == 0, LEAKED)
    });
}
