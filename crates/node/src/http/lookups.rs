//! The calls that ask one question.

use super::extract::{Namespace, Params, Span, access, bearer};
use super::local::Local;
use super::{Api, Problem};
use crate::budget::Account;
use crate::seats::Seats;
use crate::stopping::Notice;
use axum::Extension;
use axum::{Json, extract::State, http::HeaderMap, http::StatusCode};
use keelway_core::Children;
use keelway_format::{Head, NodeInfo, Prefix, wire};
use keelway_protocol::{Access, Answer, Question, ReadError};
use keelway_roster::Site;
use rand::seq::SliceRandom;
use serde::Deserialize;
use serde_json::{Value, json};
use std::{sync::Arc, time::Instant};

const DEFAULT_NODES: usize = 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Asking {
    pub token: Option<String>,
    #[serde(default)]
    pub timeout: Span,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sample {
    limit: Option<usize>,
    site: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    limit: Option<usize>,
    from: Option<Prefix>,
    #[serde(default)]
    ping: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parent {
    #[serde(default)]
    of: Prefix,
    #[serde(default)]
    from: Prefix,
}

pub async fn network(State(api): State<Arc<Api>>) -> Json<Value> {
    let (network, time) = (api.trust.network(), api.driver.clock.now().wall);
    Json(
        json!({ "network": network, "node": api.node, "peer_address": api.driver.peers.advertised, "time": time.0, "version": wire::VERSION }),
    )
}

/// A random sample, so that clients who take the first spread themselves out.
pub async fn nodes(
    State(api): State<Arc<Api>>,
    Params(Sample { limit, site }): Params<Sample>,
) -> Json<Value> {
    let mut nodes = api.driver.peers.nodes();
    nodes.retain(|node| site.as_ref().is_none_or(|site| Site(&node.site) == Site(site)));
    nodes.shuffle(&mut rand::rng());
    let glance = api.glance();
    let describe = |node: &Arc<NodeInfo>| json!({ "retired": glance.retired.contains(&node.key), "name": node.name, "key": node.key, "operator": node.operator, "site": node.site, "url": node.url });
    let sample: Value = nodes.iter().take(limit.unwrap_or(DEFAULT_NODES)).map(describe).collect();
    Json(json!({ "nodes": sample, "total": nodes.len() }))
}

pub async fn seats(
    State(api): State<Arc<Api>>,
    Params(Listing { limit, from, ping }): Params<Listing>,
) -> Json<Seats> {
    if ping {
        _ = api.driver.command(keelway_core::Command::PingColleagues);
    }
    let seats = api.glance().seats.page(from, limit.unwrap_or(usize::MAX));
    let mut others_stopping = api.stopping.nodes(Instant::now());
    let stopping = others_stopping.extract_if(.., |node| *node == api.node).count() > 0;
    let (time, process) = (api.driver.clock.now().wall.0, api.driver.peers.process as u32 | 1);
    let (starting, set_aside) = (!api.driver.has_asked_for_decrees(), api.set_aside.left());
    Json(Seats { time, process, starting, stopping, others_stopping, set_aside, ..seats })
}

pub async fn children(
    State(api): State<Arc<Api>>,
    Params(Parent { of, from }): Params<Parent>,
) -> Json<Children> {
    Json(api.driver.children_elsewhere(of, from))
}

pub async fn stopping(
    State(api): State<Arc<Api>>,
    Params(notice): Params<Notice>,
    headers: HeaderMap,
) -> Result<Json<Notice>, Problem> {
    let (network, now, glance) = (api.trust.network(), api.driver.clock.now().wall, api.glance());
    let is_node = |key| key == api.node || api.driver.peers.nodes().iter().any(|known| known.key == key);
    let may_sign =
        |key| glance.operators.contains_key(&key) || (is_node(key) && !glance.retired.contains(&key));
    if !bearer(&headers).and_then(|token| notice.signer(network, api.node, token, now)).is_some_and(may_sign)
    {
        let why = "the notice has no recent signature of an operator or a node in this node's roster";
        return Err(Problem::new(
            StatusCode::FORBIDDEN,
            "not_entitled",
            why,
            "use `keelway node ok-to-stop`",
        ));
    }
    let node = notice.node.unwrap_or(api.node);
    if is_node(node) {
        api.stopping.hear(node, notice, Instant::now());
    }
    Ok(Json(notice))
}

pub async fn namespace(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Arc<Account>>,
    Namespace(ns): Namespace,
    Params(asking): Params<Asking>,
) -> Result<Json<Value>, Problem> {
    let location =
        match Local::ask(&api, &account, ns, Access::Public, Question::Locate, asking.timeout.0).await? {
            Answer::Location(location) if location.size > 0 => location,
            _ => return Err(ReadError::NotFound.into()),
        };
    let leader = location.members.iter().find(|member| member.key == location.leader);
    Ok(Json(json!({
        "ns": ns,
        "last_seq": location.size,
        "members": location.members.iter().map(|member| &member.name).collect::<Vec<_>>(),
        "leader": leader.map(|leader| &leader.name),
        "leader_url": leader.map(|leader| &leader.url),
    })))
}

pub async fn head(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Arc<Account>>,
    Namespace(ns): Namespace,
    Params(Asking { token, timeout }): Params<Asking>,
    headers: HeaderMap,
) -> Result<Json<Value>, Problem> {
    match Local::ask(&api, &account, ns, access(token.as_deref(), &headers)?, Question::Head, timeout.0)
        .await?
    {
        Answer::Head(head) if head.item.size > 0 => {
            let (Head { size, root, policy_hash, time, .. }, committee) =
                (head.item, head.certificate.statement.committee);
            let mut answer = json!({
                "ns": ns, "last_seq": size, "root": root, "policy_hash": policy_hash, "time": time.0, "committee": committee,
            });
            if let era @ 1.. = head.certificate.statement.era() {
                answer["era"] = era.into();
            }
            Ok(Json(answer))
        }
        _ => Err(ReadError::NotFound.into()),
    }
}
