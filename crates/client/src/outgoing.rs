//! The requests that wait for a socket, packed into messages.
//!
//! They leave in their order, with one exception. While a backlog waits, a small write of data passes it, unless the
//! backlog has a write to the same namespace. So an upload on a thin link holds up a bid for one message at most.

use keelway_format::wire::Request;
use keelway_format::{NsId, encode_into};
use std::collections::{HashMap, VecDeque};

/// A message ends with the request that takes it past this size, so the node can start on a burst
/// before all of it has come.
const MESSAGE_BYTES: usize = 64 << 10;
/// So much may pass at a time. A namespace that has more joins the backlog, and so cannot starve it.
const PASSING_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Outgoing {
    passing: Vec<u8>,
    full: VecDeque<Vec<u8>>,
    filling: Vec<u8>,
    /// How many messages of the backlog have left, which is the number of its first.
    taken: usize,
    /// The number of the message that has each namespace's last write.
    last_writes: HashMap<NsId, usize>,
}

impl Outgoing {
    pub fn push(&mut self, request: &Request) {
        if let Request::Write { write, .. } = request {
            let ns = write.body.ns;
            // The connection's first message is never passed, since it says what the client can decode.
            if self.taken > 0
                && !self.full.is_empty()
                && write.payload().is_some()
                && self.passing.len() + write.body.action.payload_bytes() <= PASSING_BYTES
                && self.last_writes.get(&ns).is_none_or(|last| *last < self.taken)
            {
                return encode_into(request, &mut self.passing);
            }
            if self.last_writes.len() == self.last_writes.capacity() {
                self.last_writes.retain(|_, last| *last >= self.taken);
                self.last_writes.reserve(self.last_writes.len());
            }
            self.last_writes.insert(ns, self.taken + self.full.len());
        }
        // Room for a typical write at once, in place of several doublings.
        self.filling.reserve(512);
        if *request == Request::STEWARDS {
            encode_into(&Request::speaks(keelway_format::version::LATEST), &mut self.filling);
        }
        encode_into(request, &mut self.filling);
        // The question about stewards opens each connection, and the first write begins a message of its own.
        if self.filling.len() >= MESSAGE_BYTES || *request == Request::STEWARDS {
            self.full.push_back(std::mem::take(&mut self.filling));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.passing.is_empty() && self.full.is_empty() && self.filling.is_empty()
    }

    /// The next message.
    pub fn pop(&mut self) -> Vec<u8> {
        if !self.passing.is_empty() {
            return std::mem::take(&mut self.passing);
        }
        self.taken += 1;
        self.full.pop_front().unwrap_or_else(|| std::mem::take(&mut self.filling))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Action, Body, SecretKey, Time, WriteId, decode_all};

    #[test]
    fn a_small_write_passes_only_other_namespaces_backlogs() {
        let (mut outgoing, key) = (Outgoing::default(), SecretKey::from_seed([1; 32]));
        outgoing.push(&Request::STEWARDS);
        outgoing.pop();
        for (tag, (ns, bytes)) in
            (0..).zip([(1, 100_000), (1, 100_000), (1, 10), (2, 10), (3, 100_000), (2, 10)])
        {
            let body = Body::new(
                NsId([ns; 32]),
                WriteId::Auto { deadline: Time(1), nonce: tag },
                Action::data(vec![0; bytes]),
            );
            outgoing.push(&Request::Write { tag, write: body.sign(&key) });
        }
        let messages = std::iter::from_fn(|| (!outgoing.is_empty()).then(|| outgoing.pop()));
        let tags = messages.flat_map(|message| decode_all(&message).unwrap()).map(|request| match request {
            Request::Write { tag, .. } => tag,
            _ => unreachable!("only writes are left"),
        });
        assert_eq!(Vec::from_iter(tags), [3, 5, 0, 1, 2, 4]);
    }
}
