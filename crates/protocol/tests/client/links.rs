//! Thin, long and guarded links cost a client time, and nothing else.

use crate::committee::key;
use crate::world::{TIMEOUT, World};
use keelway_format::wire::{Query, Reply, Request};
use keelway_format::*;
use keelway_protocol::*;
use std::{sync::Arc, time::Duration};

const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn discovering(url: &str) -> World {
    World::configured(Config::new(vec![url.into()]))
}

#[test]
fn pages_that_take_longer_than_every_limit_arrive_on_one_connection() {
    let mut world = World::new(&["one", "other"]);
    (world.crossing, world.trickles) = (secs(45), true);
    world.others_write(100);
    let id = world.command(Command::Read(world.all()));
    world.run_for(secs(1000));
    assert!(world.entries(id) == world.log());
    assert_eq!((world.ended(id), world.faults()), (Some(Ok(())), vec![]));
}

#[test]
fn a_message_that_never_ends_does_not_hold_the_client() {
    let mut world = World::new(&["one", "other"]);
    (world.crossing, world.trickles) = (secs(10_000), true);
    let id = world.command(Command::Read(world.all()));
    world.run_for(secs(400));
    assert_eq!(world.ended(id), Some(Err(ReadError::Timeout(Doubt::NoAnswer))));
}

#[test]
fn a_page_does_not_time_out_behind_the_clients_other_pages() {
    let mut world = World::new(&["one", "other"]);
    world.crossing = Duration::from_millis(500);
    world.others_write(6);
    let ids: Vec<Id> = (0..100).map(|_| world.command(Command::Read(world.all()))).collect();
    world.run_for(secs(200));
    assert!(ids.iter().all(|id| world.entries(*id) == world.log()));
    assert_eq!(world.faults(), []);
}

#[test]
fn nor_when_the_connection_is_then_lost() {
    let mut world = World::new(&["one", "other"]);
    world.crossing = Duration::from_millis(500);
    world.others_write(6);
    let ids: Vec<Id> = (0..100).map(|_| world.command(Command::Read(world.all()))).collect();
    world.run_for(secs(30));
    world.cut_connection();
    world.run_for(secs(200));
    assert!(ids.iter().all(|id| world.entries(*id) == world.log()));
}

#[test]
fn a_group_asks_for_no_more_pages_than_a_thin_link_soon_carries() {
    let mut world = World::new(&["one", "other"]);
    (world.crossing, world.trickles) = (secs(1), true);
    world.others_do(Action::data(vec![0; 200_000]));
    let read = Read { group: Some(1), ..world.all() };
    let ids: Vec<Id> = (0..15).map(|_| world.command(Command::Read(read.clone()))).collect();
    for _ in 0..100 {
        world.run_for(secs(1));
        let is_for_page = |request: &&Request| {
            matches!(request, Request::Query { query: Query::Read { limit: 1.., .. }, .. })
        };
        let ended = ids.iter().filter(|id| world.ended(**id).is_some()).count();
        let asked = world.requests.iter().filter(is_for_page).count();
        assert!(asked <= ended + 6, "{asked} pages were asked for, and {ended} have come");
    }
    assert!(ids.iter().all(|id| world.entries(*id) == world.log()));
}

#[test]
fn a_charter_that_waits_behind_the_clients_own_pages_costs_no_connection() {
    let mut world = World::new(&["one", "other"]);
    world.crossing = Duration::from_millis(500);
    world.committee.replace_members();
    world.others_write(6);
    let ids: Vec<Id> = (0..100).map(|_| world.command(Command::Read(world.all()))).collect();
    world.run_for(secs(200));
    assert_eq!(world.faults(), []);
    assert!(ids.iter().all(|id| world.entries(*id) == world.log()));
}

#[test]
fn a_node_that_keeps_naming_unknown_committees_is_left() {
    let mut world = World::new(&["bad", "other"]);
    world.intercept = Box::new(|request| matches!(request, Request::Query { .. }).then(Vec::new));
    world.command(Command::Read(world.all().start(Start::Earliest)));
    world.run_for(Duration::from_millis(100));
    let Some(&Request::Query { tag, ns, token, query }) = world.requests.last() else { panic!("it asks") };
    for number in 0..10 {
        let Reply::Page { tag, mut page } = world.committee.answer(tag, ns, token, query) else {
            panic!("a page")
        };
        let certificate = &mut Arc::make_mut(&mut page).head.certificate;
        Arc::make_mut(certificate).statement.committee = Prefix::whole(NsId([number; 32]));
        if world.url == "bad" {
            world.reply(Reply::Page { tag, page });
        }
        world.run_for(secs(1));
    }
    assert_eq!(world.faults(), [Fault::Stalled]);
}

#[test]
fn other_pages_do_not_excuse_a_read_whose_token_cannot_be_judged() {
    let mut world = World::new(&["bad"]);
    world.others_write(3);
    world.intercept = Box::new(|request| match *request {
        Request::Query { tag, query: Query::Read { from: 2, .. }, .. } => {
            Some(vec![Reply::Declined { tag, why: challenge::WANTED }])
        }
        _ => None,
    });
    let access = Access::Token(Token::sign(&world.owner, world.ns, world.log_time.plus_ms(600_000)));
    let id = world.command(Command::Read(Read { access, from: Start::At(2), ..world.all() }));
    for _ in 0..60 {
        world.command(Command::Read(Read { from: Start::At(3), ..world.all() }));
        world.run_for(secs(1));
    }
    assert_eq!(world.ended(id), Some(Err(ReadError::Timeout(Doubt::Busy))));
}

fn is_for_a_charter(request: &Request) -> bool {
    matches!(request, Request::Query { query, .. } if query.locates())
}

#[test]
fn a_node_that_freezes_between_a_page_and_its_charter_is_left_at_once() {
    let mut world = World::new(&["bad", "other"]);
    world.committee.replace_members();
    let mut is_frozen = false;
    world.intercept = Box::new(move |request| {
        is_frozen |= is_for_a_charter(request);
        is_frozen.then(Vec::new)
    });
    world.command(Command::Read(Read { from: Start::At(1), ..world.all() }));
    world.run_for(secs(2));
    assert_eq!(world.faults(), [Fault::Silent]);
}

#[test]
fn a_page_whose_charter_does_not_come_times_out() {
    for limit in [secs(3), TIMEOUT, secs(60)] {
        let mut world = World::new(&["bad"]);
        world.committee.replace_members();
        world.intercept = Box::new(|request| is_for_a_charter(request).then(Vec::new));
        let id =
            world.command(Command::Read(Read { from: Start::At(1), timeout: Some(limit), ..world.all() }));
        world.run_for(limit + secs(10));
        assert_eq!(world.ended(id), Some(Err(ReadError::Timeout(Doubt::NoAnswer))), "{limit:?}");
    }
}

#[test]
fn one_node_that_shows_another_move_ends_nothing() {
    let mut world = World::new(&["bad", "other"]);
    let mut revived = world.committee.clone();
    revived.move_elsewhere();
    world.committee.replace_members();
    assert!(world.ask(Question::Head).is_ok());
    world.intercept = Box::new(move |request| match *request {
        Request::Query { tag, ns, token, query } => Some(vec![revived.answer(tag, ns, token, query)]),
        _ => None,
    });
    assert!(world.ask(Question::Head).is_ok() && world.caught_one_lie());
}

#[test]
fn nor_does_one_that_replays_again_and_again_while_the_others_are_down() {
    for has_moved in [false, true] {
        let mut world = World::new(&["bad", "other", "third"]);
        let mut old = world.committee.clone();
        if has_moved {
            old.move_elsewhere();
            world.committee.replace_members();
        }
        world.others_write(3);
        let follow = world.read(world.all().follow());
        world.intercept = Box::new(move |request| match *request {
            Request::Query { tag, ns, token, query } => Some(vec![old.answer(tag, ns, token, query)]),
            _ => None,
        });
        world.is_hidden = |url| url != "bad";
        world.cut_connection();
        world.run_for(secs(120));
        assert!(world.dialled.iter().filter(|url| *url == "bad").count() > 3);
        assert_eq!(world.ended(follow), None, "{has_moved}");
    }
}

/// How a follow ends once the first URL shows a shorter log.
fn follow_shortened(urls: &[&str], is_hidden: fn(&str) -> bool) -> Option<Result<(), ReadError>> {
    let mut world = World::configured(Config::new(urls.iter().map(|url| url.to_string()).collect()));
    let old = world.committee.clone();
    world.others_write(3);
    assert!(world.ask(Question::Locate).is_ok());
    let follow = world.read(world.all().follow());
    world.intercept = Box::new(move |request| match *request {
        Request::Query { tag, ns, token, query } => Some(vec![old.answer(tag, ns, token, query)]),
        _ => None,
    });
    world.is_hidden = is_hidden;
    world.cut_connection();
    world.run_for(secs(120));
    assert!(world.dialled.iter().any(|url| url == "member0"));
    world.ended(follow)
}

#[test]
fn the_only_url_that_works_is_believed_that_a_log_is_shorter() {
    for urls in [&["bad"][..], &["bad", "bad"]] {
        let ended = follow_shortened(urls, |url| url != "bad");
        assert!(matches!(ended, Some(Err(ReadError::Behind { .. }))), "{ended:?}");
    }
}

#[test]
fn but_not_while_one_of_the_nodes_that_it_named_can_be_reached() {
    assert_eq!(follow_shortened(&["bad"], |url| url != "bad" && url != "member2"), None);
}

#[test]
fn a_long_round_trip_is_learned_from_the_dial() {
    let mut world = World::new(&["one"]);
    world.round_trip = Duration::from_millis(1400);
    for seq in 2..6 {
        assert_eq!(world.bid(), Outcome::Saved(seq));
    }
    world.round_trip = secs(2);
    for seq in 6..10 {
        assert_eq!(world.bid(), Outcome::Saved(seq));
    }
    assert_eq!(world.faults(), []);
}

#[test]
fn a_node_that_is_busy_and_saves_other_writes_is_kept() {
    let mut world = World::new(&["bad", "other"]);
    world.intercept = Box::new(|request| match request {
        Request::Write { tag, write } if write.payload().is_some_and(|payload| payload == "unlucky") => {
            Some(vec![Reply::Declined { tag: *tag, why: Decline::Busy { retry_ms: 50 } }])
        }
        _ => None,
    });
    world.command(Command::Write { draft: world.draft("unlucky"), timeout: TIMEOUT });
    for _ in 0..100 {
        world.command(Command::Write { draft: world.draft("bid"), timeout: TIMEOUT });
        world.run_for(Duration::from_millis(100));
    }
    assert_eq!((world.faults(), world.log().len()), (vec![], 101));
    world.run();
    assert_eq!(
        (world.faults(), world.log().len()),
        (vec![Fault::Stalled], 102),
        "it is left once nothing moves"
    );
}

#[test]
fn the_users_url_is_dialled_before_members_that_may_be_hidden() {
    let mut world = discovering("balancer");
    world.is_hidden = |url| url != "balancer";
    world.ask(Question::Locate).unwrap();
    world.cut_connection();
    assert_eq!(world.bid(), Outcome::Saved(2));
    assert_eq!(world.dialled, ["balancer"; 2]);

    world.is_hidden = |_| true;
    world.cut_connection();
    world.run_for(secs(60));
    assert_eq!(world.dialled[2..7], ["balancer", "member0", "balancer", "member1", "balancer"]);
}

#[test]
fn a_client_knows_other_nodes_from_its_first_connection() {
    let mut world = discovering("balancer");
    assert_eq!(world.bid(), Outcome::Saved(2));
    world.requests.retain(|sent| *sent != Request::STEWARDS);
    assert!(matches!(
        world.requests[..],
        [Request::Founding, Request::Write { .. }, Request::Query { .. }, ..]
    ));
    world.is_hidden = |url| url == "balancer";
    world.cut_connection();
    assert_eq!((world.bid(), &*world.url), (Outcome::Saved(3), "member0"));
}

#[test]
fn an_idle_client_hears_of_new_nodes_before_the_old_ones_are_gone() {
    let mut world = discovering("member0");
    assert_eq!(world.bid(), Outcome::Saved(2));
    world.committee.replace_members();
    world.run_for(secs(300));
    world.is_hidden = |url| url < "member3";
    world.cut_connection();
    assert_eq!((world.bid(), &*world.url), (Outcome::Saved(3), "member3"));

    world.committee.replace_members();
    world.cut_connection();
    world.run();
    world.is_hidden = |url| url < "member6";
    world.cut_connection();
    world.run_for(secs(200));
    assert_eq!((world.bid(), &*world.url), (Outcome::Saved(4), "member6"));
}

#[test]
fn a_node_is_not_left_because_the_roster_does_not_answer() {
    let mut world = discovering("bad");
    world.intercept = Box::new(|request| matches!(request, Request::Query { .. }).then(Vec::new));
    world.run_for(secs(1000));
    let is_scout = |request: &&Request| matches!(request, Request::Query { query: Query::Locate, .. });
    assert!((3..7).contains(&world.requests.iter().filter(is_scout).count()));
    assert_eq!(world.faults(), []);
}

#[test]
fn many_stalled_consumers_share_one_budget_and_each_can_still_finish() {
    const BUDGET: usize = 4 << 20;
    let mut world = World::tuned(&["good"], Tuning { all_read_ahead_bytes: BUDGET, ..Tuning::default() });
    world.consuming = false;
    (0..40).for_each(|_| world.others_do(Action::data(vec![0; 20_000])));
    let follow = Read::new(world.ns).key(&key(1)).follow();
    let ids: Vec<Id> = (0..30).map(|_| world.command(Command::Read(follow.clone()))).collect();
    world.run();
    let held = |world: &World, id| {
        let batches = world.events.iter().filter_map(|event| match event {
            Event::Entries(of, batch) if *of == id => Some(batch.weight()),
            _ => None,
        });
        batches.sum::<usize>()
    };
    let all: usize = ids.iter().map(|id| held(&world, *id)).sum();
    assert!(all < 3 * BUDGET, "{all} of a backlog that weighs {}", 30 * 40 * 40_000);

    world.consuming = true;
    world.command_under(ids[29], Command::Consumed { bytes: held(&world, ids[29]) });
    world.run();
    assert!(world.entries(ids[29]) == world.log());
}
