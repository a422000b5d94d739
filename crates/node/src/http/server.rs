//! Accepts HTTP connections, within limits.

use super::certificate;
use crate::config;
use crate::driver::Driver;
use crate::sockets::{Admission, Pass, Share};
use crate::tcp::{self, Patience};
use anyhow::Result;
use axum::Router;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::{sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

/// How long a connection may take over its handshake, or wait to send a request's headers.
const PATIENCE: Duration = Duration::from_secs(30);
const HEADER_BYTES: usize = 64 << 10;
const ADMIN_CONNECTIONS: usize = 64;
const FULL: &str = r#"{"code":"too_many_connections","message":"this node takes no more connections, or none from this address","hint":"share one connection, or use another node"}"#;

pub struct Server {
    driver: Arc<Driver>,
    router: Router,
    admission: Arc<Admission>,
    tls: Option<TlsAcceptor>,
}

impl Server {
    pub fn for_clients(driver: Arc<Driver>, router: Router, config: &config::Clients) -> Result<Self> {
        let sockets = driver.peers.sockets.clone();
        Ok(Self {
            router,
            driver,
            admission: Admission::new(
                sockets,
                Share::Clients,
                config.max_connections,
                config.max_connections_per_address,
            ),
            tls: config.tls.clone().map(certificate::acceptor).transpose()?,
        })
    }

    pub fn for_admin(driver: Arc<Driver>, router: Router) -> Self {
        let admission =
            Admission::new(driver.peers.sockets.clone(), Share::All, ADMIN_CONNECTIONS, ADMIN_CONNECTIONS);
        Self { driver, router, admission, tls: None }
    }

    pub async fn serve(self, listener: TcpListener) {
        loop {
            let (stream, from) = tcp::accept(&listener, Patience::CLIENT).await;
            let Some(pass) = self.admission.admit(from.ip()) else {
                self.driver.metrics.refused_clients.inc();
                if self.tls.is_none() {
                    turn_away(&stream);
                }
                continue;
            };
            let (stream, router) = (Admitted { stream, _pass: pass }, self.router.clone());
            match self.tls.clone() {
                None => tokio::spawn(converse(stream, router)),
                Some(tls) => tokio::spawn(async move {
                    if let Ok(Ok(stream)) = tokio::time::timeout(PATIENCE, tls.accept(stream)).await {
                        converse(stream, router).await;
                    }
                }),
            };
        }
    }
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static, router: Router) {
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(PATIENCE)
        .max_buf_size(HEADER_BYTES)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    if let Err(error) = connection.with_upgrades().await {
        tracing::debug!(%error, "an HTTP connection failed");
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
    _pass: Pass,
}

impl AsyncRead for Admitted {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Admitted {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, parts)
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
