//! An outcome never lies. Each trap is shown to spring when its rule is removed.

use crate::room::*;
use keelway_format::*;
use keelway_log::{Decision, Log};
use keelway_marks::without_rule;

#[test]
fn trap_2_a_write_that_a_grant_could_let_in_is_not_refused() {
    let refused_then_saved = || {
        let mut room = Room::new();
        let early = room.write(&[6], bid());
        let answer = room.offer(&early);
        room.must(&[OWNER], grant(Role::Writer, &[6]));
        assert_eq!(room.offer(&early), Decision::Accept);
        matches!(answer, Decision::Final(_))
    };
    assert!(!refused_then_saved());
    assert!(without_rule("not-writer-is-not-final", refused_then_saved));
}

#[test]
fn trap_6_a_retry_gets_its_first_number_whatever_came_since() {
    let mut room = Room::new();
    room.must(&[OWNER], grant(Role::Writer, &[6]));
    let write = room.write(&[6], bid());
    assert_eq!(room.offer(&write), Decision::Accept);
    let at = room.must(&[OWNER], revoke(&[6], Grants::Stand));
    assert_eq!(room.offer(&write), saved(3));
    assert_eq!(without_rule("duplicate-first", || room.offer(&write)), refused(Refusal::Revoked { at }));
    room.must(&[OWNER], Action::change(Change::Close));
    room.must(&[OWNER], Action::change(Change::Delete));
    room.time = room.time.plus_ms(1 << 40);
    assert_eq!(room.offer(&write), saved(3));
}

#[test]
fn trap_8_a_change_signed_by_two_sets_of_owners_applies_once() {
    let second_answer = || {
        let mut room = Room::unborn(Owners::new(2, keys(&[1, 2, 3, 4])), Vec::new());
        room.must(&[1, 2], room.create());
        let body = room.body(Action::change(Change::SetOpen(true)));
        assert_eq!(room.offer(&sign(body.clone(), &[1, 2])), Decision::Accept);
        room.must(&[1, 2], Action::change(Change::SetOpen(false)));
        room.offer(&sign(body, &[3, 4]))
    };
    assert_eq!(second_answer(), saved(2));
    assert_eq!(without_rule("owners-are-one-author", second_answer), Decision::Accept);
}

#[test]
fn trap_9_an_invitation_outlives_neither_its_issuer_nor_its_guest() {
    let mut room = Room::new();
    room.must(&[OWNER], grant(Role::Inviter, &[5]));
    let at = room.must(&[OWNER], revoke(&[5, 6], Grants::Stand));
    let unused = room.write(&[7], room.invited(5, 7, false));
    let fresh = room.write(&[6], room.invited(OWNER, 6, false));
    assert_eq!(room.offer(&unused), refused(Refusal::IssuerRevoked { at }));
    assert_eq!(room.offer(&fresh), refused(Refusal::Revoked { at }));
    assert_eq!(
        room.attempt(&[OWNER], grant(Role::Writer, &[7, 6])),
        refused(Refusal::NamesRevokedKey { at })
    );
    assert_eq!(without_rule("issuer-unrevoked", || room.offer(&unused)), Decision::Accept);
    assert_eq!(without_rule("revocation-is-for-ever", || room.offer(&fresh)), Decision::Accept);
}

#[test]
fn a_name_is_one_write_under_any_deadline_and_never_two() {
    let mut room = Room::new();
    let ns = room.ns();
    let named = |ms, payload| {
        sign(Body::new(ns, WriteId::from_text("lot 7", START.plus_ms(ms)), Action::data(payload)), &[OWNER])
    };
    room.time = START.plus_ms(2);
    assert_eq!(room.offer(&named(1, "100")), refused(Refusal::Expired { now: room.time }));
    assert_eq!(room.offer(&named(1 << 40, "100")), Decision::Accept);
    assert_eq!(room.offer(&named(1, "100")), saved(2));
    assert_eq!(room.offer(&named(5, "200")), refused(Refusal::Conflict { at: 2 }));
}

#[test]
fn an_automatic_id_lands_only_in_the_minutes_before_its_deadline() {
    let mut room = Room::new();
    let deadline = START.plus_ms(limits::DEADLINE_AHEAD_MS + 1);
    let write =
        Hashed::new(sign(Body { id: WriteId::Auto { deadline, nonce: 0 }, ..room.body(bid()) }, &[OWNER]));
    let late = deadline.plus_ms(1);
    for (time, decision) in [
        (START, Decision::NotYet(NotYet::DeadlineTooFar { now: START })),
        (START.plus_ms(1), Decision::Accept),
        (deadline, Decision::Accept),
        (late, refused(Refusal::Expired { now: late })),
    ] {
        room.time = time;
        assert_eq!(room.judge(&write), decision);
    }
}

#[test]
fn a_write_waits_for_its_predecessor_and_its_number() {
    let mut room = Room::new();
    let [first, lost] = [(); 2].map(|()| room.write(&[OWNER], bid()));
    room.time = room.time.plus_ms(limits::DEFAULT_DEADLINE_MS);
    let [second, orphan] = [&first, &lost]
        .map(|write| sign(Body { order: Order::After(write.body.id), ..room.body(bid()) }, &[OWNER]));
    let third = sign(Body { expect_seq: Some(3), ..room.body(bid()) }, &[OWNER]);
    assert_eq!(room.offer(&second), Decision::NotYet(NotYet::PredecessorMissing));
    assert_eq!(room.offer(&third), Decision::NotYet(NotYet::SeqAhead { last: 1 }));
    assert_eq!(room.offer(&first), Decision::Accept);
    room.time = room.time.plus_ms(1);
    assert_eq!(room.offer(&second), Decision::Accept);
    assert_eq!(room.offer(&third), refused(Refusal::SeqPassed { last: 3 }));
    assert_eq!(room.offer(&orphan), refused(Refusal::PredecessorLost));
}

#[test]
fn a_namespace_is_created_once_by_its_owner_on_its_network() {
    let mut room = Room::unborn(Owners::one(public(OWNER)), Vec::new());
    let early = room.write(&[OWNER], bid());
    assert_eq!(room.offer(&early), Decision::NotYet(NotYet::NoNamespace));
    room.time = room.time.plus_ms(limits::DEFAULT_DEADLINE_MS + 1);
    assert_eq!(room.offer(&early), refused(Refusal::Expired { now: room.time }));
    assert_eq!(room.attempt(&[2], room.create()), Decision::NotYet(NotYet::NotEntitled));
    let mut abroad = room.clone();
    abroad.log = Log::new(NsId([9; 32]), room.ns());
    assert_eq!(abroad.attempt(&[OWNER], room.create()), refused(Refusal::WrongNetwork));
    assert_eq!(room.must(&[OWNER], room.create()), 1);
    assert_eq!(room.attempt(&[OWNER], room.create()), saved(1));
    let at = room.must(&[OWNER], revoke(&[2], Grants::Fall));
    assert_eq!(room.attempt(&[2], room.create()), refused(Refusal::Revoked { at }));

    let mut stillborn = Room::unborn(Owners::one(public(OWNER)), vec![Change::Delete]);
    assert_eq!(stillborn.attempt(&[OWNER], stillborn.create()), refused(Refusal::Malformed));
}

#[test]
fn a_founding_policy_creates_only_its_own_networks_roster() {
    let mut room = Room::new();
    room.first = FirstPolicy::clone(room.directory.founding());
    room.log = Log::new(NsId([9; 32]), room.network());
    assert_eq!(room.attempt(&[198], room.create()), refused(Refusal::WrongNetwork));
    room.log = Log::new(room.network(), room.network());
    assert_eq!(room.must(&[198], room.create()), 1);
}

#[test]
fn an_id_that_the_owners_used_shows_nothing_to_others_who_sign_as_owners() {
    let mut room = Room::unborn(Owners::new(2, keys(&[1, 2, 3])), Vec::new());
    room.must(&[1, 2], room.create());
    room.must(&[1, 2], Action::change(Change::SetOwners(Owners::new(2, keys(&[3, 4, 5])))));
    let ns = room.ns();
    let guess = |name, payload, signers: &[u8]| {
        let body = Body::new(ns, WriteId::from_text(name, START.plus_ms(1)), Action::data(payload));
        body.clone().with_shares(signers.iter().map(|key| body.share(&crate::support::key(*key))).collect())
    };
    assert_eq!(room.offer(&guess("reserve", "700", &[3, 4])), Decision::Accept);
    room.must(&[3, 4], Action::change(Change::SetOwners(Owners::new(2, keys(&[6, 7])))));
    for ending in [revoke(&[3], Grants::Fall), Action::change(Change::Delete)] {
        room.must(&[6, 7], ending);
        // A stranger, too few owners, and those who were the owners only before.
        for signers in [&[9][..], &[4], &[6], &[4, 6], &[1, 2]] {
            let unused = room.offer(&guess("unused", "700", signers));
            assert_eq!(room.offer(&guess("reserve", "700", signers)), unused, "{signers:?}");
            assert_eq!(room.offer(&guess("reserve", "800", signers)), unused, "{signers:?}");
        }
        for signers in [[3, 4], [4, 5], [6, 7]] {
            assert_eq!(room.offer(&guess("reserve", "700", &signers)), saved(3));
            assert_eq!(room.offer(&guess("reserve", "800", &signers)), refused(Refusal::Conflict { at: 3 }));
        }
    }
}

#[test]
fn a_repeated_creation_is_saved_only_for_those_who_could_have_made_it() {
    let mut room = Room::unborn(Owners::new(2, keys(&[1, 2, 3])), Vec::new());
    room.must(&[1, 2], room.create());
    for signers in [&[9][..], &[1], &[1, 9]] {
        assert_eq!(room.attempt(signers, room.create()), Decision::NotYet(NotYet::NotEntitled));
    }
    assert_eq!(room.attempt(&[2, 3], room.create()), saved(1));
    assert_eq!(without_rule("creations-are-signed", || room.attempt(&[9], room.create())), saved(1));
}

#[test]
fn a_harmful_change_to_the_roster_is_refused_but_passes_once_it_has_a_number() {
    let mut room = Room::new();
    room.first = FirstPolicy::clone(room.directory.founding());
    room.log = Log::new(room.network(), room.network());
    room.must(&[198], room.create());
    let retention = Retention { max_age_ms: Some(1), max_bytes: None };
    let write = Hashed::new(room.write(&[198], Action::change(Change::SetRetention(retention))));
    assert_eq!(room.judge(&write), refused(Refusal::Malformed));
    assert_eq!(room.log.judge_numbered(&write, room.time, keelway_log::Known::NEW), Decision::Accept);
}

#[test]
fn a_write_that_names_a_signing_waits_for_that_very_one() {
    let mut room = Room::new();
    let deadline = room.time.plus_ms(9000);
    let mut linked = |name: &str, nonce, after: Option<(&str, u64)>| {
        let id = |name| WriteId::from_text(name, deadline);
        let after = after.map(|(name, nonce)| Box::new(Predecessor { id: id(name), signing: Some(nonce) }));
        sign(Body { id: id(name), order: Order::Signing { nonce, after }, ..room.body(bid()) }, &[OWNER])
    };
    let (a, b, c) = (linked("a", 1, None), linked("b", 2, Some(("a", 1))), linked("c", 3, Some(("b", 2))));
    let (anothers_b, anothers_d) = (linked("b", 8, None), linked("d", 9, Some(("b", 8))));
    let missing = Decision::NotYet(NotYet::PredecessorMissing);
    assert_eq!(room.offer(&anothers_b), Decision::Accept);
    assert_eq!(room.offer(&b), Decision::Final(Verdict::Saved(2)));
    assert_eq!(room.offer(&c), missing);
    assert_eq!(room.offer(&a), Decision::Accept);
    assert_eq!(room.offer(&c), missing);
    assert_eq!(room.offer(&anothers_d), Decision::Accept);
}
