//! Ends a link on which what is sent gets no answer, though a proxy on the way acknowledges its bytes.
//!
//! Whoever has read something on a channel and sent nothing on it for a whole period sends a receipt. So a sender that
//! hears nothing for several periods knows that the channel is dead. An idle channel sends nothing, and the answers to
//! routine questions and to writes get no receipt.

use crate::driver::Driver;
use anyhow::{Error, anyhow};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Notify;

/// A frame's whole content, which no message has.
pub(super) const RECEIPT: &[u8] = &[0xff];
const PERIOD: Duration = Duration::from_secs(5);
/// The ends of periods that a sender waits through. The first may come at once, so this is 20 to 25 s.
const SILENT_PERIODS: u8 = 5;

/// Ends the periods of all links, for ever. A node may have a thousand idle ones, which so need no timers of their own.
pub async fn keep_pulses(driver: Arc<Driver>) {
    loop {
        tokio::time::sleep(PERIOD).await;
        let links = Vec::from_iter(driver.peers.table.lock().links.values().cloned());
        links.iter().flat_map(|link| &link.ways).for_each(|way| way.pulse.end_period());
    }
}

#[derive(Default)]
pub(super) struct Pulse {
    /// Whether a message has left since anything last came, and how many periods have ended since.
    is_unanswered: AtomicBool,
    silent_periods: AtomicU8,
    owes_answer: AtomicBool,
    has_sent_in_period: AtomicBool,
    /// Tells the sending loop to send a [`RECEIPT`].
    pub receipt_is_due: Notify,
    is_dead: Notify,
}

impl Pulse {
    /// Messages are about to be written.
    pub fn sending(&self, needs_receipt: bool) {
        self.is_unanswered.fetch_or(needs_receipt, Relaxed);
        self.has_sent_in_period.store(true, Relaxed);
        self.owes_answer.store(false, Relaxed);
    }

    /// Bytes have come. `has_message` says whether they hold a message that needs a receipt, or part of any.
    pub fn heard(&self, has_message: bool) {
        self.is_unanswered.store(false, Relaxed);
        self.silent_periods.store(0, Relaxed);
        self.owes_answer.fetch_or(has_message, Relaxed);
    }

    fn end_period(&self) {
        if !self.has_sent_in_period.swap(false, Relaxed) && self.owes_answer.swap(false, Relaxed) {
            self.receipt_is_due.notify_one();
        }
        if self.is_unanswered.load(Relaxed) && self.silent_periods.fetch_add(1, Relaxed) >= SILENT_PERIODS - 1
        {
            self.is_dead.notify_one();
        }
    }

    /// Resolves once the channel is dead.
    pub async fn stopped(&self) -> Error {
        self.is_dead.notified().await;
        anyhow!("it has answered nothing for 20 s")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn keep(pulse: &Pulse) -> Error {
        loop {
            tokio::select! {
                error = pulse.stopped() => return error,
                () = tokio::time::sleep(PERIOD) => pulse.end_period(),
            }
        }
    }

    /// One end sends a message every `gap`, and the other has nothing to say. Returns whether either gave the channel up.
    async fn is_given_up(gap: Duration, is_carried: bool) -> bool {
        let (sender, receiver) = (Pulse::default(), Pulse::default());
        let talk = async {
            for _ in 0..100 {
                sender.sending(true);
                is_carried.then(|| receiver.heard(true));
                tokio::time::sleep(gap).await;
            }
        };
        let answer = async {
            loop {
                receiver.receipt_is_due.notified().await;
                sender.heard(false);
            }
        };
        tokio::select! {
            _ = keep(&sender) => true,
            _ = keep(&receiver) => true,
            () = sender.receipt_is_due.notified() => panic!("a receipt needs no receipt"),
            () = talk => false,
            () = answer => false,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_to_a_routine_question_waits_for_no_receipt() {
        let pulse = Pulse::default();
        pulse.heard(true);
        pulse.sending(false);
        assert!(tokio::time::timeout(100 * PERIOD, keep(&pulse)).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_channel_ends_exactly_if_its_messages_are_swallowed() {
        for gap in [1, 7, 600].map(Duration::from_secs) {
            assert_eq!((is_given_up(gap, true).await, is_given_up(gap, false).await), (false, true));
        }
    }
}
