//! What carries one connection's bytes after the dialler's greeting: a [`Braid`], or for a peer of 0.6.0 the bare
//! connection. It also dials a braid's further strands, and takes in those that the peer dials.
//!
//! Such a strand opens with a [`Greeting`] for the link [`STRAND`], and then a [`Label`].

use super::braid::{Braid, Carrier, DIAL_FOR, MOST_STRANDS, StrandId};
use super::connection::Greeting;
use super::tls::{self, Stream};
use super::{Channel, Link, LinkId};
use crate::driver::Driver;
use crate::sockets::{Place, Share};
use crate::tcp::{Control, Path};
use crate::tick::Tick;
use anyhow::{Context as _, Error, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keelway_format::{PublicKey, decode, encode};
use keelway_roster::version::V0_7;
use parking_lot::Mutex;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep_until, timeout};

/// No link has this ID.
pub(super) const STRAND: LinkId = LinkId(1);
/// How many of the peer's strands may wait to be taken in.
const ARRIVING: usize = MOST_STRANDS;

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

    fn prefer(&self, control: Control) {
        control.ask_for(self.tcp());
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

struct Braided {
    braid: Braid<Socket>,
    id: BraidId,
    /// It is polled only while the braid has a deadline.
    timer: Pin<Box<Sleep>>,
}

impl Braided {
    /// Calls the braid, and then has the task woken at its deadline. Another thread may be standing in for that task.
    fn call<T>(
        &mut self,
        context: &mut Context,
        call: impl FnOnce(&mut Braid<Socket>, &mut Context) -> T,
    ) -> T {
        let result = call(&mut self.braid, context);
        let is_due = self.braid.deadline().is_some_and(|deadline| {
            if self.timer.deadline() != deadline {
                self.timer.as_mut().reset(deadline);
            }
            self.timer.as_mut().poll(context).is_ready()
        });
        if is_due || self.braid.wants_strands() {
            context.waker().wake_by_ref();
        }
        result
    }
}

#[expect(clippy::large_enum_variant, reason = "it is on the heap")]
enum Form {
    Bare(Socket),
    Braided(Braided),
}

/// Its clones are the same wire, whose connections close with the last.
#[derive(Clone)]
pub(super) struct Wire(Arc<Mutex<Form>>);

impl Wire {
    /// Sends `opening`, whose first `bare_bytes` are for an end that does not yet know what kind of connection this is.
    pub async fn open(mut stream: Stream, opening: &[u8], bare_bytes: usize) -> Result<Self> {
        let form = if tls::version(&stream) >= Some(V0_7) {
            let id = tls::shared_secret(&stream, b"keelway braid")?;
            let braid = Braid::new(Socket(stream, None), &opening[..bare_bytes], &opening[bare_bytes..]);
            Form::Braided(Braided { braid, id, timer: Box::pin(sleep_until(Instant::now())) })
        } else {
            stream.write_all(opening).await?;
            Form::Bare(Socket(stream, None))
        };
        let mut wire = Self(Arc::new(Mutex::new(form)));
        wire.flush().await?;
        Ok(wire)
    }

    pub fn set_urgent(&self, is_urgent: bool, tick: &Tick) {
        match &mut *self.0.lock() {
            Form::Bare(socket) => socket.set_urgent(is_urgent, tick),
            Form::Braided(Braided { braid, .. }) => braid.set_urgent(is_urgent, tick),
        }
    }

    pub fn has_asides(&self) -> bool {
        matches!(*self.0.lock(), Form::Braided(_))
    }

    /// See [`Braid::send_aside`]. It leaves when [`Wire::keep`] is next polled.
    pub fn send_aside(&self, bytes: &[u8]) {
        if let Form::Braided(braided) = &mut *self.0.lock() {
            braided.braid.send_aside(bytes);
        }
    }

    /// The asides that reading has come across. The same task must read, and poll this after that.
    pub fn poll_asides(&self, context: &mut Context) -> Poll<Vec<Vec<u8>>> {
        let Form::Braided(braided) = &mut *self.0.lock() else { return Poll::Pending };
        let Some(asides) = Some(braided.braid.take_asides()).filter(|asides| !asides.is_empty()) else {
            return Poll::Pending;
        };
        // The reader has stopped for them.
        context.waker().wake_by_ref();
        Poll::Ready(asides)
    }

    /// Sends what a braid has left over, reviews it and adds its strands. Resolves once it has ended.
    pub async fn keep(&self, driver: &Driver, link: &Link) -> Error {
        let id = match &*self.0.lock() {
            Form::Bare(_) => None,
            Form::Braided(braided) => Some(braided.id),
        };
        let Some(id) = id else { return std::future::pending().await };
        let (door, mut arrivals) = mpsc::channel(ARRIVING);
        link.doors.lock().push(Door(id, door));
        let mut dials = FuturesUnordered::new();
        std::future::poll_fn(|context| {
            let Form::Braided(braided) = &mut *self.0.lock() else { unreachable!("its form stays") };
            let braid = &mut braided.braid;
            if braid.deadline().is_some_and(|deadline| deadline <= Instant::now()) {
                braid.handle_deadline(Instant::now());
            }
            let wanted = braid.take_wanted().min(MOST_STRANDS - dials.len());
            dials.extend((0..wanted).map(|_| Box::pin(timeout(DIAL_FOR, dial(driver, link.peer, id)))));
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
            braided.call(context, Braid::drive).map_or_else(|why| Poll::Ready(why.into()), |()| Poll::Pending)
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
            Form::Braided(braided) => braided.braid.poll_read(context, out),
        }
    }
}

impl AsyncWrite for Wire {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        match &mut *self.0.lock() {
            Form::Bare(socket) => Pin::new(socket).poll_write(context, bytes),
            Form::Braided(braided) => {
                braided.call(context, |braid, context| braid.poll_write(context, bytes))
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        match &mut *self.0.lock() {
            Form::Bare(socket) => Pin::new(socket).poll_flush(context),
            Form::Braided(braided) => braided.braid.poll_flush(context),
        }
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}
