//! `GET /v1/usage`: this node's signed counts for one app.

use super::extract::Params;
use super::{Api, Problem};
use axum::{Json, extract::State, http::StatusCode};
use keelway_format::{PublicKey, Token, Usage, limits};
use keelway_protocol::ReadError;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Asking {
    app: PublicKey,
    /// For the network's ID.
    token: String,
}

#[derive(Serialize, Deserialize)]
pub struct SignedUsage {
    #[serde(flatten)]
    pub usage: Usage,
    /// A [`keelway_format::UsageReport`] of the same.
    pub report: String,
}

pub async fn get(
    State(api): State<Arc<Api>>,
    Params(Asking { app, token }): Params<Asking>,
) -> Result<Json<SignedUsage>, Problem> {
    let forbidden = || {
        let hint = "pass token=, which the app's key or an operator's has signed for the network's ID";
        Problem::new(
            StatusCode::FORBIDDEN,
            "not_reader",
            "only an app and the operators may see its use",
            hint,
        )
    };
    // Any node that carries a read has its token.
    let is_signed = |token: &Token| !token.is_scoped() && token.claim(api.trust.network()).holds();
    let (token, now) =
        (token.parse().ok().filter(is_signed).ok_or_else(forbidden)?, api.driver.clock.now().wall);
    if !(now..=now.plus_ms(limits::TOKEN_AHEAD_MS + limits::TOKEN_SLACK_MS)).contains(&token.expires) {
        return Err(ReadError::TokenExpired.into());
    }
    let report = api.driver.usage(app, token.key).ok_or_else(forbidden)?;
    Ok(Json(SignedUsage { usage: report.usage, report: report.to_string() }))
}
