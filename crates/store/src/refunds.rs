//! What trims and moves have freed, by the creators of their namespaces.
//!
//! The cleaner notes a refund in the step that frees the space. The caller takes it in an update, beside its own
//! count. So no stop loses one or counts it twice.

use crate::namespace::policy;
use crate::rows::{self, Key, Kind, Shelf, Step, go_on_if};
use crate::summary::Summary;
use crate::{Disk, Reach, Result};
use keelway_format::{Entry, NsId, PublicKey, decode};

/// About what a named ID takes, which stays for ever and so counts apart from its entry.
pub const ID_BYTES: u64 = 48;
const REFUNDS_PER_READ: usize = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Refund {
    /// It can be negative, for the named IDs that a copy has brought.
    pub bytes: i64,
    pub namespaces: i64,
}

impl Refund {
    /// A row leaves out the namespaces if they are none.
    fn read(row: &[u8]) -> Result<Self> {
        let (bytes, namespaces) = if row.len() == 8 { (decode(row)?, 0) } else { decode(row)? };
        Ok(Self { bytes, namespaces })
    }
}

/// The namespace is about to be forgotten, so all that it counts for is free.
pub(crate) fn note_all(step: &mut Step, summary: &Summary) -> Result<()> {
    let (policy, _) = policy(step.disk, &*step.view, summary, 1..=1, usize::MAX)?;
    let kept = Reach::of_all(step.disk, &*step.view, summary)?.bytes;
    let ids = summary.ids.iter().filter(|(key, _)| key.bucket.is_none()).count() as u64 * ID_BYTES;
    let bytes = i64::try_from(summary.bytes.saturating_add(kept).saturating_add(ids)).unwrap_or(i64::MAX);
    let Some((app, _)) = policy.first().and_then(|first| first.write.signatures().next()) else {
        return Ok(());
    };
    // The cleaner refunds the shelf's named IDs as it meets them.
    summary.shelf.into_iter().for_each(|shelf| step.put(Key::junk(shelf), &app));
    add(step, app, Refund { bytes, namespaces: 1 })
}

/// `bytes` of the namespace on `shelf` are free.
pub(crate) fn note(step: &mut Step, shelf: Shelf, bytes: i64) -> Result<()> {
    let first: Option<Entry> = step.get(Key::shelf(shelf, Kind::Policy).number(1))?;
    first
        .and_then(|first| first.write.signatures().next())
        .map_or(Ok(()), |(app, _)| add(step, app, Refund { bytes, namespaces: 0 }))
}

/// What the caller has yet to take for `app`, once this step is done.
pub(crate) fn waiting(step: &Step, app: PublicKey) -> Result<Refund> {
    let key = Key::refund(app);
    let row = step.changes.get(&key.0).cloned().map_or_else(|| step.view.get(&key.0), Ok)?;
    Ok(row.as_deref().map(Refund::read).transpose()?.unwrap_or_default())
}

pub(crate) fn add(step: &mut Step, app: PublicKey, change: Refund) -> Result<()> {
    if change != Refund::default() {
        let (key, held) = (Key::refund(app), waiting(step, app)?);
        match (held.bytes.saturating_add(change.bytes), held.namespaces.saturating_add(change.namespaces)) {
            (0, 0) => step.delete(key),
            (bytes, 0) => step.put(key, &bytes),
            both => step.put(key, &both),
        }
    }
    Ok(())
}

/// Some of the refunds that no [`crate::Removal::Refund`] has taken.
pub fn refunds(disk: &Disk) -> Result<Vec<(PublicKey, Refund)>> {
    let (mut refunds, [first, last]) =
        (Vec::new(), [0, u8::MAX].map(|byte| Key::refund(PublicKey([byte; 32]))));
    rows::scan(&*disk.index.view()?, first, last, |key, row| {
        let NsId(app) = Key::ns_in(key)?;
        refunds.push((PublicKey(app), Refund::read(row)?));
        Ok(go_on_if(refunds.len() < REFUNDS_PER_READ))
    })?;
    Ok(refunds)
}
