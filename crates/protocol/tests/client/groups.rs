//! The reads of one consumer keep to the budget between them, and all get their entries.

use crate::world::World;
use keelway_format::wire::{Query, Reply, Request};
use keelway_format::*;
use keelway_protocol::*;

const BUDGET: usize = 4 << 20;

fn photos(urls: &[&str]) -> World {
    let mut world = World::tuned(urls, Tuning { all_read_ahead_bytes: BUDGET, ..Tuning::default() });
    world.others_do(Action::data(vec![0; 200_000]));
    world.others_do(Action::change(Change::Trim { floor: 2 }));
    (0..3).for_each(|_| world.others_do(Action::data(vec![0; 200_000])));
    world
}

fn open(world: &mut World, read: &Read, count: usize) -> Vec<Id> {
    (0..count).map(|_| world.command(Command::Read(Read { group: Some(1), ..read.clone() }))).collect()
}

fn held(world: &World, id: Id) -> usize {
    let weight = |event: &Event| {
        if let Event::Entries(of, batch) = event
            && *of == id
        {
            batch.weight()
        } else {
            0
        }
    };
    world.events.iter().map(weight).sum()
}

#[test]
fn a_group_that_is_left_unread_keeps_to_the_budget_and_stops_no_other_read() {
    for (start, follow) in [(Start::At(2), false), (Start::At(2), true), (Start::Earliest, false)] {
        let mut world = photos(&["good"]);
        world.consuming = false;
        let read = Read { follow, ..world.all().start(start) };
        let ids = open(&mut world, &read, 100);
        world.run();
        assert!(ids.iter().all(|id| world.started(*id).seq == 1));
        let all: usize = ids.iter().map(|id| held(&world, *id)).sum();
        assert!(all < 2 * BUDGET, "{all} from {start:?}");

        world.consuming = true;
        let other = world.read(Read { group: Some(2), ..read });
        assert!(world.entries(other) == world.log()[1..]);
        ids.iter().for_each(|id| world.command_under(*id, Command::Consumed { bytes: held(&world, *id) }));
        world.run();
        assert!(ids.iter().all(|id| world.entries(*id) == world.log()[1..]));
    }
}

#[test]
fn reads_whose_committee_is_down_do_not_hold_up_their_group() {
    let mut world = photos(&["bad"]);
    world.intercept = Box::new(|request| match *request {
        Request::Query { tag, query: Query::Read { from: 4, .. }, .. } => {
            Some(vec![Reply::Declined { tag, why: Decline::Unavailable }])
        }
        _ => None,
    });
    let read = world.all().follow();
    open(&mut world, &read.clone().from(4), 10);
    let healthy = open(&mut world, &read.from(6), 1)[0];
    world.run();
    assert!(world.entries(healthy) == world.log()[5..]);
}

#[test]
fn a_group_fills_a_gap_while_idle_reads_hold_the_budget() {
    let mut world = photos(&["bad"]);
    world.consuming = false;
    for _ in 0..30 {
        world.command(Command::Read(world.all().from(2)));
    }
    let read = world.all().start(Start::Next).follow();
    let (id, before) = (open(&mut world, &read, 1)[0], world.log().len());
    world.run();
    world.tamper = Box::new(|reply| if let Reply::Live(_) = reply { vec![] } else { vec![reply] });
    world.others_do(Action::data("its page is skipped"));
    world.run();
    world.tamper = Box::new(|reply| vec![reply]);
    world.others_do(Action::data(vec![0; 100_000]));
    world.run();
    assert!(world.entries(id) == world.log()[before..]);
}

#[test]
fn a_read_that_has_met_the_floor_gets_ahead_of_it_with_its_first_page() {
    let mut world = World::new(&["bad"]);
    world.others_write(5);
    world.others_do(Action::change(Change::Trim { floor: 3 }));
    // The floor rises by two while a second page waits for its turn.
    world.intercept = Box::new(|request| match *request {
        Request::Query { tag, query: Query::ReadOn { from: 4, .. }, .. } => {
            Some(vec![Reply::Declined { tag, why: Decline::Trimmed { floor: 5 } }])
        }
        _ => None,
    });
    let read = world.all().start(Start::Earliest);
    let id = open(&mut world, &read, 1)[0];
    world.run();
    assert_eq!((&world.entries(id)[..], world.ended(id)), (&world.log()[2..], Some(Ok(()))));
}

#[test]
fn a_group_asks_for_few_entries_until_it_knows_its_link() {
    let mut world = World::tuned(&["bad"], Tuning::default());
    world.others_write(300);
    let limits = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let asked = limits.clone();
    world.intercept = Box::new(move |request| {
        if let Request::Query { query: Query::Read { limit: limit @ 1.., .. }, .. } = *request {
            asked.borrow_mut().push(limit);
        }
        None
    });
    let read = world.all().from(2);
    let id = open(&mut world, &read, 1)[0];
    world.run();
    assert!(world.entries(id) == world.log()[1..]);
    assert_eq!(*limits.borrow(), [32, 268]);
}
