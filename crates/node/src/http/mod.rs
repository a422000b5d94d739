//! The client port: the binary protocol over WebSocket, the HTTP API, and health checks.
//!
//! The HTTP API is a client like any other. Each request runs `keelway-protocol` over a session
//! with this node's core, so retries, proofs and gap-free reading are not written a second time.

mod certificate;
mod entries;
mod extract;
mod local;
mod lookups;
mod policy;
mod problem;
mod rights;
mod server;
mod socket;
mod writes;

pub use extract::bearer;
pub use local::compute;
pub use problem::Problem;
pub use rights::may_write;
pub use server::Server;

use crate::driver::Driver;
use crate::seats::Seats;
use crate::{config, console};
use anyhow::Context;
use axum::Router;
use axum::extract::State;
use axum::http::{Method, StatusCode, header};
use axum::routing::{get, post};
use keelway_format::{FirstPolicy, PublicKey, wire};
use keelway_protocol::Trust;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};

const OPENAPI: &str = include_str!("openapi.json");
const PREFLIGHT_CACHE: Duration = Duration::from_secs(7200);
/// Anybody may ask for the seats, and listing them takes the core's time.
const GLANCE_CACHE: Duration = Duration::from_millis(100);

/// What the API's requests share.
pub struct Api {
    pub driver: Arc<Driver>,
    pub trust: Trust,
    pub node: PublicKey,
    /// Whether the callers are the node's operator, for whom it asks in its own name.
    is_admin: bool,
    glance: Mutex<Option<(Arc<Glance>, Instant)>>,
    replays: Arc<Semaphore>,
}

/// The part of the core's status that anybody may see.
pub struct Glance {
    pub seats: Seats,
    pub operators: BTreeMap<PublicKey, String>,
}

impl Api {
    fn new(driver: Arc<Driver>, trust: Trust, node: PublicKey) -> Self {
        let replays = Arc::new(Semaphore::new(policy::REPLAYS_AT_ONCE));
        Self { driver, trust, node, is_admin: false, glance: Mutex::new(None), replays }
    }

    pub fn glance(&self) -> Arc<Glance> {
        let take = || {
            let mut status = self.driver.status();
            let operators = std::mem::take(&mut status.operators);
            let seats = Seats::of(status, self.driver.clock.now().wall);
            (Arc::new(Glance { seats, operators }), Instant::now())
        };
        let mut last = self.glance.lock();
        last.take_if(|(_, at)| at.elapsed() > GLANCE_CACHE);
        last.get_or_insert_with(take).0.clone()
    }
}

pub fn server(
    driver: Arc<Driver>,
    config: &config::Clients,
    founding: Arc<FirstPolicy>,
    node: PublicKey,
) -> anyhow::Result<Server> {
    let api = Arc::new(Api::new(driver.clone(), Trust::founded(founding)?, node));
    let router = if config.console { console::routes(api.clone()) } else { Router::new() };
    let router = router
        .route("/v1/network", get(lookups::network))
        .route("/v1/nodes", get(lookups::nodes))
        .route("/v1/seats", get(lookups::seats))
        .route("/v1/ns/{id}", get(lookups::namespace))
        .route("/v1/ns/{id}/head", get(lookups::head))
        .route("/v1/ns/{id}/policy", get(policy::get))
        .route("/v1/ns/{id}/entries", get(entries::get))
        .route("/v1/ns/{id}/writes", post(writes::post))
        .route("/v1/openapi.json", get(async || ([(header::CONTENT_TYPE, "application/json")], OPENAPI)))
        .with_state(api)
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
