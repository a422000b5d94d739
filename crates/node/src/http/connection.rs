//! One HTTP connection, and the memory that its caller holds.

use crate::driver::Driver;
use crate::unread::Account;
use axum::Router;
use bytes::Bytes;
use futures::TryFutureExt;
use hyper::Request;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::{sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::sync::CancellationToken;

/// How long a connection may take over its handshake, or wait to send a request's headers.
pub const PATIENCE: Duration = Duration::from_secs(30);
const HEADER_BYTES: usize = 64 << 10;

/// Bodies count against the node's budget in both directions, and handlers get the account for what else they keep.
pub async fn converse(
    driver: &Driver,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
) {
    let (shed, router) = (CancellationToken::new(), TowerToHyperService::new(router));
    let signal = shed.clone();
    let account = driver.sessions.budget.open_account(move || signal.cancel());
    let service = service_fn(move |request: Request<Incoming>| {
        let (account, mut request) =
            (account.clone(), request.map(|body| Tracked { body, account: account.clone() }));
        request.extensions_mut().insert(account.clone());
        router.call(request).map_ok(|answer| answer.map(|body| Tracked { body, account }))
    });
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(PATIENCE)
        .max_buf_size(HEADER_BYTES)
        // Or it might copy a body to a buffer of its own, which nothing counts.
        .writev(true)
        .serve_connection(TokioIo::new(stream), service);
    match shed.run_until_cancelled(connection.with_upgrades()).await {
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
