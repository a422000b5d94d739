//! A node's word on the time gets nothing signed for the future.

use crate::world::{TIMEOUT, World, YEAR_MS, editing};
use keelway_format::wire::{Reply, Request};
use keelway_format::*;
use keelway_protocol::*;
use std::time::Duration;

impl World {
    fn true_time(&self) -> Time {
        self.log_time.plus_ms(self.elapsed.as_millis() as u64)
    }
}

#[test]
fn no_token_is_signed_for_a_date_that_a_gateway_names() {
    let mut world = World::new(&["bad", "good"]);
    let now = world.wall.plus_ms(YEAR_MS);
    world.intercept = Box::new(move |request| match *request {
        Request::Query { tag, token: Some(_), .. } => {
            Some(vec![Reply::Declined { tag, why: Decline::TokenTime { now } }])
        }
        _ => None,
    });
    let id = world.read(world.all());
    assert_eq!(world.entries(id), world.log());
    let expiries = world.requests.iter().filter_map(|request| match request {
        Request::Query { token, .. } => Some(token.as_ref()?.expires),
        _ => None,
    });
    assert!(expiries.max().unwrap() < world.true_time().plus_ms(11 * 60_000));
}

#[test]
fn a_follows_token_lasts_a_minute_unless_its_client_has_very_many() {
    for (follows, lifetime_ms) in [(1, 60_000), (1_200, 120_000)] {
        let mut world = World::new(&["good"]);
        let began = world.true_time();
        (0..follows).for_each(|_| _ = world.command(Command::Read(world.all().follow())));
        world.run();
        let expiries = world.requests.iter().filter_map(|request| match request {
            Request::Query { token, query: wire::Query::Follow, .. } => Some(token.as_ref()?.expires),
            _ => None,
        });
        let lasts_ms = expiries.max().unwrap().0 - began.0;
        assert!(lasts_ms.abs_diff(lifetime_ms) <= 1000, "{lasts_ms} ms among {follows}");
    }
}

#[test]
fn a_gateway_cannot_stretch_a_lifetime() {
    let mut world = World::new(&["good"]);
    world.node_time = world.wall.plus_ms(200_000);
    let draft = world.draft("bid").lifetime(Duration::from_secs(2));
    let id = world.command(Command::Write { draft, timeout: TIMEOUT });
    world.run();
    assert!(world.written(id).id().unwrap().deadline() <= world.log_time.plus_ms(7_000));
}

#[test]
fn a_lifetime_starts_at_the_call() {
    let mut world = World::new(&["bad"]);
    world.tamper = Box::new(|_| Vec::new());
    let draft = world.draft("bid").lifetime(Duration::from_secs(2));
    let id = world.command(Command::Write { draft, timeout: 3 * TIMEOUT });
    world.run_for(Duration::from_secs(10));
    world.tamper = editing(|_| {});
    world.run_for(3 * TIMEOUT);
    assert!(matches!(world.written(id).outcome, Outcome::Refused(Refusal::Expired { .. })));
}

#[test]
fn a_greeting_that_was_held_up_does_not_set_the_time_back() {
    let mut world = World::new(&["good"]);
    world.run_for(Duration::from_secs(1));
    world.requests.clear();
    while world.requests.is_empty() {
        world.run_for(Duration::from_millis(1));
    }
    // The process is paused, with the answer to its ping in the socket.
    world.elapsed += Duration::from_secs(4);
    world.run_for(Duration::from_millis(10));
    assert_eq!(world.client_time(), Some(world.true_time()));
}

#[test]
fn a_time_on_which_the_clocks_disagree_is_settled_by_a_fresh_certificate() {
    for (clock, ahead) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut world = World::new(&["bad", "good"]);
        let clocks = [&mut world.wall, &mut world.node_time];
        clocks[clock].0 = if ahead { clocks[clock].0 + YEAR_MS } else { clocks[clock].0 - YEAR_MS };
        let old = world.committee.page(world.ns, 1, 0);
        world.tamper = editing(move |reply| {
            if let Reply::Page { page, .. } = reply {
                *page = old.clone();
            }
        });
        world.run();
        assert_eq!(world.client_time(), None);
        let asked_at = world.true_time();
        let Ok(Answer::Head(head)) = world.ask(Question::Time) else { panic!("no head") };
        assert!((asked_at..world.true_time()).contains(&head.item.time));
    }
}

#[test]
fn a_closing_time_in_seconds_is_never_signed() {
    let mut world = World::new(&["good"]);
    let (ns, owner, now) = (world.ns, world.owner.clone(), world.wall);
    let close_at = |time| Draft::new(ns, &owner, Action::change(Change::CloseAt(Some(time))));
    assert_eq!(
        world.outcome(close_at(Time(now.0 / 1000 + 3600))),
        Outcome::Refused(Refusal::ClosingTimePast)
    );
    assert_eq!(world.outcome(close_at(Time(now.0 - 60_000))), Outcome::Saved(2));
}

#[test]
fn a_later_token_rests_on_a_head_of_the_namespace_itself() {
    let mut world = World::new(&["bad"]);
    // A namespace with a committee of its own does not share its neighbours' time.
    let (ns, parent) = (world.ns, world.committee.clone());
    world.log_time = world.log_time.plus_ms(YEAR_MS);
    world.intercept = Box::new(move |request| match *request {
        Request::Query { tag, ns: other, token, query } if other != ns => {
            Some(vec![parent.answer(tag, other, token, query)])
        }
        _ => None,
    });
    let id = world.read(world.all());
    assert_eq!((&world.entries(id)[..], world.faults()), (world.log(), vec![]));
}

#[test]
fn a_question_about_the_time_survives_a_lost_connection() {
    for steps in 1..12 {
        let mut world = World::new(&["one", "other"]);
        world.log_time = world.log_time.plus_ms(YEAR_MS);
        let id = world.command(Command::Read(world.all()));
        world.run_for(Duration::from_millis(steps));
        world.cut_connection();
        world.run();
        assert_eq!((&world.entries(id)[..], world.faults().len()), (world.log(), 1));
    }
}

#[test]
fn a_client_with_a_fast_clock_reads_from_a_node_that_is_busy_every_other_time() {
    let mut world = World::new(&["bad"]);
    world.wall = world.wall.plus_ms(YEAR_MS);
    let mut is_busy = false;
    world.intercept = Box::new(move |request| {
        let Request::Query { tag, token: Some(_), .. } = *request else { return None };
        is_busy = !is_busy;
        is_busy.then(|| vec![Reply::Declined { tag, why: Decline::Busy { retry_ms: 100 } }])
    });
    assert!(matches!(world.ask(Question::Head), Ok(Answer::Head(_))));
}
