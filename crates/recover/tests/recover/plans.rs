use crate::paper::{History, Holder, Nodes, Planned, STEWARD, damaged, options};
use crate::support::{decree, decreed, directory, key, node_key};
use keelway_format::{Change, Grants, Prefix, Retention, Ticket, Time, encode};
use keelway_marks::without_rule;
use keelway_recover::{Earlier, Error, Options, PassedOver, Plan, Tail, Unsettled, apply};
use std::io::Cursor;

fn lot() -> History {
    History::created("lot").written(3, b"first")
}

/// Plans from one backup of each history, for nodes that have lost everything.
fn plan_from(histories: &[&History]) -> Result<Planned, Error> {
    let backups = Vec::from_iter(histories.iter().map(|history| Holder::of(&[history]).backup()));
    Nodes::emptied().plan(options(), &backups)
}

fn entries(planned: &Planned) -> u64 {
    planned.findings.taken.totals.values().map(|totals| totals.entries).sum()
}

#[test]
fn each_namespace_comes_from_its_longest_copy_in_any_order() {
    let (other, longer) = (History::created("other"), lot().written(2, b"more"));
    let mut second = Holder::of(&[&other]);
    second.take(&longer, 5);
    let (a, b) = (Holder::of(&[&lot(), &other.clone().written(9, b"x")]).backup(), second.backup());
    let [one, two] =
        [[a.clone(), b.clone()], [b, a]].map(|files| Nodes::emptied().plan(options(), &files).unwrap());
    assert_eq!((entries(&one), one.plan.decree()), (16, two.plan.decree()));
    assert_eq!(one.findings.taken.tails, [Tail { ns: lot().ns(), first: 6, last: 6, backup: 1 }]);
}

#[test]
fn a_resumed_copy_beats_a_longer_one() {
    let (longer, resumed) = (lot().written(9, b"lost"), lot().changed(Change::Resume { era: 1, open: true }));
    let planned = plan_from(&[&longer, &resumed]).unwrap();
    assert_eq!(entries(&planned), 5);
    let passed_over = PassedOver { ns: lot().ns(), size: 13, backup: 0, resumed_in: Some(1) };
    assert_eq!(planned.findings.taken.passed_over, [passed_over]);
    assert_eq!(
        entries(&without_rule("recover.resume_outranks_size", || plan_from(&[&longer, &resumed]).unwrap())),
        13
    );
}

#[test]
fn copies_that_part_with_no_resume_stop_the_plan() {
    let error = plan_from(&[&lot().written(1, b"this"), &lot().written(2, b"that")]).err().unwrap();
    assert!(
        matches!(&error, Error::Conflict { one, other, .. } if one == "1.kwb" && other == "0.kwb"),
        "{error}"
    );
}

#[test]
fn a_revocation_cannot_be_dropped_among_trimmed_entries() {
    let retained = lot().changed(Change::SetRetention(Retention { max_age_ms: Some(1), max_bytes: None }));
    let honest =
        retained.clone().changed(Change::Revoke { keys: vec![key(2).public()], grants: Grants::Fall });
    let (false_history, mut forger) = (retained.written(9, b"filler"), Holder::empty());
    forger.take(&false_history, 0);
    forger.trim(lot().ns(), 10);
    let plan = || Nodes::emptied().plan(options(), &[Holder::of(&[&honest]).backup(), forger.backup()]);
    assert!(matches!(plan(), Err(Error::Conflict { .. })));
    assert!(without_rule("recover.seeds_extend_heads", plan).is_ok());
}

#[test]
fn an_unfinished_copy_is_passed_over_for_a_shorter_one() {
    let mut survivor = Holder::of(&[&lot().written(9, b"more")]);
    survivor.trim(lot().ns(), 10);
    let (backups, mut nodes) = ([survivor.backup(), Holder::of(&[&lot()]).backup()], Nodes::emptied());
    nodes.holders[0] = Some(survivor);
    let planned = nodes.plan(options(), &backups).unwrap();
    assert_eq!((entries(&planned), planned.findings.taken.passed_over[0].resumed_in), (4, None));
}

#[test]
fn an_unfinished_copy_adds_all_that_follows_another_copy_or_begins_the_log() {
    let plan = |whole: &History, floor, earlier: &[&History]| {
        let mut survivor = Holder::of(&[whole]);
        survivor.trim(whole.ns(), floor);
        let (backups, mut nodes) = ([survivor.backup(), Holder::of(earlier).backup()], Nodes::emptied());
        nodes.holders[0] = Some(survivor);
        let planned = nodes.plan(options(), &backups).unwrap();
        (entries(&planned), planned.findings.taken.passed_over.len())
    };
    let revoke = Change::Revoke { keys: vec![key(2).public()], grants: Grants::Fall };
    let longer = lot().changed(revoke.clone()).written(9, b"more");
    assert_eq!(plan(&longer, 4, &[&lot()]), (14, 0));
    assert_eq!(plan(&longer, 6, &[&lot()]), (14, 0));
    assert_eq!(plan(&longer, 8, &[&lot()]), (5, 1));
    assert_eq!(plan(&History::created("lot").changed(revoke).written(5, b"bid"), 5, &[]), (2, 1));
    let resumed = lot().changed(Change::Resume { era: 1, open: true }).written(9, b"new era");
    assert_eq!(plan(&resumed, 6, &[&lot()]).0, 14);
    assert_eq!(plan(&resumed, 6, &[&lot().written(2, b"lost")]), (14, 1));
    assert_eq!(without_rule("recover.unfinished_copies_are_joined", || plan(&longer, 4, &[&lot()])), (4, 1));
}

#[test]
fn a_node_that_holds_more_than_its_backup_must_be_backed_up_again() {
    let (mut nodes, survivor) = (Nodes::emptied(), Holder::of(&[&lot().written(1, b"later")]));
    let (old, fresh) = (Holder::of(&[&lot()]).backup(), survivor.backup());
    nodes.holders[1] = Some(survivor);
    let error = nodes.plan(options(), std::slice::from_ref(&old)).err().unwrap();
    assert!(error.to_string().starts_with("no backup holds what is on n1:"), "{error}");
    assert_eq!(entries(&nodes.plan(options(), &[old, fresh]).unwrap()), 5);
}

#[test]
fn a_damaged_survivors_gaps_are_filled_from_other_backups_as_far_as_they_can_be() {
    let nightly = lot().written(1, b"old and rotten").written(1, b"sound");
    let whole = nightly.clone().written(4, b"later").written(1, b"new and rotten").written(2, b"last");
    let tiny = History::created("tiny").written(1, b"small");
    let plan = |rotten: &[&[u8]], earlier: &[&History]| {
        let survivor = Holder::of(&[&whole, &tiny]);
        rotten.iter().for_each(|payload| survivor.rot(payload));
        let (backups, mut nodes) = ([survivor.backup(), Holder::of(earlier).backup()], Nodes::emptied());
        nodes.holders[0] = Some(survivor);
        let planned = nodes.plan(options(), &backups).unwrap();
        (entries(&planned), planned.findings.taken.passed_over.len())
    };
    assert_eq!(plan(&[b"old and"], &[&nightly]), (13 + 2, 0));
    assert_eq!(plan(&[b"old and", b"new and"], &[&nightly]), (10 + 2, 1));
    assert_eq!(plan(&[b"old and"], &[]), (4 + 2, 1));
    assert_eq!(plan(&[b"small"], &[&tiny]), (13 + 2, 0));
}

#[test]
fn so_are_those_of_a_small_namespace_and_from_an_earlier_era_whose_entries_fit() {
    let plan = |whole: &History, rotten: &[u8], earlier: &History| {
        let survivor = Holder::of(&[whole]);
        survivor.rot(rotten);
        entries(
            &Nodes::emptied().plan(options(), &[survivor.backup(), Holder::of(&[earlier]).backup()]).unwrap(),
        )
    };
    let small = History::created("small").written(1, b"rotten");
    assert_eq!(plan(&small.clone().written(1, b"precious"), b"rotten", &small), 3);
    let resumed = lot().changed(Change::Resume { era: 1, open: true }).written(3, b"new era");
    assert_eq!(plan(&resumed, b"first", &lot().written(9, b"lost")), 8);
    assert_eq!(plan(&resumed, b"new era", &lot().written(9, b"lost")), 5);
}

#[test]
fn so_are_the_damaged_ids_of_trimmed_entries() {
    let nightly = lot().written(3000, b"").changed(Change::Trim { floor: 3000 });
    let mut survivor = Holder::of(&[&nightly.clone().written(2, b"precious")]);
    survivor.trim(nightly.ns(), 3000);
    survivor.rot_index();
    let backups = [survivor.backup(), Holder::of(&[&nightly]).backup()];
    assert_eq!(
        keelway_recover::backup::skim(directory().network(), Cursor::new(&backups[0])).unwrap().damaged,
        1
    );
    assert_eq!(entries(&Nodes::emptied().plan(options(), &backups).unwrap()), 8);
}

#[test]
fn a_silent_node_must_be_named_lost() {
    let mut nodes = Nodes::emptied();
    nodes.holders[2] = None;
    assert!(nodes.plan(options(), &[]).err().unwrap().to_string().starts_with("no answer from n2:"));
    assert!(matches!(
        nodes.plan(Options { lost: vec!["n9".into()], ..options() }, &[]),
        Err(Error::NoSuchNode(_))
    ));
    for options in
        [Options { lost: vec!["N2".into()], ..options() }, Options { lost_silent: true, ..options() }]
    {
        let plan = nodes.plan(options, &[]).unwrap().plan;
        assert_eq!(plan.decree().lost, [node_key(2).public()]);
        assert_eq!(plan.decree().committees[0].members.len(), 2);
    }
}

#[test]
fn a_silent_node_that_only_the_steward_knows_must_be_named_lost_too() {
    let (url, node) = ("https://later.example".to_string(), node_key(7).public());
    let plan = |options| Nodes::emptied().plan(options, &[]).map_err(|error| error.to_string());
    let by_url = || Options { silent_urls: vec![url.clone()], awaited_url: Some(url.clone()), ..options() };
    assert!(plan(Options { awaited_url: None, ..by_url() }).unwrap().findings.strangers.contains(&url));
    assert!(plan(by_url()).err().unwrap().starts_with("no answer from https://later.example:"));
    assert!(plan(Options { lost: vec![url.clone()], ..by_url() }).is_ok());
    assert!(plan(Options { lost_silent: true, ..by_url() }).is_ok());

    let by_key = || Options { urls: vec![(node.to_string(), url.clone())], ..by_url() };
    assert!(plan(by_key()).err().unwrap().starts_with(&format!("no answer from {node}:")));
    assert_eq!(plan(Options { lost_silent: true, ..by_key() }).unwrap().plan.decree().lost, [node]);

    let listed = directory().genesis().nodes[0].url.clone() + "/";
    assert!(
        plan(Options { silent_urls: vec![listed.clone()], awaited_url: Some(listed), ..options() }).is_ok()
    );
}

#[test]
fn a_committee_that_has_a_leader_is_never_replaced() {
    let mut nodes = Nodes { leader: Some(1), ..Nodes::emptied() };
    assert!(matches!(nodes.plan(options(), &[]), Err(Error::NothingLost)));
    let insisting = Options { lost: vec!["n1".into()], replace: vec![Prefix::default()], ..options() };
    assert!(matches!(nodes.plan(insisting, &[]), Err(Error::Certifies(_))));
}

#[test]
fn an_idle_leader_whose_members_have_new_disks_is_replaced() {
    let plan = || Nodes { leader: Some(1), has_new_disks: true, ..Nodes::emptied() }.plan(options(), &[]);
    let unsettled = Unsettled { node: node_key(1).public(), committee: Prefix::default(), entries: 3 };
    assert_eq!(plan().unwrap().findings.unsettled, [unsettled]);
    assert!(matches!(without_rule("recover.leaders_need_their_disks", plan), Err(Error::NothingLost)));
}

fn of_era_4() -> std::sync::Arc<keelway_format::DecreeProof> {
    decree(directory().network(), 4, vec![decreed(Prefix::default(), &[], &[2, 3])])
}

#[test]
fn a_plan_that_was_never_applied_uses_up_its_era_and_seats_nobody() {
    for signed in [vec![of_era_4()], Vec::new()] {
        let earlier = Earlier { signed, never_applied: vec![4], ..Earlier::default() };
        let planned = Nodes::emptied().plan(Options { earlier, ..options() }, &[]).unwrap();
        assert_eq!(planned.plan.decree().era, 5);
    }
}

#[test]
fn an_answer_that_cannot_be_true_makes_no_plan() {
    let plan = |era| {
        let earlier = Earlier { applied: vec![of_era_4()], never_applied: vec![era], ..Earlier::default() };
        Nodes::emptied().plan(Options { earlier, lost_silent: true, ..options() }, &[]).err()
    };
    assert!(matches!(plan(4), Some(Error::WasApplied(4))));
    assert!([0, 105, u32::MAX].into_iter().all(|era| matches!(plan(era), Some(Error::NoSuchEra { .. }))));
    assert!(plan(104).is_none());
}

#[test]
fn an_era_is_above_every_decree_that_a_steward_remembers() {
    let earlier = Earlier { signed: vec![of_era_4()], ..Earlier::default() };
    let error = Nodes::emptied().plan(Options { earlier: earlier.clone(), ..options() }, &[]).err().unwrap();
    assert!(matches!(&error, Error::Silent(nodes) if nodes.0[0].0 == node_key(3).public()), "{error}");
    let planned = Nodes::emptied().plan(Options { earlier, lost_silent: true, ..options() }, &[]).unwrap();
    assert_eq!(planned.plan.decree().era, 5);
}

/// These nodes panic at any step that would change something.
#[test]
fn a_bad_plan_or_seed_changes_nothing() {
    let Planned { mut plan, seed, .. } = plan_from(&[&lot()]).unwrap();
    let apply =
        |plan: &Plan, seed: &[u8]| apply(&mut Nodes::emptied(), plan, Cursor::new(seed)).err().unwrap();
    assert!(!plan.sign(&key(3)));
    assert!(matches!(apply(&plan, &seed), Error::Unsigned { signed: 0, needed: 1 }));
    assert!(plan.sign(&key(STEWARD)));
    assert_eq!(Plan::decode(&plan.encode()).unwrap().proof(), plan.proof());
    assert!(damaged(&plan.encode()).all(|bad| Plan::decode(&bad).is_err()));
    assert!(damaged(&seed).all(|bad| matches!(apply(&plan, &bad), Error::Seed(_))));
    assert!(matches!(
        apply(&plan, &plan_from(&[&lot().written(1, b"more")]).unwrap().seed),
        Error::OtherSeed
    ));
}

#[test]
fn a_plan_that_is_out_of_date_changes_nothing() {
    let Planned { mut plan, seed, .. } = plan_from(&[&lot()]).unwrap();
    plan.sign(&key(STEWARD));
    let apply = |mut nodes: Nodes| apply(&mut nodes, &plan, Cursor::new(&seed)).err().unwrap().to_string();
    let with = |holder| Nodes {
        holders: [holder, Some(Holder::empty()), Some(Holder::empty())],
        ..Nodes::emptied()
    };
    assert!(apply(Nodes { leader: Some(0), ..Nodes::emptied() }).contains("has a leader again"));
    assert!(apply(with(Some(Holder::of(&[&lot().written(1, b"more")])))).contains("holds what is on n0"));
    assert!(apply(with(None)).starts_with("no answer from n0"));
}

#[test]
fn an_apps_first_ticket_stays_its_first() {
    let ticket = |operator| {
        Ticket::draft(key(1).public(), Time(1), Time(2)).signed(&key(operator), directory().network())
    };
    for order in [[5, 6], [6, 5]] {
        let mut holder = Holder::of(&[&lot()]);
        holder.tickets = order.map(ticket).into();
        let seed = Nodes::emptied().plan(options(), &[holder.backup()]).unwrap().seed;
        let place = |bytes: Vec<u8>| seed.windows(bytes.len()).position(|found| found == bytes).unwrap();
        assert!(holder.tickets.iter().map(encode).map(place).is_sorted());
    }
}
