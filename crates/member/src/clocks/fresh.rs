//! Readings that a pause of this node's host cannot have made early.
//!
//! A paused machine's clocks all stand still, so it carries every reading forward by too little, and cannot know that.
//! Only a peer's answer to a question shows a time that is no earlier than the question.

use super::{Clocks, Peer, Word};
use crate::Now;
use crate::host::Outbox;
use crate::messages::peer::Message;
use keelway_format::{Member, Prefix, PublicKey, Time};
use keelway_marks::rule;
use keelway_raft::Config;
use std::collections::BTreeSet;
use std::time::Duration;

/// Requests that come within this time share one question, or within a quorum's round trip over the divisor.
const ASK_EVERY: Duration = Duration::from_millis(1);
const ROUND_TRIP_DIVISOR: u32 = 10;
/// The longest such time, which is for a voter whose answer nobody waits for.
const SPARE_ASK_EVERY: Duration = Duration::from_millis(8);
/// How soon a question without an answer is repeated.
pub(crate) const ASK_AGAIN: Duration = Duration::from_millis(250);
/// A peer that has been asked, and has not answered for this long, counts as absent.
const ANSWER_WAIT: Duration = Duration::from_secs(1);

/// All are moments by this node's monotonic clock.
#[derive(Default)]
pub(super) struct Questions {
    /// When the last went.
    asked_at: Option<Duration>,
    /// When the last that has its answer went.
    answered: Option<Duration>,
    /// How long that answer took.
    round_trip: Duration,
    /// When the first of those went that it has yet to answer. Any word ends that once it is no longer asked.
    owes_since: Option<Duration>,
    /// Whether its link has broken since then.
    pub is_cut: bool,
    /// When the peer last told a time well past what its earlier word led one to expect.
    leapt_at: Option<Duration>,
}

impl Questions {
    pub fn hear(&mut self, word: Word, has_leapt: bool, now: Duration) {
        let answered = word.answers_ns.map(Duration::from_nanos).filter(|at| Some(*at) <= self.asked_at);
        if let Some(at) = answered.filter(|_| answered > self.answered) {
            self.round_trip = now - at;
        }
        // A peer that hears nothing may still tell the time.
        let is_asked = self.asked_at.is_some_and(|at| now < at + ANSWER_WAIT);
        if answered.is_some() || !(is_asked && rule("core.deaf_clocks_are_absent")) {
            self.owes_since = None;
        }
        (self.answered, self.is_cut) = (self.answered.max(answered), false);
        self.leapt_at = has_leapt.then_some(now).or(self.leapt_at);
    }

    fn is_overdue(&self, now: Duration) -> bool {
        self.is_cut || self.owes_since.is_some_and(|since| since + ANSWER_WAIT <= now)
    }

    /// About how long its next answer will take.
    fn delay(&self, now: Duration) -> Duration {
        self.round_trip.max(now - self.owes_since.unwrap_or(now))
    }

    /// When to ask, for an answer to a question that went no earlier than `since`. A quorum answers within `quorum`.
    /// A nearer voter has time to spare, and a farther one is needed only if another fails, so both are asked less often.
    fn due(&self, since: Duration, quorum: Duration, now: Duration) -> Option<Duration> {
        let is_news = self.asked_at < Some(since) && !self.is_overdue(now);
        let gap = (quorum / ROUND_TRIP_DIVISOR).max(self.delay(now).abs_diff(quorum) / 2);
        let wait = if is_news { gap.clamp(ASK_EVERY, SPARE_ASK_EVERY) } else { ASK_AGAIN };
        (self.answered < Some(since)).then(|| self.asked_at.map_or(now, |at| at + wait))
    }
}

impl Clocks {
    /// Asks the voters that have told nothing which is surely from after `since`. Returns when to call again, unless
    /// [`Clocks::take_waiting`] names the committee first.
    pub fn ask(
        &mut self,
        (committee, config): (Prefix, &Config<Member>),
        since: Duration,
        now: Now,
        out: &mut Outbox,
    ) -> Duration {
        let (word, mut next) = (self.own_word(now), now.elapsed + ASK_AGAIN);
        self.waiting.insert(committee);
        let delay = |voter: Member| {
            let peer = self.peers.get(&voter.node).filter(|_| voter.node != self.me);
            peer.map_or(0, |peer| peer.questions.delay(now.elapsed).as_nanos() as u64)
        };
        let quorum =
            Duration::from_nanos(u64::MAX - config.quorum_index(|voter| (u64::MAX - delay(voter), true)));
        for voter in config.all_voters().filter(|voter| voter.node != self.me) {
            let peer = self.peers.entry(voter.node).or_default();
            match peer.questions.due(since, quorum, now.elapsed) {
                Some(due) if due <= now.elapsed => {
                    peer.questions.asked_at = Some(now.elapsed);
                    peer.questions.owes_since.get_or_insert(now.elapsed);
                    let asks_ns = Some(now.elapsed.as_nanos() as u64);
                    out.send(voter.node, Message::Clock(Word { asks_ns, ..peer.telling(word, now) }));
                }
                due => next = due.map_or(next, |due| due.min(next)),
            }
        }
        next
    }

    /// The committees whose leaders here have asked for clocks since the last call.
    pub fn take_waiting(&mut self) -> BTreeSet<Prefix> {
        std::mem::take(&mut self.waiting)
    }

    /// The last moment since which some voter of every quorum has surely read its clock, and found it no later
    /// than `bound`. If most clocks are right, nothing that had come by then came after `bound`.
    pub(crate) fn checked_at(&self, config: &Config<Member>, bound: Time, now: Now) -> Duration {
        let read_since = |voter: Member| {
            let answered = || self.peers.get(&voter.node)?.questions.answered;
            if voter.node == self.me { Some(now.elapsed) } else { answered() }.unwrap_or_default()
        };
        let by_majority = |shown: fn(Word) -> Time| {
            let is_within =
                |voter: &Member| self.word(voter.node, now).is_some_and(|word| shown(word) <= bound);
            let ns =
                |voter| Some(voter).filter(is_within).map_or(0, |voter| read_since(voter).as_nanos() as u64);
            Duration::from_nanos(if rule("core.half_the_clocks_are_enough") {
                // Those that are left out must be no quorum. Of an even number, or in a move, that takes fewer.
                u64::MAX - config.quorum_index(|voter| (u64::MAX - ns(voter), true))
            } else {
                config.quorum_index(|voter| (ns(voter), true))
            })
        };
        // A wall clock that has jumped may be the first of many, so it counts only once all that answer have done so.
        let is_present =
            |voter: &Member| self.of(voter.node, now).is_some() && !self.is_stale(voter.node, None, now);
        let by_all = config.all_voters().filter(is_present).map(read_since).min().unwrap_or_default();
        by_majority(|word| word.time.plus_ms(word.jump_ms)).max(by_majority(|word| word.time).min(by_all))
    }

    /// When a voter last told a time that suggests a pause of this node's host.
    pub(crate) fn leapt_at(&self, config: &Config<Member>) -> Option<Duration> {
        config.all_voters().filter_map(|voter| self.peers.get(&voter.node)?.questions.leapt_at).max()
    }

    /// Whether what `node` has told may be from before a pause, with nothing newer to be had.
    pub(super) fn is_stale(&self, node: PublicKey, leapt_at: Option<Duration>, now: Now) -> bool {
        let is_stale =
            |peer: &Peer| peer.questions.is_overdue(now.elapsed) || peer.heard.map(|(_, at)| at) < leapt_at;
        node != self.me && self.peers.get(&node).is_some_and(is_stale) && rule("core.stale_clocks_are_absent")
    }
}
