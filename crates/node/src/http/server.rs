//! Accepts HTTP connections, within limits.

use super::connection::{PATIENCE, converse};
use super::{Certificate, Problem, certificate, health, overflow};
use crate::budget::{Account, Hold};
use crate::driver::Driver;
use crate::sockets::{Admission, Pass, Share};
use crate::tcp::{self, Patience};
use crate::vanished::{Lookout, SILENCE};
use crate::{config, contain};
use anyhow::Result;
use axum::{Router, http::StatusCode};
use keelway_format::SecretKey;
use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::TlsAcceptor;

const ADMIN_CONNECTIONS: usize = 64;
/// How often the log says that callers are turned away.
const WARN_EVERY: Duration = Duration::from_secs(60);

/// The first byte of a TLS handshake, with which no HTTP request starts.
const TLS_HANDSHAKE: u8 = 0x16;

pub struct Server {
    driver: Arc<Driver>,
    router: Router,
    admission: Arc<Admission>,
    tls: Option<TlsAcceptor>,
    /// What other hosts get in clear text, if not `router`.
    insecure: Option<Router>,
}

impl Server {
    /// One port takes TLS from anybody and clear text from loopback. Others' clear text reaches only the probes,
    /// unless the operator has chosen otherwise.
    pub fn for_clients(
        driver: Arc<Driver>,
        router: Router,
        config: &config::Clients,
        key: &SecretKey,
    ) -> Result<Self> {
        let sockets = driver.peers.sockets.clone();
        let given = config.tls.clone().map(Certificate::open).transpose()?;
        let given = given.map(|given| driver.metrics.certificate.get_or_init(|| given).clone());
        let insecure = health().with_state(driver.clone()).fallback(async || {
            let hint = "use https://. Behind a proxy that ends TLS, the operator sets clients.clear_text";
            Problem::new(StatusCode::UPGRADE_REQUIRED, "tls_required", "this node takes no clear text", hint)
        });
        Ok(Self {
            router,
            driver,
            admission: Admission::new(
                sockets,
                Share::Clients,
                config.max_connections,
                config.max_connections_per_address,
            ),
            tls: Some(certificate::acceptor(given, key)?),
            insecure: (!config.clear_text).then_some(insecure),
        })
    }

    pub fn for_admin(driver: Arc<Driver>, router: Router) -> Self {
        let admission =
            Admission::new(driver.peers.sockets.clone(), Share::All, ADMIN_CONNECTIONS, ADMIN_CONNECTIONS);
        Self { driver, router, admission, tls: None, insecure: None }
    }

    pub async fn serve(self, listener: TcpListener) {
        let overflow = Arc::new(Self {
            driver: self.driver.clone(),
            router: overflow::narrow(self.router.clone()),
            admission: overflow::admission(self.driver.peers.sockets.clone()),
            tls: self.tls.clone(),
            insecure: self.insecure.clone(),
        });
        let (server, mut warn_at) = (Arc::new(self), Instant::now());
        loop {
            let (stream, from) = tcp::accept(&listener, Patience::CLIENT).await;
            let (threads, from) = (&server.driver.threads, from.ip());
            if let Some(pass) = server.admission.admit(from) {
                threads.spawn(contain(server.clone().open(stream, from, pass)));
                continue;
            }
            server.driver.metrics.refused_clients.inc();
            if warn_at <= Instant::now() {
                warn_at = Instant::now() + WARN_EVERY;
                tracing::warn!(%from, "callers are over a limit on connections, in all or for one address");
            }
            match overflow.admission.admit(from) {
                Some(pass) => {
                    let visit = overflow.clone().visit(stream, from, pass);
                    threads.spawn(contain(timeout(overflow::STAY, visit)));
                }
                None => overflow::turn_away(&stream),
            }
        }
    }

    /// Serves a caller that is over the limit. One that says nothing is told all the same.
    async fn visit(self: Arc<Self>, stream: TcpStream, from: IpAddr, pass: Pass) {
        match timeout(overflow::FIRST_BYTE, stream.peek(&mut [0])).await {
            Ok(_) => _ = self.open(stream, from, pass).await,
            Err(_) => overflow::turn_away(&stream),
        }
    }

    /// Returns `None` if the caller says nothing in time, or fails its handshake.
    async fn open(self: Arc<Self>, stream: TcpStream, from: IpAddr, pass: Pass) -> Option<()> {
        let (mut first, deadline) = ([0], Instant::now() + PATIENCE);
        timeout_at(deadline, stream.peek(&mut first)).await.ok()?.ok()?;
        let insecure = self.insecure.as_ref().filter(|_| !from.to_canonical().is_loopback());
        let clear_text = insecure.unwrap_or(&self.router).clone();
        let caller = self.driver.sessions.budget.open_account_at(pass.address);
        let tls = self.tls.as_ref().filter(|_| first == [TLS_HANDSHAKE]);
        let admitted = Admitted {
            stream,
            account: caller.clone(),
            handshake: tls.map(|_| (0, caller.hold(0))),
            unsent: tls.map(|_| None),
            lookout: Lookout::new(SILENCE),
            _pass: pass,
        };
        let ended = match tls {
            // Boxed, so that a connection in clear text does not carry the handshake's large state.
            Some(tls) => {
                let secured = async {
                    let mut stream = tokio::select! {
                        stream = timeout_at(deadline, tls.accept(admitted)) => stream.ok()?.ok()?,
                        () = caller.dropped() => return None,
                    };
                    stream.get_mut().0.handshake = None;
                    Some(converse(caller, stream, self.router.clone()).await)
                };
                Box::pin(secured).await?
            }
            None => converse(caller, admitted, clear_text).await,
        };
        if ended.is_err() {
            self.driver.metrics.slow_clients.inc();
        }
        Some(())
    }
}

/// A connection that keeps its place in the count for as long as it is open, upgraded or not.
struct Admitted {
    stream: TcpStream,
    account: Arc<Account>,
    /// What has come of a TLS handshake that is not over, and its charge.
    handshake: Option<(usize, Hold)>,
    /// Over TLS, the charge for the encrypted copies that the socket has yet to take.
    unsent: Option<Option<Hold>>,
    lookout: Lookout,
    _pass: Pass,
}

impl Admitted {
    fn note(
        &mut self,
        cx: &mut Context,
        offered: usize,
        written: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        if let Some(unsent) = &mut self.unsent {
            *unsent = written.is_pending().then(|| self.account.hold(offered));
        }
        if let Poll::Ready(Ok(bytes)) = written {
            self.account.note_moved(bytes);
            self.lookout.wrote(cx, &self.stream)?;
        }
        written
    }
}

impl AsyncRead for Admitted {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { lookout, stream, .. } = &mut *self;
        lookout.poll(cx, stream)?;
        let before = buffer.filled().len();
        let read = Pin::new(&mut self.stream).poll_read(cx, buffer);
        let came = buffer.filled().len() - before;
        if let Some((bytes, charge)) = &mut self.handshake {
            *bytes += came;
            charge.grow_to(*bytes);
        }
        read.map_ok(|()| self.account.note_moved(came))
    }
}

impl AsyncWrite for Admitted {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(cx, bytes);
        self.note(cx, bytes.len(), written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(cx, parts);
        self.note(cx, parts.iter().map(|part| part.len()).sum(), written)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
