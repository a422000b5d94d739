//! `POST /v1/ns/{id}/writes`: one signed write, and its outcome.

use super::extract::{Namespace, Params, Span};
use super::local::Local;
use super::{Api, Problem};
use crate::budget::{Account, Hold};
use axum::body::Body;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json, extract::State};
use base64::{Engine, engine::general_purpose::STANDARD};
use keelway_format::{Ticket, Write, decode};
use keelway_protocol::{Command, Doubt, Event, Outcome, Written};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{sync::Arc, time::Instant};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Writing {
    #[serde(default)]
    timeout: Span,
    #[serde(default)]
    receipt: bool,
    ticket: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wrapped {
    write_b64: String,
}

pub async fn post(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Arc<Account>>,
    Namespace(ns): Namespace,
    Params(writing): Params<Writing>,
    headers: HeaderMap,
    body: Body,
) -> Result<(StatusCode, Json<Value>), Problem> {
    let write = receive(&headers, body, account.hold(0)).await?;
    if write.body.ns != ns {
        return Err(Problem::bad_request(format!(
            "the write is signed for namespace {}: post it there",
            write.body.ns
        )));
    }
    let id = write.body.id;
    let ticket = writing.ticket.map(|text| text.parse::<Ticket>()).transpose();
    let ticket =
        ticket.map_err(|_| Problem::bad_request("that is not a ticket: pass it whole, as it was printed"))?;
    // The core answers no ticket.
    if ticket.is_some_and(|ticket| !ticket.claim(api.trust.network()).holds()) {
        account.note_forgery();
    }
    // With an account of its own, a write that must give up its room still has a connection to be answered on.
    let waiting = account.beside();
    let _charge = waiting.hold(write.memory_bytes());
    let submitted = async {
        let began = Instant::now();
        let kind = (ns, write.payload().is_some());
        let place = tokio::time::timeout(writing.timeout.0, waiting.post(kind)).await.ok()??;
        let timeout = writing.timeout.0.saturating_sub(began.elapsed());
        let mut local = Local::start(&api, account, Command::Submit { write, timeout });
        ticket.into_iter().for_each(|ticket| local.command(Command::UseTicket(Box::new(ticket))));
        loop {
            tokio::select! {
                event = local.next_event() => if let Event::Written(_, written) = event { break Some(written) },
                () = place.dropped() => break None,
            }
        }
    };
    let written = submitted.await.unwrap_or_else(|| Written::bare(Outcome::Unknown(Doubt::Busy)));
    let failed = |outcome, Problem { status, body }| (outcome, status, body);
    let (outcome, status, mut answer) = match written.outcome {
        Outcome::Saved(_) => ("saved", StatusCode::OK, json!({})),
        Outcome::Refused(why) => failed("refused", why.into()),
        Outcome::NotYet(why) => failed("not_yet", why.into()),
        Outcome::Unknown(why) => failed("unknown", why.into()),
    };
    answer["outcome"] = outcome.into();
    answer["seq"] = written.saved().ok().into();
    if let Some(all) = written.seqs().ok().filter(|all| all.end() > all.start()) {
        answer["last_seq"] = (*all.end()).into();
    }
    if let Some(era @ 1..) = written.receipt.as_ref().map(|receipt| receipt.certificate().statement.era()) {
        answer["era"] = era.into();
    }
    answer["reason"] = answer["code"].clone();
    answer["id"] = id.to_string().into();
    if writing.receipt
        && let Some((receipt, directory)) = written.receipt.zip(api.trust.directory())
    {
        let file = keelway_log::audit::receipt_file(&directory, &receipt.certified(), written.write.as_ref());
        answer["receipt_b64"] = STANDARD.encode(file).into();
    }
    Ok((status, Json(answer)))
}

async fn receive(headers: &HeaderMap, body: Body, mut charge: Hold) -> Result<Write, Problem> {
    let mut bytes = super::read_body(body, &mut charge).await?;
    let not_a_write = |why: &dyn std::fmt::Display| {
        let hint = "post an encoded, signed write. `keelway proxy` signs plain payloads for you";
        Problem::new(
            StatusCode::BAD_REQUEST,
            "not_a_write",
            format!("the body is not a signed write: {why}"),
            hint,
        )
    };
    if super::extract::is_json(headers) {
        let Wrapped { write_b64 } = serde_json::from_slice(&bytes).map_err(|why| not_a_write(&why))?;
        bytes = STANDARD.decode(write_b64).map_err(|why| not_a_write(&why))?;
    }
    decode(&bytes).map_err(|why| not_a_write(&why))
}
