//! The threads that serve sockets: a runtime for each, with connections dealt out in turn.
//!
//! One runtime with several threads wakes a second thread to look for work whenever the first finds
//! some. Most events here are a single small message, so that doubled the wake-ups for nothing.

use std::io;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};

pub struct Shards {
    runtimes: Vec<Runtime>,
    dealt: AtomicUsize,
}

impl Shards {
    pub fn new(count: NonZeroUsize) -> io::Result<Self> {
        let runtime = |_| Builder::new_multi_thread().worker_threads(1).enable_all().build();
        Ok(Self { runtimes: (0..count.get()).map(runtime).collect::<io::Result<_>>()?, dealt: 0.into() })
    }

    /// For listeners, chores and the pool of threads that run jobs.
    pub fn first(&self) -> &Handle {
        self.runtimes[0].handle()
    }

    pub fn next(&self) -> &Handle {
        self.runtimes[self.dealt.fetch_add(1, Relaxed) % self.runtimes.len()].handle()
    }

    /// Moves a connection to the next thread, and serves it there.
    pub fn serve<F>(&self, stream: TcpStream, serve: impl FnOnce(TcpStream) -> F + Send + 'static)
    where
        F: Future<Output = ()> + Send,
    {
        let stream = stream.into_std();
        self.next().spawn(async {
            match stream.and_then(TcpStream::from_std) {
                Ok(stream) => serve(stream).await,
                Err(error) => tracing::warn!(%error, "cannot serve a connection"),
            }
        });
    }
}
