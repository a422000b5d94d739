//! An HTTP caller's read, as pieces of JSON that are charged to its account.

use super::Api;
use super::local::{Local, compute_page};
use crate::budget::Account;
use bytes::Bytes;
use keelway_format::{Entry, Era, Seq, json::EntryJson};
use keelway_protocol::{
    Answer, Command, Doubt, Event, Question, Read, ReadError, Start, resumption, written_in,
};
use std::io::Write;
use std::sync::Arc;

/// Entries of up to this size in all are turned into JSON in place.
const SMALL_BYTES: usize = 32 << 10;

#[derive(Clone, Copy)]
pub enum Form {
    /// The items of a JSON list.
    List,
    /// Server-sent events.
    Events,
}

/// An entry's number, and the era in which it was written: `7`, or `7@1` after a recovery.
pub struct EventId(pub Seq, pub Era);

impl EventId {
    pub fn parse(text: &str) -> Option<Self> {
        let (seq, era) = text.split_once('@').unwrap_or((text, "0"));
        Some(Self(seq.parse().ok()?, era.parse().ok()?))
    }
}

impl std::fmt::Display for EventId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self(seq, 0) => write!(f, "{seq}"),
            Self(seq, era) => write!(f, "{seq}@{era}"),
        }
    }
}

/// A read that has its first head.
pub struct Feed {
    local: Local,
    pub account: Arc<Account>,
    form: Form,
    /// The entry at which the read starts, or 0 until that is known.
    pub first: Seq,
    /// The eras in which the entry before `first`, and the one before `next`, were written.
    first_era: Era,
    pub era: Era,
    /// Whether the namespace had been recovered when the read started.
    pub is_recovered: bool,
    /// Whether the read starts past the log's end, and has had no entry yet.
    is_ahead: bool,
    /// The entry after those that are encoded, and how many more may be.
    pub next: Seq,
    left: u64,
    pub last_seq: Seq,
    /// The size of the pages that those came in.
    pub page_bytes: usize,
    ready: Option<Bytes>,
    end: Option<Result<(), ReadError>>,
}

impl Feed {
    /// It gives at most `limit` entries.
    pub async fn open(
        api: &Api,
        account: Arc<Account>,
        read: Read,
        form: Form,
        limit: u64,
    ) -> Result<Self, ReadError> {
        let local = Local::start_for(account.clone(), api, Command::Read(read.clone()));
        let (first, first_era, era, next, last_seq, page_bytes, ready, end) = Default::default();
        let mut feed = Self {
            local,
            account,
            form,
            first,
            first_era,
            era,
            is_recovered: false,
            is_ahead: false,
            next,
            left: limit,
            last_seq,
            page_bytes,
            ready,
            end,
        };
        let (head, cursor) = loop {
            match feed.local.next_event().await {
                Event::Started(_, head, cursor) => break (head, cursor),
                Event::Ended(_, end) => return Err(end.err().unwrap_or(ReadError::Stopped)),
                _ => {}
            }
        };
        (feed.first, feed.next, feed.last_seq) = (cursor.seq + 1, cursor.seq + 1, head.item.size);
        (feed.is_recovered, feed.is_ahead) = (head.certificate.statement.era() > 0, cursor.is_ahead());
        feed.era = match read.from {
            _ if feed.is_ahead => head.certificate.statement.era(),
            Start::After(given) => given.era,
            _ if cursor.era == 0 || cursor.seq == 0 => 0,
            _ => Box::pin(look_up_era(api, read, cursor.seq, cursor.era)).await?,
        };
        feed.first_era = feed.era;
        let event = feed.local.ready_event().await;
        feed.take_in(event).await;
        Ok(feed)
    }

    /// Where a browser is to resume before it has had an entry.
    pub fn start(&self) -> Option<EventId> {
        self.place_before(self.first, self.first_era)
    }

    /// Where a browser is to resume after all that is encoded.
    pub fn place(&self) -> Option<EventId> {
        self.place_before(self.next, self.era)
    }

    /// A place past the log's end would later pass for an entry that was seen, so the browser is left to come back
    /// with its `from`.
    fn place_before(&self, next: Seq, era: Era) -> Option<EventId> {
        Some(EventId(next - 1, era)).filter(|place| place.0 <= self.last_seq)
    }

    pub fn is_full(&self) -> bool {
        self.left == 0
    }

    /// The entries that have come and were not taken yet.
    pub fn take(&mut self) -> Option<Bytes> {
        self.ready.take()
    }

    /// The next entries, or `None` at the end of the read. Not to be called again after it was cancelled.
    pub async fn more(&mut self) -> Result<Option<Bytes>, ReadError> {
        while self.ready.is_none() {
            if let Some(end) = self.end.clone() {
                return end.map(|()| None);
            }
            let event = self.local.next_event().await;
            self.take_in(Some(event)).await;
        }
        Ok(self.take())
    }

    /// Takes in an event, and all that come with it. So no opened page is kept while the caller is waited for.
    async fn take_in(&mut self, mut event: Option<Event>) {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while let Some(one) = event {
            match one {
                Event::Entries(_, batch) => {
                    self.local.command(Command::Consumed { bytes: batch.weight() });
                    let head = &batch.page.head;
                    if std::mem::take(&mut self.is_ahead) {
                        self.era = head.certificate.statement.era();
                    }
                    self.last_seq = self.last_seq.max(head.item.size);
                    bytes += batch.page.payload_bytes();
                    entries.extend(batch.entries);
                }
                Event::Ended(_, end) => self.end = Some(end),
                _ => {}
            }
            event = self.local.ready_event().await;
        }
        entries.truncate(self.left.try_into().unwrap_or(usize::MAX));
        let (form, first, era, count) = (self.form, self.first, self.era, entries.len() as u64);
        self.era = entries.iter().fold(era, era_after);
        let text = compute_page(bytes <= SMALL_BYTES, move || form.encode(&entries, first, era)).await;
        (self.next, self.left, self.page_bytes) =
            (self.next + count, self.left - count, self.page_bytes + bytes);
        self.local.settle();
        self.ready = (count > 0).then(|| self.account.track(text.into()));
    }
}

fn era_after(era: Era, entry: &Entry) -> Era {
    resumption(entry).map_or(era, |(resumed, _)| era.max(resumed))
}

/// The era in which entry `seq` was written, for a read that has started after it in `present`.
async fn look_up_era(api: &Api, read: Read, seq: Seq, present: Era) -> Result<Era, ReadError> {
    let timeout = read.timeout.expect("every read over HTTP has one");
    let turn = tokio::time::timeout(timeout, api.replays.acquire()).await;
    let _turn = turn.map_err(|_| ReadError::Timeout(Doubt::Busy))?;
    match Local::ask(api, read.ns, read.access, Question::Policy, timeout).await? {
        Answer::Policy(policy) if policy.head.certificate.statement.era() == present => {
            Ok(written_in(&policy, seq))
        }
        // Another recovery has come between the two answers.
        _ => Err(ReadError::Timeout(Doubt::Unavailable)),
    }
}

impl Form {
    /// JSON holds no raw line break, so no payload can end its event or forge another.
    fn encode(self, entries: &[Entry], first: Seq, mut era: Era) -> Box<[u8]> {
        let mut text = Vec::new();
        for entry in entries {
            era = era_after(era, entry);
            match self {
                Self::List => text.extend((entry.seq > first).then_some(b',')),
                Self::Events => {
                    write!(text, "id: {}\ndata: ", EventId(entry.seq, era)).expect("memory takes any text")
                }
            }
            serde_json::to_writer(&mut text, &EntryJson::new(entry)).expect("an entry is JSON");
            if let Self::Events = self {
                text.extend_from_slice(b"\n\n");
            }
        }
        // A copy, since a buffer that has shrunk may keep all its memory.
        text.as_slice().into()
    }
}
