//! Which web pages may call this node. Rights come from signatures and never from cookies, so by default any may.

use super::Problem;
use anyhow::{Context, Result};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use std::{sync::Arc, time::Duration};
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};

const PREFLIGHT_CACHE: Duration = Duration::from_secs(7200);

/// `None` stands for all.
#[derive(Clone)]
pub struct Origins(Option<Arc<[HeaderValue]>>);

impl Origins {
    pub fn new(origins: &[String]) -> Result<Self> {
        let listed: Result<_, _> =
            origins.iter().map(|origin| origin.trim_end_matches('/').parse()).collect();
        let listed = listed.context("write each of clients.origins like https://example.com")?;
        let any = origins.is_empty() || origins.iter().any(|origin| origin == "*");
        Ok(Self((!any).then_some(listed)))
    }

    pub fn cors(&self) -> CorsLayer {
        CorsLayer::new()
            .allow_origin(
                self.0.as_ref().map_or(AllowOrigin::any(), |listed| AllowOrigin::list(listed.to_vec())),
            )
            .allow_methods([Method::GET, Method::POST])
            .allow_headers(AllowHeaders::mirror_request())
            .max_age(PREFLIGHT_CACHE)
    }
}

/// Browsers apply no CORS to a WebSocket, and send a plain POST before they ask. They do name the page in both.
pub async fn refuse_others(State(Origins(listed)): State<Origins>, request: Request, next: Next) -> Response {
    if listed
        .zip(request.headers().get(header::ORIGIN))
        .is_none_or(|(listed, origin)| listed.contains(origin))
    {
        return next.run(request).await;
    }
    let (why, hint) =
        ("this node does not serve this web page", "ask its operator to add it to clients.origins");
    Problem::new(StatusCode::FORBIDDEN, "wrong_origin", why, hint).into_response()
}
