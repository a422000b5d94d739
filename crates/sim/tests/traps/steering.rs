//! Clients that move to hubs while a committee is busy.

use crate::audience::busy;
use crate::stage::*;
use keelway_core::{Lane, Tuning};
use keelway_format::wire::{Hub, Reply, Steer};
use keelway_format::{Action, Change, Grants, Role};
use keelway_marks::take_marks;
use keelway_protocol::{Command, Draft, Id, Outcome, Read, ReadError, Start};
use keelway_sim::{Failure, Plan, ms};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::IndexedRandom};
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::ops::Range;

const GATEWAYS: Range<usize> = 3..11;
const GAP_MS: u64 = 50;

/// One site, in which each gateway has a user who bids, in order if its number is odd, and follows.
struct Crowd {
    stage: Stage,
    /// Each with its ordered writer, if it has one, and its follow.
    users: Vec<(usize, Option<Id>, Id)>,
    bids: Vec<Id>,
    homes: Vec<Option<usize>>,
}

fn one_site() -> Plan {
    let mut plan = busy(Plan { sites: 1, ..Plan::calm(GATEWAYS.end, &[&[A, B, C]]) });
    plan.tuning.most_gateways = 4;
    plan
}

/// Every gateway, from `home` on.
fn list_from(home: usize) -> Vec<usize> {
    (home..GATEWAYS.end).chain(GATEWAYS.start..home).collect()
}

impl Crowd {
    fn new() -> Result<Self, Failure> {
        Self::with(Stage::with(one_site())?, |stage, home| stage.user(&list_from(home), false))
    }

    fn with(mut stage: Stage, mut user: impl FnMut(&mut Stage, usize) -> usize) -> Result<Self, Failure> {
        let (ns, key, owner) = (stage.app.ns, stage.bidder.clone(), stage.app.owner.clone());
        let users = Vec::from_iter(GATEWAYS.map(|home| {
            let user = user(&mut stage, home);
            let writer = Command::OpenWriter { ns, key: key.clone().into() };
            let writer = (home % 2 == 1).then(|| stage.call(user, writer));
            let read = Read::new(ns).key(&owner).start(Start::Next).follow();
            (user, writer, stage.call(user, Command::Read(read)))
        }));
        stage.run_for(ms(200))?;
        take_marks();
        Ok(Self { stage, users, bids: Vec::new(), homes: GATEWAYS.map(Some).collect() })
    }

    /// Each user bids every `GAP_MS`, and they take turns.
    fn bid_for(&mut self, span_ms: u64) -> Verdict {
        for (user, writer, _) in self.users.repeat((span_ms / GAP_MS) as usize) {
            let (action, timeout) = (Action::data(self.bids.len().to_string()), ms(30_000));
            let command = match writer {
                Some(writer) => Command::Append { writer, action, timeout },
                None => Command::Write {
                    draft: Draft::new(self.stage.app.ns, &self.stage.bidder, action),
                    timeout,
                },
            };
            self.bids.push(self.stage.call(user, command));
            self.stage.run_for(ms(GAP_MS) / GATEWAYS.len() as u32)?;
        }
        Ok(())
    }

    fn places(&self) -> Vec<Option<usize>> {
        self.users.iter().map(|(user, ..)| self.stage.user_state(*user).node).collect()
    }

    /// The node that most users are at, and how many are.
    fn hub(&self) -> (usize, usize) {
        let count = |node| self.places().into_iter().filter(|place| *place == Some(node)).count();
        GATEWAYS.map(|node| (node, count(node))).max_by_key(|(_, count)| *count).expect("there are gateways")
    }

    /// Whether all bids have their numbers, and all follows those entries, within this time.
    fn is_level_within(&mut self, span_ms: u64) -> Result<bool, Failure> {
        let Self { stage, users, bids, .. } = self;
        let last = 2 + bids.len() as u64;
        stage.run_until(ms(span_ms), |world| {
            users.iter().all(|(.., follow)| world.reading(*follow).at == last)
                && bids.iter().rev().all(|bid| matches!(world.outcome(*bid), Some(Outcome::Saved(_))))
        })
    }

    fn end(mut self) -> Verdict {
        expect(self.is_level_within(30_000)?, "every bid is saved, and reaches every follow")?;
        self.stage.end()
    }
}

#[test]
fn bidders_who_follow_gather_at_one_hub_with_nothing_late_or_sent_twice() {
    holds(|| {
        // Several bids of each user are under way as it moves.
        let slow = Plan { link_delay: ms(8), ..one_site() };
        let mut crowd = Crowd::with(Stage::steady(slow)?, |stage, home| stage.user(&list_from(home), false))?;
        crowd.users.iter_mut().skip(2).for_each(|(_, writer, _)| *writer = None);
        crowd.stage.keep_pages();
        let mut waited = Vec::new();
        for _ in 0..60 {
            crowd.bid_for(GAP_MS)?;
            let last = crowd.users.iter().map(|(.., follow)| crowd.stage.reading(*follow).at).min();
            waited.push(2 + crowd.bids.len() as u64 - last.unwrap_or(0).max(2));
        }
        expect(crowd.hub().1 >= GATEWAYS.len() - 1, "all are at one hub, unless their order keeps them")?;
        expect_while_pages_are_kept(
            waited[4..].iter().all(|bids| *bids <= waited[4..8].iter().max().unwrap() + 2),
            "no follow trails more",
        )?;
        let sent: usize =
            crowd.users.iter().map(|(user, ..)| crowd.stage.user_state(*user).writes_sent).sum();
        expect(crowd.is_level_within(200)? && sent == crowd.bids.len(), "each bid is sent once")?;
        crowd.end()
    });
}

#[test]
fn bidders_gather_even_if_the_opening_has_stalled_before_its_first_receipt() {
    needs("core.stalled_writers_are_steered", "all are at one hub", || {
        let mut crowd = Crowd::new()?;
        crowd.users.iter_mut().for_each(|(_, writer, _)| *writer = None);
        [A, B, C].into_iter().for_each(|member| crowd.stage.hold(member, Lane::Journal));
        crowd.bid_for(1_000)?;
        expect(crowd.hub().1 == GATEWAYS.len(), "all are at one hub")?;
        [A, B, C].into_iter().for_each(|member| crowd.stage.release(member));
        crowd.end()
    });
}

#[test]
fn visitors_of_a_hub_that_dies_or_freezes_go_on_at_home_and_gather_at_the_next() {
    for (freezes, within_ms) in [(false, 50), (true, 1_100)] {
        holds(|| {
            let mut crowd = Crowd::new()?;
            crowd.bid_for(1_500)?;
            let (hub, count) = crowd.hub();
            expect(count == GATEWAYS.len(), "all are at one hub")?;
            if freezes {
                crowd.stage.freeze(hub)
            } else {
                crowd.stage.kill(hub)
            }
            crowd.bid_for(GAP_MS)?;
            expect(crowd.is_level_within(within_ms)?, "the loss costs little")?;
            expect(take_marks().contains("protocol.fell-back-home"), "they have gone home")?;
            crowd.bid_for(1_500)?;
            expect(crowd.hub().0 != hub && crowd.hub().1 >= GATEWAYS.len() - 1, "they are at the next hub")?;
            crowd.stage.thaw(hub);
            crowd.stage.start(hub);
            let settled = crowd.hub();
            crowd.bid_for(3_000)?;
            expect(crowd.hub().0 == settled.0 && crowd.hub().1 >= settled.1, "they do not move back")?;
            crowd.end()
        });
    }
}

#[test]
fn visitors_outlive_their_homes_and_return_to_those_that_remain_once_the_committee_is_calm() {
    holds(|| {
        let mut crowd = Crowd::new()?;
        crowd.bid_for(1_500)?;
        let (hub, _) = crowd.hub();
        let lost = GATEWAYS.into_iter().find(|node| *node != hub).expect("there are several");
        crowd.stage.kill(lost);
        crowd.bid_for(500)?;
        expect(crowd.hub().1 == GATEWAYS.len() && crowd.is_level_within(50)?, "a lost home costs nothing")?;
        crowd.stage.start(lost);
        crowd.stage.run_for(ms(45_000))?;
        let is_home = |(place, home)| place == home || home == Some(lost);
        expect(crowd.places().into_iter().zip(crowd.homes.clone()).all(is_home), "all are at home")?;
        let is_single = |(user, ..): &(usize, _, _)| crowd.stage.user_state(*user).connections() == 1;
        expect(crowd.users.iter().all(is_single), "each has one connection")?;
        expect(
            crowd.stage.status(hub).is_some_and(|status| status.visitors == 0),
            "the hub has no visitors",
        )?;
        crowd.bid_for(100)?;
        crowd.end()
    });
}

#[test]
fn a_client_moves_only_to_its_own_urls_or_to_operators_who_see_its_writes_anyway() {
    type Make = fn(&mut Stage, usize) -> usize;
    let stays: Make = |stage, home| {
        let user = stage.user(&list_from(home), true);
        stage.call(user, Command::Stay);
        user
    };
    let (discovers, lists_a_member): (Make, Make) =
        (|stage, home| stage.user(&[home], true), |stage, home| stage.user(&[home, A], false));
    for (make, has_insider, moves) in [
        (stays, true, false),
        (lists_a_member, true, false),
        (discovers, false, false),
        (discovers, true, true),
    ] {
        holds(|| {
            let plan = Plan { colleagues: has_insider.then_some((G, B)).into_iter().collect(), ..one_site() };
            let mut crowd = Crowd::with(Stage::with(plan)?, make)?;
            crowd.bid_for(2_000)?;
            let expected = if moves { vec![Some(G); GATEWAYS.len()] } else { crowd.homes.clone() };
            expect(crowd.places() == expected, "each user is where it may be")?;
            crowd.end()
        });
    }
}

#[test]
fn nobody_moves_while_the_committee_is_quiet_or_the_network_small() {
    let (mut quiet, mut small) = (one_site(), one_site());
    (quiet.tuning.busy_writes, small.tuning.most_gateways) = (plan().tuning.busy_writes, 32);
    for plan in [quiet, small] {
        holds(|| {
            let stage = Stage::with(plan.clone())?;
            let mut crowd = Crowd::with(stage, |stage, home| stage.user(&list_from(home), false))?;
            crowd.bid_for(2_000)?;
            expect(crowd.places() == crowd.homes, "all are at home")?;
            crowd.end()
        });
    }
}

#[test]
fn a_full_hub_passes_the_rest_on_to_the_next() {
    holds(|| {
        let mut plan = one_site();
        plan.tuning.most_visitors = 4;
        let mut crowd = Crowd::with(Stage::with(plan)?, |stage, home| stage.user(&list_from(home), false))?;
        crowd.bid_for(2_500)?;
        let visitors = GATEWAYS.filter_map(|node| Some(crowd.stage.status(node)?.visitors));
        let used = BTreeSet::from_iter(crowd.places());
        expect(visitors.max() == Some(4) && used.len() <= 3, "the first is full, and few others are used")?;
        crowd.end()
    });
}

/// Each user brings 20 receipts a second and no pages. A hub is meant for all of them, and is full at twice that.
fn small_hubs() -> Result<Crowd, Failure> {
    let mut plan = one_site();
    plan.tuning.hubs_load = 200;
    let mut crowd = Crowd::with(Stage::with(plan)?, |stage, home| stage.user(&list_from(home), false))?;
    for (_, writer, follow) in &mut crowd.users {
        crowd.stage.cancel(*follow);
        *writer = None;
    }
    crowd.bid_for(2_000)?;
    expect(crowd.hub().1 == GATEWAYS.len(), "all are at one hub")?;
    Ok(crowd)
}

impl Crowd {
    /// While the others bid on, `user` sends so many bids in each gap.
    fn flood(&mut self, user: usize, bids: usize, span_ms: u64) -> Verdict {
        for _ in 0..span_ms / GAP_MS {
            for _ in 0..bids {
                let draft = Draft::data(self.stage.app.ns, &self.stage.bidder, self.bids.len().to_string());
                self.bids.push(self.stage.send(user, draft, ms(30_000)));
            }
            self.bid_for(GAP_MS)?;
        }
        Ok(())
    }

    /// The same as [`Crowd::end`], once the follows have been cancelled.
    fn end_unread(mut self) -> Verdict {
        self.users.clear();
        self.end()
    }
}

#[test]
fn an_overloaded_hub_sends_home_the_visitor_that_floods_it_and_keeps_the_rest() {
    holds(|| {
        let mut crowd = small_hubs()?;
        let hub = crowd.hub().0;
        let visitors = Vec::from_iter((0..GATEWAYS.len()).filter(|nth| crowd.homes[*nth] != Some(hub)));
        for nth in visitors {
            crowd.flood(crowd.users[nth].0, 50, 1_500)?;
            expect(crowd.places()[nth] == crowd.homes[nth], "the flooder is at home")?;
            let others = crowd.places().into_iter().skip(nth + 1);
            expect(others.into_iter().all(|place| place == Some(hub)), "the others have stayed")?;
        }
        crowd.end_unread()
    });
}

#[test]
fn a_hub_that_its_own_client_fills_refuses_newcomers_and_sheds_only_once_it_is_overloaded() {
    holds(|| {
        let mut crowd = small_hubs()?;
        let hub = crowd.hub().0;
        let own = crowd.stage.user(&[hub], false);
        crowd.flood(own, 20, 1_000)?;
        let home = GATEWAYS.rev().find(|node| *node != hub).expect("there are several");
        let newcomer = crowd.stage.user(&list_from(home), false);
        crowd.users.push((newcomer, None, Id(0)));
        crowd.flood(own, 20, 2_000)?;
        expect(take_marks().contains("core.visitor_refused"), "the newcomer is refused")?;
        expect(crowd.hub() == (hub, GATEWAYS.len()), "and nobody is shed")?;
        crowd.flood(own, 50, 2_000)?;
        expect(crowd.stage.status(hub).is_some_and(|status| status.visitors == 0), "all are shed")?;
        expect(crowd.hub().0 != hub && crowd.hub().1 >= GATEWAYS.len() - 1, "and gather at the next hub")?;
        crowd.end_unread()
    });
}

impl Crowd {
    /// The `pausing` nodes stand still for 70 ms of every 250. Returns how many moves there were.
    fn pause(&mut self, pausing: &[usize], span_ms: u64) -> Result<usize, Failure> {
        let mut moves = 0;
        for _ in 0..span_ms / 250 {
            let before = self.places();
            pausing.iter().for_each(|node| self.stage.freeze(*node));
            self.bid_for(GAP_MS)?;
            self.stage.run_for(ms(20))?;
            pausing.iter().for_each(|node| self.stage.thaw(*node));
            self.bid_for(3 * GAP_MS)?;
            self.stage.run_for(ms(30))?;
            moves += self.places().into_iter().zip(before).filter(|(now, before)| now != before).count();
        }
        Ok(moves)
    }
}

#[test]
fn clients_seldom_move_while_all_gateways_pause() {
    holds(|| {
        let mut crowd = Crowd::new()?;
        crowd.bid_for(1_500)?;
        let moves = crowd.pause(&Vec::from_iter(GATEWAYS), 14_000)?;
        expect(
            moves <= 3 * GATEWAYS.len() && crowd.hub().1 >= GATEWAYS.len() - 2,
            "they move once, together",
        )?;
        crowd.end()
    });
}

#[test]
fn a_false_hint_delays_nothing() {
    holds(|| {
        let mut plan = one_site();
        plan.tuning.busy_writes = Tuning::default().busy_writes;
        let mut crowd =
            Crowd::with(Stage::with(plan)?, |stage, home| stage.user(&list_from(home)[..3], true))?;
        crowd.bid_for(500)?;
        crowd.stage.freeze(GATEWAYS.end - 1);
        crowd.users.pop();
        let hub = |key, at: usize, is_insider| Hub {
            node: crowd.stage.key_of(key),
            url: format!("n{at}"),
            is_insider,
        };
        // One that has another key, an outsider that the user has not listed, and one that never answers.
        let hubs = vec![hub(F, E, true), hub(G, G, false), hub(GATEWAYS.end - 1, GATEWAYS.end - 1, true)];
        crowd.stage.lie_to(crowd.users[0].0, Reply::Steer(Steer::To(hubs)));
        for _ in 0..100 {
            crowd.bid_for(GAP_MS)?;
            expect(crowd.is_level_within(1_000)? && crowd.places()[0] == Some(D), "it bids on at home")?;
        }
        expect(take_marks().contains("protocol.hub-passed-over"), "it has tried them")?;
        expect(crowd.stage.user_state(crowd.users[0].0).connections() == 1, "and given up")?;
        crowd.end()
    });
}

#[test]
fn a_hub_that_becomes_a_member_sends_its_visitors_on() {
    holds(|| {
        let mut crowd = Crowd::new()?;
        crowd.bid_for(1_500)?;
        let (hub, _) = crowd.hub();
        crowd.stage.move_to(root(), &[A, B, hub])?;
        crowd.bid_for(6_000)?;
        expect(crowd.hub().0 != hub && crowd.hub().1 >= GATEWAYS.len() - 2, "they are at another hub")?;
        crowd.end()
    });
}

/// Nodes fail at random while clients move, and a reader that shares their connections is revoked meanwhile.
#[test]
fn every_promise_holds_whatever_fails_during_the_moves() {
    let storm = |seed| {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let plan = Plan { link_delay: ms(dice.random_range(1..8)), stray: 0.01, ..one_site() };
        let mut stage = Stage::seeded(plan, seed)?;
        let (ns, guest) = (stage.app.ns, stage.new_key());
        let mut crowd = Crowd::with(stage, |stage, home| stage.user(&list_from(home), seed % 2 == 0))?;
        let change = |crowd: &mut Crowd, change| {
            let draft = Draft::new(ns, &crowd.stage.app.owner, Action::change(change));
            crowd.bids.push(crowd.stage.send(crowd.users[0].0, draft, ms(30_000)));
        };
        change(&mut crowd, Change::Grant { role: Role::Reader, keys: vec![guest.public()] });
        crowd.stage.await_outcome(crowd.bids[0])?;
        let read = |(user, ..): (usize, _, _)| {
            crowd.stage.call(user, Command::Read(Read::new(ns).key(&guest).follow()))
        };
        let guests = Vec::from_iter(crowd.users.clone().into_iter().map(read));
        crowd.bid_for(dice.random_range(500..900))?;
        change(&mut crowd, Change::Revoke { keys: vec![guest.public()], grants: Grants::Stand });
        let mut struck = BTreeSet::new();
        for _ in 0..6 {
            let any = dice.random_range(GATEWAYS);
            let node = *[crowd.hub().0, crowd.hub().0, any, A].choose(&mut dice).expect("there are four");
            match (struck.insert(node), dice.random_bool(0.5)) {
                (true, true) => crowd.stage.kill(node),
                (true, false) => crowd.stage.freeze(node),
                (false, _) => {
                    struck.remove(&node);
                    crowd.stage.thaw(node);
                    crowd.stage.start(node);
                }
            }
            crowd.bid_for(dice.random_range(GAP_MS..600))?;
        }
        crowd.stage.heal();
        expect(crowd.is_level_within(30_000)?, "every bid is saved, and reaches every follow")?;
        let has_ended = |world: &keelway_sim::World| {
            guests.iter().all(|guest| world.reading(*guest).end == Some(Err(ReadError::NotReader)))
        };
        crowd.stage.demand("the revoked follows end", has_ended)?;
        crowd.stage.end().map(|()| take_marks())
    };
    let seeds = std::env::var("STEERING_SEEDS").map_or(24, |count| count.parse().expect("a number"));
    let played = (seed()..seed() + seeds).into_par_iter();
    let marks =
        played.flat_map(|seed| storm(seed).unwrap_or_else(|why: Failure| panic!("seed {seed}: {why}")));
    let marks = BTreeSet::from_par_iter(marks);
    for wanted in ["steered", "fell-back-home", "hub-passed-over", "leftover-sent-again"] {
        assert!(marks.contains(&*format!("protocol.{wanted}")), "no run reached {wanted}");
    }
}

#[test]
#[ignore = "open: hub-sees-other-namespaces"]
fn a_client_that_moves_for_one_committee_keeps_its_other_writes_at_home() {
    holds(|| {
        let mut crowd = Crowd::new()?;
        let (prefix, other) = (crowd.stage.child(), crowd.stage.app_under(root()));
        crowd.stage.carve(root(), prefix)?;
        crowd.stage.create(A, &other)?;
        crowd.bid_for(1_500)?;
        let (hub, _) = crowd.hub();
        let (at, home) = GATEWAYS.enumerate().find(|(_, home)| *home != hub).expect("there are several");
        crowd.stage.take_letters();
        crowd.stage.save(crowd.users[at].0, other.ns, &other.owner, Action::data("a secret"))?;
        let letters = crowd.stage.take_letters();
        let carries = |node| {
            letters.iter().any(|one| one.from == node && one.body.windows(8).any(|it| it == b"a secret"))
        };
        expect(carries(hub) || carries(home), "a gateway carries it")?;
        expect(!carries(hub), "the hub does not")
    });
}
