//! Clients that the real one can't be made to imitate: they stop in the middle of the protocol.

use crate::net::Entrance;
use anyhow::Result;
use futures::SinkExt;
use keelway_format::wire::{PATH, Query, Request};
use keelway_format::{NsId, Token, Write, encode};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};

pub type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

async fn open(url: &str) -> Result<Socket> {
    let url = format!("{}{PATH}", url.trim_end_matches('/').replacen("http", "ws", 1));
    Ok(tokio_tungstenite::connect_async(url).await?.0)
}

/// Follows a namespace. The caller keeps the socket and never reads it.
pub async fn stall(url: &str, ns: NsId, token: Token) -> Result<Socket> {
    let mut socket = open(url).await?;
    socket
        .send(encode(&Request::Query { tag: 1, ns, token: Some(token), query: Query::Follow }).into())
        .await?;
    Ok(socket)
}

/// Holds connections on which a write is half sent. A new write replaces its connection's last.
pub struct HalfSender(Vec<watch::Sender<Option<Write>>>);

impl HalfSender {
    pub fn new(entrance: &Entrance, numbers: impl Iterator<Item = usize>) -> Self {
        let start = |nth| {
            let (url, (sender, mut writes)) = (entrance.url(nth).to_owned(), watch::channel(None));
            tokio::spawn(async move {
                let mut _held = None;
                while writes.changed().await.is_ok() {
                    let write = writes.borrow_and_update().clone().expect("only writes are sent");
                    // A node may well turn such a client away.
                    _held = send_half(&url, write).await.ok();
                }
            });
            sender
        };
        Self(numbers.map(start).collect())
    }

    pub fn send(&self, route: usize, write: Write) {
        self.0[route % self.0.len()].send_replace(Some(write));
    }
}

async fn send_half(url: &str, write: Write) -> Result<Socket> {
    let mut frame =
        Frame::message(encode(&Request::Write { tag: 1, write }), OpCode::Data(Data::Binary), true);
    frame.header_mut().mask = Some(rand::random());
    let (mut socket, mut bytes) = (open(url).await?, Vec::new());
    frame.format(&mut bytes)?;
    socket.get_mut().write_all(&bytes[..bytes.len() / 2]).await?;
    Ok(socket)
}
