//! The entries of a catalog.

use crate::Client;
use futures::{Stream, TryStreamExt, stream};
use keelway_format::{Action, Change, Entry, Era, NsId, PublicKey, Seq, Time};
use keelway_protocol::{Read, ReadError};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::collections::{HashMap, HashSet};

/// An entry whose payload is a JSON object with a namespace's ID as `ns`.
#[derive(Clone, Debug, Serialize)]
pub struct Listing {
    pub ns: NsId,
    /// The ID, if the entry has no name that is text.
    pub name: String,
    pub seq: Seq,
    /// No owner of the catalog signed it, so it does not put its namespace into the app.
    #[serde(rename = "foreign")]
    pub is_foreign: bool,
    #[serde(skip)]
    pub(crate) signer: PublicKey,
    #[serde(skip)]
    pub(crate) time: Time,
    /// Its namespace has left the app, and gets only bans and new owners.
    #[serde(skip)]
    pub(super) is_trimmed: bool,
    /// The earlier entries that listed the same namespace. Only an owner's word on that counts.
    #[serde(skip)]
    pub(super) replaces: Vec<Seq>,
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

impl Listing {
    /// It takes whatever a JavaScript reader takes, so that no namespace can be read in an app and miss its bans.
    pub(super) fn of(entry: &Entry, owners: &[PublicKey]) -> Option<Self> {
        let json = String::from_utf8_lossy(entry.write.payload()?);
        let fields: HashMap<bytes::Bytes, &RawValue> = serde_json::from_str(&json).ok()?;
        let text = |name: &str| serde_json::from_str::<String>(fields.get(name.as_bytes())?.get()).ok();
        let ns: NsId = text("ns")?.parse().ok()?;
        let (name, (signer, _)) =
            (text("name").unwrap_or_else(|| ns.to_string()), entry.write.signatures().next()?);
        let is_foreign = !owners.contains(&signer);
        let replaces = fields.get(b"replaces".as_slice()).filter(|_| !is_foreign);
        let replaces = replaces.and_then(|seqs| serde_json::from_str(seqs.get()).ok()).unwrap_or_default();
        Some(Self {
            ns,
            name,
            seq: entry.seq,
            is_foreign,
            signer,
            time: entry.time,
            is_trimmed: false,
            replaces,
        })
    }

    pub(super) fn payload(ns: NsId, name: &str, replaces: &[Seq]) -> String {
        let rest = match replaces {
            [] => String::new(),
            _ => format!(r#","replaces":{}"#, serde_json::Value::from(replaces)),
        };
        format!(r#"{{"ns":"{ns}","name":{}{rest}}}"#, serde_json::Value::from(name))
    }
}

/// A catalog's owners as of the last entry that was taken. Only their listings count.
#[derive(Debug, Default)]
pub(crate) struct CatalogOwners {
    now: Vec<PublicKey>,
    pub ever: HashSet<PublicKey>,
}

impl CatalogOwners {
    /// As of entry `seq`, from the catalog's policy entries.
    pub fn at(seq: Seq, policy: &[Entry]) -> Self {
        let mut owners = Self::default();
        policy.iter().take_while(|entry| entry.seq <= seq).for_each(|entry| owners.follow(entry));
        owners
    }

    pub fn includes(&self, key: &PublicKey) -> bool {
        self.now.contains(key)
    }

    /// Takes the catalog's next entry.
    pub fn take(&mut self, entry: &Entry) -> Option<Listing> {
        self.follow(entry);
        Listing::of(entry, &self.now)
    }

    fn follow(&mut self, entry: &Entry) {
        let owners = match (&entry.write.body.action, entry.write.body.action.changes()) {
            (Action::Create(first), _) => &first.owners,
            (_, [Change::SetOwners(new) | Change::Recover(new)]) => new,
            _ => return,
        };
        self.now.clone_from(&owners.keys);
        self.ever.extend(&owners.keys);
    }
}

impl Client {
    /// Reads the catalog `read.ns`. Returns the number of the last entry before the read's start, and each namespace's
    /// first listing that counts. The foreign ones come once the present head is reached, unless an owner has listed
    /// them too. `on_other` gets the number of each data entry that lists nothing.
    pub async fn listings(
        &self,
        read: Read,
        on_other: fn(Seq),
    ) -> Result<(Seq, impl Stream<Item = Result<Listing, ReadError>> + use<>), ReadError> {
        let mut reader = self.read(read.clone()).await?;
        let (start, size) = (reader.cursor().seq, reader.head().item.size);
        let policy =
            if start > 0 { self.brief_policy(read.ns, read.access).await?.entries } else { Vec::new() };
        let (mut owners, mut counted) = (CatalogOwners::at(start, &policy), HashSet::new());
        let (mut foreign, mut held) = (HashSet::new(), Vec::new());
        let take = move |entry: Entry| {
            let mut due = Vec::new();
            match owners.take(&entry) {
                Some(one) if one.is_foreign => held.extend(foreign.insert(one.ns).then_some(one)),
                Some(one) => due.extend(counted.insert(one.ns).then_some(one)),
                None if entry.write.payload().is_some() => on_other(entry.seq),
                None => {}
            }
            if entry.seq >= size {
                due.extend(held.drain(..).filter(|one| !counted.contains(&one.ns)));
            }
            stream::iter(due.into_iter().map(Ok))
        };
        Ok((start, reader.map_ok(take).try_flatten()))
    }
}
