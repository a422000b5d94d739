//! A bad byte costs at most its own entry, wherever it is and whatever follows.

use crate::paper::{History, Holder, Nodes, options};
use crate::support::{directory, key};
use keelway_format::{Action, Change, Grants, Seq, Write};
use keelway_recover::Taken;
use keelway_recover::backup::{self, ExportError, in_turn};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use std::collections::BTreeSet;
use std::io::Cursor;

fn payload(seq: Seq) -> Vec<u8> {
    format!("<bid {seq}>").into()
}

fn with_bids(history: History, count: usize) -> History {
    (0..count).fold(history, |history, _| {
        let next = payload(history.log.size() + 1);
        history.written(1, &next)
    })
}

fn revoke(number: u8) -> Change {
    Change::Revoke { keys: vec![key(number).public()], grants: Grants::Fall }
}

/// What a plan takes, and which bids its seed holds.
fn plan(holders: &[Holder]) -> (Taken, Vec<Seq>) {
    let files = Vec::from_iter(holders.iter().map(Holder::backup));
    for file in &files {
        backup::verify(directory().network(), Cursor::new(file), &in_turn).unwrap();
    }
    let planned = Nodes::emptied().plan(options(), &files).unwrap();
    let holds = |wanted: &[u8]| planned.seed.windows(wanted.len()).any(|bytes| bytes == wanted);
    let bids = Vec::from_iter((1..40).filter(|seq| holds(&payload(*seq))));
    (planned.findings.taken, bids)
}

#[test]
fn a_plan_reaches_as_far_as_the_copies_do_together() {
    for seed in 0..300 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut stages = vec![History::created("lot")];
        for seq in 2..=24 {
            let last = stages[stages.len() - 1].clone();
            stages.push(match rng.random_range(0..8) {
                0 => last.changed(Change::Trim { floor: rng.random_range(2..=seq) }),
                1 => last.changed(revoke(seq as u8)),
                _ => with_bids(last, 1),
            });
        }
        let action = |seq: Seq| &stages[23].entries[seq as usize - 1].write.body.action;
        let (mut holders, mut sound, mut reach, mut last) = (Vec::new(), BTreeSet::new(), 0, 0);
        for _ in 0..rng.random_range(1..=4) {
            let (size, mut holder) = (rng.random_range(2..=24), Holder::empty());
            let indexed = rng.random_range(0..=size);
            if let Some(history) = stages[..indexed as usize].last() {
                let floor = if rng.random() { history.log.policy().unwrap().floor().max(1) } else { 1 };
                holder.take(history, 0);
                holder.trim(history.ns(), floor);
                reach = reach.max(floor - 1);
                for seq in 1..=indexed {
                    match action(seq) {
                        Action::Data { .. } if seq < floor => {}
                        Action::Data { .. } if rng.random_ratio(1, 6) => holder.rot(&payload(seq)),
                        _ => _ = sound.insert(seq),
                    }
                }
            }
            for seq in (indexed + 1..=size).filter(|_| rng.random_ratio(5, 6)) {
                holder.commit(&stages[seq as usize - 1], seq);
                sound.insert(seq);
            }
            holder.unapplied.has_gaps = true;
            holders.push(holder);
            last = sound.iter().copied().fold(last.max(indexed), Seq::max);
        }
        while sound.contains(&(reach + 1)) {
            reach += 1;
        }
        let (taken, _) = plan(&holders);
        assert_eq!(taken.tails.first().map_or(0, |tail| tail.last), reach, "seed {seed}");
        let named = taken.passed_over.iter().map(|copy| copy.size).fold(reach, Seq::max);
        assert_eq!(named, last, "seed {seed}");
        let is_revocation = |seq: &&Seq| matches!(action(**seq).changes(), [Change::Revoke { .. }]);
        let lost = sound.range(reach + 1..).filter(is_revocation).filter(|_| reach > 0).count();
        let repeated = taken.revocations.iter().map(|one| one.open(&stages[0].entries[0].write).unwrap());
        let is_trim = |write: &Write| matches!(write.body.action.changes(), [Change::Trim { .. }]);
        assert_eq!(repeated.filter(|write| !is_trim(write)).count(), lost, "seed {seed}");
    }
}

#[test]
fn a_gap_that_may_hide_a_resume_is_filled_only_if_a_head_bears_that_out() {
    let start = with_bids(History::created("lot"), 2);
    let old = with_bids(start.clone(), 1);
    let resumed = start.clone().changed(Change::Resume { era: 1, open: true });
    for (fourth, has_head, last) in [(&old, true, 6), (&old, false, 4), (&resumed, true, 4)] {
        let (whole, mut survivor) = (with_bids(fourth.clone(), 2), Holder::of(&[&start]));
        survivor.commit(&whole, 5);
        survivor.unapplied.has_gaps = true;
        survivor.learn_decree();
        if has_head {
            survivor.unapplied.heads.add(whole.certified());
        }
        assert_eq!(plan(&[survivor, Holder::of(&[&old])]).1, Vec::from_iter(2..=last));
    }
}

#[test]
fn an_earlier_era_fills_a_gap_although_a_later_gap_stays() {
    let start = with_bids(History::created("lot"), 2);
    let survivor =
        Holder::of(&[&with_bids(start.clone().changed(Change::Resume { era: 1, open: true }), 32)]);
    [2, 35].into_iter().for_each(|seq| survivor.rot(&payload(seq)));
    assert_eq!(plan(&[survivor, Holder::of(&[&start.written(40, b"undone")])]).1.last(), Some(&34));
}

#[test]
fn a_bad_byte_in_a_change_costs_nothing_once_the_index_has_it() {
    let survivor = Holder::of(&[&with_bids(with_bids(History::created("lot"), 20).changed(revoke(9)), 1)]);
    survivor.rot(&key(9).public().0);
    assert_eq!(plan(&[survivor]).1.last(), Some(&23));
}

#[test]
fn only_a_gap_below_the_certified_head_bars_an_export() {
    let start = with_bids(History::created("lot"), 20);
    let mut holder = Holder::of(&[&start]);
    holder.commit(&with_bids(start.clone(), 2), 23);
    holder.unapplied.has_gaps = true;
    let export =
        || backup::export(directory().network(), Cursor::new(holder.backup()), start.ns(), Vec::new());
    assert_eq!(export().unwrap().last, 21);
    holder.rot(&payload(7));
    assert!(matches!(export(), Err(ExportError::Gap(7))));
}

#[test]
#[ignore = "open: entries-behind-a-gap-are-left-out"]
fn a_plan_keeps_the_entries_after_one_that_no_backup_holds() {
    let survivor = Holder::of(&[&with_bids(History::created("lot"), 5)]);
    survivor.rot(&payload(3));
    assert_eq!(plan(&[survivor]).1, [2, 4, 5, 6]);
}
