//! A committee that forks leaves evidence, and an honest one cannot be framed.

use crate::room::*;
use crate::support::{Quorum, charter, move_away};
use keelway_format::*;
use keelway_log::audit::{AuditError, Conflict, Evidence, Fork, Report};

/// Two histories that share entries 1 to 3. The first has 6 entries and the second 9.
fn twins() -> [Room; 2] {
    let mut room = Room::new();
    room.must(&[OWNER], bid());
    room.must(&[OWNER], bid());
    let mut rival = room.clone();
    rival.body(bid());
    (0..3).for_each(|_| _ = room.must(&[OWNER], Action::data("ours")));
    (0..6).for_each(|_| _ = rival.must(&[OWNER], Action::data("theirs")));
    [room, rival]
}

/// Goes through a file, in both orders.
fn conflict(room: &Room, a: Evidence, b: Evidence) -> Option<Conflict> {
    let [one, other] = [Fork(a.clone(), b.clone()), Fork(b, a)].map(|fork| {
        match verify(room.network(), &fork.to_file(&room.directory)) {
            Ok(Report::Fork(conflict)) => Some(conflict),
            Err(AuditError::NoConflict) => None,
            other => panic!("{other:?}"),
        }
    });
    assert_eq!(one.map(variant), other.map(variant));
    one
}

fn page(room: &Room, first: Seq, last: Seq) -> Evidence {
    Evidence::page(&room.page(first, last)).unwrap()
}

fn receipt(room: &Room, index: u64, write: &Write, seq: Seq) -> Evidence {
    Evidence::receipt(room.receipt(index, write, Verdict::Saved(seq)), write)
}

#[test]
fn two_histories_conflict_wherever_they_can_be_compared() {
    let [room, rival] = twins();
    let at = |size| Some(Conflict::History { ns: room.ns(), size });
    assert_eq!(conflict(&room, page(&room, 2, 4), page(&rival, 5, 7)), at(4));
    assert_eq!(conflict(&room, page(&room, 1, 5), page(&rival, 3, 8)), at(5));
    assert_eq!(conflict(&room, Evidence::head(room.head()), page(&rival, 7, 7)), at(6));
    assert_eq!(conflict(&room, page(&room, 1, 3), page(&rival, 1, 3)), None);
    let other_policy = room.quorum.certify(99, Head { policy_hash: Hash::default(), ..room.head().item });
    assert_eq!(conflict(&room, Evidence::head(room.head()), Evidence::head(other_policy)), at(6));
}

#[test]
fn a_number_given_twice_or_a_write_saved_twice_is_a_fork() {
    let [room, rival] = twins();
    let (ns, ours, theirs) = (room.ns(), &room.entries[3].write, &rival.entries[3].write);
    let reused = Some(Conflict::Number { ns, seq: 4 });
    assert_eq!(conflict(&room, receipt(&room, 4, ours, 4), receipt(&rival, 5, theirs, 4)), reused);
    assert_eq!(
        conflict(&room, receipt(&room, 4, ours, 4), Evidence::entry(&rival.page(1, 9), 4).unwrap()),
        reused
    );
    let twice = conflict(&room, receipt(&room, 4, ours, 4), receipt(&room, 7, ours, 7));
    assert_eq!(twice, Some(Conflict::SavedTwice { ns, at: [4, 7] }));
}

#[test]
fn two_batches_or_two_charters_in_one_place_are_a_fork() {
    let (mut room, committee) = (Room::new(), Prefix::default());
    let [a, b] = [1, 2].map(|byte| Evidence::Certificate(room.quorum.sign(5, Hash([byte; 32]))));
    assert_eq!(conflict(&room, a, b), Some(Conflict::Batch { committee, index: 5 }));

    let [joint, _] = move_away(room.network());
    let rival =
        Quorum::new(room.network(), 1, &[0, 1]).certify(7, charter(committee, 1, &[0, 1, 5], &[0, 1, 2]));
    let [a, b] = [joint.clone(), rival].map(Evidence::Handover);
    assert_eq!(conflict(&room, a.clone(), b.clone()), Some(Conflict::Charter { committee, generation: 1 }));
    room.directory.restore(joint);
    assert_eq!(conflict(&room, a, b), Some(Conflict::Charter { committee, generation: 1 }));
}

#[test]
fn nothing_that_an_honest_committee_says_is_a_fork() {
    let mut room = Room::unborn(Owners::one(public(OWNER)), Vec::new());
    let mut said = vec![Evidence::head(room.head())];
    let named = |room: &mut Room| {
        sign(Body { id: WriteId::from_text("lot 7", room.time), ..room.body(bid()) }, &[OWNER])
    };
    for seq in 1..=5 {
        let write = match seq {
            1 => room.write(&[OWNER], room.create()),
            2 => named(&mut room),
            _ => room.write(&[OWNER], bid()),
        };
        room.force(&write);
        said.extend([
            receipt(&room, 100 + seq, &write, seq),
            Evidence::entry(&room.page(1, seq), seq).unwrap(),
        ]);
        said.extend((1..=seq).map(|first| page(&room, first, seq.min(first + 1))));
    }
    room.time = room.time.plus_ms(1);
    let (signed_anew, created_again) = (named(&mut room), room.write(&[2], room.create()));
    said.extend([receipt(&room, 200, &signed_anew, 2), receipt(&room, 201, &created_again, 1)]);
    said.push(Evidence::head(room.quorum.certify(202, room.log.head(room.time))));
    said.push(Evidence::head(
        room.quorum.certify(203, Head { ns: NsId([9; 32]), root: Hash([9; 32]), ..room.head().item }),
    ));
    for (a, b) in said.iter().flat_map(|a| said.iter().map(move |b| (a, b))) {
        assert_eq!(Fork(a.clone(), b.clone()).check(&room.directory), Ok(None));
    }
}

#[test]
fn made_up_evidence_frames_nobody() {
    let [mut room, mut rival] = twins();
    let (honest, theirs) = (page(&room, 1, 6), rival.entries[3].clone());
    let Evidence::History(mut history) = honest.clone() else { panic!("not a history") };
    let misplaced = Evidence::Entry { history: history.clone(), entry: Box::new(theirs.clone()) };
    history.span.as_mut().unwrap().1[3] = theirs.leaf();
    let borrowed =
        Evidence::receipt(room.receipt(4, &room.entries[3].write, Verdict::Saved(4)), &theirs.write);
    rival.quorum.nodes.pop();
    for made_up in [Evidence::History(history), misplaced, borrowed, page(&rival, 1, 9)] {
        assert!(Fork(honest.clone(), made_up).check(&room.directory).is_err());
    }

    let [mut joint, _] = move_away(room.network());
    room.directory.restore(joint.clone());
    joint.certificate = rival.quorum.sign(6, Hash([9; 32]));
    assert_eq!(Fork(honest, Evidence::Handover(joint)).check(&room.directory), Ok(None));
}

#[test]
fn creations_that_are_passed_off_as_data_frame_nobody() {
    let mut room = Room::new();
    let [a, b] = [7, 8].map(|index| {
        let again = relabelled(&room.write(&[OWNER], room.create()));
        receipt(&room, index, &again, 1)
    });
    assert_eq!(conflict(&room, a.clone(), b), None);
    assert_eq!(conflict(&room, a, Evidence::entry(&room.page(1, 1), 1).unwrap()), None);
}

#[test]
fn a_receipt_does_not_pass_a_change_off_as_data() {
    let mut room = Room::new();
    let close = room.write(&[OWNER], Action::change(Change::Close));
    let receipt = room.receipt(2, &close, Verdict::Saved(2));
    for (shown, proved) in [(close.clone(), Some(close.clone())), (relabelled(&close), None)] {
        let file = keelway_log::audit::receipt_file(&room.directory, &receipt, Some(&shown));
        let Ok(Report::Receipt { write, .. }) = verify(room.network(), &file) else { panic!("no receipt") };
        assert_eq!(write.map(|write| *write), proved);
    }
}
