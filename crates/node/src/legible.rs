//! Sends a client only what its [version](keelway_format::version) can decode.

use keelway_format::version::{LATEST, UNNAMED, Version};
use keelway_format::wire::Reply;
use keelway_format::{Decline, NotYet, Page, encode_into};
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

/// What one connection's client can read.
pub struct Literacy {
    version: AtomicU8,
}

/// What a client that is too old for a live page gets in its place, which is made once for them all, with the
/// first version that needs none.
#[derive(Default)]
pub struct StandIn(OnceLock<Option<(Version, Arc<Page>)>>);

impl Default for Literacy {
    fn default() -> Self {
        Self { version: UNNAMED.into() }
    }
}

impl Literacy {
    pub fn set(&self, version: Version) {
        self.version.store(version, Relaxed);
    }

    /// An empty page at the same head, if the client cannot read this one. It then asks for the entries, and is told why
    /// it cannot have them.
    pub fn stand_in<'a>(&self, page: &Page, made: &'a StandIn) -> Option<&'a Arc<Page>> {
        let make = || {
            let needed = (UNNAMED..=LATEST).find(|version| page.is_legible_to(*version))?;
            let (_, left) = (needed > UNNAMED).then(|| page.open().ok())??;
            let empty = Page { left, runs: Vec::new(), right: page.right.clone(), head: page.head.clone() };
            Some((needed, Arc::new(empty)))
        };
        let version = self.version.load(Relaxed);
        let (needed, empty) = (version < LATEST).then(|| made.0.get_or_init(make).as_ref())??;
        (version < *needed).then_some(empty)
    }

    /// Encodes any reply but a live page.
    pub fn encode_into(&self, reply: &Reply, message: &mut Vec<u8>) {
        let version = self.version.load(Relaxed);
        let (tag, why) = match reply {
            Reply::Declined { tag, why } => (*tag, *why),
            Reply::Page { tag, page } if !page.is_legible_to(version) => {
                (*tag, Decline::NotYet(NotYet::Outdated))
            }
            Reply::Policy { tag, page } if !page.is_legible_to(version) => {
                (*tag, Decline::NotYet(NotYet::Outdated))
            }
            _ => return encode_into(reply, message),
        };
        encode_into(&Reply::Declined { tag, why: why.worded_for(version) }, message);
    }

    /// The answer to a `request` that this release cannot decode, if it is a later client's write. Its kind needs a
    /// version that the network cannot have while this node runs.
    pub fn last_word(&self, request: &[u8]) -> Option<Reply> {
        const WRITE: u8 = 0;
        let ([WRITE], rest) = request.split_first_chunk()? else { return None };
        let (tag, why) = (u64::from_le_bytes(*rest.first_chunk()?), Decline::NotYet(NotYet::NetworkOutdated));
        (self.version.load(Relaxed) > LATEST).then_some(Reply::Declined { tag, why })
    }
}
