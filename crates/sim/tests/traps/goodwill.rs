//! Writes that a gateway passes on unchecked.

use crate::audience::busy;
use crate::overload::counters;
use crate::stage::*;
use keelway_format::Signers;
use keelway_sim::{Plan, ms};

#[test]
fn a_connection_that_turns_to_forging_costs_the_leader_little_and_its_neighbours_nothing() {
    needs("gateway.a_forgery_ends_goodwill", "only the first forgery reaches the leader", || {
        let mut stage = Stage::with(busy(Plan::calm(4, &[&[A, B, C]])))?;
        for at in 0..40 {
            let mut write = stage.signed_bid("planted", 30_000);
            let Signers::Key(_, signature) = &mut write.signers else { unreachable!("a bid has one signer") };
            signature.0[7] ^= u8::from(at >= 20);
            stage.plant(D, &write);
            stage.run_for(ms(100))?;
        }
        stage.bid(D, "honest")?;
        expect(counters(&stage, A).invalid_requests == 1, "only the first forgery reaches the leader")?;
        expect(counters(&stage, D).invalid_requests == 19, "the gateway finds the others")?;
        expect(counters(&stage, A).quarantined_requests == 0, "the gateway's other clients are not slowed")?;
        stage.end()
    });
}
