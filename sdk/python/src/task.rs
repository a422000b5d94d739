//! A Rust future that Python can wait for, on a thread or in an event loop.

use futures::future::{BoxFuture, FutureExt};
use pyo3::{IntoPyObjectExt, exceptions::PyRuntimeError, prelude::*};
use std::io::Write;
use std::os::{fd::AsRawFd, unix::net::UnixStream};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll, Wake, Waker};
use std::{thread, time::Duration};
use tokio::runtime::{Builder, EnterGuard, Runtime};

/// How soon a blocked call notices Ctrl-C.
const SIGNAL_CHECK: Duration = Duration::from_millis(100);
/// Each connection is one task. Signing and checking pages have a pool of their own.
const RUNTIME_THREADS: usize = 2;

/// With the process that started it.
static RUNTIME: OnceLock<(Runtime, u32)> = OnceLock::new();

/// Whether this is a forked child, which has none of the runtime's threads.
pub fn is_forked() -> bool {
    RUNTIME.get().is_some_and(|(_, process)| *process != std::process::id())
}

/// Fails in a forked child, where a write would never be sent and a wait would never end.
pub fn check_process() -> PyResult<()> {
    if is_forked() {
        return Err(PyRuntimeError::new_err(
            "keelway was in use before this process was forked: connect only after the fork, or use the 'spawn' start method",
        ));
    }
    Ok(())
}

pub fn enter_runtime() -> PyResult<EnterGuard<'static>> {
    check_process()?;
    let (runtime, _) = RUNTIME.get_or_init(|| {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(RUNTIME_THREADS).thread_name("keelway").enable_all();
        (builder.build().expect("the client's threads start"), std::process::id())
    });
    Ok(runtime.enter())
}

type Finish = Box<dyn FnOnce(Python) -> PyResult<Py<PyAny>> + Send>;

/// A wait. Whatever it writes was taken before it was made, so dropping it loses nothing.
#[pyclass(frozen, generic, module = "keelway._native")]
pub struct Task(Mutex<Option<BoxFuture<'static, Finish>>>);

impl Task {
    pub fn new<T, E>(future: impl Future<Output = Result<T, E>> + Send + 'static) -> Self
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        E: Into<PyErr> + Send + 'static,
    {
        let finish =
            |result: Result<T, E>| -> Finish { Box::new(|py| result.map_err(E::into)?.into_py_any(py)) };
        Self(Mutex::new(Some(future.map(finish).boxed())))
    }

    fn step(&self, waker: &Waker) -> PyResult<Poll<Finish>> {
        let (_runtime, mut slot) = (enter_runtime()?, self.0.lock().expect("no future panics"));
        let mut future = slot.take().ok_or_else(|| PyRuntimeError::new_err("the task has finished"))?;
        let polled = future.poll_unpin(&mut Context::from_waker(waker));
        if polled.is_pending() {
            *slot = Some(future);
        }
        Ok(polled)
    }
}

#[pymethods]
impl Task {
    /// Blocks this thread, and lets the others run.
    pub fn wait(&self, py: Python) -> PyResult<Py<PyAny>> {
        thread_local!(static UNPARK: Waker = Arc::new(Unpark(thread::current())).into());
        loop {
            if let Poll::Ready(finish) = UNPARK.with(|waker| self.step(waker))? {
                return finish(py);
            }
            py.detach(|| thread::park_timeout(SIGNAL_CHECK));
            py.check_signals().inspect_err(|_| self.abandon())?;
        }
    }

    /// Frees what the wait holds. A traceback can keep the task itself for any time.
    fn abandon(&self) {
        self.0.lock().expect("no future panics").take();
    }

    /// The result in a tuple of one. Or None, and `bell` will ring with `token` when to poll again.
    fn poll(&self, py: Python, bell: &Bell, token: u64) -> PyResult<Option<(Py<PyAny>,)>> {
        match self.step(&Arc::new(Ring(bell.rung.clone(), token)).into())? {
            Poll::Ready(finish) => Ok(Some((finish(py)?,))),
            Poll::Pending => Ok(None),
        }
    }
}

struct Unpark(thread::Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Wakes an event loop through a socket that it watches. The socket holds one byte while there are
/// tokens, however many.
#[pyclass(frozen, module = "keelway._native")]
pub struct Bell {
    rung: Arc<Rung>,
}

struct Rung {
    tokens: Mutex<Vec<u64>>,
    clapper: UnixStream,
    ear: UnixStream,
}

struct Ring(Arc<Rung>, u64);

impl Wake for Ring {
    fn wake(self: Arc<Self>) {
        let mut tokens = self.0.tokens.lock().expect("no holder panics");
        if tokens.is_empty() {
            (&self.0.clapper).write_all(&[0]).expect("both ends are open, and the socket is empty");
        }
        tokens.push(self.1);
    }
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> PyResult<Self> {
        let (clapper, ear) = UnixStream::pair()?;
        Ok(Self { rung: Arc::new(Rung { tokens: Mutex::default(), clapper, ear }) })
    }

    fn fileno(&self) -> i32 {
        self.rung.ear.as_raw_fd()
    }

    /// The tokens rung since the last call.
    fn take(&self) -> PyResult<Vec<u64>> {
        let mut tokens = self.rung.tokens.lock().expect("no holder panics");
        if !tokens.is_empty() {
            std::io::Read::read_exact(&mut &self.rung.ear, &mut [0])?;
        }
        Ok(std::mem::take(&mut tokens))
    }
}
