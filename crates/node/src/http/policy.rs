//! `GET /v1/ns/{id}/policy`: the policy in force, replayed from its entries.

use super::extract::{Namespace, Params, access};
use super::local::{Local, compute};
use super::lookups::Asking;
use super::{Api, Problem};
use axum::{Json, extract::State, http::HeaderMap};
use keelway_log::PolicyTrail;
use keelway_protocol::{Answer, Doubt, Question, ReadError};
use serde_json::{Value, json};
use std::sync::Arc;

/// A replay holds all of a policy's entries and checks their signatures, so few may run at once.
pub const REPLAYS_AT_ONCE: usize = 2;
const LISTED_KEYS: usize = 100;

pub async fn get(
    State(api): State<Arc<Api>>,
    Namespace(ns): Namespace,
    Params(Asking { token, timeout }): Params<Asking>,
    headers: HeaderMap,
) -> Result<Json<Value>, Problem> {
    let access = access(token.as_deref(), &headers)?;
    // A caller who may not read, or whose committee is down, takes nobody's turn.
    Local::ask(&api, ns, access.clone(), Question::Head, timeout.0).await?;
    let turn = tokio::time::timeout(timeout.0, api.replays.clone().acquire_owned()).await;
    let turn = turn.map_err(|_| Doubt::Busy)?;
    let Answer::Policy(page) = Local::ask(&api, ns, access, Question::Policy, timeout.0).await? else {
        unreachable!("the policy was asked for")
    };
    let replay = move || {
        let (_turn, directory) = (turn, api.trust.directory().expect("a node knows its network"));
        let mut trail = PolicyTrail::new(directory.network(), ns);
        trail.add(&page, &directory).map_err(ReadError::BadPolicy)?;
        let (policy, head) = trail.policy().zip(trail.head()).ok_or(ReadError::NotFound)?;
        let mut answer = json!(policy.summary(&head));
        answer["key_count"] = policy.holders().count().into();
        answer["keys"] = policy.holders().take(LISTED_KEYS).map(|key| json!(policy.holder(key))).collect();
        Ok(Json(answer))
    };
    compute(false, replay).await
}
