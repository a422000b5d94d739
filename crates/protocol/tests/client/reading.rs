//! A read yields one certified history with no gaps, or says why it cannot.

use crate::committee::key;
use crate::world::{TIMEOUT, World, editing};
use keelway_format::wire::{Query, Reply, Request};
use keelway_format::*;
use keelway_log::audit::Conflict;
use keelway_marks::without_rule;
use keelway_protocol::*;
use std::{sync::Arc, time::Duration};

const MOMENT: Duration = Duration::from_millis(50);

impl World {
    pub fn all(&self) -> Read {
        Read::new(self.ns).key(&self.owner).timeout(TIMEOUT)
    }

    pub fn read(&mut self, read: Read) -> Id {
        let id = self.command(Command::Read(read));
        self.run();
        id
    }

    fn pages_asked(&self) -> usize {
        self.requests
            .iter()
            .filter(|sent| {
                matches!(sent, Request::Query { query: Query::Read { .. } | Query::Fill { .. }, .. })
            })
            .count()
    }
}

#[test]
fn ranges_are_exact_and_stop_at_the_head() {
    let mut world = World::new(&["good"]);
    world.others_write(99);
    let all = world.all();
    for (read, range) in [
        (all.clone(), 0..100),
        (all.clone().from(0).to(1), 0..1),
        (all.clone().from(13).to(64), 12..64),
        (all.clone().from(90).to(Seq::MAX), 89..100),
        (all.clone().from(101), 0..0),
        (all.clone().from(Seq::MAX), 0..0),
        (all.clone().from(9).to(3), 0..0),
        (all.clone().start(Start::Last), 99..100),
        (all.clone().start(Start::Next), 0..0),
        (all.clone().from(95).to(97).follow(), 94..97),
    ] {
        let id = world.read(read.clone());
        assert_eq!(
            (&world.entries(id)[..], world.ended(id)),
            (&world.log()[range], Some(Ok(()))),
            "{read:?}"
        );
    }
    assert_eq!(world.faults(), []);
}

#[test]
fn follows_share_live_pages_and_need_no_reads() {
    let mut world = World::new(&["good"]);
    let next = world.read(world.all().start(Start::Next).follow());
    let later = world.read(world.all().from(5).to(8).follow());
    world.others_write(10);
    world.run();
    assert_eq!(world.entries(next), world.log()[1..]);
    assert_eq!((&world.entries(later)[..], world.ended(later)), (&world.log()[4..8], Some(Ok(()))));
    assert_eq!((world.pages_asked(), world.ended(next)), (0, None));
    world.command_under(next, Command::Cancel);
    world.others_write(1);
    world.run();
    assert_eq!(world.entries(next).len(), 10);
}

#[test]
fn live_pages_that_are_dropped_doubled_or_reordered_change_nothing() {
    let mut world = World::new(&["bad"]);
    let mut held = Vec::new();
    world.tamper = Box::new(move |reply| match &reply {
        Reply::Live(page) if page.first() % 5 == 0 => Vec::new(),
        Reply::Live(page) if page.first() % 3 == 0 => {
            held.push(reply);
            Vec::new()
        }
        Reply::Live(_) => [reply.clone(), reply].into_iter().chain(held.pop()).collect(),
        _ => vec![reply],
    });
    let id = world.read(world.all().follow());
    for _ in 0..6 {
        world.others_write(7);
        world.run_for(MOMENT);
    }
    assert_eq!((&world.entries(id)[..], world.faults()), (world.log(), vec![]));
}

#[test]
fn entries_that_a_relay_alters_are_never_delivered() {
    let alterations: [fn(&mut Page); 8] = [
        |page| page.runs.swap(0, 1),
        |page| drop(page.runs.remove(1)),
        |page| page.runs[1] = page.runs[0].clone(),
        |page| page.runs[1].time.0 += 1,
        |page| page.runs[1].count = u32::MAX,
        |page| page.runs[1].writes = encode(&page.runs[1].decode().unwrap()[0].stripped()).into(),
        |page| {
            let mut write = page.runs[1].decode().unwrap().remove(0);
            write.body.action = Action::data("forged");
            page.runs[1].writes = encode(&write).into();
        },
        |page| page.head.item.size -= 1,
    ];
    for alter in alterations {
        for live in [false, true] {
            let mut world = World::new(&["bad", "good"]);
            world.tamper = editing(move |reply| match reply {
                Reply::Page { page, .. } | Reply::Live(page) if page.runs.len() > 1 => {
                    alter(Arc::make_mut(page))
                }
                _ => {}
            });
            let id = world.command(Command::Read(world.all().follow()));
            if live {
                world.run();
                let writes = (0..9).map(|_| (0, world.signed(Action::data("bid")))).collect();
                let page = world.committee.judge(writes).1.remove(0);
                world.reply(Reply::Live(page));
            } else {
                world.others_write(9);
            }
            world.run();
            assert_eq!(world.entries(id), world.log());
            assert!(world.caught_one_lie());
        }
    }
}

#[test]
fn a_true_page_that_answers_another_question_is_a_lie() {
    for (elsewhere, from, limit) in [(true, 1, 7), (false, 2, 7), (false, 1, 8), (false, 1, 0)] {
        let mut world = World::new(&["bad", "good"]);
        world.others_write(20);
        let other = world.committee.page(if elsewhere { NsId::default() } else { world.ns }, from, limit);
        world.tamper = editing(move |reply| {
            if let Reply::Page { page, .. } = reply {
                *page = other.clone();
            }
        });
        let id = world.read(world.all());
        assert_eq!(world.entries(id), world.log());
        assert!(world.caught_one_lie());
    }
}

#[test]
fn a_replayed_head_does_not_take_the_view_back() {
    let run = || {
        let mut world = World::new(&["bad", "good"]);
        let stale = world.committee.page(world.ns, 1, 0);
        world.tamper = editing(move |reply| {
            if let Reply::Page { page, .. } = reply {
                *page = stale.clone();
            }
        });
        assert_eq!(world.bid(), Outcome::Saved(2));
        let Ok(Answer::Head(head)) = world.ask(Question::Head) else { panic!() };
        head.item.size
    };
    assert_eq!(run(), 2);
    assert_eq!(without_rule("view-never-goes-back", run), 1);
}

/// Follows one branch to entry 6, then another that left it after entry 4 and has `size` entries.
fn across_a_fork(size: usize) -> (World, Id) {
    let mut world = World::new(&["one", "other"]);
    world.others_write(3);
    let before = world.committee.clone();
    world.others_write(2);
    let id = world.read(world.all().follow());
    world.cut_connection();
    world.committee = before;
    world.others_write(size - 4);
    world.run();
    (world, id)
}

#[test]
fn a_fork_ends_the_read_with_evidence() {
    for size in [6, 9] {
        let (world, id) = across_a_fork(size);
        let Some(Err(ReadError::Fork(fork))) = world.ended(id) else { panic!("no fork") };
        let conflict = fork.check(&world.trust.directory().unwrap());
        assert_eq!(conflict, Ok(Some(Conflict::History { ns: world.ns, size: 6 })));
        assert_eq!(world.entries(id).len(), 6);
    }
    let (world, id) = without_rule("reader-compares-trees", || across_a_fork(9));
    assert_eq!((world.entries(id).len(), world.ended(id)), (9, None));
}

#[test]
fn a_cursor_resumes_its_own_history_and_no_other() {
    let mut world = World::new(&["good"]);
    let before = world.committee.clone();
    world.others_write(9);
    let mut place = Place::new(Cursor::bare(world.ns, 0, 0));
    place.advance(&world.committee.page(world.ns, 1, 7), 4);
    let cursor: Cursor = format!("\u{feff}{}\r\n", place.cursor()).parse().unwrap();
    let id = world.read(world.all().start(Start::After(cursor)));
    assert_eq!(world.entries(id), world.log()[4..]);
    assert_eq!("auction:4".parse::<Cursor>(), Err(ParseCursorError));
    let id =
        world.read(world.all().start(Start::After(Cursor { ns: NsId::default(), root: None, ..cursor })));
    assert_eq!(world.ended(id), Some(Err(ReadError::Diverged { at: 4, recovery: None })));

    world.committee = before;
    world.others_write(12);
    let id = world.read(world.all().start(Start::After(cursor)));
    assert_eq!(
        (world.entries(id), world.ended(id)),
        (vec![], Some(Err(ReadError::Diverged { at: 4, recovery: None })))
    );
}

#[test]
fn a_stalled_consumer_holds_a_bounded_amount_and_then_catches_up() {
    let tuning = Tuning { read_ahead_bytes: 20_000, page_entries: 7, ..Tuning::default() };
    let mut world = World::tuned(&["good"], tuning);
    world.consuming = false;
    world.others_write(100);
    let id = world.read(world.all().follow());
    world.others_write(200);
    world.run();
    let weight = |event: &Event| if let Event::Entries(_, batch) = event { batch.weight() } else { 0 };
    let bytes: usize = world.events.iter().map(weight).sum();
    assert!((20_000..30_000).contains(&bytes), "{bytes}");
    world.consuming = true;
    world.command_under(id, Command::Consumed { bytes });
    world.run();
    assert_eq!(world.entries(id), world.log());
}

#[test]
fn a_relay_that_withholds_live_pages_is_found_out() {
    let mut world = World::new(&["bad", "good"]);
    world.tamper = Box::new(|reply| if matches!(reply, Reply::Live(_)) { Vec::new() } else { vec![reply] });
    let id = world.read(world.all().follow());
    world.run_for(Duration::from_secs(200));
    assert_eq!(world.faults(), []);
    world.others_write(3);
    world.run_for(Duration::from_secs(200));
    assert_eq!((&world.entries(id)[..], world.faults()), (world.log(), vec![Fault::Stalled]));
}

#[test]
fn declines_end_a_follow_after_the_entries_before_them() {
    for (why, error) in [
        (Decline::NotReader, ReadError::NotReader),
        (Decline::Trimmed { floor: 3 }, ReadError::Trimmed { floor: 3 }),
        (Decline::Deleted { at: 4 }, ReadError::Deleted { at: 4 }),
    ] {
        let mut world = World::new(&["good"]);
        let id = world.read(world.all().follow());
        world.others_write(3);
        world.end_follows(why);
        world.run();
        assert_eq!((&world.entries(id)[..], world.ended(id)), (world.log(), Some(Err(error))));
    }
}

#[test]
fn a_key_renews_its_tokens_and_a_given_token_runs_out() {
    let mut world = World::new(&["good"]);
    let token = Token::sign(&world.owner, world.ns, world.log_time.plus_ms(100_000));
    let (keyed, bearer) = (world.read(world.all().follow()), world.read(world.all().token(token).follow()));
    let (public, stranger) = (world.read(Read::new(world.ns)), world.read(world.all().key(&key(2))));
    assert_eq!(
        [public, stranger].map(|id| world.ended(id)),
        [(); 2].map(|()| Some(Err(ReadError::NotReader)))
    );
    world.run_for(Duration::from_secs(7200));
    world.end_follows(Decline::TokenTime { now: world.committee.time });
    world.others_write(3);
    world.run();
    assert_eq!((&world.entries(keyed)[..], world.ended(keyed)), (world.log(), None));
    assert_eq!(world.ended(bearer), Some(Err(ReadError::TokenExpired)));
}

#[test]
fn an_absent_namespace_is_not_found_or_is_waited_for() {
    let mut world = World::new(&["good"]);
    let first = FirstPolicy::plain(world.trust.network(), key(1).public(), "later");
    world.ns = first.id();
    let (hasty, patient) = (world.read(world.all().follow()), world.read(world.all().follow().wait()));
    assert_eq!((world.ended(hasty), world.ended(patient)), (Some(Err(ReadError::NotFound)), None));
    assert!(matches!(world.ask(Question::Policy), Err(ReadError::NotFound)));
    world.others_do(Action::Create(Box::new(first)));
    world.run();
    world.others_write(2);
    world.run();
    assert_eq!((&world.entries(patient)[..], world.faults()), (world.log(), vec![]));
}

#[test]
fn a_follow_of_new_entries_that_waits_for_its_namespace_misses_none() {
    let mut world = World::new(&["good"]);
    let first = FirstPolicy::plain(world.trust.network(), key(1).public(), "later");
    world.ns = first.id();
    let follows = [Start::Next, Start::Last].map(|from| world.read(world.all().start(from).follow().wait()));
    world.others_do(Action::Create(Box::new(first)));
    world.others_write(2);
    world.run_for(std::time::Duration::from_secs(5));
    for follow in follows {
        assert_eq!(&world.entries(follow)[..], world.log());
    }
}

#[test]
fn a_follow_crosses_a_change_of_members() {
    let mut world = World::new(&["good"]);
    let id = world.read(world.all().follow());
    world.others_write(2);
    world.committee.replace_members();
    world.others_write(2);
    world.run();
    assert_eq!((&world.entries(id)[..], world.faults()), (world.log(), vec![]));
}

#[test]
fn policy_with_a_revocation_left_out_is_not_believed() {
    let mut world = World::new(&["bad", "good"]);
    world.others_do(Action::change(Change::Revoke { keys: vec![key(2).public()], grants: Grants::Stand }));
    for open in [true, false, true] {
        world.others_write(1);
        world.others_do(Action::change(Change::SetOpen(open)));
    }
    world.tamper = editing(|reply| {
        if let Reply::Policy { page, .. } = reply {
            Arc::make_mut(page).entries.retain(|entry| entry.seq != 2);
        }
    });
    let Ok(Answer::Policy(page)) = world.ask(Question::Policy) else { panic!() };
    assert_eq!(page.entries.iter().map(|entry| entry.seq).collect::<Vec<_>>(), [1, 2, 4, 6, 8]);
    assert!(world.caught_one_lie());
}

#[test]
fn a_range_times_out_and_a_started_follow_does_not() {
    let mut world = World::new(&["bad"]);
    let follow = world.read(world.all().follow());
    world.intercept = Box::new(|request| match *request {
        Request::Query { tag, .. } => Some(vec![Reply::Declined { tag, why: Decline::Unavailable }]),
        _ => None,
    });
    world.end_follows(Decline::Unavailable);
    let range = world.read(world.all());
    assert_eq!(world.ended(range), Some(Err(ReadError::Timeout(Doubt::Unavailable))));
    world.others_write(2);
    world.intercept = Box::new(|_| None);
    world.run();
    assert_eq!((&world.entries(follow)[..], world.ended(follow)), (world.log(), None));
}

#[test]
fn a_live_page_that_overtakes_its_grant_still_moves_the_follower_on() {
    let run = || {
        let mut world = World::new(&["bad"]);
        let mut grant = None;
        world.tamper = Box::new(move |reply| match &reply {
            Reply::Page { page, .. } if page.head.item.size == 1 => {
                grant = Some(reply);
                Vec::new()
            }
            _ => [reply].into_iter().chain(grant.take()).collect(),
        });
        let id = world.command(Command::Read(world.all().from(2).follow()));
        world.run_for(MOMENT);
        world.others_write(1);
        world.run_for(MOMENT);
        world.entries(id).len()
    };
    assert_eq!((run(), without_rule("early-live-pages-count", run)), (1, 0));
}

#[test]
fn a_revocation_that_is_passed_off_as_data_is_not_believed() {
    let mut world = World::new(&["bad", "good"]);
    world.others_do(Action::change(Change::Revoke { keys: vec![key(2).public()], grants: Grants::Stand }));
    world.tamper = editing(|reply| {
        if let Reply::Policy { page, .. } = reply {
            let action = &mut Arc::make_mut(page).entries[1].write.body.action;
            *action = Action::Data { payload: Payload::Hash(action.content()), invitation: None };
        }
    });
    let Ok(Answer::Policy(page)) = world.ask(Question::Policy) else { panic!() };
    assert_eq!(page.entries, world.log());
    assert!(world.caught_one_lie());
}

#[test]
fn a_page_that_has_come_does_not_time_out_while_it_is_checked() {
    let mut world = World::new(&["node"]);
    world.holds_jobs = true;
    let read = world.command(Command::Read(world.all()));
    world.run_for(3 * TIMEOUT);
    assert_eq!((world.entries(read).len(), world.ended(read)), (0, None));
    world.holds_jobs = false;
    world.run();
    assert_eq!((world.entries(read).len(), world.ended(read)), (1, Some(Ok(()))));
}

#[test]
fn a_page_that_is_turned_away_while_others_fill_the_link_does_not_time_out() {
    let mut world = World::new(&["bad"]);
    world.crossing = Duration::from_millis(500);
    world.others_write(6);
    world.intercept = Box::new(|request| match *request {
        Request::Query { tag, query: Query::Read { from: 2, .. }, .. } => {
            Some(vec![Reply::Declined { tag, why: Decline::Busy { retry_ms: 250 } }])
        }
        _ => None,
    });
    let unlucky = world.command(Command::Read(Read { to: Some(2), ..world.all().from(2) }));
    (0..200).for_each(|_| _ = world.command(Command::Read(Read { to: Some(1), ..world.all() })));
    world.run_for(Duration::from_secs(60));
    assert_eq!((world.ended(unlucky), world.faults()), (None, vec![]));
    // Once the link is quiet, being turned away counts.
    world.run_for(Duration::from_secs(200));
    assert_eq!(world.ended(unlucky), Some(Err(ReadError::Timeout(Doubt::Busy))));
}
