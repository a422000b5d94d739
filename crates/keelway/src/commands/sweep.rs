//! Work on a long list of namespaces, done in the order that a network takes fastest and reported in the list's.

use futures::{Stream, StreamExt, stream};
use keelway_client::bulk_order;
use keelway_format::NsId;
use std::collections::BTreeMap;
use std::time::Duration;

pub const IN_FLIGHT: usize = 8192;
/// How many items are reordered together. Their results may all have to wait for the first.
const GROUP_ITEMS: usize = 1 << 16;
/// How long a group waits to fill, so that a list which trickles in is answered as it comes.
const GROUP_WITHIN: Duration = Duration::from_millis(50);
const RUN_ITEMS: usize = 256;

pub fn in_order<T, F: Future>(
    items: impl Stream<Item = T>,
    in_flight: usize,
    ns_of: impl Fn(&T) -> NsId,
    work: impl Fn(T) -> F,
) -> impl Stream<Item = F::Output> {
    let groups = stream::unfold(Box::pin(items.enumerate().fuse()), |mut items| async move {
        let mut group = vec![items.next().await?];
        let more = items.by_ref().take(GROUP_ITEMS - 1).take_until(tokio::time::sleep(GROUP_WITHIN));
        group.extend(more.collect::<Vec<_>>().await);
        Some((group, items))
    });
    let reorder = move |group: Vec<(usize, T)>| {
        let ids: Vec<NsId> = group.iter().map(|(_, item)| ns_of(item)).collect();
        let mut group: Vec<_> = group.into_iter().map(Some).collect();
        stream::iter(bulk_order(&ids, RUN_ITEMS).into_iter().filter_map(move |at| group[at].take()))
    };
    let start = move |(at, item)| {
        let result = work(item);
        async move { (at, result.await) }
    };
    let (mut early, mut reported) = (BTreeMap::new(), 0);
    groups.flat_map(reorder).map(start).buffered(in_flight).flat_map(move |(at, result)| {
        early.insert(at, result);
        let due = Vec::from_iter((reported..).map_while(|next| early.remove(&next)));
        reported += due.len();
        stream::iter(due)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::{Cell, RefCell};

    #[tokio::test]
    async fn neighbours_go_together_and_an_endless_list_is_reported_in_its_own_order() {
        let ns_of = |n: &usize| NsId([(n * 37) as u8; 32]);
        let (read, started) = (Cell::new(0), RefCell::new(Vec::new()));
        let items = stream::iter(0..).inspect(|n| read.set(*n));
        let work = |n| {
            started.borrow_mut().push(ns_of(&n));
            std::future::ready(n)
        };
        let count = 2 * GROUP_ITEMS;
        let results: Vec<usize> = in_order(items, IN_FLIGHT, ns_of, work).take(count).collect().await;
        assert!(results.into_iter().eq(0..count));
        assert!(started.borrow().chunk_by(|a, b| a == b).count() < count / 10);
        assert!(read.get() <= count + 2 * GROUP_ITEMS);
    }

    #[tokio::test]
    async fn a_list_that_pauses_is_answered_so_far() {
        let items = stream::iter([1, 2]).chain(stream::pending());
        let results = in_order(items, IN_FLIGHT, |_| NsId::default(), std::future::ready);
        assert_eq!(results.take(2).collect::<Vec<_>>().await, [1, 2]);
    }
}
