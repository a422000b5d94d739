//! Roles that are taken back and given again.

use crate::eras::recovered;
use crate::room::*;
use keelway_format::Role::{Admin, Inviter, Reader, Writer};
use keelway_format::*;
use keelway_log::{Decision, repeats};

const ADMIN: u8 = 4;
const INVITER: u8 = 5;
const BOB: u8 = 6;
const NOT_ENTITLED: Decision = Decision::NotYet(NotYet::NotEntitled);
const NOT_WRITER: Decision = Decision::NotYet(NotYet::NotWriter);

fn withdrawn(at: Seq) -> Decision {
    Decision::NotYet(NotYet::Withdrawn { at })
}

/// Entries 1 to 5: an owner, its admin, the admin's inviter, the inviter's writer, and the setting.
fn staffed() -> Room {
    let mut room = Room::new();
    room.must(&[OWNER], grant(Admin, &[ADMIN]));
    room.must(&[ADMIN], grant(Inviter, &[INVITER]));
    room.must(&[INVITER], grant(Writer, &[BOB]));
    room.must(&[ADMIN], let_all_withdraw());
    room
}

#[track_caller]
fn give_back(room: &mut Room, signer: u8, role: Role, to: u8) {
    let write = room.again(signer, grant(role, &[to]));
    assert_eq!(room.offer(&write), Decision::Accept);
}

#[test]
fn nothing_that_was_signed_before_a_withdrawal_undoes_it() {
    let mut room = staffed();
    let (first, invited) = (room.entries[3].write.clone(), room.invited(INVITER, BOB, true));
    let unsent = room.write(&[OWNER], grant(Writer, &[7, BOB]));
    for _ in 0..3 {
        let stale = room.again(OWNER, grant(Writer, &[BOB]));
        let at = room.must(&[BOB], withdraw(&Role::ALL, &[BOB]));
        assert_eq!(
            [&first, &unsent, &stale].map(|write| room.offer(write)),
            [saved(4), withdrawn(at), withdrawn(at)]
        );
        assert_eq!(room.attempt(&[BOB], invited.clone()), withdrawn(at));
        assert_eq!(room.attempt(&[BOB], bid()), NOT_WRITER);
        give_back(&mut room, INVITER, Writer, BOB);
        room.must(&[BOB], invited.clone());
        assert!(!room.policy().may_read(Some(&public(BOB))), "its invitation is passed over");
    }
    assert_eq!(room.policy_entries().len(), 11);
}

#[test]
fn a_revocation_stays_final() {
    let mut room = staffed();
    room.must(&[OWNER], withdraw(&[Writer], &[BOB]));
    let at = room.must(&[OWNER], revoke(&[BOB], Grants::Stand));
    room.must(&[OWNER], withdraw(&Role::ALL, &[BOB]));
    let again = room.again(OWNER, grant(Writer, &[BOB]));
    assert_eq!(room.offer(&again), refused(Refusal::NamesRevokedKey { at }));
    assert_eq!(room.attempt(&[BOB], bid()), refused(Refusal::Revoked { at }));
}

#[test]
fn a_key_gives_up_only_what_it_has_and_takes_only_from_those_that_it_may_revoke() {
    let mut room = staffed();
    room.must(&[ADMIN], grant(Reader, &[7]));
    for (signer, role, from) in [
        (9, Writer, 9),
        (BOB, Reader, BOB),
        (BOB, Reader, 7),
        (INVITER, Reader, 7),
        (INVITER, Admin, ADMIN),
        (ADMIN, Admin, OWNER),
        (OWNER, Admin, OWNER),
    ] {
        assert_eq!(room.attempt(&[signer], withdraw(&[role], &[from])), NOT_ENTITLED);
    }
    room.must(&[OWNER], grant(Writer, &[ADMIN]));
    for (signer, role, from) in [(INVITER, Writer, BOB), (7, Reader, 7), (OWNER, Admin, ADMIN)] {
        let at = room.must(&[signer], withdraw(&[role], &[from]));
        assert_eq!(room.policy().read_until(&public(from)), (role != Writer).then_some(at));
    }
    room.must(&[ADMIN], bid());
    assert_eq!(room.attempt(&[ADMIN], grant(Writer, &[9])), NOT_ENTITLED);
}

#[test]
fn what_a_key_gave_stands_until_a_higher_rank_fells_it() {
    let mut room = staffed();
    for _ in 0..3 {
        room.must(&[OWNER], withdraw(&Role::ALL, &[ADMIN, INVITER]));
        room.must(&[BOB], bid());
        give_back(&mut room, OWNER, Admin, ADMIN);
        give_back(&mut room, OWNER, Inviter, INVITER);
    }
    room.must(&[ADMIN], withdraw(&[Admin], &[ADMIN]));
    give_back(&mut room, INVITER, Writer, ADMIN);
    assert_eq!(room.attempt(&[INVITER], revoke(&[ADMIN], Grants::Fall)), NOT_ENTITLED);
    assert!(room.policy().takes_rights_away(&revoke(&[ADMIN], Grants::Fall)));
    room.must(&[OWNER], revoke(&[ADMIN], Grants::Fall));
    assert_eq!(room.attempt(&[BOB], bid()), NOT_WRITER);
}

#[test]
fn a_full_policy_still_lets_a_key_leave() {
    let mut room = staffed();
    let [leaving, idle] = [BOB, 9].map(|key| room.write(&[INVITER], withdraw(&[Writer], &[key])));
    assert_eq!([&leaving, &idle].map(|write| room.log.has_room_for(write, 1)), [true, false]);
}

#[test]
fn only_a_key_with_a_rank_may_list_more_than_itself_twice() {
    let mut room = staffed();
    let writes = [(BOB, 2), (BOB, 3), (INVITER, 3)]
        .map(|(signer, copies)| room.write(&[signer], withdraw(&[Writer], &vec![BOB; copies])));
    assert_eq!(writes.each_ref().map(|write| room.policy().is_padded_leave(write)), [false, true, false]);
    assert_eq!(room.offer(&writes[1]), Decision::Accept, "one that is committed stays valid");
}

#[test]
fn no_key_below_an_admin_can_shut_older_clients_out() {
    let mut room = Room::new();
    room.must(&[OWNER], grant(Admin, &[ADMIN]));
    room.must(&[OWNER], grant(Inviter, &[INVITER]));
    room.must(&[INVITER], grant(Writer, &[BOB]));
    for signer in [BOB, INVITER] {
        assert_eq!(
            room.attempt(&[signer], withdraw(&[Writer], &[BOB])),
            Decision::NotYet(NotYet::NoWithdrawals)
        );
        assert_eq!(room.attempt(&[signer], let_all_withdraw()), NOT_ENTITLED);
    }
    room.must(&[ADMIN], withdraw(&[Writer], &[BOB]));
}

#[test]
fn older_clients_are_kept_only_from_the_entries_that_they_cannot_read() {
    let mut room = staffed();
    let needless = room.again(OWNER, grant(Reader, &[BOB]));
    assert_eq!(room.offer(&needless), NOT_ENTITLED);
    assert_eq!(room.again(BOB, bid()).check_form(), Err(Refusal::Malformed));
    room.must(&[BOB], withdraw(&[Writer], &[BOB]));
    give_back(&mut room, OWNER, Writer, BOB);
    room.must(&[BOB], bid());
    let is_legible = |version| [4, 5, 6, 7, 8].map(|seq| room.page(seq, seq).is_legible_to(version));
    assert_eq!(is_legible(version::BATCHES), [true, false, false, false, true]);
    assert_eq!(is_legible(version::WITHDRAWALS), [true; 5]);
    assert!(!room.policy_page(1, 9).is_legible_to(version::BATCHES));
    assert!(keelway_log::harms_roster(&Change::withdraw([Writer], keys(&[BOB]))));
}

#[test]
fn a_lost_withdrawal_is_repeated_once_and_no_lost_grant_undoes_the_repeat() {
    let (seed, mut gone) = (staffed(), staffed());
    let lost = [gone.write(&[BOB], withdraw(&[Writer], &[BOB]))];
    gone.offer(&lost[0]);
    assert_eq!(repeats(&lost, &gone.policy_entries()), []);
    (0..5).for_each(|_| _ = gone.must(&[OWNER], bid()));
    let of_the_lost_era = gone.again(OWNER, grant(Writer, &[BOB]));

    let mut room = recovered(seed, 1);
    room.must(&[OWNER], Action::change(Change::Resume { era: 1, open: true }));
    let [repeat] = &repeats(&lost, &room.policy_entries())[..] else { panic!("one repeat is due") };
    let repeat = room.write(&[OWNER], Action::change(repeat.clone()));
    let both = [lost[0].clone(), repeat.clone()];
    assert_eq!(repeats(&both, &room.policy_entries()).len(), 1, "a repeat that is lost too is the same debt");
    room.offer(&repeat);
    assert_eq!(room.attempt(&[BOB], bid()), NOT_WRITER);
    assert_eq!(room.log.other_era(&of_the_lost_era), Some(NotYet::OtherEra));
    give_back(&mut room, OWNER, Writer, BOB);
    assert_eq!(repeats(&both, &room.policy_entries()), []);
}

#[test]
#[ignore = "a limit: its bytes are also those of an invitation that the key signs once it has its rank again"]
fn an_unused_invitation_stays_void_when_its_issuer_regains_its_rank() {
    let mut room = staffed();
    let invited = room.invited(INVITER, 7, true);
    room.must(&[ADMIN], withdraw(&[Inviter], &[INVITER]));
    give_back(&mut room, ADMIN, Inviter, INVITER);
    assert_ne!(room.attempt(&[7], invited), Decision::Accept);
}
