//! One WebSocket, carrying requests and replies.

use crate::dial::{self, DialError, Dialler, NodeUrl};
use crate::options::ConnectError;
use crate::outgoing::Outgoing;
use crate::upgrade::upgrade;
use futures::future::{BoxFuture, FutureExt, poll_fn};
use futures::{SinkExt, StreamExt};
use keelway_format::wire::{Reply, Request};
use keelway_format::{NsId, decode_all, limits};
use keelway_protocol::Fault;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::BufReader;
use tokio_websockets::{ClientBuilder, Limits, MaybeTlsStream, Message, WebSocketStream};

const HELLO_WITHIN: Duration = Duration::from_secs(5);

type Stream = WebSocketStream<BufReader<dial::Stream>>;

enum State {
    Dialling(BoxFuture<'static, Result<Stream, String>>),
    Open(Box<Stream>),
}

pub(crate) struct Socket {
    state: State,
    outgoing: Outgoing,
    unflushed: bool,
    /// The library queues a pong for each ping, so nothing more is read until that has gone.
    owes_pong: bool,
}

impl Socket {
    pub fn dial(url: String, dialler: Dialler) -> Self {
        let dial = async move { open(&url, dialler).await.map_err(|error| error.to_string()) };
        Self {
            state: State::Dialling(dial.boxed()),
            outgoing: Outgoing::default(),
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

    /// Whether bytes have crossed the link since the last call.
    pub fn take_carried(&mut self) -> bool {
        let State::Open(stream) = &mut self.state else { return false };
        match stream.get_mut().get_mut() {
            MaybeTlsStream::Plain(stream) => stream.take_carried(),
            MaybeTlsStream::Rustls(stream) => stream.get_mut().0.take_carried(),
        }
    }

    pub fn queue(&mut self, request: &Request) {
        self.outgoing.push(request);
    }

    /// Sends all that is queued, in as few messages as it fits.
    pub fn poll_send(&mut self, cx: &mut Context) -> Poll<Result<(), String>> {
        let State::Open(stream) = &mut self.state else { return Poll::Pending };
        while !self.outgoing.is_empty() {
            ready!(stream.poll_ready_unpin(cx)).map_err(|error| error.to_string())?;
            stream
                .start_send_unpin(Message::binary(self.outgoing.pop()))
                .map_err(|error| error.to_string())?;
            self.unflushed = true;
        }
        if self.unflushed {
            ready!(stream.poll_flush_unpin(cx)).map_err(|error| error.to_string())?;
            self.unflushed = false;
        }
        Poll::Ready(Ok(()))
    }
}

async fn open(url: &str, dialler: Dialler) -> Result<Stream, DialError> {
    let url = NodeUrl::parse(url)?;
    let stream = upgrade(dialler.open(&url).await?, &url.socket).await?;
    let limits = Limits::default().max_payload_len(Some(limits::MESSAGE_BYTES));
    Ok(ClientBuilder::new().limits(limits).take_over(stream))
}

/// The network that a node says it belongs to. Nothing proves this: take the ID from a source that
/// you trust, or use this once and keep the answer.
pub async fn network_of(url: &str) -> Result<NsId, ConnectError> {
    NodeUrl::parse(url)?;
    let mut socket = Socket::dial(url.into(), Dialler::default());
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
