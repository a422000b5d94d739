//! One WebSocket, carrying requests and replies.

use crate::options::ConnectError;
use crate::upgrade::upgrade;
use futures::future::{BoxFuture, FutureExt, poll_fn};
use futures::{SinkExt, StreamExt};
use http::Uri;
use keelway_format::wire::{self, Reply, Request};
use keelway_format::{NsId, decode_all, encode_into, limits};
use keelway_protocol::Fault;
use std::collections::VecDeque;
use std::error::Error;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_websockets::{ClientBuilder, Connector, Limits, MaybeTlsStream, Message, WebSocketStream};

/// A message ends with the request that takes it past this size, so the node can start on a burst
/// before all of it has come.
const MESSAGE_BYTES: usize = 64 << 10;
const HELLO_WITHIN: Duration = Duration::from_secs(5);

type Stream = WebSocketStream<BufReader<MaybeTlsStream<TcpStream>>>;

enum State {
    Dialling(BoxFuture<'static, Result<Stream, String>>),
    Open(Box<Stream>),
}

pub(crate) struct Socket {
    state: State,
    full: VecDeque<Vec<u8>>,
    filling: Vec<u8>,
    unflushed: bool,
    /// The library queues a pong for each ping, so nothing more is read until that has gone.
    owes_pong: bool,
}

impl Socket {
    pub fn dial(url: String, tls: Option<Arc<rustls::ClientConfig>>) -> Self {
        let dial = async move { open(&url, tls).await.map_err(|error| error.to_string()) };
        Self {
            state: State::Dialling(dial.boxed()),
            full: VecDeque::new(),
            filling: Vec::new(),
            unflushed: false,
            owes_pong: false,
        }
    }

    /// The replies in the next message. After an error, the socket must be dropped.
    pub fn poll_replies(&mut self, cx: &mut Context) -> Poll<Result<Vec<Reply>, String>> {
        loop {
            match &mut self.state {
                State::Dialling(dial) => self.state = State::Open(Box::new(ready!(dial.poll_unpin(cx))?)),
                State::Open(stream) if self.owes_pong => {
                    ready!(stream.poll_flush_unpin(cx)).map_err(|error| error.to_string())?;
                    self.owes_pong = false;
                }
                State::Open(stream) => match ready!(stream.poll_next_unpin(cx)) {
                    Some(Ok(message)) if message.is_binary() => {
                        let replies = decode_all(message.as_payload());
                        return Poll::Ready(replies.map_err(|error| format!("the node sent {error}")));
                    }
                    Some(Ok(message)) if !message.is_close() => {
                        self.owes_pong = message.is_ping();
                        return Poll::Ready(Ok(Vec::new()));
                    }
                    Some(Ok(_)) | None => return Poll::Ready(Err("the node closed the connection".into())),
                    Some(Err(error)) => return Poll::Ready(Err(error.to_string())),
                },
            }
        }
    }

    pub fn queue(&mut self, request: &Request) {
        // Room for a typical write at once, in place of several doublings.
        self.filling.reserve(512);
        encode_into(request, &mut self.filling);
        if self.filling.len() >= MESSAGE_BYTES {
            self.full.push_back(std::mem::take(&mut self.filling));
        }
    }

    /// Sends all that is queued, in as few messages as it fits.
    pub fn poll_send(&mut self, cx: &mut Context) -> Poll<Result<(), String>> {
        let State::Open(stream) = &mut self.state else { return Poll::Pending };
        while !(self.full.is_empty() && self.filling.is_empty()) {
            ready!(stream.poll_ready_unpin(cx)).map_err(|error| error.to_string())?;
            let bytes = self.full.pop_front().unwrap_or_else(|| std::mem::take(&mut self.filling));
            stream.start_send_unpin(Message::binary(bytes)).map_err(|error| error.to_string())?;
            self.unflushed = true;
        }
        if self.unflushed {
            ready!(stream.poll_flush_unpin(cx)).map_err(|error| error.to_string())?;
            self.unflushed = false;
        }
        Poll::Ready(Ok(()))
    }
}

async fn open(
    url: &str,
    tls: Option<Arc<rustls::ClientConfig>>,
) -> Result<Stream, Box<dyn Error + Send + Sync>> {
    let uri = socket_uri(url)?;
    let (connector, usual_port) = match uri.scheme_str() {
        Some("wss") => (Connector::Rustls(tls.unwrap_or_else(|| SYSTEM_TLS.clone()).into()), 443),
        _ => (Connector::Plain, 80),
    };
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let stream = crate::tcp::connect((host, uri.port_u16().unwrap_or(usual_port)), None).await?;
    let stream = upgrade(connector.wrap(host, stream).await?, &uri).await?;
    let limits = Limits::default().max_payload_len(Some(limits::MESSAGE_BYTES));
    Ok(ClientBuilder::new().limits(limits).take_over(stream))
}

static SYSTEM_TLS: LazyLock<Arc<rustls::ClientConfig>> = LazyLock::new(|| {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let builder =
        rustls::ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    let builder =
        builder.with_safe_default_protocol_versions().expect("the provider has the default versions");
    Arc::new(builder.with_root_certificates(roots).with_no_client_auth())
});

/// Where a node's socket is. The URL may have a path, for a node behind a proxy.
pub(crate) fn socket_uri(url: &str) -> Result<Uri, ConnectError> {
    let parse = || {
        let (scheme, rest) = url.trim().split_once("://")?;
        let scheme = match scheme.to_ascii_lowercase().as_str() {
            "http" | "ws" => "ws",
            "https" | "wss" => "wss",
            _ => return None,
        };
        let base = rest.trim_end_matches('/').trim_end_matches(wire::PATH);
        let uri: Uri = format!("{scheme}://{base}{}", wire::PATH).parse().ok()?;
        uri.path().ends_with(wire::PATH).then_some(uri)
    };
    parse().ok_or_else(|| ConnectError::BadUrl(url.into()))
}

/// The network that a node says it belongs to. Nothing proves this: take the ID from a source that
/// you trust, or use this once and keep the answer.
pub async fn network_of(url: &str) -> Result<NsId, ConnectError> {
    socket_uri(url)?;
    let mut socket = Socket::dial(url.into(), None);
    // A proxy may send a ping first.
    let first_words = async {
        loop {
            match poll_fn(|cx| socket.poll_replies(cx)).await {
                Ok(replies) if replies.is_empty() => tokio::task::yield_now().await,
                other => break other,
            }
        }
    };
    let why = match tokio::time::timeout(HELLO_WITHIN, first_words).await {
        Ok(Ok(replies)) => match replies.first() {
            Some(Reply::Hello { network, .. }) => return Ok(*network),
            _ => Fault::Closed("it does not greet as a Keelway node does".into()),
        },
        Ok(Err(why)) => Fault::Closed(why),
        Err(_) => Fault::Silent,
    };
    Err(ConnectError::Failed { url: url.into(), why })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_lead_to_the_socket_or_are_refused() {
        let uri = |url| socket_uri(url).map(|uri| uri.to_string()).ok();
        assert_eq!(uri("http://a:1").as_deref(), Some("ws://a:1/v1/socket"));
        assert_eq!(uri(" HTTPS://a/bus/\r\n").as_deref(), Some("wss://a/bus/v1/socket"));
        assert_eq!(uri("ws://[::1]:2/v1/socket").as_deref(), Some("ws://[::1]:2/v1/socket"));
        for bad in ["", "a:1", "ftp://a", "http://", "http://a b", "http://a?x=1"] {
            assert_eq!(uri(bad), None, "{bad}");
        }
    }
}
