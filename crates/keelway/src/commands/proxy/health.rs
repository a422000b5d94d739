//! What a supervisor and a monitor ask of the proxy.

use super::Proxy;
use super::call::{Answer, Error};
use axum::extract::{MatchedPath, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use std::sync::Arc;
use std::time::Instant;

type Labels = [(&'static str, String); 2];

/// They are labelled by a call's pattern and not by its path, so their number never grows with use.
pub struct Metrics {
    seconds: Family<Labels, Histogram, fn() -> Histogram>,
    open: Gauge,
}

impl Default for Metrics {
    fn default() -> Self {
        // From 1 ms to a minute.
        let seconds: fn() -> Histogram = || Histogram::new(exponential_buckets(0.001, 2.0, 17));
        Self { seconds: Family::new_with_constructor(seconds), open: Gauge::default() }
    }
}

/// A caller that hangs up has its call dropped.
struct Open<'a>(&'a Gauge);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.dec();
    }
}

pub async fn count(State(proxy): State<Arc<Proxy>>, request: Request, next: Next) -> Response {
    let (began, method) = (Instant::now(), request.method().clone());
    let path = request.extensions().get::<MatchedPath>().cloned();
    proxy.metrics.open.inc();
    let _open = Open(&proxy.metrics.open);
    let answer = next.run(request).await;
    // A caller can make up any method, but is then turned away.
    let is_served = !matches!(answer.status(), StatusCode::UNAUTHORIZED | StatusCode::METHOD_NOT_ALLOWED);
    let is_known = is_served && matches!(method.as_str(), "GET" | "POST" | "PUT" | "PATCH" | "DELETE");
    let call = path.filter(|_| is_known).map_or("other".into(), |path| format!("{method} {}", path.as_str()));
    let labels = [("call", call), ("status", answer.status().as_str().into())];
    proxy.metrics.seconds.get_or_create(&labels).observe(began.elapsed().as_secs_f64());
    answer
}

pub async fn live() -> &'static str {
    "live\n"
}

pub async fn ready(State(proxy): State<Arc<Proxy>>) -> Answer<Response> {
    let down = |why: &str| Error::new("not_ready", why).with(StatusCode::SERVICE_UNAVAILABLE);
    Ok(if proxy.stop.is_cancelled() {
        down("the proxy is stopping")
    } else if proxy.context.client()?.url().is_none() {
        down("the proxy is connected to no node, and keeps trying")
    } else {
        "ready\n".into_response()
    })
}

pub async fn metrics(State(proxy): State<Arc<Proxy>>) -> Answer<Response> {
    let (mut registry, mut text) = (Registry::with_prefix("keelway_proxy"), String::new());
    let Metrics { seconds, open } = &proxy.metrics;
    registry.register("call_seconds", "The time from a call to the start of its answer", seconds.clone());
    registry.register("open_calls", "Calls whose answers have not started", open.clone());
    let is_connected = ConstGauge::new(i64::from(proxy.context.client()?.url().is_some()));
    registry.register("connected", "1 while a node is connected", is_connected);
    let answers = ConstGauge::new(proxy.budget.answer_bytes() as u64);
    registry.register("answer_bytes", "Answers that their callers have yet to take", answers);
    prometheus_client::encoding::prometheus_text::encode(&mut text, &registry)?;
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], text).into_response())
}
