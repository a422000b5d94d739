//! The admin port: status, metrics and an operator's commands. Whoever can reach it is trusted.

use crate::driver::Driver;
use crate::http::{Problem, Server, health};
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use keelway_core::Command;
use keelway_format::{Prefix, PublicKey};
use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};
use prometheus_client::registry::Registry;
use serde::Deserialize;
use serde_json::{Value, json};
use std::sync::Arc;

type Node = State<Arc<Driver>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Move {
    committee: Prefix,
    nodes: Vec<PublicKey>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Carve {
    prefix: Prefix,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Transfer {
    committee: Prefix,
    to: Option<PublicKey>,
}

pub fn server(driver: Arc<Driver>) -> Server {
    let router = Router::new()
        .route("/drain", post(async |node: Node| obey(node, Command::Drain)))
        .route("/vouch", post(async |node: Node| obey(node, Command::Vouch)))
        .route(
            "/move",
            post(async |node: Node, Json(Move { committee, nodes })| {
                obey(node, Command::Move { committee, nodes })
            }),
        )
        .route(
            "/carve",
            post(async |node: Node, Json(Carve { prefix })| obey(node, Command::Carve { prefix })),
        )
        .route(
            "/transfer",
            post(async |node: Node, Json(Transfer { committee, to })| {
                obey(node, Command::Transfer { committee, to })
            }),
        )
        .layer(middleware::from_fn(refuse_web_pages))
        .merge(health())
        .route("/status", get(async |State(driver): Node| Json(driver.status())))
        .route("/metrics", get(metrics));
    Server::for_admin(driver.clone(), router.with_state(driver))
}

fn obey(State(driver): Node, command: Command) -> Result<Json<Value>, Problem> {
    tracing::info!(?command, "admin call");
    let hint = "GET /status shows this node's committees and their leaders";
    driver
        .command(command)
        .map_err(|why| Problem::new(StatusCode::CONFLICT, "command_refused", why, hint))?;
    Ok(Json(json!({ "started": true })))
}

/// Any page open in an operator's browser can post to loopback. Browsers, and only they, say so.
async fn refuse_web_pages(request: Request, next: Next) -> Response {
    if request.headers().contains_key(header::ORIGIN) {
        let why = "a web page may not command a node";
        return Problem::new(StatusCode::FORBIDDEN, "from_web_page", why, "use curl or keelway")
            .into_response();
    }
    next.run(request).await
}

async fn metrics(State(driver): Node) -> impl IntoResponse {
    let mut registry = Registry::with_prefix("keelway");
    driver.metrics.register(&mut registry);
    let status = driver.status();
    let count = |holds: &dyn Fn(&keelway_core::ReplicaStatus) -> bool| {
        status.replicas.iter().filter(|each| holds(each)).count()
    };
    for (name, help, value) in [
        ("ready", "Whether /readyz answers 200", usize::from(status.ready)),
        ("replicas", "Committees that this node holds a replica of", status.replicas.len()),
        ("replicas_leaderless", "Replicas that know no leader", count(&|replica| replica.leader.is_none())),
        ("replicas_gated", "Replicas behind the restart gate", count(&|replica| replica.gated)),
        ("replicas_leading", "Committees that this node leads", count(&|replica| replica.leads)),
        ("replicas_catching_up", "Replicas that are copying data", count(&|replica| replica.catching_up)),
        ("namespaces_awake", "Namespaces in memory", status.namespaces_awake),
        ("flush_age_ms", "How long the flush under way has taken", status.flush_age_ms as usize),
        ("sessions", "Open client sessions", status.sessions),
        ("links", "Links to other nodes", driver.peers.link_count()),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    for (name, value) in json!(status.counters).as_object().into_iter().flatten() {
        if let Some(value) = value.as_u64() {
            registry.register(name, "The counter of this name in /status", ConstCounter::new(value));
        }
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}
