//! `GET /v1/events`: the entries of several namespaces, as one stream of server-sent events.
//!
//! A browser tells only the last event's ID, so each ID lists the place in every namespace.

use super::entries::{RETRY_OUTAGE, RETRY_REFUSAL, event_stream, first_entry, kept_alive, last_event_id};
use super::extract::{Params, Span, access, bearer};
use super::feed::{EventId, Feed, Form};
use super::steps::Steps;
use super::{Api, Problem};
use crate::budget::Account;
use crate::standing::Stand;
use axum::body::Body;
use axum::extract::{Extension, State};
use axum::http::HeaderMap;
use axum::response::Response;
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{self, BoxStream, SelectAll, StreamExt};
use keelway_format::NsId;
use keelway_protocol::{Doubt, Read, ReadError, Start};
use serde::Deserialize;
use std::collections::BTreeSet;
use std::fmt::Write;
use std::{sync::Arc, time::Duration};

const MOST_NAMESPACES: usize = 100;
/// Each event repeats every place, so a page's events are made a few at a time.
const CHUNK_BYTES: usize = 32 << 10;
/// What each namespace takes while it is idle. The first is part of what any connection takes.
const NAMESPACE_BYTES: usize = 22 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Following {
    ns: String,
    from: Option<String>,
    latest: Option<Span>,
    token: Option<String>,
    #[serde(default)]
    timeout: Span,
}

/// What one namespace gives.
enum News {
    Started(Option<EventId>),
    /// As a stream of that namespace alone has them.
    Events(Bytes),
    Failed(ReadError),
}

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Running,
    Down,
    Ended,
}

struct Merged {
    /// In the order of the request.
    namespaces: Vec<(NsId, Option<EventId>, Health)>,
    news: SelectAll<BoxStream<'static, (usize, News)>>,
    /// The events that are left of one namespace's page.
    in_hand: (usize, Bytes),
    is_over: bool,
}

pub async fn get(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Arc<Account>>,
    Params(following): Params<Following>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let all: Vec<NsId> = (following.ns.split(',').map(str::parse).collect::<Result<_, _>>().ok())
        .filter(|all: &Vec<_>| all.len() <= MOST_NAMESPACES && BTreeSet::from_iter(all).len() == all.len())
        .ok_or_else(|| Problem::bad_request("ns is up to 100 different IDs, with commas between them"))?;
    let tokens = one_each(following.token.as_deref().or_else(|| bearer(&headers)), all.len(), "token")?;
    let last_id = last_event_id(&headers).map(|id| id.to_str().unwrap_or("?"));
    let places = one_each(last_id, all.len(), "Last-Event-ID")?;
    let (from, since) = first_entry(following.from.as_deref())?;
    let (latest, timeout) = (following.latest.map(|every| every.0), Some(following.timeout.0));
    let mut merged = Merged {
        namespaces: Vec::new(),
        news: SelectAll::new(),
        in_hand: Default::default(),
        is_over: false,
    };
    let mut reads = Vec::new();
    for (at, ns) in all.into_iter().enumerate() {
        let unreadable = || Problem::bad_request("Last-Event-ID is as an event of this stream gave it");
        let place = places[at].map(|text| EventId::parse(text).ok_or_else(unreadable)).transpose()?;
        let (from, access) =
            (place.map_or(from, |place| place.start(ns)), access(tokens[at], &HeaderMap::new())?);
        let read = Read { access, from, since, latest, timeout, ..Read::new(ns).follow() };
        merged.namespaces.push((ns, place, Health::Running));
        reads.push(read);
    }
    let Some(stand) = Stand::take(&account, (reads.len() - 1) * NAMESPACE_BYTES) else {
        // A browser gives up for good on any other status.
        let busy = merged.problem_event(ReadError::Timeout(Doubt::Busy).into(), RETRY_OUTAGE);
        return Ok(event_stream(Body::from(busy)));
    };
    merged.open(&api, &account, reads).await;
    let opening = merged.id_line() + "\n";
    let chunks = stream::unfold((merged, account, stand), async |(mut merged, account, stand)| {
        let chunk = account.track(merged.next().await?.into_bytes().into_boxed_slice().into());
        Some((chunk, (merged, account, stand)))
    });
    Ok(event_stream(kept_alive(&api, opening, chunks)))
}

/// A list with an item for each namespace, which may be empty.
fn one_each<'a>(list: Option<&'a str>, count: usize, name: &str) -> Result<Vec<Option<&'a str>>, Problem> {
    let Some(list) = list else { return Ok(vec![None; count]) };
    Some(Vec::from_iter(list.split(',').map(|item| Some(item).filter(|item| !item.is_empty()))))
        .filter(|items| items.len() == count)
        .ok_or_else(|| {
            Problem::bad_request(format!("{name} has an item for each of ns, with commas between them"))
        })
}

/// Only an outage is waited out, since nothing else passes by itself.
fn news(api: Arc<Api>, account: Arc<Account>, read: Read) -> impl futures::Stream<Item = News> {
    stream::unfold(Some((read, None::<Box<Feed>>, false)), move |state| {
        let (api, account) = (api.clone(), account.clone());
        async move {
            let (mut read, feed, has_failed) = state?;
            let error = match feed {
                Some(mut feed) => match feed.more().await {
                    Ok(events) => return Some((News::Events(events?), Some((read, Some(feed), false)))),
                    Err(error) => {
                        read.from = feed.place().map_or(read.from, |place| place.start(read.ns));
                        error
                    }
                },
                None => {
                    if has_failed {
                        tokio::time::sleep(RETRY_OUTAGE).await;
                    }
                    match Box::pin(Feed::open(&api, account, read.clone(), Form::events(&read), u64::MAX))
                        .await
                    {
                        Ok(feed) => {
                            return Some((
                                News::Started(feed.start()),
                                Some((read, Some(feed.into()), false)),
                            ));
                        }
                        Err(error) => error,
                    }
                }
            };
            let goes_on = matches!(error, ReadError::Timeout(_)).then_some((read, None, true));
            Some((News::Failed(error), goes_on))
        }
    })
}

impl Merged {
    /// Returns once each start that depends on the log's state is a place, or has failed. So whatever the caller writes
    /// after its answer has begun comes later than those places.
    async fn open(&mut self, api: &Arc<Api>, account: &Arc<Account>, reads: Vec<Read>) {
        let open = |read: Read| {
            let is_fixed = matches!(read.from, Start::At(_) | Start::After(_));
            let mut news = Steps::of(api).whole(news(api.clone(), account.clone(), read)).boxed();
            async move { (if is_fixed { None } else { news.next().await }, news) }
        };
        for (at, (mut first, rest)) in join_all(reads.into_iter().map(open)).await.into_iter().enumerate() {
            if let Some(News::Started(place)) = first.take_if(|first| matches!(first, News::Started(_))) {
                self.namespaces[at].1 = place;
            }
            self.news.push(stream::iter(first).chain(rest).map(move |news| (at, news)).boxed());
        }
    }

    /// The stream ends once no namespace runs, so that a browser can turn to another node.
    async fn next(&mut self) -> Option<String> {
        let mut text = String::new();
        if self.in_hand.1.is_empty() {
            let (at, news) = if self.is_over { None } else { self.news.next().await }?;
            match news {
                News::Events(events) => self.in_hand = (at, events),
                News::Started(place) => {
                    (self.namespaces[at].1, self.namespaces[at].2) = (place, Health::Running);
                    return Some(self.id_line() + "\n");
                }
                News::Failed(error) => return Some(self.problem(at, error)),
            }
        }
        let (at, events) = std::mem::take(&mut self.in_hand);
        let mut taken = 0;
        for event in
            events.split_inclusive(|byte| *byte == b'\n').filter_map(|line| str::from_utf8(line).ok())
        {
            taken += event.len();
            if let Some(id) = event.strip_prefix("id: ") {
                self.namespaces[at].1 = EventId::parse(id.trim_end());
            } else if let Some(fields) = event.strip_prefix("data: {") {
                _ = writeln!(text, "{}data: {{\"ns\":\"{}\",{fields}", self.id_line(), self.namespaces[at].0);
            } else if text.len() >= CHUNK_BYTES {
                break;
            }
        }
        // An empty part would still keep the whole page.
        self.in_hand = (at, if taken < events.len() { events.slice(taken..) } else { Bytes::new() });
        Some(text)
    }

    fn problem(&mut self, at: usize, error: ReadError) -> String {
        self.namespaces[at].2 =
            if matches!(error, ReadError::Timeout(_)) { Health::Down } else { Health::Ended };
        let any = |health| self.namespaces.iter().any(|(.., is)| *is == health);
        let retry = if any(Health::Running) || any(Health::Down) { RETRY_OUTAGE } else { RETRY_REFUSAL };
        self.is_over = !any(Health::Running);
        self.problem_event(Problem::from(error).with("ns", self.namespaces[at].0.to_string()), retry)
    }

    fn problem_event(&self, Problem { body, .. }: Problem, retry: Duration) -> String {
        format!("retry: {}\n{}event: problem\ndata: {body}\n\n", retry.as_millis(), self.id_line())
    }

    fn id_line(&self) -> String {
        let place =
            |(_, place, _): &(_, Option<EventId>, _)| place.map(|id| id.to_string()).unwrap_or_default();
        format!("id: {}\n", Vec::from_iter(self.namespaces.iter().map(place)).join(","))
    }
}
