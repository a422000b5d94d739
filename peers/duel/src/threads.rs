//! The generator's threads. Each keeps the schedule of its own connections, so a bid changes threads nowhere in this
//! process, and nor does a receipt or a page. `journal/client-hand-overs.md` has the figures.

use anyhow::Result;
use tokio::runtime::{Builder, Handle, Runtime};

/// A thread is about a quarter busy with this many writes a second, so it keeps up on a machine at half its speed.
const WRITES_PER_THREAD: f64 = 3_000.0;
const MOST_WRITERS: usize = 8;

pub struct Threads {
    writers: Vec<Handle>,
    pub readers: Handle,
}

impl Threads {
    /// For this many writes in the machine's busiest second. They last as long as the process.
    pub fn start(writes: f64) -> Result<Self> {
        let thread = |name| -> Result<Handle> {
            let runtime =
                Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build()?;
            Ok(Box::<Runtime>::leak(runtime.into()).handle().clone())
        };
        let count = ((writes / WRITES_PER_THREAD).ceil() as usize).clamp(1, MOST_WRITERS);
        let writers = (0..count).map(|_| thread("writers")).collect::<Result<_>>()?;
        Ok(Self { writers, readers: thread("readers")? })
    }

    pub fn count(&self) -> usize {
        self.writers.len()
    }

    /// The thread of the writers' `nth` connection.
    pub fn of(&self, nth: usize) -> &Handle {
        &self.writers[nth % self.count()]
    }
}
