//! Every member keeps a certified head for each namespace that it holds.

use crate::overload::counters;
use crate::stage::*;
use keelway_format::{Action, Certificate, Certified, Head, NsId, Signature, decode, encode};
use keelway_sim::{Plan, World, ms};
use keelway_store::Changes;
use std::ops::ControlFlow::Continue;

const COVERED: &str = "every member has a certified head for all that it holds";

pub fn stored_head(world: &World, node: usize, ns: NsId) -> Option<Certified<Head>> {
    keelway_store::certified_head(&world.hosts[node].memory.disk(), ns).expect("the disk works")
}

/// Within so long, and with nothing asked of them.
fn are_covered(stage: &mut Stage, members: &[usize], namespaces: &[NsId], within_ms: u64) -> Verdict {
    stage.run_for(ms(within_ms))?;
    let is_covered = |node: usize, ns: NsId| {
        let size = keelway_store::size(&stage.hosts[node].memory.disk(), ns).expect("the disk works");
        stored_head(stage, node, ns)
            .is_some_and(|head| head.item.size == size && head.check_inclusion().is_ok())
    };
    expect(members.iter().all(|node| namespaces.iter().all(|ns| is_covered(*node, *ns))), COVERED)
}

/// The keys of the node's rows of heads and of certificates.
pub fn rows(stage: &Stage, node: usize) -> Vec<Vec<u8>> {
    let (index, mut keys) = (stage.hosts[node].memory.disk().index, Vec::new());
    let mut note = |key: &[u8], _: &[u8]| {
        keys.push(key.to_vec());
        Ok(Continue(()))
    };
    index.view().and_then(|view| view.scan(&b"p"[..]..=&b"r"[..], &mut note)).expect("the disk works");
    keys
}

/// Leaves the node's index as 0.4.0 would have written it.
pub fn drop_heads(stage: &mut Stage, node: usize) {
    stage.checkpoint(node);
    stage.kill(node);
    let gone = Changes::from_iter(rows(stage, node).into_iter().map(|key| (key, None)));
    stage.hosts[node].memory.disk().index.write(gone, true).expect("the disk works");
}

#[test]
fn a_follower_that_serves_nobody_has_the_head_of_a_namespace_that_has_gone_quiet() {
    needs("core.every_member_gets_certificates", COVERED, || {
        let mut stage = Stage::with(Plan::calm(7, &[&[A, B, C, D, E]]))?;
        stage.bid(A, "the last")?;
        let (ns, batches) = (stage.app.ns, counters(&stage, A).batches);
        are_covered(&mut stage, &[A, B, C, D, E], &[ns], 500)?;
        stage.run_for(ms(60_000))?;
        expect(counters(&stage, A).batches == batches, "no batch is made for it")?;
        stage.end()
    });
}

#[test]
fn a_lone_write_costs_one_later_message_to_each_follower_and_then_nothing() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.take_letters();
        stage.bid(A, "alone")?;
        stage.run_for(ms(60_000))?;
        let letters = stage.take_letters();
        let count = |kind| letters.iter().filter(|one| one.holds(kind)).count();
        expect((count("Heads"), count("Restate")) == (2, 0), "each follower gets one message")
    });
}

#[test]
fn the_last_write_of_a_leader_that_dies_is_certified_again() {
    needs("core.missed_heads_are_restated", COVERED, || {
        let mut stage = Stage::new()?;
        stage.hosts[A].withholds = vec!["Heads"];
        stage.bid(A, "the last")?;
        stage.run_for(ms(10))?;
        stage.kill(A);
        let ns = stage.app.ns;
        are_covered(&mut stage, &[B, C], &[ns], 4_000)?;
        stage.end()
    });
}

#[test]
fn a_carve_out_that_is_cut_hides_no_namespace_from_the_search() {
    needs("core.searches_outlast_a_cut_carve_out", COVERED, || {
        let mut stage = Stage::new()?;
        stage.run_for(ms(6_000))?;
        drop_heads(&mut stage, A);
        stage.start(A);
        stage.make_leader(root(), A)?;
        stage.tell("A searches while its log ends with a carve-out that nobody else has");
        stage.isolate(&[A]);
        let (ns, prefix) = (stage.app.ns, stage.child());
        stage.command(A, keelway_core::Command::Carve { prefix });
        stage.run_for(ms(5_000))?;
        stage.lose_waiting();
        stage.mend();
        are_covered(&mut stage, &[A, B, C], &[ns], 10_000)?;
        stage.end()
    });
}

#[test]
fn namespaces_that_an_earlier_release_stored_get_heads_once_the_committee_runs() {
    needs("core.missed_heads_are_restated", COVERED, || {
        let mut stage = Stage::new()?;
        let mut apps = Vec::from_iter((0..600).map(|_| stage.app_under(root())));
        apps.iter().try_for_each(|app| stage.create(A, app).map(drop))?;
        stage.run_for(ms(1_000))?;
        [A, B, C].into_iter().for_each(|node| drop_heads(&mut stage, node));
        [A, B, C].into_iter().for_each(|node| stage.start(node));
        apps.push(stage.app.clone());
        are_covered(&mut stage, &[A, B, C], &Vec::from_iter(apps.iter().map(|app| app.ns)), 5_000)
    });
}

#[test]
fn a_newcomer_and_a_child_have_heads_and_a_member_that_has_left_keeps_none() {
    holds(|| {
        let mut stage = Stage::new()?;
        let (child, other) = (stage.child(), stage.app_under(root()));
        stage.create(A, &other)?;
        stage.bid(A, "just before the birth")?;
        stage.carve(root(), child)?;
        stage.move_to(child, &[A, B, D])?;
        stage.move_to(root(), &[A, B, E])?;
        let ns = stage.app.ns;
        are_covered(&mut stage, &[A, B, D], &[ns], 3_000)?;
        are_covered(&mut stage, &[A, B, E], &[other.ns], 0)?;
        stage.run_for(ms(30_000))?;
        expect(rows(&stage, C).is_empty(), "C keeps no head and no certificate")
    });
}

#[test]
fn a_certificate_goes_with_the_last_head_that_needs_it() {
    holds(|| {
        let mut stage = Stage::new()?;
        let (user, apps) = (stage.via(A), Vec::from_iter((0..20).map(|_| stage.app_under(root()))));
        apps.iter().try_for_each(|app| stage.create(A, app).map(drop))?;
        for app in apps.iter().cycle().take(200) {
            stage.save(user, app.ns, &app.owner, Action::data("more"))?;
            stage.run_for(ms(20))?;
        }
        stage.run_for(ms(1_000))?;
        let count = |letter| rows(&stage, B).iter().filter(|key| key[0] == letter).count();
        expect(count(b'p') >= 21 && count(b'q') <= count(b'p'), "no certificate is left over")
    });
}

/// Also returns the size that it states.
fn with_a_made_up_certificate() -> Result<(Stage, u64), keelway_sim::Failure> {
    let mut stage = Stage::new()?;
    stage.hosts[A].withholds = vec!["Heads"];
    let (ns, size) = (stage.app.ns, stage.bid(A, "a bid")?);
    stage.run_for(ms(500))?;
    let head = stored_head(&stage, A, ns).expect("the leader has it");
    let mut certificate: Certificate = decode(&encode(&*head.certificate)).expect("it was encoded");
    certificate.signatures[0].1 = Signature([7; 64]);
    let envelope = (root(), stage.member(A), stage.member(B));
    stage.forge((A, B), envelope, "Heads", &encode(&vec![certificate]));
    Ok((stage, size))
}

#[test]
fn a_member_stores_no_head_under_signatures_that_its_leader_has_made_up() {
    const SOUND: &str = "B keeps its last good head";
    needs("core.stored_heads_are_checked", SOUND, || {
        let (mut stage, size) = with_a_made_up_certificate()?;
        stage.run_for(ms(500))?;
        expect(stored_head(&stage, B, stage.app.ns).is_some_and(|head| head.item.size == size - 1), SOUND)
    });
}

#[test]
fn nor_does_it_once_it_has_replayed_them_from_its_journal() {
    const SOUND: &str = "B keeps its last good head";
    needs("core.journalled_heads_are_checked", SOUND, || {
        let (mut stage, size) = with_a_made_up_certificate()?;
        stage.run_for(ms(15))?;
        [A, B, C].into_iter().for_each(|node| stage.kill(node));
        stage.start(B);
        stage.run_for(ms(2_000))?;
        expect(stored_head(&stage, B, stage.app.ns).is_some_and(|head| head.item.size == size - 1), SOUND)
    });
}

pub fn stopped_backup(world: &World, node: usize) -> Vec<u8> {
    let disk = world.hosts[node].memory.disk();
    let tail = keelway_core::JournalTail::read(&disk, world.founding.clone(), root());
    backup_of(world, node, (&disk, tail.expect("the disk works").unapplied))
}

pub fn backup_of(
    world: &World,
    node: usize,
    held: (&keelway_store::Disk, keelway_recover::Unapplied),
) -> Vec<u8> {
    let disk = held.0;
    let begun =
        keelway_core::begin_backup(held, world.founding.clone(), world.key_of(node), world.time(), root());
    let mut backup = begun.expect("the disk works");
    std::iter::from_fn(|| backup.next(disk).expect("the disk works")).flatten().collect()
}

/// The longest wait puts a checkpoint close to the last bid.
#[test]
fn a_lone_survivor_of_a_power_cut_has_its_last_head_whether_or_not_it_starts() {
    for wait_ms in [0, 4_000, 4_900] {
        let script = || {
            let mut stage = Stage::new()?;
            stage.run_for(ms(12_000))?;
            stage.bid(A, "earlier")?;
            stage.run_for(ms(wait_ms))?;
            let (ns, last) = (stage.app.ns, stage.bid(A, "the last")?);
            stage.run_for(ms(700))?;
            [A, B, C].into_iter().for_each(|node| stage.cut_power(node));
            let file = stopped_backup(&stage, B);
            let exported =
                keelway_recover::backup::export(stage.network(), std::io::Cursor::new(file), ns, Vec::new());
            expect(exported.is_ok_and(|exported| exported.last == last), COVERED)?;
            stage.start(B);
            are_covered(&mut stage, &[B], &[ns], 2_000)?;
            expect(stored_head(&stage, B, ns).is_some_and(|head| head.item.size == last), COVERED)
        };
        if wait_ms == 0 { needs("core.heads_are_journalled", COVERED, script) } else { holds(script) }
    }
}

/// C has lost its heads, and is so far away that each catch-up ends behind the log of a committee that keeps no
/// entries for it. Another namespace takes writes all the while. Storm 566670202 came to this.
fn lag_for_ever(meddle: impl Fn(&mut Stage)) -> Result<Stage, keelway_sim::Failure> {
    let mut plan = plan();
    plan.tuning.log_window_bytes = 0;
    let mut stage = Stage::with(plan)?;
    let (user, busy) = (stage.via(A), stage.app_under(root()));
    stage.create(A, &busy)?;
    stage.run_for(ms(6_000))?;
    drop_heads(&mut stage, C);
    stage.slow_down(A, C, ms(60));
    for round in 0..500 {
        stage.save(user, busy.ns, &busy.owner, Action::data("more"))?;
        stage.run_for(ms(20))?;
        match round {
            0..20 => {}
            20 => stage.start(C),
            _ => meddle(&mut stage),
        }
    }
    Ok(stage)
}

#[test]
fn a_member_that_catches_up_past_every_restatement_still_gets_the_head() {
    needs("core.laggards_fetch_stored_heads", COVERED, || {
        let mut stage = lag_for_ever(|_| {})?;
        let ns = stage.app.ns;
        are_covered(&mut stage, &[C], &[ns], 0)
    });
}

#[test]
fn a_member_that_lags_stores_no_fetched_head_under_false_signatures() {
    const SOUND: &str = "C stores no forged head";
    needs("core.stored_heads_are_checked", SOUND, || {
        let stage = lag_for_ever(|stage| {
            let mut head = stored_head(stage, A, stage.app.ns).expect("the leader has it");
            std::sync::Arc::make_mut(&mut head.certificate).signatures[0].1 = Signature([7; 64]);
            // A token, and then the answer that holds stored heads.
            const HEADS: u8 = 16;
            let envelope = (root(), stage.member(A), stage.member(C));
            stage.forge((A, C), envelope, "Fetched", &encode(&(0u64, HEADS, vec![head])));
        })?;
        let head = stored_head(&stage, C, stage.app.ns);
        expect(head.is_some_and(|head| head.certificate.signatures[0].1 != Signature([7; 64])), SOUND)
    });
}
