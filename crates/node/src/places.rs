//! The places of HTTP requests that wait for their outcomes, in a node and in the proxy.
//!
//! A request waits its turn for a place. Once the places are held up, as they are by a dead committee, it may instead
//! displace others by the rule of [`Room`].

use keelway_flow::Room;
pub use keelway_flow::Size;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash, RandomState};
use std::{sync::Arc, time::Duration};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

/// The places are held up once a request has had one for this long.
const HELD_UP_AFTER: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// While they are held up, only so many requests wait, since each keeps a connection.
pub const MOST_WAITING: usize = 512;

pub struct Places {
    size: Size,
    flows: RandomState,
    state: Mutex<State>,
    /// Those who wait take this lock in turn.
    line: tokio::sync::Mutex<()>,
    waiting: Semaphore,
    freed: Notify,
}

#[derive(Default)]
struct State {
    room: Room<u64>,
    holders: BTreeMap<u64, Holder>,
    numbered: u64,
    /// When a request last ended by itself.
    ended_at: Option<Instant>,
}

struct Holder {
    bytes: usize,
    since: Instant,
    displaced: CancellationToken,
}

/// It is held for as long as this value lasts, or until it is displaced.
pub struct Place {
    places: Arc<Places>,
    number: u64,
    /// Once this is cancelled, the request must end and free its memory.
    pub displaced: CancellationToken,
}

impl State {
    fn is_held_up(&self) -> bool {
        self.holders.values().next().is_some_and(|oldest| oldest.since.elapsed() >= HELD_UP_AFTER)
    }

    fn remove(&mut self, number: u64) -> Option<Holder> {
        self.holders.remove(&number).inspect(|holder| self.room.leave(number, holder.bytes))
    }
}

impl Places {
    pub fn new(size: Size) -> Arc<Self> {
        let (flows, state, line, freed) = Default::default();
        Arc::new(Self { size, flows, state, line, waiting: Semaphore::new(MOST_WAITING), freed })
    }

    /// Waits for a place, unless no request ends for as long as `patience`.
    pub async fn take(self: &Arc<Self>, flow: impl Hash, bytes: usize, patience: Duration) -> Option<Place> {
        let (flow, began) = (self.flows.hash_one(flow), Instant::now());
        let in_turn = async {
            let _turn = self.line.lock().await;
            loop {
                let freed = self.freed.notified();
                if let Some(place) = self.try_take(flow, bytes, false) {
                    return place;
                }
                freed.await;
            }
        };
        let out_of_turn = async {
            let mut seat = None;
            loop {
                let (is_held_up, ended_at) = {
                    let state = self.state.lock();
                    (state.is_held_up(), state.ended_at.map_or(began, |at| at.max(began)))
                };
                if is_held_up && let Some(place) = self.try_take(flow, bytes, true) {
                    return Some(place);
                }
                seat = seat.or_else(|| self.waiting.try_acquire().ok());
                if ended_at.elapsed() >= patience || (is_held_up && seat.is_none()) {
                    return None;
                }
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            place = in_turn => Some(place),
            place = out_of_turn => place,
        }
    }

    fn try_take(self: &Arc<Self>, flow: u64, bytes: usize, may_displace: bool) -> Option<Place> {
        let mut state = self.state.lock();
        let leaving = state.room.make_way(&flow, bytes, self.size)?;
        if !(may_displace || leaving.is_empty()) {
            return None;
        }
        leaving.into_iter().filter_map(|number| state.remove(number)).for_each(|one| one.displaced.cancel());
        state.numbered += 1;
        let (number, displaced) = (state.numbered, CancellationToken::new());
        state.room.enter(number, flow, bytes, self.size);
        state.holders.insert(number, Holder { bytes, since: Instant::now(), displaced: displaced.clone() });
        Some(Place { places: self.clone(), number, displaced })
    }
}

impl Place {
    /// Gives back all but so many bytes.
    pub fn shrink_to(&self, bytes: usize) {
        let State { room, holders, .. } = &mut *self.places.state.lock();
        if let Some(holder) = holders.get_mut(&self.number).filter(|holder| bytes < holder.bytes) {
            room.shrink(self.number, std::mem::replace(&mut holder.bytes, bytes) - bytes);
            self.places.freed.notify_waiters();
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut state = self.places.state.lock();
        if state.remove(self.number).is_some() {
            state.ended_at = Some(Instant::now());
            self.places.freed.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;

    const PATIENCE: Duration = Duration::from_secs(3);

    /// Ten places, of which the last two are spare, all taken by the flows that `flow` names.
    async fn full(flow: fn(u32) -> u32) -> (Arc<Places>, Vec<Place>) {
        let places = Places::new(Size { bytes: 10, spare_bytes: 2 });
        let crowd = join_all((0..10).map(|at| places.take(flow(at), 1, PATIENCE))).await;
        (places, crowd.into_iter().map(Option::unwrap).collect())
    }

    fn displaced(crowd: &[Place]) -> Vec<usize> {
        (0..crowd.len()).filter(|at| crowd[*at].displaced.is_cancelled()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_waits_for_a_place_only_while_others_end() {
        let (places, mut crowd) = full(|_| 0).await;
        assert!(places.take(0, 1, PATIENCE).await.is_none());
        let (next, ()) = tokio::join!(places.take(0, 1, PATIENCE), async { drop(crowd.pop()) });
        assert!(next.is_some() && displaced(&crowd).is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn another_flow_displaces_only_once_the_places_are_held_up() {
        let (places, mut crowd) = full(|at| at).await;
        let (first, ()) = tokio::join!(places.take(10, 1, PATIENCE), async { drop(crowd.remove(0)) });
        assert!(first.is_some() && displaced(&crowd).is_empty());
        assert!(places.take(11, 1, PATIENCE).await.is_some());
        assert_eq!(displaced(&crowd), [7]);
    }

    #[tokio::test(start_paused = true)]
    async fn few_wait_for_places_that_are_held_up_and_another_flow_passes_them() {
        let (places, _crowd) = full(|_| 0).await;
        sleep(HELD_UP_AFTER).await;
        let mut line = Box::pin(join_all((0..MOST_WAITING).map(|_| places.take(0, 1, PATIENCE))));
        assert!(tokio::time::timeout(LOOK_EVERY, &mut line).await.is_err());
        let at_once = |flow| tokio::time::timeout(Duration::ZERO, places.take(flow, 1, PATIENCE));
        assert!(at_once(0).await.unwrap().is_none() && at_once(1).await.unwrap().is_some());
    }
}
