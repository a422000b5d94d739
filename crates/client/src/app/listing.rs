//! The entries of a catalog.

use keelway_format::{Entry, NsId, PublicKey, Seq, Time};
use serde::Serialize;
use serde_json::value::RawValue;
use std::collections::HashMap;

/// An entry whose payload is a JSON object with a namespace's ID as `ns`.
#[derive(Clone, Debug, Serialize)]
pub struct Listing {
    pub ns: NsId,
    /// The ID, if the entry has no name that is text.
    pub name: String,
    pub seq: Seq,
    #[serde(skip)]
    pub(super) signer: PublicKey,
    #[serde(skip)]
    pub(super) time: Time,
}

impl Listing {
    /// It takes whatever a JavaScript reader takes, so that no namespace can be read in an app and miss its bans.
    pub fn of(entry: &Entry) -> Option<Self> {
        let json = String::from_utf8_lossy(entry.write.payload()?);
        let fields: HashMap<bytes::Bytes, &RawValue> = serde_json::from_str(&json).ok()?;
        let text = |name: &str| serde_json::from_str::<String>(fields.get(name.as_bytes())?.get()).ok();
        let ns: NsId = text("ns")?.parse().ok()?;
        let (name, (signer, _)) =
            (text("name").unwrap_or_else(|| ns.to_string()), entry.write.signatures().next()?);
        Some(Self { ns, name, seq: entry.seq, signer, time: entry.time })
    }

    pub(super) fn payload(ns: NsId, name: &str) -> String {
        format!(r#"{{"ns":"{ns}","name":{}}}"#, serde_json::Value::from(name))
    }
}
