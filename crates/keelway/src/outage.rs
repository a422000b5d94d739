//! The one loop in which commands outlast an outage of a sink or a store.

use crate::print;
use anyhow::Result;
use keelway_client::Tries;
use std::{cell::Cell, time::Duration};
use tokio_util::sync::CancellationToken;

/// A failure that passes by itself, and says nothing of what was sent.
#[derive(Debug, thiserror::Error)]
#[error("{what}")]
pub struct Outage {
    pub what: String,
    /// The least pause before the next try, if the other side has named one.
    pub asked: Duration,
}

impl Outage {
    pub fn error(what: impl ToString) -> anyhow::Error {
        Self { what: what.to_string(), asked: Duration::ZERO }.into()
    }
}

/// The pause that an outage asks for, or None if the error is no outage.
fn asked_pause(error: &anyhow::Error) -> Option<Duration> {
    let of_archive = error.downcast_ref().is_some_and(keelway_archive::Error::may_pass);
    error.downcast_ref::<Outage>().map(|outage| outage.asked).or(of_archive.then_some(Duration::ZERO))
}

/// How long a command waits for an outage to end: for ever if it follows, and otherwise for its time-out.
pub struct Patience {
    follow: bool,
    timeout: Duration,
    stop: CancellationToken,
    /// They count from the first failure, which may itself take the whole time-out.
    tries: Cell<Option<Tries>>,
}

impl Patience {
    pub fn new(follow: bool, timeout: Duration, stop: CancellationToken) -> Self {
        Self { follow, timeout, stop, tries: Cell::new(None) }
    }

    /// Says that a step has made progress, so that its next failure begins a new outage.
    pub fn renew(&self) {
        self.tries.set(None);
    }

    /// Repeats a step while it fails with an outage. It returns that error if the patience ends, or at a stop.
    pub async fn outlast<T>(&self, mut step: impl AsyncFnMut() -> Result<T>) -> Result<T> {
        self.renew();
        loop {
            let error = match step().await {
                Err(error) if !self.stop.is_cancelled() => error,
                ended => return ended,
            };
            let mut tries = self.tries.take().unwrap_or_else(|| Tries::new(self.follow, self.timeout));
            let Some(pause) = asked_pause(&error).and_then(|asked| tries.next_pause(asked)) else {
                return Err(error);
            };
            self.tries.set(Some(tries));
            print::note(format_args!("{error}. Trying again in {:.1} s.", pause.as_secs_f64()));
            self.stop.run_until_cancelled(tokio::time::sleep(pause)).await.ok_or(error)?;
        }
    }
}
