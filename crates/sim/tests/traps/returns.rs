//! A reader whose gateway dies gets what it has missed with its next grant, and nothing that it may not have.

use crate::audience::*;
use crate::bare::LEAKED;
use crate::stage::*;
use keelway_core::Lane;
use keelway_format::wire::{Query, Request};
use keelway_format::{Change, Seq, Token};
use keelway_protocol::{Command, Read};
use keelway_sim::{Failure, Party, ms};

const NO_ROUND: &str = "the reader is live again with no disk and no round to a majority";

#[test]
fn a_reader_whose_gateway_dies_returns_to_its_cursor() {
    let script = |is_public: bool, has_company: bool| {
        let mut stage = Stage::with(busy(plan()).near(B, [D]).near(C, [E]))?;
        stage.keep_pages();
        stage.change(Change::SetPublic(is_public))?;
        let (mut stage, _) = gather(stage, has_company.then_some(E))?;
        let (user, read) = (stage.user(&[D, E], false), Read::new(stage.app.ns).key(&stage.app.owner));
        let reader = stage.call(user, Command::Read(read.follow()));
        large_bids(&mut stage, 5)?;
        keep_bidding(&mut stage, ms(100))?;
        let [lost, next] =
            if stage.status(D).is_some_and(|status| status.sessions > 0) { [D, E] } else { [E, D] };
        stage.freeze(lost);
        large_bids(&mut stage, 10)?;
        // A member has in memory only what it has published to somebody.
        [A, B, C].into_iter().filter(|_| has_company).for_each(|member| stage.hold(member, Lane::Read));
        stage.take_letters();
        stage.kill(lost);
        stage.tell(&format!("the reader goes to n{next}"));
        keep_bidding(&mut stage, ms(500))?;
        expect(is_live(&mut stage, &[reader])?, NO_ROUND)?;
        expect(stage.take_letters().iter().all(|letter| letter.kind != "HowFar"), NO_ROUND)?;
        [A, B, C].into_iter().for_each(|member| stage.release(member));
        stage.end()
    };
    for is_public in [false, true] {
        needs("gateway.readers_return_to_their_cursor", NO_ROUND, || script(is_public, true));
        holds(|| script(is_public, false));
    }
}

/// D has a follower, and this entry in its memory.
fn with_a_secret_at_d() -> Result<(Stage, Seq), Failure> {
    let (mut stage, _) = audience(plan().near(B, [D]), [D])?;
    let seq = stage.bid(A, "a secret")?;
    stage.run_for(ms(20))?;
    Ok((stage, seq))
}

fn ask(stage: &mut Stage, tag: u64, query: Query) {
    let (ns, expires) = (stage.app.ns, stage.time().plus_ms(60_000));
    let token = Some(Token::sign(&stage.app.owner, ns, expires));
    stage.request(D, Request::Query { tag, ns, token, query });
}

#[test]
fn a_reader_does_not_return_below_a_trim() {
    needs("gateway.returns_stop_at_a_trim", LEAKED, || {
        let (mut stage, from) = with_a_secret_at_d()?;
        stage.change(Change::Trim { floor: from + 1 })?;
        ask(&mut stage, 1, Query::Follow);
        ask(&mut stage, 2, Query::Fill { from, limit: 0 });
        stage.run_for(ms(100))?;
        expect(stage.live_pages_on_bare_connection() == 0, LEAKED)?;
        stage.end()
    });
}

#[test]
fn a_grant_that_was_asked_for_before_a_trim_does_not_speak_for_a_later_cursor() {
    needs("gateway.returns_are_judged_afresh", LEAKED, || {
        let (mut stage, from) = with_a_secret_at_d()?;
        stage.cut_one_way(Party::Node(B), Party::Node(D));
        ask(&mut stage, 1, Query::Follow);
        stage.run_for(ms(20))?;
        stage.change(Change::Trim { floor: from + 1 })?;
        ask(&mut stage, 2, Query::Fill { from, limit: 0 });
        stage.run_for(ms(5))?;
        stage.mend();
        stage.run_for(ms(500))?;
        expect(stage.live_pages_on_bare_connection() == 0, LEAKED)?;
        stage.end()
    });
}
