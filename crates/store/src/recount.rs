//! Counts each app's bytes afresh, once.
//!
//! Up to 0.5.0 the ID of every trimmed entry counted against its app. Nothing records how many those were, so the excess
//! is found by counting all that the index holds.

use crate::namespace::{policy, scan_summaries};
use crate::rows::{self, Key, Kind, Shelf, Step, go_on_if};
use crate::summary::Summary;
use crate::{Disk, ID_BYTES, Refund, Result, View, refunds};
use keelway_format::limits::PAGE_BYTES;
use keelway_format::{Entry, Prefix, PublicKey, Seq, decode};
use keelway_marks::mark;
use std::collections::BTreeMap;

/// Leaves a [refund](crate::refunds) for each app that has `counted` more bytes than it holds. The counts must be those
/// of the index as it stands. It does nothing if it has run on this disk, and otherwise blocks while it reads every policy.
pub fn recount(disk: &Disk, counted: impl IntoIterator<Item = (PublicKey, u64)>) -> Result<()> {
    let mut step = Step::next(disk)?;
    if step.get::<()>(Key::recounted())?.is_some() {
        return Ok(());
    }
    let held = held_bytes(disk, &*step.view)?;
    for (app, bytes) in counted {
        let excess = bytes.cast_signed() - held.get(&app).map_or(0, |held| held.cast_signed());
        let bytes = excess - refunds::waiting(&step, app)?.bytes;
        if bytes > 0 {
            mark("store.old_counts_refunded");
            refunds::add(&mut step, app, Refund { bytes, namespaces: 0 })?;
        }
    }
    step.put(Key::recounted(), &());
    step.commit(false)
}

/// All that a later trim or move would refund.
fn held_bytes(disk: &Disk, view: &dyn View) -> Result<BTreeMap<PublicKey, u64>> {
    let mut held = BTreeMap::<PublicKey, u64>::new();
    scan_summaries(view, Prefix::default().ids(), usize::MAX, |_, row| {
        let summary: Summary = decode(row)?;
        let named = summary.ids.iter().filter(|(id, _)| id.bucket.is_none()).count() as u64;
        let (mut bytes, mut first) = (summary.bytes + named * ID_BYTES, None::<Entry>);
        if let Some(shelf) = summary.shelf {
            bytes += named_bytes(view, shelf)?;
            // An unfinished copy has no entries yet, and its named IDs count already.
            first = rows::get(view, Key::shelf(shelf, Kind::Policy).number(1))?;
        }
        let mut next = Some(1);
        while let Some(from) = next {
            let (entries, more) = policy(disk, view, &summary, from..=Seq::MAX, PAGE_BYTES)?;
            next = entries.last().filter(|_| more).map(|last| last.seq.max(from).saturating_add(1));
            bytes += entries.iter().map(|entry| entry.write.encoded_len() as u64).sum::<u64>();
            first = first.or(entries.into_iter().next());
        }
        if let Some((app, _)) = first.and_then(|first| first.write.signatures().next()) {
            *held.entry(app).or_default() += bytes;
        }
        Ok(0)
    })?;
    rows::scan(view, Key::junk(Shelf(0)), Key::junk(Shelf(u64::MAX)), |key, app| {
        if !app.is_empty() {
            *held.entry(decode(app)?).or_default() += named_bytes(view, Shelf(Key::number_in(key)?))?;
        }
        Ok(go_on_if(true))
    })?;
    Ok(held)
}

fn named_bytes(view: &dyn View, shelf: Shelf) -> Result<u64> {
    let (all, mut bytes) = (Key::shelf(shelf, Kind::Named), 0);
    rows::scan(view, all.clone(), all.last(), |_, _| {
        bytes += ID_BYTES;
        Ok(go_on_if(true))
    })?;
    Ok(bytes)
}
