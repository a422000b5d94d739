//! Work that can run on other threads: signing writes and opening pages.

use crate::read::weight;
use keelway_format::wire::Tag;
use keelway_format::{Body, Entry, Hash, Page, ProofError, SecretKey, Write};
use std::{sync::Arc, time::Duration};

/// About what one core takes for a signature, for a byte that is signed, and for a byte of a page's weight.
const SIGNATURE_NS: usize = 20_000;
const SIGNED_BYTE_NS: usize = 1;
const PAGE_BYTE_NS: usize = 2;

#[derive(Debug)]
pub struct Job(pub(crate) Work);

#[derive(Debug)]
pub(crate) enum Work {
    Sign(Vec<(Tag, Arc<SecretKey>, Body)>),
    Open { ticket: u64, page: Arc<Page> },
}

#[derive(Debug)]
pub struct Done(pub(crate) Finished);

#[derive(Debug)]
pub(crate) enum Finished {
    Signed(Vec<(Tag, Write, Hash)>),
    Opened { ticket: u64, opened: Result<Opened, ProofError> },
}

/// A page whose entries are under its certificate's root.
#[derive(Clone, Debug)]
pub(crate) struct Opened {
    pub page: Arc<Page>,
    pub entries: Vec<Entry>,
    /// The page cut to nothing at its end. It still proves the tree there, which is its `left`.
    pub end: Arc<Page>,
}

impl Opened {
    pub fn new(page: Arc<Page>) -> Result<Self, ProofError> {
        let (entries, left) = page.open()?;
        let end = Page { left, runs: Vec::new(), right: page.right.clone(), head: page.head.clone() };
        Ok(Self { page, entries, end: Arc::new(end) })
    }
}

impl Job {
    /// About how long it takes, by which a driver tells whether another thread is worth waking.
    pub fn cost(&self) -> Duration {
        let signing = |body: &Body| SIGNATURE_NS + SIGNED_BYTE_NS * body.action.payload_bytes();
        Duration::from_nanos(match &self.0 {
            Work::Sign(bodies) => bodies.iter().map(|(.., body)| signing(body)).sum(),
            Work::Open { page, .. } => PAGE_BYTE_NS * weight(page),
        } as u64)
    }

    pub fn run(self) -> Done {
        let sign = |(tag, key, body): (Tag, Arc<SecretKey>, Body)| {
            let (write, hash) = body.sign_and_hash(&key);
            (tag, write, hash)
        };
        Done(match self.0 {
            Work::Sign(bodies) => Finished::Signed(bodies.into_iter().map(sign).collect()),
            Work::Open { ticket, page } => Finished::Opened { ticket, opened: Opened::new(page) },
        })
    }
}
