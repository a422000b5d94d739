//! What time it is, when any clock may be wrong.
//!
//! Log time never goes back, and it closes, expires and drops things for good. So a time enters a log
//! only if a majority of the committee's clocks have reached it, and a node does not believe a jump of
//! its own clock until the jump has lasted. While the clocks that are heard leave open whether a time has come,
//! nothing that ends at that time is allowed or refused. `journal/agreed-time.md` has the reasons.

mod fresh;
mod log;
mod own;

use crate::Now;
use crate::host::Outbox;
use crate::messages::notes::Word;
use crate::messages::peer::Message;
use foldhash::HashMap;
pub(crate) use fresh::ASK_AGAIN;
use fresh::Questions;
use keelway_format::{Member, Prefix, PublicKey, Time};
use keelway_marks::rule;
use keelway_raft::Config;
use keelway_store::{ClockNote, Disk, StoreError, Uptime};
pub(crate) use log::LogClock;
use own::OwnClock;
use std::collections::BTreeSet;
use std::time::Duration;

/// Clocks that differ by no more than this agree, and a step that is no longer is believed at once.
pub(crate) const TOLERANCE_MS: u64 = 1_000;
/// A clock that is further than this from the others is reported. Slow links add to the difference.
pub(crate) const REPORTED_MS: u64 = 2 * TOLERANCE_MS;
/// How long a jump must last before the node believes it.
pub(crate) const JUMP_BELIEVED_AFTER: Duration = Duration::from_secs(600);
/// How often a node tells the time to a peer that talks to it. That outlasts a review, whose question and answer carry
/// the time, so colleagues seldom wake each other for it.
pub const TELL_EVERY: Duration = Duration::from_secs(12);
/// The same, beside a question or an answer that leaves anyway.
const TELL_IN_PASSING_EVERY: Duration = Duration::from_secs(1);
/// The same, while the batches that it checks seem to be stamped early.
const TELL_EARLY_EVERY: Duration = Duration::from_millis(500);
/// How long what a peer has told counts as its clock.
const READING_LIFE: Duration = Duration::from_secs(30);

/// A time, and the moment at which it was that time by this node's monotonic clock.
#[derive(Clone, Copy)]
struct Reading {
    time: Time,
    at: Duration,
}

impl Reading {
    fn of(now: Now) -> Self {
        Self { time: now.wall, at: now.elapsed }
    }

    fn age_ms(self, now: Duration) -> u64 {
        now.saturating_sub(self.at).as_millis() as u64
    }

    fn time(self, now: Duration) -> Time {
        self.time.plus_ms(self.age_ms(now))
    }

    fn agrees_with(self, now: Now) -> bool {
        self.time(now.elapsed).0.abs_diff(now.wall.0) <= TOLERANCE_MS
    }
}

impl Word {
    /// Whether `later`, which is said so much later, adds nothing.
    fn still_holds(self, later: Self, age: Duration) -> bool {
        let is_near = |one: u64, other: u64| one.abs_diff(other) <= TOLERANCE_MS && (one > 0) == (other > 0);
        is_near(self.time.plus_ms(age.as_millis() as u64).0, later.time.0)
            && is_near(self.jump_ms, later.jump_ms)
    }
}

#[derive(Default)]
struct Peer {
    /// With the moment at which it came.
    heard: Option<(Word, Duration)>,
    told: Option<(Word, Duration)>,
    /// Whether its clock has agreed with the one that this node believes now.
    has_agreed: bool,
    /// Since when the two have differed.
    parted_at: Option<Duration>,
    questions: Questions,
}

impl Peer {
    /// Notes that it is told this node's own word, and returns that as it holds for this peer.
    fn telling(&mut self, word: Word, now: Now) -> Word {
        self.told = Some((word, now.elapsed));
        Word { you_agreed: word.you_agreed && self.has_agreed, ..word }
    }
}

/// This node's clock and those of its peers.
pub struct Clocks {
    me: PublicKey,
    own: OwnClock,
    peers: HashMap<PublicKey, Peer>,
    waiting: BTreeSet<Prefix>,
}

impl Clocks {
    /// `uptime` was read at `now`. Blocks, to read and renew the note.
    pub fn open(me: PublicKey, now: Now, uptime: Option<Uptime>, disk: &Disk) -> Result<Self, StoreError> {
        let mut own = OwnClock::new(now, uptime, ClockNote::find(disk)?);
        if let Some(note) = own.note() {
            note.leave(disk)?;
            own.noted(note, uptime, now);
        }
        Ok(Self { me, own, peers: HashMap::default(), waiting: BTreeSet::new() })
    }

    /// Compares the wall clock with the monotonic one.
    pub fn watch(&mut self, now: Now) {
        if self.own.watch(now) {
            self.peers.values_mut().for_each(|peer| (peer.has_agreed, peer.parted_at) = (false, None));
        }
    }

    /// The note to leave, if one is due. [`Clocks::noted`] must follow.
    pub(crate) fn note(&self) -> Option<ClockNote> {
        self.own.note()
    }

    pub(crate) fn noted(&mut self, note: ClockNote, uptime: Option<Uptime>, now: Now) {
        let slept_ms = self.own.noted(note, uptime, now);
        for (word, at) in self.peers.values_mut().filter_map(|peer| peer.heard.as_mut()) {
            // What was told after the sleep counts it already.
            if self.own.agrees_with(
                Reading { time: word.time.plus_ms(slept_ms), at: *at }.time(now.elapsed),
                now.elapsed,
            ) {
                word.time = word.time.plus_ms(slept_ms);
                word.jump_ms = word.jump_ms.saturating_sub(slept_ms);
            }
        }
    }

    /// The time by this node.
    pub fn own(&self, now: Now) -> Time {
        self.own.time(now)
    }

    /// The same, counting a jump that is not believed yet.
    pub(crate) fn own_at_the_latest(&self, now: Now) -> Time {
        self.own.later_time(now)
    }

    /// How far the wall clock is ahead of the time by this node, after a jump that is not believed yet.
    pub(crate) fn jump_ms(&self, now: Now) -> Option<i64> {
        Some(ahead_ms(now.wall, self.own(now))).filter(|ms| *ms > 0)
    }

    /// How far this node's time is ahead of that of most peers that it has lately heard, if they are two or more.
    pub(crate) fn outvoted_by_ms(&self, now: Now) -> Option<i64> {
        let (own, heard) = (self.own(now), self.peers.keys().filter(|peer| **peer != self.me));
        let mut ahead =
            Vec::from_iter(heard.filter_map(|peer| self.of(*peer, now)).map(|time| ahead_ms(own, time)));
        ahead.sort_unstable();
        let (low, high) = (*ahead.get(ahead.len().checked_sub(1)? / 2)?, ahead[ahead.len() / 2]);
        (ahead.len() > 1 && low.signum() == high.signum()).then_some(if low > 0 { low } else { high })
    }

    /// Tells `peer` the time, unless it was told less than `every` ago and that still holds.
    pub fn tell(&mut self, to: PublicKey, every: Duration, now: Now, out: &mut Outbox) {
        let (word, peer) = (self.own_word(now), self.peers.entry(to).or_default());
        let holds = |(told, at): (Word, Duration)| {
            now.elapsed < at + every && told.still_holds(word, now.elapsed.saturating_sub(at))
        };
        if !peer.told.is_some_and(holds) {
            out.send(to, Message::Clock(peer.telling(word, now)));
        }
    }

    /// Tells the time beside a routine question or its answer, which wakes `to` anyway.
    ///
    /// A word that waits for a dial comes late, and makes the peer's stamps early by as much. So the first word on a link
    /// is left for when the peer has spoken.
    pub fn tell_in_passing(&mut self, to: PublicKey, now: Now, out: &mut Outbox) {
        let is_linked = self.peers.get(&to).is_some_and(|peer| peer.told.is_some());
        if (is_linked || !rule("core.the_time_waits_for_no_dial")) && rule("core.questions_carry_the_time") {
            self.tell(to, TELL_IN_PASSING_EVERY, now, out);
        }
    }

    /// A batch with this stamp is about to be signed. If that seems early, the leader's host may have been paused, and
    /// whoever makes the certificate must hear the time first.
    pub(crate) fn see_stamp(&mut self, stamp: Time, config: &Config<Member>, now: Now, out: &mut Outbox) {
        if self.own(now) > stamp.plus_ms(TOLERANCE_MS) && rule("core.early_stamps_are_told") {
            let me = self.me;
            for voter in config.all_voters().filter(|voter| voter.node != me) {
                self.tell(voter.node, TELL_EARLY_EVERY, now, out);
            }
        }
    }

    fn own_word(&self, now: Now) -> Word {
        let time = self.own(now);
        let you_agreed = self.own.is_steady() && time == now.wall;
        Word {
            time,
            jump_ms: self.own.later_time(now).0 - time.0,
            you_agreed,
            asks_ns: None,
            answers_ns: None,
        }
    }

    pub fn hear(&mut self, from: PublicKey, word: Word, at: Now, out: &mut Outbox) {
        let (now, last) = (at.elapsed, self.peers.get(&from).and_then(|peer| peer.heard));
        // A peer that has just jumped needs to know whether this node has jumped with it.
        if word.jump_ms > 0
            && last.is_none_or(|(last, since)| !last.still_holds(word, now.saturating_sub(since)))
        {
            self.tell(from, Duration::ZERO, at, out);
        }
        let own = self.own_word(at);
        let expected = last.map_or(own.time, |(last, at)| Reading { time: last.time, at }.time(now));
        let (peer, agrees) = (self.peers.entry(from).or_default(), self.own.agrees_with(word.time, now));
        peer.questions.hear(word, word.time > expected.plus_ms(TOLERANCE_MS), now);
        peer.heard = Some((word, now));
        peer.has_agreed |= agrees;
        peer.parted_at = (!agrees).then(|| peer.parted_at.unwrap_or(now));
        if word.asks_ns.is_some() {
            out.send(from, Message::Clock(Word { answers_ns: word.asks_ns, ..peer.telling(own, at) }));
        }
    }

    /// What `peer` was last told may have been lost.
    pub fn link_broke(&mut self, peer: PublicKey) {
        self.peers.entry(peer).and_modify(|peer| (peer.told, peer.questions.is_cut) = (None, true));
    }

    /// What `node` would tell now. It is early by as long as the node's word took to come.
    fn word(&self, node: PublicKey, now: Now) -> Option<Word> {
        if node == self.me {
            return Some(self.own_word(now));
        }
        let (word, at) = self.peers.get(&node)?.heard.filter(|(_, at)| now.elapsed < *at + READING_LIFE)?;
        Some(Word { time: Reading { time: word.time, at }.time(now.elapsed), ..word })
    }

    /// A time that `node`'s clock has reached.
    pub fn of(&self, node: PublicKey, now: Now) -> Option<Time> {
        self.word(node, now).map(|word| word.time)
    }

    /// Of this node's clock and `node`'s, which agreed and have lately parted, the time of the one that has been steady
    /// throughout, if just one says so and it is the earlier.
    fn left_behind(&self, node: PublicKey, now: Now) -> Option<Time> {
        let peer = self.peers.get(&node)?;
        peer.parted_at.filter(|since| now.elapsed < *since + JUMP_BELIEVED_AFTER)?;
        let (own, theirs) = (self.own(now), self.word(node, now)?);
        match (peer.has_agreed && self.own.is_steady(), theirs.you_agreed) {
            (true, false) if own < theirs.time => Some(own),
            (false, true) if theirs.time < own => Some(theirs.time),
            _ => None,
        }
    }

    /// The latest time that the clocks of a majority of the voters have reached, if so many are known.
    ///
    /// A clock that has left a steady one behind has jumped, though its own node may not know it. For as long as
    /// a jump must last, the steady one counts. It may have drifted or been paused, so it never lowers [`Self::latest`].
    pub(crate) fn agreed(&self, config: &Config<Member>, now: Now) -> Option<Time> {
        let own = self.own(now);
        if !rule("core.time_needs_a_majority") {
            return Some(own);
        }
        let reached = config.quorum_index(|voter| (self.of(voter.node, now).map_or(0, |time| time.0), true));
        let believed = config.all_voters().filter(|_| rule("core.steady_members_are_believed"));
        let steady = believed.filter_map(|voter| self.left_behind(voter.node, now));
        (reached > 0).then(|| steady.fold(Time(reached), Time::min))
    }

    /// The latest that it can be if a majority's clocks are right, whatever those that are not heard say.
    pub fn latest(&self, config: &Config<Member>, now: Now) -> Time {
        let leapt_at = self.leapt_at(config);
        let time_of =
            |voter: Member| self.of(voter.node, now).filter(|_| !self.is_stale(voter.node, leapt_at, now));
        let highest = config.all_voters().filter_map(time_of).max().unwrap_or(self.own(now));
        let latest = Time(config.quorum_index(|voter| (time_of(voter).unwrap_or(highest).0, true)));
        if rule("core.steps_of_most_clocks_may_be_true") {
            latest.max(self.shown(config, now))
        } else {
            latest
        }
    }

    /// How far log time may run on by this node's monotonic clock, as far as a majority's clocks bear out its pace.
    /// One that has always been behind says nothing against that, and one that has fallen behind does.
    pub(crate) fn paced(&self, config: &Config<Member>, now: Now) -> Time {
        let paced_by = |node: PublicKey| {
            let shown = self.word(node, now).map(|word| word.time.plus_ms(word.jump_ms))?;
            let has_agreed = self.peers.get(&node).is_some_and(|peer| peer.has_agreed);
            Some(if has_agreed { shown } else { shown.max(self.own(now)) })
        };
        let paced = config.quorum_index(|voter| (paced_by(voter.node).map_or(0, |time| time.0), true));
        Time(paced).min(self.latest(config, now))
    }

    /// The latest time that a majority's wall clocks show, believed or not, or showed before they stepped back.
    /// Hosts that were paused together step
    /// forward together, and nothing tells that from a wrong jump.
    fn shown(&self, config: &Config<Member>, now: Now) -> Time {
        let shown_by = |node| self.word(node, now).map_or(0, |word| word.time.plus_ms(word.jump_ms).0);
        let shown = Time(config.quorum_index(|voter| (shown_by(voter.node), true)));
        let Some(jumped_at) = self.own.ahead_since(now) else { return shown };
        // Those that have not spoken since this node's clock jumped may have jumped with it.
        let has_spoken = |node| {
            let heard = self.peers.get(&node).and_then(|peer| peer.heard);
            node == self.me || heard.is_some_and(|(_, at)| jumped_at <= at)
        };
        if config.has_quorum(|voter| (has_spoken(voter.node), true)) { shown } else { shown.max(now.wall) }
    }
}

pub(crate) fn ahead_ms(time: Time, of: Time) -> i64 {
    (i128::from(time.0) - i128::from(of.0)).clamp(i64::MIN.into(), i64::MAX.into()) as i64
}
