//! A recovery ends the reads that saw more, and costs everybody else a round trip.

use crate::committee::{Committee, key};
use crate::world::{TIMEOUT, World, editing};
use keelway_format::wire::{Query, Reply, Request};
use keelway_format::*;
use keelway_protocol::*;
use std::{sync::Arc, time::Duration};

const HELD: Outcome = Outcome::NotYet(NotYet::OtherEra);

/// A namespace of 5 entries, and a backup of it.
fn backed_up(urls: &[&str]) -> (World, Committee) {
    let mut world = World::new(urls);
    world.others_write(4);
    let backup = world.committee.clone();
    (world, backup)
}

fn recover(world: &mut World, backup: &Committee, era: Era) {
    world.committee = backup.clone().recovered(era);
    world.committee.time = world.log_time.plus_ms(world.elapsed.as_millis() as u64);
    world.cut_connection();
}

fn resume(world: &mut World, era: Era) {
    world.others_do(Action::change(Change::Resume { era, open: true }));
}

fn cursor_at(world: &mut World, seq: Seq) -> Cursor {
    let id = world.read(world.all().from(seq + 1));
    world.started(id).to_string().parse().unwrap()
}

/// The last entry that the read had seen, and where it is told to go on.
#[track_caller]
fn divergence(world: &World, id: Id, era: Era) -> (Seq, Cursor) {
    let Some(Err(ReadError::Diverged { at, recovery: Some(recovery) })) = world.ended(id) else {
        panic!("it ended as {:?}", world.ended(id))
    };
    assert_eq!((recovery.decree.era, recovery.cursor.era), (era, era));
    (at, recovery.cursor.to_string().parse().unwrap())
}

fn bid(world: &mut World) -> Outcome {
    let write = world.signed(Action::data("bid"));
    let id = world.command(Command::Submit { write, timeout: TIMEOUT });
    world.run();
    world.written(id).outcome
}

/// It is no lie, since an honest node may not have heard of the decree.
fn has_left_the_replaced(world: &World) -> bool {
    world.faults().contains(&Fault::Replaced(1)) && lies(world) == 0
}

fn lies(world: &World) -> usize {
    world.faults().iter().filter(|fault| matches!(fault, Fault::Lied(_))).count()
}

#[test]
fn a_follow_that_saw_more_is_told_by_one_node_and_can_go_on() {
    // The new log is frozen, or shorter, as long or longer.
    for new_entries in [None, Some(0), Some(2), Some(9)] {
        let (mut world, backup) = backed_up(&["one", "dead"]);
        world.is_hidden = |url| url == "dead";
        let id = world.read(world.all().follow());
        world.others_write(3);
        world.run();
        recover(&mut world, &backup, 1);
        if let Some(count) = new_entries {
            resume(&mut world, 1);
            world.others_write(count);
        }
        world.run();
        let (at, cursor) = divergence(&world, id, 1);
        assert_eq!((world.entries(id).len(), at, cursor.seq, lies(&world)), (8, 8, 5, 0));
        let id = world.read(world.all().start(Start::After(cursor)));
        assert_eq!((&world.entries(id)[..], world.ended(id)), (&world.log()[5..], Some(Ok(()))));
    }
}

#[test]
fn a_follow_that_lost_nothing_goes_on_through_two_recoveries() {
    for keeps_its_node in [false, true] {
        let (mut world, _) = backed_up(&["one"]);
        let id = world.read(world.all().follow());
        for era in [1, 2] {
            world.committee = world.committee.clone().recovered(era);
            if !keeps_its_node {
                world.cut_connection();
            }
            resume(&mut world, era);
            world.others_write(10);
            world.run();
        }
        assert_eq!((&world.entries(id)[..], world.ended(id), lies(&world)), (world.log(), None, 0));
        assert_eq!(world.events.iter().filter(|event| matches!(event, Event::Started(..))).count(), 1);
    }
}

#[test]
fn a_cursor_is_judged_by_its_root_or_else_by_the_resume() {
    for (seq, has_root) in [3, 5, 6, 8].into_iter().flat_map(|seq| [(seq, true), (seq, false)]) {
        let (mut world, backup) = backed_up(&["one"]);
        world.others_write(3);
        let cursor = cursor_at(&mut world, seq);
        recover(&mut world, &backup, 1);
        resume(&mut world, 1);
        world.others_write(1);
        let id = world.read(
            world.all().start(Start::After(Cursor { root: cursor.root.filter(|_| has_root), ..cursor })),
        );
        if seq <= 5 {
            assert_eq!(
                (&world.entries(id)[..], world.ended(id)),
                (&world.log()[seq as usize..], Some(Ok(())))
            );
        } else {
            let (at, cursor) = divergence(&world, id, 1);
            assert_eq!((at, cursor.seq, world.entries(id)), (seq, 5, vec![]));
        }
    }
}

#[test]
fn a_second_recovery_from_an_older_era_promises_no_entry() {
    let (mut world, backup) = backed_up(&["one"]);
    world.others_write(4);
    let longer = world.committee.clone();
    recover(&mut world, &backup, 1);
    resume(&mut world, 1);
    world.others_write(1);
    let cursor = cursor_at(&mut world, 7);
    assert!(cursor.to_string().ends_with("@1"));
    recover(&mut world, &longer, 2);
    resume(&mut world, 2);
    for root in [cursor.root, None] {
        let id = world.read(world.all().start(Start::After(Cursor { root, ..cursor })));
        assert_eq!(divergence(&world, id, 2).1.seq, 0);
    }
}

#[test]
fn a_cursor_that_a_frozen_log_gave_outlasts_a_second_recovery() {
    let (mut world, backup) = backed_up(&["one"]);
    world.others_write(3);
    let cursor = cursor_at(&mut world, 8);
    recover(&mut world, &backup, 1);
    let id = world.read(world.all().start(Start::After(cursor)));
    let (_, cursor) = divergence(&world, id, 1);
    recover(&mut world, &backup, 2);
    resume(&mut world, 2);
    let id = world.read(world.all().start(Start::After(cursor)));
    assert_eq!((&world.entries(id)[..], world.ended(id)), (&world.log()[5..], Some(Ok(()))));
}

#[test]
fn a_namespace_that_was_lost_whole_diverges_from_its_start() {
    let mut world = World::new(&["one"]);
    let cursor = cursor_at(&mut world, 1);
    let empty = Committee::new(world.log_time);
    recover(&mut world, &empty, 1);
    let id = world.read(world.all().start(Start::After(cursor)));
    assert_eq!(divergence(&world, id, 1).1.seq, 0);
    world.others_do(Action::Create(
        FirstPolicy::plain(world.trust.network(), world.owner.public(), "auction").into(),
    ));
    let id = world.read(world.all().start(Start::After(cursor)));
    assert_eq!(divergence(&world, id, 1).1.seq, 0);
}

#[test]
fn a_range_whose_end_is_lost_does_not_end_as_if_it_were_whole() {
    let (mut world, _) = backed_up(&["bad"]);
    world.others_write(5);
    let backup = world.committee.clone();
    world.others_write(10);
    world.intercept = Box::new(|request| {
        matches!(request, Request::Query { query: Query::Read { from: 2.., .. }, .. }).then(Vec::new)
    });
    let id = world.command(Command::Read(world.all()));
    world.run_for(Duration::from_millis(100));
    world.intercept = Box::new(|_| None);
    recover(&mut world, &backup, 1);
    world.run();
    let (at, cursor) = divergence(&world, id, 1);
    assert_eq!((world.entries(id).len(), at, cursor.seq), (7, 20, 7));
}

#[test]
fn a_client_that_knows_a_lost_move_follows_the_new_members() {
    for later_moves in 0..3 {
        let (mut world, backup) = backed_up(&["one"]);
        world.committee.replace_members();
        assert_eq!(bid(&mut world), Outcome::Saved(6));
        recover(&mut world, &backup, 1);
        (0..later_moves).for_each(|_| world.committee.replace_members());
        assert!(world.ask(Question::Locate).is_ok());
        assert!(matches!(world.ask(Question::Head), Ok(Answer::Head(head)) if head.item.size == 5));
        assert_eq!(bid(&mut world), Outcome::NotYet(NotYet::Frozen { era: 1 }));
        resume(&mut world, 1);
        assert_eq!((bid(&mut world), lies(&world)), (Outcome::Saved(7), 0));
    }
}

#[test]
fn a_replaced_majority_that_runs_on_is_refused() {
    keelway_marks::fails_without("replaced-committees-are-refused", || {
        let (mut world, backup) = backed_up(&["bad"]);
        let write = world.signed(Action::data("bid"));
        let mut replaced = backup.clone();
        recover(&mut world, &backup, 1);
        assert!(world.ask(Question::Head).is_ok());
        world.intercept = Box::new(move |request| match request {
            Request::Write { tag, write } => Some(replaced.judge(vec![(*tag, write.clone())]).0),
            Request::Query { tag, ns, token, query } => {
                Some(vec![replaced.answer(*tag, *ns, *token, *query)])
            }
            _ => None,
        });
        let id = world.command(Command::Submit { write, timeout: TIMEOUT });
        world.run();
        assert!(matches!(world.written(id).outcome, Outcome::Unknown(_)) && has_left_the_replaced(&world));
        let reloaded = Trust::new(world.trust.network());
        reloaded.load(&world.trust.to_bytes().unwrap()).unwrap();
        let old = backup.page(world.ns, 1, 0).head.certificate.clone();
        assert!(matches!(reloaded.verify(&old), Err(ProofError::Replaced { era: 1, .. })));
    });
}

#[test]
fn a_late_answer_under_a_charter_that_the_client_lacks_is_no_lie() {
    for (era, is_write) in [(1, true), (1, false), (2, true), (2, false)] {
        let (mut world, backup) = backed_up(&["bad", "good"]);
        let mut replaced = if era == 1 { backup.clone() } else { backup.clone().recovered(1) };
        replaced.judge(vec![(0, world.signed(Action::change(Change::Resume { era: 1, open: true })))]);
        replaced.replace_members();
        world.committee = replaced.clone().recovered(era);
        world.intercept = Box::new(move |request| match *request {
            Request::Write { tag, ref write } => Some(replaced.judge(vec![(tag, write.clone())]).0),
            Request::Query { tag, ns, token, query: query @ Query::Read { .. } } => {
                Some(vec![replaced.answer(tag, ns, token, query)])
            }
            _ => None,
        });
        if is_write {
            assert_eq!(bid(&mut world), Outcome::NotYet(NotYet::Frozen { era }));
        } else {
            assert!(world.ask(Question::Head).is_ok());
        }
        assert_eq!(world.faults(), [Fault::Replaced(era)]);
    }
}

#[test]
fn a_new_eras_answer_that_waits_behind_an_old_one_is_no_lie() {
    let (mut world, mut replaced) = backed_up(&["bad", "good"]);
    replaced.replace_members();
    world.committee = replaced.clone().recovered(1);
    world.intercept = Box::new(move |request| match *request {
        Request::Query { tag, ns, token, query: query @ Query::TIME } => {
            Some(vec![replaced.answer(tag, ns, token, query)])
        }
        _ => None,
    });
    let (ns, access) = (world.ns, Access::Public);
    world.command(Command::Ask { ns, access, question: Question::AnyHead, timeout: TIMEOUT });
    assert!(world.ask(Question::Head).is_ok());
    assert_eq!(lies(&world), 0);
}

#[test]
fn a_generation_that_never_was_is_a_lie_in_any_era() {
    for era in [0, 1] {
        let (mut world, backup) = backed_up(&["bad", "good"]);
        world.committee = if era == 0 { backup } else { backup.recovered(era) };
        world.tamper = editing(|reply| {
            if let Reply::Page { page, .. } = reply {
                Arc::make_mut(&mut Arc::make_mut(page).head.certificate).statement.generation += 9;
            }
        });
        assert!(world.ask(Question::Head).is_ok() && world.caught_one_lie());
    }
}

#[test]
fn a_certificate_that_was_verified_before_the_decree_is_refused_after_it() {
    let (mut world, backup) = backed_up(&["bad"]);
    let Ok(Answer::Head(old)) = world.ask(Question::Head) else { panic!("no head") };
    world.trust.learn_decree(&backup.recovered(1).decrees[&1]).unwrap();
    world.tamper = editing(move |reply| {
        if let Reply::Page { page, .. } = reply {
            Arc::make_mut(page).head = old.clone();
        }
    });
    assert!(matches!(world.ask(Question::Head), Err(ReadError::Timeout(_))));
}

#[test]
fn a_cursor_of_a_later_era_does_not_resume_among_the_replaced() {
    let (mut world, _) = backed_up(&["one"]);
    let cursor = Cursor { era: 1, ..cursor_at(&mut world, 3) };
    let id = world.read(world.all().start(Start::After(cursor)));
    assert!(world.entries(id).is_empty() && has_left_the_replaced(&world));
}

#[test]
fn a_decree_that_the_stewards_did_not_sign_ends_nothing() {
    let (mut world, backup) = backed_up(&["bad", "good"]);
    world.others_write(3);
    let id = world.read(world.all().follow());
    let mut forged = backup.recovered(1);
    let proof = Arc::make_mut(forged.decrees.get_mut(&1).unwrap());
    proof.write = proof.write.body.clone().sign(&key(9));
    world.intercept = Box::new(move |request| match *request {
        Request::Query { tag, ns, query, .. } => Some(vec![match query {
            Query::Decree { .. } => forged.answer(tag, ns, None, query),
            _ => Reply::Page { tag, page: forged.page(ns, 1, 0) },
        }]),
        _ => None,
    });
    assert!(world.ask(Question::Head).is_ok() && world.caught_one_lie());
    assert_eq!((world.ended(id), world.trust.decree(1)), (None, None));
}

#[test]
fn a_guest_is_told_that_it_is_frozen_and_its_follow_waits() {
    let (mut world, _) = backed_up(&["one"]);
    world.others_do(Action::change(Change::Grant { role: Role::Reader, keys: vec![key(2).public()] }));
    let guest = Read::new(world.ns).key(&key(2)).timeout(TIMEOUT);
    let follow = world.read(guest.clone().follow());
    let backup = world.committee.clone();
    recover(&mut world, &backup, 1);
    let range = world.read(guest);
    assert_eq!(world.ended(range), Some(Err(ReadError::Frozen { era: 1 })));
    resume(&mut world, 1);
    world.run();
    assert_eq!((&world.entries(follow)[..], world.ended(follow)), (world.log(), None));
}

fn draft(world: &mut World, draft: Draft) -> Written {
    let id = world.command(Command::Write { draft, timeout: TIMEOUT });
    world.run();
    world.written(id).clone()
}

#[test]
fn an_idle_ordered_writer_goes_on_only_if_its_writes_remain() {
    for is_lost in [false, true] {
        let (mut world, old) = backed_up(&["one"]);
        let writer = world.command(Command::OpenWriter { ns: world.ns, key: world.owner.clone().into() });
        let append = |world: &mut World| {
            let id = world.command(Command::Append { writer, action: Action::data("bid"), timeout: TIMEOUT });
            world.run();
            world.written(id).outcome
        };
        assert_eq!(append(&mut world), Outcome::Saved(6));
        let backup = if is_lost { old } else { world.committee.clone() };
        recover(&mut world, &backup, 1);
        resume(&mut world, 1);
        let expected = if is_lost { Outcome::Refused(Refusal::PredecessorLost) } else { Outcome::Saved(8) };
        assert_eq!(append(&mut world), expected);
    }
}

/// Nine entries were read, and five remain. A new client trims those nine once the new era has written `count` more.
fn trim_by_a_new_client(count: usize) -> Outcome {
    let (mut world, backup) = backed_up(&["one"]);
    world.others_write(4);
    recover(&mut world, &backup, 1);
    resume(&mut world, 1);
    world.others_write(count);
    let trim = trim(&world, 10);
    draft(&mut world, trim).outcome
}

#[test]
fn a_new_client_holds_back_a_stored_number() {
    assert_eq!([1, 2, 5, 20].map(trim_by_a_new_client), [HELD; 4]);
}

#[test]
fn a_new_client_holds_back_a_stored_number_at_the_logs_end() {
    assert_eq!([3, 4].map(trim_by_a_new_client), [HELD; 2]);
}

#[test]
fn nothing_that_a_client_has_seen_gives_a_number_its_era() {
    let sights: [fn(&mut World); 8] = [
        |_| {},
        |world| assert!(matches!(bid(world), Outcome::Saved(_))),
        |world| assert!(world.ask(Question::Head).is_ok()),
        |world| assert!(world.ask(Question::Policy).is_ok()),
        |world| _ = world.read(world.all()),
        |world| _ = world.read(world.all().start(Start::Last)),
        |world| _ = world.read(world.all().from(9)),
        |world| _ = world.read(world.all().from(10).follow()),
    ];
    for (at, sight) in sights.into_iter().enumerate() {
        let (mut world, backup) = backed_up(&["one"]);
        recover(&mut world, &backup, 1);
        let (ns, owner) = (world.ns, world.owner.clone());
        let change = |change| Draft::new(ns, &owner, Action::change(change));
        assert_eq!(
            draft(&mut world, change(Change::Resume { era: 1, open: true })).outcome,
            Outcome::Saved(6)
        );
        world.others_write(4);
        let floor = trim(&world, 9).in_era(1);
        assert_eq!(draft(&mut world, floor).outcome, Outcome::Saved(11));
        sight(&mut world);
        let next = world.log().len() as Seq + 1;
        let numbered = [
            Draft::data(ns, &owner, "bid").expect_seq(next),
            trim(&world, next),
            Draft::revoke_after(ns, &owner, vec![key(9).public()], next - 1).unwrap(),
            change(Change::Delete),
        ];
        assert_eq!(numbered.clone().map(|one| draft(&mut world, one).outcome), [HELD; 4], "sight {at}");
        let outcomes = numbered.map(|one| draft(&mut world, one.in_era(1)).outcome);
        assert_eq!(outcomes, [0, 1, 2, 3].map(|count| Outcome::Saved(next + count)), "sight {at}");
    }
}

#[test]
fn a_write_that_names_no_number_of_a_later_era_needs_no_era() {
    let (mut world, ()) = renumbered(|_| ());
    let (ns, owner) = (world.ns, world.owner.clone());
    let grant = Action::change(Change::grant(vec![Role::Writer], vec![key(9).public()]));
    let drafts =
        [Draft::data(ns, &owner, "bid"), Draft::new(ns, &owner, grant), trim(&world, 6), trim(&world, 7)];
    let outcomes = drafts.map(|one| draft(&mut world, one).outcome);
    assert_eq!(outcomes, [Outcome::Saved(13), Outcome::Saved(14), Outcome::Saved(15), HELD]);
}

#[test]
fn a_cursor_a_receipt_and_a_head_carry_their_era() {
    let points: [fn(&mut World) -> Point; 3] = [
        |world| {
            let id = world.read(world.all());
            cursor_after(world, id).into()
        },
        |world| draft(world, Draft::data(world.ns, &world.owner, "bid")).point().unwrap(),
        |world| match world.ask(Question::Head) {
            Ok(Answer::Head(head)) => Point::from(&head),
            other => panic!("{other:?}"),
        },
    ];
    for point in points {
        let (mut world, old) = renumbered(point);
        let (new, ns, owner) = (point(&mut world), world.ns, world.owner.clone());
        let drafts = |point: Point| {
            [
                Draft::trim(ns, &owner, point),
                Draft::revoke_after(ns, &owner, vec![key(9).public()], point),
                Draft::new(ns, &owner, Action::change(Change::Delete)).in_era_of(point),
            ]
            .map(Result::unwrap)
        };
        assert_eq!(drafts(old).map(|one| draft(&mut world, one).outcome), [HELD; 3]);
        let next = Draft::data(ns, &owner, "next").expect(new).unwrap();
        assert_eq!(draft(&mut world, next).outcome, Outcome::Saved(new.seq() + 1));
        assert!(drafts(new).into_iter().all(|one| draft(&mut world, one).saved().is_ok()));
        assert_eq!(Draft::trim(NsId([1; 32]), &owner, new).unwrap_err(), PointError::OtherNamespace(ns));
        assert_eq!(drafts(old)[0].clone().expect(new).unwrap_err(), PointError::TwoEras(0, 1));
        let mixed = [Draft::trim(ns, &owner, 9).unwrap().expect(new), drafts(new)[0].clone().expect(9)];
        assert_eq!(mixed.map(Result::unwrap_err), [PointError::TwoEras(0, 1); 2]);
    }
}

#[test]
fn a_reader_that_shares_only_the_creation_keeps_nothing() {
    for is_resumed in [false, true] {
        let mut world = World::new(&["one"]);
        let backup = world.committee.clone();
        world.others_write(3);
        let cursor = cursor_at(&mut world, 3);
        recover(&mut world, &backup, 1);
        if is_resumed {
            resume(&mut world, 1);
        }
        let id = world.read(world.all().start(Start::After(cursor)));
        assert_eq!(divergence(&world, id, 1), (3, Cursor::bare(world.ns, 0, 1)));
    }
}

/// The client has read nine entries of era 0 and done `before`. Five remain, and it has read on to entry 12 of era 1.
fn renumbered<T>(before: impl FnOnce(&mut World) -> T) -> (World, T) {
    let (mut world, backup) = backed_up(&["one"]);
    world.others_write(4);
    world.read(world.all());
    let done = before(&mut world);
    recover(&mut world, &backup, 1);
    resume(&mut world, 1);
    world.others_write(6);
    world.read(world.all());
    (world, done)
}

fn trim(world: &World, floor: u64) -> Draft {
    Draft::new(world.ns, &world.owner, Action::change(Change::Trim { floor }))
}

#[test]
fn a_repeat_keeps_its_era_though_the_client_has_seen_the_next() {
    for name in [None, Some("archived".to_owned())] {
        let (mut world, id) = renumbered(|world| {
            let first = Draft { id: name, ..trim(world, 10) }.lifetime(Duration::from_secs(290));
            draft(world, first).id().unwrap()
        });
        let repeat = trim(&world, 10).id(id.to_string());
        for _ in 0..2 {
            assert_eq!(draft(&mut world, repeat.clone()).outcome, HELD);
        }
        assert_eq!(draft(&mut world, repeat.in_era(1)).outcome, Outcome::Saved(13));
    }
}

/// The cursor of a consumer that has had all that a read gave, as it would be saved.
fn cursor_after(world: &World, id: Id) -> Cursor {
    let mut place = Place::new(world.started(id));
    for event in &world.events {
        if let Event::Entries(of, batch) = event
            && *of == id
        {
            place.descend(batch.lineage);
            place.advance(&batch.page, batch.entries.last().unwrap().seq);
        }
    }
    place.cursor().to_string().parse().unwrap()
}

#[test]
fn a_reader_keeps_what_came_before_a_resume_that_a_second_recovery_loses() {
    for start in [Start::At(1), Start::At(3), Start::Earliest, Start::Last] {
        let (mut world, backup) = backed_up(&["one"]);
        let early = world.read(world.all().start(start).follow());
        recover(&mut world, &backup, 1);
        let late = world.read(world.all().start(start).follow());
        resume(&mut world, 1);
        world.others_write(3);
        world.run();
        let cursor = cursor_after(&world, late);
        assert!(cursor.to_string().ends_with("@1~0.1~1.6"), "{cursor}");
        recover(&mut world, &backup, 2);
        resume(&mut world, 2);
        let resumed = world.read(world.all().start(Start::After(cursor)));
        for id in [early, late, resumed] {
            assert_eq!(divergence(&world, id, 2).1.seq, 5, "{start:?}");
        }
    }
}

#[test]
fn a_reader_that_began_past_the_resume_keeps_what_came_before_it() {
    for start in [Start::At(8), Start::Last, Start::Next] {
        let (mut world, backup) = backed_up(&["one"]);
        recover(&mut world, &backup, 1);
        resume(&mut world, 1);
        world.others_write(3);
        let id = world.read(world.all().start(start).follow());
        world.others_write(1);
        world.run();
        recover(&mut world, &backup, 2);
        world.run();
        assert_eq!(divergence(&world, id, 2).1.seq, 5, "{start:?}");
    }
}

#[test]
fn a_read_from_the_floor_that_ended_the_last_hears_of_a_loss() {
    let (mut world, backup) = backed_up(&["one"]);
    world.others_write(4);
    let (cursor, trim) = (cursor_at(&mut world, 3), trim(&world, 9));
    assert!(draft(&mut world, trim).saved().is_ok());
    let id = world.read(world.all().start(Start::After(cursor)));
    assert_eq!(world.ended(id), Some(Err(ReadError::Trimmed { floor: 9 })));
    recover(&mut world, &backup, 1);
    resume(&mut world, 1);
    let id = world.read(world.all().from(9).follow());
    assert_eq!(divergence(&world, id, 1).1.seq, 5);
}

#[test]
fn a_trim_or_a_deletion_does_not_hide_a_loss() {
    for (change, follow) in
        [Change::Trim { floor: 12 }, Change::Delete].iter().flat_map(|c| [(c, false), (c, true)])
    {
        let (mut world, backup) = backed_up(&["one"]);
        world.others_write(3);
        let cursors = [5, 8].map(|seq| cursor_at(&mut world, seq));
        recover(&mut world, &backup, 1);
        resume(&mut world, 1);
        world.others_write(7);
        assert!(world.ask(Question::Head).is_ok());
        let change = Draft::new(world.ns, &world.owner, Action::change(change.clone()));
        assert!(draft(&mut world, change.in_era(1)).saved().is_ok());
        let [kept, lost] =
            cursors.map(|cursor| world.read(Read { follow, ..world.all().start(Start::After(cursor)) }));
        assert!(matches!(
            world.ended(kept),
            Some(Err(ReadError::Trimmed { .. } | ReadError::Deleted { .. }))
        ));
        assert_eq!(divergence(&world, lost, 1).1.seq, 5);
    }
}

#[test]
fn a_reader_goes_on_if_a_second_recovery_brings_back_what_it_was_about_to_undo() {
    let (mut world, short) = backed_up(&["bad"]);
    let id = world.read(world.all().follow());
    world.others_write(3);
    world.run();
    let mut whole = world.committee.clone();
    world.intercept = Box::new(|request| match *request {
        Request::Query { tag, query: Query::Policy { .. }, .. } => {
            Some(vec![Reply::Declined { tag, why: Decline::Unavailable }])
        }
        _ => None,
    });
    recover(&mut world, &short, 1);
    world.run();
    world.intercept = Box::new(|_| None);
    whole.decrees = world.committee.decrees.clone();
    recover(&mut world, &whole, 2);
    resume(&mut world, 2);
    world.run();
    assert_eq!((world.ended(id), world.entries(id).len()), (None, 9));
}

#[test]
fn a_reader_keeps_what_the_first_era_wrote_after_fifteen_more() {
    let (mut world, mut oldest) = backed_up(&["one"]);
    let id = world.read(world.all().follow());
    for era in 1..=15 {
        let latest = world.committee.clone();
        recover(&mut world, &latest, era);
        resume(&mut world, era);
        world.run();
    }
    oldest.decrees = world.committee.decrees.clone();
    recover(&mut world, &oldest, 16);
    world.run();
    assert_eq!(divergence(&world, id, 16).1.seq, 5);
}

/// The node says that the founder has handed over to `keys`, of which one must sign, and that it holds these decrees.
fn show_stewards(world: &mut World, keys: &[u8], decrees: Vec<Hash>) {
    let mut keys = Vec::from_iter(keys.iter().map(|seed| key(*seed).public()));
    keys.sort();
    let action = Action::change(Change::SetOwners(Owners { threshold: 1, keys }));
    let body = Body::new(world.trust.network(), WriteId::from_text("rotation", Time(0)), action);
    world.reply(Reply::Stewards(Stewardship { rotations: vec![body.sign(&key(0))], decrees }.into()));
    world.run();
}

#[test]
fn a_former_stewards_decree_counts_only_if_it_was_listed() {
    keelway_marks::fails_without("clients-remember-stewards", || {
        for (keys, is_listed, counts) in
            [(&[7][..], false, false), (&[7], true, true), (&[0, 7], false, true)]
        {
            let (mut world, backup) = backed_up(&["one"]);
            let id = world.read(world.all().follow());
            world.others_write(3);
            assert!(world.requests.contains(&Request::STEWARDS));
            let name = backup.clone().recovered(1).decrees[&1].name();
            show_stewards(&mut world, keys, Vec::from_iter(is_listed.then_some(name)));
            // A node that lists it only later may be the former steward's.
            show_stewards(&mut world, keys, vec![name]);
            recover(&mut world, &backup, 1);
            world.run();
            assert_eq!((world.ended(id).is_some(), lies(&world)), (counts, 0));
        }
    });
}

#[test]
fn two_nodes_make_up_for_a_list_that_left_a_decree_out() {
    let (mut world, backup) = backed_up(&["one", "two"]);
    world.read(world.all().follow());
    show_stewards(&mut world, &[7], Vec::new());
    let proof = backup.recovered(1).decrees[&1].clone();
    for (url, counts) in [("one", false), ("one", false), ("two", true)] {
        let told = Stewardship { decrees: vec![proof.name()], ..world.trust.stewards() };
        world.trust.learn_stewards(Some(url), told).unwrap();
        assert_eq!(world.trust.learn_decree(&proof).is_ok(), counts);
    }
}

#[test]
fn a_client_learns_of_a_rotation_that_follows_a_lost_one() {
    let (mut world, backup) = backed_up(&["one"]);
    world.read(world.all().follow());
    show_stewards(&mut world, &[0, 7], Vec::new());
    let lost = world.trust.stewards().rotations;
    recover(&mut world, &backup, 1);
    world.run();
    assert_eq!(world.trust.era(world.ns), 1);
    let decree = world.committee.decrees[&1].name();
    show_stewards(&mut world, &[8], vec![decree]);
    assert!(world.trust.stewards().rotations != lost, "it still goes by the lost rotation");
}

#[test]
fn a_steward_of_a_lost_rotation_decrees_nothing_once_the_next_one_is_known() {
    for is_told_first in [false, true] {
        let (mut world, backup) = backed_up(&["one"]);
        world.read(world.all().follow());
        show_stewards(&mut world, &[0, 7], Vec::new());
        let (lost, first) = (world.trust.stewards(), backup.recovered(1));
        let decree = first.decrees[&1].clone();
        if is_told_first {
            show_stewards(&mut world, &[8], vec![decree.name()]);
        }
        world.trust.learn_decree(&decree).unwrap();
        // A home folder, or a node that was cut off, still has the lost rotation.
        world.trust.learn_stewards(None, lost).unwrap();
        if !is_told_first {
            assert_eq!(world.trust.stewards().rotations, decree.rotations);
            show_stewards(&mut world, &[8], vec![decree.name()]);
        }
        let by_former = &first.recovered(2).decrees[&2];
        assert_eq!(world.trust.learn_decree(by_former), Err(ProofError::FormerStewards { era: 2 }));
    }
}
