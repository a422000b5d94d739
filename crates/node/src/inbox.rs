//! The inputs that wait for the core, and whose turn it is to run it.
//!
//! Clients and peers have separate budgets, and the clients' is far smaller. So a flood of
//! requests stops being read long before it can delay a vote or an acknowledgement.

use keelway_core::Input;
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

/// By [`Source`].
const BUDGET_BYTES: [usize; 2] = [2 << 20, 32 << 20];

/// So many inputs within [`RUSH_WITHIN`] are a rush: the next one comes sooner than a thread could wake.
const RUSH_INPUTS: usize = 1000;
const RUSH_WITHIN: Duration = Duration::from_millis(50);
/// How long the standby waits awake for the next input in a rush.
const WAKEFUL: Duration = Duration::from_micros(300);

#[derive(Clone, Copy)]
pub enum Source {
    Client,
    Peer,
}

pub struct Inbox {
    origin: Instant,
    can_rush: bool,
    state: Mutex<State>,
    standby: Condvar,
    budgets: [Semaphore; 2],
}

#[derive(Default)]
struct State {
    waiting: Turn,
    /// Whether the core must be polled even if nothing waits.
    due: bool,
    taken: bool,
    deadline: Option<Duration>,
    /// When the standby thread will look next. Zero while it is awake.
    alarm: Duration,
    is_rush: bool,
    /// The inputs taken since a time.
    count: (usize, Duration),
}

/// The right to run the core once, with the inputs to feed it.
#[derive(Default)]
pub struct Turn {
    pub inputs: Vec<Input>,
    bytes: [usize; 2],
}

/// Budget that has been set aside for some inputs.
pub struct Room<'a>(Source, tokio::sync::SemaphorePermit<'a>);

impl State {
    fn needs_turn(&self) -> bool {
        !self.taken && (self.due || !self.waiting.inputs.is_empty())
    }
}

impl Inbox {
    pub fn new(origin: Instant, can_rush: bool) -> Self {
        let state = Mutex::new(State { due: true, ..State::default() });
        Self { origin, can_rush, state, standby: Condvar::new(), budgets: BUDGET_BYTES.map(Semaphore::new) }
    }

    /// Waits, first come first served, until inputs of this size may be added.
    pub async fn room(&self, source: Source, bytes: usize) -> Room<'_> {
        let permits = bytes.min(BUDGET_BYTES[source as usize]) as u32;
        let budget = &self.budgets[source as usize];
        Room(source, budget.acquire_many(permits).await.expect("a budget is never closed"))
    }

    pub fn push_all(&self, Room(source, permit): Room<'_>, inputs: &mut Vec<Input>) {
        let waiting = &mut self.state.lock().waiting;
        waiting.inputs.append(inputs);
        waiting.bytes[source as usize] += permit.num_permits();
        permit.forget();
    }

    /// Adds an input of a kind whose number is bounded elsewhere, such as a finished job.
    pub fn push(&self, input: Input) {
        self.state.lock().waiting.inputs.push(input);
    }

    pub fn ask_for_poll(&self) {
        self.state.lock().due = true;
    }

    /// `None` if there is nothing to do, or if another thread will see to it.
    pub fn take_turn(&self, is_standby: bool) -> Option<Turn> {
        let mut state = self.state.lock();
        if !state.needs_turn() {
            return None;
        }
        if state.is_rush && !is_standby {
            drop(state);
            self.hand_over();
            return None;
        }
        (state.taken, state.due) = (true, false);
        state.count.0 += state.waiting.inputs.len();
        Some(std::mem::take(&mut state.waiting))
    }

    /// Returns whether more waits. If so the caller must take another turn or [`Inbox::hand_over`].
    pub fn end_turn(&self, turn: Turn, now: Duration, deadline: Option<Duration>) -> bool {
        let mut state = self.state.lock();
        let (inputs, since) = state.count;
        let is_over = now > since + RUSH_WITHIN;
        if is_over || inputs >= RUSH_INPUTS {
            (state.is_rush, state.count) = (self.can_rush && !is_over, (0, now));
        }
        (state.taken, state.deadline) = (false, deadline);
        let (more, sooner) = (state.needs_turn(), deadline.is_some_and(|at| at < state.alarm));
        drop(state);
        if sooner {
            self.standby.notify_one();
        }
        for (budget, bytes) in self.budgets.iter().zip(turn.bytes) {
            budget.add_permits(bytes);
        }
        more
    }

    /// Leaves what waits to the standby thread.
    pub fn hand_over(&self) {
        self.standby.notify_one();
    }

    /// Blocks the standby thread until it is handed work or the core's deadline comes. A condition
    /// variable keeps time to tens of microseconds, where Tokio's timers step by a millisecond.
    pub fn stand_by(&self) {
        let (mut state, began) = (self.state.lock(), self.origin.elapsed());
        loop {
            let now = self.origin.elapsed();
            state.due |= state.deadline.take_if(|at| *at <= now).is_some();
            if state.needs_turn() {
                state.alarm = Duration::ZERO;
                return;
            }
            if state.is_rush && now < began + WAKEFUL {
                MutexGuard::unlocked(&mut state, std::thread::yield_now);
                continue;
            }
            state.alarm = state.deadline.unwrap_or(Duration::MAX);
            match self.origin.checked_add(state.alarm) {
                Some(at) => _ = self.standby.wait_until(&mut state, at),
                None => self.standby.wait(&mut state),
            }
        }
    }
}
