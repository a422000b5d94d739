//! The entries of a catalog.

use keelway_format::{Entry, Era, NsId, PublicKey, Seq, Time};
use serde::{Deserialize, Serialize};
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
    pub(crate) signer: PublicKey,
    #[serde(skip)]
    pub(crate) time: Time,
    /// Its namespace has left the app, and gets only bans.
    #[serde(skip)]
    pub(super) is_trimmed: bool,
}

/// What the maker of a listing can keep, so that its bans reach the namespace after the catalog is trimmed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    pub(super) ns: NsId,
    pub(super) name: String,
    pub(super) seq: Seq,
    pub(super) era: Era,
    pub(super) signer: PublicKey,
}

impl From<Listed> for Listing {
    /// With no time stamp, its signer speaks only with the rank that it has now.
    fn from(Listed { ns, name, seq, signer, .. }: Listed) -> Self {
        Self { ns, name, seq, signer, time: Time(u64::MAX), is_trimmed: true }
    }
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
        Some(Self { ns, name, seq: entry.seq, signer, time: entry.time, is_trimmed: false })
    }

    pub(super) fn payload(ns: NsId, name: &str) -> String {
        format!(r#"{{"ns":"{ns}","name":{}}}"#, serde_json::Value::from(name))
    }
}
