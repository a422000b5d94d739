//! The place that a read gives before its first entry can be resumed, and proves what it can.

use crate::world::World;
use keelway_format::wire::{Query, Reply, Request};
use keelway_format::*;
use keelway_protocol::*;
use std::time::Duration;

#[test]
fn a_place_from_before_the_first_entry_does_not_resume_on_another_history() {
    let history = |payload: &'static str, count| {
        let mut world = World::new(&["good"]);
        (0..count).for_each(|_| world.others_do(Action::data(payload)));
        world
    };
    for start in [Start::Next, Start::Last, Start::At(3)] {
        let mut world = history("first", 3);
        let id = world.read(world.all().start(start));
        let cursor = world.started(id);
        let id = world.read(world.all().start(Start::After(cursor)));
        assert_eq!(world.ended(id), Some(Ok(())));
        let mut restored = history("second", 5);
        let id = restored.read(restored.all().start(Start::After(cursor)));
        assert_eq!(
            restored.ended(id),
            Some(Err(ReadError::Diverged { at: cursor.seq, recovery: None })),
            "{start:?}"
        );
    }
}

#[test]
fn a_start_past_the_end_is_resumed_there_with_no_alarm() {
    let mut world = World::new(&["good"]);
    let id = world.read(world.all().from(6));
    let cursor: Cursor = world.started(id).to_string().parse().unwrap();
    let id = world.read(world.all().start(Start::After(cursor)).follow());
    assert_eq!((world.ended(id), world.faults()), (None, vec![]));
    world.others_write(6);
    world.run();
    assert_eq!(world.entries(id), world.log()[5..]);
}

#[test]
fn a_follow_that_may_move_passes_a_trim_beyond_its_first_head() {
    for start in [Start::Earliest, Start::Last] {
        let mut world = World::new(&["bad"]);
        world.others_write(4);
        world.tamper = Box::new(|reply| if matches!(reply, Reply::Live(_)) { vec![] } else { vec![reply] });
        world.intercept = Box::new(|request| {
            matches!(request, Request::Query { query: Query::Read { .. } | Query::Fill { .. }, .. })
                .then(Vec::new)
        });
        let id = world.command(Command::Read(world.all().start(start).follow()));
        world.run_for(Duration::from_millis(100));
        world.others_write(5);
        world.others_do(Action::change(Change::Trim { floor: 9 }));
        world.intercept = Box::new(|_| None);
        world.cut_connection();
        world.run();
        assert_eq!((world.ended(id), &world.entries(id)[..]), (None, &world.log()[8..]));
    }
}
