//! Which history the numbers in a draft belong to. A recovery gives numbers again, so a bare one does not say.

use crate::api::Draft;
use keelway_format::{Author, Body, Era, Hash, Time, WriteId};
use std::collections::BTreeMap;

/// The eras of at least this many of the latest calls are remembered, and of at most twice that.
const CALLS: usize = 65_536;

/// The era whose entries a trim, a deletion, a fall of grants or an expected number means.
///
/// Unless it is given, a call that repeats an earlier one under its ID means the same era as that did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Numbering {
    /// That in which the client has [given](crate::Shown) that number, or else era 0. For a deletion, it is that in
    /// which the client has read the namespace, or else last seen it. If it has never seen it, a deletion or a number at
    /// the log's end is for the present era.
    #[default]
    LastSeen,
    /// The same, but no later than the first era in which the client saw the log reach that number. It is for a client
    /// whose callers do not know of each other, where one may have seen a recovery that another has missed.
    FirstSeen,
    Era(Era),
}

impl From<Option<Era>> for Numbering {
    fn from(era: Option<Era>) -> Self {
        era.map_or(Self::LastSeen, Self::Era)
    }
}

impl Draft {
    /// What this draft shares with its repeats under `id`, which is a name or an ID as it was printed.
    pub fn call(&self, id: &str) -> Hash {
        let body = Body::new(self.ns, WriteId::from_text(id, Time(0)), self.action.clone());
        Body { expect_seq: self.expect_seq, ..body }.digest(Author::Key(self.key.public()))
    }
}

/// The era that each [`Draft::call`] was signed for.
#[derive(Default)]
pub(crate) struct SignedEras {
    recent: BTreeMap<Hash, Era>,
    older: BTreeMap<Hash, Era>,
}

impl SignedEras {
    pub fn of(&self, draft: &Draft) -> Option<Era> {
        let call = draft.call(draft.id.as_ref()?);
        self.recent.get(&call).or_else(|| self.older.get(&call)).copied()
    }

    pub fn keep(&mut self, call: Hash, era: Era) {
        if self.recent.len() >= CALLS {
            self.older = std::mem::take(&mut self.recent);
        }
        self.recent.insert(call, era);
    }
}
