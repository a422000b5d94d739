//! `GET /v1/ns/{id}/entries`: a range, a long poll, or server-sent events.

use super::extract::{Namespace, Params, Span, access};
use super::local::{Local, compute};
use super::{Api, Problem};
use crate::unread::{Account, Hold};
use axum::body::Body;
use axum::extract::{Extension, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use keelway_format::{Entry, Era, NsId, Seq, json::EntryJson};
use keelway_protocol::{Command, Cursor, Doubt, Event, Read, ReadError, Start};
use serde::{Deserialize, Serialize};
use std::convert::Infallible;
use std::io::Write;
use std::num::NonZeroU64;
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

const DEFAULT_LIMIT: u64 = 1000;
const MAX_LIMIT: u64 = 10_000;
/// An answer ends with the first page that takes its entries past this size.
const ANSWER_BYTES: usize = 4 << 20;
/// Entries of up to this size in all are turned into JSON in place.
const SMALL_BYTES: usize = 32 << 10;
/// Proxies close a stream that is silent for long.
const KEEP_ALIVE: Duration = Duration::from_secs(15);
const RETRY_OUTAGE: Duration = Duration::from_secs(3);
const RETRY_REFUSAL: Duration = Duration::from_secs(60);
const EVENTS: &str = "text/event-stream";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reading {
    from: Option<String>,
    era: Option<Era>,
    to: Option<Seq>,
    limit: Option<NonZeroU64>,
    wait: Option<Span>,
    token: Option<String>,
    #[serde(default)]
    timeout: Span,
}

#[derive(Serialize)]
struct Range<'a> {
    entries: Vec<EntryJson<'a>>,
    next: Seq,
    last_seq: Seq,
    #[serde(skip_serializing_if = "Option::is_none")]
    era: Option<Era>,
}

pub async fn get(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Arc<Account>>,
    Namespace(ns): Namespace,
    Params(reading): Params<Reading>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let (from, access) = (start(ns, &reading, &headers)?, access(reading.token.as_deref(), &headers)?);
    let mut read = Read { access, from, to: reading.to, timeout: Some(reading.timeout.0), ..Read::new(ns) };
    if headers
        .get(header::ACCEPT)
        .and_then(|accept| accept.to_str().ok())
        .is_some_and(|accept| accept.contains(EVENTS))
    {
        // A browser gives up for good on any other status, and shows the page no body.
        return events(&api, account, read.follow()).await.or_else(|error| match from {
            Start::After(place) => {
                Ok(event_stream(Body::from(as_problem_event(error, Some(EventId(place.seq, place.era))))))
            }
            _ => Err(error.into()),
        });
    }
    let limit = reading.limit.map_or(DEFAULT_LIMIT, |limit| limit.get().min(MAX_LIMIT));
    let first = match from {
        Start::At(first) => Some(first.max(1)),
        Start::After(place) => Some(place.seq + 1),
        Start::Earliest | Start::Last | Start::Next => None,
    };
    if let Some(first) = first {
        read.to = Some(first.saturating_add(limit - 1).min(reading.to.unwrap_or(Seq::MAX)));
    }
    read.follow = reading.wait.is_some();
    range(
        Feed::open(&api, account, read).await?,
        limit as usize,
        reading.wait.map_or(Duration::ZERO, |wait| wait.0),
    )
    .await
}

fn last_event_id(headers: &HeaderMap) -> Option<&HeaderValue> {
    headers.get("last-event-id").filter(|id| !id.is_empty())
}

/// A browser that reconnects repeats its first URL, so `Last-Event-ID` beats `from`.
fn start(ns: NsId, reading: &Reading, headers: &HeaderMap) -> Result<Start, Problem> {
    let after = |seq, era| Start::After(Cursor { ns, seq, root: None, era });
    if let Some(id) = last_event_id(headers) {
        let place = id.to_str().ok().and_then(EventId::parse).filter(|place| place.0 < Seq::MAX);
        let resumed = place.map(|EventId(seq, era)| after(seq, era));
        return resumed.ok_or_else(|| Problem::bad_request("Last-Event-ID is an entry's number"));
    }
    match (first_entry(reading.from.as_deref())?, reading.era) {
        (start, None) => Ok(start),
        (Start::At(first), Some(era)) => Ok(after(first.saturating_sub(1), era)),
        (_, Some(_)) => Err(Problem::bad_request("era goes with a number in from")),
    }
}

fn first_entry(from: Option<&str>) -> Result<Start, Problem> {
    match from.unwrap_or("1") {
        "earliest" => Ok(Start::Earliest),
        "last" => Ok(Start::Last),
        "next" => Ok(Start::Next),
        number => number
            .parse()
            .map(Start::At)
            .map_err(|_| Problem::bad_request("from is an entry's number, earliest, last or next")),
    }
}

/// Answers with the entries that exist. If there are none, waits up to `wait` for the first.
async fn range(mut feed: Feed, limit: usize, wait: Duration) -> Result<Response, Problem> {
    let (first, mut entries, mut bytes) = (feed.next, Vec::new(), 0);
    let mut held = Vec::new();
    while entries.len() < limit && bytes < ANSWER_BYTES {
        let more = match (feed.next <= feed.last_seq, entries.is_empty()) {
            (true, _) => {
                timeout(feed.timeout, feed.more()).await.unwrap_or(Err(ReadError::Timeout(Doubt::NoAnswer)))
            }
            (false, true) => timeout(wait, feed.more()).await.unwrap_or(Ok(None)),
            (false, false) => break,
        };
        // A caller who had to start again each time would never get past a slow link.
        if matches!(more, Err(ReadError::Timeout(_))) && !entries.is_empty() {
            break;
        }
        let Some((batch, batch_bytes)) = more? else { break };
        entries.extend(batch);
        bytes += batch_bytes;
        held.push(feed.account.hold(batch_bytes));
    }
    entries.truncate(limit);
    let (next, last_seq) = (first + entries.len() as Seq, feed.last_seq);
    let era = Some(feed.era).filter(|era| *era > 0);
    drop(feed);
    let encode = move || {
        serde_json::to_vec(&Range {
            entries: entries.iter().map(EntryJson::new).collect(),
            next,
            last_seq,
            era,
        })
    };
    let body = compute(bytes <= SMALL_BYTES, encode).await.expect("entries are JSON");
    Ok(([(header::CONTENT_TYPE, "application/json"), (header::CACHE_CONTROL, "no-store")], body)
        .into_response())
}

async fn events(api: &Api, account: Arc<Account>, read: Read) -> Result<Response, ReadError> {
    let to = read.to;
    let feed = Feed::open(api, account, read).await?;
    if to.is_some_and(|to| to < feed.next) {
        // The one answer that stops a browser from reconnecting.
        return Ok(StatusCode::NO_CONTENT.into_response());
    }
    // A stream says where it starts, so that it can resume before its first entry.
    let opening = format!("{}\n", id_line(feed.place()));
    let chunks = stream::unfold(Some(feed), async |feed| {
        let mut feed = feed?;
        match feed.more().await {
            Ok(Some((entries, bytes))) => {
                let era = feed.era;
                Some((compute(bytes <= SMALL_BYTES, move || as_events(&entries, era)).await, Some(feed)))
            }
            Ok(None) => None,
            Err(error) => Some((as_problem_event(error, feed.place()), None)),
        }
    });
    let kept_alive = stream::unfold(Box::pin(chunks), async |mut chunks| {
        let chunk = timeout(KEEP_ALIVE, chunks.next()).await.unwrap_or_else(|_| Some(":\n\n".into()));
        chunk.map(|chunk| (chunk, chunks))
    });
    let chunks = stream::iter([opening.into_bytes()]).chain(kept_alive);
    Ok(event_stream(Body::from_stream(chunks.map(Ok::<_, Infallible>))))
}

fn event_stream(body: Body) -> Response {
    let headers = [
        ("content-type", "text/event-stream; charset=utf-8"),
        ("cache-control", "no-store"),
        ("x-accel-buffering", "no"),
    ];
    (headers, body).into_response()
}

/// A page that leaves its stream open after a problem has it reopened by the browser, which is told how soon.
/// The event repeats the reader's place, which a connection's first event would otherwise erase.
fn as_problem_event(error: ReadError, place: Option<EventId>) -> Vec<u8> {
    let Problem { status, body } = error.into();
    let retry = if status == StatusCode::SERVICE_UNAVAILABLE { RETRY_OUTAGE } else { RETRY_REFUSAL };
    format!("retry: {}\n{}event: problem\ndata: {body}\n\n", retry.as_millis(), id_line(place)).into()
}

/// An entry's number, and the era in which it was read: `7`, or `7@1` after a recovery.
struct EventId(Seq, Era);

impl EventId {
    fn parse(text: &str) -> Option<Self> {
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

fn id_line(place: Option<EventId>) -> String {
    place.map_or(":\n".into(), |place| format!("id: {place}\n"))
}

/// JSON holds no raw line break, so no payload can end its event or forge another.
fn as_events(entries: &[Entry], era: Era) -> Vec<u8> {
    let mut text = Vec::new();
    for entry in entries {
        write!(text, "id: {}\ndata: ", EventId(entry.seq, era)).expect("memory takes any text");
        serde_json::to_writer(&mut text, &EntryJson::new(entry)).expect("an entry is JSON");
        text.extend_from_slice(b"\n\n");
    }
    text
}

/// A read that has its first head.
pub struct Feed {
    local: Local,
    pub next: Seq,
    /// The era in which the entries before `next` were read.
    era: Era,
    last_seq: Seq,
    timeout: Duration,
    account: Arc<Account>,
    /// The charge for the pages that it has fetched ahead, which stay while the caller takes nothing.
    ahead: Option<Hold>,
}

impl Feed {
    /// Where a browser is to resume. A place past the log's end would later pass for an entry
    /// that was seen, so the browser is left to come back with its `from`.
    fn place(&self) -> Option<EventId> {
        Some(EventId(self.next - 1, self.era)).filter(|place| place.0 <= self.last_seq)
    }

    pub async fn open(api: &Api, account: Arc<Account>, read: Read) -> Result<Self, ReadError> {
        let timeout = read.timeout.unwrap_or(Duration::MAX);
        let mut local = Local::start(api, Command::Read(read));
        loop {
            match local.next_event().await {
                Event::Started(_, head, cursor) => {
                    return Ok(Self {
                        local,
                        next: cursor.seq + 1,
                        era: if cursor.is_ahead() { head.certificate.statement.era() } else { cursor.era },
                        last_seq: head.item.size,
                        timeout,
                        account,
                        ahead: None,
                    });
                }
                Event::Ended(_, ended) => return Err(ended.err().unwrap_or(ReadError::Stopped)),
                _ => {}
            }
        }
    }

    /// The next entries and about how large they are, or `None` at the end of the read.
    async fn more(&mut self) -> Result<Option<(Vec<Entry>, usize)>, ReadError> {
        loop {
            match self.local.next_event().await {
                Event::Entries(_, batch) => {
                    self.local.command(Command::Consumed { bytes: batch.weight() });
                    self.next += batch.entries.len() as Seq;
                    let head = &batch.page.head;
                    (self.era, self.last_seq) =
                        (self.era, self.last_seq).max((head.certificate.statement.era(), head.item.size));
                    self.ahead = Some(self.account.hold(self.local.bytes_ahead()));
                    return Ok(Some((batch.entries, batch.page.payload_bytes())));
                }
                Event::Ended(_, ended) => return ended.map(|()| None),
                _ => {}
            }
        }
    }
}
