//! Keys, grants, revocations, invitations and tokens.

use super::call::{Answer, As, Body, Call, Failures, Ns, Number, Outcomes, usage};
use super::namespaces::Changing;
use crate::commands::revocable;
use crate::values::{self, RoleName};
use crate::{context::Signer, home::Label, report::Report};
use anyhow::{Result, ensure};
use axum::Json;
use clap::ValueEnum;
use keelway_client::{Changes, Point, ReadError};
use keelway_format::{Change, Grants, Invitation, NsId, PublicKey, Role, SecretKey, Time, limits};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const INVITATION_MS: u64 = 24 * 3_600_000;
const TOKEN_MS: u64 = 600_000;

#[derive(Serialize, ToSchema)]
pub struct Key {
    name: String,
    /// The public key.
    key: String,
}

impl From<Signer> for Key {
    fn from(signer: Signer) -> Self {
        Self { name: signer.name.to_string(), key: signer.key.public().to_string() }
    }
}

/// The keys that the proxy signs as.
#[utoipa::path(get, path = "/v1/keys", tag = "rights", responses((status = 200, description = "The keys.", body = Vec<Key>)))]
pub async fn list_keys(Call { proxy, .. }: Call) -> Answer<Json<Vec<Key>>> {
    let loaded = Vec::from_iter(proxy.keys.lock().expect("no holder panics").keys().cloned());
    let names = if proxy.all_keys { proxy.context.home.keys()? } else { loaded };
    Ok(Json(names.into_iter().map(|name| proxy.key(name).map(Key::from)).collect::<Result<_>>()?))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewKey {
    #[schema(value_type = String)]
    name: Label,
}

/// Makes a local key. It never replaces one.
#[utoipa::path(post, path = "/v1/keys", tag = "rights", request_body = NewKey,
    responses((status = 200, description = "The key.", body = Key), Failures))]
pub async fn new_key(Call { proxy, .. }: Call, Body(NewKey { name }): Body<NewKey>) -> Answer<Json<Key>> {
    if !proxy.all_keys {
        return Err(usage("the proxy makes no keys: start it with --all-keys").into());
    }
    proxy.context.home.new_key(&name).map_err(usage)?;
    Ok(Json(proxy.key(name)?.into()))
}

pub fn public_keys<Q>(call: &Call<Q>, keys: Vec<String>) -> Result<Vec<PublicKey>> {
    call.proxy.need_admin()?;
    ensure!(!keys.is_empty(), usage("give at least one key"));
    crate::keys::public_keys(&call.proxy.context.home, &keys).map_err(usage)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// Public keys, or names of local keys.
    pub keys: Vec<String>,
    /// Any of `reader`, `writer`, `inviter` and `admin`. The default is `writer`.
    roles: Option<Vec<String>>,
}

impl Grant {
    pub fn roles(&self) -> Result<Vec<Role>> {
        roles_or(self.roles.as_deref(), &[Role::Writer])
    }
}

fn roles_or(names: Option<&[String]>, default: &[Role]) -> Result<Vec<Role>> {
    let Some(names) = names else { return Ok(default.into()) };
    ensure!(!names.is_empty(), usage("give at least one role, or leave `roles` out"));
    names.iter().map(|name| RoleName::from_str(name, true).map(Into::into).map_err(usage)).collect()
}

/// Gives keys roles in a namespace.
#[utoipa::path(post, path = "/v1/ns/{ns}/grants", tag = "rights", params(Ns, As, Changing), request_body = Grant, responses(Outcomes))]
pub async fn grant(Ns { ns }: Ns, call: Call<Changing>, Body(grant): Body<Grant>) -> Answer<Report> {
    let roles = grant.roles()?;
    call.change(
        ns,
        Changes::of_keys(&public_keys(&call, grant.keys)?, |keys| Change::grant(roles.clone(), keys)),
    )
    .await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Withdrawal {
    /// Public keys, or names of local keys. A key leaves by naming itself, if the setting `withdrawals` is on.
    pub keys: Vec<String>,
    /// Any of `reader`, `writer`, `inviter` and `admin`. The default is all.
    roles: Option<Vec<String>>,
    /// Whether to name keys that were never granted. Otherwise such a key is taken for a mistake, and nothing is sent.
    pub ungranted: Option<bool>,
}

impl Withdrawal {
    pub fn roles(&self) -> Result<Vec<Role>> {
        roles_or(self.roles.as_deref(), &Role::ALL)
    }
}

/// Takes roles from keys, which can be granted again. What they have granted stands.
#[utoipa::path(post, path = "/v1/ns/{ns}/withdrawals", tag = "rights", params(Ns, As, Changing), request_body = Withdrawal, responses(Outcomes))]
pub async fn withdraw(Ns { ns }: Ns, call: Call<Changing>, Body(asked): Body<Withdrawal>) -> Answer<Report> {
    let (roles, keys) = (asked.roles()?, public_keys(&call, asked.keys)?);
    if asked.ungranted != Some(true)
        && let Some(unknown) = check_granted(&call, ns, &keys).await?
    {
        return Ok(unknown);
    }
    call.change(ns, Changes::of_keys(&keys, |keys| Change::withdraw(roles.clone(), keys))).await
}

async fn check_granted(call: &Call<Changing>, ns: NsId, keys: &[PublicKey]) -> Result<Option<Report>> {
    let context = call.proxy.context.signing_as(call.signer.name.clone())?;
    let checked = revocable::check(&context, ns, keys, false).await;
    checked.map_err(|error| if error.is::<ReadError>() { error } else { usage(error) })
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    /// Public keys, or names of local keys.
    keys: Vec<String>,
    /// The rights that they gave after this entry fall. By default all stand.
    grants_fall_after: Option<Number>,
    /// Whether to bar keys that were never granted. Otherwise such a key is taken for a mistake, and nothing is sent.
    ungranted: Option<bool>,
}

/// Bars keys from a namespace, for ever.
#[utoipa::path(post, path = "/v1/ns/{ns}/revocations", tag = "rights", params(Ns, As, Changing), request_body = Revocation, responses(Outcomes))]
pub async fn revoke(
    Ns { ns }: Ns,
    call: Call<Changing>,
    Body(revocation): Body<Revocation>,
) -> Answer<Report> {
    let keys = public_keys(&call, revocation.keys)?;
    if revocation.ungranted != Some(true)
        && let Some(unknown) = check_granted(&call, ns, &keys).await?
    {
        return Ok(unknown);
    }
    let point = revocation.grants_fall_after.as_ref().map(Number::point).transpose()?;
    let grants = match point.map(Point::seq) {
        None => Grants::Stand,
        Some(0) => Grants::Fall,
        Some(seq) => Grants::FallAfter(seq),
    };
    call.change_at(point, ns, Changes::of_keys(&keys, |keys| Change::Revoke { keys, grants })).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Guests {
    /// Public keys, or names of local keys.
    keys: Vec<String>,
    /// Whether they may read too.
    read: Option<bool>,
    /// Milliseconds since the Unix epoch. The default is in 24 hours.
    expires: Option<u64>,
}

impl Guests {
    pub fn invite(
        self,
        call: &Call,
        ns: NsId,
        sign: fn(&SecretKey, NsId, PublicKey, bool, Time) -> Invitation,
    ) -> Result<Vec<String>> {
        let expires = self.expires.map_or(values::local_time().plus_ms(INVITATION_MS), Time);
        let sign = |guest| sign(&call.signer.key, ns, guest, self.read == Some(true), expires).to_string();
        Ok(public_keys(call, self.keys)?.into_iter().map(sign).collect())
    }
}

/// Signs an invitation for each key, in order. It sends nothing.
#[utoipa::path(post, path = "/v1/ns/{ns}/invitations", tag = "rights", params(Ns, As), request_body = Guests,
    responses((status = 200, description = "The invitations.", body = Vec<String>), Failures))]
pub async fn invite(Ns { ns }: Ns, call: Call, Body(guests): Body<Guests>) -> Answer<Json<Vec<String>>> {
    Ok(Json(guests.invite(&call, ns, Invitation::sign)?))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Bearer {
    /// Milliseconds since the Unix epoch, at most an hour away. The default is in 10 minutes.
    expires: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub struct Token {
    token: String,
    expires: u64,
}

/// Signs a token that lets its bearer read as the key, at any node.
#[utoipa::path(post, path = "/v1/ns/{ns}/tokens", tag = "rights", params(Ns, As), request_body = Bearer,
    responses((status = 200, description = "The token.", body = Token), Failures))]
pub async fn token(Ns { ns }: Ns, call: Call, Body(Bearer { expires }): Body<Bearer>) -> Answer<Json<Token>> {
    call.proxy.need_admin()?;
    let now = values::local_time();
    let expires = expires.map_or(now.plus_ms(TOKEN_MS), Time);
    if expires > now.plus_ms(limits::TOKEN_AHEAD_MS) {
        return Err(usage("a token lasts at most 1h: for longer, grant the bearer's own key").into());
    }
    Ok(Json(Token {
        token: keelway_format::Token::sign(&call.signer.key, ns, expires).to_string(),
        expires: expires.0,
    }))
}
