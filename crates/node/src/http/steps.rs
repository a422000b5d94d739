//! Keeps a caller that stops reading from holding what other callers wait for.
//!
//! A body is polled only while its caller takes bytes. Making its next item may mean waiting in a line that all callers
//! share, and a future that is handed its turn there keeps it until it is polled again. So a body that yields anything
//! else in the meantime must first leave that **step** to a task of its own.

use super::Api;
use futures::future::Either::{Left, Right};
use futures::future::{BoxFuture, RemoteHandle};
use futures::{FutureExt, Stream, StreamExt, stream};
use std::{sync::Arc, time::Duration};

/// What starts those tasks.
#[derive(Clone)]
pub struct Steps(Arc<dyn Fn(BoxFuture<'static, ()>) + Send + Sync>);

impl Steps {
    /// They run wherever connections do.
    pub fn of(api: &Api) -> Self {
        let threads = api.driver.threads.clone();
        Self(Arc::new(move |task| threads.spawn(crate::contain(task))))
    }

    /// The step ends if its handle is dropped.
    fn detach<T: Send>(&self, step: impl Future<Output = T> + Send + 'static) -> RemoteHandle<T> {
        let (task, handle) = step.remote_handle();
        self.0(task.boxed());
        handle
    }

    /// The same items, for a stream that is merged with others. No step begins before its item is asked for.
    pub fn whole<T: Send + 'static>(
        self,
        items: impl Stream<Item = T> + Send + 'static,
    ) -> impl Stream<Item = T> {
        stream::unfold((self, items.boxed()), async |(this, items)| {
            let (item, items) = this.detach(items.into_future()).await;
            Some((item?, (this, items)))
        })
    }

    /// The same items, with a None after each silence of this length.
    pub fn with_silences<T: Send + 'static>(
        self,
        items: impl Stream<Item = T> + Send + 'static,
        silence: Duration,
    ) -> impl Stream<Item = Option<T>> {
        stream::unfold((self, Left(items.boxed().into_future())), move |(this, mut step)| async move {
            let (item, next) = match (tokio::time::timeout(silence, &mut step).await, step) {
                (Ok((item, items)), _) => (Some(item?), Left(items.into_future())),
                (Err(_), Left(step)) => (None, Right(this.detach(step))),
                (Err(_), step) => (None, step),
            };
            Some((item, (this, next)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn steps() -> Steps {
        Steps(Arc::new(|task| drop(tokio::spawn(task))))
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_is_left_while_it_waits_in_a_line_passes_its_turn_on() {
        let line = Arc::new(tokio::sync::Mutex::new(()));
        let (first, shared) = (line.lock().await, line.clone());
        let mut left = steps().whole(stream::once(async move { drop(shared.lock().await) })).boxed();
        assert_eq!(left.next().now_or_never(), None);
        tokio::task::yield_now().await;
        drop(first);
        assert!(tokio::time::timeout(Duration::from_secs(60), line.lock()).await.is_ok());
        assert_eq!(left.count().await, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn so_does_one_that_is_left_after_a_silence() {
        let line = Arc::new(tokio::sync::Mutex::new(()));
        let (first, shared) = (line.lock().await, line.clone());
        let items = stream::once(async move { drop(shared.lock().await) });
        let mut left = steps().with_silences(items, Duration::from_secs(15)).boxed();
        assert_eq!([left.next().await, left.next().await], [Some(None); 2]);
        drop(first);
        assert!(tokio::time::timeout(Duration::from_secs(60), line.lock()).await.is_ok());
        assert_eq!(left.collect::<Vec<_>>().await, [Some(())]);
    }
}
