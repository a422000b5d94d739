//! A connection to one node, for requests that only that node can answer.

use crate::dial::Dialler;
use crate::socket::Socket;
use futures::future::poll_fn;
use keelway_format::recovery::Call;
use keelway_format::wire::{Reply, Request};
use std::task::Poll;

/// It dials on its first call, and is of no more use once a call has failed or been cancelled.
pub struct Line {
    socket: Socket,
    tag: u64,
}

impl Line {
    pub fn to(url: &str) -> Self {
        Self { socket: Socket::dial(url.into(), Dialler::default()), tag: 0 }
    }

    /// Takes one step of a recovery to the node, and waits for its reply without a limit.
    pub async fn recover(&mut self, call: Call) -> Result<Reply, String> {
        self.tag += 1;
        self.socket.queue(&Request::Recover { tag: self.tag, call: Box::new(call) });
        loop {
            let replies = poll_fn(|cx| match self.socket.poll_send(cx) {
                Poll::Ready(Err(why)) => Poll::Ready(Err(why)),
                _ => self.socket.poll_replies(cx),
            });
            let is_ours = |reply: &Reply| matches!(reply, Reply::Recovered { tag, .. } | Reply::Declined { tag, .. } if *tag == self.tag);
            if let Some(reply) = replies.await?.into_iter().find(is_ours) {
                return Ok(reply);
            }
        }
    }
}
