//! `GET /v1/ns/{id}/policy`: the policy in force, replayed from its entries.

use super::extract::{Namespace, Params, access};
use super::feed::{Feed, Form};
use super::local::{Local, compute};
use super::lookups::Asking;
use super::{Api, Problem};
use crate::budget::Account;
use axum::{Extension, Json, extract::State, http::HeaderMap};
use keelway_format::PolicyPage;
use keelway_log::{ClosingBounds, ClosingState, PolicyTrail};
use keelway_protocol::{Answer, Command, Doubt, Event, Question, Read, ReadError, Start};
use serde_json::{Value, json};
use std::sync::Arc;

const ENTRIES_PER_PART: usize = 256;
const LISTED_KEYS: usize = 100;

pub async fn get(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Arc<Account>>,
    Namespace(ns): Namespace,
    Params(Asking { token, timeout }): Params<Asking>,
    headers: HeaderMap,
) -> Result<Json<Value>, Problem> {
    let access = access(token.as_deref(), &headers)?;
    // A caller who may not read, or whose committee is down, takes nobody's turn.
    Local::ask(&api, &account, ns, access.clone(), Question::Head, timeout.0).await?;
    // A retention raises the floor with no policy entry.
    let read =
        Read { access: access.clone(), from: Start::Earliest, timeout: Some(timeout.0), ..Read::new(ns) };
    let floor = match Feed::open(&api, account.clone(), read, Form::List, 0).await {
        Err(ReadError::Deleted { .. }) => None,
        opened => Some(opened?.before.0 + 1),
    };
    let turn = async {
        let first = api.replays.line_up(ns).await;
        (first.place().await, first)
    };
    let turn = tokio::time::timeout(timeout.0, turn).await.map_err(|_| Doubt::Busy)?;
    let (page, charge) = Local::policy(&api, &account, ns, access.clone(), timeout.0).await?;
    let closing =
        closing(&api, account, &page, Read { access, timeout: Some(timeout.0), ..Read::new(ns) }).await?;
    let replay = move || {
        let (_held, trail) = ((turn, charge), replay(&api, page)?);
        let (policy, head) = trail.policy().zip(trail.head()).ok_or(ReadError::NotFound)?;
        let mut answer = json!(policy.summary(&head, closing));
        answer["first_seq"] = floor.unwrap_or(policy.floor()).into();
        answer["key_count"] = policy.holders().count().into();
        answer["keys"] = policy.holders().take(LISTED_KEYS).map(|key| json!(policy.holder(key))).collect();
        Ok(Json(answer))
    };
    compute(false, replay).await
}

/// Checks and folds a whole policy. It goes in parts, since a check makes several copies of what it is given.
pub fn replay(api: &Api, mut part: PolicyPage) -> Result<PolicyTrail, ReadError> {
    let directory = api.trust.directory().expect("a node knows its network");
    let mut trail = PolicyTrail::new(directory.network(), part.head.item.ns);
    let mut rest = std::mem::take(&mut part.entries).into_iter();
    loop {
        part.entries = rest.by_ref().take(ENTRIES_PER_PART).collect();
        part.more = rest.len() > 0;
        if trail.add(&part, &directory).map_err(ReadError::BadPolicy)? {
            return Ok(trail);
        }
    }
}

/// Reads the last data entry, if the close depends on it.
async fn closing(
    api: &Api,
    account: Arc<Account>,
    policy: &PolicyPage,
    read: Read,
) -> Result<ClosingState, ReadError> {
    let mut bounds =
        ClosingBounds::new(&policy.entries, &policy.head.item, policy.head.certificate.statement.era());
    let Some(seq) = bounds.unread() else { return Ok(bounds.state()) };
    let mut local = Local::start(api, account.clone(), Command::Read(read.clone().from(seq).to(seq)));
    loop {
        match local.next_event().await {
            Event::Entries(_, batch) => {
                bounds.learn(batch.entries[0].time, batch.page.head.certificate.statement.era())
            }
            Event::Ended(_, Ok(()) | Err(ReadError::Trimmed { .. } | ReadError::Deleted { .. })) => {
                let timeout = read.timeout.expect("every read over HTTP has one");
                if let Answer::Head(later) =
                    Local::ask(api, &account, read.ns, read.access, Question::Head, timeout).await?
                {
                    bounds.learn_dropped(&later.item, later.certificate.statement.era());
                }
            }
            Event::Ended(_, Err(error)) => return Err(error),
            _ => continue,
        }
        return Ok(bounds.state());
    }
}
