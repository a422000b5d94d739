//! An HTTP caller's read, as pieces of JSON that are charged to its account.

use super::Api;
use super::local::{Local, compute_page};
use super::replays::Shown;
use crate::budget::Account;
use bytes::Bytes;
use keelway_format::{Entry, Era, NsId, Seq, json::EntryJson};
use keelway_log::Eras;
use keelway_protocol::{Answer, Command, Cursor, Doubt, Event, Lineage, Question, Read, ReadError, Start};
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
    /// The same, each with the number of entries that were skipped before it.
    Newest,
}

#[derive(serde::Serialize)]
struct Item<'a> {
    #[serde(flatten)]
    entry: EntryJson<'a>,
    #[serde(skip_serializing_if = "Option::is_none")]
    skipped: Option<Seq>,
}

/// An entry's number, the era in which it was written, and the eras before: `7`, or `7@1~0.1~1.6` after a recovery.
#[derive(Clone, Copy, Default)]
pub struct EventId(pub Seq, pub Era, pub Lineage);

impl EventId {
    pub fn parse(text: &str) -> Option<Self> {
        let Cursor { seq, root, era, lineage, .. } = format!("{}:{text}", NsId::default()).parse().ok()?;
        (root.is_none() && seq < Seq::MAX).then_some(Self(seq, era, lineage))
    }

    /// That of a read which goes on after it.
    pub fn start(self, ns: NsId) -> Start {
        Start::After(Cursor { ns, seq: self.0, root: None, era: self.1, lineage: self.2 })
    }

    /// That of the next entry, in a log with this lineage.
    fn then(self, entry: &Entry, lineage: Lineage) -> Self {
        let era =
            self.1.max(entry.write.resumed_era().unwrap_or(0)).max(lineage.up_to(entry.seq).written_in());
        Self(entry.seq, era, if era > 0 { lineage.up_to(entry.seq) } else { Lineage::default() })
    }
}

impl std::fmt::Display for EventId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self(seq, 0, _) => write!(f, "{seq}"),
            Self(seq, era, lineage) => write!(f, "{seq}@{era}{lineage}"),
        }
    }
}

/// A read that has its first head.
pub struct Feed {
    local: Local,
    pub account: Arc<Account>,
    form: Form,
    /// The entry before the read's first, and the last that is encoded.
    pub before: EventId,
    pub last: EventId,
    /// Whether the namespace had been recovered when the read started.
    pub is_recovered: bool,
    /// Whether the read starts past the log's end, and has had no entry yet.
    is_ahead: bool,
    /// Whether entries from before the read's time may follow its start.
    waits_for_time: bool,
    /// How many more entries may be encoded.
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
        let local = Local::start(api, account.clone(), Command::Read(read.clone()));
        let (before, last, last_seq, page_bytes, ready, end) = Default::default();
        let mut feed = Self {
            local,
            account,
            form,
            before,
            last,
            is_recovered: false,
            is_ahead: false,
            waits_for_time: false,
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
        (feed.last_seq, feed.waits_for_time) = (head.item.size, cursor.waits_for().is_some());
        (feed.is_recovered, feed.is_ahead) = (head.certificate.statement.era() > 0, cursor.is_ahead());
        let era = match read.from {
            _ if feed.is_ahead => head.certificate.statement.era(),
            Start::After(given) => given.era,
            _ if cursor.era == 0 || cursor.seq == 0 => 0,
            _ => Box::pin(look_up_era(api, &feed.account, read, cursor.seq, cursor.era)).await?,
        };
        feed.before = EventId(cursor.seq, era, cursor.lineage);
        feed.last = feed.before;
        let event = feed.local.ready_event().await;
        feed.take_in(event).await;
        Ok(feed)
    }

    /// Where a browser is to resume before it has had an entry.
    pub fn start(&self) -> Option<EventId> {
        self.if_reached(self.before)
    }

    /// Where a browser is to resume after all that is encoded.
    pub fn place(&self) -> Option<EventId> {
        self.if_reached(self.last)
    }

    /// A place past the log's end would later pass for an entry that was seen, and one before the read's time would
    /// replace that time. So the browser is left to come back with its `from`.
    fn if_reached(&self, place: EventId) -> Option<EventId> {
        Some(place)
            .filter(|place| place.0 <= self.last_seq && !(self.waits_for_time && place.0 == self.before.0))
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
    /// It may be cancelled, so the place moves only once the entries are encoded.
    async fn take_in(&mut self, mut event: Option<Event>) {
        let (mut entries, mut bytes, mut place, mut lineage) = (Vec::new(), 0, self.last, Lineage::default());
        while let Some(one) = event {
            match one {
                Event::Entries(_, batch) => {
                    self.local.command(Command::Consumed { bytes: batch.weight() });
                    let head = &batch.page.head;
                    if std::mem::take(&mut self.is_ahead) {
                        place.1 = head.certificate.statement.era();
                    }
                    self.last_seq = self.last_seq.max(head.item.size);
                    bytes += batch.page.payload_bytes();
                    lineage = batch.lineage;
                    entries.extend(batch.entries);
                }
                Event::Ended(_, end) => self.end = Some(end),
                _ => {}
            }
            event = self.local.ready_event().await;
        }
        entries.truncate(self.left.try_into().unwrap_or(usize::MAX));
        let first = entries.first().filter(|_| self.last.0 == self.before.0).map_or(0, |entry| entry.seq);
        let (form, count) = (self.form, entries.len() as u64);
        let encode = move || form.encode(&entries, first, place, lineage);
        let (text, last) = compute_page(bytes <= SMALL_BYTES, encode).await;
        (self.last, self.left, self.page_bytes) = (last, self.left - count, self.page_bytes + bytes);
        self.local.settle();
        self.ready = (count > 0).then(|| self.account.track(text.into()));
    }
}

/// The era in which entry `seq` was written, for a read that has started after it in `present`.
async fn look_up_era(
    api: &Api,
    account: &Arc<Account>,
    read: Read,
    seq: Seq,
    present: Era,
) -> Result<Era, ReadError> {
    let timeout = read.timeout.expect("every read over HTTP has one");
    let mut first = api.replays.line_up(read.ns, timeout).await?;
    if !first.found.eras.as_ref().is_some_and(|shown| shown.era == present && shown.size >= seq) {
        let answer = Local::ask(api, account, read.ns, read.access, Question::Resumptions, timeout).await?;
        let Answer::Policy(policy) = answer else { unreachable!("the policy was asked for") };
        let (era, size) = (policy.head.certificate.statement.era(), policy.head.item.size);
        first.found.eras = Some(Shown { eras: Eras::of(&policy.entries), era, size });
    }
    // Another recovery may have come between the two answers.
    let shown = first.found.eras.as_ref().filter(|shown| shown.era == present);
    Ok(Lineage::of(&shown.ok_or(ReadError::Timeout(Doubt::Unavailable))?.eras, seq).written_in())
}

impl Form {
    pub fn events(read: &Read) -> Self {
        if read.latest.is_some() { Self::Newest } else { Self::Events }
    }

    /// JSON holds no raw line break, so no payload can end its event or forge another.
    fn encode(
        self,
        entries: &[Entry],
        first: Seq,
        mut id: EventId,
        lineage: Lineage,
    ) -> (Box<[u8]>, EventId) {
        let mut text = Vec::new();
        for entry in entries {
            let skipped = matches!(self, Self::Newest).then(|| entry.seq.saturating_sub(id.0 + 1));
            id = id.then(entry, lineage);
            match self {
                Self::List => text.extend((entry.seq > first).then_some(b',')),
                Self::Events | Self::Newest => {
                    write!(text, "id: {id}\ndata: ").expect("memory takes any text")
                }
            }
            serde_json::to_writer(&mut text, &Item { entry: EntryJson::new(entry), skipped })
                .expect("an entry is JSON");
            if let Self::Events | Self::Newest = self {
                text.extend_from_slice(b"\n\n");
            }
        }
        // A copy, since a buffer that has shrunk may keep all its memory.
        (text.as_slice().into(), id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Action, Body, Change, SecretKey, Time, WriteId};

    #[test]
    fn a_place_is_that_of_the_last_encoded_entry() {
        let entry = |(seq, action)| {
            let body = Body::new(NsId::default(), WriteId::from_text("one", Time(1)), action);
            Entry { seq, time: Time(1), write: body.sign(&SecretKey::from_seed([1; 32])) }
        };
        let entries =
            [(2, Action::data("old")), (3, Action::change(Change::Resume { era: 1, open: true }))].map(entry);
        let (start, lineage) = (EventId::parse("1").unwrap(), Lineage::of(&Eras::of(&entries), 3));
        let places =
            [0, 1, 2].map(|count| Form::List.encode(&entries[..count], 2, start, lineage).1.to_string());
        assert_eq!(places, ["1", "2", "3@1~0.1~1.3"]);
    }
}
