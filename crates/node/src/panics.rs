//! A panic ends the process, unless it comes while one caller is being served.
//!
//! A thread that died in the middle of a turn would leave a node that looks alive and is not. A caller's text is parsed
//! by much code, though, and a fault there must cost only that caller's connection.

use crate::logs;
use futures::FutureExt;
use std::backtrace::{Backtrace, BacktraceStatus};
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::pin::pin;

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// From now on, a panic on any thread aborts the process unless it is within [`contain`].
pub fn abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        let trace =
            if trace.status() == BacktraceStatus::Captured { trace.to_string() } else { String::new() };
        logs::say(format!("thread '{}' {panic}\n{trace}", thread.name().unwrap_or("<unnamed>")));
        if !IS_CONTAINED.get() {
            logs::flush();
            crate::ending::end_by(libc::SIGABRT);
        }
    }));
}

/// Runs work that changes nothing which others rely on. Returns `None` if it panics.
pub async fn contain<T>(work: impl Future<Output = T>) -> Option<T> {
    let mut work = pin!(AssertUnwindSafe(work).catch_unwind());
    std::future::poll_fn(|context| within(true, || work.as_mut().poll(context))).await.ok()
}

/// Runs work in which a panic ends the process, whoever it is done for.
pub fn vital<T>(work: impl FnOnce() -> T) -> T {
    within(false, work)
}

/// Runs `work` on a thread that may block. A panic there counts as one of the caller's.
pub async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let is_contained = IS_CONTAINED.get();
    let done = tokio::task::spawn_blocking(move || within(is_contained, work)).await;
    done.unwrap_or_else(|error| resume_unwind(error.into_panic()))
}

fn within<T>(is_contained: bool, work: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_CONTAINED.set(self.0);
        }
    }
    let _restore = Restore(IS_CONTAINED.replace(is_contained));
    work()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::process::ExitStatusExt;

    const PLACE: &str = "KEELWAY_TEST_PANIC_IN";

    async fn panic_in(place: &str) {
        abort_on_panic();
        let fault = || panic!("a planted fault");
        assert_eq!(contain(async { vital(|| 1) }).await, Some(1));
        let outcome = match place {
            "a request" => contain(async { (vital(|| ()), fault()).0 }).await,
            "a request's job" => contain(aside(fault)).await,
            "the core, for a request" => contain(async { vital(fault) }).await,
            "a job" => tokio::spawn(aside(fault)).await.ok(),
            _ => tokio::spawn(async move { fault() }).await.ok(),
        };
        assert_eq!(outcome, None);
    }

    /// It runs itself again for each place, since the hook is the whole process's.
    #[tokio::test]
    async fn only_a_panic_in_a_request_spares_the_process() {
        if let Ok(place) = std::env::var(PLACE) {
            return panic_in(&place).await;
        }
        let folder = tempfile::tempdir().unwrap();
        let ends =
            ["a request", "a request's job", "the core, for a request", "a job", "a task"].map(|place| {
                let mut child = std::process::Command::new(std::env::current_exe().unwrap());
                child.arg("only_a_panic_in_a_request").env(PLACE, place).current_dir(folder.path());
                let child = child.output().unwrap();
                assert!(String::from_utf8_lossy(&child.stderr).contains("a planted fault"), "{place}");
                child.status.code().ok_or(child.status.signal())
            });
        let abort = Err(Some(rustix::process::Signal::ABORT.as_raw()));
        assert_eq!(ends, [Ok(0), Ok(0), abort, abort, abort]);
    }
}
