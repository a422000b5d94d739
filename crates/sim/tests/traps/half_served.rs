//! A member that serves part of what it is asked for.

use crate::audience::*;
use crate::stage::*;
use keelway_sim::ms;

#[test]
fn a_member_that_answers_writes_and_drops_reads_is_left() {
    needs("gateway.dropped_requests_are_noticed", "another member sends the range", || {
        let (mut stage, _) = audience(three_sites(), [E])?;
        stage.hosts[B].withholds = vec!["Answer"];
        let (read, user) = (start_read(&mut stage, E), stage.via(E));
        for _ in 0..80 {
            send_bid(&mut stage, user, "which B answers");
            stage.run_for(ms(50))?;
        }
        expect(stage.reading(read).end == Some(Ok(())), "another member sends the range")?;
        expect(reads_within(&mut stage, E, ms(20))?, "and the next")?;
        stage.end()
    });
}

#[test]
fn a_member_that_answers_reads_and_drops_writes_is_left() {
    needs("gateway.dropped_requests_are_noticed", "another member answers the bid", || {
        let (mut stage, _) = audience(three_sites(), [E])?;
        stage.hosts[B].withholds = vec!["Receipts"];
        let user = stage.via(E);
        let bid = send_bid(&mut stage, user, "whose receipt B keeps");
        for _ in 0..35 {
            start_read(&mut stage, E);
            keep_bidding(&mut stage, ms(100))?;
        }
        expect(stage.outcome(bid).is_some(), "another member answers the bid")?;
        expect(saves_within(&mut stage, E, ms(20))?, "and the next")?;
        stage.end()
    });
}

#[test]
fn a_member_that_trickles_pages_is_left() {
    needs("gateway.trickling_sources_are_left", "another takes over", || {
        let (mut stage, readers) = audience(three_sites(), [E, F])?;
        stage.tell("B sends E one page in each half second, where ten are due");
        stage.hosts[B].withholds = vec!["Page"];
        stage.take_letters();
        let (mut pages, envelope) = (Vec::new(), (root(), stage.member(B), stage.member(E)));
        for next in 0..22 {
            keep_bidding(&mut stage, ms(500))?;
            pages.extend(stage.take_letters().into_iter().filter(|one| (one.to, one.kind) == (F, "Page")));
            stage.forge((B, E), envelope, "Page", &pages[next].body);
        }
        expect(is_live(&mut stage, &readers)?, "another takes over")?;
        stage.end()
    });
}
