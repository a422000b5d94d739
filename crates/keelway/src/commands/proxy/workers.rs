//! Workers of groups, for callers that come and go between calls.
//!
//! A turn is given again until its caller says that it is done, so an answer that is lost loses no entry.

use super::Proxy;
use super::call::{Answer, As, Body, Call, Failures, usage};
use super::reads::Entry;
use crate::commands::{feed::Line, pipe::LagJson};
use crate::exit::Exit;
use anyhow::Result;
use axum::{Json, extract::Path, http::StatusCode, response::Response};
use keelway_client::{Cursor, Group, Notice, Start, Worker};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use utoipa::{IntoParams, ToSchema};

/// Longer than other workers' leases, since a caller cannot renew while it works.
const LEASE_MS: u64 = 60_000;

#[derive(Default)]
pub struct Workers(Mutex<HashMap<String, Arc<Slot>>>);

/// One worker. Only [`keep`] takes it out of its group and of the map, so that no caller can give that up halfway.
struct Slot {
    seat: tokio::sync::Mutex<Option<Seat>>,
    /// Asks it to leave, which also ends any call that waits for a turn.
    must_leave: CancellationToken,
    has_left: CancellationToken,
}

struct Seat {
    worker: Worker,
    /// The turn that its caller has yet to finish, and how many there have been.
    in_hand: Option<keelway_client::Turn>,
    turns: u64,
    called_at: Instant,
    /// It is given back once the worker has ended, which may then be called for its lease.
    place: Option<tokio::sync::OwnedSemaphorePermit>,
}

/// A call counts when it ends, also if its caller has given it up.
struct Called<'a>(&'a mut Instant);

impl Drop for Called<'_> {
    fn drop(&mut self) {
        *self.0 = Instant::now();
    }
}

impl Workers {
    fn all(&self) -> MutexGuard<'_, HashMap<String, Arc<Slot>>> {
        self.0.lock().expect("no holder panics")
    }

    async fn leave(&self, id: &str) {
        let Some(slot) = self.all().get(id).cloned() else { return };
        slot.must_leave.cancel();
        slot.has_left.cancelled().await;
    }

    pub async fn leave_all(&self) {
        let ids = Vec::from_iter(self.all().keys().cloned());
        futures::future::join_all(ids.iter().map(|id| self.leave(id))).await;
    }
}

/// Has a worker leave once it must, or has not been called for its lease. The proxy would otherwise renew the lease of
/// a caller that has died.
async fn keep(proxy: Arc<Proxy>, id: String, slot: Arc<Slot>, lease: Duration) {
    let seat = loop {
        let mut seat = slot.seat.lock().await;
        let idle_at = seat.as_ref().map(|seat| seat.called_at + lease);
        match idle_at.filter(|at| *at > Instant::now() && !slot.must_leave.is_cancelled()) {
            Some(idle_at) => {
                drop(seat);
                slot.must_leave.run_until_cancelled(tokio::time::sleep_until(idle_at)).await;
            }
            None => break seat.take(),
        }
    };
    if let Some(Seat { worker, in_hand, place: _place, .. }) = seat {
        match in_hand {
            // The call that said `done` may have ended before it asked for the next turn.
            None => drop(worker.finish().await),
            Some(_) => worker.leave().await,
        }
    }
    proxy.workers.all().remove(&id);
    slot.has_left.cancel();
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Joining {
    /// A name, or the ID of another key's group.
    group: String,
    /// The app that the group reads.
    app: Option<String>,
    /// In place of `app`, one namespace.
    ns: Option<String>,
    /// Whether to wait for new entries.
    follow: Option<bool>,
    /// The worker leaves the group if it is not called for this long. The default is 60,000.
    lease_ms: Option<u64>,
    /// Whether the caller keeps the places. It then gets a turn with no entries for each new claim.
    own_places: Option<bool>,
    /// Where a new group begins: `earliest`, which is the default, or `next`.
    from: Option<String>,
    /// How often one entry may be rejected, before it is a dead letter or is reported. The default is 3.
    tries: Option<u32>,
    /// The namespace that records such an entry. Without one, it holds up its own namespace.
    dead_letter: Option<String>,
    /// Whether to go on where a trim has passed the group's place, with a notice of kind `missed`.
    skip_trimmed: Option<bool>,
    /// Whether to get a notice of kind `closed` for each namespace that closes.
    closes: Option<bool>,
}

fn group<Q>(call: &Call<Q>, name: &str, app: &Option<String>, ns: &Option<String>) -> Result<Group> {
    let source =
        app.as_ref().xor(ns.as_ref()).ok_or_else(|| usage("a group reads either `app` or `ns`: give one"))?;
    Ok(Group {
        is_app: app.is_some(),
        ..Group::of_app(name, call.proxy.context.ns(source)?, &call.signer.key)
    })
}

#[derive(Serialize, ToSchema)]
pub struct Joined {
    /// Its ID in this proxy.
    worker: String,
}

/// Starts a worker in a group, which is created if need be. With `follow` the call waits out an outage.
#[utoipa::path(post, path = "/v1/workers", tag = "groups", params(As), request_body = Joining,
    responses((status = 200, description = "The worker.", body = Joined), Failures))]
pub async fn join(call: Call, Body(joining): Body<Joining>) -> Answer<Json<Joined>> {
    let (place, lease) =
        (call.proxy.budget.large_read()?, Duration::from_millis(joining.lease_ms.unwrap_or(LEASE_MS)));
    let (follow, own_places) = (joining.follow == Some(true), joining.own_places == Some(true));
    let from = match joining.from.as_deref() {
        None | Some("earliest") => Start::Earliest,
        Some("next") => Start::Next,
        Some(_) => return Err(usage("a group's `from` is `earliest` or `next`").into()),
    };
    let group = Group {
        from,
        tries: joining.tries.unwrap_or(Group::DEFAULT_TRIES),
        dead_letter: joining.dead_letter.as_ref().map(|ns| call.proxy.context.ns(ns)).transpose()?,
        skip_trimmed: joining.skip_trimmed == Some(true),
        closes: joining.closes == Some(true),
        follow,
        lease,
        own_places,
        ..group(&call, &joining.group, &joining.app, &joining.ns)?
    };
    let joined = call.proxy.stop.run_until_cancelled(call.client.join(group)).await;
    let worker = joined.ok_or_else(|| Exit::Unknown.because("the proxy is stopping"))??;
    let seat = Seat { worker, in_hand: None, turns: 0, called_at: Instant::now(), place: Some(place) };
    let id = hex::encode(rand::random::<[u8; 8]>());
    let (must_leave, has_left) = Default::default();
    let slot = Arc::new(Slot { seat: Some(seat).into(), must_leave, has_left });
    call.proxy.workers.all().insert(id.clone(), slot.clone());
    tokio::spawn(keep(call.proxy, id.clone(), slot, lease));
    Ok(Json(Joined { worker: id }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Progress {
    /// The number of the turn that is dealt with.
    done: Option<u64>,
    /// If that turn was a new claim, the cursors that the caller has kept.
    #[schema(value_type = Option<Vec<String>>)]
    places: Option<Vec<Cursor>>,
    /// If something in that turn was bad, the error. Its entries then come again in smaller turns, until that is found.
    rejected: Option<String>,
}

/// What a worker is told of a namespace, beside its entries.
#[derive(ToSchema)]
#[schema(as = Notice)]
#[expect(dead_code, reason = "it only describes `Notice`")]
struct NoticeJson {
    /// `closed`, `missed` or `dead_letter`.
    kind: String,
    ns: String,
    /// The last entry before the close, the last that was missed, or the dead letter.
    seq: u64,
    /// The first entry that was missed.
    first: Option<u64>,
    /// The closing time, in milliseconds since the Unix epoch.
    time: Option<u64>,
    /// Why the entry was rejected.
    error: Option<String>,
}

#[derive(Default, Serialize, ToSchema)]
struct Turn<'a> {
    /// `entries`, `claimed`, `failed`, `idle` if nothing came within the proxy's time-out, or `ended`.
    kind: &'static str,
    /// What to give as `done`.
    turn: u64,
    #[schema(value_type = Vec<Entry>)]
    entries: Vec<Line<'a>>,
    #[schema(value_type = Vec<NoticeJson>)]
    notices: &'a [Notice],
    /// The places that they have moved.
    cursors: Vec<String>,
    fence: Option<u64>,
    shares: Vec<u32>,
    /// A namespace that cannot be read, and why.
    ns: Option<String>,
    error: Option<String>,
    code: Option<&'static str>,
}

impl<'a> Turn<'a> {
    fn of(given: &'a keelway_client::Turn) -> Self {
        let under = |kind, claim: Option<keelway_client::Claim>| {
            let shares = claim.iter().flat_map(|claim| claim.shares.iter().map(u32::from)).collect();
            Self { kind, fence: claim.map(|claim| claim.fence), shares, ..Self::default() }
        };
        match given {
            keelway_client::Turn::Entries(batch) => Self {
                entries: Line::each(batch, true).collect(),
                notices: &batch.notices,
                cursors: batch.cursors.iter().map(Cursor::to_string).collect(),
                ..under("entries", batch.claim)
            },
            keelway_client::Turn::Claimed(claim) => under("claimed", Some(*claim)),
            keelway_client::Turn::Failed(ns, error) => Self {
                ns: Some(ns.to_string()),
                error: Some(error.to_string()),
                code: Some(error.code()),
                ..under("failed", None)
            },
        }
    }
}

/// Commits the turn that is `done`, and gives the next. Any other call gets the same turn again.
#[utoipa::path(post, path = "/v1/workers/{worker}", tag = "groups", params(("worker" = String, Path)), request_body = Progress,
    responses((status = 200, description = "The turn.", body = Turn), Failures))]
pub async fn next_turn(
    Path(id): Path<String>,
    Call { proxy, .. }: Call,
    Body(progress): Body<Progress>,
) -> Answer<Response> {
    let gone = || Exit::NotYet.because("there is no such worker, or its lease has ended: join again");
    let slot = proxy.workers.all().get(&id).cloned().ok_or_else(gone)?;
    let mut seat = slot.seat.lock().await;
    let seat = seat.as_mut().filter(|_| !slot.must_leave.is_cancelled()).ok_or_else(gone)?;
    let _called = Called(&mut seat.called_at);
    if progress.done == Some(seat.turns) {
        if let Some(keelway_client::Turn::Claimed(_)) = seat.in_hand {
            seat.worker.resume(progress.places.ok_or_else(|| usage("that turn was a claim: give `places`"))?);
        }
        if let (Some(keelway_client::Turn::Entries(_)), Some(error)) =
            (seat.in_hand.take(), progress.rejected)
        {
            seat.worker.reject(error);
        }
    }
    let answer = async {
        let mut kind = "idle";
        if seat.in_hand.is_none() {
            let next = tokio::time::timeout(proxy.context.global.timeout, seat.worker.next());
            if let Some(Ok(next)) = proxy.stop.run_until_cancelled(next).await {
                (seat.in_hand, seat.turns, kind) =
                    (next.transpose().inspect_err(|_| slot.must_leave.cancel())?, seat.turns + 1, "ended");
                seat.place.take_if(|_| seat.in_hand.is_none());
            }
        }
        proxy.json(&Turn {
            turn: seat.turns,
            ..seat.in_hand.as_ref().map_or(Turn { kind, ..Turn::default() }, Turn::of)
        })
    };
    tokio::select! {
        biased;
        answer = proxy.budget.with_room(answer) => Ok(answer?),
        () = slot.must_leave.cancelled() => Err(gone().into()),
    }
}

/// Leaves the group. Another worker gets the turn that was not done.
#[utoipa::path(delete, path = "/v1/workers/{worker}", tag = "groups", params(("worker" = String, Path)),
    responses((status = 204, description = "It has left.")))]
pub async fn leave(Path(id): Path<String>, call: Call) -> StatusCode {
    call.proxy.workers.leave(&id).await;
    StatusCode::NO_CONTENT
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Which {
    group: String,
    app: Option<String>,
    ns: Option<String>,
}

/// A group's workers, and how far it is behind.
#[utoipa::path(get, path = "/v1/lag", tag = "groups", params(As, Which),
    responses((status = 200, description = "The lag.", body = LagJson), Failures))]
pub async fn lag(call: Call<Which>) -> Answer<Json<LagJson>> {
    let group = group(&call, &call.query.group, &call.query.app, &call.query.ns)?;
    Ok(Json(LagJson::of(&call.proxy.context, &group).await?))
}
