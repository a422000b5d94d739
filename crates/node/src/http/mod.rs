//! The client port: the binary protocol over WebSocket, the HTTP API, and health checks.
//!
//! The HTTP API is a client like any other. Each request runs `keelway-protocol` over a session
//! with this node's core, so retries, proofs and gap-free reading are not written a second time.

mod body;
mod certificate;
mod connection;
mod deletions;
mod entries;
mod events;
mod extract;
mod feed;
mod local;
mod lookups;
mod origins;
mod overflow;
mod policy;
mod problem;
mod replays;
mod rights;
mod server;
mod socket;
mod steps;
mod throttled;
mod usage;
mod writes;

pub use body::read_body;
pub use certificate::Certificate;
pub use deletions::{Deletions, ends_in_deletion};
pub use extract::bearer;
pub use local::compute;
pub use origins::Origins;
pub use problem::Problem;
pub use rights::may_write;
pub use server::Server;
pub use usage::SignedUsage;

use crate::backup::SetAside;
use crate::driver::Driver;
use crate::seats::Seats;
use crate::stopping::Stopping;
use crate::{config, console};
use axum::extract::State;
use axum::http::{HeaderValue, StatusCode, header};
use axum::routing::{get, post};
use axum::{Router, middleware};
use keelway_format::{FirstPolicy, PublicKey, SecretKey, wire};
use keelway_protocol::Trust;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tower_http::set_header::SetResponseHeaderLayer;

const OPENAPI: &str = include_str!("openapi.json");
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
    replays: replays::Replays,
    stopping: Stopping,
    set_aside: SetAside,
    readings: Arc<crate::slowness::Readings>,
}

/// The part of the core's status that anybody may see.
pub struct Glance {
    pub seats: Seats,
    pub operators: BTreeMap<PublicKey, String>,
    pub retired: Vec<PublicKey>,
}

impl Api {
    fn new(driver: Arc<Driver>, trust: Trust, node: PublicKey) -> Self {
        Self {
            driver,
            trust,
            node,
            is_admin: false,
            glance: Mutex::new(None),
            replays: Default::default(),
            stopping: Stopping::default(),
            set_aside: SetAside::default(),
            readings: Arc::default(),
        }
    }

    pub fn glance(&self) -> Arc<Glance> {
        let take = || {
            let mut status = self.driver.status();
            let operators = std::mem::take(&mut status.operators);
            let retired = std::mem::take(&mut status.retired);
            let seats =
                Seats::of(status, self.readings.recent(&self.driver.trace()), self.driver.clock.now().wall);
            (Arc::new(Glance { seats, operators, retired }), Instant::now())
        };
        let mut last = self.glance.lock();
        last.take_if(|(_, at)| at.elapsed() > GLANCE_CACHE);
        last.get_or_insert_with(take).0.clone()
    }
}

pub fn server(
    driver: Arc<Driver>,
    config::Config { clients: config, data, .. }: &config::Config,
    founding: Arc<FirstPolicy>,
    key: &SecretKey,
) -> anyhow::Result<Server> {
    let api = Api::new(driver.clone(), Trust::founded(founding)?, key.public());
    let api = Arc::new(Api { set_aside: SetAside::find(data), ..api });
    tokio::spawn(api.readings.clone().keep(driver.clone()));
    let console = if config.console { console::routes(api.clone()) } else { Router::new() };
    let origins = Origins::new(&config.origins)?;
    let router = Router::new()
        .route("/v1/network", get(lookups::network))
        .route("/v1/nodes", get(lookups::nodes))
        .route("/v1/usage", get(usage::get))
        .route("/v1/seats", get(lookups::seats))
        .route("/v1/children", get(lookups::children))
        .route("/v1/stopping", post(lookups::stopping))
        .route("/v1/ns/{id}", get(lookups::namespace))
        .route("/v1/ns/{id}/head", get(lookups::head))
        .route("/v1/ns/{id}/policy", get(policy::get))
        .route("/v1/ns/{id}/entries", get(entries::get))
        .route("/v1/events", get(events::get))
        .route("/v1/ns/{id}/writes", post(writes::post))
        .route("/v1/openapi.json", get(async || ([(header::CONTENT_TYPE, "application/json")], OPENAPI)))
        .with_state(api.clone())
        .route(wire::PATH, get(socket::upgrade))
        .route_layer(middleware::from_fn_with_state(origins.clone(), origins::refuse_others))
        .merge(console.with_state(api))
        .merge(health())
        .fallback(async || Problem::no_route(StatusCode::NOT_FOUND, "no_such_path"))
        .method_not_allowed_fallback(async || {
            Problem::no_route(StatusCode::METHOD_NOT_ALLOWED, "wrong_method")
        })
        .layer(SetResponseHeaderLayer::if_not_present(
            header::CACHE_CONTROL,
            HeaderValue::from_static("no-store"),
        ))
        .layer(origins.cors());
    Server::for_clients(driver.clone(), router.with_state(driver), config, key)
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
