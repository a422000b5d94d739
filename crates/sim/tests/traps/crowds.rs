//! Many readers of a public namespace: one subscription a node, and a tree of relays.

use crate::overload::counters;
use crate::stage::*;
use keelway_format::{Action, Change};
use keelway_protocol::{Command, Draft, Id, Read, ReadError, Start};
use keelway_sim::{Failure, Party, Plan, ms};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use rayon::prelude::*;
use std::ops::Range;

/// With two nodes to a source, these make three levels or more.
const GATEWAYS: Range<usize> = 3..15;

/// Every gateway is in the site of `member`, so one source has them all.
fn public(member: usize, fan_out: usize) -> Result<Stage, Failure> {
    let mut plan = Plan::calm(GATEWAYS.end, &[&[A, B, C]]).near(member, GATEWAYS);
    plan.tuning.fan_out = fan_out;
    let mut stage = Stage::with(plan)?;
    stage.change(Change::SetPublic(true))?;
    Ok(stage)
}

fn follow(stage: &mut Stage, node: usize) -> Id {
    let (user, read) = (stage.via(node), Read::new(stage.app.ns).follow());
    stage.call(user, Command::Read(read))
}

/// One reader on each gateway. D and E come first, and so get their pages from `member`.
fn tree(member: usize, fan_out: usize) -> Result<(Stage, Vec<Id>), Failure> {
    grow(public(member, fan_out)?)
}

fn grow(mut stage: Stage) -> Result<(Stage, Vec<Id>), Failure> {
    let mut readers = Vec::new();
    for node in GATEWAYS {
        readers.push(follow(&mut stage, node));
        stage.run_for(ms(50))?;
    }
    stage.tell("the first page names each gateway's relay");
    expect(is_live(&mut stage, &readers)?, "it reaches every reader")?;
    Ok((stage, readers))
}

/// Whether a bid reaches all the readers far sooner than a pulse would bring it.
fn is_live(stage: &mut Stage, readers: &[Id]) -> Result<bool, Failure> {
    let seq = stage.bid(A, "a price")?;
    stage.run_for(ms(50))?;
    Ok(readers.iter().all(|reader| stage.reading(*reader).at == seq))
}

fn keep_bidding(stage: &mut Stage) -> Verdict {
    (0..30).try_for_each(|_| stage.bid(A, "a price").and_then(|_| stage.run_for(ms(200))))
}

fn relayed(stage: &Stage) -> usize {
    GATEWAYS.filter(|node| counters(stage, *node).relayed_pages > 0).count()
}

#[test]
fn a_member_with_room_serves_every_node_itself() {
    holds_at_each_member(|member| {
        let (mut stage, readers) = tree(member, 32)?;
        expect(is_live(&mut stage, &readers)? && relayed(&stage) == 0, "no page takes a second hop")?;
        stage.end()
    });
}

#[test]
fn a_full_member_grows_a_tree_that_outlives_a_relay_and_the_leader() {
    holds_at_each_member(|member| {
        let (mut stage, readers) = tree(member, 2)?;
        expect(is_live(&mut stage, &readers)?, "pages come down the tree")?;
        expect(relayed(&stage) == GATEWAYS.len() - 2, "the member serves two nodes")?;
        stage.kill(D);
        stage.run_for(ms(100))?;
        expect(is_live(&mut stage, &readers[1..])?, "the orphans find other relays at once")?;
        stage.restart(A);
        keep_bidding(&mut stage)?;
        expect(is_live(&mut stage, &readers[1..])?, "the tree forms again under a new leader")?;
        stage.end()
    });
}

#[test]
fn a_relay_that_keeps_pages_back_is_replaced() {
    needs_at_each_member("core.relays_have_pulses", "the tree heals", |member| {
        let (mut stage, readers) = tree(member, 2)?;
        stage.tell("D stays up, and passes nothing on");
        stage.cut(&[D], &Vec::from_iter(E..GATEWAYS.end));
        expect(!is_live(&mut stage, &readers)?, "some readers depend on D")?;
        keep_bidding(&mut stage)?;
        expect(is_live(&mut stage, &readers)?, "the tree heals")?;
        stage.end()
    });
}

#[test]
fn a_relay_that_forges_pages_is_replaced_before_a_reader_sees_one() {
    let script = |member| {
        let (mut stage, readers) = tree(member, 2)?;
        stage.tell(
            "large pages use up each gateway's checks of its member, which would catch the forgery too",
        );
        let (user, ns, bidder) = (stage.via(A), stage.app.ns, stage.bidder.clone());
        (0..2).try_for_each(|_| stage.save(user, ns, &bidder, Action::data(vec![7; 400 << 10])).map(drop))?;
        stage.hosts[D].forges = Some((b"a price", b"a fraud"));
        keep_bidding(&mut stage)?;
        expect(is_live(&mut stage, &readers)?, "the tree heals")?;
        expect(
            GATEWAYS.map(|node| counters(&stage, node).relays_replaced).sum::<u64>() > 0,
            "D was found out",
        )?;
        stage.end()
    };
    needs_at_each_member("core.relays_are_checked", "do not match", script);
}

#[test]
fn a_relay_is_not_taken_for_a_forger_after_a_move() {
    holds(|| {
        let (mut stage, readers) = tree(A, 2)?;
        stage.tell("the committee gets a new member, and the gateways keep theirs");
        stage.move_to(root(), &[A, B, D])?;
        expect(is_live(&mut stage, &readers)?, "no relay is replaced, so every reader is live")?;
        keep_bidding(&mut stage)?;
        expect(
            GATEWAYS.map(|node| counters(&stage, node).relays_replaced).sum::<u64>() == 0,
            "no relay is replaced",
        )?;
        stage.end()
    });
}

#[test]
fn a_gateway_grants_a_crowd_with_few_queries() {
    holds_at_each_member(|member| {
        let mut stage = public(member, 32)?;
        let mut readers = vec![follow(&mut stage, D)];
        let users = Vec::from_iter((0..200).map(|_| stage.via(D)));
        stage.run_for(ms(100))?;
        let read = Read::new(stage.app.ns).follow();
        readers.extend(users.iter().map(|user| stage.call(*user, Command::Read(read.clone()))));
        stage.run_for(ms(100))?;
        expect((1..10).contains(&counters(&stage, D).crowd_queries), "200 readers share a few queries")?;
        expect(is_live(&mut stage, &readers)?, "all are granted")?;
        stage.end()
    });
}

#[test]
fn a_rider_never_starts_from_a_head_that_was_fetched_before_it_came() {
    needs_at_each_member("core.riders_get_fresh_heads", "the late reader starts at the bid", |member| {
        let mut stage = public(member, 32)?;
        follow(&mut stage, D);
        stage.run_for(ms(100))?;
        stage.tell("the answer to D's scout is held up while a bid is saved and another reader comes");
        stage.cut_one_way(Party::Node(member), Party::Node(D));
        follow(&mut stage, D);
        stage.run_for(ms(20))?;
        let (seq, late) = (stage.bid(A, "a price")?, follow(&mut stage, D));
        stage.run_for(ms(20))?;
        stage.mend();
        stage.run_for(ms(500))?;
        let head = stage.reading(late).head.as_ref().map(|head| head.item.size);
        expect(head == Some(seq), "the late reader starts at the bid")?;
        stage.end()
    });
}

#[test]
fn a_namespace_that_turns_private_leaves_the_tree_and_its_riders() {
    needs_at_each_member("core.riders_end_with_publicity", "only the owner reads on", |member| {
        let mut stage = public(member, 2)?;
        stage.tell("at C the owner comes first, and the bidder, who is no reader, rides on its subscription");
        let [owner, rider] = [stage.app.owner.clone(), stage.bidder.clone()].map(|key| {
            let (user, read) = (stage.via(C), Read::new(stage.app.ns).key(&key).follow());
            let reader = stage.call(user, Command::Read(read));
            stage.run_for(ms(100)).map(|()| reader)
        });
        let owner = owner?;
        let (mut stage, mut readers) = grow(stage)?;
        readers.push(rider?);
        let private = stage.change(Change::SetPublic(false))?;
        stage.run_for(ms(100))?;
        let is_shut_out = |stage: &Stage, reader: &Id| {
            let reading = stage.reading(*reader);
            reading.at <= private && matches!(reading.end, Some(Err(ReadError::NotReader)))
        };
        let is_private = is_live(&mut stage, &[owner])? && readers.iter().all(|one| is_shut_out(&stage, one));
        expect(is_private, "only the owner reads on")?;
        stage.end()
    });
}

#[test]
fn a_crowd_gets_a_burst_in_joined_pages_and_all_of_it_before_the_namespace_turns_private() {
    needs("gateway.held_pages_precede_the_end", "the crowd has every public entry", || {
        let mut stage = public(A, 32)?;
        let join = |_| {
            let (user, read) = (stage.user(&[D], false), Read::new(stage.app.ns).follow());
            stage.call(user, Command::Read(read))
        };
        let readers: Vec<Id> = (0..400).map(join).collect();
        stage.run_for(ms(500))?;
        expect(is_live(&mut stage, &readers)?, "a lone entry is not held")?;
        (0..40).try_for_each(|_| stage.bid(A, "a price").map(drop))?;
        expect(is_live(&mut stage, &readers)?, "a burst's last page is not forgotten")?;
        (0..40).try_for_each(|_| stage.bid(A, "a price").map(drop))?;
        let private = stage.change(Change::SetPublic(false))?;
        stage.run_for(ms(500))?;
        let has_all = |reader: &Id| stage.reading(*reader).at + 1 == private;
        expect(readers.iter().all(has_all), "the crowd has every public entry")?;
        stage.end()
    });
}

/// Readers come and go, nodes die and links break, and the namespace turns private and back.
#[test]
fn random_trees_bring_every_reader_every_entry() {
    (0..60).into_par_iter().for_each(|seed| {
        let script = || {
            let mut dice = ChaCha8Rng::seed_from_u64(seed);
            let (mut stage, mut readers) = tree(seed as usize % 3, 2)?;
            for _ in 0..80 {
                let [node, other] = [(); 2].map(|()| dice.random_range(0..GATEWAYS.end));
                let (user, app) =
                    (dice.random_range(0..readers.len().min(GATEWAYS.len())), stage.app.clone());
                let mut write = |action| stage.send(user, Draft::new(app.ns, &app.owner, action), ms(5_000));
                match dice.random_range(0..20) {
                    0 => drop(write(Action::change(Change::SetPublic(dice.random_bool(0.8))))),
                    1..8 => drop(write(Action::data("a price"))),
                    8..11 => readers.push(follow(&mut stage, node)),
                    11..13 => {
                        let user = stage.via(node);
                        stage.call(user, Command::Read(Read::new(app.ns).key(&app.owner).follow()));
                    }
                    13..15 => stage.cancel(readers[dice.random_range(0..readers.len())]),
                    15 => stage.restart(node),
                    16 => stage.hosts[node.max(D)].forges = Some((b"a price", b"a fraud")),
                    17 => stage.cut(&[node], &[other]),
                    18 => stage.lose_waiting(),
                    _ => stage.mend(),
                }
                stage.run_for(ms([0, 1, 5, 200][dice.random_range(0..4)]))?;
            }
            stage.end()
        };
        script().unwrap_or_else(|failure: Failure| panic!("seed {seed}: {failure}"));
    });
}

#[test]
fn a_reader_whose_grant_a_relay_overtakes_gets_the_page_that_it_missed() {
    needs_at_each_member("feed.relays_overtake_no_grant", "it gets the page", |member| {
        let (mut stage, _) = tree(member, 2)?;
        let far = GATEWAYS.end - 1;
        stage.tell("the member's grant is held up on its way, and a bid comes by relay");
        stage.cut_one_way(Party::Node(member), Party::Node(far));
        let (user, read) = (stage.via(far), Read { from: Start::Next, ..Read::new(stage.app.ns) });
        let reader = stage.call(user, Command::Read(read.follow()));
        stage.run_for(ms(20))?;
        let seq = stage.bid(A, "a price")?;
        stage.run_for(ms(20))?;
        stage.mend();
        stage.run_for(ms(2_000))?;
        expect(stage.reading(reader).at == seq, "it gets the page")?;
        stage.end()
    });
}

#[test]
#[ignore = "open: heavy-readers-stay-behind"]
fn what_a_crowd_has_missed_comes_down_its_tree() {
    const BIDS: usize = 50;
    holds(|| {
        for is_cut in [false, true] {
            let (mut stage, readers) = tree(A, 2)?;
            stage.take_letters();
            if is_cut {
                stage.cut(&[A, B, C], &Vec::from_iter(GATEWAYS));
            }
            crate::audience::large_bids(&mut stage, BIDS)?;
            stage.run_for(ms(3_000))?;
            stage.isolate_instead(&[]);
            let last = stage.bid(A, "a price")?;
            stage
                .demand("all are level", |world| readers.iter().all(|one| world.reading(*one).at == last))?;
            let letters = stage.take_letters();
            let served =
                letters.iter().filter(|one| !GATEWAYS.contains(&one.from) && GATEWAYS.contains(&one.to));
            let copies = served.map(|one| one.body.len()).sum::<usize>() / (BIDS * crate::audience::LARGE);
            stage.tell(&format!("the members have sent {copies} copies"));
            expect(
                copies <= 6,
                if is_cut { "the entries that were missed are relayed" } else { "pages are" },
            )?;
        }
        Ok(())
    });
}
