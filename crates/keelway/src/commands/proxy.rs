//! `keelway proxy`: plain HTTP in, signed writes and checked reads out.
//!
//! Whoever can call it can sign as its key. So it listens on loopback only, and asks for a bearer
//! token, which neither another local user nor a web page in a local browser has.

use super::read;
use crate::context::{Context, Signer};
use crate::{exit::Exit, print, print::Out, report::Report, signals};
use anyhow::{Context as _, Result, ensure};
use axum::body::{Body, Bytes};
use axum::extract::rejection::{BytesRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, Path, Query, Request, State};
use axum::http::{HeaderMap, StatusCode, Uri, Version, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, routing};
use futures::stream;
use keelway_client::{Draft, Outcome, Read, Reader, Start, Written};
use keelway_format::{Action, Refusal, Seq, json::EntryJson, limits};
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde_json::json;
use std::net::Ipv4Addr;
use std::{sync::Arc, time::Duration};
use subtle::ConstantTimeEq;
use tokio_util::sync::CancellationToken;

const MIN_TOKEN_BYTES: usize = 16;
const LAST_ANSWERS: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[group(id = "proxy")]
pub struct Args {
    /// On 127.0.0.1 [default: any free one]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
    /// What callers must send as `Authorization: Bearer TOKEN` [default: a random one]
    #[arg(long, env = "KEELWAY_PROXY_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

struct Proxy {
    context: Arc<Context>,
    signer: Signer,
    token: String,
    stop: CancellationToken,
}

impl Args {
    pub async fn run(self, context: &Arc<Context>, out: &mut Out) -> Result<Exit> {
        let token = self.token.unwrap_or_else(|| hex::encode(rand::random::<[u8; 16]>()));
        let too_short =
            format!("the token must have at least {MIN_TOKEN_BYTES} characters: leave it out to get one");
        ensure!(token.len() >= MIN_TOKEN_BYTES, Exit::Usage.because(too_short));
        let signer = context.signer()?;
        context.client()?.ready().await?;
        let stop = signals::defer()?;
        let proxy = Arc::new(Proxy { context: context.clone(), signer, token, stop: stop.clone() });
        let listener = (tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, self.port)).await)
            .with_context(|| format!("cannot listen on port {}: pick another with --port", self.port))?;
        let url = format!("http://{}", listener.local_addr()?);
        out.fields(&json!({"url": url, "token": proxy.token}))?;
        out.flush()?;
        print::note(format_args!(
            "Signing as {}. Try: curl -H 'Authorization: Bearer TOKEN' -d hello {url}/v1/ns/NAME/entries",
            proxy.signer.name
        ));
        let routes = Router::new()
            .route("/v1/ns/{ns}/entries", routing::get(entries).post(write))
            .layer(DefaultBodyLimit::max(limits::PAYLOAD_BYTES))
            .layer(middleware::from_fn_with_state(proxy.clone(), guard))
            .with_state(proxy);
        // Each write has its answer within the time-out. Only a caller that has stalled takes longer.
        let overdue = async {
            stop.cancelled().await;
            tokio::time::sleep(context.global.timeout.saturating_add(LAST_ANSWERS)).await;
        };
        tokio::select! {
            served = axum::serve(listener, routes).with_graceful_shutdown(stop.clone().cancelled_owned()) => served?,
            () = overdue => {}
        }
        Ok(Exit::Done)
    }
}

async fn guard(State(proxy): State<Arc<Proxy>>, request: Request, next: Next) -> Response {
    let given =
        request.headers().get(header::AUTHORIZATION).and_then(|value| value.as_bytes().split_at_checked(7));
    if given.is_some_and(|(scheme, token)| {
        scheme.eq_ignore_ascii_case(b"Bearer ") && token.ct_eq(proxy.token.as_bytes()).into()
    }) {
        let answer = keelway_node::contain(next.run(request)).await;
        return answer.unwrap_or_else(|| {
            Failure(anyhow::anyhow!("the proxy failed: its log says why")).into_response()
        });
    }
    let why =
        json!({"error": "send the token that `keelway proxy` printed, as `Authorization: Bearer TOKEN`"});
    (StatusCode::UNAUTHORIZED, [(header::WWW_AUTHENTICATE, "Bearer")], Json(why)).into_response()
}

fn status(exit: Exit) -> StatusCode {
    match exit {
        Exit::Done => StatusCode::OK,
        Exit::Refused => StatusCode::CONFLICT,
        Exit::NotYet => StatusCode::FORBIDDEN,
        Exit::Unknown => StatusCode::GATEWAY_TIMEOUT,
        Exit::Usage => StatusCode::BAD_REQUEST,
        Exit::Local => StatusCode::INTERNAL_SERVER_ERROR,
        Exit::Broken => StatusCode::BAD_GATEWAY,
    }
}

struct Failure(anyhow::Error);

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (status(Exit::of(&self.0)), Json(json!({"error": format!("{:#}", self.0)}))).into_response()
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Writing {
    id: Option<String>,
    expect_seq: Option<Seq>,
}

async fn write(
    State(proxy): State<Arc<Proxy>>,
    Path(ns): Path<String>,
    uri: Uri,
    headers: HeaderMap,
    payload: Result<Bytes, BytesRejection>,
) -> Result<Response, Failure> {
    // `Query` would give all bytes that are not UTF-8 one meaning, and so make different IDs one.
    percent_decode_str(uri.query().unwrap_or_default())
        .decode_utf8()
        .map_err(|_| Exit::Usage.because("the query must be UTF-8: write a binary ID in hexadecimal"))?;
    let Query(Writing { mut id, expect_seq }) =
        Query::try_from_uri(&uri).map_err(|why| Exit::Usage.because(why))?;
    let Proxy { context, signer, .. } = &*proxy;
    for key in headers.get_all("idempotency-key") {
        let key = str::from_utf8(key.as_bytes())
            .map_err(|_| Exit::Usage.because("Idempotency-Key must be UTF-8"))?;
        if id.get_or_insert_with(|| key.into()) != key {
            return Err(Exit::Usage
                .because("the write has two IDs that differ: give `id` or one Idempotency-Key")
                .into());
        }
    }
    if id.as_deref() == Some("") {
        return Err(Exit::Usage.because("the write's ID is empty: give one, or leave it out").into());
    }
    let payload = match payload {
        Err(why) if why.status() == StatusCode::PAYLOAD_TOO_LARGE => {
            let refused = Written::bare(Outcome::Refused(Refusal::TooLarge));
            return Ok((why.status(), Json(Report::new(&refused, id.as_deref(), None))).into_response());
        }
        payload => payload.map_err(|why| Exit::Usage.because(why))?,
    };
    let draft = Draft::shared(context.ns(&ns)?, signer.key.clone(), Action::data(payload));
    let written = context.client()?.send(Draft { id: id.clone(), expect_seq, ..draft }).await;
    let report = Report::new(&written, id.as_deref(), Some(&signer.name));
    Ok((status(report.exit), Json(report)).into_response())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Reading {
    from: Option<String>,
    to: Option<Seq>,
    #[serde(default)]
    follow: bool,
}

/// An error after the first line cuts the response short, so that the caller's HTTP client sees it.
async fn entries(
    State(proxy): State<Arc<Proxy>>,
    Path(ns): Path<String>,
    version: Version,
    query: Result<Query<Reading>, QueryRejection>,
) -> Result<Response, Failure> {
    if version < Version::HTTP_11 {
        let why =
            json!({"error": "read with HTTP/1.1, in which an answer that is cut short does not look whole"});
        return Ok((StatusCode::HTTP_VERSION_NOT_SUPPORTED, Json(why)).into_response());
    }
    let Query(Reading { from, to, follow }) = query.map_err(|why| Exit::Usage.because(why))?;
    let from = from
        .map_or(Ok(Start::Earliest), |from| read::start(&from))
        .map_err(|why| Exit::Usage.because(why))?;
    let read = Read { from, to, follow, ..Read::new(proxy.context.ns(&ns)?).key(&proxy.signer.key) };
    let reading = (proxy.context.client()?.read(read).await?, proxy.stop.clone());
    let pages = stream::try_unfold(reading, |(mut reader, stop): (Reader, CancellationToken)| async {
        let next = stop.run_until_cancelled(reader.next_batch()).await.context("the proxy is stopping")?;
        let Some(batch) = next else { return anyhow::Ok(None) };
        let mut lines = Vec::new();
        batch?.entries.iter().try_for_each(|entry| print::json_line(&mut lines, &EntryJson::new(entry)))?;
        Ok(Some((lines, (reader, stop))))
    });
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(pages)).into_response())
}
