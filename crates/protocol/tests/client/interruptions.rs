//! Whenever a client is cancelled, timed out or closed, what it has reported stays true.

use crate::committee::key;
use crate::world::{TIMEOUT, World};
use keelway_format::wire::{Reply, Request};
use keelway_format::*;
use keelway_protocol::*;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use std::{sync::Arc, time::Duration};

const CALLS: usize = 12;
/// Time passes in this many steps after each call, and an interruption can come before any of them.
const STEPS: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Interruption {
    Cancel,
    TimeOut,
    Close,
    Revoke,
    BadInvitation,
}

/// Appends the numbers 0, 1, 2 and so on through a gateway that loses some of them, beside a follow.
fn run(seed: u64, interruption: Interruption, point: usize) {
    let mut world = World::new(&["bad1", "bad2"]);
    let [mut requests, mut rng] = [0, 1].map(|n| ChaCha8Rng::seed_from_u64(2 * seed + n));
    world.intercept = Box::new(move |request| match (request, requests.random_range(0..12)) {
        (Request::Write { tag, .. }, 0) => {
            Some(vec![Reply::Declined { tag: *tag, why: Decline::Busy { retry_ms: 1 } }])
        }
        (Request::Write { .. }, 1) => Some(Vec::new()),
        _ => None,
    });
    world.round_trip = Duration::from_millis(rng.random_range(0..6));
    let author = key(2);
    world.others_do(Action::change(Change::Grant { role: Role::Writer, keys: vec![author.public()] }));
    let follow = world.command(Command::Read(world.all().follow()));
    let writer = world.command(Command::OpenWriter { ns: world.ns, key: Arc::new(author.clone()) });
    let (mut ids, mut timeout, mut invitation, mut is_closed) = (Vec::new(), TIMEOUT, None, false);
    for step in 0..CALLS * STEPS {
        match interruption {
            _ if step != point => {}
            Interruption::Cancel => {
                [writer, follow].into_iter().for_each(|id| world.command_under(id, Command::Cancel))
            }
            Interruption::TimeOut => timeout = Duration::from_millis(rng.random_range(0..8)),
            Interruption::Close => is_closed = true,
            Interruption::Revoke => {
                world.others_do(Action::change(Change::Revoke {
                    keys: vec![author.public()],
                    grants: Grants::Stand,
                }));
            }
            Interruption::BadInvitation => {
                invitation =
                    Some(Box::new(Invitation::sign(&key(1), world.ns, author.public(), false, Time(1))));
            }
        }
        if is_closed {
            break;
        } else if step % STEPS == 0 {
            let payload = Payload::Bytes(ids.len().to_string().into());
            let (action, timeout) = (
                Action::Data { payload, invitation: invitation.take() },
                std::mem::replace(&mut timeout, TIMEOUT),
            );
            ids.push(world.command(Command::Append { writer, action, timeout }));
        }
        world.run_for(Duration::from_millis(rng.random_range(0..3)));
    }
    if !is_closed {
        world.run_for(Duration::from_secs(3));
    }
    world.stop();
    let story = format!("seed {seed}, {interruption:?} at {point}");
    assert!(world.log().starts_with(&world.entries(follow)), "{story}");
    let told: Vec<Written> = ids.iter().map(|id| world.written(*id).clone()).collect();
    let told = |number: usize| &told[number];

    // The application retries the first failed write by its ID, and the gateway replays all that it has seen.
    let failed = (0..ids.len()).find(|number| told(*number).saved().is_err());
    let retry = failed.and_then(|number| Some((number, told(number).id()?)));
    let retry =
        retry.map(|(number, id)| Body::new(world.ns, id, Action::data(number.to_string())).sign(&author));
    let sent = world.requests.iter().filter_map(|request| match request {
        Request::Write { write, .. } => Some(write.clone()),
        _ => None,
    });
    let mut copies: Vec<Write> =
        sent.chain((0..ids.len()).filter_map(|number| told(number).write.clone())).collect();
    copies.sort_by_key(number_of);
    world.committee.judge(retry.iter().cloned().chain(copies).map(|write| (0, write)).collect());

    let saved: Vec<&Entry> = world.log().iter().filter(|entry| entry.write.payload().is_some()).collect();
    assert!(saved.iter().map(|entry| number_of(&entry.write)).eq(0..saved.len()), "{story}: not a prefix");
    for number in 0..ids.len() {
        let entry = saved.get(number).filter(|entry| Some(&entry.write) != retry.as_ref());
        match (told(number).outcome, entry) {
            (Outcome::Saved(seq), entry) => assert_eq!(entry.map(|entry| entry.seq), Some(seq), "{story}"),
            (Outcome::Refused(why), Some(_)) => {
                panic!("{story}: write {number} is saved, but was told {why}")
            }
            (_, Some(entry)) => assert_eq!(told(number).write.as_ref(), Some(&entry.write), "{story}"),
            (_, None) => {}
        }
    }
}

fn number_of(write: &Write) -> usize {
    str::from_utf8(write.payload().unwrap()).unwrap().parse().unwrap()
}

#[test]
fn outcomes_match_the_log_wherever_the_client_is_interrupted() {
    use Interruption::*;
    for seed in 0..4 {
        for interruption in [Cancel, TimeOut, Close, Revoke, BadInvitation] {
            (0..CALLS * STEPS).for_each(|point| run(seed, interruption, point));
        }
    }
}
