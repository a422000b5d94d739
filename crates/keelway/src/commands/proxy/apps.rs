//! Roles, bans and invitations for all the namespaces of an app.

use super::call::{Answer, As, Body, Call, Failures, Ns, Outcomes, usage};
use super::rights::{Grant, Guests, public_keys};
use crate::commands::app::check_granted;
use crate::report::Report;
use axum::Json;
use keelway_client::{AppChange, AppError, ReadError};
use keelway_format::{Invitation, NsId};
use serde::Deserialize;
use utoipa::ToSchema;

async fn change(call: &Call, catalog: NsId, change: &AppChange) -> Answer<Report> {
    let written =
        call.client.app(catalog, &call.signer.key).change(change).await.or_else(AppError::written)?;
    Ok(Report::new(&written, None, Some(&call.signer.name)).without_flag())
}

/// Gives keys roles in all the namespaces that the catalog `ns` lists, later ones too.
///
/// The answer is the catalog's entry, or else the first write that was not saved. It is safe to repeat.
#[utoipa::path(post, path = "/v1/apps/{ns}/grants", tag = "apps", params(Ns, As), request_body = Grant, responses(Outcomes))]
pub async fn app_grant(Ns { ns }: Ns, call: Call, Body(grant): Body<Grant>) -> Answer<Report> {
    let roles = grant.roles()?;
    change(&call, ns, &AppChange::grant(&public_keys(&call, grant.keys)?, &roles)).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Ban {
    /// Public keys, or names of local keys.
    keys: Vec<String>,
    /// Whether the rights that they gave fall. By default all stand.
    grants_fall: Option<bool>,
    /// Whether to bar keys that were never granted. Otherwise such a key is taken for a mistake, and nothing is sent.
    ungranted: Option<bool>,
}

/// Bars keys from the catalog `ns` and all the namespaces that it lists, later ones too.
///
/// The answer is the catalog's entry, or else the first write that was not saved. It is safe to repeat.
#[utoipa::path(post, path = "/v1/apps/{ns}/revocations", tag = "apps", params(Ns, As), request_body = Ban, responses(Outcomes))]
pub async fn app_revoke(Ns { ns }: Ns, call: Call, Body(ban): Body<Ban>) -> Answer<Report> {
    let keys = public_keys(&call, ban.keys)?;
    if ban.ungranted != Some(true) {
        let checked =
            check_granted(&call.proxy.context.signing_as(call.signer.name.clone())?, ns, &keys).await;
        checked.map_err(|error| if error.is::<ReadError>() { error } else { usage(error) })?;
    }
    change(&call, ns, &AppChange::revoke(&keys, ban.grants_fall == Some(true))).await
}

/// Signs an invitation to all of an app's namespaces for each key, in order.
///
/// The owner's first call also makes the owner an inviter of the app, without which no such invitation counts.
#[utoipa::path(post, path = "/v1/apps/{ns}/invitations", tag = "apps", params(Ns, As), request_body = Guests,
    responses((status = 200, description = "The invitations.", body = Vec<String>), Failures))]
pub async fn app_invite(Ns { ns }: Ns, call: Call, Body(guests): Body<Guests>) -> Answer<Json<Vec<String>>> {
    let invitations = guests.invite(&call, ns, Invitation::sign_for_app)?;
    let taken = call.client.app(ns, &call.signer.key).take_invitations().await;
    taken.map_err(|error| crate::exit::Exit::Unknown.because(error))?;
    Ok(Json(invitations))
}
