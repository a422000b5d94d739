//! The messages that wait for one connection.
//!
//! The core's turn only appends here. Encoding, TLS and system calls belong to the connection's
//! task, which takes all that waits and writes it at once. A reader that falls behind loses live
//! pages first, though never a namespace's largest head, and then its connection.

use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use keelway_format::{NsId, Seq};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

/// Past this, live pages that a later one supersedes are dropped.
const LIVE_BYTES: usize = 4 << 20;
/// A connection that had caught up may first be this far behind for this long, as after a failover or a stall.
const BURST_BYTES: usize = 16 << 20;
const BURST_LASTS: Duration = Duration::from_secs(1);
/// Past this with nothing left to drop, the connection is given up. Up to twice as much can wait.
const QUEUE_BYTES: usize = 32 << 20;
/// What a message costs beyond its encoding.
pub const OVERHEAD_BYTES: usize = 128;
/// How much one write gathers, unless a single message is larger.
const WRITE_BYTES: usize = 256 << 10;

/// A queue gives back what a burst has made it take, down to this.
const KEPT_SLOTS: usize = 32;

pub trait Message: Send + 'static {
    /// Whether it brings a range of entries, and whether it goes ahead of those that wait.
    fn is_range(&self) -> bool {
        false
    }

    fn passes_ranges(&self) -> bool {
        false
    }

    fn encoded_len(&self) -> usize;

    /// The namespace and its size, if this is a live page that may be dropped. Those for other nodes are paced instead.
    fn live(&self) -> Option<(NsId, Seq)> {
        None
    }
}

pub struct Outbox<T> {
    queue: Mutex<Queue<T>>,
    ending: tokio::sync::Notify,
}

/// Why a connection is given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Overflowed,
    Dismissed,
}

struct Queue<T> {
    /// Each with its encoded length.
    messages: VecDeque<(T, usize)>,
    bytes: usize,
    ranges: usize,
    /// Doubles after each sweep, so that sweeping costs a constant for each message.
    sweep_at_bytes: usize,
    /// Until when no page is dropped. None if it has not been far behind since it was last empty.
    burst_until: Option<Instant>,
    /// Whether pages have been dropped since that was last asked.
    has_dropped: bool,
    end: Option<End>,
    writer: Option<Waker>,
    pump: Option<Arc<Pump>>,
    /// How many more times it may be taken from while another thread stands in for the writer.
    takes_left: Option<u8>,
}

/// A connection's sending loop, where any thread can run it.
type Pump = Mutex<Option<MaybeDone<BoxFuture<'static, anyhow::Error>>>>;

/// The task's hold on a sending loop. The loop holds the socket, so it ends when this is dropped.
pub struct Pumping(Arc<Pump>);

impl Future for Pumping {
    type Output = anyhow::Error;
    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<anyhow::Error> {
        let mut slot = self.0.lock();
        let mut sending = Pin::new(slot.as_mut().expect("it is not polled after its end"));
        ready!(sending.as_mut().poll(context));
        let error = sending.take_output().expect("it is done");
        // Under the same lock, or a thread that stands in for the writer could poll what has ended.
        *slot = None;
        Poll::Ready(error)
    }
}

impl Drop for Pumping {
    fn drop(&mut self) {
        self.0.lock().take();
    }
}

/// A sleeping writer that now has something to send.
pub struct Writer(Waker, Option<Arc<dyn StandIn>>);

trait StandIn: Send + Sync {
    /// False if the writer's own task has to go on.
    fn write_once(&self, task: &Waker) -> bool;
}

impl Writer {
    pub fn wake(self) {
        self.0.wake();
    }

    /// Sends what waits from this thread, which saves waking another. It never blocks.
    pub fn run_here(self) {
        if !self.1.is_some_and(|outbox| outbox.write_once(&self.0)) {
            self.0.wake();
        }
    }
}

impl<T: Message> StandIn for Outbox<T> {
    fn write_once(&self, task: &Waker) -> bool {
        let Some(pump) = self.queue.lock().pump.clone() else { return false };
        let Some(mut sending) = pump.try_lock() else { return false };
        self.queue.lock().takes_left = Some(1);
        let goes_on = sending
            .as_mut()
            .is_some_and(|sending| sending.poll_unpin(&mut Context::from_waker(task)).is_pending());
        self.queue.lock().takes_left = None;
        goes_on
    }
}

impl<T> Default for Outbox<T> {
    fn default() -> Self {
        let messages = VecDeque::new();
        let queue = Queue {
            messages,
            bytes: 0,
            ranges: 0,
            sweep_at_bytes: LIVE_BYTES,
            burst_until: None,
            has_dropped: false,
            end: None,
            writer: None,
            pump: None,
            takes_left: None,
        };
        Self { queue: Mutex::new(queue), ending: Default::default() }
    }
}

impl<T: Message> Outbox<T> {
    /// Returns the writer if it sleeps, for the caller to wake once it holds no lock.
    #[must_use]
    pub fn push(self: &Arc<Self>, message: T) -> Option<Writer> {
        let len = message.encoded_len();
        let mut queue = self.queue.lock();
        if queue.end.is_some() {
            return None;
        }
        let passes = queue.ranges > 0 && message.passes_ranges();
        queue.ranges += usize::from(message.is_range());
        match passes.then(|| queue.messages.iter().position(|(other, _)| other.is_range())).flatten() {
            Some(at) => queue.messages.insert(at, (message, len)),
            None => queue.messages.push_back((message, len)),
        }
        queue.bytes += len + OVERHEAD_BYTES;
        if queue.bytes > queue.sweep_at_bytes && !queue.is_in_a_burst() {
            queue.sweep();
            if queue.bytes > QUEUE_BYTES {
                self.give_up(&mut queue, End::Overflowed);
            }
        }
        let stand_in = || queue.pump.is_some().then(|| self.clone() as Arc<dyn StandIn>);
        let writer = queue.writer.is_some().then(stand_in)?;
        queue.writer.take().map(|task| Writer(task, writer))
    }

    pub fn end(&self, end: End) {
        self.give_up(&mut self.queue.lock(), end);
    }

    fn give_up(&self, queue: &mut Queue<T>, end: End) {
        (queue.messages, queue.bytes, queue.end) = (VecDeque::new(), 0, Some(end));
        self.ending.notify_one();
    }

    /// Runs `sending`, a loop around [`Outbox::take`], so that [`Writer::run_here`] can run it too.
    pub fn pump(&self, sending: impl Future<Output = anyhow::Error> + Send + 'static) -> Pumping {
        let pump = Arc::new(Mutex::new(Some(maybe_done(sending.boxed()))));
        self.queue.lock().pump = Some(pump.clone());
        Pumping(pump)
    }

    /// Waits for messages, and takes one write's worth with their encoded lengths.
    pub async fn take(&self) -> Vec<(T, usize)> {
        self.take_up_to(|| WRITE_BYTES).await
    }

    /// As [`Outbox::take`], for a write of the size that `most_bytes` gives once there are messages.
    pub async fn take_up_to(&self, most_bytes: impl Fn() -> usize) -> Vec<(T, usize)> {
        std::future::poll_fn(|context| {
            let mut queue = self.queue.lock();
            if queue.messages.is_empty() {
                (queue.sweep_at_bytes, queue.burst_until) = (LIVE_BYTES, None);
                queue.writer = Some(context.waker().clone());
                return Poll::Pending;
            }
            if queue.takes_left == Some(0) {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            queue.takes_left = queue.takes_left.map(|left| left - 1);
            let (mut taken, mut bytes, most_bytes) = (Vec::new(), 0, most_bytes());
            while let Some(next) =
                queue.messages.pop_front_if(|next| bytes == 0 || bytes + next.1 <= most_bytes)
            {
                bytes += next.1 + OVERHEAD_BYTES;
                queue.ranges -= usize::from(next.0.is_range());
                taken.push(next);
            }
            queue.bytes -= bytes;
            let kept = (2 * queue.messages.len()).max(KEPT_SLOTS);
            if queue.messages.capacity() > 2 * kept {
                queue.messages.shrink_to(kept);
            }
            Poll::Ready(taken)
        })
        .await
    }

    /// Whether live pages have been dropped since the last call.
    pub fn take_dropped(&self) -> bool {
        std::mem::take(&mut self.queue.lock().has_dropped)
    }

    /// Whether more waits than one write takes.
    pub fn is_behind(&self) -> bool {
        self.queue.lock().bytes > WRITE_BYTES
    }

    /// Whether only what cannot be asked for again should be added.
    pub fn is_crowded(&self) -> bool {
        self.queue.lock().bytes > QUEUE_BYTES * 3 / 4
    }

    /// Resolves once the connection is given up. Messages may be lost, and nothing is taken after that.
    pub async fn ended(&self) -> End {
        self.ending.notified().await;
        self.queue.lock().end.expect("it is set before the notice")
    }
}

impl<T: Message> Queue<T> {
    fn is_in_a_burst(&mut self) -> bool {
        let now = Instant::now();
        let until = self.burst_until.get_or_insert(now + BURST_LASTS);
        if self.bytes > BURST_BYTES {
            *until = now;
        }
        now < *until
    }

    fn sweep(&mut self) {
        // A pulse, or a page that came another way, can be older than the one before it.
        let mut largest_later = HashMap::default();
        let mut is_needed = |(ns, size)| {
            let is_larger = largest_later.get(&ns).is_none_or(|later| *later < size);
            is_larger.then(|| largest_later.insert(ns, size)).is_some()
        };
        for (message, len) in std::mem::take(&mut self.messages).into_iter().rev() {
            if message.live().is_none_or(&mut is_needed) {
                self.messages.push_front((message, len));
            } else {
                self.bytes -= len + OVERHEAD_BYTES;
                self.has_dropped = true;
            }
        }
        self.sweep_at_bytes = LIVE_BYTES.max(2 * self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Numbered(u32, Option<NsId>, Vec<u8>);

    impl Message for Numbered {
        fn encoded_len(&self) -> usize {
            self.2.len()
        }

        fn live(&self) -> Option<(NsId, Seq)> {
            self.1.map(|ns| (ns, self.0.into()))
        }
    }

    impl Message for char {
        fn is_range(&self) -> bool {
            self.is_uppercase()
        }

        fn passes_ranges(&self) -> bool {
            self.is_numeric()
        }

        fn encoded_len(&self) -> usize {
            1
        }
    }

    fn push(outbox: &Arc<Outbox<Numbered>>, number: u32, live: Option<u8>) {
        drop(outbox.push(Numbered(number, live.map(|ns| NsId([ns; 32])), vec![0; 100_000])));
    }

    fn drain(outbox: &Outbox<Numbered>) -> Vec<u32> {
        std::iter::from_fn(|| outbox.take().now_or_never()).flatten().map(|taken| taken.0.0).collect()
    }

    #[test]
    fn a_slow_reader_keeps_its_answers_and_each_namespaces_latest_page_in_order() {
        let outbox = Arc::default();
        push(&outbox, 0, Some(1));
        push(&outbox, 1, None);
        (2..1000).for_each(|number| push(&outbox, number, Some(2)));
        let left = drain(&outbox);
        assert!(left.starts_with(&[0, 1]) && left.ends_with(&[999]) && left.is_sorted() && left.len() < 50);
        assert_eq!(outbox.ended().now_or_never(), None);
    }

    #[test]
    fn receipts_pass_waiting_ranges_and_keep_their_own_order() {
        let outbox = Arc::<Outbox<char>>::default();
        "a1Bc2D3".chars().for_each(|message| drop(outbox.push(message)));
        let taken = outbox.take().now_or_never().unwrap();
        assert_eq!(String::from_iter(taken.into_iter().map(|(message, _)| message)), "a123BcD");
    }

    #[test]
    fn a_reader_that_had_caught_up_loses_no_page_of_a_burst() {
        let outbox = Arc::<Outbox<Numbered>>::default();
        outbox.queue.lock().burst_until = Some(Instant::now() + Duration::from_secs(3600));
        (0..150).for_each(|number| push(&outbox, number, Some(1)));
        assert_eq!(drain(&outbox), Vec::from_iter(0..150));
        assert_eq!(outbox.queue.lock().burst_until, None);
        outbox.queue.lock().burst_until = Some(Instant::now());
        (0..150).for_each(|number| push(&outbox, number, Some(1)));
        assert!(drain(&outbox).len() < 50);
    }

    #[test]
    fn a_queue_keeps_no_room_for_a_burst_that_is_over() {
        let outbox = Arc::<Outbox<Numbered>>::default();
        (0..10_000).for_each(|number| drop(outbox.push(Numbered(number, None, Vec::new()))));
        assert_eq!(drain(&outbox).len(), 10_000);
        assert!(outbox.queue.lock().messages.capacity() <= 2 * KEPT_SLOTS);
    }

    #[test]
    fn older_heads_do_not_supersede_a_newer_page() {
        let outbox = Arc::default();
        push(&outbox, 5000, Some(1));
        (0..1000).for_each(|number| push(&outbox, number, Some(1)));
        let left = drain(&outbox);
        assert!(left[0] == 5000 && left.len() < 50);
    }

    #[test]
    fn a_thread_that_stands_in_just_as_the_connection_fails_leaves_it_to_its_task() {
        let outbox = Arc::<Outbox<Numbered>>::default();
        let taken = outbox.clone();
        let mut pumping =
            outbox.pump(async move { anyhow::anyhow!("{} were not sent", taken.take().await.len()) });
        assert!((&mut pumping).now_or_never().is_none());
        let writer = outbox.push(Numbered(0, None, Vec::new())).unwrap();
        assert!((&mut pumping).now_or_never().is_some());
        writer.run_here();
    }

    #[test]
    fn nothing_follows_a_lost_answer() {
        let outbox = Arc::default();
        (0..1000).for_each(|number| push(&outbox, number, None));
        assert_eq!(outbox.ended().now_or_never(), Some(End::Overflowed));
        assert_eq!(drain(&outbox), [0; 0]);
    }
}
