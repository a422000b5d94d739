//! Times a few of the requests that a follower forwards, until the leader says that a batch has them.

use super::{Routed, ShortKey};
use keelway_flow::{Stage, Trace};
use keelway_format::PublicKey;
use keelway_format::wire::Tag;
use keelway_peer::Session;
use std::collections::VecDeque;
use std::time::Duration;

const EVERY: Duration = Duration::from_millis(20);
/// A request that is turned away is in no manifest, so it is forgotten after this long.
const KEPT_FOR: Duration = Duration::from_secs(4);

/// Each with when it came, oldest first.
#[derive(Default)]
pub(super) struct Samples(VecDeque<((Tag, Session, ShortKey), Duration)>);

impl Samples {
    pub fn came(&mut self, gateway: PublicKey, session: Session, tag: Tag, now: Duration) {
        if self.0.back().is_none_or(|(_, came_at)| *came_at + EVERY <= now) {
            self.0.retain(|(_, came_at)| now < *came_at + KEPT_FOR);
            self.0.push_back(((tag, session, ShortKey::of(gateway)), now));
        }
    }

    pub fn batched(&mut self, answers: &[Routed<ShortKey>], trace: &mut Trace, now: Duration) {
        self.0.retain(|(request, came_at)| {
            let is_batched = answers.iter().any(|one| (one.tag, one.session, one.gateway) == *request);
            if is_batched {
                trace.ended(Stage::MemberForward, *came_at, now);
            }
            !is_batched
        });
    }
}
