//! One HTTP connection, and the memory that its caller holds.

use super::throttled::Throttled;
use crate::budget::{Account, Hold, LEAST_SHARE_BYTES};
use axum::Router;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::Request;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::header::{CONNECTION, HeaderValue};
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::{sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::{InspectReader, InspectWriter};

/// How long a connection may take over its handshake, or wait to send a request's headers.
pub const PATIENCE: Duration = Duration::from_secs(30);
const HEADER_BYTES: usize = 64 << 10;
/// Buffers of this size are part of what any connection takes.
const USUAL_BUFFER_BYTES: usize = 8 << 10;
/// How long the last call may take on a connection that must give up its buffers, unless its headers were long.
const LAST_CALL: Duration = Duration::from_secs(2);
/// So a caller gets 50 bad signatures checked in a second, as on a socket.
const FORGERY_PAUSE: Duration = Duration::from_millis(20);

/// What a connection keeps of its requests. Its buffers never shrink, so their charge lasts as long as it does.
struct Buffers {
    /// What has come of the next request's headers, while those are awaited.
    head_bytes: Option<usize>,
    longest_head: usize,
    longest_read: usize,
    charge: Hold,
}

impl Buffers {
    fn are_usual(&self) -> bool {
        self.longest_head <= LEAST_SHARE_BYTES
    }

    fn took_head(&mut self, request: &Request<Incoming>) {
        let headers = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
        let target = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
        (self.head_bytes, self.longest_head) =
            (None, self.longest_head.max(2 * target + headers.sum::<usize>()));
        self.took(0);
    }

    /// A call keeps its headers and copies of its parameters, while further bytes are read into another buffer.
    fn took(&mut self, bytes: usize) {
        self.head_bytes = self.head_bytes.map(|before| HEADER_BYTES.min(before + bytes));
        self.longest_read = self.longest_read.max(self.head_bytes.unwrap_or(bytes));
        let kept = self.longest_head + self.longest_read;
        if kept > USUAL_BUFFER_BYTES {
            self.charge.grow_to(kept);
        }
    }
}

/// The caller has held too much.
pub struct Dropped;

/// Headers and bodies are charged to the caller's account. An answer that is streamed is left to its handler, which gets the account.
pub async fn converse(
    account: Arc<Account>,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
) -> Result<(), Dropped> {
    let router = TowerToHyperService::new(router);
    // They have an account of their own, so that they take nothing from the caller's share of pages.
    let incoming = account.beside();
    let buffers = Buffers { head_bytes: Some(0), longest_head: 0, longest_read: 0, charge: incoming.hold(0) };
    let buffers = Arc::new(Mutex::new(buffers));
    let (caller, reading, moving) = (account.clone(), Arc::downgrade(&buffers), Arc::downgrade(&incoming));
    let stream = Throttled::new(stream, account.budget().clone());
    let stream = InspectReader::new(stream, move |read: &[u8]| {
        if let Some((buffers, moving)) = reading.upgrade().zip(moving.upgrade()) {
            moving.note_moved(read.len());
            buffers.lock().took(read.len());
        }
    });
    let writing = Arc::downgrade(&incoming);
    let stream = InspectWriter::new(stream, move |sent: &[u8]| {
        writing.upgrade().inspect(|incoming| incoming.note_moved(sent.len()));
    });
    let (kept, waiter) = (buffers.clone(), incoming.clone());
    let service = service_fn(move |request: Request<Incoming>| {
        buffers.lock().took_head(&request);
        let waiting = buffers.lock().are_usual().then(|| waiter.wait());
        let mut request = request.map(|body| Tracked { body, account: caller.clone() });
        request.extensions_mut().insert(caller.clone());
        let (account, buffers, answer) = (caller.clone(), buffers.clone(), router.call(request));
        async move {
            let mut answer = answer.await?;
            buffers.lock().head_bytes = Some(0);
            // The core now slows this connection, which a reverse proxy would give to its other callers.
            if account.has_forged() {
                tokio::time::sleep(FORGERY_PAUSE).await;
                answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, std::convert::Infallible>(answer.map(|body| match body.size_hint().exact() {
                Some(_) => axum::body::Body::new(Tracked { body, account }),
                // A stream waits for the node too. If it is not read, the caller's other account stalls.
                None => axum::body::Body::new(body.map_frame(move |frame| (frame, &waiting).0)),
            }))
        }
    });
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(PATIENCE)
        .max_buf_size(HEADER_BYTES)
        // Or it might copy a body to a buffer of its own, which nothing counts.
        .writev(true)
        .serve_connection(TokioIo::new(stream), service)
        .with_upgrades();
    let mut connection = std::pin::pin!(connection);
    let ended = tokio::select! {
        biased;
        () = account.dropped() => None,
        ended = &mut connection => Some(ended),
        () = incoming.dropped() => {
            connection.as_mut().graceful_shutdown();
            let is_usual = kept.lock().are_usual();
            tokio::time::timeout(if is_usual { LAST_CALL } else { Duration::ZERO }, connection).await.ok()
        }
    };
    if let Err(error) = ended.ok_or(Dropped)? {
        tracing::debug!(%error, "an HTTP connection failed");
    }
    Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::budget::Budget;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::sleep;

    #[tokio::test(start_paused = true)]
    async fn a_caller_that_has_posted_much_stalls_only_once_it_neither_waits_nor_reads() {
        let budget = Arc::<Budget>::default();
        let (_others, (mut caller, node)) = (budget.common(200 << 20), tokio::io::duplex(HEADER_BYTES));
        let answer_late = async |_: Bytes| {
            sleep(Duration::from_secs(20)).await;
            let part = async |_| {
                sleep(Duration::from_secs(20)).await;
                std::io::Result::Ok(vec![0; 3_000_000])
            };
            axum::body::Body::from_stream(futures::StreamExt::then(futures::stream::iter(0..2), part))
        };
        let ended = tokio::spawn(converse(budget.open_account(), node, Router::new().fallback(answer_late)));
        tokio::spawn(budget.drop_stalled_clients());
        let post = format!("POST / HTTP/1.1\r\nContent-Length: 200000\r\n\r\n{}", "x".repeat(200_000));
        caller.write_all(post.as_bytes()).await.unwrap();
        for _ in 0..20 {
            caller.read_exact(&mut vec![0; 300_000]).await.unwrap();
            sleep(Duration::from_secs(1)).await;
        }
        assert!(tokio::time::timeout(PATIENCE / 3, ended).await.is_ok());
    }
}
