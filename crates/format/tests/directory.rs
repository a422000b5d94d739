//! A directory believes only what an unbroken chain of majorities has signed.

mod support;

use keelway_format::ProofError::*;
use keelway_format::*;
use support::*;

fn all() -> Prefix {
    Prefix::default()
}

fn head(first_byte: u8) -> Head {
    let ns = NsId([first_byte; 32]);
    Head { ns, size: 1, root: Hash([1; 32]), policy_hash: Hash([2; 32]), time: Time(3) }
}

fn joint() -> Charter {
    charter(all(), 1, &[2, 3, 4], &[0, 1, 2])
}

fn moved() -> Directory {
    let mut directory = directory();
    for handover in move_away(directory.network()) {
        assert_eq!(directory.learn(&handover), Ok(true));
        assert_eq!(directory.learn(&handover), Ok(false));
    }
    directory
}

#[test]
fn a_certificate_needs_a_majority_of_distinct_members() {
    let directory = directory();
    let verify = |nodes: &[u32]| {
        directory.verify_item(&Quorum::new(directory.network(), 0, nodes).certify(1, head(0)))
    };
    assert_eq!([verify(&[0, 2]), verify(&[0, 1, 2])], [Ok(()), Ok(())]);
    for nodes in [&[][..], &[1], &[1, 1], &[2, 0], &[0, 3], &[0, 1, 3]] {
        assert_eq!(verify(nodes), Err(NoMajority), "{nodes:?}");
    }
}

#[test]
fn a_certificate_serves_one_network_statement_and_item() {
    let directory = directory();
    let sound = Quorum::new(directory.network(), 0, &[0, 1]).certify(1, head(0));
    let foreign = Quorum::new(NsId([9; 32]), 0, &[0, 1]).certify(1, head(0));
    assert_eq!(directory.verify_item(&foreign), Err(NoMajority));
    assert_eq!(directory.verify_item(&Certified { item: head(1), ..sound.clone() }), Err(NotUnderRoot));
    assert_eq!(directory.verify_item(&Certified { position: 0, ..sound.clone() }), Err(NotUnderRoot));
    let mut later = Certificate::clone(&sound.certificate);
    later.statement.term += 1;
    assert_eq!(directory.verify(&later), Err(NoMajority));
}

#[test]
fn no_altered_byte_of_a_handover_changes_what_is_learned() {
    let bytes = encode(&move_away(directory().network())[0]);
    for at in 0..bytes.len() {
        let (mut altered, mut directory) = (bytes.clone(), directory());
        altered[at] ^= 1;
        if decode(&altered).is_ok_and(|handover| directory.learn(&handover).is_ok()) {
            assert_eq!(directory.latest(&all()), Some(&joint()), "byte {at}");
        }
    }
}

#[test]
fn a_committee_has_no_say_outside_its_prefix() {
    let [low, high] = [0, 1].map(|bit| Prefix::nth(bit, 1));
    let mut directory = Directory::new(founding(&[low, high])).unwrap();
    let quorum = Quorum { committee: low, ..Quorum::new(directory.network(), 0, &[0, 1]) };
    assert_eq!(directory.verify_item(&quorum.certify(1, head(0x7f))), Ok(()));
    assert_eq!(directory.verify_item(&quorum.certify(1, head(0x80))), Err(WrongCommittee));
    let outside = charter(Prefix::nth(3, 2), 0, &[0, 1, 2], &[]);
    assert_eq!(directory.learn(&quorum.certify(2, outside)), Err(WrongCommittee));
}

#[test]
fn the_first_committees_cover_each_id_once() {
    let [low, high] = [0, 1].map(|bit| Prefix::nth(bit, 1));
    for committees in [&[][..], &[low], &[high], &[low, low, high], &[all(), low], &[low, Prefix::nth(3, 2)]]
    {
        assert_eq!(Directory::new(founding(committees)).err(), Some(BadGenesis), "{committees:?}");
    }
}

#[test]
fn after_a_move_the_new_members_sign() {
    let directory = moved();
    let verify = |nodes: &[u32]| {
        directory.verify_item(&Quorum::new(directory.network(), 2, nodes).certify(9, head(0)))
    };
    assert_eq!([verify(&[3, 4]), verify(&[0, 1])], [Ok(()), Err(NoMajority)]);
    assert_eq!(directory.chain(&all()), move_away(directory.network()));
}

#[test]
fn trap_11_half_of_a_joint_charter_proves_nothing() {
    let network = directory().network();
    for half in [&[0, 1][..], &[3, 4], &[2, 3, 4], &[0, 1, 2]] {
        let handover = Quorum::new(network, 1, half).certify(1, joint());
        assert_eq!(directory().learn(&handover), Err(NoMajority), "{half:?}");
        assert_eq!(moved().verify_item(&Quorum::new(network, 1, half).certify(2, head(0))), Err(NoMajority));
        assert_eq!(
            keelway_marks::without_rule("joint-certificate", || directory().learn(&handover)),
            Ok(true)
        );
    }
}

#[test]
fn strangers_cannot_hand_a_committee_to_themselves() {
    let network = directory().network();
    let seize = |generation, charter| {
        directory().learn(&Quorum::new(network, generation, &[5, 6]).certify(1, charter))
    };
    assert_eq!(seize(1, charter(all(), 1, &[5, 6, 7], &[])), Err(BadHandover));
    assert_eq!(seize(1, charter(all(), 1, &[5, 6, 7], &[5, 6, 7])), Err(BadHandover));
    assert_eq!(seize(1, charter(all(), 1, &[5, 6, 7], &[0, 1, 2])), Err(NoMajority));
    assert_eq!(seize(0, charter(all(), 0, &[5, 6, 7], &[])), Err(BadHandover));
    assert_eq!(seize(0, charter(Prefix::nth(0, 1), 0, &[0, 1, 2], &[])), Err(NoMajority));
}

#[test]
fn a_generation_cannot_be_skipped_or_bent() {
    let mut directory = directory();
    let network = directory.network();
    let [first, second] = move_away(network);
    assert_eq!(directory.learn(&second), Err(UnknownCharter { committee: all(), generation: 1 }));
    assert_eq!(directory.learn(&Quorum::new(network, 0, &[0, 1]).certify(1, joint())), Err(BadHandover));
    assert_eq!(directory.learn(&first), Ok(true));
    for bent in [charter(all(), 2, &[3, 4, 5], &[]), charter(all(), 2, &[2, 3, 4], &[0, 1, 2])] {
        assert_eq!(
            directory.learn(&Quorum::new(network, 2, &[1, 2, 3, 4]).certify(2, bent)),
            Err(BadHandover)
        );
    }
}

#[test]
fn one_node_cannot_hold_two_seats() {
    let mut doubled = joint();
    doubled.members[2].node = doubled.members[1].node;
    let handover = Quorum::new(directory().network(), 1, &[1, 2, 3]).certify(1, doubled);
    assert_eq!(directory().learn(&handover), Err(BadHandover));
}

#[test]
fn a_second_charter_for_one_generation_is_a_fork() {
    let mut directory = moved();
    let rival =
        Quorum::new(directory.network(), 1, &[0, 1, 5]).certify(1, charter(all(), 1, &[0, 1, 5], &[0, 1, 2]));
    assert_eq!(directory.learn(&rival), Err(ForkedCharter { committee: all(), generation: 1 }));
    assert_eq!(directory.charter(&all(), 1), Some(&joint()));
}

#[test]
fn a_child_starts_on_its_parents_members_and_takes_its_ids() {
    let (mut directory, child) = (moved(), Prefix::nth(1, 1));
    let network = directory.network();
    let birth = |generation, signers: &[u32], nodes: &[u32]| {
        Quorum::new(network, generation, signers).certify(5, charter(child, 0, nodes, &[]))
    };
    assert_eq!(directory.learn(&birth(2, &[3, 4], &[3, 4, 5])), Err(BadHandover));
    assert_eq!(directory.learn(&birth(1, &[1, 2, 3], &[2, 3, 4])), Err(BadHandover));
    assert_eq!(directory.learn(&birth(2, &[3, 4], &[2, 3, 4])), Ok(true));
    assert_eq!([0x7f, 0x80].map(|byte| directory.owner(NsId([byte; 32])).committee), [all(), child]);

    let mut newcomer = support::directory();
    for handover in directory.chain(&child) {
        assert_eq!(newcomer.learn(&handover), Ok(true));
    }
    assert_eq!(newcomer.latest(&child), directory.latest(&child));
}

#[test]
fn a_chain_that_no_message_holds_is_learned_in_parts() {
    let (mut source, mut learner) = (directory(), directory());
    let (network, child) = (source.network(), Prefix::nth(1, 1));
    for committee in [all(), child] {
        if committee == child {
            let birth = charter(child, 0, &[0, 1, 2], &[]);
            source.restore(Quorum::new(network, 10_000, &[0, 1]).certify(1, birth));
        }
        for generation in 1..=10_000 {
            let (new, old) =
                if (generation + 1) % 4 < 2 { ([0, 1, 2], [0, 1, 3]) } else { ([0, 1, 3], [0, 1, 2]) };
            let next = charter(committee, generation, &new, if generation % 2 == 1 { &old } else { &[] });
            let quorum = Quorum { committee, ..Quorum::new(network, generation, &[0, 1]) };
            source.restore(quorum.certify(generation, next));
        }
    }
    assert!(encode(&source.chain(&child)).len() > limits::MESSAGE_BYTES);
    assert_eq!(source.chain_end(&child, usize::MAX), source.chain(&child));
    let end = source.chain_end(&child, limits::CHAIN_BYTES);
    assert!(matches!(learner.learn(&end[0]), Err(ProofError::UnknownCharter { .. })));
    loop {
        let part = source.chain_after(&child, learner.reach(&child), limits::CHAIN_BYTES);
        assert!(encode(&(&end, &part)).len() < limits::PAGE_BYTES);
        if part.iter().filter(|handover| learner.learn(handover).unwrap()).count() == 0 {
            break assert_eq!(part.last(), end.last());
        }
    }
    assert_eq!(learner.latest(&child), source.latest(&child));
}
