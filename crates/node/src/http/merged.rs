//! `GET /v1/events`: the entries of several namespaces, as one stream of server-sent events.
//!
//! Each namespace is read as it would be alone, by a task of its own, so one that fails stops no other. An event's ID
//! lists the places in all of them, since a browser that reconnects tells only the last.

use super::entries::{RETRY_OUTAGE, RETRY_REFUSAL, first_entry, kept_alive, last_event_id};
use super::extract::{Params, Span, access, bearer};
use super::feed::{EventId, Feed, Form};
use super::{Api, Problem};
use crate::budget::Account;
use axum::extract::{Extension, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use bytes::Bytes;
use futures::{StreamExt, stream};
use keelway_format::NsId;
use keelway_protocol::{Read, ReadError};
use serde::Deserialize;
use std::fmt::Write;
use std::sync::Arc;
use tokio::{sync::mpsc, task::JoinSet};

const MOST_NAMESPACES: usize = 100;
/// An ID can be longer than its entry, so events are made only this far ahead of the socket.
const CHUNK_BYTES: usize = 32 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reading {
    ns: String,
    from: Option<String>,
    latest: Option<Span>,
    token: Option<String>,
    #[serde(default)]
    timeout: Span,
}

enum News {
    Started(Option<EventId>),
    /// In [`Form::Merged`].
    Entries(Bytes),
    Problem(String),
}

pub async fn get(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Arc<Account>>,
    Params(reading): Params<Reading>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let namespaces: Option<Vec<NsId>> = reading.ns.split(',').map(|id| id.parse().ok()).collect();
    let differ = |all: &[NsId]| std::collections::BTreeSet::from_iter(all).len() == all.len();
    let namespaces =
        namespaces.filter(|all| all.len() <= MOST_NAMESPACES && differ(all)).ok_or_else(|| {
            Problem::bad_request(format!(
                "ns is the IDs of 1 to {MOST_NAMESPACES} namespaces, each once, with commas between"
            ))
        })?;
    let from = first_entry(&api, reading.from.as_deref(), reading.latest)?;
    let tokens = reading.token.as_deref().or_else(|| bearer(&headers));
    let rights =
        one_each(tokens, namespaces.len(), |token| access(Some(token), &headers).ok()).ok_or_else(|| {
            Problem::bad_request("token is a reader's token, or nothing, for each of ns, with commas between")
        })?;
    let last_id = last_event_id(&headers).map(|id| id.to_str().unwrap_or("?"));
    let places = one_each(last_id, namespaces.len(), EventId::parse).ok_or_else(|| {
        Problem::bad_request("Last-Event-ID is the ID of an event of a stream with the same ns")
    })?;

    let ((sender, news), mut tasks) = (mpsc::channel(1), JoinSet::new());
    for (at, (ns, access)) in namespaces.into_iter().zip(rights).enumerate() {
        let read = Read {
            access: access.unwrap_or_default(),
            from: places[at].map_or(from, |place| place.start(ns)),
            timeout: Some(reading.timeout.0),
            latest: reading.latest.map(|every| every.0),
            ..Read::new(ns).follow()
        };
        tasks.spawn(
            Source { api: api.clone(), account: account.clone(), read, at, sender: sender.clone() }.run(),
        );
    }
    let merger = Merger { places, news, rest: (0, Bytes::new()), account, _tasks: tasks };
    let chunks = stream::unfold(merger, async |mut merger| Some((merger.next().await?, merger)));
    Ok(kept_alive(stream::iter([":\n\n".into()]).chain(chunks)))
}

/// Reads a list that has an item, perhaps an empty one, for each namespace.
fn one_each<T>(
    list: Option<&str>,
    count: usize,
    parse: impl Fn(&str) -> Option<T>,
) -> Option<Vec<Option<T>>> {
    let items = list.map_or(vec![""; count], |list| list.split(',').collect());
    let parse = |item: &&str| if item.is_empty() { Some(None) } else { parse(item).map(Some) };
    items.iter().map(parse).collect::<Option<Vec<_>>>().filter(|items| items.len() == count)
}

/// One namespace's read.
struct Source {
    api: Arc<Api>,
    account: Arc<Account>,
    /// Its start moves with each entry.
    read: Read,
    at: usize,
    sender: mpsc::Sender<(usize, News)>,
}

impl Source {
    /// The stream outlives a problem, so the node tries again, as a browser would for a stream of one namespace.
    async fn run(mut self) {
        while let Err(error) = self.follow().await {
            let Problem { status, mut body } = error.into();
            body["ns"] = self.read.ns.to_string().into();
            self.tell(News::Problem(body.to_string())).await;
            let is_outage = status == StatusCode::SERVICE_UNAVAILABLE;
            tokio::time::sleep(if is_outage { RETRY_OUTAGE } else { RETRY_REFUSAL }).await;
        }
    }

    async fn follow(&mut self) -> Result<(), ReadError> {
        let mut feed =
            Feed::open(&self.api, self.account.clone(), self.read.clone(), Form::Merged, u64::MAX).await?;
        let mut next = Some(News::Started(feed.start()));
        while let Some(news) = next {
            self.tell(news).await;
            self.read.from = feed.place().map_or(self.read.from, |place| place.start(self.read.ns));
            next = feed.more().await?.map(News::Entries);
        }
        Ok(())
    }

    async fn tell(&self, news: News) {
        // This task is ended with its receiver.
        _ = self.sender.send((self.at, news)).await;
    }
}

struct Merger {
    places: Vec<Option<EventId>>,
    news: mpsc::Receiver<(usize, News)>,
    /// The entries of one namespace that have yet to become events.
    rest: (usize, Bytes),
    account: Arc<Account>,
    _tasks: JoinSet<()>,
}

impl Merger {
    async fn next(&mut self) -> Option<Bytes> {
        let mut chunk = String::new();
        if self.rest.1.is_empty() {
            match self.news.recv().await? {
                (at, News::Entries(lines)) => self.rest = (at, lines),
                (at, News::Started(place)) => {
                    self.places[at] = place.or(self.places[at]);
                    self.add(&mut chunk, format_args!(""));
                }
                (_, News::Problem(body)) => {
                    self.add(&mut chunk, format_args!("event: problem\ndata: {body}\n"))
                }
            }
        }
        while chunk.len() < CHUNK_BYTES
            && let Some(end) = self.rest.1.iter().position(|byte| *byte == b'\n')
        {
            let line = self.rest.1.split_to(end + 1);
            let (id, entry) = str::from_utf8(&line).ok()?.split_once(' ')?;
            self.places[self.rest.0] = EventId::parse(id);
            self.add(&mut chunk, format_args!("data: {entry}"));
        }
        Some(self.account.track(chunk.into()))
    }

    /// Adds an event, whose `fields` each end in a line feed.
    fn add(&self, chunk: &mut String, fields: std::fmt::Arguments) {
        let places = self.places.iter().map(|place| place.map(|place| place.to_string()).unwrap_or_default());
        writeln!(chunk, "id: {}\n{fields}", Vec::from_iter(places).join(",")).expect("memory takes any text");
    }
}
