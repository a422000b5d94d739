//! What a write is told after a sleep, a lost verdict or a long wait.

use crate::world::{TIMEOUT, World};
use keelway_format::wire::{Reply, Request};
use keelway_format::*;
use keelway_protocol::*;
use std::{sync::Arc, time::Duration};

const MOMENT: Duration = Duration::from_millis(100);

#[test]
fn a_slow_clock_that_is_put_right_does_not_count_against_a_lifetime() {
    let mut world = World::new(&["good"]);
    world.is_hidden = |_| true;
    world.wall.0 -= 3_600_000;
    let bid = world.command(Command::Write { draft: world.draft("bid"), timeout: TIMEOUT });
    world.run_for(MOMENT);
    world.wall.0 += 3_600_000;
    world.is_hidden = |_| false;
    world.run();
    assert_eq!(world.written(bid).outcome, Outcome::Saved(2));
}

#[test]
fn a_sleep_counts_against_a_lifetime_whether_or_not_the_write_was_signed() {
    for is_signed in [true, false] {
        let mut world = World::new(&["bad"]);
        world.intercept = Box::new(|request| matches!(request, Request::Write { .. }).then(Vec::new));
        world.is_hidden = if is_signed { |_| false } else { |_| true };
        let bid = world.command(Command::Write { draft: world.draft("bid"), timeout: TIMEOUT });
        world.run_for(MOMENT);
        world.sleep(45_000);
        world.intercept = Box::new(|_| None);
        world.is_hidden = |_| false;
        world.cut_connection();
        world.run();
        assert!(matches!(world.written(bid).outcome, Outcome::Refused(Refusal::Expired { .. })));
        assert_eq!(world.log().len(), 1);
    }
}

/// Two ordered writes that are both saved. The first one's verdict is lost.
fn first_verdict_lost(timeout: Duration) -> (World, Vec<Id>) {
    let (mut world, mut is_first) = (World::new(&["bad"]), true);
    world.tamper = Box::new(move |reply| {
        if matches!(reply, Reply::Verdicts(_)) && std::mem::take(&mut is_first) {
            vec![]
        } else {
            vec![reply]
        }
    });
    let writer = world.command(Command::OpenWriter { ns: world.ns, key: Arc::new(world.owner.clone()) });
    let mut append = |payload| {
        let id = world.command(Command::Append { writer, action: Action::data(payload), timeout });
        world.run_for(MOMENT);
        id
    };
    let ids = vec![append("one"), append("two")];
    (world, ids)
}

#[test]
fn no_write_is_reported_saved_behind_one_that_is_unknown() {
    let (mut world, ids) = first_verdict_lost(5 * MOMENT);
    world.run();
    assert_eq!(world.outcomes(&ids), [Outcome::Unknown(Doubt::NoAnswer); 2]);
}

#[test]
fn a_write_whose_successor_is_saved_is_asked_about_until_it_has_its_number() {
    let (mut world, ids) = first_verdict_lost(TIMEOUT);
    let mut why = Some(Decline::NotYet(NotYet::OverQuota));
    world.intercept = Box::new(move |request| match request {
        Request::Write { tag, .. } => Some(vec![Reply::Declined { tag: *tag, why: why.take()? }]),
        _ => None,
    });
    world.run();
    assert_eq!(world.outcomes(&ids), [Outcome::Saved(2), Outcome::Saved(3)]);
}

#[test]
fn a_closing_time_that_is_long_past_gets_its_first_number_and_never_a_new_one() {
    let mut world = World::new(&["a"]);
    let slip = Draft::new(world.ns, &world.owner, Action::change(Change::CloseAt(Some(Time(1)))));
    assert_eq!(world.outcome(slip.id("closing")), Outcome::Refused(Refusal::ClosingTimePast));
    let closing = Draft::new(world.ns, &world.owner, Action::change(Change::CloseAt(Some(world.log_time))));
    assert_eq!(world.outcome(closing.clone().id("closing")), Outcome::Saved(2));
    world.sleep(2 * 86_400_000);
    world.cut_connection();
    world.run();
    assert_eq!(world.outcome(closing.id("closing")), Outcome::Saved(2));
    assert_eq!(world.log().len(), 2);
}
