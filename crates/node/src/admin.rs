//! The admin port. Its status, metrics and probes are open to whoever can reach it. Commands, and questions
//! about apps and policies, need a [`Token`].

use crate::budget::{Account, keeping};
use crate::config;
use crate::driver::Driver;
use crate::durable::{self, Readers};
use crate::http::{Problem, Server, bearer, health, may_write, read_body};
use axum::extract::{Extension, Request, State};
use axum::http::{StatusCode, header, uri::Authority};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use keelway_core::Command;
use keelway_format::{Consent, Prefix, PublicKey};
use keelway_protocol::Trust;
use serde::Deserialize;
use serde_json::{Value, json};
use std::{net::IpAddr, path::Path, sync::Arc, time::Duration};
use subtle::ConstantTimeEq;

type Node = State<Arc<Driver>>;

/// Shows that a caller can read the node's data folder. It is new at each start, so one that was sent to
/// another program, which held the port while the node was down, is worth nothing.
#[derive(Clone)]
pub struct Token(Arc<str>);

impl Token {
    pub fn issue(file: &Path) -> anyhow::Result<Self> {
        let token = hex::encode(rand::random::<[u8; 32]>());
        durable::replace(file, Readers::Owner, &token)?;
        Ok(Self(token.into()))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Move {
    committee: Prefix,
    nodes: Vec<PublicKey>,
    #[serde(default)]
    consents: Vec<Consent>,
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

pub fn server(
    driver: Arc<Driver>,
    config: &config::Admin,
    token: Token,
    trust: Trust,
    node: PublicKey,
) -> Server {
    let founding = trust.directory().expect("a node knows its founding").founding().clone();
    let router = Router::new()
        .route("/drain", post(async |node: Node| obey(node, Command::Drain)))
        .route("/vouch", post(async |node: Node| obey(node, Command::Vouch)))
        .route(
            "/move",
            post(async |node: Node, Json(Move { committee, nodes, consents })| {
                if !consents.is_empty() {
                    _ = obey(node.clone(), Command::Consent { committee, consents })?;
                }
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
        .route("/restart", post(restart))
        .route("/block", post(block))
        .route("/backup", crate::backup::route(founding, node))
        .route("/may-write", may_write(driver.clone(), trust, node))
        .route("/apps", get(async |State(driver): Node| Json(driver.apps())))
        .route_layer(middleware::from_fn(charge_body))
        .route_layer(middleware::from_fn_with_state(token, require_token))
        .merge(health())
        .route("/status", get(async |State(driver): Node| Json(driver.status())))
        .route("/metrics", get(metrics));
    let is_local = config.listen.ip().is_loopback();
    let router = if is_local { router.layer(middleware::from_fn(refuse_other_hosts)) } else { router };
    Server::for_admin(driver.clone(), router.with_state(driver))
}

fn obey(State(driver): Node, command: Command) -> Result<Json<Value>, Problem> {
    tracing::info!(?command, "admin call");
    let hint = "GET /status shows this node's committees and their leaders";
    driver.command(command).map_err(|why| match why {
        keelway_core::CommandError::NeedsConsent(_) => {
            Problem::new(StatusCode::FORBIDDEN, "needs_consent", why, hint)
        }
        _ => Problem::new(StatusCode::CONFLICT, "command_refused", why, hint),
    })?;
    Ok(Json(json!({ "started": true })))
}

/// The answer may be lost, if the node stops at once.
async fn restart(State(driver): Node) -> Json<Value> {
    tokio::spawn(crate::process::restart(driver));
    Json(json!({ "started": true }))
}

/// Answers once the block would outlast a kill.
async fn block(node: Node, Json(Block { app, blocked }): Json<Block>) -> Result<Json<Value>, Problem> {
    let answer = obey(node.clone(), Command::Block { app, blocked })?;
    await_checkpoint(&node, "the change is in force, but is not on disk yet").await.map(|()| answer)
}

/// Waits for the checkpoint that a command has begun.
pub(crate) async fn await_checkpoint(driver: &Driver, otherwise: &str) -> Result<(), Problem> {
    const PATIENCE: Duration = Duration::from_secs(5);
    const CHECK_EVERY: Duration = Duration::from_millis(5);
    let saved = async {
        while driver.status().syncing {
            tokio::time::sleep(CHECK_EVERY).await;
        }
    };
    let hint = "check the disk, and call again";
    (tokio::time::timeout(PATIENCE, saved).await)
        .map_err(|_| Problem::new(StatusCode::SERVICE_UNAVAILABLE, "not_saved", otherwise, hint))
}

async fn require_token(State(Token(token)): State<Token>, request: Request, next: Next) -> Response {
    if bearer(request.headers()).is_some_and(|shown| shown.as_bytes().ct_eq(token.as_bytes()).into()) {
        return next.run(request).await;
    }
    let why = "this call needs the node's admin token, which changes at each start";
    let hint = "send `Authorization: Bearer TOKEN`, with what admin.token in the node's data folder holds";
    (
        [(header::WWW_AUTHENTICATE, "Bearer")],
        Problem::new(StatusCode::UNAUTHORIZED, "no_admin_token", why, hint),
    )
        .into_response()
}

async fn charge_body(
    Extension(account): Extension<Arc<Account>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let ((parts, body), mut charge) = (request.into_parts(), account.hold(0));
    let body = keeping(read_body(body, &mut charge).await?.into(), charge);
    Ok(next.run(Request::from_parts(parts, body.into())).await)
}

/// A web page whose owner points its name at loopback could otherwise read a port that listens only there.
async fn refuse_other_hosts(request: Request, next: Next) -> Response {
    let is_local = |host: Authority| {
        host.host().eq_ignore_ascii_case("localhost")
            || host.host().trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    };
    if request.headers().get(header::HOST).is_none_or(|host| host.as_bytes().try_into().is_ok_and(is_local)) {
        return next.run(request).await;
    }
    let (why, hint) = ("this port serves only its own host", "call it as localhost, or by its IP address");
    Problem::new(StatusCode::MISDIRECTED_REQUEST, "wrong_host", why, hint).into_response()
}

async fn metrics(State(driver): Node) -> impl IntoResponse {
    let text = driver.metrics.encode(&driver);
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text)
}
