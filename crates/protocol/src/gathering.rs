//! How an ordered writer comes to send many writes as one batch.
//!
//! A writer with a backlog asks whether its namespace takes batches, by a write that cannot land. From then on it
//! gathers what is appended while earlier writes are open, for a millisecond at most.
//!
//! A batch may be turned away where single writes would not be, and a copy of it could still land. So its first
//! payload goes again alone, **under the batch's ID**, and the committee saves at most one of the two. The write
//! behind a batch waits for that very signing. If the lone payload is saved, all the old bytes are therefore dead,
//! and the rest is signed afresh.
//!
//! The signing's nonce [marks](keelway_format::Body::is_gathered) the batch, so consumers take its entries singly.

use crate::api::{Event, Id};
use crate::calls::NEVER;
use crate::link::Link;
use crate::outcome::{Outcome, Written};
use crate::writer::unsent_successors_outcome;
use bytes::Bytes;
use keelway_format::wire::Tag;
use keelway_format::{Action, NotYet, NsId, Payload, Time, WriteId, limits};
use std::{collections::BTreeMap, fmt, time::Duration};

/// A writer with open writes ends a batch that is not full at most this often.
const LINGER: Duration = Duration::from_millis(1);
/// A thin link carries this in a second or two, and a larger batch saves nothing more.
const GATHERED_BYTES: usize = 128 << 10;
/// How long a namespace that takes no batches is left before it is asked again.
const ASK_EVERY: Duration = Duration::from_secs(10);
const MOST_NAMESPACES: usize = 1024;

/// The ID of a write that was gathered. As text it is its batch's, a `+` and its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatheredId {
    pub batch: WriteId,
    pub place: u32,
}

impl GatheredId {
    pub fn from_text(text: &str) -> Option<Self> {
        let (batch, place) = text.strip_prefix("auto-").and(text.split_once('+'))?;
        let is_plain = place.len() <= 4 && !place.starts_with('+');
        let (batch, place) = (WriteId::from_text(batch, Time(0)), place.parse().ok()?);
        (is_plain && matches!(batch, WriteId::Auto { .. }) && place < limits::BATCH_ENTRIES)
            .then_some(Self { batch, place })
    }

    /// The ID under which a retry saves it alone, once its batch cannot land. That of the first is the batch's own.
    pub fn alone(self) -> WriteId {
        match self.batch {
            WriteId::Auto { deadline, nonce } => {
                WriteId::Auto { deadline, nonce: nonce ^ u64::from(self.place) << 48 }
            }
            named => named,
        }
    }
}

impl fmt::Display for GatheredId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}+{}", self.batch, self.place)
    }
}

/// Who waits for one write's outcome.
pub(crate) enum Callers {
    One(Id),
    /// One for each payload of a gathered batch.
    Gathered(Vec<Id>, Rival),
    /// Nobody does. The write asks whether this namespace takes batches.
    Asking(NsId),
    /// The batch with this tag does, whose rival the write is.
    Batch(Tag),
}

/// A gathered batch's first payload, as a write of its own under the same ID.
pub(crate) enum Rival {
    Unsent,
    /// It is open under this tag. A late answer about the batch is therefore never taken for its own.
    Sent(Tag),
    /// It was refused, so the batch is saved, or will be refused too.
    Lost,
}

impl Callers {
    pub fn any(&self, is_wanted: impl Fn(&Id) -> bool) -> bool {
        match self {
            Self::One(id) => is_wanted(id),
            Self::Gathered(ids, _) => ids.iter().any(is_wanted),
            Self::Asking(_) | Self::Batch(_) => false,
        }
    }

    /// Gives each caller what it would have had of a write of its own.
    pub fn tell(self, link: &mut Link, mut written: Written) {
        let ids = match self {
            Self::One(id) => return link.emit(Event::Written(id, written)),
            Self::Gathered(ids, _) => ids,
            Self::Asking(_) | Self::Batch(_) => return,
        };
        let batch = written.id();
        for (place, id) in (0..).zip(&ids) {
            written.gathered = batch.map(|batch| GatheredId { batch, place });
            written.outcome = match written.outcome {
                first if place == 0 => first,
                Outcome::Saved(seq) => Outcome::Saved(seq + 1),
                failed => unsent_successors_outcome(failed),
            };
            link.emit(Event::Written(*id, written.clone()));
        }
    }
}

/// What one writer has taken and not yet drafted.
#[derive(Default)]
pub(crate) struct Gathered {
    pub ids: Vec<Id>,
    pub payloads: Vec<Bytes>,
    bytes: usize,
    /// When the first was appended, by [`Link::lived`], and when to give it up.
    pub called_at: Duration,
    pub give_up: Duration,
    /// When it is drafted, unless it fills or the open writes end sooner.
    pub due_at: Duration,
}

impl Gathered {
    /// The payload of an action that may be gathered, or else the action.
    pub fn payload_of(action: Action) -> Result<Bytes, Action> {
        match action {
            Action::Data { payload: Payload::Bytes(bytes), invitation: None }
                if bytes.len() <= GATHERED_BYTES / 2 =>
            {
                Ok(bytes)
            }
            other => Err(other),
        }
    }

    /// Returns whether it is full.
    pub fn push(&mut self, link: &Link, id: Id, payload: Bytes, timeout: Duration) -> bool {
        if self.ids.is_empty() {
            (self.called_at, self.give_up) = (link.lived(), link.after(timeout));
        }
        self.bytes += payload.len();
        self.ids.push(id);
        self.payloads.push(payload);
        self.ids.len() == limits::BATCH_ENTRIES as usize || self.bytes >= GATHERED_BYTES
    }

    pub fn take(&mut self, link: &Link) -> Self {
        std::mem::replace(self, Self { due_at: link.after(LINGER), ..Self::default() })
    }
}

/// Which namespaces take batches, on a node's word. A wrong one costs time, no more.
#[derive(Default)]
pub(crate) struct Allowed(BTreeMap<NsId, Word>);

enum Word {
    Yes,
    AskAt(Duration),
}

impl Allowed {
    pub fn has(&self, ns: NsId) -> bool {
        matches!(self.0.get(&ns), Some(Word::Yes))
    }

    /// Whether to ask now. If so, the question counts as open.
    pub fn asks(&mut self, link: &Link, ns: NsId) -> bool {
        let is_due =
            self.0.get(&ns).is_none_or(|word| matches!(word, Word::AskAt(at) if *at <= link.now.elapsed));
        if is_due {
            self.note(ns, Word::AskAt(NEVER));
        }
        is_due
    }

    pub fn hear(&mut self, link: &Link, ns: NsId, answer: Outcome) {
        match answer {
            Outcome::NotYet(NotYet::SeqAhead { last: limits::ASKS_FOR_BATCHES }) => self.note(ns, Word::Yes),
            _ => self.withdraw(link, ns),
        }
    }

    pub fn withdraw(&mut self, link: &Link, ns: NsId) {
        self.note(ns, Word::AskAt(link.after(ASK_EVERY)));
    }

    fn note(&mut self, ns: NsId, word: Word) {
        if self.0.len() >= MOST_NAMESPACES && !self.0.contains_key(&ns) {
            self.0.pop_first();
        }
        self.0.insert(ns, word);
    }
}

/// Whether a batch's payloads might be saved one by one, or some of them.
pub(crate) fn is_only_for_batches(why: NotYet) -> bool {
    matches!(
        why,
        NotYet::NoBatches
            | NotYet::NetworkOutdated
            | NotYet::OverQuota
            | NotYet::OverBurst { .. }
            | NotYet::OverSize { .. }
            | NotYet::OverRate { .. }
    )
}
