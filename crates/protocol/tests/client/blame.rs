//! An honest node is not taken for a liar, and a client settles on the nodes that work.

use crate::committee::key;
use crate::world::World;
use keelway_format::wire::{Query, Reply, Request};
use keelway_format::*;
use keelway_protocol::*;
use std::{cell::Cell, rc::Rc, time::Duration};

fn with_long_policy(urls: &[&str]) -> World {
    let mut world = World::new(urls);
    for seed in 10..21 {
        world.others_do(Action::change(Change::Grant { role: Role::Writer, keys: vec![key(seed).public()] }));
    }
    world
}

fn policy_entries(world: &mut World) -> Result<usize, ReadError> {
    let (access, question) = ((&world.owner).into(), Question::Policy);
    let id = world.command(Command::Ask { ns: world.ns, access, question, timeout: Duration::from_secs(2) });
    world.run();
    let answer = world.events.iter().find_map(|event| match event {
        Event::Answered(of, answer) if *of == id => Some(answer.clone()),
        _ => None,
    });
    answer.unwrap().map(|answer| if let Answer::Policy(page) = answer { page.entries.len() } else { 0 })
}

/// The numbers of the entries in the answer, and what they add up to.
fn numbers_and_floor(world: &mut World, question: Question) -> (Vec<Seq>, Seq) {
    let Ok(Answer::Policy(page)) = world.ask(question) else { panic!("no policy") };
    let trail =
        keelway_log::Log::restore(NsId::default(), world.ns, Frontier::default(), page.entries.clone());
    (page.entries.iter().map(|entry| entry.seq).collect(), trail.policy().unwrap().floor())
}

#[test]
fn a_long_policy_is_proved_without_keeping_its_spent_trims() {
    let mut world = World::new(&["good"]);
    let mut change = |change| world.others_do(Action::change(change));
    (2..=1_100).for_each(|floor| change(Change::Trim { floor }));
    change(Change::Trim { floor: 7 });
    change(Change::Grant { role: Role::Writer, keys: vec![key(10).public()] });
    [8, 9, 10].into_iter().for_each(|floor| change(Change::Trim { floor }));
    change(Change::set([Setting::Extend(Some(1_000))]));
    [11, 12].into_iter().for_each(|floor| change(Change::Trim { floor }));

    assert_eq!(numbers_and_floor(&mut world, Question::Policy), (Vec::from_iter(1..=1_108), 1_100));
    let kept = (1..=1_024).chain([1_100, 1_101, 1_102, 1_105, 1_106, 1_107, 1_108]);
    assert_eq!(numbers_and_floor(&mut world, Question::BriefPolicy), (kept.collect(), 1_100));
    let Ok(Answer::PolicySum(sum)) = world.ask(Question::PolicySum) else { panic!("no sum") };
    let log = keelway_log::Log::of(NsId::default(), world.ns, Frontier::default(), *sum);
    assert!(
        log.policy().is_some_and(|all| all.floor() == 1_100 && all.may_write(&key(10).public(), Time(0)))
    );
    assert_eq!(world.faults(), []);
}

#[test]
fn a_second_answer_to_one_page_of_a_policy_is_no_lie() {
    let (mut world, mut last) = (with_long_policy(&["bad"]), None);
    world.tamper = Box::new(move |reply| match reply {
        Reply::Policy { .. } => last.replace(reply.clone()).into_iter().chain([reply]).collect(),
        other => vec![other],
    });
    assert_eq!((policy_entries(&mut world), world.faults()), (Ok(12), vec![]));
}

#[test]
fn each_page_of_a_policy_has_its_own_time_out() {
    let mut world = with_long_policy(&["good"]);
    world.round_trip = Duration::from_millis(600);
    assert_eq!(policy_entries(&mut world), Ok(12));
}

#[test]
fn a_policy_is_fetched_on_from_where_its_connection_was_lost() {
    let (mut world, mut pages) = (with_long_policy(&["bad", "good"]), 0);
    world.intercept = Box::new(move |request| {
        pages += usize::from(matches!(request, Request::Query { .. }));
        (pages > 2).then(Vec::new)
    });
    assert!(world.ask(Question::Policy).is_ok());
    let is_first = |sent: &&Request| matches!(sent, Request::Query { query: Query::Policy { from: 1 }, .. });
    assert_eq!(world.requests.iter().filter(is_first).count(), 1);
}

/// A gateway renews a follow's grant by itself, as after a change of leader.
#[test]
fn an_old_grant_that_crosses_an_audit_is_no_lie() {
    let mut world = World::new(&["bad"]);
    let old = world.committee.page(world.ns, 1, 0);
    let id = world.read(world.all().follow());
    let mut running = world.requests.iter().find_map(|sent| match sent {
        Request::Query { tag, query: Query::Follow, .. } => Some(*tag),
        _ => None,
    });
    world.others_write(3);
    let crossed = Rc::new(Cell::new(false));
    let noted = crossed.clone();
    world.tamper = Box::new(move |reply| match running.take_if(|_| matches!(reply, Reply::Page { .. })) {
        Some(tag) => {
            noted.set(true);
            vec![Reply::Page { tag, page: old.clone() }, reply]
        }
        None => vec![reply],
    });
    world.run_for(Duration::from_secs(200));
    assert_eq!((crossed.get(), world.faults(), &world.entries(id)[..]), (true, vec![], world.log()));
    world.requests.retain(|sent| *sent != Request::STEWARDS);
    let count = |is: fn(&&Request) -> bool| world.requests.iter().filter(is).count();
    let follows = count(|sent| matches!(sent, Request::Query { query: Query::Follow, .. }));
    assert_eq!(follows - count(|sent| matches!(sent, Request::Cancel { .. })), 1);
}

#[test]
fn a_leader_that_cannot_be_reached_is_not_dialled_again_and_again() {
    let mut world = World::new(&["one", "other"]);
    world.is_hidden = |url| url == "member0";
    world.command(Command::DialLeader(world.ns));
    let id = world.read(world.all().follow());
    world.others_write(3);
    world.run();
    assert_eq!(world.dialled.iter().filter(|url| *url == "member0").count(), 1);
    assert_eq!(world.entries(id), world.log());
}

#[test]
fn the_nodes_of_a_dark_site_are_passed_in_a_few_seconds() {
    let mut world = World::new(&["dark 1", "dark 2", "dark 3", "lit"]);
    world.is_hidden = |url| url.starts_with("dark");
    let bid = world.command(Command::Write { draft: world.draft("bid"), timeout: Duration::from_secs(6) });
    world.run();
    assert_eq!(world.written(bid).outcome, Outcome::Saved(2));
}

#[test]
fn very_many_follows_are_asked_for_a_part_at_a_time() {
    const FOLLOWS: usize = 2500;
    let mut world = World::new(&["bad"]);
    world.others_do(Action::change(Change::SetPublic(true)));
    world.intercept = Box::new(|request| matches!(request, Request::Query { .. }).then(Vec::new));
    let follow = Read::new(world.ns).start(Start::Next).follow();
    let ids: Vec<Id> = (0..FOLLOWS).map(|_| world.command(Command::Read(follow.clone()))).collect();
    world.run_for(Duration::from_millis(100));
    assert!(world.requests.len() < FOLLOWS);
    world.intercept = Box::new(|_| None);
    world.cut_connection();
    world.run();
    assert!(ids.iter().all(|id| world.started(*id).seq == 2));
}

#[test]
fn an_old_follow_that_keeps_lapsing_does_not_hide_a_request_that_a_node_keeps_waiting() {
    let is_answered = || {
        let mut world = World::new(&["bad", "good"]);
        world.read(world.all().follow());
        world.round_trip = Duration::from_millis(200);
        world.intercept = Box::new(|request| {
            matches!(request, Request::Query { query: Query::Policy { .. }, .. }).then(Vec::new)
        });
        world.tamper = Box::new(|reply| match reply {
            Reply::Page { tag, .. } => vec![reply, Reply::Declined { tag, why: Decline::Unavailable }],
            other => vec![other],
        });
        world.end_follows(Decline::Unavailable);
        world.ask(Question::Policy).is_ok()
    };
    assert!(is_answered());
    assert!(!keelway_marks::without_rule("longest-wait-counts", is_answered));
}
