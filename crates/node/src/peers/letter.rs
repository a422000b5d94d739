//! A message that waits for a link. Answers for other nodes' clients count in the same budget as those for this node's.

use super::gather::Note;
use crate::budget::{Budget, Common};
use crate::outbox::{Message, Outbox};
use keelway_core::PeerMessage;
use keelway_roster::version::Version;
use std::sync::Arc;
use std::time::Instant;

/// What a link carries.
#[expect(clippy::large_enum_variant, reason = "most are messages")]
pub enum Frame {
    Message(PeerMessage),
    Note(Note),
}

pub struct Letter<M = Frame> {
    pub message: M,
    pub charge: Option<Common>,
    pub queued_at: Instant,
}

impl Message for PeerMessage {
    fn encoded_len(&self) -> usize {
        borsh::object_length(self).expect("a message has a length")
    }
}

impl Frame {
    pub fn needs_receipt(&self, spoken: Version) -> bool {
        !matches!(self, Self::Message(message) if message.needs_no_receipt(spoken))
    }
}

impl Message for Frame {
    fn encoded_len(&self) -> usize {
        match self {
            Self::Message(message) => message.encoded_len(),
            Self::Note(note) => 1 + borsh::object_length(note).expect("a note has a length"),
        }
    }
}

impl<M: Message> Message for Letter<M> {
    fn encoded_len(&self) -> usize {
        self.message.encoded_len()
    }
}

impl<M: Message> Letter<M> {
    pub fn free(message: M) -> Self {
        Self { message, charge: None, queued_at: Instant::now() }
    }

    /// A query's answer, or `busy` if the node has no room for it.
    pub fn answer(message: M, busy: M, outbox: &Outbox<impl Message>, budget: &Arc<Budget>) -> Self {
        match budget.for_peer(message.encoded_len(), outbox.is_behind()) {
            None => Self::free(busy),
            charge => Self { charge, ..Self::free(message) },
        }
    }
}

impl Letter<PeerMessage> {
    pub fn framed(self) -> Letter {
        Letter { message: Frame::Message(self.message), charge: self.charge, queued_at: self.queued_at }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Long(usize);

    impl Message for Long {
        fn encoded_len(&self) -> usize {
            self.0
        }
    }

    #[test]
    fn slow_links_share_the_budget_and_leave_room_for_a_quick_one() {
        let budget = Arc::<Budget>::default();
        let answer = |link: &Outbox<Letter<Long>>| Letter::answer(Long(1 << 20), Long(0), link, &budget);
        let slow = [(); 100].map(|()| Arc::<Outbox<_>>::default());
        for link in &slow {
            (0..24).for_each(|_| drop(link.push(answer(link))));
        }
        assert!((100 << 20..384 << 20).contains(&budget.bytes()));
        assert_eq!([&*slow[0], &Outbox::default()].map(|link| answer(link).message.0), [0, 1 << 20]);
        drop(slow);
        assert_eq!(budget.bytes(), 0);
    }
}
