//! A leader that offers a false history, or false members, gains nothing.

use crate::damage::{lose_rows, unaware};
use crate::seizures;
use crate::stage::*;
use crate::stored_heads::{drop_heads, rows, stored_head};
use borsh::BorshDeserialize;
use keelway_core::Command;
use keelway_format::{Handover, Member, Move, Prefix, Seq, Time, decode, encode};
use keelway_raft::Base;
use keelway_sim::{Failure, Plan, World, ms};
use keelway_store::Changes;

const NOTHING: &str = "the member stores nothing of it";
const MEMBERS: &str = "C keeps its members";

fn without_a_log() -> Plan {
    let mut plan = plan();
    plan.tuning.log_window_bytes = 0;
    plan
}

fn size(stage: &Stage, node: usize) -> Seq {
    keelway_store::size(&stage.hosts[node].memory.disk(), stage.app.ns).expect("the disk works")
}

fn row(stage: &Stage, node: usize, key: &[u8]) -> Option<Vec<u8>> {
    let view = stage.hosts[node].memory.disk().index.view().and_then(|view| view.get(key));
    view.expect("the disk works").map(|row| row.to_vec())
}

/// What the liar shows with its false entry.
#[derive(Clone, Copy, PartialEq)]
enum Cover {
    NoHead,
    TrueHead,
    TrueHeadAndTree,
}

/// C has missed entry 3. A leads with another entry 3, which is valid and was never committed. It has that from a
/// second world with the same keys.
fn led_by_a_forger(cover: Cover, is_c_away: bool) -> Result<Stage, Failure> {
    let play = |text| {
        let mut stage = Stage::with(without_a_log())?;
        stage.checkpoint(C);
        if is_c_away {
            stage.kill(C);
        }
        stage.bid(A, text)?;
        stage.run_for(ms(1_000))?;
        Ok::<_, Failure>(stage)
    };
    let (mut other, mut stage) = (play("a false bid")?, play("a sound bid")?);
    drop_heads(&mut other, A);
    let mut changes = Changes::new();
    if cover != Cover::NoHead {
        changes.extend(rows(&stage, A).into_iter().map(|key| (key.clone(), row(&stage, A, &key))));
    }
    if cover == Cover::TrueHeadAndTree {
        let leaf = |stage: &Stage| {
            let tree = keelway_store::tree_at(&stage.hosts[A].memory.disk(), stage.app.ns, 3);
            tree.expect("the disk works").hashes()[1].0
        };
        let key = encode(&(b'n', stage.app.ns));
        let mut summary = row(&other, A, &key).expect("it has the auction");
        let at = summary.windows(32).position(|bytes| bytes == leaf(&other)).expect("it has the leaf");
        summary[at..at + 32].copy_from_slice(&leaf(&stage));
        changes.insert(key, Some(summary));
    }
    other.hosts[A].memory.disk().index.write(changes, true).expect("the disk works");
    stage.restore_image(A, &other.hosts[A].memory.backup());
    // It asks for no new head, since the others would not sign its root.
    stage.hosts[A].lacks = Some("core.missed_heads_are_restated");
    stage.start(A);
    if is_c_away {
        stage.command(A, Command::Vouch);
    }
    stage.run_for(ms(2_000))?;
    stage.make_leader(root(), A)?;
    Ok(stage)
}

/// The member refuses the copy, and then gets the true one from B.
fn gets_no_false_entry(cover: Cover, member: usize) -> Verdict {
    let mut stage = led_by_a_forger(cover, member == C)?;
    stage.start(C);
    if member != C {
        let nodes = [A, B, member].map(|node| stage.key_of(node)).to_vec();
        stage.command(A, Command::Move { committee: root(), nodes });
    }
    stage.run_for(ms(12_000))?;
    expect(size(&stage, member) < 3, NOTHING)?;
    stage.hosts[A].withholds = vec!["Fetched"];
    stage.make_leader(root(), B)?;
    stage.run_for(ms(12_000))?;
    let root_of = |node| stored_head(&stage, node, stage.app.ns).map(|head| head.item.root);
    expect(size(&stage, member) == 3 && root_of(member) == root_of(B), "it has B's history")
}

#[test]
fn entries_that_no_head_covers_need_a_second_voters_root() {
    for member in [C, D] {
        needs("core.uncertified_copies_are_confirmed", NOTHING, || {
            gets_no_false_entry(Cover::NoHead, member)
        });
    }
}

#[test]
fn entries_that_do_not_lead_to_their_certified_head_are_not_stored() {
    for member in [C, D] {
        needs("core.copies_are_certified", NOTHING, || gets_no_false_entry(Cover::TrueHead, member));
    }
}

#[test]
fn nor_are_those_that_come_with_the_hashes_of_the_true_ones() {
    needs("core.copies_reach_their_ends", NOTHING, || gets_no_false_entry(Cover::TrueHeadAndTree, C));
}

#[test]
fn a_member_takes_no_position_from_a_leader_whose_entries_differ_from_its_own() {
    const STAYS: &str = "C does not go on from A's history";
    needs("core.lists_have_roots", STAYS, || {
        let mut stage = led_by_a_forger(Cover::NoHead, false)?;
        stage.checkpoint(C);
        stage.kill(C);
        let other = stage.app_under(root());
        stage.create(A, &other)?;
        stage.run_for(ms(500))?;
        stage.start(C);
        stage.run_for(ms(3_000))?;
        let [a, c] = [A, C].map(|node| stage.replica(node, root()).map(|replica| replica.applied));
        expect(c < a, STAYS)
    });
}

#[test]
fn a_voter_that_the_majority_needs_copies_entries_that_nobody_can_certify_without_it() {
    needs("core.voters_go_on_alone", STUCK, || {
        let mut stage = Stage::with(without_a_log())?;
        stage.kill(C);
        stage.bid(A, "as 0.4.0 stored it")?;
        stage.run_for(ms(1_000))?;
        stage.kill(B);
        drop_heads(&mut stage, A);
        [A, C].into_iter().for_each(|node| stage.start(node));
        stage.bid(A, "on A and C")?;
        stage.end()
    });
}

#[test]
fn a_newcomer_stores_the_head_that_it_copies_to() {
    holds(|| {
        let mut stage = Stage::new()?;
        let size = stage.bid(A, "a bid")?;
        stage.hosts[D].withholds = vec!["Restate"];
        stage.run_for(ms(1_000))?;
        stage.move_to(root(), &[A, B, D])?;
        stage.run_for(ms(500))?;
        expect(stored_head(&stage, D, stage.app.ns).is_some_and(|head| head.item.size == size), "D has it")
    });
}

/// The fields of an offer whose ledger has no doubt of time.
type Offer = (u64, u64, Base<Member>, Ledger, Vec<Prefix>, Vec<Handover>);
/// Its time, and the rest.
struct Ledger(Time, Vec<u8>);

/// `member` lags, and hears no offer but A's own as `change` leaves it.
fn is_offered(stage: &mut Stage, member: usize, change: impl Fn(&Stage, &mut Offer)) -> Verdict {
    stage.take_letters();
    stage.hosts[A].withholds = vec!["Fetched"];
    stage.start(member);
    stage.run_for(ms(300))?;
    let offer =
        stage.take_letters().into_iter().rfind(|letter| letter.kind == "Offer" && letter.to == member);
    let body = offer.expect("A has made an offer").body;
    stage.hosts[A].withholds = vec!["Offer"];
    stage.restart(member);
    stage.run_for(ms(100))?;
    let mut rest = &body[..];
    let (term, stamp, base, time) = BorshDeserialize::deserialize(&mut rest).expect("it is an offer");
    let tail = |at: usize| decode(&rest[at..]).ok().map(|lists| (at, lists));
    let (at, (carved, chain)) = (0..rest.len()).find_map(tail).expect("two lists end it");
    let mut offer: Offer = (term, stamp, base, Ledger(time, rest[..at].to_vec()), carved, chain);
    change(stage, &mut offer);
    let (term, stamp, base, Ledger(time, ledger), carved, chain) = offer;
    let find = |node| base.config.members().find(|one| one.node == stage.key_of(node));
    let envelope = (root(), stage.member(A), find(member).unwrap_or(stage.member(member)));
    let body = [encode(&(term, stamp, base, time)), ledger, encode(&(carved, chain))].concat();
    stage.forge((A, member), envelope, "Offer", &body);
    stage.run_for(ms(2_000))
}

/// C has missed a bid. A's operator runs D and E too.
fn with_c_behind() -> Result<Stage, Failure> {
    let mut stage = Stage::with(Plan { colleagues: [(D, A), (E, A)].into(), ..without_a_log() })?;
    stage.kill(C);
    stage.bid(A, "which C lacks")?;
    stage.run_for(ms(1_000))?;
    Ok(stage)
}

fn has_first_members(stage: &Stage) -> bool {
    let keys = [A, B, C].map(|node| stage.key_of(node));
    stage.replica(C, root()).is_some_and(|c| c.members == keys && c.outgoing.is_empty() && c.generation == 0)
}

fn accomplice(stage: &Stage, node: usize) -> Member {
    Member { number: 10 + node as u32, ..stage.member(node) }
}

#[test]
fn a_true_offer_is_taken_whoever_has_built_it() {
    holds(|| {
        let mut stage = with_c_behind()?;
        is_offered(&mut stage, C, |_, _| {})?;
        let [a, c] = [A, C].map(|node| stage.replica(node, root()).map(|replica| replica.applied));
        expect(a == c && size(&stage, C) == 3, "C catches up")
    });
}

#[test]
fn an_offer_seats_nobody() {
    for generation in [0, 1, 2] {
        needs("core.offers_match_a_charter", MEMBERS, || {
            let mut stage = with_c_behind()?;
            is_offered(&mut stage, C, |stage, (_, _, Base { config, .. }, ..)| {
                (config.generation, config.voters[1]) = (generation, accomplice(stage, D));
            })?;
            expect(has_first_members(&stage) && size(&stage, C) < 3, MEMBERS)
        });
    }
}

#[test]
fn an_offer_begins_no_move_that_the_members_would_not_approve() {
    for is_b_heard in [true, false] {
        needs("core.offers_match_a_charter", MEMBERS, || {
            let mut stage = with_c_behind()?;
            if !is_b_heard {
                stage.cut(&[B], &[C]);
            }
            is_offered(&mut stage, C, |stage, (_, _, Base { config, .. }, ..)| {
                let seized = vec![stage.member(A), accomplice(stage, D), accomplice(stage, E)];
                (config.generation, config.outgoing) = (1, std::mem::replace(&mut config.voters, seized));
            })?;
            expect(has_first_members(&stage), MEMBERS)
        });
    }
}

#[test]
fn it_begins_one_that_a_majority_has_approved_though_no_witness_is_heard() {
    holds(|| {
        let mut stage = with_c_behind()?;
        stage.cut(&[B], &[C]);
        is_offered(&mut stage, C, |stage, (_, _, Base { config, .. }, Ledger(_, rest), ..)| {
            let approved = vec![stage.member(A), accomplice(stage, D), accomplice(stage, E)];
            let proposal = Move::new(stage.network(), root(), 0, approved.iter().map(|member| member.node));
            (config.generation, config.outgoing) = (1, std::mem::replace(&mut config.voters, approved));
            // The approvals follow the ledger, and the true offer has none.
            rest.truncate(rest.len() - 4);
            rest.extend(encode(&encode(&[A, B].map(|node| proposal.sign(&stage.hosts[node].key)).to_vec())));
        })?;
        expect(stage.replica(C, root()).is_some_and(|c| c.generation == 1), "C takes the joint charter")
    });
}

#[test]
fn an_offer_takes_no_log_time_ahead() {
    const TIME: &str = "C keeps the true log time";
    needs("core.witnesses_bound_the_time", TIME, || {
        let mut stage = with_c_behind()?;
        is_offered(&mut stage, C, |_, (.., Ledger(time, _), _, _)| *time = time.plus_ms(86_400_000))?;
        expect(stage.replica(C, root()).is_some_and(|c| c.log_time_ms <= stage.time().0), TIME)
    });
}

#[test]
fn an_offer_hides_no_namespace_in_a_child_that_was_never_born() {
    const WHOLE: &str = "C holds the whole auction";
    needs("core.children_are_certified", WHOLE, || {
        let mut stage = with_c_behind()?;
        is_offered(&mut stage, C, |stage, (.., carved, _)| carved.push(stage.child()))?;
        expect(size(&stage, C) == 3, WHOLE)
    });
}

#[test]
fn a_newcomer_whose_leader_leaves_out_a_namespace_gets_no_vote_until_it_has_heard_a_second_voter() {
    const WAITS: &str = "D does not go on without it";
    unaware(|| {
        needs("core.copies_have_a_witness", WAITS, || {
            let mut stage = Stage::new()?;
            let (ns, last) = (stage.app.ns, stage.bid(A, "the only bid")?);
            lose_rows(&mut stage, A, |key| key == encode(&(b'n', ns)))?;
            stage.cut(&[D], &[B, C]);
            let nodes = [A, B, D].map(|node| stage.key_of(node)).to_vec();
            stage.command(A, Command::Move { committee: root(), nodes });
            stage.run_for(ms(20_000))?;
            expect(stage.replica(D, root()).is_some_and(|d| d.applied == 0), WAITS)?;
            stage.mend();
            stage.insist("the move", |world| world.replica(C, root()).is_none())?;
            expect(size(&stage, D) == last, "D holds the auction")
        });
    });
}

#[test]
fn a_true_offer_carries_the_approvals_of_a_move_that_waits_for_its_member() {
    const TAKES: &str = "C takes the joint charter";
    needs("core.offers_carry_approvals", TAKES, || {
        let mut stage = with_c_behind()?;
        stage.create(A, &stage.roster.clone())?;
        stage.run_for(ms(20_000))?;
        stage
            .tell("A and B commit a move that C would not approve, and B stops before its charter is signed");
        let consent = seizures::move_to(&stage, root(), 0, &[A, D, E]).sign(&stage.roster.owner);
        let nodes = [A, D, E].map(|node| stage.key_of(node)).to_vec();
        stage.command(A, Command::Consent { committee: root(), consents: vec![consent] });
        expect(stage.command(A, Command::Move { committee: root(), nodes }), "the order is taken")?;
        let joint = |world: &World, node| {
            world.replica(node, root()).filter(|one| one.generation == 1).map(|one| one.applied)
        };
        stage.demand("the move begins", |world| joint(world, A).is_some())?;
        let before = joint(&stage, A);
        stage.demand("it is committed", |world| joint(world, A) > before)?;
        stage.kill(B);
        stage.cut(&[C], &[D, E, F, G]);
        stage.start(C);
        expect(stage.run_until(ms(10_000), |world| joint(world, C).is_some())?, TAKES)
    });
}

#[test]
fn a_newcomer_that_has_yet_to_catch_up_loads_no_namespace_for_its_leader() {
    const ASLEEP: &str = "nothing is awake on D";
    needs("core.empty_replicas_warm_nothing", ASLEEP, || {
        let mut stage = Stage::new()?;
        stage.hosts[A].withholds = vec!["Fetched"];
        let nodes = [A, B, D].map(|node| stage.key_of(node)).to_vec();
        stage.command(A, Command::Move { committee: root(), nodes });
        stage.demand("D has a seat", |world| world.replica(D, root()).is_some())?;
        stage.run_for(ms(100))?;
        let envelope = (root(), stage.member(A), Member { number: 3, ..stage.member(D) });
        let ns = encode(&stage.app.ns);
        stage.forge((A, D), envelope, "Warm", &ns);
        stage.run_for(ms(100))?;
        expect(stage.status(D).is_some_and(|status| status.namespaces_awake == 0), ASLEEP)?;
        stage.hosts[A].withholds.clear();
        stage.end()
    });
}
