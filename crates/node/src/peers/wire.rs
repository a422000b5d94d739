//! What carries one connection's bytes after the dialler's greeting: a [`Braid`], or for a peer of 0.6.0 the bare
//! connection. It also dials a braid's further strands, and takes in those that the peer dials.
//!
//! Such a strand opens with a [`Greeting`] for the link [`STRAND`], and then a [`Label`].

use super::braid::{Braid, Carrier, StrandId};
use super::connection::Greeting;
use super::tls::{self, Stream};
use super::{Channel, Link, LinkId, pulse};
use crate::driver::Driver;
use crate::sockets::{Place, Share};
use crate::tcp::Path;
use crate::tick::Tick;
use anyhow::{Context as _, Error, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keelway_format::{PublicKey, decode, encode};
use keelway_roster::version::V0_7;
use parking_lot::Mutex;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{sleep_until, timeout};

/// No link has this ID.
pub(super) const STRAND: LinkId = LinkId(1);
/// The time between a busy braid's reviews. A quiet one's share the pulse's wake-ups.
const BUSY_REVIEW: Duration = Duration::from_secs(1);
/// A longer dial would back off as the stuck strands have.
const DIAL_FOR: Duration = Duration::from_secs(2);
/// What the kernel holds of a lossy strand, beyond its window.
const UNSENT_BYTES: u32 = 16 << 10;
/// How many of the peer's strands may wait to be taken in.
const ARRIVING: usize = 16;

/// Both ends derive it from the keys of the braid's first connection.
type BraidId = [u8; 16];

#[derive(BorshSerialize, BorshDeserialize)]
struct Label {
    braid: BraidId,
    strand: u64,
}

/// Where a braid takes in the strands that its peer dials.
pub(super) struct Door(BraidId, mpsc::Sender<(StrandId, Box<Socket>)>);

/// A connection, and for a further strand its place among the process's.
pub(super) struct Socket(Stream, #[expect(dead_code, reason = "it is held")] Option<Arc<Place>>);

impl Socket {
    fn tcp(&self) -> &TcpStream {
        self.0.get_ref().0.get_ref()
    }
}

impl Carrier for Socket {
    fn path(&self) -> Path {
        Path::of(self.tcp())
    }

    fn set_urgent(&self, is_urgent: bool, tick: &Tick) {
        tick.set_urgent(self.tcp(), is_urgent);
    }

    fn hold_little(&self) {
        _ = socket2::SockRef::from(self.tcp()).set_tcp_notsent_lowat(UNSENT_BYTES);
    }

    fn reset(self) {
        _ = socket2::SockRef::from(self.tcp()).set_linger(Some(Duration::ZERO));
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, out)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

#[expect(clippy::large_enum_variant, reason = "it is on the heap")]
enum Form {
    Bare(Socket),
    Braided(Braid<Socket>, BraidId),
}

/// Its clones are the same wire, whose connections close with the last.
#[derive(Clone)]
pub(super) struct Wire(Arc<Mutex<Form>>);

impl Wire {
    pub fn new(stream: Stream) -> Result<Self> {
        let form = if tls::version(&stream) >= Some(V0_7) {
            let id = tls::shared_secret(&stream, b"keelway braid")?;
            Form::Braided(Braid::new(Socket(stream, None)), id)
        } else {
            Form::Bare(Socket(stream, None))
        };
        Ok(Self(Arc::new(Mutex::new(form))))
    }

    pub fn set_urgent(&self, is_urgent: bool, tick: &Tick) {
        match &mut *self.0.lock() {
            Form::Bare(socket) => socket.set_urgent(is_urgent, tick),
            Form::Braided(braid, _) => braid.set_urgent(is_urgent, tick),
        }
    }

    /// Sends what a braid has left over, reviews it and adds its strands. Resolves once it has ended.
    pub async fn keep(&self, driver: &Driver, link: &Link) -> Error {
        let id = match &*self.0.lock() {
            Form::Bare(_) => None,
            Form::Braided(_, id) => Some(*id),
        };
        let Some(id) = id else { return std::future::pending().await };
        let (door, mut arrivals) = mpsc::channel(ARRIVING);
        link.doors.lock().push(Door(id, door));
        let mut dials = FuturesUnordered::new();
        let next_review = |period| pulse::end_of_period(driver.clock.origin.into(), period);
        let mut review = pin!(sleep_until(next_review(BUSY_REVIEW)));
        std::future::poll_fn(|context| {
            let Form::Braided(braid, _) = &mut *self.0.lock() else { unreachable!("its form stays") };
            while review.as_mut().poll(context).is_ready() {
                review.as_mut().reset(next_review(if braid.review() { BUSY_REVIEW } else { pulse::PERIOD }));
            }
            let wanted = braid.take_wanted();
            if dials.is_empty() {
                dials.extend((0..wanted).map(|_| Box::pin(timeout(DIAL_FOR, dial(driver, link.peer, id)))));
            }
            while let Poll::Ready(Some(dialled)) = dials.poll_next_unpin(context) {
                if let Ok(Ok((id, socket))) = dialled {
                    driver.metrics.strands_added.inc();
                    braid.add(id, socket, &driver.threads.tick);
                    // The reader has yet to wait for it.
                    context.waker().wake_by_ref();
                }
            }
            while let Poll::Ready(Some((id, socket))) = arrivals.poll_recv(context) {
                braid.add(id, *socket, &driver.threads.tick);
                context.waker().wake_by_ref();
            }
            braid.drive(context).map_or_else(|why| Poll::Ready(why.into()), |()| Poll::Pending)
        })
        .await
    }
}

async fn dial(driver: &Driver, peer: PublicKey, braid: BraidId) -> Result<(StrandId, Socket)> {
    let place = driver.peers.sockets.take(Share::Strangers).context("too many files are open")?;
    let node = driver.peers.node(peer).context("it has left the roster")?;
    let mut stream = driver.peers.connect(peer, &node.address).await?;
    ensure!(tls::version(&stream) >= Some(V0_7), "it has gone back to an earlier release");
    let strand = rand::random_range(2..=u64::MAX);
    let greeting = Greeting { link: STRAND, channel: Channel::Main };
    stream.write_all(&encode(&(greeting, Label { braid, strand }))).await?;
    stream.flush().await?;
    Ok((StrandId(strand), Socket(stream, Some(place.into()))))
}

/// Hands a connection that has greeted as a [`STRAND`] to its braid.
pub(super) async fn take_in(
    driver: &Driver,
    peer: PublicKey,
    mut stream: Stream,
    place: Arc<Place>,
) -> Result<()> {
    let mut bytes = [0; size_of::<BraidId>() + size_of::<u64>()];
    stream.read_exact(&mut bytes).await?;
    let Label { braid, strand } = decode(&bytes)?;
    let door = driver
        .peers
        .link(peer)
        .and_then(|link| link.doors.lock().iter().find(|door| door.0 == braid).map(|door| door.1.clone()));
    let taken = door.map(|door| door.try_send((StrandId(strand), Socket(stream, Some(place)).into())));
    ensure!(taken.is_some_and(|sent| sent.is_ok()), "its link has ended");
    Ok(())
}

impl AsyncRead for Wire {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        match &mut *self.0.lock() {
            Form::Bare(socket) => Pin::new(socket).poll_read(context, out),
            Form::Braided(braid, _) => braid.poll_read(context, out),
        }
    }
}

impl AsyncWrite for Wire {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        match &mut *self.0.lock() {
            Form::Bare(socket) => Pin::new(socket).poll_write(context, bytes),
            Form::Braided(braid, _) => braid.poll_write(context, bytes),
        }
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        match &mut *self.0.lock() {
            Form::Bare(socket) => Pin::new(socket).poll_flush(context),
            Form::Braided(braid, _) => braid.poll_free(context),
        }
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}
