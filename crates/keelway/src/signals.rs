//! SIGINT and SIGTERM wait while writes are open, so that no write is sent and left unreported.

use crate::print;
use anyhow::Result;
use keelway_node::ending;
use signal_hook::consts::{SIGINT, SIGTERM};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use tokio_util::sync::CancellationToken;

/// The last signal, or 0. The handler itself sets it, before any task can run.
static DEFERRED: LazyLock<Arc<AtomicUsize>> = LazyLock::new(Arc::default);

/// A signal that comes this soon after the first is the same request: GNU `timeout` signals the command, and then its group.
const ECHO: Duration = Duration::from_millis(250);

/// From now on the first signal only cancels the token, and takes effect at [`deliver`]. A second one
/// ends the process at once.
pub fn defer() -> Result<CancellationToken> {
    for number in [SIGINT, SIGTERM] {
        signal_hook::flag::register_usize(number, DEFERRED.clone(), number as usize)?;
    }
    let (mut interrupt, mut terminate) = ending::take_signals()?;
    let stop = CancellationToken::new();
    let stopping = stop.clone();
    tokio::spawn(async move {
        let mut first: Option<Instant> = None;
        loop {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
            if let Some(first) = first {
                if first.elapsed() < ECHO {
                    continue;
                }
                print::note("Stopped. Writes with no result may have been saved.");
                deliver();
            }
            first = Some(Instant::now());
            stopping.cancel();
            print::note("Stopping once the open writes have their results. A second signal stops at once.");
        }
    });
    Ok(stop)
}

pub fn is_deferred() -> bool {
    DEFERRED.load(Ordering::SeqCst) != 0
}

/// Ends the process by the signal that was deferred, if any. A shell stops its script only if it sees that.
pub fn deliver() {
    if is_deferred() {
        ending::end_by(DEFERRED.load(Ordering::SeqCst) as i32);
    }
}
