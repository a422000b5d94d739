//! What a quiet committee costs after a write, and when it gives way to a busy one.

use crate::audience::*;
use crate::stage::*;
use keelway_sim::{Failure, Plan, ms};

fn pings_in_two_seconds(stage: &mut Stage) -> Result<usize, Failure> {
    stage.take_letters();
    stage.run_for(ms(2_000))?;
    let pings = stage.take_letters().iter().filter(|letter| letter.kind == "Ping").count();
    println!("There are {pings} pings.");
    Ok(pings)
}

#[test]
fn a_lone_write_is_followed_by_no_ping() {
    const NONE: &str = "nobody pings";
    needs("core.commits_end_the_watch", NONE, || {
        let mut stage = Stage::with(Plan::calm(5, &[&[A, B, C, D, E]]))?;
        stage.run_for(ms(10_000))?;
        stage.bid(A, "a price")?;
        expect(pings_in_two_seconds(&mut stage)? == 0, NONE)
    });
}

#[test]
fn a_slow_leader_that_answers_is_pinged_ever_less() {
    const FEW: &str = "the gateway and both followers send few pings";
    needs_beside("core.slow_flushes_put_pings_off", "core.pings_back_off", FEW, || {
        let mut stage = Stage::new()?;
        let user = stage.via(D);
        stage.bid(D, "quick")?;
        stage.run_for(ms(10_000))?;
        stage.hosts.iter_mut().for_each(|host| host.flush = ms(1_500));
        send_bid(&mut stage, user, "slow");
        expect(pings_in_two_seconds(&mut stage)? <= 3 * 15, FEW)
    });
}
