//! Trap 1: signatures on which verifiers differ.

use crate::stage::*;
use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::scalar::Scalar;
use keelway_format::{Action, Change, PublicKey, Purpose, SecretKey, Signature, Signers, Write};
use keelway_protocol::{Command, Outcome, Read};
use keelway_sim::{ms, sign_with_nonce};

/// Signs the write again, with a small-order point added to the signature's own.
fn with_torsion(mut write: Write, key: &SecretKey, nonce: u64) -> Write {
    let point = EdwardsPoint::mul_base(&Scalar::from(nonce)) + EIGHT_TORSION[1 + nonce as usize % 7];
    let message = Purpose::Write.message(&write.body.digest(write.author()));
    let signature = sign_with_nonce(&key.seed(), &key.public().0, &message, nonce.into(), point.compress().0);
    write.signers = Signers::Key(key.public(), Signature(signature));
    write
}

#[test]
fn trap_01_every_node_and_reader_takes_a_small_order_component_alone_and_in_a_batch() {
    holds(|| {
        let mut stage = Stage::new()?;
        let (user, read) = (stage.via(D), Read::new(stage.app.ns).key(&stage.app.owner).follow());
        let reader = stage.call(user, Command::Read(read));
        for nonces in [1..2, 2..200] {
            for nonce in nonces.clone() {
                let bid = with_torsion(stage.signed_bid("a bid", 30_000), &stage.bidder, nonce);
                stage.submit(user, &bid, ms(10_000));
            }
            stage.demand("every bid is read", |world| world.reading(reader).at == 1 + nonces.end)?;
        }
        stage.end()
    });
}

#[test]
fn trap_01_nobody_writes_under_a_small_order_key() {
    const REFUSED: &str = "a write that anybody could have signed is refused";
    needs("usable-keys", REFUSED, || {
        let mut stage = Stage::new()?;
        stage.change(Change::SetOpen(true))?;
        let (mut write, identity) = (stage.signed_bid("", 30_000), EIGHT_TORSION[0].compress().0);
        let signature = [identity, [0; 32]].concat().try_into().expect("it is 64 bytes");
        write.body.action = Action::data("signed by nobody");
        write.signers = Signers::Key(PublicKey(EIGHT_TORSION[1].compress().0), Signature(signature));
        stage.tell("it goes to the leader with no client to check it first");
        stage.plant(A, &write);
        stage.run_for(ms(100))?;
        let next = stage.signed_bid("honest", 30_000);
        expect(stage.offer(A, &next)? == Outcome::Saved(4), REFUSED)?;
        stage.end()
    });
}
