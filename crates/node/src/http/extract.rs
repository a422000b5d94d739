//! The parts of a request, with a [`Problem`] for each that is wrong.

use super::Problem;
use axum::extract::{FromRequestParts, Path, Query};
use axum::http::{HeaderMap, HeaderName, header, request::Parts};
use keelway_format::NsId;
use keelway_protocol::Access;
use mime::Mime;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use std::time::Duration;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
const LONGEST_SPAN: Duration = Duration::from_secs(300);

/// The ID in the path.
pub struct Namespace(pub NsId);

impl<S: Send + Sync> FromRequestParts<S> for Namespace {
    type Rejection = Problem;
    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let why = "a namespace's ID is 64 hexadecimal digits, which `keelway ns show NAME` prints";
        Path::from_request_parts(parts, state)
            .await
            .map(|Path(id)| Self(id))
            .map_err(|_| Problem::bad_request(why))
    }
}

/// The query string.
pub struct Params<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Params<T> {
    type Rejection = Problem;
    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        Query::try_from_uri(&parts.uri).map(|Query(params)| Self(params)).map_err(Problem::bad_request)
    }
}

/// A length of time, as in `30s` or `500ms`. A bare number is seconds. The default is a time-out's.
#[derive(Clone, Copy)]
pub struct Span(pub Duration);

impl Default for Span {
    fn default() -> Self {
        Self(DEFAULT_TIMEOUT)
    }
}

impl<'de> Deserialize<'de> for Span {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let span = text.parse().map(Duration::from_secs).or_else(|_| crate::duration::parse(&text));
        let span = span.ok().filter(|span| *span <= LONGEST_SPAN);
        span.map(Self).ok_or_else(|| D::Error::custom("write a time like 30s or 500ms, of at most 5m"))
    }
}

fn media_types(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = Mime> {
    let lines = headers.get_all(name).into_iter().filter_map(|line| line.to_str().ok());
    lines.flat_map(|line| line.split(',')).filter_map(|one| one.replace([' ', '\t'], "").parse().ok())
}

pub fn is_json(headers: &HeaderMap) -> bool {
    media_types(headers, header::CONTENT_TYPE).any(|one| one.essence_str() == mime::APPLICATION_JSON)
}

/// Whether `Accept` names an event stream, and likes it no less than JSON. A wildcard never gets an endless answer.
pub fn wants_events(headers: &HeaderMap) -> bool {
    let weight = |wanted: Mime| {
        let named = media_types(headers, header::ACCEPT).find(|one| one.essence_str() == wanted)?;
        Some(named.get_param("q").and_then(|q| q.as_str().parse().ok()).unwrap_or(1.0_f32))
    };
    let json = weight(mime::APPLICATION_JSON).unwrap_or(0.0);
    weight(mime::TEXT_EVENT_STREAM).is_some_and(|events| events > 0.0 && events >= json)
}

/// The token in the `Authorization` header. The scheme's name may be in any case.
pub fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

/// A token comes as `token=`, since a browser's `EventSource` sets no headers, or as a bearer's.
pub fn access(token: Option<&str>, headers: &HeaderMap) -> Result<Access, Problem> {
    let Some(text) = token.or_else(|| bearer(headers)) else { return Ok(Access::Public) };
    let why = "that is not a reader's token: pass it whole, as it was printed";
    text.trim().parse().map(Access::Token).map_err(|_| Problem::bad_request(why))
}
