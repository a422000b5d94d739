//! Whom a node sounds, to learn whether its link is full.
//!
//! These are the other members of the committee for which it sends the most. A member that is dead or cut off says
//! nothing about the link, so its answer is not awaited. If all are, the gateway that was last sent a page stands in.

use super::Context;
use crate::messages::peer::{MemberMessage, Message};
use keelway_format::{Prefix, PublicKey};
use keelway_marks::rule;
use keelway_raft::Message::{Ack, Append};
use std::collections::BTreeMap;

/// A peer is mute once it has left this many soundings in a row unanswered. The window has long drained by then.
const MUTE_AFTER: u8 = 3;

#[derive(Default)]
pub(super) struct Fellows {
    /// The committee for which this node has lately sent the most, and by how many bytes.
    busiest: Option<(Prefix, usize)>,
    pub last_gateway: Option<PublicKey>,
    unanswered: BTreeMap<PublicKey, u8>,
}

impl Fellows {
    /// The mute ones too.
    pub fn all<'a>(&self, cx: Context<'a>) -> impl Iterator<Item = PublicKey> + use<'a> {
        let charter = self.busiest.and_then(|(committee, _)| cx.directory.latest(&committee));
        let members = charter.into_iter().flat_map(|charter| charter.everyone());
        members.map(|member| member.node).filter(move |node| *node != cx.me)
    }

    /// The peers whose answers count.
    pub fn awaited(&self, cx: Context<'_>) -> Vec<PublicKey> {
        let is_mute = |node: &PublicKey| {
            self.unanswered.get(node) == Some(&MUTE_AFTER) && rule("core.mute_members_are_not_awaited")
        };
        let heard = Vec::from_iter(self.all(cx).filter(|node| !is_mute(node)));
        if heard.is_empty() { Vec::from_iter(self.last_gateway) } else { heard }
    }

    pub fn answered(&mut self, node: PublicKey) {
        self.unanswered.remove(&node);
    }

    pub fn missed(&mut self, node: PublicKey) {
        let count = self.unanswered.entry(node).or_default();
        *count = MUTE_AFTER.min(*count + 1);
    }

    pub fn link_broke(&mut self, node: PublicKey) {
        self.unanswered.insert(node, MUTE_AFTER);
    }

    /// Finds the busiest committee by a running majority vote. Elections do not count, since they go on without a majority.
    pub fn note(&mut self, message: &Message) {
        let Message::Member(
            envelope,
            MemberMessage::Raft(Append { .. } | Ack { .. }) | MemberMessage::Signed { .. },
        ) = message
        else {
            return;
        };
        let bytes = borsh::object_length(message).expect("a message has a length");
        self.busiest = Some(match self.busiest {
            Some((committee, lead)) if committee == envelope.committee => {
                (committee, super::MOST_WINDOW_BYTES.min(lead + bytes))
            }
            Some((committee, lead)) if lead >= bytes => (committee, lead - bytes),
            _ => (envelope.committee, bytes),
        });
    }

    /// Lets another committee become the busiest sooner.
    pub fn age(&mut self) {
        self.busiest = self.busiest.map(|(committee, lead)| (committee, lead / 2));
    }
}
