//! `GET /v1/ns/{id}/entries`: a range, a long poll, or server-sent events.

use super::extract::{Namespace, Params, Span, access, wants_events};
use super::feed::{EventId, Feed, Form};
use super::steps::Steps;
use super::{Api, Problem};
use crate::budget::Account;
use axum::body::Body;
use axum::extract::{Extension, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, stream};
use keelway_format::{Era, NsId, Seq, Time, limits::PAGE_BYTES};
use keelway_protocol::{Doubt, Point, Read, ReadError, Start};
use serde::Deserialize;
use std::convert::Infallible;
use std::num::NonZeroU64;
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

const DEFAULT_LIMIT: u64 = 1000;
const MAX_LIMIT: u64 = 10_000;
/// An answer ends with the first page that takes its entries past this size.
const ANSWER_BYTES: usize = 4 << 20;
/// Proxies close a stream that is silent for long.
const KEEP_ALIVE: Duration = Duration::from_secs(15);
pub const RETRY_OUTAGE: Duration = Duration::from_secs(3);
pub const RETRY_REFUSAL: Duration = Duration::from_secs(60);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reading {
    from: Option<String>,
    era: Option<Era>,
    lineage: Option<String>,
    to: Option<Seq>,
    limit: Option<NonZeroU64>,
    wait: Option<Span>,
    latest: Option<Span>,
    token: Option<String>,
    #[serde(default)]
    timeout: Span,
}

pub async fn get(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Arc<Account>>,
    Namespace(ns): Namespace,
    Params(reading): Params<Reading>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let (from, access) = (start(ns, &reading, &headers)?, access(reading.token.as_deref(), &headers)?);
    let (since, latest) =
        (reading.from.as_deref().and_then(crate::duration::parse_time), reading.latest.map(|every| every.0));
    let mut read = Read {
        access,
        from,
        since,
        latest,
        to: reading.to,
        timeout: Some(reading.timeout.0),
        ..Read::new(ns)
    };
    if latest.is_some() && (reading.to.is_some() || !wants_events(&headers)) {
        return Err(Problem::bad_request("latest is for an event stream with no end"));
    } else if wants_events(&headers) {
        // A browser gives up for good on any other status, and shows the page no body.
        let (to, form, is_seen) = (read.to, Form::events(&read), last_event_id(&headers).is_some());
        let feed = open(&api, account, read.follow(), form, u64::MAX, is_seen).await;
        return feed.map(|feed| events(&api, feed, to)).or_else(|error| match from {
            Start::After(place) => Ok(event_stream(Body::from(as_problem_event(
                error,
                Some(EventId(place.seq, place.era, place.lineage)),
            )))),
            _ => Err(error.into()),
        });
    }
    let limit = reading.limit.map_or(DEFAULT_LIMIT, |limit| limit.get().min(MAX_LIMIT));
    let first = match from {
        Start::At(first) => Some(first.max(1)),
        Start::After(place) => Some(place.seq + 1),
        Start::Earliest | Start::Last | Start::LastData | Start::Next => None,
    };
    if let Some(first) = first.filter(|_| since.is_none()) {
        read.to = Some(first.saturating_add(limit - 1).min(reading.to.unwrap_or(Seq::MAX)));
    }
    read.follow = reading.wait.is_some();
    let feed = open(&api, account, read, Form::List, limit, false).await?;
    range(feed, reading.timeout.0, reading.wait.map_or(Duration::ZERO, |wait| wait.0)).await
}

/// A caller that gives `from` may be waiting for a later entry, where one that `is_seen` has had the one before.
async fn open(
    api: &Api,
    account: Arc<Account>,
    read: Read,
    form: Form,
    limit: u64,
    is_seen: bool,
) -> Result<Feed, ReadError> {
    match (Feed::open(api, account.clone(), read.clone(), form, limit).await, read.from) {
        (Err(ReadError::Behind { .. }), Start::After(place)) if !is_seen => {
            Box::pin(Feed::open(api, account, read.from(place.seq + 1), form, limit)).await
        }
        (opened, _) => opened,
    }
}

pub fn last_event_id(headers: &HeaderMap) -> Option<&HeaderValue> {
    headers.get("last-event-id").filter(|id| !id.is_empty())
}

/// A browser that reconnects repeats its first URL, so `Last-Event-ID` beats `from`.
fn start(ns: NsId, reading: &Reading, headers: &HeaderMap) -> Result<Start, Problem> {
    let after = |place: EventId| place.start(ns);
    if let Some(id) = last_event_id(headers) {
        let place = id.to_str().ok().and_then(EventId::parse);
        return place.map(after).ok_or_else(|| Problem::bad_request("Last-Event-ID is an entry's number"));
    }
    let (from, era) = match reading.from.as_deref().map(str::parse) {
        Some(Ok(Point::Number { seq, era: Some(era) })) if reading.era.is_none_or(|given| given == era) => {
            (Start::At(seq), Some(era))
        }
        _ => (first_entry(reading.from.as_deref())?.0, reading.era),
    };
    match (from, era) {
        (_, None) if reading.lineage.as_ref().is_some_and(|lineage| !lineage.is_empty()) => {
            Err(Problem::bad_request("lineage goes with era"))
        }
        (start, None) => Ok(start),
        (Start::At(first), Some(era)) => {
            let lineage = reading.lineage.as_deref().unwrap_or_default().parse();
            let lineage =
                lineage.map_err(|_| Problem::bad_request("lineage is as the last answer gave it"))?;
            Ok(after(EventId(first.saturating_sub(1), era, lineage)))
        }
        (_, Some(_)) => Err(Problem::bad_request("era goes with a number in from")),
    }
}

/// The start, and the time that it names.
pub fn first_entry(from: Option<&str>) -> Result<(Start, Option<Time>), Problem> {
    let (from, since) = (from.unwrap_or("1"), from.and_then(crate::duration::parse_time));
    let why =
        "from is an entry's number, earliest, last, last-data, next, or a time such as 2030-01-05T18:00:00Z";
    let start = match from {
        _ if since.is_some() => Start::Earliest,
        "earliest" => Start::Earliest,
        "last" => Start::Last,
        "last-data" => Start::LastData,
        "next" => Start::Next,
        number => Start::At(number.parse().map_err(|_| Problem::bad_request(why))?),
    };
    Ok((start, since))
}

/// Answers with the entries that exist. If there are none, waits up to `wait` for the first.
async fn range(mut feed: Feed, patience: Duration, wait: Duration) -> Result<Response, Problem> {
    let (budget, mut parts) = (feed.account.budget().clone(), Vec::from_iter(feed.take()));
    while !feed.is_full() && feed.page_bytes < ANSWER_BYTES {
        let more = match (feed.last.0 < feed.last_seq, parts.is_empty()) {
            (true, true) => {
                timeout(patience, feed.more()).await.unwrap_or(Err(ReadError::Timeout(Doubt::NoAnswer)))
            }
            (false, true) => timeout(wait, feed.more()).await.unwrap_or(Ok(None)),
            (false, false) => break,
            // A caller who had to start again each time would never get past a slow link. And callers who each kept
            // a part while they waited for room could keep all of it.
            (true, false) if !feed.account.may_take(PAGE_BYTES) => break,
            (true, false) => tokio::select! {
                biased;
                () = budget.shortage() => break,
                more = timeout(patience, feed.more()) => match more {
                    Err(_) | Ok(Err(ReadError::Timeout(_))) => break,
                    Ok(more) => more,
                },
            },
        };
        let Some(part) = more? else { break };
        parts.push(part);
    }
    parts.insert(0, Bytes::from_static(b"{\"entries\":["));
    let EventId(last, era, lineage) = feed.last;
    let era = match era {
        0 if !feed.is_recovered => String::new(),
        1.. if !lineage.is_empty() => format!(",\"era\":{era},\"lineage\":\"{lineage}\""),
        _ => format!(",\"era\":{era}"),
    };
    parts.push(format!("],\"next\":{},\"last_seq\":{}{era}}}", last + 1, feed.last_seq).into());
    let len = parts.iter().map(Bytes::len).sum::<usize>().to_string();
    let headers = [
        (header::CONTENT_TYPE, "application/json"),
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_LENGTH, &len),
    ];
    Ok((headers, Body::from_stream(stream::iter(parts).map(Ok::<_, Infallible>))).into_response())
}

fn events(api: &Api, feed: Feed, to: Option<Seq>) -> Response {
    if to.is_some_and(|to| to <= feed.before.0) {
        // The one answer that stops a browser from reconnecting.
        return StatusCode::NO_CONTENT.into_response();
    }
    // A stream says where it starts, so that it can resume before its first entry.
    let opening = format!("{}\n", id_line(feed.start()));
    let chunks = stream::unfold(Some(feed), async |feed| {
        let mut feed = feed?;
        match feed.more().await {
            Ok(Some(events)) => Some((events, Some(feed))),
            Ok(None) => None,
            Err(error) => Some((as_problem_event(error, feed.place()).into(), None)),
        }
    });
    event_stream(kept_alive(api, opening, chunks))
}

pub fn kept_alive(
    api: &Api,
    opening: String,
    chunks: impl futures::Stream<Item = Bytes> + Send + 'static,
) -> Body {
    let kept_alive =
        Steps::of(api).with_silences(chunks, KEEP_ALIVE).map(|chunk| chunk.unwrap_or_else(|| ":\n\n".into()));
    let chunks = stream::iter([opening.into()]).chain(kept_alive);
    Body::from_stream(chunks.map(Ok::<_, Infallible>))
}

pub fn event_stream(body: Body) -> Response {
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

fn id_line(place: Option<EventId>) -> String {
    place.map_or(":\n".into(), |place| format!("id: {place}\n"))
}
