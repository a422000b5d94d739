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
use tokio::time::{Sleep, sleep};
use tokio_util::sync::CancellationToken;

/// How long a connection may take over its handshake, or wait to send a request's headers.
pub const PATIENCE: Duration = Duration::from_secs(30);
const HEADER_BYTES: usize = 64 << 10;

/// A caller has stalled once its socket has taken nothing for this long. Kernels make room in steps of megabytes, so a
/// steady reader's socket takes nothing for seconds at a time.
const STALL: Duration = Duration::from_secs(10);

/// What is kept for one caller. It counts against the node's budget only while the caller has stalled, since most of
/// it is fetched ahead by the node's own choice.
#[derive(Clone)]
pub struct Caller {
    account: Arc<Account>,
    shed: CancellationToken,
}

/// Tells a caller's account when its socket stalls, and when it goes on.
pub struct Progress {
    account: Arc<Account>,
    stalls_at: Option<Pin<Box<Sleep>>>,
}

impl Caller {
    pub fn new(driver: &Driver) -> (Self, Progress) {
        let shed = CancellationToken::new();
        let signal = shed.clone();
        let account = driver.sessions.budget.open_account(move || signal.cancel());
        account.waive(true);
        (Self { account: account.clone(), shed }, Progress { account, stalls_at: None })
    }
}

impl Progress {
    /// Passes on the result of a write to the socket.
    pub fn note<T>(&mut self, written: Poll<T>, cx: &mut Context) -> Poll<T> {
        if written.is_ready() {
            self.stalls_at.take().inspect(|_| self.account.waive(true));
        } else if self.stalls_at.get_or_insert_with(|| Box::pin(sleep(STALL))).as_mut().poll(cx).is_ready() {
            self.account.waive(false);
        }
        written
    }
}

/// Answers are charged to the caller's account, and handlers get it for what else they keep.
pub async fn converse(
    driver: &Driver,
    Caller { account, shed }: Caller,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<Incoming>| {
        let account = account.clone();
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
