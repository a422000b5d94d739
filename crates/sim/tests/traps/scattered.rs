//! Writes to many quiet namespaces share batches, and slow down nobody who could not gain by it.

use crate::overload::counters;
use crate::stage::*;
use keelway_protocol::{Draft, Id};
use keelway_sim::{App, Failure, ms};

fn with_rooms() -> Result<(Stage, usize, Vec<App>), Failure> {
    let mut stage = Stage::new()?;
    let rooms = Vec::from_iter((0..20).map(|_| stage.app_under(root())));
    rooms.iter().try_for_each(|room| stage.create(A, room).map(drop))?;
    let user = stage.via(D);
    stage.run_for(ms(500))?;
    Ok((stage, user, rooms))
}

fn send(stage: &mut Stage, user: usize, room: &App) -> Id {
    stage.send(user, Draft::data(room.ns, &room.owner, "hello"), ms(10_000))
}

#[test]
fn a_steady_stream_over_many_namespaces_shares_batches_and_commit_notices() {
    needs("core.scattered_requests_gather", "a batch holds", || {
        let (mut stage, user, rooms) = with_rooms()?;
        let before = counters(&stage, A).batches;
        stage.take_letters();
        for room in rooms.iter().cycle().take(1_500) {
            send(&mut stage, user, room);
            stage.run_for(ms(1))?;
        }
        let batches = (counters(&stage, A).batches - before) as usize;
        expect(batches < 250, "a batch holds six writes or more")?;
        let raft = stage.take_letters().into_iter().filter(|letter| letter.kind == "Raft").count();
        expect(
            (3 * batches..5 * batches).contains(&raft),
            "each follower gets one append a batch, and answers it",
        )?;
        stage.world.judge(&[rooms, vec![stage.app]].concat()).map(drop)
    });
}

#[test]
fn a_writer_that_waits_for_each_receipt_is_not_held_to_the_rounds() {
    const QUICK: &str = "a write takes far less than a round";
    needs("core.idle_rounds_end_the_gathering", QUICK, || {
        let (mut stage, _, rooms) = with_rooms()?;
        let (user, began) = (stage.via(A), stage.time());
        for pair in rooms.chunks(2).cycle().take(500) {
            let writes = Vec::from_iter(pair.iter().map(|room| send(&mut stage, user, room)));
            writes.into_iter().try_for_each(|write| stage.await_outcome(write).map(drop))?;
        }
        expect(stage.time() < began.plus_ms(500 * 7), QUICK)
    });
}

#[test]
fn a_busy_auction_does_not_wait_for_its_neighbours_rounds() {
    const OFTEN: &str = "batches come more often than rounds";
    needs("core.hot_namespaces_wait_for_no_round", OFTEN, || {
        let (mut stage, user, rooms) = with_rooms()?;
        let (auction, mut before) = (stage.app.clone(), 0);
        for (turn, room) in rooms.iter().cycle().take(600).enumerate() {
            if turn == 240 {
                before = counters(&stage, A).batches;
            }
            [room, &auction, &auction, &auction].into_iter().for_each(|app| _ = send(&mut stage, user, app));
            stage.run_for(ms(1))?;
        }
        expect(counters(&stage, A).batches - before > 60, OFTEN)
    });
}
