//! Answers "may this key write at N?" on the admin port, for any namespace, from its policy entries alone.
//!
//! The node need not be on the committee, and trusts nobody: it checks every entry's signatures and rights,
//! and their running hash against a certified head.

use super::extract::{Params, Span};
use super::replays::Fold;
use super::{Api, Problem};
use crate::budget::Account;
use crate::driver::Driver;
use axum::http::StatusCode;
use axum::routing::{MethodRouter, get};
use axum::{Extension, Json, extract::State};
use keelway_format::{Entry, NsId, PublicKey, Seq};
use keelway_log::{Around, MayWrite};
use keelway_protocol::{Access, Trust};
use serde::Deserialize;
use serde_json::{Value, json};
use std::sync::Arc;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Asking {
    ns: NsId,
    key: PublicKey,
    /// The next number, if none is given.
    at: Option<Seq>,
    #[serde(default)]
    timeout: Span,
}

impl Fold for Around {
    const POLICIES: usize = 1;

    fn take(&mut self, entry: &Entry) {
        self.see(entry);
    }
}

pub fn may_write<S>(driver: Arc<Driver>, trust: Trust, node: PublicKey) -> MethodRouter<S> {
    get(answer).with_state(Arc::new(Api { is_admin: true, ..Api::new(driver, trust, node) }))
}

async fn answer(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Arc<Account>>,
    Params(Asking { ns, key, at, timeout }): Params<Asking>,
) -> Result<Json<Value>, Problem> {
    let first = api.replays.line_up(ns, timeout.0).await?;
    let (replay, head, era) = first.replay(&api, &account, &Access::Public, Around::new(at)).await?;
    let next = head.size + 1;
    let at = at.unwrap_or(next);
    let Some(answer) = replay.fold.may_write(&key, head, era) else {
        let why = format!("the policy so far governs entries 2 to {next}");
        return Err(Problem::new(StatusCode::BAD_REQUEST, "bad_request", why, "pick `at` among them"));
    };
    let (may_write, reason, detail) = match answer {
        MayWrite::Yes => (true, None, None),
        MayWrite::Before(time) => (true, Some("before_closing"), Some(("closes", time.0))),
        MayWrite::WhileOpen => (false, Some("maybe_closed"), None),
        MayWrite::NotWriter => (false, Some("not_writer"), None),
        MayWrite::Frozen { era } => (false, Some("frozen"), Some(("era", era.into()))),
        MayWrite::Shut { era } => (false, Some("shut"), Some(("era", era.into()))),
        MayWrite::Revoked { at } => (false, Some("revoked"), Some(("since", at))),
        MayWrite::Closed => (false, Some("closed"), None),
        MayWrite::Deleted { at } => (false, Some("deleted"), Some(("since", at))),
    };
    let mut body = json!({ "may_write": may_write, "ns": ns, "key": key, "at": at, "reason": reason });
    if let Some((name, value)) = detail {
        body[name] = value.into();
    }
    Ok(Json(body))
}
