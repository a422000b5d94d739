//! What trims have freed, by the creators of their namespaces.
//!
//! The cleaner notes a refund in the step that frees the space. The caller takes it in an update, beside its own
//! count. So no stop loses one or counts it twice.

use crate::rows::{self, Key, Kind, Shelf, Step, go_on_if};
use crate::{Disk, Result};
use keelway_format::{Entry, NsId, PublicKey, Seq, decode};

/// About what an entry's ID takes, which stays for ever.
pub const ID_BYTES: u64 = 48;
const REFUNDS_PER_READ: usize = 4096;

/// `bytes` of the namespace on `shelf` are free, and `entries` more are trimmed. The bytes can come in a later step.
pub(crate) fn note(step: &mut Step, shelf: Shelf, bytes: u64, entries: Seq) -> Result<()> {
    let change = bytes.cast_signed().saturating_sub_unsigned(entries.saturating_mul(ID_BYTES));
    let first: Option<Entry> = step.get(Key::shelf(shelf, Kind::Policy).number(1))?;
    first.and_then(|first| first.write.signatures().next()).map_or(Ok(()), |(app, _)| add(step, app, change))
}

pub(crate) fn add(step: &mut Step, app: PublicKey, change: i64) -> Result<()> {
    if change != 0 {
        match step.get::<i64>(Key::refund(app))?.unwrap_or(0).saturating_add(change) {
            0 => step.delete(Key::refund(app)),
            bytes => step.put(Key::refund(app), &bytes),
        }
    }
    Ok(())
}

/// Some of the refunds that no [`crate::Removal::Refund`] has taken. A small one can be negative.
pub fn refunds(disk: &Disk) -> Result<Vec<(PublicKey, i64)>> {
    let (mut refunds, [first, last]) =
        (Vec::new(), [0, u8::MAX].map(|byte| Key::refund(PublicKey([byte; 32]))));
    rows::scan(&*disk.index.view()?, first, last, |key, row| {
        let NsId(app) = Key::ns_in(key)?;
        refunds.push((PublicKey(app), decode(row)?));
        Ok(go_on_if(refunds.len() < REFUNDS_PER_READ))
    })?;
    Ok(refunds)
}
