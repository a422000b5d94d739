//! The binary protocol, over WebSocket.

use super::extract::Params;
use super::{Api, Problem};
use crate::budget::{Account, LEAST_SHARE_BYTES};
use crate::sessions::{Dialect, OpenSession};
use crate::sockets::Admission;
use axum::extract::{Extension, Request, State};
use axum::http::{HeaderName, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{SinkExt, StreamExt};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use keelway_format::limits::MESSAGE_BYTES;
use keelway_format::version::{self, Version};
use parking_lot::Mutex;
use std::future::poll_fn;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::InspectReader;
use tokio_websockets::{CloseCode, Error, Limits, Message, ServerBuilder, WebSocketStream};

/// How long a client gets to take the reason why it is being dropped.
const FAREWELL: Duration = Duration::from_secs(1);

const WEBSOCKET_VERSION: &str = "13";

fn has_token(request: &Request, name: HeaderName, token: &str) -> bool {
    let lines = request.headers().get_all(name).into_iter().filter_map(|line| line.to_str().ok());
    lines.flat_map(|line| line.split(',')).any(|one| one.trim().eq_ignore_ascii_case(token))
}

/// By RFC 6455, section 4.2.1.
fn asks_for_websocket(request: &Request) -> bool {
    (request.method(), request.version()) == (&Method::GET, axum::http::Version::HTTP_11)
        && has_token(request, header::UPGRADE, "websocket")
        && has_token(request, header::CONNECTION, "upgrade")
}

type Socket<S> = Mutex<WebSocketStream<S>>;

trait Io: AsyncRead + AsyncWrite + Unpin {}
impl<S: AsyncRead + AsyncWrite + Unpin> Io for S {}

/// Unknown parameters are passed over, since later clients may name more.
#[derive(serde::Deserialize)]
pub struct Opening {
    version: Option<Version>,
    /// Whether another node has steered the client here.
    #[serde(default)]
    visit: bool,
}

pub async fn upgrade(
    State(api): State<Arc<Api>>,
    Extension(account): Extension<Arc<Account>>,
    Params(opening): Params<Opening>,
    mut request: Request,
) -> Result<Response, Problem> {
    let headers = request.headers();
    let key = headers.get(header::SEC_WEBSOCKET_KEY).filter(|_| asks_for_websocket(&request));
    let key = key.ok_or_else(|| {
        let hint = "connect with a Keelway SDK, or use the HTTP API that /v1/openapi.json describes";
        Problem::new(StatusCode::UPGRADE_REQUIRED, "not_websocket", "this path takes only WebSocket", hint)
    })?;
    let admission = request.extensions().get::<Arc<Admission>>();
    if opening.visit && !admission.is_some_and(|admission| admission.has_room_for_visitors()) {
        let (message, hint) = ("this node takes no more clients from others", "stay with the node in use");
        return Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, "too_many_connections", message, hint));
    }
    if !has_token(&request, header::SEC_WEBSOCKET_VERSION, WEBSOCKET_VERSION) {
        let (why, hint) = ("this node speaks another version of WebSocket", "send Sec-WebSocket-Version: 13");
        let problem = Problem::new(StatusCode::UPGRADE_REQUIRED, "not_websocket", why, hint);
        return Ok(([(header::SEC_WEBSOCKET_VERSION, WEBSOCKET_VERSION)], problem).into_response());
    }
    let accept = keelway_client::accept_for(key);
    let client = opening.version.unwrap_or_default().max(version::FIRST);
    let (driver, dialect) =
        (api.driver.clone(), Dialect { client, network: api.trust.network(), node: api.node });
    let upgraded = hyper::upgrade::on(&mut request);
    driver.threads.clone().spawn(crate::contain(async move {
        if let Ok(stream) = upgraded.await {
            converse(OpenSession::new(driver, account.clone()), account, stream, dialect).await;
        }
    }));
    let headers = [
        (header::CONNECTION, "upgrade"),
        (header::UPGRADE, "websocket"),
        (header::SEC_WEBSOCKET_ACCEPT, &accept),
    ];
    Ok((StatusCode::SWITCHING_PROTOCOLS, headers).into_response())
}

async fn converse(session: OpenSession, account: Arc<Account>, stream: Upgraded, dialect: Dialect) {
    let limits = Limits::default().max_payload_len(Some(MESSAGE_BYTES));
    // The library keeps a buffer as long as the longest message so far. It has an account of its own, so that it takes
    // nothing from the client's share of pages.
    let (incoming, partial_bytes) = (account.budget().open_account(), Arc::new(AtomicUsize::new(0)));
    let stream = InspectReader::new(TokioIo::new(stream), {
        let (mut buffer, incoming, partial_bytes) =
            (incoming.hold(0), incoming.clone(), partial_bytes.clone());
        move |read: &[u8]| {
            incoming.note_moved(read.len());
            let partial_bytes = partial_bytes.fetch_add(read.len(), Relaxed) + read.len();
            buffer.grow_to(partial_bytes.saturating_sub(LEAST_SHARE_BYTES));
        }
    });
    // Other threads send too, always with this task's waker. The lock is held only for one poll.
    let socket = Arc::new(Mutex::new(ServerBuilder::new().limits(limits).serve(stream)));
    let session = Arc::new(session);
    let ending = tokio::select! {
        biased;
        _ = session.pump(send_replies(session.clone(), socket.clone(), dialect)) => Some(None),
        complaint = receive(&session, &socket, &partial_bytes) => Some(complaint),
        complaint = session.ended() => Some(Some(complaint)),
        // A farewell would keep the buffer for longer.
        () = incoming.dropped() => None,
    };
    let Some(complaint) = ending else { return session.count_as_slow() };
    drop(session);
    let farewell = async {
        send(&socket, complaint.map(|(code, reason)| Message::close(Some(code), reason))).await?;
        poll_fn(|cx| socket.lock().poll_close_unpin(cx)).await
    };
    _ = tokio::time::timeout(FAREWELL, farewell).await;
}

async fn send_replies(session: Arc<OpenSession>, socket: Arc<Socket<impl Io>>, dialect: Dialect) {
    loop {
        let messages = Vec::from_iter(session.next_messages(dialect).await.into_iter().map(Message::binary));
        if send(&socket, messages).await.is_err() {
            return;
        }
    }
}

/// Sends these, and all that the library has queued.
async fn send(socket: &Socket<impl Io>, messages: impl IntoIterator<Item = Message>) -> Result<(), Error> {
    for message in messages {
        poll_fn(|cx| socket.lock().poll_ready_unpin(cx)).await?;
        socket.lock().start_send_unpin(message)?;
    }
    poll_fn(|cx| socket.lock().poll_flush_unpin(cx)).await
}

/// Returns once the client has gone, or with what to tell one that has broken the protocol.
async fn receive(
    session: &OpenSession,
    socket: &Socket<impl Io>,
    partial_bytes: &AtomicUsize,
) -> Option<(CloseCode, &'static str)> {
    loop {
        let message = poll_fn(|cx| socket.lock().poll_next_unpin(cx)).await?.ok()?;
        if message.is_ping() {
            // The library queues a pong for each ping, however many are unsent.
            send(socket, None).await.ok()?;
        } else if message.is_text() {
            return Some((CloseCode::UNSUPPORTED_DATA, "requests are binary messages"));
        } else if message.is_binary() {
            partial_bytes.store(0, Relaxed);
            if session.feed(message.as_payload()).await.is_err() {
                let reason = "a message must hold whole requests of a version that this node knows";
                return Some((CloseCode::INVALID_FRAME_PAYLOAD_DATA, reason));
            }
        }
    }
}
