//! Finds the followers of a busy committee whose machines keep pausing, and has their gateways leave them.
//!
//! A majority hides such a follower from every writer but those of its own gateways. It cannot tell by itself, since it
//! catches up as each pause ends. The leader can: it times each follower's signatures against its recent quickest.
//! What delays all followers alike is the leader's doing or the load's, and counts against none of them.

use super::Lead;
use crate::host::Host;
use crate::link::jitter::Jitter;
use crate::messages::peer::MemberMessage;
use crate::replica::Replica;
use keelway_format::Member;
use keelway_marks::rule;
use keelway_raft::Index;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub(crate) const REVIEW_EVERY: Duration = Duration::from_millis(200);
/// A follower is unsteady if its jitter passes twice the steadiest follower's, and this. The way through another site
/// costs about as much.
const UNSTEADY: Duration = Duration::from_millis(15);
/// A batch stands for no more time than this, so that a few late ones show nothing.
const LONGEST_GAP: Duration = Duration::from_millis(10);
/// A follower that signs nothing for this long has failed or lags, which others see to. Its backlog is not counted.
const SILENCE: Duration = Duration::from_millis(400);
const BATCHES_KEPT: usize = 512;
/// A follower's quickest signature counts for one or two such periods of batches, since a delay that stays is no pause.
const PERIOD: Duration = Duration::from_millis(100);

struct Proposed {
    index: Index,
    at: Duration,
    stands_for: Duration,
}

#[derive(Default)]
struct Follower {
    /// In the last period and in this one.
    quickest: [Option<Duration>; 2],
    period_ends_at: Duration,
    jitter: Jitter,
    signed: Index,
    signed_at: Duration,
    counts_from: Duration,
}

impl Follower {
    fn quickest(&self) -> Duration {
        self.quickest.into_iter().flatten().min().unwrap_or_default()
    }
}

#[derive(Default)]
pub(crate) struct Steadiness {
    batches: VecDeque<Proposed>,
    followers: BTreeMap<Member, Follower>,
    review_at: Duration,
}

impl Steadiness {
    pub(super) fn proposed(&mut self, index: Index, now: Duration) {
        let stands_for = self.batches.back().map_or(Duration::ZERO, |last| (now - last.at).min(LONGEST_GAP));
        if self.batches.len() == BATCHES_KEPT {
            self.batches.pop_front();
        }
        self.batches.push_back(Proposed { index, at: now, stands_for });
    }

    pub fn signed(&mut self, by: Member, index: Index, now: Duration) {
        let Ok(at) = self.batches.binary_search_by_key(&index, |batch| batch.index) else { return };
        let (batch, follower) = (&self.batches[at], self.followers.entry(by).or_default());
        follower.signed = index;
        if std::mem::replace(&mut follower.signed_at, now) + SILENCE < now {
            follower.counts_from = now;
        }
        if batch.at < follower.counts_from {
            return;
        }
        if follower.period_ends_at <= batch.at {
            (follower.quickest, follower.period_ends_at) = ([follower.quickest[1], None], batch.at + PERIOD);
        }
        let took = now - batch.at;
        follower.quickest[1] = Some(follower.quickest[1].map_or(took, |known| known.min(took)));
        follower.jitter.note(took - follower.quickest(), batch.stands_for, now);
    }

    /// The least jitter of any follower. One that owes a signature may be in a pause that has yet to count.
    fn steadiest(&self, now: Duration) -> Option<Duration> {
        let doubted = |(member, jitter, quickest): (Member, Duration, Duration)| {
            let next = self.batches.partition_point(|batch| batch.index <= self.followers[&member].signed);
            self.batches.get(next).map_or(jitter, |owed| jitter.max((now - owed.at).saturating_sub(quickest)))
        };
        self.signers(now).map(doubted).min()
    }

    /// Whether a follower's signatures are far more uneven than another's.
    fn is_unsteady(&self, follower: Member, now: Duration) -> bool {
        let most = self.steadiest(now).map_or(UNSTEADY, |steadiest| UNSTEADY.max(2 * steadiest));
        self.signers(now).any(|(signer, jitter, _)| signer == follower && jitter > most)
    }

    /// The followers that still sign, each with its jitter and its quickest signature.
    fn signers(&self, now: Duration) -> impl Iterator<Item = (Member, Duration, Duration)> {
        let signing = self
            .followers
            .iter()
            .filter(move |(_, one)| one.counts_from + REVIEW_EVERY <= now && now < one.signed_at + SILENCE);
        signing.map(move |(member, one)| (*member, one.jitter.get(now), one.quickest()))
    }
}

impl Lead {
    pub(super) fn review_steadiness(&mut self, replica: &Replica, host: &mut Host) {
        let (now, steadiness) = (host.now.elapsed, &mut self.steadiness);
        if !self.pacing.is_busy(now) {
            return *steadiness = Steadiness::default();
        } else if now < steadiness.review_at {
            return;
        }
        steadiness.review_at = now + REVIEW_EVERY;
        for (follower, ..) in steadiness.signers(now) {
            if steadiness.is_unsteady(follower, now) && rule("core.unsteady_followers_are_left") {
                host.out.post(replica.envelope(follower), MemberMessage::Unsteady(follower));
            }
        }
    }
}
