//! Writing data, one payload at a time or in batches.

use super::call::{Answer, As, Binary, Body, Call, Failures, Ns, Number, Outcomes, usage};
use crate::commands::rights::read_invitation;
use crate::report::Report;
use anyhow::{Result, ensure};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Json, body::Bytes};
use base64::{Engine, engine::general_purpose::STANDARD};
use futures::{StreamExt, stream};
use keelway_client::{Access, Doubt, Draft, Outcome, Written};
use keelway_format::{Action, NsId, Refusal, limits};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

const BATCH_WRITES: usize = 10_000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Writing {
    /// Of one key's writes under this ID, at most one is ever saved. An `Idempotency-Key` header does the same.
    id: Option<String>,
    /// The write takes this number, or the one after this cursor, or none.
    #[param(inline)]
    expect_seq: Option<Number>,
    /// After a recovery, the era that a deletion or a number without `@ERA` means, or a cursor of it. The default is 0.
    #[param(inline)]
    era: Option<Number>,
    /// An invitation to redeem with this write.
    invitation: Option<String>,
    /// Whether to answer with the receipt too.
    receipt: Option<bool>,
}

fn draft<Q>(
    call: &Call<Q>,
    ns: NsId,
    action: Action,
    id: Option<String>,
    invitation: Option<&str>,
) -> Result<Draft> {
    ensure!(id.as_deref() != Some(""), usage("the write's ID is empty: give one, or leave it out"));
    let draft = Draft { id, ..Draft::shared(ns, call.signer.key.clone(), action) };
    let Some(text) = invitation else { return Ok(draft) };
    Ok(draft.invitation(read_invitation(text, ns, &call.signer).map_err(usage)?))
}

async fn send<Q>(call: &Call<Q>, drafts: Vec<Draft>) -> Vec<Written> {
    call.client.send_until(drafts, call.displaced.cancelled()).await
}

/// Writes the body as one entry.
#[utoipa::path(post, path = "/v1/ns/{ns}/entries", tag = "entries", params(Ns, As, Writing), responses(Outcomes),
    request_body(content = inline(Binary), content_type = "application/octet-stream"))]
pub async fn write(Ns { ns }: Ns, call: Call<Writing>, payload: Bytes) -> Answer<Response> {
    write_one(ns, call, Action::data(payload)).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Atomic {
    /// From 1 to 1,024, of 1 MiB in all.
    entries: Vec<Data>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Data {
    data: Option<String>,
    /// In place of `data`, a payload in Base64.
    data_b64: Option<String>,
}

impl Data {
    fn payload(self) -> Result<Vec<u8>> {
        match (self.data, self.data_b64) {
            (Some(text), None) => Ok(text.into_bytes()),
            (None, Some(text)) => STANDARD.decode(text).map_err(usage),
            _ => Err(usage("each write has either `data` or `data_b64`")),
        }
    }
}

/// Writes entries that take consecutive numbers, all or none.
///
/// They have one outcome and one ID, under which the call is safe to repeat. `expect_seq` is for the first. The
/// namespace's owners must have set `batches`.
#[utoipa::path(post, path = "/v1/ns/{ns}/atomic", tag = "entries", params(Ns, As, Writing), responses(Outcomes),
    request_body = Atomic)]
pub async fn write_atomic(Ns { ns }: Ns, call: Call<Writing>, Body(batch): Body<Atomic>) -> Answer<Response> {
    if batch.entries.is_empty() {
        return Err(usage("the batch is empty: give it at least one entry").into());
    } else if call.query.invitation.is_some() {
        return Err(usage("a batch carries no invitation: redeem that with a single write first").into());
    }
    let payloads = batch.entries.into_iter().map(Data::payload).collect::<Result<Vec<_>>>()?;
    write_one(ns, call, Action::batch(payloads)).await
}

async fn write_one(ns: NsId, call: Call<Writing>, action: Action) -> Answer<Response> {
    let (Writing { expect_seq, era, invitation, receipt, .. }, id) =
        (&call.query, call.id(call.query.id.clone())?);
    if action.payload_bytes() > limits::PAYLOAD_BYTES || action.entries() > limits::BATCH_ENTRIES {
        let report = Report::new(&Written::bare(Outcome::Refused(Refusal::TooLarge)), id.as_deref(), None);
        return Ok((StatusCode::PAYLOAD_TOO_LARGE, Json(report)).into_response());
    }
    let draft = draft(&call, ns, action, id.clone(), invitation.as_deref())?;
    let (expect_seq, era) = Number::resolve(ns, expect_seq.as_ref(), era.as_ref(), None)?;
    let written = send(&call, vec![Draft { expect_seq, era, ..draft }]).await.remove(0);
    let report = Report::new(&written, id.as_deref(), Some(&call.signer.name));
    let mut report = report.naming_eras(&call.proxy.context, &written, "era=").await;
    if *receipt == Some(true) {
        let file = call.client.dated_receipt(&written, Access::Key(call.signer.key.clone())).await;
        report.receipt = file.map(|file| STANDARD.encode(file));
    }
    Ok(report.into_response())
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    /// At most 10,000.
    writes: Vec<Item>,
    /// An invitation to redeem first.
    invitation: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Item {
    data: Option<String>,
    /// In place of `data`, a payload in Base64.
    data_b64: Option<String>,
    id: Option<String>,
}

/// Writes many entries, and answers with an outcome for each.
///
/// Without IDs, the log gets the first so many, in order. If any has an ID they may be saved in any order, and those
/// with IDs are safe to repeat. An `Idempotency-Key` cannot stand for them. `atomic` is both ordered and safe to repeat.
#[utoipa::path(post, path = "/v1/ns/{ns}/batch", tag = "entries", params(Ns, As), request_body = Batch,
    responses((status = 200, description = "Each write's outcome.", body = Vec<Report>), Failures))]
pub async fn write_batch(
    Ns { ns }: Ns,
    call: Call,
    Body(mut batch): Body<Batch>,
) -> Answer<Json<Vec<Report>>> {
    if batch.writes.len() > BATCH_WRITES {
        return Err(usage(format_args!("a batch has at most {BATCH_WRITES} writes")).into());
    }
    if call.id(None)?.is_some() && batch.writes.iter().any(|item| item.id.is_none()) {
        return Err(usage("an Idempotency-Key cannot name a batch: give each of its writes an `id`").into());
    }
    let (mut drafts, is_invited) = (Vec::new(), batch.invitation.is_some());
    for Item { data, data_b64, id } in batch.writes {
        let action = Action::data(Data { data, data_b64 }.payload()?);
        drafts.push(draft(&call, ns, action, id, batch.invitation.take().as_deref())?);
    }
    let ids = Vec::from_iter(drafts.iter().map(|draft| draft.id.clone()));
    let mut outcomes = Vec::new();
    if ids.iter().all(Option::is_none) {
        let writer = call.client.writer(ns, &call.signer.key);
        let mut writing = std::pin::pin!(async {
            let mut sent = Vec::new();
            let goes_on = |_: &Draft| !call.proxy.stop.is_cancelled() && !call.displaced.is_cancelled();
            for draft in drafts.into_iter().take_while(goes_on) {
                sent.push(writer.append(draft.action).await);
            }
            stream::iter(sent).then(|pending| pending).collect::<Vec<_>>().await
        });
        outcomes = tokio::select! {
            outcomes = &mut writing => outcomes,
            () = call.displaced.cancelled() => {
                writer.give_up();
                writing.await
            }
        };
        outcomes.resize(ids.len(), Written::bare(Outcome::Unknown(Doubt::Stopped)));
    } else {
        if is_invited {
            outcomes = send(&call, vec![drafts.remove(0)]).await;
        }
        outcomes.extend(send(&call, drafts).await);
    }
    let report = |(written, id): (&Written, Option<String>)| {
        Report::new(written, id.as_deref(), Some(&call.signer.name))
    };
    Ok(Json(outcomes.iter().zip(ids).map(report).collect()))
}
