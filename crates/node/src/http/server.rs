//! Accepts HTTP connections, within limits.

use super::connection::{PATIENCE, converse};
use super::{Certificate, Problem, certificate, health};
use crate::budget::Account;
use crate::driver::Driver;
use crate::sockets::{Admission, Pass, Share};
use crate::tcp::{self, Patience};
use crate::vanished::{Lookout, SILENCE};
use crate::{config, contain};
use anyhow::Result;
use axum::{Router, http::StatusCode};
use keelway_format::SecretKey;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, timeout_at};
use tokio_rustls::TlsAcceptor;

const ADMIN_CONNECTIONS: usize = 64;
const FULL: &str = r#"{"code":"too_many_connections","message":"this node takes no more connections, or none from this address","hint":"share one connection, or use another node"}"#;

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
        let server = Arc::new(self);
        loop {
            let (stream, from) = tcp::accept(&listener, Patience::CLIENT).await;
            let insecure = server.insecure.as_ref().filter(|_| !from.ip().to_canonical().is_loopback());
            let Some(pass) = server.admission.admit(from.ip()) else {
                server.driver.metrics.refused_clients.inc();
                if insecure.is_none() {
                    turn_away(&stream);
                }
                continue;
            };
            let clear_text = insecure.unwrap_or(&server.router).clone();
            let account = server.driver.sessions.budget.open_account();
            let admitted = Admitted { stream, account, lookout: Lookout::new(SILENCE), _pass: pass };
            server.driver.threads.spawn(contain(server.clone().open(admitted, clear_text)));
        }
    }

    /// Returns `None` if the caller says nothing in time, or fails its handshake.
    async fn open(self: Arc<Self>, admitted: Admitted, clear_text: Router) -> Option<()> {
        let caller = admitted.account.clone();
        let (mut first, deadline) = ([0], Instant::now() + PATIENCE);
        timeout_at(deadline, admitted.stream.peek(&mut first)).await.ok()?.ok()?;
        match self.tls.as_ref().filter(|_| first == [TLS_HANDSHAKE]) {
            // Boxed, so that a connection in clear text does not carry the handshake's large state.
            Some(tls) => {
                let secured = async {
                    let stream = timeout_at(deadline, tls.accept(admitted)).await.ok()?.ok()?;
                    converse(&self.driver, caller, stream, self.router.clone()).await;
                    Some(())
                };
                Box::pin(secured).await?
            }
            None => converse(&self.driver, caller, admitted, clear_text).await,
        }
        Some(())
    }
}

/// Answers without reading or waiting, so that connections over the limit hold one file between them.
fn turn_away(stream: &TcpStream) {
    let headers = "content-type: application/json\r\naccess-control-allow-origin: *\r\nconnection: close";
    let answer = format!(
        "HTTP/1.1 429 Too Many Requests\r\n{headers}\r\ncontent-length: {}\r\n\r\n{FULL}",
        FULL.len()
    );
    _ = socket2::SockRef::from(stream).send(answer.as_bytes());
}

/// A connection that keeps its place in the count for as long as it is open, upgraded or not.
struct Admitted {
    stream: TcpStream,
    account: Arc<Account>,
    lookout: Lookout,
    _pass: Pass,
}

impl Admitted {
    fn note(&mut self, cx: &mut Context, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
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
        read.map_ok(|()| self.account.note_moved(buffer.filled().len() - before))
    }
}

impl AsyncWrite for Admitted {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(cx, bytes);
        self.note(cx, written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(cx, parts);
        self.note(cx, written)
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
