//! How the program ends on a signal, also as a container's first process.
//!
//! The kernel drops any signal to process 1 that has no handler, even one that the process raises itself. So there the
//! program exits with the code by which a shell would report that signal.

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::low_level::{emulate_default_handler, exit};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};
use tokio::signal::unix::{Signal, signal};

static ENDS_AT_ONCE: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

fn is_first_process() -> bool {
    std::process::id() == 1
}

fn code_of(signal: i32) -> i32 {
    128 + signal
}

/// Makes sure that SIGINT and SIGTERM end the process, until [`take_signals`] is called.
pub fn heed_signals() -> io::Result<()> {
    for number in [SIGINT, SIGTERM].into_iter().filter(|_| is_first_process()) {
        signal_hook::flag::register_conditional_shutdown(number, code_of(number), ENDS_AT_ONCE.clone())?;
    }
    Ok(())
}

/// From now on SIGINT and SIGTERM end nothing, and come to the caller, in that order.
pub fn take_signals() -> io::Result<(Signal, Signal)> {
    let taken = (signal(SIGINT.into())?, signal(SIGTERM.into())?);
    ENDS_AT_ONCE.store(false, SeqCst);
    Ok(taken)
}

/// Ends the process as a signal does that is fatal by default.
pub fn end_by(signal: i32) -> ! {
    if !is_first_process() {
        _ = emulate_default_handler(signal);
    }
    exit(code_of(signal))
}
