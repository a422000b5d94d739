//! A survey takes nothing for healthy that it has not seen.

use keelway_format::{Prefix, PublicKey};
use keelway_node::seats::Seats;
use keelway_node::survey::{Node, Survey, Trial};
use serde_json::json;
use std::collections::BTreeMap;

const MEMBERS: [PublicKey; 3] = [PublicKey([1; 32]), PublicKey([2; 32]), PublicKey([3; 32])];

/// A member that sits on the first `held` committees, and leads none.
fn member(key: PublicKey, held: u32) -> Node {
    let seat = |n| {
        json!({"committee": Prefix::nth(n, 16), "generation": 0, "members": MEMBERS, "outgoing": [],
               "leads": false, "votes": true, "gated": false, "waits_for": [], "copied": false,
               "last_index": 0, "stored": {}})
    };
    let seats = json!({"node": key, "time": 0, "version": 3, "roster_size": 1, "total": held, "leads": 0,
                       "traffic": {"writes_per_s": 0, "hottest": [], "seconds": []}, "process": 1,
                       "peer_protocol": 0, "stopping": false, "disk_full": false, "clock_faults": [], "answered_ms_ago": {},
                       "seats": Vec::from_iter((0..held).map(seat))});
    let (site, url) = Default::default();
    Node {
        silence: None,
        name: key.to_string(),
        key,
        operator: key,
        site,
        url,
        retired: false,
        seats: serde_json::from_value(seats).unwrap(),
    }
}

#[tokio::test]
async fn a_member_that_lacks_only_the_last_of_thousands_of_seats_is_missed() {
    let mut nodes = Vec::new();
    for (key, held) in MEMBERS.into_iter().zip([4400, 4400, 4300]) {
        let node = member(key, held);
        let whole = node.seats.clone().unwrap();
        let seats = Seats::all(async |from| Ok::<_, ()>(whole.page(from, usize::MAX))).await.ok();
        nodes.push(Node { seats, ..node });
    }
    let survey = Survey::new(nodes, [].iter(), None);
    assert_eq!((survey.committees.len(), survey.degraded()), (4400, 100));
    assert_eq!(survey.stalls_without(&MEMBERS[..1]).len(), 100);
}

#[test]
fn a_member_that_no_leader_has_seen_to_store_cannot_stand_in_for_another() {
    let mut survey = Survey::new(MEMBERS.map(|key| member(key, 1)).into(), [].iter(), None);
    survey
        .committees
        .values_mut()
        .for_each(|one| one.trial = Some(Trial { after_index: 0, certified: true }));
    assert_eq!(survey.stalls(&[]), []);
    assert_eq!(survey.stalls_without(&MEMBERS[..1]).len(), 1);
}

#[test]
fn a_member_that_cannot_talk_to_its_leader_is_missed() {
    let mut nodes = MEMBERS.map(|key| member(key, 1));
    nodes[0].seats.as_mut().unwrap().seats[0].leads = true;
    nodes[2].seats.as_mut().unwrap().peer_protocol = 10;
    assert_eq!(Survey::new(nodes.into(), [].iter(), None).degraded(), 1);
}

#[test]
fn a_committee_must_keep_its_quorum_among_the_members_that_it_moves_to() {
    let ([first, second, leaving], newcomer) = (MEMBERS, PublicKey([4; 32]));
    let mut nodes = Vec::from(MEMBERS.map(|key| member(key, 1)));
    nodes[1].seats.as_mut().unwrap().seats[0].aim = vec![first, second, newcomer];
    nodes.push(member(newcomer, 0));
    let survey = Survey::new(nodes, [].iter(), None);
    for harmless in [&[first][..], &[newcomer], &[newcomer, leaving]] {
        assert_eq!(survey.stalls_without(harmless), []);
    }
    let [stall] = &survey.stalls_without(&[first, newcomer])[..] else { panic!("one stall is due") };
    assert_eq!(stall.waits_for, [first.to_string(), newcomer.to_string()]);
    assert!(survey.committees[&stall.committee].concerns(&[newcomer]));
}

#[test]
fn a_copy_whose_replica_is_empty_is_named_for_confirmation() {
    let mut nodes = MEMBERS.map(|key| member(key, 1));
    for (at, node) in nodes.iter_mut().enumerate() {
        let seat = &mut node.seats.as_mut().unwrap().seats[0];
        (seat.gated, seat.copied, seat.votes) = (true, at < 2, at > 0);
    }
    assert_eq!(Survey::new(nodes.into(), [].iter(), None).stalls(&[])[0].copied.len(), 2);
}

#[test]
fn nobody_is_told_to_vouch_for_a_copy() {
    let vouch = |is_copy| {
        let mut nodes = MEMBERS.map(|key| member(key, 1));
        let seat = &mut nodes[0].seats.as_mut().unwrap().seats[0];
        (seat.gated, seat.copied) = (true, is_copy);
        nodes[2].seats = None;
        Survey::new(nodes.into(), [].iter(), None).stalls(&[]).remove(0).vouch.len()
    };
    assert_eq!([false, true].map(vouch), [1, 0]);
}

#[test]
fn a_copy_that_waits_for_an_absent_member_is_named() {
    let mut nodes = MEMBERS.map(|key| member(key, 1));
    let seat = &mut nodes[0].seats.as_mut().unwrap().seats[0];
    (seat.gated, seat.copied) = (true, true);
    nodes[2].seats = None;
    let stall = Survey::new(nodes.into(), [].iter(), None).stalls(&[]).remove(0);
    assert_eq!(json!(stall)["restored"], json!([MEMBERS[0].to_string()]));
}

#[test]
fn a_copy_that_holds_an_undone_move_does_not_speak_for_a_committee_that_has_a_leader() {
    let mut nodes = MEMBERS.map(|key| member(key, 1));
    nodes[0].seats.as_mut().unwrap().seats[0].leads = true;
    let seat = &mut nodes[2].seats.as_mut().unwrap().seats[0];
    (seat.gated, seat.copied, seat.generation) = (true, true, 2);
    seat.members = vec![MEMBERS[2], PublicKey([4; 32]), PublicKey([5; 32])];
    let survey = Survey::new(nodes.into(), [].iter(), None);
    assert_eq!(survey.stalls(&[]), []);
    assert!(survey.committees.values().all(|one| one.members == MEMBERS));
}

/// The first member leads the second and third. A fourth node knows of a move that takes the first one's seat.
fn with_a_later_list() -> Vec<Node> {
    let fourth = PublicKey([4; 32]);
    let mut nodes = Vec::from(MEMBERS.map(|key| member(key, 1)));
    nodes[0].seats.as_mut().unwrap().seats[0].leads = true;
    nodes.push(member(fourth, 1));
    let seat = &mut nodes[3].seats.as_mut().unwrap().seats[0];
    (seat.generation, seat.members) = (2, vec![MEMBERS[1], MEMBERS[2], fourth]);
    nodes
}

#[test]
fn a_node_that_knows_an_undone_move_neither_frees_a_member_nor_stalls_its_committee() {
    for gated in [false, true] {
        let mut nodes = with_a_later_list();
        nodes[1].seats = None;
        nodes[3].seats.as_mut().unwrap().seats[0].gated = gated;
        let survey = Survey::new(nodes, [].iter(), None);
        assert_eq!(survey.stalls_without(&MEMBERS[..1]).len(), 1);
        assert_eq!(survey.stalls(&[]), []);
        assert!(survey.committees.values().all(|one| one.members == MEMBERS));
    }
}

#[test]
fn a_stop_must_be_safe_under_both_lists_when_a_leader_has_no_following() {
    let mut nodes = with_a_later_list();
    nodes[1].seats = None;
    nodes[2].seats.as_mut().unwrap().seats = nodes[3].seats.as_ref().unwrap().seats.clone();
    let survey = Survey::new(nodes, [].iter(), None);
    assert!(survey.committees.values().all(|one| one.generation == 2));
    for node in [MEMBERS[0], PublicKey([4; 32])] {
        assert_eq!(survey.stalls_without(&[node]).len(), 1);
    }
}

#[test]
fn a_retired_node_is_called_silent_only_while_it_holds_a_seat_and_never_by_its_replacements_name() {
    let gone = |key| Node { name: "node1".into(), retired: true, seats: None, ..member(key, 0) };
    let replacement = Node { name: "node1".into(), ..member(MEMBERS[1], 1) };
    let survey = Survey::new(vec![gone(PublicKey([9; 32])), gone(MEMBERS[0]), replacement], [].iter(), None);
    assert_eq!(survey.silent(), ["node1 (01010101)"]);
}

#[test]
fn a_survey_says_that_it_may_lack_the_children_of_a_committee_that_is_wholly_silent() {
    let mut survey = Survey::new(MEMBERS.map(|key| member(key, 1)).into(), [].iter(), None);
    let may_be_short = |survey: &Survey| survey.warnings().iter().any(|text| text.contains("may be short"));
    assert!(!may_be_short(&survey));
    let (committee, members) = (Prefix::nth(1, 1), vec![PublicKey([9; 32])]);
    survey.add(keelway_core::Charted { committee, generation: 0, members, outgoing: Vec::new() });
    assert!(may_be_short(&survey) && survey.unsurveyed() == [committee]);
}

#[test]
fn a_majority_that_answers_on_new_disks_is_sent_to_the_stewards() {
    let nodes = MEMBERS.into_iter().zip([1, 0, 0]).map(|(key, held)| member(key, held));
    let stalls = Survey::new(nodes.collect(), [].iter(), None).stalls(&[]);
    assert!(stalls[0].advice()[0].contains("keelway recover") && stalls[0].emptied.len() == 2);
}

#[test]
fn members_whose_logs_end_before_a_known_move_are_named_and_offered_no_vouch() {
    let outrun = |key| {
        let mut node = member(key, 1);
        let seat = &mut node.seats.as_mut().unwrap().seats[0];
        let (committee, members) = (seat.committee, MEMBERS.to_vec());
        seat.unreached =
            Some(keelway_core::Charted { committee, generation: 2, members, outgoing: Vec::new() });
        seat.gated = true;
        node
    };
    let stalls = Survey::new(MEMBERS[..2].iter().copied().map(outrun).collect(), [].iter(), None).stalls(&[]);
    assert_eq!((stalls[0].outrun.len(), stalls[0].vouch.len()), (2, 0));
    assert!(stalls[0].advice()[0].contains("ends before a change of members"));
}

#[test]
fn a_member_is_slow_only_beside_a_much_quicker_fellow_and_at_its_first_slow_stage() {
    let named = |figures: [(u64, u64); 3]| {
        let mut nodes = MEMBERS.map(|key| member(key, 1));
        for (node, (stalled_ms, flush_us)) in nodes.iter_mut().zip(figures) {
            let stages = json!({"node_late": {"count": 100, "mean_us": 0, "stalled_ms": stalled_ms},
                                "member_flush": {"count": 100, "mean_us": flush_us, "stalled_ms": 0}});
            node.seats.as_mut().unwrap().recent =
                serde_json::from_value(json!({"span_ms": 10_000, "stages": stages})).unwrap();
        }
        let slow = Survey::new(nodes.into(), [].iter(), None).slow();
        BTreeMap::from_iter(
            slow.iter().map(|one| (MEMBERS.iter().position(|key| *key == one.key).unwrap(), one.stage)),
        )
    };
    assert_eq!(named([(0, 500), (0, 5_000), (400, 500)]), [].into());
    assert_eq!(named([(0, 30_000), (0, 40_000), (0, 50_000)]), [].into());
    assert_eq!(
        named([(0, 500), (0, 40_000), (3_000, 40_000)]),
        [(1, "member_flush"), (2, "node_late")].into()
    );
    assert_eq!(named([(0, 500), (u64::MAX, u64::MAX), (0, 500)]), [(1, "node_late")].into());
}
