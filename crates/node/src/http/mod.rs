//! The client port: the binary protocol over WebSocket, the HTTP API, and health checks.
//!
//! The HTTP API is a client like any other. Each request runs `keelway-protocol` over a session
//! with this node's core, so retries, proofs and gap-free reading are not written a second time.

mod certificate;
mod entries;
mod extract;
mod local;
mod lookups;
mod problem;
mod server;
mod socket;
mod writes;

pub use problem::Problem;
pub use server::Server;

use crate::config;
use crate::driver::Driver;
use anyhow::Context;
use axum::Router;
use axum::extract::State;
use axum::http::{Method, StatusCode, header};
use axum::routing::{get, post};
use keelway_format::{FirstPolicy, PublicKey, wire};
use keelway_protocol::Trust;
use std::{sync::Arc, time::Duration};
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};

const OPENAPI: &str = include_str!("openapi.json");
const PREFLIGHT_CACHE: Duration = Duration::from_secs(7200);

/// What the API's requests share.
struct Api {
    driver: Arc<Driver>,
    trust: Trust,
    node: PublicKey,
}

pub fn server(
    driver: Arc<Driver>,
    config: &config::Clients,
    founding: Arc<FirstPolicy>,
    node: PublicKey,
) -> anyhow::Result<Server> {
    let api = Api { driver: driver.clone(), trust: Trust::founded(founding)?, node };
    let router = Router::new()
        .route("/v1/network", get(lookups::network))
        .route("/v1/nodes", get(lookups::nodes))
        .route("/v1/seats", get(lookups::seats))
        .route("/v1/ns/{id}", get(lookups::namespace))
        .route("/v1/ns/{id}/head", get(lookups::head))
        .route("/v1/ns/{id}/entries", get(entries::get))
        .route("/v1/ns/{id}/writes", post(writes::post))
        .route("/v1/openapi.json", get(async || ([(header::CONTENT_TYPE, "application/json")], OPENAPI)))
        .with_state(Arc::new(api))
        .route(wire::PATH, get(socket::upgrade))
        .merge(health())
        .fallback(async || Problem::no_route(StatusCode::NOT_FOUND, "no_such_path"))
        .method_not_allowed_fallback(async || {
            Problem::no_route(StatusCode::METHOD_NOT_ALLOWED, "wrong_method")
        })
        .layer(cors(&config.origins)?);
    Server::for_clients(driver.clone(), router.with_state(driver), config)
}

pub fn health() -> Router<Arc<Driver>> {
    Router::new().route("/livez", get(async || "live\n")).route("/readyz", get(ready))
}

async fn ready(State(driver): State<Arc<Driver>>) -> Result<&'static str, Problem> {
    let hint = "use another node for now. GET /status on the admin port says what this one waits for";
    let not_ready =
        || Problem::new(StatusCode::SERVICE_UNAVAILABLE, "not_ready", "the node is not ready", hint);
    driver.is_ready().then_some("ready\n").ok_or_else(not_ready)
}

/// Rights come from signatures and never from cookies, so by default any page may call.
fn cors(origins: &[String]) -> anyhow::Result<CorsLayer> {
    let listed: Result<Vec<_>, _> =
        origins.iter().map(|origin| origin.trim_end_matches('/').parse()).collect();
    let listed = listed.context("write each of clients.origins like https://example.com")?;
    let any = origins.is_empty() || origins.iter().any(|origin| origin == "*");
    Ok(CorsLayer::new()
        .allow_origin(if any { AllowOrigin::any() } else { AllowOrigin::list(listed) })
        .allow_methods([Method::GET, Method::POST])
        .allow_headers(AllowHeaders::mirror_request())
        .max_age(PREFLIGHT_CACHE))
}
