//! An outcome never lies, and a write lands at most once.

use crate::committee::key;
use crate::world::{Intercept, TIMEOUT, World, YEAR_MS, editing};
use keelway_format::wire::{Reply, Request, Verdicts};
use keelway_format::*;
use keelway_marks::without_rule;
use keelway_protocol::*;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use std::{sync::Arc, time::Duration};

impl World {
    pub fn draft(&self, payload: &str) -> Draft {
        Draft::data(self.ns, &self.owner, payload.to_owned())
    }

    pub fn outcome(&mut self, draft: Draft) -> Outcome {
        let id = self.command(Command::Write { draft, timeout: TIMEOUT });
        self.run();
        self.written(id).outcome
    }

    pub fn bid(&mut self) -> Outcome {
        self.outcome(self.draft("bid"))
    }

    fn submit(&mut self, write: Write) -> Outcome {
        let id = self.command(Command::Submit { write, timeout: TIMEOUT });
        self.run();
        self.written(id).outcome
    }

    pub fn append_all(&mut self, key: &SecretKey, actions: impl Iterator<Item = Action>) -> Vec<Id> {
        let writer = self.command(Command::OpenWriter { ns: self.ns, key: Arc::new(key.clone()) });
        actions.map(|action| self.command(Command::Append { writer, action, timeout: TIMEOUT })).collect()
    }

    pub fn outcomes(&self, ids: &[Id]) -> Vec<Outcome> {
        ids.iter().map(|id| self.written(*id).outcome).collect()
    }
}

fn numbers(count: u64) -> impl Iterator<Item = Action> {
    (0..count).map(|n| Action::data(n.to_string()))
}

fn declining(why: Decline) -> Intercept {
    Box::new(move |request| match *request {
        Request::Write { tag, .. } => Some(vec![Reply::Declined { tag, why }]),
        _ => None,
    })
}

fn forging(forge: fn(&mut Verdicts)) -> World {
    let mut world = World::new(&["bad", "good"]);
    world.tamper = editing(move |reply| {
        if let Reply::Verdicts(verdicts) = reply {
            forge(verdicts);
        }
    });
    world
}

#[test]
fn each_receipt_of_a_batch_stands_alone() {
    let mut world = World::new(&["good"]);
    let ids = world.append_all(&key(1), numbers(11));
    world.run();
    let directory = world.trust.directory().unwrap();
    for (id, seq) in ids.into_iter().zip(2..) {
        let written = world.written(id);
        let receipt = written.receipt.as_ref().unwrap().certified();
        assert_eq!(directory.verify_item(&receipt), Ok(()));
        assert_eq!(receipt.item.verdict, Verdict::Saved(seq));
        assert_eq!(receipt.item.write, written.write.as_ref().unwrap().hash());
    }
}

#[test]
fn forged_verdicts_are_not_believed() {
    let forgeries: [fn(&mut Verdicts); 6] = [
        |reply| reply.verdicts[0].verdict = Verdict::Saved(9),
        |reply| reply.verdicts[0].verdict = Verdict::Refused(Refusal::Closed),
        |reply| reply.verdicts[0].position = u32::MAX,
        |reply| Arc::make_mut(&mut reply.certificate).signatures.truncate(1),
        |reply| Arc::make_mut(&mut reply.certificate).signatures[1].1.0[0] ^= 1,
        |reply| Arc::make_mut(&mut reply.certificate).statement.generation = 5,
    ];
    for forge in forgeries {
        let mut world = forging(forge);
        assert_eq!(world.bid(), Outcome::Saved(2));
        assert!(world.caught_one_lie());
        assert_eq!(world.log().len(), 2);
    }
    assert_eq!(without_rule("client-checks-receipts", || forging(forgeries[0]).bid()), Outcome::Saved(9));
}

#[test]
fn a_certificate_that_a_gateway_signs_itself_is_not_believed() {
    let run = || {
        let mut world = World::new(&["bad", "good"]);
        let mut impostors = world.committee.clone();
        world.intercept = Box::new(move |request| {
            let Request::Write { tag, write } = request.clone() else { return None };
            let Reply::Verdicts(mut reply) = impostors.judge(vec![(tag, write)]).0.remove(0) else {
                panic!()
            };
            let digest = reply.certificate.statement.digest(impostors.founding.id());
            Arc::make_mut(&mut reply.certificate).signatures[0].1 = key(9).sign(Purpose::Batch, &digest);
            Some(vec![Reply::Verdicts(reply)])
        });
        (world.bid(), world.log().len())
    };
    assert_eq!(run(), (Outcome::Saved(2), 2));
    assert_eq!(without_rule("client-checks-certificates", run), (Outcome::Saved(2), 1));
}

/// Trap 7: the gateway says "invalid" and forwards the write anyway.
#[test]
fn a_gateway_cannot_refuse_a_valid_write() {
    let run = || {
        let mut world = World::new(&["bad", "good"]);
        world.tamper = editing(|reply| {
            if let Reply::Verdicts(Verdicts { verdicts, .. }) = reply {
                *reply =
                    Reply::Declined { tag: verdicts[0].tag, why: Decline::Invalid(Refusal::BadSignature) };
            }
        });
        (world.bid(), world.log().len())
    };
    assert_eq!(run(), (Outcome::Saved(2), 2));
    assert_eq!(without_rule("client-checks-invalid", run), (Outcome::Refused(Refusal::BadSignature), 2));
}

/// Trap 7: the gateway gets a real refusal for a changed copy with the same ID.
#[test]
fn a_refusal_of_other_bytes_is_not_believed() {
    let mut world = World::new(&["bad", "good"]);
    let mut committee = world.committee.clone();
    world.intercept = Box::new(move |request| {
        let Request::Write { tag, write } = request.clone() else { return None };
        let copy = Body { expect_seq: Some(1), ..write.body }.sign(&key(1));
        Some(committee.judge(vec![(tag, copy)]).0)
    });
    assert_eq!(world.bid(), Outcome::Saved(2));
    assert!(world.caught_one_lie());
}

#[test]
fn bytes_that_prove_their_own_refusal_need_no_certificate() {
    let mut world = World::new(&["good"]);
    let mut forged = world.signed(Action::data("bid"));
    forged.body.action = Action::data("other");
    assert_eq!(world.submit(forged), Outcome::Refused(Refusal::BadSignature));
    let sent = world.requests.iter().filter(|request| matches!(request, Request::Write { .. })).count();
    let huge = Draft::data(world.ns, &key(1), vec![0; limits::PAYLOAD_BYTES + 1]);
    assert_eq!(world.outcome(huge), Outcome::Refused(Refusal::TooLarge));
    let foreign = FirstPolicy::plain(NsId([1; 32]), key(1).public(), "elsewhere");
    let create = Draft::new(foreign.id(), &key(1), Action::Create(Box::new(foreign)));
    assert_eq!(world.outcome(create), Outcome::Refused(Refusal::WrongNetwork));
    assert_eq!(
        world.requests.iter().filter(|request| matches!(request, Request::Write { .. })).count(),
        sent
    );
    assert_eq!(world.faults(), []);
}

/// Traps 2 and 6.
#[test]
fn a_stranger_is_not_yet_and_a_saved_write_stays_saved_after_revocation() {
    let mut world = World::new(&["good"]);
    let bid = Draft::data(world.ns, &key(2), "bid").id("lot 1");
    assert_eq!(world.outcome(bid.clone()), Outcome::NotYet(NotYet::NotWriter));
    world.others_do(Action::change(Change::Grant { role: Role::Writer, keys: vec![key(2).public()] }));
    assert_eq!(world.outcome(bid.clone()), Outcome::Saved(3));
    world.others_do(Action::change(Change::Revoke { keys: vec![key(2).public()], grants: Grants::Stand }));
    assert_eq!(world.outcome(bid.clone()), Outcome::Saved(3));
    assert_eq!(world.outcome(bid.id("lot 2")), Outcome::Refused(Refusal::Revoked { at: 4 }));
}

#[test]
fn a_node_that_only_declines_or_swallows_is_left_and_alone_gives_unknown() {
    let swallowing = || Box::new(|request: &Request| matches!(request, Request::Write { .. }).then(Vec::new));
    for urls in [&["bad", "good"][..], &["bad"]] {
        for (script, doubt) in [
            (declining(Decline::Busy { retry_ms: u32::MAX }), Doubt::Busy),
            (declining(Decline::Unavailable), Doubt::Unavailable),
            (swallowing(), Doubt::NoAnswer),
        ] {
            let mut world = World::new(urls);
            world.intercept = script;
            assert_eq!(
                world.bid(),
                if urls.len() == 2 { Outcome::Saved(2) } else { Outcome::Unknown(doubt) }
            );
            let copies: Vec<_> =
                world.requests.iter().filter(|sent| matches!(sent, Request::Write { .. })).collect();
            assert!((2..60).contains(&copies.len()), "it backs off: {}", copies.len());
            assert!(copies.iter().all(|copy| *copy == copies[0]));
        }
    }
}

#[test]
fn a_proof_shared_with_a_write_that_timed_out_is_not_asked_for_again() {
    assert_eq!(proofs_for_a_hasty_and_a_patient_write(), 1);
}

fn proofs_for_a_hasty_and_a_patient_write() -> usize {
    let (sent, proofs) = std::sync::mpsc::channel();
    let mut world = World::new(&["bad"]);
    let (hasty, patient) = (world.signed(Action::data("a")), world.signed(Action::data("b")));
    let hasty = world.command(Command::Submit { write: hasty, timeout: Duration::from_millis(100) });
    let patient = world.command(Command::Submit { write: patient, timeout: TIMEOUT });
    // The verdicts are held back until the client pings.
    let mut held = None;
    world.tamper = Box::new(move |reply| match &reply {
        Reply::Verdicts(both) if both.verdicts.len() == 2 => held.replace(reply).into_iter().collect(),
        _ => {
            let replies = Vec::from_iter(held.take().into_iter().chain([reply]));
            _ = sent.send(replies.iter().filter(|reply| matches!(reply, Reply::Verdicts(_))).count());
            replies
        }
    });
    world.run();
    assert_eq!(world.outcomes(&[hasty, patient]), [Outcome::Unknown(Doubt::NoAnswer), Outcome::Saved(3)]);
    assert_eq!((world.faults(), world.log().len()), (vec![], 3));
    proofs.try_iter().sum()
}

#[test]
fn a_new_charter_is_learned_from_its_handovers_and_kept() {
    let mut world = World::new(&["good"]);
    world.committee.replace_members();
    assert_eq!(world.bid(), Outcome::Saved(2));
    assert_eq!(world.faults(), []);
    let (saved, reloaded) = (world.trust.to_bytes().unwrap(), Trust::new(world.trust.network()));
    reloaded.load(&saved).unwrap();
    assert_eq!(reloaded.directory().unwrap().owner(world.ns).generation, 2);
    assert!(matches!(Trust::new(NsId::default()).load(&saved), Err(TrustError::WrongNetwork(_))));
    assert!(reloaded.load(&saved[..saved.len() - 1]).is_err());
}

#[test]
fn a_forged_handover_is_not_learned() {
    let mut world = World::new(&["bad", "good"]);
    world.committee.replace_members();
    world.tamper = editing(|reply| {
        if let Reply::Located { location, .. } = reply {
            location.chain[0].item.members[0].node = key(9).public();
        }
    });
    assert_eq!(world.bid(), Outcome::Saved(2));
    assert!(world.caught_one_lie());
}

/// Trap 10, and its twins on the client and the gateway.
#[test]
fn any_one_clock_a_year_out_costs_only_time() {
    for (clock, ahead) in [(0, true), (0, false), (1, true), (1, false), (2, true)] {
        let mut world = World::new(&["good"]);
        let clocks = [&mut world.wall, &mut world.node_time, &mut world.log_time];
        clocks[clock].0 = if ahead { clocks[clock].0 + YEAR_MS } else { clocks[clock].0 - YEAR_MS };
        let ids = world.append_all(&key(1), numbers(100));
        let read = world.command(Command::Read(Read::new(world.ns).key(&key(1)).follow()));
        world.run();
        assert_eq!(world.outcomes(&ids), (2..102).map(Outcome::Saved).collect::<Vec<_>>(), "{clock} {ahead}");
        assert_eq!(world.bid(), Outcome::Saved(102));
        assert_eq!(world.entries(read), world.log());
    }
}

#[test]
fn a_deadline_that_is_too_far_is_never_signed_again() {
    let mut world = World::new(&["good"]);
    (world.wall, world.node_time) = (world.wall.plus_ms(YEAR_MS), world.wall.plus_ms(YEAR_MS));
    assert!(matches!(world.bid(), Outcome::NotYet(NotYet::DeadlineTooFar { .. })));
    assert_eq!(world.bid(), Outcome::Saved(2));
}

#[test]
fn a_write_that_outlives_its_lifetime_or_has_a_fixed_id_expires() {
    let mut world = World::new(&["bad", "good"]);
    world.intercept = declining(Decline::Unavailable);
    let brief = world.draft("bid").lifetime(Duration::from_secs(1));
    assert!(matches!(world.outcome(brief), Outcome::Refused(Refusal::Expired { .. })));
    let old = world.draft("bid").id(WriteId::Auto { deadline: Time(1), nonce: 1 }.to_string());
    assert!(matches!(world.outcome(old), Outcome::Refused(Refusal::Expired { .. })));
}

#[test]
fn a_writer_stops_at_its_first_failure() {
    let mut world = World::new(&["good"]);
    let huge = Action::data(vec![0; limits::PAYLOAD_BYTES + 1]);
    let ids = world.append_all(&key(1), numbers(2).chain([huge]).chain(numbers(2)));
    let strangers = world.append_all(&key(2), numbers(3));
    world.run();
    let lost = Outcome::Refused(Refusal::PredecessorLost);
    let too_large = Outcome::Refused(Refusal::TooLarge);
    assert_eq!(world.outcomes(&ids), [Outcome::Saved(2), Outcome::Saved(3), too_large, lost, lost]);
    let missing = Outcome::NotYet(NotYet::PredecessorMissing);
    assert_eq!(world.outcomes(&strangers), [Outcome::NotYet(NotYet::NotWriter), missing, missing]);
    let late = world.command(Command::Append {
        writer: Id(ids[0].0 - 1),
        action: Action::data("x"),
        timeout: TIMEOUT,
    });
    world.run();
    assert_eq!((world.written(late).outcome, world.log().len()), (lost, 3));
}

#[test]
fn open_writes_are_bounded() {
    let mut world = World::tuned(&["good"], Tuning { open_write_bytes: 8000, ..Tuning::default() });
    let ids: Vec<Id> = (0..20)
        .map(|_| world.command(Command::Write { draft: world.draft("bid"), timeout: TIMEOUT }))
        .collect();
    world.run();
    let shed = world
        .outcomes(&ids)
        .into_iter()
        .filter(|outcome| *outcome == Outcome::Unknown(Doubt::Overloaded))
        .count();
    assert!((1..20).contains(&shed));
    assert_eq!(world.log().len() - 1, 20 - shed);
    assert!(matches!(world.bid(), Outcome::Saved(_)));
}

#[test]
fn a_writer_and_a_follower_keep_order_through_random_faults() {
    for seed in 0..60 {
        let mut world = World::new(&["bad1", "bad2"]);
        let [mut requests, mut replies, mut rng] = [0, 1, 2].map(|n| ChaCha8Rng::seed_from_u64(3 * seed + n));
        world.intercept = Box::new(move |request| match (request, requests.random_range(0..60)) {
            (Request::Write { tag, .. } | Request::Query { tag, .. }, 0..2) => {
                Some(vec![Reply::Declined { tag: *tag, why: Decline::Busy { retry_ms: 1 } }])
            }
            (_, 2) => Some(Vec::new()),
            _ => None,
        });
        world.tamper =
            Box::new(move |reply| vec![reply; [0, 2, 1, 1, 1, 1, 1, 1][replies.random_range(0..8)]]);
        let read = world.command(Command::Read(Read::new(world.ns).key(&key(1)).follow()));
        let writer = world.command(Command::OpenWriter { ns: world.ns, key: Arc::new(key(1)) });
        let mut ids = Vec::new();
        for action in numbers(80) {
            ids.push(world.command(Command::Append { writer, action, timeout: TIMEOUT }));
            match rng.random_range(0..50) {
                0 => world.cut_connection(),
                1 => world.committee.replace_members(),
                2..20 => world.run_for(Duration::from_millis(rng.random_range(1..30))),
                _ => {}
            }
        }
        world.tamper = editing(|_| {});
        world.intercept = Box::new(|_| None);
        world.run_for(Duration::from_secs(200));
        assert_eq!(world.outcomes(&ids), (2..82).map(Outcome::Saved).collect::<Vec<_>>(), "seed {seed}");
        assert_eq!(world.entries(read), world.log(), "seed {seed}");
        assert!(!world.faults().iter().any(|fault| matches!(fault, Fault::Lied(_))), "seed {seed}");
    }
}

#[test]
fn a_retry_under_the_printed_id_lands_once() {
    let mut world = World::new(&["good"]);
    for (draft, seq) in [(world.draft("bid").id("order 17"), 2), (world.draft("bid"), 3)] {
        let first = world.command(Command::Write { draft, timeout: TIMEOUT });
        world.run();
        let printed = world.written(first).id().unwrap().to_string();
        assert_eq!(world.outcome(world.draft("bid").id(printed)), Outcome::Saved(seq));
    }
}

#[test]
fn a_write_that_can_still_land_is_not_refused_for_its_predecessors_sake() {
    let mut world = World::new(&["bad"]);
    world.others_do(Action::change(Change::Grant { role: Role::Writer, keys: vec![key(2).public()] }));
    // The gateway keeps its copy of the second write.
    world.intercept = Box::new(|request| {
        matches!(request, Request::Write { write, .. } if write.body.order.predecessor().is_some())
            .then(Vec::new)
    });
    let expired = Invitation::sign(&world.owner, world.ns, key(2).public(), false, Time(1));
    let first = Draft::data(world.ns, &key(2), "first");
    let ids = world
        .append_all(&key(2), [first.clone().invitation(expired).action, Action::data("second")].into_iter());
    world.run_for(Duration::from_secs(1));
    let told = [Outcome::Refused(Refusal::InvitationExpired), Outcome::NotYet(NotYet::PredecessorMissing)];
    assert_eq!(world.outcomes(&ids), told);
    let retry = first.id(world.written(ids[0]).id().unwrap().to_string());
    assert_eq!(world.outcome(retry), Outcome::Saved(3));
    world.committee.judge(vec![(0, world.written(ids[1]).write.clone().unwrap())]);
    assert_eq!(world.log().len(), 4, "the copy lands");
}

#[test]
fn writes_behind_a_failure_are_refused_if_its_reason_bars_them_or_they_never_left() {
    let lost = Outcome::Refused(Refusal::PredecessorLost);
    let mut world = World::new(&["good"]);
    let huge = Action::data(vec![0; limits::PAYLOAD_BYTES + 1]);
    let ids = world.append_all(&key(1), numbers(1).chain([huge]).chain(numbers(200)));
    world.run();
    assert!(
        ids[2..].iter().all(|id| world.written(*id).outcome == lost && world.written(*id).write.is_none())
    );

    world.others_do(Action::change(Change::Close));
    let ids = world.append_all(&key(1), numbers(2).chain([Action::change(Change::SetPublic(true))]));
    world.run();
    let missing = Outcome::NotYet(NotYet::PredecessorMissing);
    assert_eq!(world.outcomes(&ids), [Outcome::Refused(Refusal::Closed), lost, missing]);
}

#[test]
fn an_ordered_writers_writes_that_are_submitted_again_stay_in_order_through_an_outage() {
    let mut world = World::new(&["bad"]);
    let mut last = None;
    let ids = Vec::from_iter(numbers(300).map(|action| {
        let mut body = world.signed(action).body;
        body.order = last.replace(body.id).map_or(keelway_format::Order::Free, keelway_format::Order::After);
        let write = body.sign(&world.owner);
        world.command(Command::Submit { write, timeout: TIMEOUT })
    }));
    world.intercept = declining(Decline::Unavailable);
    world.run_for(Duration::from_secs(3));
    world.intercept = Box::new(|_| None);
    world.run();
    assert!(ids.into_iter().map(|id| world.written(id).outcome).eq((2..302).map(Outcome::Saved)));
}

#[test]
fn a_write_that_is_larger_than_all_the_room_is_told_that_it_is_too_large() {
    let mut world = World::tuned(&["good"], Tuning { open_write_bytes: 4 << 20, ..Tuning::default() });
    let huge = Draft::data(world.ns, &key(1), vec![0; 8 << 20]);
    assert_eq!(world.outcome(huge), Outcome::Refused(Refusal::TooLarge));
}

#[test]
fn the_longest_lifetime_leaves_room_for_a_committee_whose_time_trails() {
    let deadline = |lifetime_s| {
        let mut world = World::new(&["good"]);
        let draft =
            Draft::data(world.ns, &key(1), "bid").lifetime(std::time::Duration::from_secs(lifetime_s));
        world.outcome(draft);
        let sent = world.requests.iter().rev().find_map(|request| match request {
            Request::Write { write, .. } => Some(write.body.id.deadline().0),
            _ => None,
        });
        sent.unwrap()
    };
    let usual = deadline(30);
    assert_eq!((deadline(300) - usual) / 1000, 265);
}
