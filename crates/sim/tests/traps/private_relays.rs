//! A private namespace's pages go through relays too, and a revocation still ends a reader at exactly its number.

use crate::audience::*;
use crate::bare::{LEAKED, bare_reader};
use crate::overload::counters;
use crate::stage::*;
use keelway_format::{Era, Page, Seal, Time, decode};
use keelway_protocol::ReadError;
use keelway_sim::{Party, Plan, ms};

/// B serves every gateway, and the first two to come are its relays.
fn narrow() -> Plan {
    let mut plan = Plan::calm(GATEWAYS.end, &[&[A, B, C]]).near(B, GATEWAYS);
    plan.tuning.fan_out = 2;
    plan
}

#[test]
fn a_member_sends_two_copies_for_twelve_gateways() {
    holds(|| {
        let (mut stage, readers) = audience(narrow(), GATEWAYS)?;
        let before = counters(&stage, B).pages_sent;
        expect(is_live(&mut stage, &readers)?, "every reader is live")?;
        expect(counters(&stage, B).pages_sent - before == 2, "only the relays get a copy")?;
        stage.end()
    });
}

#[test]
fn a_relayed_page_does_not_overtake_a_revocation() {
    needs("feed.relays_overtake_no_revocation", LEAKED, || {
        let (mut stage, _) = audience(narrow(), [E, F])?;
        (stage, _) = gather(stage, [D])?;
        let reader = bare_reader(&mut stage, 60_000)?;
        stage.cut_one_way(Party::Node(B), Party::Node(D));
        revoke(&mut stage, &reader)?;
        keep_bidding(&mut stage, ms(100))?;
        expect(stage.live_pages_on_bare_connection() == 1, LEAKED)?;
        stage.end()
    });
}

#[test]
fn a_reader_gets_the_relayed_pages_that_its_revocation_overtakes() {
    const EXACT: &str = "it has all before, and no more";
    needs("gateway.leaves_read_arrears", EXACT, || {
        let (mut stage, _) = audience(narrow(), [E, F])?;
        let (key, reader) = new_reader(&mut stage, D)?;
        stage.cut(&[E, F], &[D]);
        stage.bid(A, "the last for it")?;
        let revoked = revoke(&mut stage, &key)?;
        keep_bidding(&mut stage, ms(200))?;
        let reading = stage.reading(reader);
        expect((reading.at, reading.end.clone()) == (revoked - 1, Some(Err(ReadError::NotReader))), EXACT)?;
        stage.end()
    });
}

#[test]
fn a_relay_or_a_leaf_gets_nothing_once_its_last_reader_is_revoked() {
    holds(|| {
        let mut stage = Stage::with(narrow())?;
        let (at_relay, _) = new_reader(&mut stage, D)?;
        let (mut stage, readers) = gather(stage, F..GATEWAYS.end)?;
        let (at_leaf, _) = new_reader(&mut stage, E)?;
        for (node, key) in [(E, at_leaf), (D, at_relay)] {
            revoke(&mut stage, &key)?;
            stage.run_for(ms(20))?;
            stage.take_letters();
            expect(is_live(&mut stage, &readers)?, "the other readers are live")?;
            let letters = stage.take_letters();
            expect(
                !letters.iter().any(|one| one.to == node && ["Page", "Relayed"].contains(&one.kind)),
                LEAKED,
            )?;
        }
        stage.end()
    });
}

/// A `Relayed` message: the page, its era, whether it is public, the latest time with the rest of the terms, and the seal.
type Relayed = (Page, Era, bool, (Time, bool), Seal);

/// The last relayed page that was sent to `leaf` since the letters were last taken, and its relay.
fn last_relayed(stage: &mut Stage, leaf: usize) -> (usize, Relayed) {
    let letter = stage.take_letters().into_iter().rfind(|one| (one.to, one.kind) == (leaf, "Relayed"));
    letter.map(|one| (one.from, decode(&one.body).expect("it is well formed"))).expect("it is a leaf")
}

#[test]
fn a_relay_that_calls_a_page_public_keeps_no_follow_past_its_token() {
    needs("gateway.relayed_pages_are_sealed", LEAKED, || {
        let (mut stage, _) = audience(narrow(), [E, F])?;
        bare_reader(&mut stage, 5_000)?;
        stage.run_for(ms(6_000))?;
        stage.take_letters();
        stage.cut(&[E, F], &[D]);
        keep_bidding(&mut stage, ms(50))?;
        let (relay, (page, era, _, latest, seal)) = last_relayed(&mut stage, D);
        stage.say(relay, D, "Relayed", (page, era, true, latest, seal));
        stage.run_for(ms(20))?;
        expect(stage.live_pages_on_bare_connection() == 1, LEAKED)?;
        stage.end()
    });
}

#[test]
fn a_relay_cannot_pass_on_a_page_that_was_not_meant_for_its_leaf() {
    needs("gateway.relayed_pages_are_sealed", LEAKED, || {
        let (stage, _) = audience(narrow(), [E, F])?;
        let (mut stage, _) = gather(stage, [D, F + 1])?;
        stage.take_letters();
        let reader = bare_reader(&mut stage, 60_000)?;
        let (relay, (.., old_seal)) = last_relayed(&mut stage, D);
        stage.cut_one_way(Party::Node(B), Party::Node(D));
        revoke(&mut stage, &reader)?;
        keep_bidding(&mut stage, ms(50))?;
        let letters = stage.take_letters().into_iter().filter(|one| (one.to, one.kind) == (F + 1, "Relayed"));
        for letter in letters {
            let (page, era, is_public, latest, others_seal) =
                decode::<Relayed>(&letter.body).expect("it is well formed");
            for seal in [old_seal, others_seal] {
                stage.say(relay, D, "Relayed", (&page, era, is_public, latest, seal));
            }
        }
        stage.run_for(ms(20))?;
        expect(stage.live_pages_on_bare_connection() == 1, LEAKED)?;
        stage.end()
    });
}
