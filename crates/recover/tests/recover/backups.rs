use crate::paper::{History, Holder, OWNER, damaged};
use crate::support::{directory, key};
use keelway_format::{Action, Change, Grants, NsId, Prefix, Role, Seq, Time, WriteId};
use keelway_log::audit::{self, Chunk, Report};
use keelway_recover::Range;
use keelway_recover::backup::{self, BackupError, Contents, ExportError, Exported, in_turn};
use keelway_store::{Removal, Update};
use std::io::Cursor;

fn verify(file: &[u8]) -> Result<Contents, BackupError> {
    backup::verify(directory().network(), Cursor::new(file), &in_turn)
}

fn counts(file: &[u8]) -> [u64; 4] {
    let Contents { namespaces, entries, uncertified, unfinished, .. } = verify(file).unwrap();
    [namespaces, entries, uncertified, unfinished]
}

/// Exports `ns`, and has the audit check that.
fn export(file: &[u8], ns: NsId) -> Result<(Seq, Seq, u64), ExportError> {
    let (network, mut out) = (directory().network(), Vec::new());
    let Exported { first, last, uncertified } = backup::export(network, Cursor::new(file), ns, &mut out)?;
    let check_all = |chunks: Vec<Chunk>| chunks.into_iter().map(Chunk::check).collect();
    let Ok(Report::Export(summary)) = audit::verify(network, &out[..], check_all, drop) else {
        panic!("it is false")
    };
    assert_eq!((summary.first, summary.head.size), (first, last));
    Ok((first, last, uncertified))
}

/// 41 entries, of which about ten fill a page.
fn long() -> History {
    History::created("long").written(40, &[7; 100_000])
}

#[test]
fn a_backup_is_an_export_up_to_each_certified_head() {
    let history = long();
    for certified in [1, 2, 11, 12, 13, 31, 32, 33, 41] {
        let mut holder = Holder::of(&[&History::created("other")]);
        holder.take(&history, certified);
        let file = holder.backup();
        assert_eq!(counts(&file), [2, 42, 41 - certified, 0]);
        assert_eq!(export(&file, history.ns()).unwrap(), (1, certified, 41 - certified));
    }
}

#[test]
fn data_with_no_head_verifies_and_makes_no_export() {
    let (history, mut holder) = (History::created("old").written(3, b"bid"), Holder::empty());
    holder.take(&history, 0);
    assert_eq!(counts(&holder.backup()), [1, 4, 4, 0]);
    assert!(matches!(export(&holder.backup(), history.ns()), Err(ExportError::Uncertified)));
    assert!(matches!(export(&holder.backup(), NsId::default()), Err(ExportError::Absent)));
}

#[test]
fn trimmed_entries_leave_their_policy() {
    let grant = Change::Grant { role: Role::Writer, keys: vec![key(2).public()] };
    let history = long().changed(grant).changed(Change::Trim { floor: 43 }).with(2, Action::data("after"));
    let mut holder = Holder::of(&[&history]);
    holder.trim(history.ns(), 43);
    assert_eq!(counts(&holder.backup()), [1, 2, 0, 0]);
    assert_eq!(export(&holder.backup(), history.ns()).unwrap(), (43, 44, 0));
}

#[test]
fn a_step_takes_about_a_page_and_what_comes_meanwhile_is_left_out() {
    let (history, mut holder) = (long(), Holder::of(&[&long()]));
    let (mut backup, mut file) = (holder.begin(Range::new(Prefix::default(), &[])), Vec::new());
    let mut longer = history.clone();
    while let Some(bytes) = backup.next(&holder.disk).unwrap() {
        assert!(bytes.len() < 1_200_000);
        file.extend(bytes);
        longer = longer.written(20, &[8; 100_000]);
        holder.take(&longer, longer.log.size());
    }
    assert_eq!(export(&file, history.ns()).unwrap(), (1, 41, 0));
}

#[test]
fn a_namespace_starts_again_if_a_trim_overtakes_the_backup() {
    let (history, mut holder) = (long().changed(Change::Trim { floor: 30 }), Holder::of(&[&long()]));
    let mut backup = holder.begin(Range::new(Prefix::default(), &[]));
    let start = backup.next(&holder.disk).unwrap().unwrap();
    holder.take(&history, 42);
    holder.trim(history.ns(), 30);
    assert_eq!(backup.overtaken(), None);
    let lost_try = backup.next(&holder.disk).unwrap().unwrap();
    assert_eq!(backup.overtaken(), Some(history.ns()), "the node hears of it before the next try");
    let file = [start, lost_try, holder.finish(backup)].concat();
    assert_eq!(counts(&file), [1, 13, 0, 0]);
    assert_eq!(export(&file, history.ns()).unwrap(), (30, 42, 0));
}

#[test]
fn a_long_policy_leaves_no_long_silence_in_a_backup() {
    let history =
        (0..1_500).fold(History::created("queue"), |history, _| history.changed(Change::Trim { floor: 2 }));
    let holder = Holder::of(&[&history]);
    let mut backup = holder.begin(Range::new(Prefix::default(), &[]));
    let steps = Vec::from_iter(std::iter::from_fn(|| backup.next(&holder.disk).unwrap()));
    assert!(steps.len() > 1 && steps.iter().all(|bytes| !bytes.is_empty()), "{}", steps.len());
    assert_eq!(counts(&steps.concat())[..2], [1, 1_501]);
}

#[test]
fn a_namespace_that_leaves_the_node_meanwhile_is_left_out() {
    let mut holder = Holder::of(&[&long()]);
    let mut backup = holder.begin(Range::new(Prefix::default(), &[]));
    let start = backup.next(&holder.disk).unwrap().unwrap();
    holder.update(Update { removals: vec![Removal::Forget(long().ns())], ..Update::default() });
    assert_eq!(counts(&[start, holder.finish(backup)].concat()), [0; 4]);
}

#[test]
fn a_copy_with_a_gap_that_nothing_allows_is_named_and_not_saved() {
    let mut holder = Holder::of(&[&long()]);
    holder.trim(long().ns(), 30);
    assert_eq!(counts(&holder.backup()), [0, 0, 0, 1]);
}

#[test]
fn a_prefix_gives_away_no_other_namespace() {
    let all = Vec::from_iter((0..3000).map(|at| History::created(&at.to_string())));
    let (holder, half) = (Holder::of(&Vec::from_iter(&all)), Prefix::nth(1, 1));
    let inside = all.iter().filter(|one| half.covers(one.ns())).count() as u64;
    assert_eq!(counts(&holder.backup())[0], 3000);
    assert_eq!(counts(&holder.finish(holder.begin(Range::new(half, &[]))))[0], inside);
    assert_eq!(
        counts(&holder.finish(holder.begin(Range::new(Prefix::default(), &[half]))))[0],
        3000 - inside
    );
}

#[test]
fn a_revoked_keys_entry_is_found_although_no_head_covers_it() {
    let revoke = Change::Revoke { keys: vec![key(2).public()], grants: Grants::Fall };
    let history =
        History::created("lot").changed(Change::SetOpen(true)).changed(revoke).with(2, Action::data("bid"));
    let mut holder = Holder::empty();
    holder.take(&history, 3);
    let why = verify(&holder.backup()).unwrap_err().to_string();
    assert!(why.contains("entry 4 is bad"), "{why}");
}

#[test]
fn any_damage_and_another_network_are_found() {
    let file = Holder::of(&[&History::created("a").written(2, b"bid"), &History::created("b")]).backup();
    assert_eq!(counts(&file), [2, 4, 0, 0]);
    for bad in damaged(&file) {
        assert!(matches!(backup::skim(directory().network(), Cursor::new(&bad)), Err(BackupError::File(_))));
    }
    assert!(matches!(backup::skim(NsId::default(), Cursor::new(&file)), Err(BackupError::OtherNetwork(_))));
}

#[test]
fn committed_entries_are_saved_whether_or_not_they_are_applied() {
    let (early, new) =
        (History::created("lot").written(2, b"bid"), History::created("new").written(1, b"bid"));
    let whole =
        early.clone().changed(Change::Trim { floor: 3 }).changed(Change::Resume { era: 1, open: true });
    let mut holder = Holder::of(&[&early]);
    holder.commit(&whole, 2);
    holder.commit(&new, 1);
    holder.commit(&History::created("moved away").written(3, b"bid"), 3);
    assert_eq!(counts(&holder.backup()), [2, 7, 4, 0]);
}

fn outlasts(old: &Holder, new: &Holder) -> bool {
    backup::outlasts(directory().network(), Cursor::new(old.backup()), Cursor::new(new.backup())).unwrap()
}

#[test]
fn a_backup_goes_only_if_the_next_holds_or_has_trimmed_each_of_its_entries() {
    let start = History::created("lot").written(2, b"bid");
    let (saved, resume) =
        (start.clone().written(2, b"saved").written(1, b"last"), Change::Resume { era: 1, open: true });
    let old = Holder::of(&[&saved]);
    assert!(
        !outlasts(&old, &old) && outlasts(&old, &Holder::empty()) && outlasts(&old, &Holder::of(&[&start]))
    );
    for (later, is_lost) in [
        (saved.clone(), false),
        (saved.changed(resume.clone()), false),
        (start.clone().changed(resume), true),
        (start.clone().written(2, b"other").written(1, b"last"), true),
    ] {
        for floor in [1, 5, 7, 9] {
            let mut new = Holder::of(&[&later.clone().written(9, b"more").changed(Change::Trim { floor })]);
            new.trim(start.ns(), floor);
            assert_eq!(outlasts(&old, &new), is_lost, "{floor}");
        }
    }
}

#[test]
fn a_backup_may_go_though_the_next_has_forgotten_its_ids() {
    let saved = History::created("lot").with_id(
        OWNER,
        WriteId::Auto { deadline: Time(9), nonce: 1 },
        Action::data("bid"),
    );
    let mut new = Holder::of(&[&saved.clone().written(9, b"more").changed(Change::Trim { floor: 9 })]);
    new.trim_long_ago(saved.ns(), 9);
    assert_eq!(keelway_store::forgotten(&new.disk, saved.ns()).unwrap().through, 8);
    assert!(!outlasts(&Holder::of(&[&saved]), &new));
}

#[test]
fn a_backup_goes_only_if_the_next_exports_as_much() {
    let history = History::created("lot").written(3, b"bid");
    for certified in 0..=4 {
        let (mut old, mut new) = (Holder::empty(), Holder::empty());
        old.take(&history, 3);
        new.take(&history, certified);
        assert_eq!(outlasts(&old, &new), certified < 3, "{certified}");
    }
}

#[test]
fn an_unfinished_copy_goes_only_for_one_that_extends_it() {
    let history = History::created("lot").written(9, b"bid");
    let [mut old, mut new] =
        [&history, &history.clone().changed(Change::Trim { floor: 4 })].map(|one| Holder::of(&[one]));
    [&mut old, &mut new].into_iter().for_each(|holder| holder.trim(history.ns(), 4));
    assert!(outlasts(&old, &Holder::empty()) && !outlasts(&old, &new));
}

#[test]
fn a_bad_byte_costs_only_its_own_entry_and_never_the_last_backup() {
    let (long, tiny) =
        (long().written(1, b"rotten").written(3, b"later"), History::created("tiny").written(1, b"small"));
    let all = [&long, &tiny, &History::created("sound").written(2, b"bid")];
    let (holder, mut other) = (Holder::of(&all), Holder::of(&all));
    holder.rot(b"rotten");
    assert!(outlasts(&other, &holder));
    holder.rot(b"small");
    assert_eq!(
        (counts(&holder.backup()), verify(&holder.backup()).unwrap().damaged),
        ([3, 41 + 1 + 3, 41 + 1, 0], 2)
    );
    other.take(&long.written(1, b"more"), 0);
    assert!(!outlasts(&holder, &other));
}

#[test]
fn a_bad_byte_in_the_index_costs_only_the_namespaces_of_its_block() {
    let all = Vec::from_iter((0..3000).map(|at| History::created(&at.to_string())));
    let mut holder = Holder::empty();
    all.iter().for_each(|history| holder.take(history, 0));
    holder.rot_index();
    let Contents { namespaces, damaged, .. } = verify(&holder.backup()).unwrap();
    assert!((2800..3000).contains(&namespaces) && damaged > 0, "{namespaces} {damaged}");
}

#[test]
fn steady_trims_have_no_id_written_twice() {
    const IDS: Seq = 30_000;
    let history = History::created("old").written(IDS as usize, b"").written(60, &[7; 100_000]);
    let history = history.changed(Change::Trim { floor: IDS + 60 });
    let mut holder = Holder::of(&[&history]);
    let untrimmed = holder.backup();
    holder.trim(history.ns(), IDS);
    let (calm, mut backup) = (holder.backup(), holder.begin(Range::new(Prefix::default(), &[])));
    let mut file = Vec::new();
    for floor in [20, 40, 55] {
        (0..2).for_each(|_| file.extend(backup.next(&holder.disk).unwrap().unwrap_or_default()));
        holder.trim(history.ns(), IDS + floor);
    }
    file.extend(holder.finish(backup));
    assert!(file.len() < calm.len() && export(&file, history.ns()).unwrap().0 > IDS && counts(&file)[0] == 1);
    assert!(!backup::outlasts(directory().network(), Cursor::new(untrimmed), Cursor::new(file)).unwrap());
}

#[test]
fn a_trim_past_the_certified_head_makes_no_false_export() {
    for (change, floor) in [(Change::Trim { floor: 4 }, 4), (Change::Delete, 8)] {
        let (history, mut holder) =
            (History::created("lot").written(5, b"bid").changed(change), Holder::empty());
        holder.take(&history, 6);
        holder.trim(history.ns(), floor);
        assert!(matches!(export(&holder.backup(), history.ns()), Err(ExportError::UncertifiedTrim)));
    }
}

#[test]
fn a_gap_is_allowed_by_the_owners_later_trim_and_by_no_other() {
    let held = History::created("lot").written(20, b"bid");
    for (signer, floor, kept) in [(crate::paper::OWNER, 10, 12), (crate::paper::OWNER, 9, 0), (2, 10, 0)] {
        let later = held.clone().with(signer, Action::change(Change::Trim { floor })).entries;
        let mut holder = Holder::of(&[&held]);
        let leaves = vec![(held.ns(), vec![later[0].clone(), later[21].clone()])];
        holder.update(Update { leaves, ..Update::default() });
        holder.trim(held.ns(), 10);
        assert_eq!(counts(&holder.backup())[1], kept);
    }
}

#[test]
fn a_seed_leaves_out_what_one_backup_lacks_only_if_the_retention_has_let_it_go() {
    use crate::paper::{Nodes, options};
    for (max_age_ms, max_bytes, is_seeded) in [
        (Some(900), None, false),
        (Some(1000), None, true),
        (None, Some(100), false),
        (None, Some(9000), true),
    ] {
        let retention = Change::SetRetention(keelway_format::Retention { max_age_ms, max_bytes });
        let history = History::created("lot").changed(retention).written(1, b"secret").written(2, b"kept");
        let mut holder = Holder::of(&[&history]);
        let nightly = holder.backup();
        holder.trim(history.ns(), 4);
        let seed = Nodes::emptied().plan(options(), &[nightly, holder.backup()]).unwrap().seed;
        assert_eq!(seed.windows(6).any(|bytes| bytes == b"secret"), is_seeded);
    }
}
