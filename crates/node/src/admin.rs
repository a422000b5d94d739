//! The admin port: status, metrics and an operator's commands. Whoever can reach it is trusted.

use crate::driver::Driver;
use crate::http::{Problem, Server, health, may_write};
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use keelway_core::Command;
use keelway_format::{Prefix, PublicKey};
use keelway_protocol::Trust;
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

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Block {
    app: PublicKey,
    blocked: bool,
}

pub fn server(driver: Arc<Driver>, trust: Trust, node: PublicKey) -> Server {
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
        .route(
            "/block",
            post(async |node: Node, Json(Block { app, blocked })| {
                obey(node, Command::Block { app, blocked })
            }),
        )
        .route("/may-write", may_write(driver.clone(), trust, node))
        .layer(middleware::from_fn(refuse_web_pages))
        .merge(health())
        .route("/status", get(async |State(driver): Node| Json(driver.status())))
        .route("/apps", get(async |State(driver): Node| Json(driver.apps())))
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
    let text = driver.metrics.encode(&driver.status(), driver.peers.link_count());
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}
