//! Which node the client uses.

use crate::world::{World, editing};
use keelway_format::wire::{Reply, Request};
use keelway_format::{FirstPolicy, NsId};
use keelway_protocol::*;
use std::{sync::Arc, time::Duration};

#[test]
fn a_node_of_another_network_or_version_or_with_a_false_founding_is_passed_over() {
    let scripts: [fn(&mut Reply); 3] = [
        |reply| {
            if let Reply::Hello { network, .. } = reply {
                *network = NsId::default()
            }
        },
        |reply| {
            if let Reply::Hello { version, .. } = reply {
                *version = 9
            }
        },
        |reply| {
            if let Reply::Founding(first) = reply {
                *first = Arc::new(FirstPolicy { name: "other".into(), ..(**first).clone() })
            }
        },
    ];
    let faults = scripts.map(|script| {
        let mut world = World::new(&["bad", "good"]);
        world.tamper = editing(script);
        assert_eq!(world.bid(), Outcome::Saved(2));
        world.faults().remove(0)
    });
    assert!(matches!(faults, [Fault::WrongNetwork(_), Fault::WrongVersion(9), Fault::Lied(_)]));
}

#[test]
fn a_frozen_node_is_left_at_the_first_missed_ping() {
    let mut world = World::new(&["bad", "good"]);
    world.run_for(Duration::from_secs(5));
    world.tamper = Box::new(|_| Vec::new());
    let id =
        world.command(Command::Write { draft: world.draft("bid"), timeout: Duration::from_millis(1100) });
    world.run();
    assert_eq!((world.written(id).outcome, world.faults()), (Outcome::Saved(2), vec![Fault::Silent]));
    assert_eq!(world.requests.iter().filter(|request| **request == Request::Founding).count(), 1);
}

#[test]
fn with_no_node_a_write_is_unknown_and_was_never_signed() {
    let mut world = World::new(&["bad"]);
    world.tamper = Box::new(|_| Vec::new());
    assert_eq!(world.bid(), Outcome::Unknown(Doubt::Unreachable));
    assert_eq!(world.requests, []);
}

#[test]
fn an_idle_client_only_pings() {
    let mut world = World::new(&["good"]);
    assert_eq!(world.bid(), Outcome::Saved(2));
    world.requests.clear();
    world.run_for(Duration::from_secs(200));
    assert_eq!(world.requests, vec![Request::Ping; 10]);
}

#[test]
fn the_leader_is_dialled_now_and_after_it_is_lost() {
    let mut world = World::new(&["gateway"]);
    world.command(Command::DialLeader(world.ns));
    world.run();
    assert_eq!(world.url, "member0");
    world.committee.leader = 2;
    world.cut_connection();
    assert_eq!((world.bid(), &*world.url), (Outcome::Saved(2), "member2"));
}

#[test]
fn a_client_on_tls_dials_no_plain_url() {
    for url in ["https://gateway", " https://gateway", "HTTPS://gateway", "Wss://gateway"] {
        let mut world = World::new(&[url]);
        world.command(Command::DialLeader(world.ns));
        assert_eq!((world.bid(), &*world.url), (Outcome::Saved(2), url));
    }
}

#[test]
fn a_slow_link_is_learned_and_then_left_alone() {
    let mut world = World::new(&["one", "other"]);
    world.crossing = Duration::from_secs(3);
    world.others_write(350);
    let id = world.command(Command::Read(Read::new(world.ns).key(&world.owner)));
    world.run_for(Duration::from_secs(1000));
    assert!(world.entries(id) == world.log());
    assert_eq!(world.faults(), [Fault::Silent, Fault::Silent]);
}

#[test]
fn a_long_queue_that_keeps_moving_is_no_reason_to_leave() {
    let mut world = World::new(&["one", "other"]);
    world.crossing = Duration::from_millis(200);
    let mut last = None;
    for _ in 0..100 {
        last = Some(
            world.command(Command::Write { draft: world.draft("bid"), timeout: Duration::from_secs(25) }),
        );
        world.run_for(Duration::from_millis(5));
    }
    world.run();
    assert_eq!((world.written(last.unwrap()).outcome, world.faults()), (Outcome::Saved(101), vec![]));
}
