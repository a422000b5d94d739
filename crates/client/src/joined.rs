//! Joins the live pages that have waited together on a socket.
//!
//! A page costs a certificate, a proof and a turn of its reader, however few entries it has. A client that is behind pays
//! those once for all that it finds, so the further behind it is, the faster it gains.

use keelway_format::wire::Reply;
use keelway_format::{Page, limits};
use std::sync::Arc;

/// A page of this size is still opened in place.
const JOINED_BYTES: usize = limits::PAGE_BYTES / 4;

/// Passes replies on in their order. Any other reply ends a run of pages.
#[derive(Default)]
pub(crate) struct Joiner {
    pages: Vec<Arc<Page>>,
    bytes: usize,
}

impl Joiner {
    pub fn push(&mut self, reply: Reply, mut pass_on: impl FnMut(Reply)) {
        let Reply::Live(page) = reply else {
            self.flush(&mut pass_on);
            return pass_on(reply);
        };
        let bytes = page.payload_bytes();
        if self.bytes + bytes > JOINED_BYTES || self.pages.last().is_some_and(|last| !last.leads_to(&page)) {
            self.flush(pass_on);
        }
        self.bytes += bytes;
        self.pages.push(page);
    }

    pub fn flush(&mut self, pass_on: impl FnMut(Reply)) {
        let joined = Page::join(&std::mem::take(self).pages);
        joined.map(Reply::Live).into_iter().for_each(pass_on);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{
        Certificate, Certified, Frontier, Hash, Head, NsId, Proof, Run, Seq, Statement, Time,
    };

    /// One entry of so many bytes. Nothing here opens it.
    fn live(ns: u8, seq: Seq, bytes: usize) -> Reply {
        let (root, size) = (Hash::default(), seq - 1);
        let statement = Statement { committee: Default::default(), generation: 0, term: 1, index: seq, root };
        let head = Certified {
            item: Head { ns: NsId([ns; 32]), size: seq, root, policy_hash: root, time: Time(0) },
            position: 0,
            proof: Proof { items: 1, siblings: Vec::new() },
            certificate: Arc::new(Certificate { statement, signatures: Vec::new() }),
        };
        let left = Frontier::new(size, vec![root; size.count_ones() as usize]).unwrap();
        let runs = vec![Run { time: Time(0), count: 1, writes: vec![0; bytes].into() }];
        Reply::Live(Arc::new(Page { left, runs, right: Vec::new(), head }))
    }

    #[test]
    fn only_small_pages_of_one_log_with_nothing_between_them_are_joined() {
        let (mut joiner, mut passed, half) = (Joiner::default(), Vec::new(), JOINED_BYTES / 2);
        let first = [live(1, 1, 9), live(1, 2, 9), live(1, 3, 9), live(1, 5, 9), live(2, 6, 9)];
        let then = [Reply::Held(Vec::new()), live(2, 7, half), live(2, 8, half), live(2, 9, 9)];
        first.into_iter().chain(then).for_each(|reply| joiner.push(reply, |reply| passed.push(reply)));
        joiner.flush(|reply| passed.push(reply));
        let span = |reply: &Reply| match reply {
            Reply::Live(page) => (page.first(), page.last(), page.head.item.size),
            _ => (0, 0, 0),
        };
        let expected = [(1, 3, 3), (5, 5, 5), (6, 6, 6), (0, 0, 0), (7, 8, 8), (9, 9, 9)];
        assert_eq!(Vec::from_iter(passed.iter().map(span)), expected);
    }
}
