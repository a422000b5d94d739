//! A client's stream, which brings no more bulk while the budget is overdrawn.
//!
//! A client that is dropped frees its memory only when its task next runs. Every other connection may have its turn
//! first, and read megabytes in it.

use crate::budget::{Budget, LEAST_SHARE_BYTES};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::{io, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

const LOOK_EVERY: Duration = Duration::from_millis(10);

pub struct Throttled<S> {
    stream: S,
    budget: Arc<Budget>,
    pause: Option<Pin<Box<Sleep>>>,
}

impl<S> Throttled<S> {
    pub fn new(stream: S, budget: Arc<Budget>) -> Self {
        Self { stream, budget, pause: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Throttled<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        while buffer.remaining() > LEAST_SHARE_BYTES && self.budget.is_overdrawn() {
            ready!(self.pause.get_or_insert_with(|| Box::pin(sleep(LOOK_EVERY))).as_mut().poll(cx));
            self.pause = None;
        }
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Throttled<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::{io::AsyncReadExt, time::timeout};

    #[tokio::test(start_paused = true)]
    async fn bulk_waits_until_those_who_were_dropped_have_freed_their_room() {
        let budget = Arc::<Budget>::default();
        let read = async |bytes| {
            Throttled::new(tokio::io::repeat(0), budget.clone()).read(&mut vec![0; bytes]).await.unwrap()
        };
        let (dropped, long) = (budget.open_account().hold(600 << 20), Duration::from_secs(1));
        let mut bulk = Box::pin(read(1 << 20));
        assert!(timeout(long, &mut bulk).await.is_err());
        assert_eq!(timeout(long, read(LEAST_SHARE_BYTES)).await, Ok(LEAST_SHARE_BYTES));
        drop(dropped);
        assert_eq!(timeout(long, bulk).await, Ok(1 << 20));
    }
}
