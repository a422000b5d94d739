//! What all the proxy's calls share: the token, the key that signs, the parameters and the form of answers.

use super::budget::{CALLS, LEAST_WRITE_BYTES};
use super::{Proxy, connections::Caller};
use crate::{context::Signer, exit::Exit, home::Label, report::Report, values};
use anyhow::{Result, ensure};
use axum::body::{Bytes, HttpBody};
use axum::extract::{ConnectInfo, FromRequest, FromRequestParts, Path, Query, Request, State};
use axum::http::{HeaderValue, StatusCode, Uri, header, request::Parts};
use axum::response::{IntoResponse, Response};
use axum::{Json, middleware::Next};
use futures::TryStreamExt;
use keelway_client::{
    Client, Doubt, ExportError, GatheredId, GroupError, Outcome, Point, ReadError, Written,
};
use keelway_format::{Era, NsId, Refusal, Seq};
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::sync::Arc;
use subtle::ConstantTimeEq;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use utoipa::{IntoParams, IntoResponses, ToSchema};

const BODY_BYTES: usize = 8 << 20;
/// A worker answers a claim with all of its places at once. A body of unknown length is reckoned at the most that it
/// may have, so only one that names its length may have this much.
const PLACES_BYTES: usize = 48 << 20;
/// Calls under these count as writes, in the budget and when the proxy stops, unless their method is safe.
const WRITE_PATHS: [&str; 2] = ["/v1/ns", "/v1/apps"];

/// Lets in a call that has the token, once there is room for its body.
pub async fn guard(
    State(proxy): State<Arc<Proxy>>,
    ConnectInfo(caller): ConnectInfo<Caller>,
    request: Request,
    next: Next,
) -> Response {
    // The server hangs up on a body that was left unread. A caller that was not told would lose its next call.
    let last = |answer: Response| ([(header::CONNECTION, "close")], answer).into_response();
    admit(&proxy, caller, request, next).await.unwrap_or_else(|early| last(*early))
}

/// The error is an answer that came before the body's end.
async fn admit(
    proxy: &Proxy,
    caller: Caller,
    request: Request,
    next: Next,
) -> Result<Response, Box<Response>> {
    let given =
        request.headers().get(header::AUTHORIZATION).and_then(|value| value.as_bytes().split_at_checked(7));
    if !given.is_some_and(|(scheme, token)| {
        scheme.eq_ignore_ascii_case(b"Bearer ") && token.ct_eq(proxy.token.as_bytes()).into()
    }) {
        let why = "send the token that `keelway proxy` printed, as `Authorization: Bearer TOKEN`";
        let answer = Error::new("no_token", why).with(StatusCode::UNAUTHORIZED);
        return Err(([(header::WWW_AUTHENTICATE, "Bearer")], answer).into_response().into());
    }
    let ((mut parts, body), patience) = (request.into_parts(), proxy.context.global.timeout);
    let may_write =
        !parts.method.is_safe() && WRITE_PATHS.iter().any(|path| parts.uri.path().starts_with(path));
    let Some(call) = caller.open_call(parts.method.is_safe()) else {
        let full = format!("the proxy has {CALLS} calls open: end some streams, or run another proxy");
        return Err(Failure(Exit::Unknown.because(full)).into_response().into());
    };
    let is_for_worker = parts.uri.path().starts_with("/v1/workers/");
    let limit = if is_for_worker { PLACES_BYTES } else { BODY_BYTES };
    let most = body.size_hint().upper().map_or(BODY_BYTES, |bytes| limit.min(bytes as usize));
    let weight = |bytes: usize| if may_write { bytes.max(LEAST_WRITE_BYTES) } else { bytes };
    let unsent =
        || Report::new(&Written::bare(Outcome::Unknown(Doubt::Overloaded)), None, None).into_response();
    let place = match weight(most) {
        0 => None,
        bytes => match timeout(patience, proxy.budget.requests.take(parts.uri.path(), bytes, patience)).await
        {
            Ok(Some(place)) => Some(place),
            _ => return Err(unsent().into()),
        },
    };
    let displaced = place.as_ref().map(|place| place.displaced.clone()).unwrap_or_default();
    let Some(body) = displaced.run_until_cancelled(timeout(patience, collect(body, most))).await else {
        return Err(unsent().into());
    };
    let body = body.map_err(usage).and_then(|body| body.map_err(usage));
    let Some(body) = body.map_err(|why| Failure(why).into_response())? else {
        if is_for_worker {
            let why = "a worker's body has at most 48 MiB, or 8 MiB without a Content-Length: give only the places of \
                       its shares, and run more workers";
            return Err(Failure(usage(why)).into_response().into());
        }
        let report = Report::new(&Written::bare(Outcome::Refused(Refusal::TooLarge)), None, None);
        return Err((StatusCode::PAYLOAD_TOO_LARGE, Json(report)).into_response().into());
    };
    place.iter().for_each(|place| place.shrink_to(weight(body.len())));
    parts.extensions.insert(displaced);
    let _writing = if may_write { Some(proxy.writing.read().await) } else { None };
    let answer = keelway_node::contain(next.run(Request::from_parts(parts, body.into()))).await;
    let failed = || Failure(anyhow::anyhow!("the proxy failed: its log says why")).into_response();
    Ok(call.answer(answer.unwrap_or_else(failed)))
}

/// None if the body is longer than `most`. It is copied as it comes, since a chunk keeps a whole buffer of the connection's.
async fn collect(body: axum::body::Body, most: usize) -> Result<Option<Vec<u8>>, axum::Error> {
    let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::with_capacity(most));
    while let Some(chunk) = chunks.try_next().await? {
        if bytes.len() + chunk.len() > most {
            return Ok(None);
        }
        bytes.extend_from_slice(&chunk);
    }
    bytes.shrink_to_fit();
    Ok(Some(bytes))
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

pub fn usage(why: impl std::fmt::Display) -> anyhow::Error {
    Exit::Usage.because(format_args!("{why:#}"))
}

pub type Answer<T> = Result<T, Failure>;

pub struct Failure(anyhow::Error);

#[derive(Serialize, ToSchema)]
pub struct Error {
    /// The cause and its cure.
    error: String,
    /// A word for the cause, which stays the same in later releases.
    code: &'static str,
}

impl Error {
    pub fn new(code: &'static str, why: impl std::fmt::Display) -> Self {
        Self { code, error: format!("{why:#}") }
    }

    pub fn no_route(code: &'static str) -> Self {
        Self::new(code, "the proxy has no such call: GET /openapi.json lists them")
    }

    pub fn with(self, status: StatusCode) -> Response {
        (status, Json(self)).into_response()
    }
}

fn code(error: &anyhow::Error) -> &'static str {
    let outcome = match (error.downcast_ref(), error.downcast_ref(), error.downcast_ref()) {
        (Some(read), ..) | (_, Some(GroupError::Read(read)), _) | (.., Some(ExportError::Read(read))) => {
            return ReadError::code(read);
        }
        (_, Some(GroupError::Write(outcome)), _) => Some(outcome),
        _ => error.downcast_ref(),
    };
    match (outcome, Exit::of(error)) {
        (Some(Outcome::Refused(why)), _) => why.code(),
        (Some(Outcome::NotYet(why)), _) => why.code(),
        (Some(Outcome::Unknown(why)), _) => why.code(),
        (_, Exit::Refused) => "refused",
        (_, Exit::NotYet) => "not_yet",
        (_, Exit::Unknown) => "unavailable",
        (_, Exit::Usage) => "bad_request",
        (_, Exit::Broken) => "broken_promise",
        (_, Exit::Local | Exit::Done) => "internal",
    }
}

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        Error::new(code(&self.0), &self.0).with(status(Exit::of(&self.0)))
    }
}

impl IntoResponse for Report {
    fn into_response(self) -> Response {
        (status(self.exit), Json(self)).into_response()
    }
}

/// The answers to a call that writes.
#[derive(IntoResponses)]
#[expect(dead_code, reason = "it only describes them")]
pub enum Outcomes {
    /// Saved.
    #[response(status = 200)]
    Saved(Report),
    /// A bad request. Nothing was sent.
    #[response(status = 400)]
    Bad(Error),
    /// Not yet. Mend the cause, and repeat the call with this `id`.
    #[response(status = 403)]
    NotYet(Report),
    /// Refused for ever.
    #[response(status = 409)]
    Refused(Report),
    /// Refused as too large.
    #[response(status = 413)]
    TooLarge(Report),
    /// Unknown. Repeat the call with this `id`.
    #[response(status = 504)]
    Unknown(Report),
}

/// How a call that writes nothing can fail.
#[derive(IntoResponses)]
#[expect(dead_code, reason = "it only describes them")]
pub enum Failures {
    /// A bad request.
    #[response(status = 400)]
    Bad(Error),
    /// Not found, or the key may not read it.
    #[response(status = 403)]
    NotYet(Error),
    /// A rejected entry holds up a worker's only namespace, or the proxy itself has failed.
    #[response(status = 500)]
    Local(Error),
    /// A proof failed.
    #[response(status = 502)]
    Broken(Error),
    /// No answer in time.
    #[response(status = 504)]
    Unknown(Error),
}

/// Bytes, as they are.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "it only describes them")]
pub struct Binary(Vec<u8>);

/// A number, `NUMBER@ERA` after a recovery, or a cursor.
#[derive(Clone, Deserialize, ToSchema)]
#[serde(untagged, expecting = "give a whole number, NUMBER@ERA or a cursor")]
pub enum Number {
    Whole(u64),
    Text(String),
}

impl Number {
    pub fn point(&self) -> Result<Point> {
        match self {
            Self::Whole(seq) => Ok(Point::from(*seq)),
            Self::Text(text) => text.parse().map_err(usage),
        }
    }

    /// The expected number and the era of a write with these parameters, whose action names `other`.
    pub fn resolve(
        ns: NsId,
        expect_seq: Option<&Self>,
        era: Option<&Self>,
        other: Option<Point>,
    ) -> Result<(Option<Seq>, Option<Era>)> {
        let expected = expect_seq.map(Self::point).transpose()?;
        let era = era.map(Self::point).transpose()?.map(Point::as_era).transpose().map_err(usage)?;
        Ok((expected.map(Point::expected), values::era_of(ns, expected.into_iter().chain(other), era)?))
    }
}

/// A JSON body, whatever type its request names.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Failure;

    async fn from_request(request: Request, state: &S) -> Answer<Self> {
        Ok(Self(serde_json::from_slice(&Bytes::from_request(request, state).await?).map_err(usage)?))
    }
}

/// Stands for the body of a call that takes none, so that options which are put there are not passed over.
pub struct NoBody;

impl<S: Send + Sync> FromRequest<S> for NoBody {
    type Rejection = Failure;

    async fn from_request(request: Request, state: &S) -> Answer<Self> {
        let body = Bytes::from_request(request, state).await?;
        if body.trim_ascii().is_empty() || serde_json::from_slice::<Option<Nothing>>(&body).is_ok() {
            return Ok(Self);
        }
        Err(usage("this call takes no body: give its options in the query").into())
    }
}

/// The namespace that a call's path names.
#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
pub struct Ns {
    /// A namespace's name or ID.
    #[param(value_type = String)]
    pub ns: NsId,
}

impl FromRequestParts<Arc<Proxy>> for Ns {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, proxy: &Arc<Proxy>) -> Answer<Self> {
        let Path(text): Path<String> = Path::from_request_parts(parts, proxy).await.map_err(usage)?;
        Ok(Self { ns: proxy.context.ns(&text)? })
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct As {
    /// The local key that signs, in place of the proxy's own.
    #[param(value_type = Option<String>)]
    key: Option<Label>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nothing {}

/// A call's key, and its other parameters.
pub struct Call<Q = Nothing> {
    pub proxy: Arc<Proxy>,
    pub client: Client,
    pub signer: Signer,
    pub query: Q,
    /// It is cancelled when the call must give its room to another.
    pub displaced: CancellationToken,
    idempotency_keys: Vec<HeaderValue>,
}

impl<Q> Call<Q> {
    /// The one ID that the `id` parameter and the `Idempotency-Key` headers give.
    pub fn id(&self, id: Option<String>) -> Result<Option<String>> {
        // A query makes a space of the `+` in a gathered write's ID, which as a name would save that write again.
        let gathered = id.as_ref().map(|id| id.replace(' ', "+"));
        let mut id = gathered.filter(|id| GatheredId::from_text(id).is_some()).or(id);
        for key in &self.idempotency_keys {
            let key = str::from_utf8(key.as_bytes()).map_err(|_| usage("Idempotency-Key must be UTF-8"))?;
            let is_alike = id.get_or_insert_with(|| key.into()) == key;
            ensure!(is_alike, usage("the write has two IDs that differ: give `id` or one Idempotency-Key"));
        }
        Ok(id)
    }
}

impl<Q: DeserializeOwned> FromRequestParts<Arc<Proxy>> for Call<Q> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, proxy: &Arc<Proxy>) -> Answer<Self> {
        // `Query` would give all bytes that are not UTF-8 one meaning, and so make different IDs one.
        let text = parts.uri.query().unwrap_or_default();
        percent_decode_str(text)
            .decode_utf8()
            .map_err(|_| usage("the query must be UTF-8: write a binary ID in hexadecimal"))?;
        let Query(As { key }) = Query::try_from_uri(&parts.uri).map_err(usage)?;
        let others = Vec::from_iter(text.split('&').filter(|pair| !pair.starts_with("key="))).join("&");
        let Query(query) = Query::try_from_uri(&Uri::try_from(format!("/?{others}"))?).map_err(usage)?;
        let signer = key.map_or_else(|| Ok(proxy.signer.clone()), |name| proxy.key(name))?;
        let idempotency_keys = parts.headers.get_all("idempotency-key").iter().cloned().collect();
        Ok(Self {
            proxy: proxy.clone(),
            client: proxy.context.client()?.clone(),
            signer,
            query,
            displaced: parts.extensions.get().cloned().unwrap_or_default(),
            idempotency_keys,
        })
    }
}

impl Proxy {
    pub fn key(&self, name: Label) -> Result<Signer> {
        let mut keys = self.keys.lock().expect("no holder panics");
        if !keys.contains_key(&name) {
            ensure!(
                self.all_keys,
                usage(format_args!("the proxy does not sign as {name}: start it with --keys {name}"))
            );
            keys.insert(
                name.clone(),
                Signer { key: self.context.home.key(&name).map_err(usage)?.into(), name: name.clone() },
            );
        }
        Ok(keys[&name].clone())
    }

    pub fn need_admin(&self) -> Result<()> {
        ensure!(self.admin, usage("the proxy gives no rights and changes no policy: start it with --admin"));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_chunk_of_a_body_is_kept() {
        for (most, whole) in [(100, Some(vec![b'x'; 100])), (99, None)] {
            let buffer = Arc::<[u8]>::from(*b"x");
            let chunks = futures::stream::iter((0..100).map(move |_| {
                assert_eq!(Arc::strong_count(&buffer), 1);
                std::io::Result::Ok(Bytes::from_owner(buffer.clone()))
            }));
            assert_eq!(collect(axum::body::Body::from_stream(chunks), most).await.unwrap(), whole);
        }
    }
}
