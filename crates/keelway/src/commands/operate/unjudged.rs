//! What a plan says of the lost changes that are well signed, and that no resumption repeats unasked.

use crate::print::Out;
use anyhow::Result;
use keelway_format::{PublicKey, Write};
use serde_json::{Value, json};

fn signers(write: &Write) -> impl Iterator<Item = PublicKey> {
    write.signatures().map(|(key, _)| key)
}

pub fn describe(writes: &[Write]) -> Value {
    let describe = |write: &Write| {
        let (action, signers) = (&write.body.action, Vec::from_iter(signers(write)));
        json!({"ns": write.body.ns, "kind": action.kind(), "keys": action.keys(), "signers": signers})
    };
    writes.iter().map(describe).collect()
}

/// Each needs its owners' decision, so none is left out.
pub fn show(writes: &[Write], out: &mut Out) -> Result<()> {
    for write in writes {
        let signers = Vec::from_iter(signers(write).map(|key| key.printed().to_string())).join(", ");
        let (ns, action) = (write.body.ns, &write.body.action);
        out.text(format_args!("Not repeated in {ns}: {action}, signed by {signers}"))?;
    }
    if !writes.is_empty() {
        out.text(format_args!(
            "No backup shows that those changes counted. Unless one is among the entries that are held back, `keelway ns \
             resume` asks the owners about it. Repeat those of the roster yourself"
        ))?;
    }
    Ok(())
}
