//! Committees of their own, growth and the loss of the founders, all while writes go on.

use crate::load::{Load, quick};
use keelway_devnet::Spec;
use keelway_format::{NsId, Placement, Prefix};
use keelway_node::config::Repair;
use keelway_ops::survey::{Committee, Survey};
use keelway_roster::placement::prefix_bits;
use std::time::Duration;

fn spec(nodes: usize) -> Spec {
    Spec { nodes, members: Some(3), repair: quick(), ..Spec::default() }
}

/// The namespace's own committee, once it has a leader and is not changing.
fn own(survey: &Survey, ns: NsId) -> Option<&Committee> {
    survey.committees.get(&Prefix::whole(ns)).filter(|one| one.leader.is_some() && one.outgoing.is_empty())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_namespace_that_asks_gets_a_committee_of_its_own_of_the_size_and_at_the_sites_it_names() {
    let mut load = Load::start(Spec { sites: 2, ..spec(6) }).await;
    let quiet = load.quiet(8).await;
    let placements = [
        Placement { own_committee: true, ..Placement::default() },
        Placement { members: Some(5), ..Placement::default() },
        Placement { sites: vec!["site2".into()], ..Placement::default() },
    ];
    let mut asking = Vec::new();
    for placement in placements {
        let ns = load.create(&format!("{placement:?}"), placement).await;
        load.write(ns, 100, Duration::from_millis(10));
        asking.push(ns);
    }
    let placed = |survey: &Survey| {
        let at_site2 =
            |one: &Committee| one.members.iter().all(|member| survey.nodes[member].site == "site2");
        own(survey, asking[0]).is_some()
            && own(survey, asking[1]).is_some_and(|one| one.members.len() == 5)
            && own(survey, asking[2]).is_some_and(at_site2)
    };
    let survey = load.until("each is placed as it asks", placed).await;
    assert!(quiet.iter().all(|ns| own(&survey, *ns).is_none()));
    load.check(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_can_give_every_namespace_a_committee_and_each_outlives_a_node() {
    let mut load = Load::start(Spec { own_committees: true, ..spec(4) }).await;
    let all = load.quiet(40).await;
    load.until("each has a committee", |survey| all.iter().all(|ns| own(survey, *ns).is_some())).await;
    load.devnet.kill(0).unwrap();
    load.until("the dead node is replaced in each", |survey| survey.degraded() == 0).await;
    load.check(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_namespace_that_crowds_its_neighbours_is_carved_out_and_then_moved_to_nodes_with_room() {
    // Any delay counts: on a fast, idle machine this load costs its neighbours under a millisecond.
    let repair = Repair { busy_writes_per_s: Some(100), crowding_delay: Some(Duration::ZERO), ..quick() };
    let mut load = Load::start(Spec { repair, seatless: 3, ..spec(6) }).await;
    let quiet = load.quiet(8).await;
    let hot = load.create("hot", Placement::default()).await;
    (0..256).for_each(|_| load.write(hot, 1000, Duration::ZERO));
    load.until("it has a committee", |survey| own(survey, hot).is_some()).await;
    let spares: Vec<_> = load.devnet.nodes()[3..].iter().map(|node| node.key).collect();
    let has_room = |one: &Committee| one.members.iter().all(|member| spares.contains(member));
    let survey = load.until("it has nodes to itself", |survey| own(survey, hot).is_some_and(has_room)).await;
    assert!(quiet.iter().all(|ns| own(&survey, *ns).is_none()));
    load.check(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_grows_from_three_nodes_and_outlives_its_founders() {
    let (nodes, namespaces) =
        if std::env::var_os("KEELWAY_FULL_SIZE").is_some() { (100, 300) } else { (12, 24) };
    let mut load = Load::start(spec(3)).await;
    load.quiet(namespaces).await;
    load.devnet.add(nodes - 3).unwrap();
    let seats = |survey: &Survey| -> Vec<usize> {
        survey.nodes.values().map(|node| node.seats.as_ref().map_or(0, |seats| seats.total)).collect()
    };
    let committees = 1 << prefix_bits(nodes, 3);
    let is_even = |survey: &Survey| {
        let seats = seats(survey);
        survey.committees.len() == committees
            && seats.iter().sum::<usize>() == 3 * committees
            && seats.iter().all(|held| held.abs_diff(3 * committees / nodes) <= 3)
    };
    let survey = load.until("the prefixes are split and the seats are even", is_even).await;
    println!("{committees} committees. Seats: {:?}", seats(&survey));

    load.client.discover().await.unwrap();
    for founder in 0..3 {
        load.devnet.kill(founder).unwrap();
        load.devnet.wipe(founder).unwrap();
        let is_whole = |survey: &Survey| survey.degraded() == 0 && survey.stalls(&[]).is_empty();
        load.until("a founder is replaced everywhere", is_whole).await;
    }
    // Every node that a newcomer's network file names is dead, and so is every node in a wiped one's.
    let newcomer = load.devnet.add(1).unwrap().start;
    load.check(newcomer).await;
}
