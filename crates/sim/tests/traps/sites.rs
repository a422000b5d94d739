//! A payload is stored only at the sites that its namespace named before it. Each node here is a site of its own.

use crate::repair::{DEAD_AFTER, stage};
use crate::stage::*;
use keelway_core::Command;
use keelway_format::{Action, Change, FirstPolicy, NotYet, Placement, Setting};
use keelway_protocol::{Draft, Outcome};
use keelway_roster::Standing;
use keelway_sim::{App, Failure, Plan, ms};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::IteratorRandom};

const SECRET: &str = "the bidder's home address";
const STAYS: &str = "no node at another site has the payload";
const UNPLACEABLE: Outcome = Outcome::NotYet(NotYet::Unplaceable);

fn at(nodes: &[usize]) -> Change {
    Change::set([Setting::Sites(nodes.iter().map(|node| format!("n{node}")).collect())])
}

fn stays(stage: &Stage, payload: &str, sites: &[usize]) -> Verdict {
    let mut others = stage.nodes().filter(|node| !sites.contains(node));
    expect(!others.any(|node| stage.hosts[node].memory.holds(payload.as_bytes())), STAYS)
}

fn try_as_owner(stage: &mut Stage, app: &App, action: Action) -> Result<Outcome, Failure> {
    let user = stage.via(A);
    let write = stage.send(user, Draft::new(app.ns, &app.owner, action), ms(10_000));
    stage.await_outcome(write)
}

fn app_with(stage: &mut Stage, change: Change) -> App {
    let owner = stage.new_key();
    let plain = FirstPolicy::plain(stage.network(), owner.public(), "placed");
    App::new(owner, FirstPolicy { changes: vec![change], ..plain })
}

#[test]
fn a_payload_waits_for_sites_that_are_set_later() {
    needs("core.payloads_wait_for_their_sites", STAYS, || {
        let mut stage = stage(plan())?;
        stage.change(at(&[C, D, E]))?;
        stage.bid(A, SECRET)?;
        stays(&stage, SECRET, &[C, D, E])?;
        stage.end()
    });
}

#[test]
fn a_payload_waits_for_the_sites_of_a_creation_even_if_the_shared_committee_is_there() {
    needs("core.payloads_wait_for_their_sites", STAYS, || {
        let mut stage = stage(plan())?;
        for sites in [[A, B, C], [E, F, G]] {
            let (app, secret) = (app_with(&mut stage, at(&sites)), format!("{SECRET} {sites:?}"));
            stage.create(A, &app)?;
            let outcome = try_as_owner(&mut stage, &app, Action::data(secret.clone()))?;
            expect(outcome == Outcome::Saved(2), "it is saved")?;
            stage.move_to(root(), &[A, B, D])?;
            stays(&stage, &secret, &sites)?;
        }
        Ok(())
    });
}

#[test]
fn sites_override_an_operators_earlier_choice_and_its_size() {
    holds(|| {
        let mut stage = stage(Plan::calm(7, &[&[A, B, C]]))?;
        let child = stage.child();
        stage.carve(root(), child)?;
        stage.move_to(child, &[A, B, C, D, E])?;
        stage.change(at(&[E, F, G]))?;
        stage.bid(A, SECRET)?;
        stays(&stage, SECRET, &[E, F, G])?;
        stage.end()
    });
}

#[test]
fn no_repair_drain_or_move_leaves_the_sites() {
    let faults: [fn(&mut Stage) -> Verdict; 3] = [
        |stage| {
            stage.kill(C);
            Ok(())
        },
        |stage| stage.set(C, Standing::Drained),
        |stage| {
            let (committee, nodes) = (stage.child(), [A, B, G].map(|node| stage.key_of(node)).into());
            stage.command_leader(committee, Command::Move { committee, nodes });
            Ok(())
        },
    ];
    for fault in faults {
        needs("core.members_stay_at_their_sites", STAYS, || {
            let mut stage = stage(plan())?;
            stage.change(at(&[A, B, C]))?;
            stage.bid(A, SECRET)?;
            stage.run_for(ms(2_000))?;
            fault(&mut stage)?;
            stage.run_for(6 * DEAD_AFTER)?;
            stays(&stage, SECRET, &[A, B, C])?;
            stage.bid(A, "it still takes bids").map(drop)
        });
    }
}

#[test]
fn a_placement_that_cannot_be_met_is_not_taken() {
    const TOLD: &str = "it is told that the placement cannot be met";
    needs("core.placements_must_fit", TOLD, || {
        let colleagues = [(E, D), (F, D)].into();
        let mut stage = stage(Plan { colleagues, ..Plan::calm(6, &[&[A, B, C]]) })?;
        let sites = ["n0", "n1", "n2", "n3"].map(String::from).into();
        let crowded = Change::SetPlacement(Placement { own_committee: true, members: Some(5), sites });
        let lot = stage.app.clone();
        for change in [at(&[A, B]), at(&[A, B, 99]), at(&[D, E, F]), crowded] {
            let new = app_with(&mut stage, change.clone());
            expect(try_as_owner(&mut stage, &new, new.creation())? == UNPLACEABLE, TOLD)?;
            expect(try_as_owner(&mut stage, &lot, Action::change(change))? == UNPLACEABLE, TOLD)?;
        }
        stage.change(at(&[A, B, C]))?;
        let five = Action::change(Change::set([Setting::Members(Some(5))]));
        expect(try_as_owner(&mut stage, &lot, five)? == UNPLACEABLE, TOLD)?;
        stage.end()
    });
}

#[test]
fn a_committed_placement_that_cannot_be_met_stops_only_data_until_it_is_mended() {
    holds(|| {
        let mut stage = stage(plan())?;
        keelway_marks::without_rule("core.placements_must_fit", || stage.change(at(&[F, G])))?;
        stage.restart(B);
        expect(stage.try_bid(A, SECRET)? == UNPLACEABLE, "a bid is told why")?;
        stage.change(Change::SetPublic(true))?;
        stays(&stage, SECRET, &[])?;
        stage.change(at(&[E, F, G]))?;
        stage.bid(A, SECRET)?;
        stage.end()
    });
}

/// The sites change while bids race them, nodes restart or are cut off, and operators try moves. A bid may be stored at
/// the sites of its own time, and at any that are named later. `SITES_SEEDS` gives more seeds.
#[test]
fn payloads_stay_at_their_sites_through_random_faults() {
    let seeds = std::env::var("SITES_SEEDS").map_or(8, |count| count.parse().expect("a number"));
    for seed in 0..seeds {
        println!("seed {seed}");
        with_seed(seed, || holds(|| wander(ChaCha8Rng::seed_from_u64(seed))));
    }
}

fn wander(mut dice: ChaCha8Rng) -> Verdict {
    let mut stage = stage(plan())?;
    let (user, child, ns) = (stage.user(&[A, B, C, D, E, F, G], false), stage.child(), stage.app.ns);
    let mut allowed: Vec<(String, Vec<usize>)> = Vec::new();
    for round in 0..3 {
        let count = dice.random_range(3..=4);
        let sites = stage.nodes().sample(&mut dice, count);
        allowed.iter_mut().for_each(|(_, nodes)| nodes.extend(&sites));
        stage.change(at(&sites))?;
        let secret = format!("{SECRET} {round}");
        allowed.push((secret.clone(), sites));
        for _ in 0..6 {
            let (bid, node) =
                (Draft::data(ns, &stage.bidder, secret.clone()), dice.random_range(stage.nodes()));
            stage.send(user, bid, ms(20_000));
            stage.run_for(ms(dice.random_range(0..1_500)))?;
            match dice.random_range(0..5) {
                0 => stage.restart(node),
                1 => stage.isolate_instead(&[node]),
                2 => {
                    let nodes = stage.nodes().map(|node| stage.key_of(node)).sample(&mut dice, 3);
                    stage.command_leader(child, Command::Move { committee: child, nodes });
                }
                3 => stage.run_for(2 * DEAD_AFTER)?,
                _ => {}
            }
            allowed.iter().try_for_each(|(secret, nodes)| stays(&stage, secret, nodes))?;
        }
        stage.mend();
        stage.run_for(ms(10_000))?;
        stage.bid(A, "it takes bids again")?;
    }
    allowed.iter().try_for_each(|(secret, nodes)| stays(&stage, secret, nodes))?;
    stage.end()
}
