//! Exports, offline checks, and who could write when.

use super::call::{Answer, As, Binary, Call, Failures, Ns, usage};
use super::reads::too_old;
use crate::{commands::proof, exit::Exit};
use axum::Json;
use axum::body::{Body, Bytes};
use axum::http::{Version, header};
use axum::response::{IntoResponse, Response};
use futures::stream;
use keelway_client::Access;
use serde::Deserialize;
use serde_json::Value;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Range {
    from: Option<u64>,
    to: Option<u64>,
}

/// Exports the entries that are kept, or a range, with their proofs. An export that fails midway breaks off.
#[utoipa::path(get, path = "/v1/ns/{ns}/export", tag = "proofs", params(Ns, As, Range),
    responses((status = 200, description = "The file.", body = inline(Binary), content_type = "application/octet-stream"), Failures))]
pub async fn export(Ns { ns }: Ns, version: Version, call: Call<Range>) -> Answer<Response> {
    if let Some(refusal) = too_old(version) {
        return Ok(refusal);
    }
    let place = call.proxy.budget.large_read()?;
    let export = call.client.export(ns, Access::Key(call.signer.key), call.query.from, call.query.to).await?;
    let parts = stream::try_unfold((export, call.proxy, place), async |(mut export, proxy, place)| {
        let part = proxy.part(async { Ok(export.next_part().await?) }).await?;
        anyhow::Ok(part.map(|part| (part, (export, proxy, place))))
    });
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], Body::from_stream(parts)).into_response())
}

/// Checks a receipt or an export of up to 8 MiB, and asks no node. It answers as `keelway verify --json` prints.
#[utoipa::path(post, path = "/v1/verify", tag = "proofs",
    request_body(content = inline(Binary), content_type = "application/octet-stream"),
    responses((status = 200, description = "What the file proves.", body = Object), Failures))]
pub async fn verify(call: Call, file: Bytes) -> Answer<Json<Value>> {
    let checked =
        tokio::task::spawn_blocking(move || proof::check(call.client.network(), &file[..], drop)).await?;
    Ok(Json(checked.map_err(|error| Exit::Broken.because(error))?.json()))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Asking {
    /// A public key, or a local key's name.
    writer: String,
    /// An entry's number. The default is the next.
    at: Option<u64>,
}

/// Whether a key may write at a number, as `keelway may-write --json` prints it.
#[utoipa::path(get, path = "/v1/ns/{ns}/may-write", tag = "proofs", params(Ns, As, Asking),
    responses((status = 200, description = "The answer.", body = Object), Failures))]
pub async fn may_write(Ns { ns }: Ns, call: Call<Asking>) -> Answer<Json<Value>> {
    let context = call.proxy.context.signing_as(call.signer.name)?;
    let key = context.home.public_key(&call.query.writer).map_err(usage)?.to_string();
    Ok(Json(
        proof::MayWrite { ns: ns.to_string(), key, at: call.query.at.map(Into::into) }.ask(&context).await?.1,
    ))
}
