//! Errors as HTTP answers: a stable code, the cause, the cure, and the values needed for it.

use axum::Json;
use axum::http::{StatusCode, header::RETRY_AFTER};
use axum::response::{IntoResponse, Response};
use keelway_format::{NotYet, Refusal, json::DecreeJson};
use keelway_protocol::{Doubt, ReadError, Recovery};
use serde::Serialize;
use serde_json::{Value, json};
use std::fmt::Display;

#[derive(Debug)]
pub struct Problem {
    pub(super) status: StatusCode,
    pub(super) body: Value,
}

impl Problem {
    pub fn new(status: StatusCode, code: &str, message: impl Display, hint: &str) -> Self {
        Self { status, body: json!({ "code": code, "message": message.to_string(), "hint": hint }) }
    }

    pub fn bad_request(message: impl Display) -> Self {
        Self::new(
            StatusCode::BAD_REQUEST,
            "bad_request",
            message,
            "GET /v1/openapi.json describes every parameter",
        )
    }

    pub fn no_route(status: StatusCode, code: &str) -> Self {
        Self::new(status, code, "the API has no such call", "GET /v1/openapi.json lists the calls")
    }

    #[must_use]
    pub fn with(mut self, name: &str, value: impl Serialize) -> Self {
        self.body[name] = json!(value);
        self
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let retry = self.body["retry_ms"].as_u64().map(|ms| [(RETRY_AFTER, ms.div_ceil(1000))]);
        (self.status, retry, Json(self.body)).into_response()
    }
}

impl From<ReadError> for Problem {
    fn from(error: ReadError) -> Self {
        let new = |status, hint| Self::new(status, error.code(), &error, hint);
        match error {
            ReadError::NotFound => new(StatusCode::NOT_FOUND, "check the ID, and that this is its network"),
            ReadError::NotReader | ReadError::Foreign | ReadError::Held { .. } => {
                new(StatusCode::FORBIDDEN, "pass token=, signed by a key that may read")
            }
            ReadError::TokenExpired => {
                new(StatusCode::UNAUTHORIZED, "sign a new token, by the time in GET /v1/network")
            }
            ReadError::Trimmed { floor } => {
                new(StatusCode::GONE, "ask again with from set to `earliest`").with("floor", floor)
            }
            ReadError::Deleted { at } => new(StatusCode::GONE, "its data is gone for good").with("at", at),
            ReadError::Timeout(doubt) => doubt.into(),
            ReadError::Outdated => NotYet::Outdated.into(),
            ReadError::Stopped => Doubt::Stopped.into(),
            ReadError::Frozen { era } | ReadError::Undecided { era, .. } => NotYet::Frozen { era }.into(),
            ReadError::Diverged { recovery: Some(ref recovery), .. } => {
                let Recovery { decree, kept, cursor } = &**recovery;
                let hint = "undo the entries after `kept`, and read again with `next`, `era` and `lineage`";
                let problem = new(StatusCode::CONFLICT, hint);
                problem
                    .with("kept", *kept)
                    .with("next", cursor.seq + 1)
                    .with("era", cursor.lineage.written_in())
                    .with("lineage", cursor.lineage.to_string())
                    .with("decree", DecreeJson::new(decree))
            }
            ReadError::Behind { size, .. } => {
                new(StatusCode::BAD_GATEWAY, "read from the start").with("last_seq", size)
            }
            ReadError::Fork(_) | ReadError::Diverged { .. } | ReadError::BadPolicy(_) => {
                new(StatusCode::BAD_GATEWAY, "read with the command line, which keeps the evidence")
            }
        }
    }
}

impl From<Doubt> for Problem {
    fn from(doubt: Doubt) -> Self {
        let cure = "send the same request again, to this node or any other";
        Self::new(StatusCode::SERVICE_UNAVAILABLE, doubt.code(), doubt, cure)
    }
}

impl From<Refusal> for Problem {
    fn from(why: Refusal) -> Self {
        let new = |status, hint| Self::new(status, why.code(), why, hint);
        let invalid = |hint| new(StatusCode::UNPROCESSABLE_ENTITY, hint);
        let conflict = |hint| new(StatusCode::CONFLICT, hint);
        match why {
            Refusal::Malformed | Refusal::ClosingTimePast => invalid("build the write with an SDK"),
            Refusal::TooLarge => new(StatusCode::PAYLOAD_TOO_LARGE, "split the payload"),
            Refusal::BadSignature => invalid("sign the write after its last change"),
            Refusal::WrongNetwork => invalid("use the network ID in GET /v1/network"),
            Refusal::Revoked { at } => conflict("ask for a new key to be granted").with("at", at),
            Refusal::IssuerRevoked { at } => conflict("ask for a new invitation").with("at", at),
            Refusal::NamesRevokedKey { at } => conflict("grant a new key").with("at", at),
            Refusal::InvitationExpired => conflict("ask for a new invitation"),
            Refusal::Closed => conflict("write to another namespace"),
            Refusal::Deleted { at } => conflict("write to another namespace").with("at", at),
            Refusal::Conflict { at } => conflict("give new content a new ID").with("at", at),
            Refusal::SeqPassed { last } => {
                conflict("read up to `last_seq`, then sign again").with("last_seq", last)
            }
            Refusal::Expired { now } => {
                conflict("sign again, with a deadline after `now`").with("now", now.0)
            }
            Refusal::PredecessorLost => conflict("sign both writes again"),
        }
    }
}

impl From<NotYet> for Problem {
    fn from(why: NotYet) -> Self {
        let new = |status, hint| Self::new(status, why.code(), why, hint);
        let forbidden = |hint| new(StatusCode::FORBIDDEN, hint);
        let early = |hint| new(StatusCode::CONFLICT, hint);
        match why {
            NotYet::NoNamespace => new(StatusCode::NOT_FOUND, "create it, then send the same write"),
            NotYet::NotWriter => forbidden("have the key granted, then send the same write"),
            NotYet::NotEntitled => forbidden("sign with a key of a higher rank"),
            NotYet::SeqAhead { last } => early("send the writes before it first").with("last_seq", last),
            NotYet::PredecessorMissing => early("send the write before it first"),
            NotYet::DeadlineTooFar { now } => {
                early("set deadlines from `now`, at most five minutes ahead").with("now", now.0)
            }
            NotYet::NoTicket | NotYet::TicketLapsed => forbidden("ask an operator for a ticket"),
            NotYet::OverQuota => new(StatusCode::TOO_MANY_REQUESTS, "ask an operator for a larger ticket"),
            NotYet::OverRate { retry_ms } => {
                new(StatusCode::TOO_MANY_REQUESTS, "send it again after `retry_ms`")
                    .with("retry_ms", retry_ms)
            }
            NotYet::OverSize { max_payload } => {
                new(StatusCode::PAYLOAD_TOO_LARGE, "send less, or have the limit raised")
                    .with("max_payload", max_payload)
            }
            NotYet::ClosesEarly { close_at } => {
                early("sign the same settings under the same ID, with this `close_at` or a later one")
                    .with("close_at", close_at.0)
            }
            NotYet::Unplaceable => early("name more sites or fewer members"),
            NotYet::Forgotten => early("look for it in the log or its archive"),
            NotYet::Outdated => early("upgrade the program that serves this API"),
            NotYet::NoBatches => forbidden("have its owners turn on `batches`, then send the same write"),
            NotYet::OverBurst { entries, bytes } => {
                new(StatusCode::PAYLOAD_TOO_LARGE, "send smaller batches, or have the limit raised")
                    .with("max_entries", entries)
                    .with("max_bytes", bytes)
            }
            NotYet::NetworkOutdated => early("have the stewards raise the network's version"),
            NotYet::Withdrawn { at } => {
                forbidden("have the key granted anew, by a grant that is signed since `at`").with("at", at)
            }
            NotYet::NoWithdrawals => {
                forbidden("have an admin turn on `withdrawals`, then send the same write")
            }
            NotYet::Withheld { era, kept, last } => {
                early("sign it again with a client, which names these numbers")
                    .with("era", era)
                    .with("kept", kept)
                    .with("last_seq", last)
            }
            NotYet::Blocked => forbidden("ask the operator"),
            NotYet::DiskFull => new(StatusCode::INSUFFICIENT_STORAGE, "send the same write later"),
            NotYet::Frozen { era } => early("have its owners run `keelway ns resume`").with("era", era),
            NotYet::OtherEra => early("read the log again, and sign the write for the `era` of that answer"),
        }
    }
}
