//! Requests that wait for a signature check while the workers are behind.
//!
//! Senders take turns, and so do the namespaces that one sender writes to. So a request waits for a round
//! of turns, however long another's line is. One sender's writes to one namespace keep their order,
//! as do its queries and cancellations. Changes of policy have a line of their own, which takes
//! turns as any other does, since nobody has judged their signers yet.

use super::Sender;
use crate::intake::Unchecked;
use keelway_flow::Rota;
use keelway_format::NsId;
use keelway_format::wire::Request;
use keelway_peer::{is_long_list, may_be_urgent};
use std::collections::VecDeque;

/// Taking several requests in a turn spreads the cost of its look-ups.
const TURN_BYTES: usize = 4 << 10;
/// A sender with more lines than this has no light one.
const FEW_LINES: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Topic {
    Changes(NsId),
    LongRevocations(NsId),
    Writes(NsId),
    Queries,
}

/// Which line a request joins.
#[derive(Clone, Copy)]
pub(crate) struct Place(Sender, Topic);

impl Place {
    pub fn of(sender: Sender, request: &Request) -> Self {
        match request {
            _ if !keelway_marks::rule("core.intake_takes_turns") => {
                Self(Sender::Client(keelway_peer::Session(0)), Topic::Queries)
            }
            Request::Write { write, .. } if may_be_urgent(write) => {
                let topic = if is_long_list(write) { Topic::LongRevocations } else { Topic::Changes };
                Self(sender, topic(write.body.ns))
            }
            Request::Write { write, .. } => Self(sender, Topic::Writes(write.body.ns)),
            _ => Self(sender, Topic::Queries),
        }
    }

    pub fn is_for_changes(self) -> bool {
        matches!(self.1, Topic::Changes(_))
    }
}

#[derive(Default)]
struct Line {
    requests: VecDeque<Unchecked>,
    bytes: usize,
}

#[derive(Default)]
pub(crate) struct Lines {
    senders: Rota<Sender, Rota<Topic, Line>>,
    len: usize,
}

impl Lines {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether the line has less than `short_bytes` waiting, and its sender has few others.
    pub fn is_light(&self, Place(sender, topic): Place, short_bytes: usize) -> bool {
        self.senders.get(&sender).is_none_or(|topics| {
            (topics.len() <= FEW_LINES || matches!(topic, Topic::Changes(_)))
                && topics.get(&topic).is_none_or(|line| line.bytes < short_bytes)
        })
    }

    pub fn push(&mut self, Place(sender, topic): Place, request: Unchecked) {
        let line = self.senders.join(sender).join(topic);
        line.bytes += request.bytes;
        self.len += request.count();
        line.requests.push_back(request);
    }

    /// Hands the next turn's requests to `take`.
    pub fn serve(&mut self, mut take: impl FnMut(Unchecked)) {
        let turn = |_, line: &mut Line| {
            let until = line.bytes.saturating_sub(TURN_BYTES);
            while let Some(request) = line.requests.pop_front_if(|_| line.bytes > until) {
                line.bytes -= request.bytes;
                self.len -= request.count();
                take(request);
            }
            !line.requests.is_empty()
        };
        if !self.senders.serve(|_, topics| topics.serve(turn)) {
            self.senders = Rota::default();
        }
    }
}
