//! One HTTP connection, and the memory that its caller holds.

use crate::budget::Account;
use crate::driver::Driver;
use axum::Router;
use bytes::Bytes;
use futures::TryFutureExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::service::{Service, service_fn};
use hyper::{Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::{sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::InspectReader;

/// How long a connection may take over its handshake, or wait to send a request's headers.
pub const PATIENCE: Duration = Duration::from_secs(30);
const HEADER_BYTES: usize = 64 << 10;

/// Headers and bodies are charged to the caller's account. An answer that is streamed is left to its handler, which gets the account.
pub async fn converse(
    driver: &Driver,
    account: Arc<Account>,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
) {
    let router = TowerToHyperService::new(router);
    // The charge for what has come of the next request's headers, while those are awaited.
    let head = Arc::new(Mutex::new(Some((0, account.hold(0)))));
    let (caller, reading) = (account.clone(), head.clone());
    let stream = InspectReader::new(stream, move |read: &[u8]| {
        if let Some((bytes, charge)) = &mut *reading.lock() {
            *bytes = HEADER_BYTES.min(*bytes + read.len());
            charge.grow_to(*bytes);
        }
    });
    let service = service_fn(move |request: Request<Incoming>| {
        head.lock().take();
        let mut request = request.map(|body| Tracked { body, account: caller.clone() });
        request.extensions_mut().insert(caller.clone());
        let (account, head) = (caller.clone(), head.clone());
        router.call(request).map_ok(move |answer| {
            *head.lock() = (answer.status() != StatusCode::SWITCHING_PROTOCOLS).then(|| (0, account.hold(0)));
            answer.map(|body| match body.size_hint().exact() {
                Some(_) => axum::body::Body::new(Tracked { body, account }),
                None => body,
            })
        })
    });
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(PATIENCE)
        .max_buf_size(HEADER_BYTES)
        // Or it might copy a body to a buffer of its own, which nothing counts.
        .writev(true)
        .serve_connection(TokioIo::new(stream), service);
    let ended = tokio::select! {
        biased;
        () = account.dropped() => None,
        ended = connection.with_upgrades() => Some(ended),
    };
    match ended {
        Some(Ok(())) => {}
        Some(Err(error)) => tracing::debug!(%error, "an HTTP connection failed"),
        None => _ = driver.metrics.slow_clients.inc(),
    }
}

/// A body whose parts are charged to an account. Its length stays known, so an answer keeps its `Content-Length`.
struct Tracked<B> {
    body: B,
    account: Arc<Account>,
}

impl<B: Body<Data = Bytes> + Unpin> Body for Tracked<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        Pin::new(&mut self.body)
            .poll_frame(cx)
            .map_ok(|frame| frame.map_data(|data| self.account.track(data)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
