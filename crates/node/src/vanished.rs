//! Notices a client that has vanished while it was being sent something.
//!
//! The kernel sends no keepalive while data is unacknowledged, and retries for about 16 minutes. Its own limit on that
//! would also end a reader that only pauses, whose kernel still answers. So the node asks when it last did.

use std::io;
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep};

/// As long as keepalives take on an idle connection.
pub const SILENCE: Duration = Duration::from_secs(120);
const LOOKS_PER_SILENCE: u32 = 8;

pub struct Lookout {
    silence: Duration,
    /// None while the other end owes no acknowledgement.
    next_look: Option<Pin<Box<Sleep>>>,
}

impl Lookout {
    pub fn new(silence: Duration) -> Self {
        Self { silence, next_look: None }
    }

    /// Something has been written to the connection.
    pub fn wrote(&mut self, cx: &mut Context, stream: &TcpStream) -> io::Result<()> {
        if self.next_look.is_some() {
            return Ok(());
        }
        self.next_look = Some(Box::pin(tokio::time::sleep(self.silence / LOOKS_PER_SILENCE)));
        self.poll(cx, stream)
    }

    /// Fails once the other end has gone. Until then it has the task woken for each look.
    pub fn poll(&mut self, cx: &mut Context, stream: &TcpStream) -> io::Result<()> {
        while let Some(next_look) = &mut self.next_look
            && next_look.as_mut().poll(cx).is_ready()
        {
            match unanswered_for(stream)? {
                None => self.next_look = None,
                Some(time) if time >= self.silence => return Err(io::ErrorKind::TimedOut.into()),
                Some(_) => next_look.as_mut().reset(Instant::now() + self.silence / LOOKS_PER_SILENCE),
            }
        }
        Ok(())
    }
}

/// How long the kernel has been trying in vain to reach the other end. None if it has nothing to send.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither socket2 nor rustix has a binding for TCP_INFO")]
fn unanswered_for(stream: &TcpStream) -> io::Result<Option<Duration>> {
    use std::os::fd::AsRawFd;
    let mut len = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct holds only integers, and the kernel writes at most `len` bytes of it.
    let (status, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let at = (&raw mut info).cast();
        (libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, at, &mut len), info)
    };
    if status != 0 {
        return Err(io::Error::last_os_error());
    }
    // A reader that has paused answers each probe of its closed window, though those come minutes apart.
    let is_in_vain = info.tcpi_retransmits > 0 || info.tcpi_probes > 1;
    let silence = Duration::from_millis(if is_in_vain { info.tcpi_last_ack_recv.into() } else { 0 });
    Ok((info.tcpi_unacked > 0 || info.tcpi_backoff > 0).then_some(silence))
}

#[cfg(not(target_os = "linux"))]
fn unanswered_for(_: &TcpStream) -> io::Result<Option<Duration>> {
    Ok(None)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use socket2::{SockFilter, SockRef};
    use std::task::Poll;

    /// Fills a connection whose other end reads nothing, and returns once the lookout gives it up.
    async fn send_until_given_up(has_vanished: bool, silence: Duration) {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        if has_vanished {
            let drop_every_packet = SockFilter::new(0x06, 0, 0, 0);
            SockRef::from(&client).attach_filter(&[drop_every_packet]).unwrap();
        }
        let mut lookout = Lookout::new(silence);
        std::future::poll_fn(|cx| {
            while stream.poll_write_ready(cx).is_ready() {
                _ = stream.try_write(&[0; 1 << 16]);
            }
            let looked = lookout.wrote(cx, &stream).and_then(|()| lookout.poll(cx, &stream));
            if looked.is_ok() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await
    }

    #[tokio::test]
    async fn a_client_that_has_vanished_is_given_up_and_one_that_pauses_is_not() {
        tokio::select! {
            () = send_until_given_up(true, Duration::from_millis(1500)) => {}
            () = send_until_given_up(false, Duration::from_millis(300)) => panic!("it has only paused"),
        }
    }
}
