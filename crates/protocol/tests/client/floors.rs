//! Where a read may start: never past the log's end by a cursor, and past a trim only if it asks to.

use crate::world::{World, editing};
use keelway_format::wire::{Query, Reply, Request};
use keelway_format::*;
use keelway_protocol::*;

#[test]
fn a_cursor_past_the_end_is_an_error() {
    for urls in [&["one"][..], &["one", "two", "three", "four"]] {
        let mut world = World::new(urls);
        world.others_write(4);
        let resumed = world.all().start(Start::After(Cursor::bare(world.ns, 9, 0)));
        for read in [resumed.clone(), resumed.follow()] {
            let id = world.read(read);
            assert_eq!(world.ended(id), Some(Err(ReadError::Behind { size: 5, seen: 9 })));
        }
        let absent = Cursor::bare(NsId::default(), 9, 0);
        let id = world.read(Read::new(absent.ns).start(Start::After(absent)).wait());
        assert_eq!(world.ended(id), Some(Err(ReadError::Behind { size: 0, seen: 9 })));
    }
}

#[test]
fn one_gateway_that_replays_an_old_head_does_not_end_a_resumed_read() {
    let mut world = World::new(&["bad", "good"]);
    let old = world.committee.page(world.ns, 1, 0);
    world.tamper = editing(move |reply| {
        if let Reply::Page { page, .. } = reply {
            *page = old.clone();
        }
    });
    world.others_write(9);
    let id = world.read(world.all().start(Start::After(Cursor::bare(world.ns, 4, 0))));
    assert_eq!((&world.entries(id)[..], world.ended(id)), (&world.log()[4..], Some(Ok(()))));
}

#[test]
fn a_follow_that_outlasts_a_restored_log_is_told() {
    for loses_its_node in [true, false] {
        let mut world = World::new(&["one", "other"]);
        let backup = world.committee.clone();
        let id = world.read(world.all().follow());
        world.others_write(9);
        world.run();
        world.committee = backup;
        if loses_its_node {
            world.cut_connection();
        }
        (0..if loses_its_node { 1 } else { 7 }).for_each(|_| world.run());
        assert_eq!(world.ended(id), Some(Err(ReadError::Behind { size: 1, seen: 10 })));
        assert!(matches!(world.ask(Question::Head), Err(ReadError::Behind { size: 1, seen: 10 })));
    }
}

#[test]
fn the_earliest_start_passes_a_trim_and_says_where_it_starts() {
    for (floor, follow) in [(1, false), (12, false), (12, true), (21, true)] {
        let mut world = World::new(&["good"]);
        world.others_write(19);
        world.others_do(Action::change(Change::Trim { floor }));
        let id = world.read(Read { follow, ..world.all().start(Start::Earliest) });
        assert_eq!(world.entries(id), world.log()[floor as usize - 1..]);
        assert_eq!((world.started(id).seq, world.ended(id)), (floor - 1, (!follow).then_some(Ok(()))));
        let from_one = world.read(world.all());
        assert_eq!(
            world.ended(from_one),
            Some(if floor > 1 { Err(ReadError::Trimmed { floor }) } else { Ok(()) })
        );
    }
}

#[test]
fn every_start_that_may_move_works_once_all_entries_have_aged_out() {
    for from in [Start::Earliest, Start::Last, Start::Next] {
        let mut world = World::new(&["bad"]);
        world.others_write(4);
        world.tamper = editing(|reply| match reply {
            Reply::Page { tag, page } if !page.runs.is_empty() => {
                *reply = Reply::Declined { tag: *tag, why: Decline::Trimmed { floor: 6 } }
            }
            _ => {}
        });
        let (range, follow) =
            (world.read(world.all().start(from)), world.read(world.all().start(from).follow()));
        assert_eq!(
            (world.started(range).seq, world.entries(range), world.ended(range)),
            (5, vec![], Some(Ok(())))
        );
        world.others_write(1);
        world.run();
        assert_eq!(world.entries(follow), world.log()[5..]);
    }
}

#[test]
fn a_trim_after_the_first_entry_is_an_error_for_the_earliest_start_too() {
    let mut world = World::new(&["bad"]);
    world.others_write(19);
    world.tamper = editing(|reply| match reply {
        Reply::Page { tag, page } if page.first() == 8 => {
            *reply = Reply::Declined { tag: *tag, why: Decline::Trimmed { floor: 15 } }
        }
        _ => {}
    });
    let id = world.read(world.all().start(Start::Earliest));
    assert_eq!(
        (&world.entries(id)[..], world.ended(id)),
        (&world.log()[..7], Some(Err(ReadError::Trimmed { floor: 15 })))
    );
}

#[test]
fn a_follow_believes_only_a_head_that_its_namespace_is_absent() {
    let mut world = World::new(&["bad"]);
    let mut lies = 1..3;
    world.intercept = Box::new(move |request| match *request {
        Request::Query { tag, query: Query::Follow, .. } if lies.next().is_some() => {
            Some(vec![Reply::Declined { tag, why: Decline::NotYet(NotYet::NoNamespace) }])
        }
        _ => None,
    });
    let id = world.read(world.all().follow());
    world.others_write(2);
    world.run();
    assert_eq!((&world.entries(id)[..], world.ended(id)), (world.log(), None));
    let absent = Cursor::bare(NsId::default(), 9, 0);
    let id = world.read(Read::new(absent.ns).start(Start::After(absent)).follow().wait());
    assert_eq!(world.ended(id), Some(Err(ReadError::Behind { size: 0, seen: 9 })));
}

#[test]
fn a_place_at_the_head_has_its_root_and_keeps_no_page() {
    let mut world = World::new(&["good"]);
    world.others_write(4);
    let (page, mut place) = (world.committee.page(world.ns, 1, 7), Place::new(Cursor::bare(world.ns, 0, 0)));
    (1..=5).for_each(|seq| place.advance(&page, seq));
    assert_eq!(std::sync::Arc::strong_count(&page), 1);
    world.others_write(2);
    let id = world.read(world.all().start(Start::After(place.cursor())));
    assert_eq!((place.cursor().root.is_some(), &world.entries(id)[..]), (true, &world.log()[5..]));
}
