//! `GET /v1/ns/{id}/policy`: the policy in force, replayed from its entries.

use super::extract::{Namespace, Params, access};
use super::feed::{Feed, Form};
use super::local::{Local, compute};
use super::lookups::Asking;
use super::replays::Fold;
use super::{Api, Problem};
use crate::budget::Account;
use axum::{Extension, Json, extract::State, http::HeaderMap};
use keelway_format::Entry;
use keelway_log::{ClosingBounds, ClosingState};
use keelway_protocol::{Answer, Command, Event, Question, Read, ReadError, Start};
use serde_json::{Value, json};
use std::sync::Arc;

const LISTED_KEYS: usize = 100;

impl Fold for ClosingBounds {
    const POLICIES: usize = 0;

    fn take(&mut self, entry: &Entry) {
        self.see(entry);
    }
}

pub async fn get(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Arc<Account>>,
    Namespace(ns): Namespace,
    Params(Asking { token, timeout }): Params<Asking>,
    headers: HeaderMap,
) -> Result<Json<Value>, Problem> {
    let access = access(token.as_deref(), &headers)?;
    // A caller who may not read, or whose committee is down, takes nobody's turn.
    let ask_for_head = || Local::ask(&api, &account, ns, access.clone(), Question::Head, timeout.0);
    let Answer::Head(own) = ask_for_head().await? else { unreachable!("a head was asked for") };
    let (own_era, own) = (own.certificate.statement.era(), own.item);
    // A retention raises the floor with no policy entry.
    let read =
        Read { access: access.clone(), from: Start::Earliest, timeout: Some(timeout.0), ..Read::new(ns) };
    let floor = match Feed::open(&api, account.clone(), read, Form::List, 0).await {
        Err(ReadError::Deleted { .. }) => None,
        opened => Some(opened?.before.0 + 1),
    };
    let mut first = api.replays.line_up(ns, timeout.0).await?;
    let mut answer = match first.found.summary.clone() {
        Some((era, head, answer)) if (era, head.size, head.time) >= (own_era, own.size, own.time) => {
            drop(first);
            // A later policy may have ended this caller's right.
            if (era, head.policy_hash) != (own_era, own.policy_hash) {
                ask_for_head().await?;
            }
            answer
        }
        _ => {
            let (replay, head, era) = first.replay(&api, &account, &access, ClosingBounds::default()).await?;
            let read = Read { access, timeout: Some(timeout.0), ..Read::new(ns) };
            let closing = closing(&api, account, replay.fold.at(&head, era), read).await?;
            let describe = move || {
                let replay = replay;
                let policy = replay.stream.policy()?;
                let mut answer = json!(policy.summary(&head, closing));
                answer["first_seq"] = policy.floor().into();
                answer["frozen"] = policy.is_frozen(era).into();
                answer["shut"] = policy.is_shut().into();
                answer["key_count"] = policy.holders().count().into();
                answer["keys"] =
                    policy.holders().take(LISTED_KEYS).map(|key| json!(policy.holder(key))).collect();
                Some(answer)
            };
            let answer = compute(false, describe).await.ok_or(ReadError::NotFound)?;
            first.found.summary = Some((era, head, answer.clone()));
            answer
        }
    };
    floor.inspect(|floor| answer["first_seq"] = (*floor).into());
    Ok(Json(answer))
}

/// Reads the last data entry, if the close depends on it.
async fn closing(
    api: &Api,
    account: Arc<Account>,
    mut bounds: ClosingBounds,
    read: Read,
) -> Result<ClosingState, ReadError> {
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
