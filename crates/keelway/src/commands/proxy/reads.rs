//! Reading: a page of JSON, or a stream of lines.
//!
//! All callers' reads are one group in the client, so they fetch ahead within one budget. A read whose caller is
//! slow is therefore closed, and opened again at its cursor, so that it keeps no other waiting.

use super::Proxy;
use super::call::{Answer, As, Call, Error, Failures, Ns, usage};
use crate::commands::{feed::Line, feed::as_app_batch, read::First};
use anyhow::{Context as _, Result, anyhow};
use axum::body::{Body, Bytes};
use axum::http::{StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use futures::stream;
use keelway_client::{Access, Cursor, Read, Start, Turn};
use keelway_format::NsId;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

/// A read is closed once its caller has taken nothing for this long.
const SLOW: Duration = Duration::from_millis(250);
const LINES: &str = "application/x-ndjson";

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Reading {
    /// The first entry, as `keelway read --from` takes it. The default is `earliest`.
    from: Option<String>,
    /// In place of `from`, a page's cursor to go on after.
    #[param(value_type = Option<String>)]
    cursor: Option<Cursor>,
    /// The last entry.
    to: Option<u64>,
    /// Whether to wait for new entries.
    follow: Option<bool>,
    /// With `follow`, in one namespace: only the newest data entry, at most once in so many milliseconds.
    latest_ms: Option<u64>,
}

async fn read_of(ns: NsId, call: &Call<Reading>, is_app: bool) -> Result<Read> {
    let Reading { ref from, cursor, to, follow, latest_ms } = call.query;
    let (follow, latest) = (follow == Some(true), latest_ms.map(Duration::from_millis));
    if latest.is_some() && (!follow || is_app || to.is_some()) {
        return Err(usage("`latest_ms` is for a follow of one namespace, with no end"));
    }
    let first = from.as_deref().unwrap_or("earliest").parse::<First>().map_err(usage)?;
    let (from, since) = (first.start(&call.proxy.context, ns, is_app).await?, first.since());
    let (from, access) = (cursor.map_or(from, Start::After), Access::Key(call.signer.key.clone()));
    Ok(Read { access, from, to, since, latest, follow, group: Some(Read::UNRELATED), ..Read::new(ns) })
}

/// An entry, checked against its committee's signatures. A policy entry may have more fields.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it only describes what `Line` gives")]
pub struct Entry {
    /// Its namespace, where several are read.
    ns: Option<String>,
    seq: u64,
    /// The era of its number, if it was written after a recovery.
    era: Option<u32>,
    /// Milliseconds since the Unix epoch.
    time: u64,
    /// `data`, or `create`, `grant`, `revoke` and so on.
    kind: String,
    signer: String,
    /// A payload that is UTF-8. For a policy entry, what it does, in words.
    data: Option<String>,
    /// Any other payload, in Base64.
    data_b64: Option<String>,
    /// With `latest_ms`, how many entries were passed over since the last one.
    skipped: Option<u64>,
    batch: Option<EntryBatch>,
}

/// The numbers of the atomic batch that an entry was saved in.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it only describes what `Line` gives")]
struct EntryBatch {
    first: u64,
    last: u64,
}

#[derive(Serialize, ToSchema)]
struct Page<'a> {
    #[schema(value_type = Vec<Entry>)]
    entries: Vec<Line<'a>>,
    /// The place after them.
    cursor: String,
    /// The namespace had at least this many entries.
    last_seq: u64,
}

impl Proxy {
    /// An answer that counts against the budget.
    pub fn json(&self, value: &impl Serialize) -> Result<Response> {
        Ok(([(header::CONTENT_TYPE, "application/json")], self.budget.charge(serde_json::to_vec(value)?))
            .into_response())
    }

    /// The next part of a long answer, made when there is room for it.
    pub async fn part(&self, make: impl Future<Output = Result<Option<Vec<u8>>>>) -> Result<Option<Bytes>> {
        let charged = async { Ok(make.await?.map(|bytes| self.budget.charge(bytes))) };
        self.stop
            .run_until_cancelled(self.budget.with_room(charged))
            .await
            .context("the proxy is stopping")?
    }
}

/// Reads the next page.
///
/// It is empty at the end, or with `follow` if nothing comes within the proxy's time-out.
#[utoipa::path(get, path = "/v1/ns/{ns}/page", tag = "entries", params(Ns, As, Reading),
    responses((status = 200, description = "The page.", body = Page), Failures))]
pub async fn read(Ns { ns }: Ns, call: Call<Reading>) -> Answer<Response> {
    let (proxy, read) = (&call.proxy, read_of(ns, &call, false).await?);
    let patience = if read.follow { proxy.context.global.timeout } else { Duration::MAX };
    let (is_paced, mut reader) = (read.latest.is_some(), call.client.read(read).await?);
    let page = async {
        let batch = timeout(patience, reader.next_batch()).await.ok().flatten().transpose()?;
        let last_seq = batch.as_ref().map_or(reader.head(), |batch| &batch.page.head).item.size;
        let batch = batch.map(as_app_batch).unwrap_or_default();
        let entries =
            Line::each(&batch, false).map(|line| line.after(is_paced.then(|| reader.skipped()))).collect();
        proxy.json(&Page { entries, cursor: reader.cursor().to_string(), last_seq })
    };
    Ok(proxy.budget.with_room(page).await?)
}

/// The answer to a caller that could not tell a long answer from one that is cut short.
pub fn too_old(version: Version) -> Option<Response> {
    let why = "read with HTTP/1.1, in which an answer that is cut short does not look whole";
    (version < Version::HTTP_11)
        .then(|| Error::new("old_http", why).with(StatusCode::HTTP_VERSION_NOT_SUPPORTED))
}

/// Streams entries, one a line.
///
/// A read that fails midway breaks off its answer. A call from that place then says why.
#[utoipa::path(get, path = "/v1/ns/{ns}/entries", tag = "entries", params(Ns, As, Reading),
    responses((status = 200, description = "An entry on each line.", body = Entry, content_type = "application/x-ndjson"), Failures))]
pub async fn stream(Ns { ns }: Ns, version: Version, call: Call<Reading>) -> Answer<Response> {
    if let Some(refusal) = too_old(version) {
        return Ok(refusal);
    }
    let mut read = read_of(ns, &call, false).await?;
    if read.latest.is_none() {
        call.client.check_start(&read).await?;
    }
    let mut reader = call.client.read(read.clone()).await?;
    if !read.follow {
        read.to = Some(reader.head().item.size.min(read.to.unwrap_or(u64::MAX)));
    }
    let (sender, parts) = mpsc::channel(1);
    let pumping = tokio::spawn(async move {
        loop {
            // The reader lets go of its last page once it has worked out the cursor.
            read.from = Start::After(reader.cursor());
            let place = match timeout(SLOW, sender.reserve()).await {
                Ok(place) => place?,
                Err(_) => {
                    drop(reader);
                    let place = sender.reserve().await?;
                    reader = call.client.read(read.clone()).await?;
                    place
                }
            };
            let lines = async {
                let Some(batch) = reader.next_batch().await.transpose()?.map(as_app_batch) else {
                    return Ok(None);
                };
                let mut lines = Vec::new();
                for line in Line::each(&batch, false) {
                    crate::print::json_line(&mut lines, &line.after(read.latest.map(|_| reader.skipped())))?;
                }
                Ok(Some(lines))
            };
            tokio::select! {
                part = call.proxy.part(lines) => match part? {
                    Some(part) => place.send(part),
                    None => return anyhow::Ok(()),
                },
                () = sender.closed() => return Ok(()),
            }
        }
    });
    let parts = stream::try_unfold((parts, pumping), async |(mut parts, pumping)| match parts.recv().await {
        Some(part) => Ok(Some((part, (parts, pumping)))),
        None => pumping.await?.map(|()| None),
    });
    Ok(([(header::CONTENT_TYPE, LINES)], Body::from_stream(parts)).into_response())
}

/// Streams the entries of every namespace that the catalog `ns` lists.
///
/// One that cannot be read gives a line with `ns`, `error` and `code`, and stops no other.
#[utoipa::path(get, path = "/v1/apps/{ns}/entries", tag = "entries", params(Ns, As, Reading),
    responses((status = 200, description = "An entry on each line.", body = Entry, content_type = "application/x-ndjson"), Failures))]
pub async fn stream_app(Ns { ns }: Ns, version: Version, call: Call<Reading>) -> Answer<Response> {
    if let Some(refusal) = too_old(version) {
        return Ok(refusal);
    } else if call.query.cursor.is_some() {
        return Err(
            usage(anyhow!("a cursor is for one namespace: join a group to keep an app's places")).into()
        );
    }
    let place = call.proxy.budget.large_read()?;
    let reading = (call.client.read_app(read_of(ns, &call, true).await?, []).await?, call.proxy, place);
    let parts = stream::try_unfold(reading, async |(mut reader, proxy, place)| {
        let lines = async {
            Ok(reader.next().await.transpose()?.map(|turn| match turn {
                Turn::Entries(batch) => Line::all(&batch, true),
                Turn::Failed(ns, error) => {
                    format!("{}\n", json!({"ns": ns, "error": error.to_string(), "code": error.code()}))
                        .into()
                }
                Turn::Claimed(_) => unreachable!("only a worker claims"),
            }))
        };
        anyhow::Ok(proxy.part(lines).await?.map(|part| (part, (reader, proxy, place))))
    });
    Ok(([(header::CONTENT_TYPE, LINES)], Body::from_stream(parts)).into_response())
}
