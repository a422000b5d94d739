//! Notices that a leader, or a member that this gateway asks, has gone silent. That costs one exchange
//! for each pair of nodes, however many committees they share.
//!
//! Any message shows life, so a busy pair sends no pings. A short silence earns a ping only while somebody waits for the
//! peer: it owes an answer, has sent a batch and not yet said that it is committed, or is late with the next of a run of
//! pages. That silence doubles with each answer. A ping that goes unanswered makes the peer a suspect. So do several in a row from a peer that keeps
//! talking, since it may be deaf. The first silence after a request or a batch is as long as most such silences have lately
//! been, so that distance alone earns no ping.
//!
//! Overload is not death. The wait for an answer stretches with this node's own stalls (`strain`), and
//! with how late that peer's recent answers were.

use crate::Tuning;
use crate::host::Outbox;
use crate::link::strain::Peak;
use crate::messages::peer::Message;
use foldhash::HashMap;
use keelway_format::{Prefix, PublicKey};
use keelway_marks::{mark, rule};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How often a driver says that a long message is still coming in.
pub const RECEIVING_EVERY: Duration = Duration::from_millis(50);
/// For how long after a request or a batch somebody may be waiting for it.
const BUSY_FOR: Duration = Duration::from_secs(2);
/// A rare page is late after this many times the gap between the last two.
const LATE_PAGE_GAPS: u32 = 4;
/// What is left of an idle peer's time must still outlast a review.
const IDLE_PING_STEPS: u32 = 8;
/// Other messages put off a ping's time-out by at most this.
const MAX_REPRIEVE: Duration = Duration::from_secs(1);
/// This many pings in a row without an answer make a suspect, whatever else is heard.
const DEAF_AFTER_PINGS: u8 = 3;
const MAX_LEAST_SILENCE: Duration = Duration::from_millis(600);
/// The usual first silence is at most this many times `ping_busy`.
const LONGEST_USUAL: u32 = 4;
/// It rises by this part with each that is longer, and falls by the second with any other. So about one in 30 is longer.
const USUAL_STEPS: (u32, u32) = (4, 128);
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);
/// A peer gets this many times as long as its slowest recent answer took.
const LATE_ANSWERS: u32 = 4;
/// Anybody may ask for a roll call, so there is at most one in this time.
const ROLL_CALL_EVERY: Duration = Duration::from_millis(500);
/// How long an answer is reported.
const ANSWER_SHOWN_FOR: Duration = Duration::from_secs(10);

/// What a peer owes in one committee.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Debt {
    /// As a leader that has had requests or sent batches, the word that all are committed.
    Commit(Prefix),
    /// As a member, answers to this node's gateway.
    Answers(Prefix),
}

impl Debt {
    /// Its place in [`Liveness::usual`].
    fn kind(self) -> usize {
        usize::from(matches!(self, Self::Answers(_)))
    }
}

#[derive(Default)]
struct Peer {
    watchers: usize,
    /// Its place in [`Liveness::due`].
    queued_at: Option<Duration>,
    heard_at: Duration,
    busy_until: Duration,
    /// What it owes, since when it has owed anything, and until when that counts.
    debts: BTreeSet<Debt>,
    open_since: Duration,
    open_until: Duration,
    /// When its last page came, and how long after the one before.
    paged: Option<(Duration, Duration)>,
    /// Until it is next heard: the kind of the debt that began at `open_since`, and the usual silence after that.
    first_silence: Option<(usize, Duration)>,
    /// The pings that it has answered since the last request or batch.
    idle_answers: u32,
    pinged_at: Option<Duration>,
    /// When the first of the unanswered pings went.
    owes_since: Duration,
    unanswered: u8,
    answered_at: Option<Duration>,
    /// When it became a suspect, if it has answered no ping since.
    suspected_at: Option<Duration>,
    /// Falls at once and at most doubles, so that it follows distance and not a stall.
    round_trip: Option<Duration>,
    /// Whether its first answer was too late to be taken for the round trip.
    is_asked_again: bool,
    slowest_answer: Peak,
    /// Its ping has timed out, but nodes are slow just now.
    spared_until: Duration,
    /// When it last said that a long message from this node was coming in.
    receiving_at: Duration,
}

/// A gateway may watch hundreds of idle members, whose pings go a little early in order to share its wake-ups.
fn idle_ping_at(heard_at: Duration, tuning: &Tuning) -> Duration {
    let (due, step) = (heard_at + tuning.ping_idle, tuning.ping_idle / IDLE_PING_STEPS);
    due - Duration::from_nanos((due.as_nanos() % step.as_nanos().max(1)) as u64)
}

impl Peer {
    fn deadline(&self, least_silence: Duration, tuning: &Tuning) -> Option<Duration> {
        (self.watchers > 0).then(|| match self.pinged_at {
            Some(pinged_at) => {
                let round_trip = self.round_trip.unwrap_or_default();
                let timeout = (tuning.ping_timeout + round_trip).max(4 * round_trip);
                self.spared_until.max(self.silent_since(pinged_at) + timeout)
            }
            None => {
                let ping_at = |(since, silence): (Duration, Duration)| {
                    let wait = silence.saturating_mul(2u32.saturating_pow(self.idle_answers));
                    since + wait.max(least_silence).min(tuning.ping_idle)
                };
                self.waits(tuning).map(ping_at).fold(idle_ping_at(self.heard_at, tuning), Duration::min)
            }
        })
    }

    fn open(&mut self, debt: Debt, usual: Duration, now: Duration) {
        if self.open_until <= now {
            self.debts.clear();
        }
        if self.debts.is_empty() && rule("core.silence_counts_from_the_request") {
            (self.open_since, self.first_silence) = (now, Some((debt.kind(), usual)));
        }
        self.debts.insert(debt);
        (self.open_until, self.idle_answers) = (now + BUSY_FOR, 0);
    }

    /// For each reason to wait for it: when its silence began, and how long that may be before the first ping.
    fn waits(&self, tuning: &Tuning) -> impl Iterator<Item = (Duration, Duration)> {
        let Self { heard_at, .. } = *self;
        let is_open = !self.debts.is_empty() && heard_at < self.open_until;
        let usual = self.first_silence.map_or(Duration::ZERO, |(_, usual)| usual);
        let paged = self.paged.filter(|(at, _)| heard_at < *at + BUSY_FOR);
        let page_due = paged.map(|(_, gap)| gap.saturating_mul(LATE_PAGE_GAPS).max(tuning.ping_busy));
        let waits = [
            (heard_at < self.busy_until).then_some((heard_at, tuning.ping_busy)),
            is_open.then_some((heard_at.max(self.open_since), tuning.ping_busy.max(usual))),
            page_due.filter(|silence| *silence < BUSY_FOR).map(|silence| (heard_at, silence)),
        ];
        waits.into_iter().flatten()
    }

    fn silent_since(&self, pinged_at: Duration) -> Duration {
        self.heard_at.clamp(pinged_at, pinged_at + MAX_REPRIEVE)
    }

    fn ping(&mut self, key: PublicKey, now: Duration, out: &mut Outbox) {
        if self.pinged_at.replace(now).is_none() {
            self.owes_since = now;
        }
        self.unanswered = self.unanswered.saturating_add(1);
        out.send(key, Message::Ping);
    }
}

#[derive(Default)]
pub struct Liveness {
    peers: HashMap<PublicKey, Peer>,
    /// The watched peers, each no later than its deadline. [`Liveness::tidy`] makes that exact for the first.
    due: BTreeSet<(Duration, PublicKey)>,
    /// By [`Debt::kind`], a time within which most peers have spoken after they came to owe something.
    usual: [Duration; 2],
    /// No silence that is shorter earns a ping.
    least_silence: Duration,
    next_roll_call: Duration,
}

impl Liveness {
    /// Moves one watcher's attention from the peer in `watched` to `peer`.
    pub fn watch(
        &mut self,
        watched: &mut Option<PublicKey>,
        peer: Option<PublicKey>,
        now: Duration,
        tuning: &Tuning,
    ) {
        if *watched == peer {
            return;
        }
        if let Some(old) = std::mem::replace(watched, peer) {
            self.relax(old, tuning, |old| old.watchers -= 1);
        }
        if let Some(peer) = peer {
            self.change(peer, tuning, |peer| {
                if peer.watchers == 0 {
                    (peer.heard_at, peer.pinged_at, peer.unanswered) = (now, None, 0);
                    peer.suspected_at = None;
                }
                peer.watchers += 1;
            });
        }
    }

    /// Somebody is counting on `peer` now, so even a short silence matters.
    pub fn expect(&mut self, peer: PublicKey, now: Duration, tuning: &Tuning) {
        self.change(peer, tuning, |peer| (peer.busy_until, peer.idle_answers) = (now + BUSY_FOR, 0));
    }

    /// `leader` has sent a batch, whose writers wait for it until [`Liveness::settled`].
    pub fn batched(&mut self, leader: PublicKey, committee: Prefix, now: Duration, tuning: &Tuning) {
        self.open(leader, Debt::Commit(committee), now, tuning);
    }

    /// `leader` has been sent requests, which are waited for until [`Liveness::settled`].
    pub fn forwarded(&mut self, leader: PublicKey, committee: Prefix, now: Duration, tuning: &Tuning) {
        if !rule("core.commits_end_a_forwarders_watch") {
            self.expect(leader, now, tuning);
        }
        self.open(leader, Debt::Commit(committee), now, tuning);
    }

    /// `leader` says that all the committee's batches are committed.
    pub fn settled(&mut self, leader: PublicKey, committee: Prefix, tuning: &Tuning) {
        if rule("core.commits_end_the_watch") {
            self.relax(leader, tuning, |peer| _ = peer.debts.remove(&Debt::Commit(committee)));
        }
    }

    /// This node's gateway has sent `member` requests, which are waited for until [`Liveness::answered`].
    pub fn asked(&mut self, member: PublicKey, committee: Prefix, now: Duration, tuning: &Tuning) {
        self.open(member, Debt::Answers(committee), now, tuning);
    }

    pub fn answered(&mut self, member: PublicKey, committee: Prefix, tuning: &Tuning) {
        if rule("core.answers_end_a_gateways_watch") {
            self.relax(member, tuning, |peer| _ = peer.debts.remove(&Debt::Answers(committee)));
        }
    }

    /// `member` has sent a live page. After two that came closely, even a short silence matters.
    pub fn paged(&mut self, member: PublicKey, now: Duration, tuning: &Tuning) {
        self.change(member, tuning, |peer| {
            let gap = peer.paged.map_or(BUSY_FOR, |(at, _)| now.saturating_sub(at));
            (peer.paged, peer.idle_answers) = (Some((now, gap)), 0);
            if gap <= tuning.ping_busy || !rule("core.rare_pages_earn_no_pings") {
                peer.busy_until = now + BUSY_FOR;
            }
        });
    }

    /// Somebody cannot reach `peer`. Hearing from it is no proof that it hears, so it is pinged.
    pub fn doubt(&mut self, key: PublicKey, now: Duration, tuning: &Tuning, out: &mut Outbox) {
        self.expect(key, now, tuning);
        self.change(key, tuning, |peer| {
            if peer.watchers > 0 && peer.pinged_at.is_none() {
                peer.ping(key, now, out);
            }
        });
    }

    pub fn heard(&mut self, key: PublicKey, now: Duration, tuning: &Tuning) {
        let Some(peer) = self.peers.get_mut(&key) else { return };
        peer.heard_at = now;
        if let Some((kind, _)) = peer.first_silence.take().filter(|_| !peer.debts.is_empty()) {
            let (usual, (rise, fall)) = (self.usual[kind].max(tuning.ping_busy), USUAL_STEPS);
            let next =
                if peer.open_since + usual < now { usual + usual / rise } else { usual - usual / fall };
            if rule("core.usual_silences_earn_no_pings") {
                self.usual[kind] = next.min(LONGEST_USUAL * tuning.ping_busy);
            }
            // The next silence may be shorter.
            self.change(key, tuning, |_| ());
        }
    }

    /// The answer to any ping waits behind the long message that is coming in from `key`, and so do this node's answers
    /// to what follows it.
    pub fn receiving(&mut self, key: PublicKey, now: Duration, out: &mut Outbox) {
        if let Some(peer) = self.peers.get_mut(&key).filter(|_| rule("core.long_messages_show_life")) {
            (peer.heard_at, peer.unanswered) = (now, 0);
            peer.pinged_at = peer.pinged_at.map(|_| now);
        }
        out.send(key, Message::Receiving);
    }

    pub fn is_receiving(&mut self, key: PublicKey, now: Duration) {
        if rule("core.leaders_wait_for_long_messages") {
            self.peers.entry(key).or_default().receiving_at = now;
        }
    }

    pub(crate) fn receiving_at(&self, key: &PublicKey) -> Option<Duration> {
        self.peers.get(key).map(|peer| peer.receiving_at)
    }

    pub fn pong(&mut self, key: PublicKey, now: Duration, tuning: &Tuning, out: &mut Outbox) {
        self.change(key, tuning, |peer| {
            (peer.unanswered, peer.answered_at, peer.suspected_at) = (0, Some(now), None);
            peer.idle_answers = peer.idle_answers.saturating_add(rule("core.pings_back_off").into());
            // One that was replaced meanwhile had failed, which says nothing of its pace.
            if peer.pinged_at.take().is_some() && peer.watchers > 0 {
                let took = now.saturating_sub(peer.owes_since);
                if rule("core.late_answers_stretch_waits") {
                    peer.slowest_answer.note(took, now);
                }
                // It may have been asked just because it had stalled, which must not pass for distance.
                if peer.round_trip.is_none()
                    && took > tuning.ping_busy
                    && !std::mem::replace(&mut peer.is_asked_again, true)
                    && rule("core.late_first_answers_are_checked")
                {
                    return peer.ping(key, now, out);
                }
                let ceiling = peer.round_trip.map_or(MAX_ROUND_TRIP, |known| MAX_ROUND_TRIP.min(2 * known));
                peer.round_trip = Some(took.min(ceiling));
            }
        });
    }

    /// How long a watched peer has been a suspect, if it is one.
    pub fn suspected_for(&self, key: &PublicKey, now: Duration) -> Option<Duration> {
        Some(now.saturating_sub(self.peers.get(key).filter(|peer| peer.watchers > 0)?.suspected_at?))
    }

    /// Pings these peers, watched or not. None becomes a suspect by it.
    pub fn call_roll(&mut self, peers: impl Iterator<Item = PublicKey>, now: Duration, out: &mut Outbox) {
        if now >= self.next_roll_call {
            self.next_roll_call = now + ROLL_CALL_EVERY;
            BTreeSet::from_iter(peers).into_iter().for_each(|peer| out.send(peer, Message::Ping));
        }
    }

    pub fn answered_ms_ago(&self, now: Duration) -> BTreeMap<PublicKey, u64> {
        let ages =
            self.peers.iter().filter_map(|(key, peer)| Some((*key, now.saturating_sub(peer.answered_at?))));
        ages.filter(|(_, age)| *age < ANSWER_SHOWN_FOR)
            .map(|(key, age)| (key, age.as_millis() as u64))
            .collect()
    }

    /// This node's own flushes take so long. A peer that is as slow has nothing to say sooner, and a ping only adds to
    /// the load that makes it so.
    pub fn allow_for_flushes(&mut self, flush: Duration, tuning: &Tuning) {
        let flush = if rule("core.slow_flushes_put_pings_off") { flush } else { Duration::ZERO };
        let least_silence = (2 * flush).min(MAX_LEAST_SILENCE);
        let before = std::mem::replace(&mut self.least_silence, least_silence);
        if least_silence < before && tuning.ping_busy < before {
            Vec::from_iter(self.due.iter().map(|(_, key)| *key))
                .into_iter()
                .for_each(|key| self.queue(key, tuning));
        }
    }

    /// Sends the pings that are due, and returns the peers that have failed to answer, each for at least `patience`.
    pub fn tick(
        &mut self,
        now: Duration,
        patience: Duration,
        tuning: &Tuning,
        out: &mut Outbox,
    ) -> Vec<PublicKey> {
        let (mut due, mut silent) = (Vec::new(), Vec::new());
        self.tidy(tuning);
        while self.deadline().is_some_and(|at| at <= now) {
            due.extend(self.due.pop_first().map(|(_, key)| key));
            self.tidy(tuning);
        }
        due.sort_unstable();
        for key in &due {
            let peer = self.peers.get_mut(key).expect("it was queued");
            let patience = patience.max(LATE_ANSWERS * peer.slowest_answer.get(now));
            if let Some(until) =
                peer.pinged_at.map(|at| peer.silent_since(at) + patience).filter(|at| now < *at)
            {
                mark("core.slow_peer_spared");
                // Patience fades, so it is weighed again.
                peer.spared_until = until.min(now + tuning.ping_timeout);
                continue;
            }
            let is_mute = peer.pinged_at.is_some_and(|pinged_at| peer.heard_at <= pinged_at);
            if is_mute || peer.unanswered >= DEAF_AFTER_PINGS {
                peer.suspected_at.get_or_insert(now);
                silent.push(*key);
            }
            peer.ping(*key, now, out);
        }
        due.into_iter().for_each(|key| self.queue(key, tuning));
        silent
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.due.first().map(|(at, _)| *at)
    }

    fn open(&mut self, peer: PublicKey, debt: Debt, now: Duration, tuning: &Tuning) {
        let usual = self.usual[debt.kind()];
        self.change(peer, tuning, |peer| peer.open(debt, usual, now));
    }

    /// Makes a change that may put a peer's deadline off.
    fn relax(&mut self, peer: PublicKey, tuning: &Tuning, change: impl FnOnce(&mut Peer)) {
        self.peers.get_mut(&peer).map(change);
        self.tidy(tuning);
    }

    /// Makes a change that may bring a peer's deadline forward.
    fn change(&mut self, key: PublicKey, tuning: &Tuning, change: impl FnOnce(&mut Peer)) {
        let peer = self.peers.entry(key).or_default();
        change(peer);
        let deadline = peer.deadline(self.least_silence, tuning);
        if deadline.is_some_and(|at| peer.queued_at.is_none_or(|queued_at| at < queued_at)) {
            self.queue(key, tuning);
        }
    }

    /// Moves the first peers to their present deadlines, so that the node is not woken in vain.
    fn tidy(&mut self, tuning: &Tuning) {
        while let Some(&(at, key)) = self.due.first()
            && self.peers[&key].deadline(self.least_silence, tuning) != Some(at)
        {
            self.queue(key, tuning);
        }
    }

    fn queue(&mut self, key: PublicKey, tuning: &Tuning) {
        let peer = self.peers.get_mut(&key).expect("peers stay");
        let deadline = peer.deadline(self.least_silence, tuning);
        if let Some(old) = std::mem::replace(&mut peer.queued_at, deadline) {
            self.due.remove(&(old, key));
        }
        self.due.extend(deadline.map(|at| (at, key)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_debt_that_is_paid_leaves_no_deadline_however_many_peers_are_watched() {
        let (mut liveness, tuning, now) = (Liveness::default(), Tuning::default(), Duration::from_secs(1));
        for number in 0..200 {
            liveness.watch(&mut None, Some(PublicKey([number; 32])), now, &tuning);
        }
        let (idle, leader, committee) = (liveness.deadline(), PublicKey([7; 32]), Prefix::default());
        liveness.batched(leader, committee, now, &tuning);
        assert_eq!(liveness.deadline(), Some(now + tuning.ping_busy));
        liveness.heard(leader, now + tuning.ping_busy / 2, &tuning);
        liveness.settled(leader, committee, &tuning);
        assert_eq!(liveness.deadline(), idle);
    }
}
