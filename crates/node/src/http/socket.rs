//! The binary protocol, over WebSocket.

use super::Problem;
use crate::budget::{Account, LEAST_SHARE_BYTES};
use crate::driver::Driver;
use crate::sessions::OpenSession;
use axum::extract::{Extension, Request, State};
use axum::http::{HeaderName, Method, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use futures::{SinkExt, StreamExt, stream::FuturesUnordered};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use keelway_format::limits::MESSAGE_BYTES;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};
use tokio_util::io::InspectReader;
use tokio_websockets::{CloseCode, Limits, Message, ServerBuilder};

/// How long a client gets to take the reason why it is being dropped.
const FAREWELL: Duration = Duration::from_secs(1);

const WEBSOCKET_VERSION: &str = "13";

fn has_token(request: &Request, name: HeaderName, token: &str) -> bool {
    let lines = request.headers().get_all(name).into_iter().filter_map(|line| line.to_str().ok());
    lines.flat_map(|line| line.split(',')).any(|one| one.trim().eq_ignore_ascii_case(token))
}

/// By RFC 6455, section 4.2.1.
fn asks_for_websocket(request: &Request) -> bool {
    (request.method(), request.version()) == (&Method::GET, Version::HTTP_11)
        && has_token(request, header::UPGRADE, "websocket")
        && has_token(request, header::CONNECTION, "upgrade")
}

pub async fn upgrade(
    State(driver): State<Arc<Driver>>,
    Extension(account): Extension<Arc<Account>>,
    mut request: Request,
) -> Result<Response, Problem> {
    let headers = request.headers();
    let key = headers.get(header::SEC_WEBSOCKET_KEY).filter(|_| asks_for_websocket(&request));
    let key = key.ok_or_else(|| {
        let hint = "connect with a Keelway SDK, or use the HTTP API that /v1/openapi.json describes";
        Problem::new(StatusCode::UPGRADE_REQUIRED, "not_websocket", "this path takes only WebSocket", hint)
    })?;
    if !has_token(&request, header::SEC_WEBSOCKET_VERSION, WEBSOCKET_VERSION) {
        let (why, hint) = ("this node speaks another version of WebSocket", "send Sec-WebSocket-Version: 13");
        let problem = Problem::new(StatusCode::UPGRADE_REQUIRED, "not_websocket", why, hint);
        return Ok(([(header::SEC_WEBSOCKET_VERSION, WEBSOCKET_VERSION)], problem).into_response());
    }
    let accept = keelway_client::accept_for(key);
    let upgraded = hyper::upgrade::on(&mut request);
    driver.threads.clone().spawn(crate::contain(async move {
        if let Ok(stream) = upgraded.await {
            converse(OpenSession::new(driver, account.clone()), account, stream).await;
        }
    }));
    let headers = [
        (header::CONNECTION, "upgrade"),
        (header::UPGRADE, "websocket"),
        (header::SEC_WEBSOCKET_ACCEPT, &accept),
    ];
    Ok((StatusCode::SWITCHING_PROTOCOLS, headers).into_response())
}

async fn converse(session: OpenSession, account: Arc<Account>, stream: Upgraded) {
    let limits = Limits::default().max_payload_len(Some(MESSAGE_BYTES));
    // The library keeps a buffer as long as the longest message so far. It has an account of its own, so that it takes
    // nothing from the client's share of pages.
    let (incoming, partial_bytes) = (account.beside(), AtomicUsize::new(0));
    let mut buffer = incoming.hold(0);
    let stream = InspectReader::new(TokioIo::new(stream), |read: &[u8]| {
        incoming.note_moved(read.len());
        buffer.grow_to(
            (partial_bytes.fetch_add(read.len(), Relaxed) + read.len()).saturating_sub(LEAST_SHARE_BYTES),
        );
    });
    let (sink, mut messages) = ServerBuilder::new().limits(limits).serve(stream).split();
    let sink = tokio::sync::Mutex::new(sink);
    let send = async {
        loop {
            let messages =
                session.next_messages().await.into_iter().map(|message| Ok(Message::binary(message)));
            if sink.lock().await.send_all(&mut futures::stream::iter(messages)).await.is_err() {
                break;
            }
        }
    };
    let mut last_word = None;
    let receive = async {
        while let Some(message) = messages.next().await {
            let message = message.ok()?;
            if message.is_binary() {
                partial_bytes.store(0, Relaxed);
            }
            // The library queues a pong for each ping, however many are unsent.
            if message.is_ping() {
                sink.lock().await.flush().await.ok()?;
            }
            if message.is_text() {
                return Some((CloseCode::UNSUPPORTED_DATA, "requests are binary messages"));
            }
            if message.is_binary()
                && let Err(reply) = session.feed(message.as_payload(), &incoming).await
            {
                last_word = reply.as_ref().map(keelway_format::encode);
                return Some((
                    CloseCode::INVALID_FRAME_PAYLOAD_DATA,
                    "a message must hold whole requests of protocol version 1",
                ));
            }
        }
        None
    };
    // None if the client is dropped with no farewell, which would keep the buffer for longer.
    let listen = async {
        tokio::select! {
            biased;
            complaint = receive => Some(complaint),
            complaint = session.ended() => Some(Some(complaint)),
            () = incoming.dropped() => None,
        }
    };
    // The set has a waker of its own, so a page that is sent polls none of the listening side.
    let mut listening = FuturesUnordered::from_iter([listen]);
    let ending = tokio::select! {
        biased;
        () = send => Some(None),
        ending = listening.next() => ending.flatten(),
    };
    drop(listening);
    let Some(complaint) = ending else { return session.count_as_slow() };
    drop(session);
    let farewell = async {
        let mut sink = sink.lock().await;
        if let Some(reply) = last_word {
            sink.feed(Message::binary(reply)).await?;
        }
        if let Some((code, reason)) = complaint {
            sink.send(Message::close(Some(code), reason)).await?;
        }
        sink.close().await
    };
    _ = tokio::time::timeout(FAREWELL, farewell).await;
}
