//! Readers give way to writers on any member's link. `members.rs` has the scripts for a leader's live pages.

use crate::audience::*;
use crate::stage::*;
use keelway_protocol::{Id, Outcome, ReadError};
use keelway_sim::{Failure, Plan, ms};

const GIVES_WAY: &str = "core.strained_leaders_shed_readers";
const PROMPT: &str = "each bid is saved within half a second";
/// Four copies of a large bid in each 50 ms.
const THIN: Option<u64> = Some(4 * 20 * LARGE as u64);

/// Sends a bid through A every 50 ms for 10 s.
fn bids_are_prompt(stage: &mut Stage, bytes: usize) -> Verdict {
    let (user, mut bids) = (stage.via(A), Vec::new());
    for _ in 0..200 {
        bids.push(send_bid(stage, user, vec![7; bytes]));
        stage.run_for(ms(50))?;
        let is_saved = |bid| matches!(stage.outcome(bid), Some(Outcome::Saved(_)));
        expect(bids.iter().copied().rev().nth(10).is_none_or(is_saved), PROMPT)?;
    }
    Ok(())
}

fn all_reach(stage: &mut Stage, readers: &[Id], seq: u64) -> Result<bool, Failure> {
    stage.run_until(ms(120_000), |world| readers.iter().all(|reader| world.reading(*reader).at >= seq))
}

#[test]
fn pages_give_way_to_the_signatures_of_followers() {
    needs(GIVES_WAY, PROMPT, || {
        let (mut stage, readers) = audience(Plan { sites: 1, ..three_sites() }, GATEWAYS)?;
        stage.cut(&[A], &Vec::from_iter(GATEWAYS));
        [B, C].into_iter().for_each(|follower| stage.hosts[follower].link_rate = THIN);
        bids_are_prompt(&mut stage, LARGE)?;
        let last = stage.bid(A, "the last")?;
        expect(all_reach(&mut stage, &readers, last)?, "the readers catch up on the same links")?;
        stage.end()
    });
}

#[test]
fn ranges_give_way_to_batches_and_still_fill_the_rest_of_the_link() {
    needs(GIVES_WAY, PROMPT, || {
        let mut plan = busy(Plan::calm(GATEWAYS.end, &[&[A, B, C]]).near(A, GATEWAYS));
        plan.client.page_entries = 5;
        let (mut stage, _) = audience(plan, [])?;
        large_bids(&mut stage, 40)?;
        stage.cut(&[B, C], &Vec::from_iter(GATEWAYS));
        stage.hosts[A].link_rate = THIN;
        stage.tell("the reads need the link for 6 s");
        let reads = Vec::from_iter(GATEWAYS.map(|node| start_read(&mut stage, node)));
        bids_are_prompt(&mut stage, 10)?;
        expect(reads.iter().all(|read| stage.reading(*read).end == Some(Ok(()))), "all is read in 10 s")?;
        stage.end()
    });
}

#[test]
fn a_revocation_does_not_overtake_pages_that_wait_for_the_link() {
    holds(|| {
        let (mut stage, _) =
            audience(busy(Plan::calm(GATEWAYS.end, &[&[A, B, C]]).near(A, GATEWAYS)), GATEWAYS)?;
        let (key, reader) = new_reader(&mut stage, GATEWAYS.end - 1)?;
        stage.cut(&[B, C], &Vec::from_iter(GATEWAYS));
        stage.hosts[A].link_rate = THIN;
        large_bids(&mut stage, 4)?;
        let revoked = revoke(&mut stage, &key)?;
        expect(stage.reading(reader).at < revoked - 2, "its pages are waiting")?;
        stage.bid(A, "a secret")?;
        stage.run_for(ms(2_000))?;
        let reading = stage.reading(reader);
        let end = (reading.at, reading.end.clone());
        expect(end == (revoked - 1, Some(Err(ReadError::NotReader))), "it has all before, and no more")?;
        stage.end()
    });
}

#[test]
fn distance_alone_holds_no_reader_back() {
    holds(|| {
        let (mut stage, readers) = audience(three_sites(), GATEWAYS)?;
        large_bids(&mut stage, 5)?;
        stage.tell("the members move far apart, after they have measured their round trips");
        for (from, to) in [(A, B), (A, C), (B, C)] {
            stage.slow_down(from, to, ms(40));
            stage.slow_down(to, from, ms(40));
        }
        bids_are_prompt(&mut stage, LARGE)?;
        let last = stage.bid(A, "the last")?;
        stage.run_for(ms(20))?;
        expect(readers.iter().all(|reader| stage.reading(*reader).at == last), "every reader is live")?;
        stage.end()
    });
}
