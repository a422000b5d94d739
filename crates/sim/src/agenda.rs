//! What is to happen, in the order of time, and then of planning.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub struct Agenda<T> {
    /// The time in nanoseconds, the number and the slot, in one number that compares quickly.
    order: BinaryHeap<Reverse<u128>>,
    slots: Vec<Option<T>>,
    free: Vec<u32>,
    added: u32,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { order: BinaryHeap::new(), slots: Vec::new(), free: Vec::new(), added: 0 }
    }
}

impl<T> Agenda<T> {
    pub fn add(&mut self, at: Duration, event: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some(event);
        self.added += 1;
        self.order.push(Reverse(at.as_nanos() << 64 | u128::from(self.added) << 32 | u128::from(slot)));
    }

    /// Takes the next event, unless it comes after `end`.
    pub fn next_by(&mut self, end: Duration) -> Option<(Duration, T)> {
        let Reverse(next) = *self.order.peek()?;
        let (at, slot) = (Duration::from_nanos((next >> 64) as u64), next as u32);
        (at <= end).then(|| {
            self.order.pop();
            self.free.push(slot);
            (at, self.slots[slot as usize].take().expect("a planned event has its slot"))
        })
    }
}
