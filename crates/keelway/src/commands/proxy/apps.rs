//! Roles, bans and invitations for all the namespaces of an app.

use super::call::{Answer, As, Body, Call, Failures, NoBody, Ns, Outcomes, usage};
use super::rights::{Grant, Guests, Withdrawal, public_keys};
use crate::commands::app::check_granted;
use crate::{exit::Exit, report::Report};
use axum::Json;
use keelway_client::{App, AppError, ReadError};
use keelway_format::{Invitation, NsId, PublicKey};
use serde::Deserialize;
use utoipa::ToSchema;

impl Call {
    fn app(&self, catalog: NsId) -> Answer<App> {
        self.proxy.need_admin()?;
        Ok(self.client.app(catalog, &self.signer.key))
    }

    fn report(&self, catalog: NsId, result: Result<(), AppError>) -> Answer<Report> {
        Ok(Report::of_app(catalog, result, &self.signer.name)?)
    }

    /// Fails if a key was never granted. Returns an answer if a policy could not be read.
    async fn check_granted(&self, catalog: NsId, keys: &[PublicKey]) -> Answer<Option<Report>> {
        let context = self.proxy.context.signing_as(self.signer.name.clone())?;
        let Err(error) = check_granted(&context, catalog, keys).await else { return Ok(None) };
        let error = error.downcast::<ReadError>().map_err(usage)?;
        self.report(catalog, Err(AppError::Read(catalog, error))).map(Some)
    }
}

/// Gives keys roles in all the namespaces that the catalog `ns` lists, later ones too.
///
/// It is saved once each has them. Otherwise the answer is the first failure, with its `ns`. It is safe to repeat.
#[utoipa::path(post, path = "/v1/apps/{ns}/grants", tag = "apps", params(Ns, As), request_body = Grant, responses(Outcomes))]
pub async fn app_grant(Ns { ns }: Ns, call: Call, Body(grant): Body<Grant>) -> Answer<Report> {
    let (app, roles) = (call.app(ns)?, grant.roles()?);
    call.report(ns, app.grant(&public_keys(&call, grant.keys)?, &roles).await)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Ban {
    /// Public keys, or names of local keys.
    keys: Vec<String>,
    /// Whether the rights that they gave fall, which bans the keys whose roles in the app fall. By default all stand.
    grants_fall: Option<bool>,
    /// Whether to bar keys that were never granted. Otherwise such a key is taken for a mistake, and nothing is sent.
    ungranted: Option<bool>,
}

/// Bars keys from the catalog `ns` and all the namespaces that it lists, later ones too.
///
/// It is saved once the ban holds in each. Otherwise the answer is the first failure, with its `ns`. It is safe to repeat.
#[utoipa::path(post, path = "/v1/apps/{ns}/revocations", tag = "apps", params(Ns, As), request_body = Ban, responses(Outcomes))]
pub async fn app_revoke(Ns { ns }: Ns, call: Call, Body(ban): Body<Ban>) -> Answer<Report> {
    let (app, keys) = (call.app(ns)?, public_keys(&call, ban.keys)?);
    if ban.ungranted != Some(true)
        && let Some(unread) = call.check_granted(ns, &keys).await?
    {
        return Ok(unread);
    }
    call.report(ns, app.revoke(&keys, ban.grants_fall == Some(true)).await)
}

/// Takes roles from keys in the catalog `ns` and all the namespaces that it lists. They can be granted again.
///
/// It is saved once each has lost them. Otherwise the answer is the first failure, with its `ns`. It is safe to repeat.
#[utoipa::path(post, path = "/v1/apps/{ns}/withdrawals", tag = "apps", params(Ns, As), request_body = Withdrawal, responses(Outcomes))]
pub async fn app_withdraw(Ns { ns }: Ns, call: Call, Body(asked): Body<Withdrawal>) -> Answer<Report> {
    let (app, roles, keys) = (call.app(ns)?, asked.roles()?, public_keys(&call, asked.keys)?);
    if asked.ungranted != Some(true)
        && let Some(unread) = call.check_granted(ns, &keys).await?
    {
        return Ok(unread);
    }
    call.report(ns, app.withdraw(&keys, &roles).await)
}

/// Gives each namespace that the catalog `ns` lists the bans, withdrawals, roles and recovery commitment that it lacks.
#[utoipa::path(post, path = "/v1/apps/{ns}/sync", tag = "apps", params(Ns, As), responses(Outcomes))]
pub async fn app_sync(Ns { ns }: Ns, call: Call, _: NoBody) -> Answer<Report> {
    call.report(ns, call.app(ns)?.sync().await)
}

/// Signs an invitation to all of an app's namespaces for each key, in order.
///
/// An owner's first call also makes it an inviter of the app, without which its invitations do not count.
#[utoipa::path(post, path = "/v1/apps/{ns}/invitations", tag = "apps", params(Ns, As), request_body = Guests,
    responses((status = 200, description = "The invitations.", body = Vec<String>), Failures))]
pub async fn app_invite(Ns { ns }: Ns, call: Call, Body(guests): Body<Guests>) -> Answer<Json<Vec<String>>> {
    let (app, invitations) = (call.app(ns)?, guests.invite(&call, ns, Invitation::sign_for_app)?);
    let taken = match app.is_owner().await {
        Ok(true) => app.take_invitations().await,
        // An inviter of the app need not be a reader of its catalog.
        Ok(false) | Err(AppError::Read(_, ReadError::NotReader)) => Ok(()),
        Err(error) => Err(error),
    };
    match call.report(ns, taken)? {
        Report { exit: Exit::Done, .. } => Ok(Json(invitations)),
        Report { exit: Exit::Unknown, message, .. } => {
            Err(Exit::Unknown.because(message.unwrap_or_default()).into())
        }
        Report { message, .. } => Err(Exit::NotYet.because(message.unwrap_or_default()).into()),
    }
}
