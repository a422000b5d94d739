//! Only the stewards can begin an era, and a directory that knows of one refuses those whom it replaced.

mod support;

use keelway_format::ProofError::*;
use keelway_format::*;
use std::sync::Arc;
use support::*;

const STEWARD: u8 = 198;

fn prefix(text: &str) -> Prefix {
    text.parse().unwrap()
}

fn all() -> Prefix {
    Prefix::default()
}

fn quorum(committee: Prefix, generation: u64, nodes: &[u32]) -> Quorum {
    Quorum { committee, ..Quorum::new(directory().network(), generation, nodes) }
}

fn certificate(committee: Prefix, era: Era, nodes: &[u32]) -> Arc<Certificate> {
    quorum(committee, first_generation(era), nodes).sign(1, Hash([1; 32]))
}

fn birth(child: Prefix, era: Era, nodes: &[u32]) -> Handover {
    let first = first_generation(era);
    quorum(all(), first, nodes).certify(9, charter(child, first, nodes, &[]))
}

fn replacing_all(era: Era, keeps: &[Prefix]) -> Arc<DecreeProof> {
    decree(directory().network(), era, vec![decreed(all(), keeps, &[3, 4, 5])])
}

/// The same decree under other stewards, each of whom is named by the one before.
fn signed_after(era: Era, rotations: &[(u8, Change)], signer: u8) -> Arc<DecreeProof> {
    let write = |signer, action| roster_write(directory().network(), signer, action);
    Arc::new(DecreeProof {
        rotations: rotations.iter().map(|(by, change)| write(*by, Action::change(change.clone()))).collect(),
        write: write(signer, replacing_all(era, &[]).write.body.action.clone()),
    })
}

fn one(number: u8) -> Owners {
    Owners::one(key(number).public())
}

#[test]
fn a_decree_seats_its_committee_and_unseats_the_one_before() {
    let mut directory = directory();
    let (old, new) = (certificate(all(), 0, &[0, 1]), certificate(all(), 1, &[3, 4]));
    assert_eq!((directory.verify(&old), directory.verify(&new)), (Ok(()), Err(UnknownEra { era: 1 })));
    let proof = replacing_all(1, &[]);
    assert_eq!([directory.learn_decree(&proof), directory.learn_decree(&proof)], [Ok(true), Ok(false)]);
    assert_eq!(directory.verify(&new), Ok(()));
    assert_eq!(directory.verify(&old), Err(Replaced { committee: all(), era: 1 }));
    assert_eq!(directory.verify_past(&old), Ok(()));
    assert_eq!(directory.verify(&certificate(all(), 1, &[0, 1])), Err(NoMajority));
}

#[test]
fn a_replaced_committee_gains_nothing_by_moving_or_by_bearing_children() {
    let mut directory = directory();
    directory.learn_decree(&replacing_all(1, &[])).unwrap();
    for handover in move_away(directory.network()).into_iter().chain([birth(prefix("80/1"), 0, &[0, 1, 2])]) {
        assert_eq!(directory.learn(&handover), Ok(true));
        assert!(matches!(directory.verify(&handover.certificate), Err(Replaced { .. })));
    }
    assert!(matches!(directory.verify(&certificate(prefix("80/1"), 0, &[0, 1])), Err(Replaced { .. })));
    assert_eq!(directory.charters().map(Charter::era).collect::<Vec<_>>(), [1]);
    assert_eq!(directory.chain(&all()), []);
}

#[test]
fn a_kept_child_serves_on_whether_it_is_met_before_the_decree_or_after() {
    let (kept, lost) = (prefix("80/1"), prefix("40/2"));
    let births = [kept, lost].map(|child| birth(child, 0, &[0, 1, 2]));
    for decree_first in [true, false] {
        let mut directory = directory();
        if decree_first {
            directory.learn_decree(&replacing_all(1, &[kept])).unwrap();
            assert_eq!(directory.reach(&kept), Reach { committee: all(), generation: 0 });
        }
        births.iter().for_each(|birth| assert_eq!(directory.learn(birth), Ok(true)));
        directory.learn_decree(&replacing_all(1, &[kept])).unwrap();
        assert_eq!(directory.verify(&certificate(kept, 0, &[0, 1])), Ok(()));
        assert!(matches!(directory.verify(&certificate(lost, 0, &[0, 1])), Err(Replaced { .. })));
        assert_eq!(directory.chain(&kept), births[..1]);
        assert_eq!([0x80, 0x40].map(|byte| directory.owner(NsId([byte; 32])).committee), [kept, all()]);
        assert_eq!(directory.learn(&birth(prefix("c0/2"), 1, &[3, 4, 5])), Err(BadHandover));
    }
}

#[test]
fn a_decreed_committee_moves_and_bears_children_within_its_era() {
    let (mut directory, first) = (directory(), first_generation(1));
    let child = birth(prefix("80/1"), 1, &[3, 4, 5]);
    assert_eq!(directory.learn(&child), Err(UnknownEra { era: 1 }));
    directory.learn_decree(&replacing_all(1, &[])).unwrap();
    let joint =
        quorum(all(), first + 1, &[3, 4]).certify(2, charter(all(), first + 1, &[3, 4, 6], &[3, 4, 5]));
    assert_eq!([directory.learn(&child), directory.learn(&joint)], [Ok(true), Ok(true)]);
    assert_eq!((directory.chain(&all()), directory.chain(&prefix("80/1"))), (vec![joint], vec![child]));
    for (parent, era) in [(quorum(all(), first, &[3, 4]), 0), (quorum(all(), 0, &[0, 1]), 1)] {
        let nodes = if era == 0 { [3, 4, 5] } else { [0, 1, 2] };
        let child = parent.certify(3, charter(prefix("40/2"), first_generation(era), &nodes, &[]));
        assert_eq!(directory.learn(&child), Err(BadHandover));
    }
}

#[test]
fn decrees_may_come_in_any_order() {
    let half = prefix("80/1");
    let proofs = [
        decree(directory().network(), 1, vec![decreed(half, &[], &[3, 4, 5])]),
        replacing_all(2, &[]),
        replacing_all(3, &[half]),
    ];
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut directory = directory();
        order.iter().for_each(|at| assert_eq!(directory.learn_decree(&proofs[*at]), Ok(true)));
        assert_eq!((directory.era_at(&all()), directory.era_at(&half)), (3, 2));
        assert_eq!(directory.charters().map(Charter::era).collect::<Vec<_>>(), [3]);
        assert_eq!(directory.verify_past(&certificate(half, 1, &[3, 4])), Ok(()));
    }
}

#[test]
fn only_the_stewards_of_the_day_can_sign_a_decree() {
    let to = |number| Change::SetOwners(one(number));
    let commit = (STEWARD, Change::SetRecovery(Some(one(3).commitment())));
    let recover = |number| (number, Change::Recover(one(number)));
    for (rotations, signer, holds) in [
        (vec![], 1, false),
        (vec![(STEWARD, to(1))], 1, true),
        (vec![(STEWARD, to(1))], STEWARD, false),
        (vec![(1, to(1))], 1, false),
        (vec![(STEWARD, to(1)), (1, to(2))], 2, true),
        (vec![(STEWARD, to(1)), (STEWARD, to(2))], 2, false),
        (vec![(STEWARD, Change::Close)], STEWARD, false),
        (vec![commit.clone(), recover(3)], 3, true),
        (vec![commit.clone(), recover(4)], 4, false),
        (
            vec![
                commit.clone(),
                (STEWARD, Change::set([Setting::Recovery(None), Setting::Open(false)])),
                recover(3),
            ],
            3,
            false,
        ),
        (
            vec![
                (STEWARD, Change::set([Setting::Recovery(Some(one(3).commitment())), Setting::Open(false)])),
                recover(3),
            ],
            3,
            true,
        ),
        (vec![commit, (STEWARD, Change::SetRecovery(None)), recover(3)], 3, false),
        (
            vec![(STEWARD, Change::SetOwners(Owners::new(2, vec![key(1).public(), key(2).public()])))],
            1,
            false,
        ),
    ] {
        let learned = directory().learn_decree(&signed_after(1, &rotations, signer));
        assert_eq!(learned, if holds { Ok(true) } else { Err(BadDecree) }, "{rotations:?} {signer}");
    }
    let foreign = decree(NsId([9; 32]), 1, vec![decreed(all(), &[], &[3])]);
    assert_eq!(directory().learn_decree(&foreign), Err(BadDecree));
}

#[test]
fn former_stewards_cannot_outbid_their_successors() {
    let to = |number| Change::SetOwners(one(number));
    let mut directory = directory();
    directory.learn_decree(&signed_after(1, &[(STEWARD, to(1))], 1)).unwrap();
    for forged in [signed_after(2, &[], STEWARD), signed_after(2, &[(STEWARD, to(8)), (8, to(9))], 9)] {
        assert_eq!(directory.learn_decree(&forged), Err(FormerStewards { era: 2 }));
    }
    assert_eq!(directory.learn_decree(&replacing_all(1, &[prefix("80/1")])), Err(ForkedDecree { era: 1 }));
    assert_eq!(directory.learn_decree(&signed_after(2, &[(STEWARD, to(1)), (1, to(2))], 2)), Ok(true));
}

#[test]
fn a_malformed_decree_is_refused_though_the_stewards_signed_it() {
    let new = |keeps: &[&str], nodes: &[u32]| {
        decreed(prefix("80/1"), &keeps.iter().map(|keep| prefix(keep)).collect::<Vec<_>>(), nodes)
    };
    for (era, committees) in [
        (0, vec![new(&[], &[3])]),
        (limits::ERA + 1, vec![new(&[], &[3])]),
        (1, vec![]),
        (1, vec![new(&[], &[])]),
        (1, vec![new(&[], &[3, 3])]),
        (1, vec![new(&[], &[3]), new(&[], &[4])]),
        (1, vec![new(&["80/1"], &[3])]),
        (1, vec![new(&["40/2"], &[3])]),
        (1, vec![new(&["c0/2", "80/2"], &[3])]),
        (1, vec![new(&["c0/2", "e0/3"], &[3])]),
    ] {
        let proof = decree(directory().network(), era, committees);
        assert_eq!(directory().learn_decree(&proof), Err(BadDecree), "{:?}", Decree::of(&proof.write));
    }
}

#[test]
fn no_altered_byte_of_a_proof_changes_the_decree() {
    let sound = signed_after(1, &[(STEWARD, Change::SetOwners(one(1)))], 1);
    let bytes = encode(&sound);
    for at in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[at] ^= 1;
        assert!(
            decode(&altered).map_or(true, |proof| directory().learn_decree(&proof).is_err()),
            "byte {at}"
        );
    }
}
