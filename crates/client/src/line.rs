//! A connection to one node, for requests that only that node can answer.

use crate::dial::Dialler;
use crate::socket::Socket;
use futures::future::poll_fn;
use keelway_format::PublicKey;
use keelway_format::recovery::Call;
use keelway_format::wire::{Reply, Request};
use std::task::Poll;

/// It dials on its first call, waits without a limit, and is of no more use once a call has failed or been cancelled.
pub struct Line {
    socket: Socket,
    tag: u64,
}

impl Line {
    pub fn to(url: &str) -> Self {
        Self { socket: Socket::dial(url.into(), Dialler::default()), tag: 0 }
    }

    /// The key that the node greets with. Nothing proves it.
    pub async fn node(&mut self) -> Result<PublicKey, String> {
        self.await_reply(|reply| if let Reply::Hello { node, .. } = reply { Some(node) } else { None }).await
    }

    /// Takes one step of a recovery to the node, and returns its reply.
    pub async fn recover(&mut self, call: Call) -> Result<Reply, String> {
        self.tag += 1;
        let ours = self.tag;
        self.socket.queue(&Request::Recover { tag: ours, call: Box::new(call) });
        self.await_reply(|reply| {
            matches!(reply, Reply::Recovered { tag, .. } | Reply::Declined { tag, .. } if tag == ours)
                .then_some(reply)
        })
        .await
    }

    async fn await_reply<T>(&mut self, pick: impl Fn(Reply) -> Option<T>) -> Result<T, String> {
        loop {
            let replies = poll_fn(|cx| match self.socket.poll_send(cx) {
                Poll::Ready(Err(why)) => Poll::Ready(Err(why)),
                _ => self.socket.poll_replies(cx),
            });
            if let Some(picked) = replies.await?.into_iter().find_map(&pick) {
                return Ok(picked);
            }
        }
    }
}
