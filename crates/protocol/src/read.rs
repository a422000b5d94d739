//! What a reader asks for and gets.

use crate::cursor::Cursor;
use crate::eras::Recovery;
use crate::lineage::Lineage;
use crate::outcome::Doubt;
use keelway_format::{Entry, Era, Frontier, NotYet, NsId, Page, Run, SecretKey, Seq, Time, Token, limits};
use keelway_log::{
    TrailError,
    audit::{Evidence, Fork},
};
use std::{sync::Arc, time::Duration};

/// How a reader shows its right to read.
#[derive(Clone, Debug, Default)]
pub enum Access {
    #[default]
    Public,
    /// The client signs short-lived tokens with it, for as long as the read lasts.
    Key(Arc<SecretKey>),
    Token(Token),
}

impl From<&SecretKey> for Access {
    fn from(key: &SecretKey) -> Self {
        Self::Key(Arc::new(key.clone()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "a start is `Copy`")]
pub enum Start {
    At(Seq),
    /// The first entry that has not been trimmed. Which one that is, is a node's word.
    Earliest,
    /// The last entry that exists when the read starts, or the next if that one has been trimmed.
    Last,
    /// The entry after that.
    Next,
    /// The entry after a cursor's, whatever the read's [time](Read::since). It is an error if the log is shorter than
    /// the cursor, or differs.
    After(Cursor),
    /// The last data entry that is kept when the read starts, or the next entry if there is none.
    LastData,
}

#[derive(Clone, Debug)]
pub struct Read {
    pub ns: NsId,
    pub access: Access,
    pub from: Start,
    /// The last entry wanted.
    pub to: Option<Seq>,
    /// Whether to go on past the entries that exist when the read starts.
    pub follow: bool,
    /// Whether to wait, without a time limit, for the namespace to be created.
    pub wait: bool,
    /// How long one page may take. A follow that has started never times out.
    pub timeout: Option<Duration>,
    /// Reads with the same number have one consumer, which takes entries from whichever has some. Past the
    /// client's budget they fetch one page between them, where other reads fetch one each.
    pub group: Option<u32>,
    /// Whether a follow ends as busy when the node has no room for it, or when a follow that does not give way needs
    /// its room. Its consumer then reads without following.
    pub gives_way: bool,
    /// Entries that are stamped before this are passed over. A read from the start searches for the first other one,
    /// among those that are kept. It is part of the start, so a cursor replaces it. One that is saved before
    /// that time [keeps it](Cursor::waits_for).
    pub since: Option<Time>,
    /// Has a follow give only the newest data entry, at most this often. From the start, it begins with the last data.
    pub latest: Option<Duration>,
}

impl Read {
    /// The [`Read::group`] for reads that share the budget but have consumers of their own. A slow one does not
    /// narrow the others' window.
    pub const UNRELATED: u32 = 0;

    /// A read that is more entries than this behind has a backlog, and takes turns with the other such reads of its group.
    pub const BACKLOG: Seq = 256;

    /// No log reaches this entry. It is the largest number that JavaScript holds exactly.
    pub(crate) const NOTHING_YET: Seq = (1 << 53) - 1;

    /// All entries that exist now, of a public namespace.
    pub fn new(ns: NsId) -> Self {
        let (access, from) = (Access::Public, Start::At(1));
        Self {
            ns,
            access,
            from,
            to: None,
            follow: false,
            wait: false,
            timeout: None,
            group: None,
            gives_way: false,
            since: None,
            latest: None,
        }
    }

    #[must_use]
    pub fn key(self, key: &SecretKey) -> Self {
        Self { access: key.into(), ..self }
    }

    #[must_use]
    pub fn token(self, token: Token) -> Self {
        Self { access: Access::Token(token), ..self }
    }

    #[must_use]
    pub fn from(self, seq: Seq) -> Self {
        self.start(Start::At(seq))
    }

    #[must_use]
    pub fn start(self, from: Start) -> Self {
        Self { from, ..self }
    }

    #[must_use]
    pub fn to(self, seq: Seq) -> Self {
        Self { to: Some(seq), ..self }
    }

    #[must_use]
    pub fn follow(self) -> Self {
        Self { follow: true, ..self }
    }

    #[must_use]
    pub fn since(self, time: Time) -> Self {
        Self { since: Some(time), ..self }
    }

    /// Follows only the newest data entry, at most this often.
    #[must_use]
    pub fn latest(self, every: Duration) -> Self {
        Self { latest: Some(every), follow: true, ..self }
    }

    #[must_use]
    pub fn wait(self) -> Self {
        Self { wait: true, ..self }
    }

    #[must_use]
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..self }
    }
}

/// Consecutive verified entries, at least one.
#[derive(Clone, Debug)]
pub struct Batch {
    pub entries: Vec<Entry>,
    /// The page that proves them. It holds all of the last one's atomic batch. In a follow it may hold more entries, on
    /// either side.
    pub page: Arc<Page>,
    /// That of the log up to the last of them.
    pub lineage: Lineage,
}

impl Batch {
    /// What this batch counts against its read's `read_ahead_bytes`.
    pub fn weight(&self) -> usize {
        weight(&self.page)
    }
}

/// About the memory that a page takes once it is opened.
pub(crate) fn weight(page: &Page) -> usize {
    weight_of(counted_bytes(page))
}

/// The bytes of a page's writes. Once it is opened, each entry of an atomic batch takes as much as a small write.
pub(crate) fn counted_bytes(page: &Page) -> usize {
    const SMALL_WRITE_BYTES: usize = 150;
    page.payload_bytes().max(SMALL_WRITE_BYTES * page.entries().min(limits::PAGE_ENTRIES) as usize)
}

/// The same, for a page whose writes take this many bytes.
pub(crate) const fn weight_of(payload_bytes: usize) -> usize {
    const PROOF_BYTES: usize = 2048;
    2 * payload_bytes + PROOF_BYTES
}

/// The tree after entry `seq`, which is in the page or just before it. `entries` are the page's.
pub(crate) fn tree_after(page: &Page, entries: &[Entry], seq: Seq) -> Frontier {
    let mut tree = page.left.clone();
    entries.iter().take_while(|entry| entry.seq <= seq).for_each(|entry| tree.push(entry.leaf()));
    tree
}

/// The entries of an opened page that come after the tree `left`.
pub(crate) fn rest_of(page: &Page, left: Frontier) -> Page {
    let mut passed = left.size() - page.left.size();
    let rest = |run: &Run| {
        let skipped = passed.min(run.count.into());
        passed -= skipped;
        (skipped < run.count.into()).then(|| run.skip(skipped).expect("the page was opened"))
    };
    Page {
        runs: page.runs.iter().filter_map(rest).collect(),
        left,
        right: page.right.clone(),
        head: page.head.clone(),
    }
}

/// Why a read ended early. `NotReader`, `TokenExpired`, `Trimmed`, `Deleted`, `Frozen` and `Outdated` are a node's word.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("there is no such namespace: create it, or ask to wait for it")]
    NotFound,
    #[error("the namespace is private: read it with a key that its owner has granted")]
    NotReader,
    /// Only a reader of an app gets this.
    #[error(
        "no owner of the catalog listed the namespace: if it is the app's, rotate it to the catalog's owner, who then \
         runs its `ns create --app`. If not, trim its listing and seek to its end"
    )]
    Foreign,
    #[error("the token has expired or lasts over an hour: get a new one")]
    TokenExpired,
    #[error("entries below {floor} were trimmed: read from {floor}, or from the earliest")]
    Trimmed { floor: Seq },
    #[error("the namespace was deleted at {at}")]
    Deleted { at: Seq },
    #[error("{0}: try again")]
    Timeout(Doubt),
    #[error("the committee certified two different histories of the namespace: keep the evidence")]
    Fork(Box<Fork>),
    #[error("{}", NotYet::Frozen { era: *era })]
    Frozen { era: Era },
    /// Only a resumption gets this. It has left the namespace shut.
    #[error(
        "the recovery of era {era} lost changes that only the owners can weigh: {}. The namespace admits only them until \
         they make each again, or overrule it, and then resume again. To overrule a close, set `close_at`, even to none, \
         or close the namespace if that is refused. For a revocation grant the keys, for a setting or owners set them, \
         and for a deletion write one entry",
        Vec::from_iter(lost.iter().map(ToString::to_string)).join("; ")
    )]
    Undecided { era: Era, lost: Vec<keelway_format::Change> },
    /// With a `recovery`, a decree explains it.
    #[error("{}", divergence(*at, recovery.as_deref()))]
    Diverged { at: Seq, recovery: Option<Box<Recovery>> },
    #[error("the log ends at entry {size}, but entry {seen} was seen before, and no decree explains that")]
    Behind { size: Seq, seen: Seq },
    #[error("the committee certified a policy that breaks the rules: {0}")]
    BadPolicy(TrailError),
    #[error("the client was shut down")]
    Stopped,
    #[error("{}", NotYet::Outdated)]
    Outdated,
    /// Only a worker gets this. It has rejected that entry, or the notice after it, on every try.
    #[error("the place has not moved past entry {seq}: {error}")]
    Held { seq: Seq, error: String },
}

fn divergence(at: Seq, recovery: Option<&Recovery>) -> String {
    match recovery {
        None => format!("entries 1 to {at} are not the ones that the cursor was saved after"),
        Some(Recovery { decree, kept, cursor }) if at == *kept => format!(
            "the stewards recovered the namespace in era {}, and any entries after {at} that were seen before may be \
             lost: undo them, and go on from the cursor {cursor}",
            decree.era
        ),
        Some(Recovery { decree, kept, cursor }) => format!(
            "the stewards recovered the namespace in era {}, and of the {at} entries that were seen before, only \
             the first {kept} are known to remain: undo the others, and go on from the cursor {cursor}",
            decree.era
        ),
    }
}

impl ReadError {
    /// A word for the cause, which stays the same in later releases.
    pub fn code(&self) -> &'static str {
        match self {
            Self::NotFound => "no_namespace",
            Self::NotReader | Self::Foreign => "not_reader",
            Self::Held { .. } => "held",
            Self::TokenExpired => "token_expired",
            Self::Trimmed { .. } => "trimmed",
            Self::Deleted { .. } => "deleted",
            Self::Timeout(doubt) => doubt.code(),
            Self::Stopped => Doubt::Stopped.code(),
            Self::Outdated => "outdated",
            Self::Frozen { .. } | Self::Undecided { .. } => "frozen",
            Self::Diverged { recovery: Some(_), .. } => "diverged",
            Self::Fork(_) | Self::Diverged { .. } | Self::Behind { .. } | Self::BadPolicy(_) => {
                "broken_promise"
            }
        }
    }

    /// Both pages have been opened before.
    pub(crate) fn fork(ours: &Page, theirs: &Page) -> Self {
        keelway_marks::mark("protocol.fork");
        let evidence = |page| Evidence::page(page).expect("the page was verified");
        Self::Fork(Box::new(Fork(evidence(ours), evidence(theirs))))
    }
}
