//! What a policy keeps of a write that carries an invitation.

use crate::room::*;
use keelway_format::*;
use keelway_log::audit::{ExportWriter, Report};
use keelway_log::{BadEntry, Decision, Fault, Known, PolicyTrail, TrailError};

const GUEST: u8 = 7;

fn with_payload(mut action: Action, text: &'static str) -> Action {
    if let Action::Data { payload, .. } = &mut action {
        *payload = Payload::Bytes(text.into());
    }
    action
}

fn trail(room: &Room, edit: impl FnOnce(&mut Vec<Entry>)) -> Result<PolicyTrail, TrailError> {
    let (mut trail, mut page) = (PolicyTrail::new(room.network(), room.ns()), room.policy_page(1, 99));
    edit(&mut page.entries);
    trail.add(&page, &room.directory).map(|_| trail)
}

#[test]
fn the_policy_is_the_same_whatever_the_first_bid_was() {
    let [low, high] = ["bid 1", "bid 73150"].map(|text| {
        let mut room = Room::new();
        room.must(&[GUEST], with_payload(room.invited(OWNER, GUEST, false), text));
        room
    });
    assert_ne!(low.head().item.root, high.head().item.root);
    assert_eq!(low.head().item.policy_hash, high.head().item.policy_hash);
    assert_eq!(encode(&low.policy_entries()), encode(&high.policy_entries()));
    let trail = trail(&low, |_| {}).unwrap();
    assert!(trail.policy().unwrap().has_role(&public(GUEST), Role::Writer));
}

#[test]
fn only_a_use_that_gives_a_right_changes_the_policy() {
    let mut room = Room::new();
    room.must(&[OWNER], grant(Role::Inviter, &[5]));
    let changes = |room: &mut Room, issuer, may_read| {
        let before = (room.head().item.policy_hash, room.policy().items());
        room.time = room.time.plus_ms(1);
        room.must(&[GUEST], room.invited(issuer, GUEST, may_read));
        before != (room.head().item.policy_hash, room.policy().items())
    };
    let uses = [(5, false), (5, false), (5, true), (5, true), (5, false), (OWNER, false), (OWNER, false)];
    let changed = uses.map(|(issuer, may_read)| changes(&mut room, issuer, may_read));
    assert_eq!(changed, [true, false, true, false, false, true, false]);
    assert_eq!(room.policy_entries().len(), 5);
    assert!(room.log.has_room_for(&room.clone().write(&[GUEST], room.invited(5, GUEST, true)), 0));
}

#[test]
fn a_log_with_both_versions_verifies_from_any_number() {
    let mut room = Room::new();
    for _ in 0..2 {
        room.must(&[6], room.invited_by_version_0(OWNER, 6, false));
        room.must(&[GUEST], room.invited(OWNER, GUEST, true));
    }
    let after = room.entries.get(2).map(|entry| entry.write.body.id);
    let follows = sign(keelway_format::Body { order: after.into(), ..room.body(bid()) }, &[GUEST]);
    assert_eq!(room.offer(&follows), keelway_log::Decision::Accept);
    room.must(&[OWNER], revoke(&[GUEST], Grants::Stand));
    assert_eq!(Vec::from_iter(room.policy_entries().iter().map(|entry| entry.seq)), [1, 2, 3, 4, 7]);
    room.must(&[OWNER], keep_for_a_day());
    for first in 1..=9 {
        let report = verify(room.network(), &room.export(first, 2));
        assert!(matches!(report, Ok(Report::Export(_))), "from {first}: {report:?}");
    }
}

#[test]
fn a_redemption_needs_its_issuers_signature_and_right_and_hides_nothing() {
    let mut room = Room::new();
    room.must(&[GUEST], room.invited(OWNER, GUEST, false));
    room.must(&[OWNER], revoke(&[GUEST], Grants::Stand));
    let bad = |seq, fault| Some(TrailError::Entry(BadEntry { seq, fault }));
    let stolen = trail(&room, |entries| {
        if let Signers::Key(guest, _) = &mut entries[1].write.signers {
            *guest = public(8);
        }
    });
    assert_eq!(stolen.err(), bad(2, Fault::Refused(Refusal::BadSignature)));
    let redemption = |issuer| room.clone().write(&[8], room.invited(issuer, 8, false)).redemption().unwrap();
    let unentitled = trail(&room, |entries| entries[1].write = redemption(5));
    assert_eq!(unentitled.err(), bad(2, Fault::NotAllowed(keelway_format::NotYet::NotEntitled)));
    let whole = trail(&room, |entries| entries[1].write = room.entries[1].write.stripped());
    assert_eq!(whole.err(), Some(keelway_format::ProofError::BadEntries.into()));
    let plain = trail(&room, |entries| entries[1].write = room.clone().write(&[OWNER], bid()).stripped());
    assert_eq!(plain.err(), bad(2, Fault::NotPolicy));
    assert!(trail(&room, |entries| entries[2].write = redemption(OWNER)).is_err(), "it hid a revocation");
}

/// A bid whose invitation 0.2.0 signed to last for so many years.
fn invited_for(room: &mut Room, years: u64) -> Write {
    let mut action = room.invited(OWNER, GUEST, false);
    if let Action::Data { invitation: Some(invitation), .. } = &mut action {
        invitation.expires = Expiry(room.time.0 + years * 31_557_600_000);
        let digest = invitation.claim(room.ns(), public(GUEST)).digest;
        invitation.signature = crate::support::key(OWNER).sign(Purpose::Invitation, &digest);
    }
    room.write(&[GUEST], action)
}

#[test]
fn what_an_older_release_numbered_with_a_very_long_invitation_still_verifies() {
    for years in [8_900, 9_999, 17_000] {
        let mut room = Room::new();
        room.must(&[OWNER], keep_for_a_day());
        room.log.set_old_through(4);
        for _ in 0..2 {
            let write = invited_for(&mut room, years);
            let numbered = room.log.judge_numbered(&Hashed::new(write.clone()), room.time, Known::NEW);
            assert_eq!(numbered, Decision::Accept);
            room.force(&write);
        }
        let leaves = room.entries.iter().map(Entry::leaf);
        let as_of_old = leaves.fold(Hash::default(), |hash, leaf| next_policy_hash(&hash, &leaf));
        assert_eq!(room.head().item.policy_hash, as_of_old);

        let mut unmarked = ExportWriter::new(Vec::new(), &room.directory, &room.head(), 1, &[]).unwrap();
        unmarked.page(&room.page(1, 4), &room.directory).unwrap();
        verify(room.network(), &unmarked.finish().unwrap()).unwrap();

        room.must(&[8], room.invited(OWNER, 8, false));
        assert!(trail(&room, |_| {}).unwrap().policy().unwrap().has_role(&public(GUEST), Role::Writer));
        (1..=6).for_each(|first| drop(verify(room.network(), &room.export(first, 2)).unwrap()));
    }
}
