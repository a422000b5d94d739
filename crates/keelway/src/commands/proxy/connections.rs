//! The proxy's connections, of which only so many are open at once.
//!
//! A connection is **idle** unless a call with the token is open on it. Once all seats are taken, the one that has been
//! idle for longest gives way to a newcomer. Reads leave some seats for writes and probes.

use super::budget::{Budget, CALLS};
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::connect_info::Connected;
use axum::response::Response;
use axum::serve::IncomingStream;
use http_body::{Frame, SizeHint};
use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, Sleep, timeout};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

/// Further connections wait to be accepted.
const SEATS: usize = CALLS + 256;
/// No connection gives way before it has had this long to send its next call.
const GRACE: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// How long a caller may take nothing while others wait for room.
const STALL: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Seats {
    /// Oldest first, each with since when it is idle and what ends it.
    idle: BTreeMap<u64, (Instant, CancellationToken)>,
    numbered: u64,
    calls: usize,
}

struct Seat {
    all: Arc<Mutex<Seats>>,
    /// Its latest key in [`Seats::idle`].
    number: Mutex<u64>,
    displaced: CancellationToken,
    _permit: OwnedSemaphorePermit,
}

/// The connection that a call came on.
#[derive(Clone)]
pub struct Caller(Arc<Seat>);

/// A connection is not idle while this value lasts.
pub struct OpenCall(Arc<Seat>);

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

impl Seat {
    fn rest(&self, all: &mut Seats) {
        all.numbered += 1;
        all.idle.remove(&std::mem::replace(&mut lock(&self.number), all.numbered));
        all.idle.insert(all.numbered, (Instant::now(), self.displaced.clone()));
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        lock(&self.all).idle.remove(&lock(&self.number));
    }
}

impl Caller {
    /// None if there is no seat for this call, or its connection has just given way.
    pub fn open_call(&self, is_read: bool) -> Option<OpenCall> {
        let mut all = lock(&self.0.all);
        if (is_read && all.calls >= CALLS) || self.0.displaced.is_cancelled() {
            return None;
        }
        all.idle.remove(&lock(&self.0.number));
        all.calls += 1;
        Some(OpenCall(self.0.clone()))
    }
}

impl OpenCall {
    /// The same answer, which keeps the call open until it has been taken.
    pub fn answer(self, answer: Response) -> Response {
        answer.map(|body| Body::new(Seated { body, _call: self }))
    }
}

struct Seated {
    body: Body,
    _call: OpenCall,
}

impl HttpBody for Seated {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.body).poll_frame(cx)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        let mut all = lock(&self.0.all);
        all.calls -= 1;
        self.0.rest(&mut all);
    }
}

impl Connected<IncomingStream<'_, Listener>> for Caller {
    fn connect_info(stream: IncomingStream<'_, Listener>) -> Self {
        Self(stream.io().seat.clone())
    }
}

pub struct Listener {
    socket: TcpListener,
    budget: Arc<Budget>,
    permits: Arc<Semaphore>,
    seats: Arc<Mutex<Seats>>,
}

impl Listener {
    pub fn new(socket: TcpListener, budget: Arc<Budget>) -> Self {
        Self { socket, budget, permits: Semaphore::new(SEATS).into(), seats: Arc::default() }
    }

    async fn take_seat(&self) -> Seat {
        let _permit = loop {
            if self.permits.available_permits() == 0
                && let Some(oldest) = lock(&self.seats).idle.first_entry()
                && oldest.get().0.elapsed() >= GRACE
            {
                oldest.remove().1.cancel();
            }
            if let Ok(permit) = timeout(LOOK_EVERY, self.permits.clone().acquire_owned()).await {
                break permit.expect("it is never closed");
            }
        };
        let seat =
            Seat { all: self.seats.clone(), number: 0.into(), displaced: CancellationToken::new(), _permit };
        seat.rest(&mut lock(&self.seats));
        seat
    }
}

impl axum::serve::Listener for Listener {
    type Io = Connection;
    type Addr = std::net::SocketAddr;

    async fn accept(&mut self) -> (Connection, Self::Addr) {
        let (socket, address) = axum::serve::Listener::accept(&mut self.socket).await;
        // Or the end of a streamed answer would wait for the caller's delayed acknowledgement.
        _ = socket.set_nodelay(true);
        let seat = Arc::new(self.take_seat().await);
        let displaced = Box::pin(seat.displaced.clone().cancelled_owned());
        (Connection { socket, budget: self.budget.clone(), stall: None, seat, displaced }, address)
    }

    fn local_addr(&self) -> io::Result<Self::Addr> {
        self.socket.local_addr()
    }
}

pub struct Connection {
    socket: TcpStream,
    budget: Arc<Budget>,
    /// It runs while the caller takes nothing.
    stall: Option<Pin<Box<Sleep>>>,
    seat: Arc<Seat>,
    displaced: Pin<Box<WaitForCancellationFutureOwned>>,
}

impl Connection {
    fn check_seat(&mut self, cx: &mut Context) -> io::Result<()> {
        match self.displaced.as_mut().poll(cx) {
            Poll::Ready(()) => Err(io::ErrorKind::ConnectionAborted.into()),
            Poll::Pending => Ok(()),
        }
    }
}

impl AsyncRead for Connection {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.check_seat(cx)?;
        Pin::new(&mut self.socket).poll_read(cx, into)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[io::IoSlice::new(bytes)])
    }

    /// Otherwise the server would copy answers into a buffer of its own, where nothing counts them.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.check_seat(cx)?;
        let written = Pin::new(&mut self.socket).poll_write_vectored(cx, parts);
        self.stall.take_if(|_| written.is_ready());
        while written.is_pending()
            && self
                .stall
                .get_or_insert_with(|| Box::pin(tokio::time::sleep(STALL)))
                .as_mut()
                .poll(cx)
                .is_ready()
        {
            self.stall = None;
            if !self.budget.has_room() {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
        }
        written
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
