//! The last wait for open writes, and the exit status of a process that leaves failed ones behind.
//!
//! Python gives an exit handler no way to change the status, so the C library's last handler does it.

use crate::task::is_forked;
use pyo3::{exceptions::PyRuntimeError, prelude::*};
use std::sync::atomic::{AtomicBool, Ordering};

static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
static HAS_FAILED: AtomicBool = AtomicBool::new(false);

pub fn begin() {
    HAS_BEGUN.store(true, Ordering::SeqCst);
}

pub fn has_begun() -> bool {
    HAS_BEGUN.load(Ordering::SeqCst)
}

pub fn fail() {
    HAS_FAILED.store(true, Ordering::SeqCst);
}

/// Whether a write has failed, and the program was never told.
#[pyfunction]
pub fn has_untold_failure() -> bool {
    HAS_FAILED.load(Ordering::SeqCst) && !is_forked()
}

extern "C" fn spoil_success() {
    if has_untold_failure() {
        // SAFETY: both calls may be made from an exit handler, and a null stream stands for all streams.
        unsafe {
            libc::fflush(std::ptr::null_mut());
            libc::_exit(1);
        }
    }
}

extern "C" fn settle_last() {
    if !is_forked() {
        futures::executor::block_on(crate::session::settled());
    }
}

/// Other exit handlers and destructors run after this package's `atexit` handler, and may write. So it waits
/// once more, when no Python code is left to run.
pub fn watch() -> PyResult<()> {
    watch_status();
    // SAFETY: the handler calls nothing of Python's.
    match unsafe { pyo3::ffi::Py_AtExit(Some(settle_last)) } {
        0 => Ok(()),
        _ => Err(PyRuntimeError::new_err("the interpreter has no room for another exit handler")),
    }
}

/// Only glibc tells a handler the status, so only there is a program's own status of failure kept.
#[cfg(target_env = "gnu")]
fn watch_status() {
    use std::ffi::{c_int, c_void};
    unsafe extern "C" {
        fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    extern "C" fn exiting(status: c_int, _: *mut c_void) {
        if status == 0 {
            spoil_success();
        }
    }
    // SAFETY: the handler ignores its argument, and Python never unloads an extension.
    unsafe { on_exit(exiting, std::ptr::null_mut()) };
}

#[cfg(not(target_env = "gnu"))]
fn watch_status() {
    // SAFETY: Python never unloads an extension.
    unsafe { libc::atexit(spoil_success) };
}
