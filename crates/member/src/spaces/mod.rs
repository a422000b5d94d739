//! The namespaces that are awake.
//!
//! A namespace in memory is its tip: batches change it as they are checked. It is loaded from the
//! index on first use, and dropped once it is indexed and has gone unused. If a batch in it is cut, its
//! data is rolled back, and only a change of policy has it loaded again. A sleeping namespace costs no memory at all.

mod lookup;
mod old_ids;
mod tip;

pub(crate) use lookup::{Loaded, Lookup};
pub(crate) use tip::{Tip, WARM_WRITES};

use crate::Tuning;
use crate::host::Outbox;
use crate::job::Work;
use crate::lead::WARMING;
use crate::storage::Storage;
use foldhash::HashMap;
use keelway_format::{Bucket, Hashed, IdKey, NsId, Prefix, Seq, Time};
use keelway_marks::{mark, rule};
use keelway_store::Growth;
use lookup::{Found, Sought};
use std::collections::VecDeque;
use std::time::Duration;

const FEW_AWAKE: usize = 512;
const LOAD_JOBS: usize = 4;
const LOOKUPS_PER_JOB: usize = 256;
/// A namespace stays awake one more `sleep_after` for each so many keys, policy entries and IDs that it must load.
const WEIGHT_PER_STAY: usize = 1000;
const MAX_STAYS: usize = 300;
const LIVELY_STAYS: usize = 15;
/// With fewer keys and IDs than this, loading takes about one read of the index.
const CHEAP_WEIGHT: usize = 8;
/// From this many keys and IDs on, loading takes long enough to hold up a batch.
const LARGE_WEIGHT: usize = 8192;
/// The most that a leader waits for its followers to load a namespace.
const MAX_WARMING: Duration = Duration::from_secs(2);

struct Space {
    state: State,
    /// The size that the index holds.
    indexed: Seq,
    /// The stamp of the last entry that was indexed while this space existed.
    indexed_time: Option<Time>,
    used_at: Duration,
    /// When its load began, and once that has ended, when the other members should have loaded it too.
    warm_at: Duration,
    is_lively: bool,
    /// Its share of [`Spaces::recent_ids`].
    recent_ids: usize,
    /// The committees to wake when a load or a lookup is back.
    waiting: Vec<Prefix>,
}

impl Space {
    fn new(now: Duration) -> Self {
        Self {
            state: State::Dropped { applied: 0 },
            indexed: 0,
            indexed_time: None,
            used_at: now,
            warm_at: now,
            is_lively: false,
            recent_ids: 0,
            waiting: Vec::new(),
        }
    }

    fn recount(&mut self, total: &mut usize) {
        let count = if let State::Awake(tip) = &self.state { tip.ids.len() } else { 0 };
        *total = *total + count - std::mem::replace(&mut self.recent_ids, count);
    }
}

enum State {
    /// Not loaded, and not to be until the index holds `applied` entries.
    Dropped {
        applied: Seq,
    },
    Loading {
        token: u64,
    },
    Awake(Box<Tip>),
}

/// A namespace that a committee was waiting for.
pub struct Woken {
    pub committee: Prefix,
    pub ns: NsId,
    /// Whether a large namespace is being loaded or has just been, which the other members may yet have to do.
    pub(crate) large: bool,
}

#[derive(Default)]
pub struct Spaces {
    spaces: HashMap<NsId, Space>,
    lookups: VecDeque<Lookup>,
    jobs: usize,
    tokens: u64,
    /// Every space once, with the time when it was last looked at.
    rota: VecDeque<(Duration, NsId)>,
    lively: usize,
    /// The automatic IDs in memory, as each namespace was last counted.
    recent_ids: usize,
    pub woken: Vec<Woken>,
    /// The namespaces whose policies have grown far past their stored sums.
    pub(crate) unfolded: Vec<NsId>,
    /// Whether a leader's batch that says nothing of its invitations is of 0.2.0 or earlier.
    pub skipped_0_3: bool,
    /// The last [old use](keelway_format::Expiry) in each loaded namespace that has one, and when to tell the others.
    pub(crate) old_uses: HashMap<NsId, (Seq, Duration)>,
}

impl Spaces {
    pub fn len(&self) -> usize {
        self.spaces.len()
    }

    /// The namespace's tip, for writes stamped `time` or later. If it is asleep, this starts to wake
    /// it, and `committee` is woken in turn.
    pub fn want(
        &mut self,
        ns: NsId,
        committee: Prefix,
        time: Time,
        now: Duration,
        storage: &mut Storage,
    ) -> Option<&mut Tip> {
        let space = self.spaces.entry(ns).or_insert_with(|| {
            self.rota.push_back((now, ns));
            Space::new(now)
        });
        space.used_at = now;
        match space.state {
            State::Awake(ref mut tip) => return Some(tip),
            State::Loading { .. } => {}
            State::Dropped { applied } if applied > space.indexed && rule("core.load_after_index") => {
                mark("core.load_waits_for_index");
                storage.hurry();
            }
            State::Dropped { .. } => {
                self.tokens += 1;
                (space.state, space.warm_at) = (State::Loading { token: self.tokens }, now);
                self.lookups.push_back(Lookup {
                    ns,
                    token: self.tokens,
                    what: Sought::Namespace(Bucket::of(time), None),
                });
            }
        }
        if !space.waiting.contains(&committee) {
            space.waiting.push(committee);
        }
        None
    }

    pub(crate) fn tip(&mut self, ns: NsId) -> Option<&mut Tip> {
        match &mut self.spaces.get_mut(&ns)?.state {
            State::Awake(tip) => Some(tip),
            _ => None,
        }
    }

    /// The policy at the tip, if the namespace is awake.
    pub fn policy(&self, ns: NsId) -> Option<&keelway_log::Policy> {
        self.awake(ns)?.log.policy()
    }

    /// As [`Spaces::tip`], to look at.
    pub(crate) fn awake(&self, ns: NsId) -> Option<&Tip> {
        match &self.spaces.get(&ns)?.state {
            State::Awake(tip) => Some(tip),
            _ => None,
        }
    }

    /// Whether the namespace can judge all of `writes`. If not, this looks up the IDs that it lacks,
    /// and `committee` is woken in turn.
    pub fn prepare<'a>(
        &mut self,
        ns: NsId,
        committee: Prefix,
        writes: impl Iterator<Item = &'a Hashed>,
    ) -> bool {
        let Some(Space { state: State::Awake(tip), waiting, .. }) = self.spaces.get_mut(&ns) else {
            return false;
        };
        let lacking = writes.filter(|write| !tip.can_judge(write)).flat_map(Tip::keys);
        let mut keys: Vec<IdKey> = lacking.filter(|key| !tip.ids.knows(key)).collect();
        if keys.is_empty() {
            return true;
        }
        self.tokens += 1;
        keys.retain(|key| tip.ids.ask(*key, self.tokens));
        if !keys.is_empty() {
            self.lookups.push_back(Lookup { ns, token: self.tokens, what: Sought::Ids(keys) });
        }
        if !waiting.contains(&committee) {
            waiting.push(committee);
        }
        false
    }

    pub fn dispatch(&mut self, network: NsId, out: &mut Outbox) {
        while !self.lookups.is_empty() && self.jobs < LOAD_JOBS {
            let lookups = self.lookups.drain(..self.lookups.len().min(LOOKUPS_PER_JOB)).collect();
            self.jobs += 1;
            out.job(Work::Load { network, lookups });
        }
    }

    pub fn loaded(&mut self, results: Vec<Loaded>, now: Duration, tuning: &Tuning) {
        self.jobs -= 1;
        for Loaded { ns, token, what } in results {
            let Some(space) = self.spaces.get_mut(&ns) else { continue };
            let mut large = false;
            match (what, &mut space.state) {
                (Found::Namespace(mut tip, is_lively, old_use), State::Loading { token: awaited })
                    if token == *awaited =>
                {
                    self.old_uses.extend(old_use.map(|last| (ns, (last, now))));
                    self.unfolded.extend(tip.take_refold(tuning).then_some(ns));
                    large = tip.weight() >= LARGE_WEIGHT;
                    let took = now.saturating_sub(space.warm_at).min(MAX_WARMING);
                    space.warm_at = if large { now + took } else { now };
                    if is_lively
                        && !space.is_lively
                        && self.lively < tuning.lively_namespaces
                        && rule("core.lively_namespaces_stay")
                    {
                        (space.is_lively, self.lively) = (true, self.lively + 1);
                    }
                    space.indexed = tip.applied;
                    space.state = State::Awake(tip);
                }
                (Found::Part(what, is_first), State::Loading { token: awaited }) if token == *awaited => {
                    mark("core.load_takes_steps");
                    self.lookups.push_back(Lookup { ns, token, what });
                    // The followers may need as long, so they are told to begin.
                    let told = space.waiting.iter().filter(|_| is_first);
                    self.woken.extend(told.map(|&committee| Woken { committee, ns, large: true }));
                    continue;
                }
                (Found::Ids(found, forgotten_before), State::Awake(tip)) => {
                    tip.forgotten_before = tip.forgotten_before.max(forgotten_before);
                    found.into_iter().for_each(|(key, seen)| tip.ids.found(key, token, seen));
                }
                _ => mark("core.late_load"),
            }
            // Or it could fall asleep again while its leader waits for the followers to load it.
            space.used_at = if large { space.warm_at.max(now) + WARMING } else { now };
            self.woken.extend(space.waiting.drain(..).map(|committee| Woken { committee, ns, large }));
        }
    }

    /// When the followers should have loaded a namespace that this node has, if they began as it ended.
    pub(crate) fn warm_at(&self, ns: NsId) -> Duration {
        self.spaces.get(&ns).map_or(Duration::ZERO, |space| space.warm_at)
    }

    /// A batch that grew this namespace has committed.
    pub fn apply(&mut self, growth: &Growth, tuning: &Tuning) {
        let tip = self.tip(growth.ns).expect("a namespace stays awake while it has batches to apply");
        tip.apply(growth);
        let is_due = tip.take_refold(tuning);
        self.unfolded.extend(is_due.then_some(growth.ns));
    }

    /// Takes back what `committee`'s uncommitted batches did to the namespace.
    pub fn rewind(&mut self, ns: NsId, committee: Prefix) {
        let Some(space) = self.spaces.get_mut(&ns) else { return };
        if let State::Awake(tip) = &mut space.state
            && tip.writer == committee
            && tip.log.size() > tip.applied
        {
            if rule("core.cut_data_is_rolled_back") && tip.roll_back() {
                return mark("core.tip_rolled_back");
            }
            mark("core.tip_rewound");
            space.state = State::Dropped { applied: tip.applied };
        }
    }

    /// The index now holds the namespace's first `size` entries, the last of them stamped `time`.
    pub fn indexed(&mut self, ns: NsId, size: Seq, time: Time, tuning: &Tuning) {
        let is_crowded = self.spaces.len() > tuning.awake_namespaces;
        let Some(space) = self.spaces.get_mut(&ns) else { return };
        (space.indexed, space.indexed_time) = (space.indexed.max(size), Some(time));
        if let State::Awake(tip) = &mut space.state {
            tip.ids.advance(Bucket::of(time));
            let recent_ids = self.recent_ids - space.recent_ids + tip.ids.len();
            tip.ids.shed(recent_ids.saturating_sub(tuning.recent_ids), size);
            tip.ids.forget_others(size);
            let is_spent = tip.log.size() == space.indexed && space.waiting.is_empty();
            if is_crowded && is_spent && !space.is_lively && tip.weight() < CHEAP_WEIGHT {
                mark("core.namespace_sleeps_early");
                space.state = State::Dropped { applied: space.indexed };
            }
        } else {
            self.woken.extend(space.waiting.drain(..).map(|committee| Woken { committee, ns, large: false }));
        }
        space.recount(&mut self.recent_ids);
    }

    /// Whether the index holds the first `size` entries, all of which are applied.
    pub(crate) fn is_indexed(&self, ns: NsId, size: Seq) -> bool {
        self.spaces
            .get(&ns)
            .is_none_or(|space| space.indexed >= size || matches!(space.state, State::Loading { .. }))
    }

    /// The index is about to hold `size` entries that never passed through the tip. False if some
    /// replica is in the middle of the namespace.
    pub fn skip_to(&mut self, ns: NsId, size: Seq, now: Duration) -> bool {
        let space = self.spaces.entry(ns).or_insert_with(|| {
            self.rota.push_back((now, ns));
            Space::new(now)
        });
        let applied = match &space.state {
            State::Awake(tip) if tip.log.size() > tip.applied => return false,
            State::Awake(tip) => tip.applied,
            State::Dropped { applied } => *applied,
            State::Loading { .. } => 0,
        };
        space.state = State::Dropped { applied: applied.max(size) };
        true
    }

    /// Has the namespace loaded again. No replica may be in the middle of it.
    pub(crate) fn reload(&mut self, ns: NsId, now: Duration) {
        self.skip_to(ns, 0, now);
        let waiting = self.spaces.get_mut(&ns).into_iter().flat_map(|space| space.waiting.drain(..));
        self.woken.extend(waiting.map(|committee| Woken { committee, ns, large: false }));
    }

    /// Hastens the sleep of namespaces that no replica here owns. Returns whether they are all asleep.
    pub(crate) fn put_to_sleep(&mut self, which: impl Fn(NsId) -> bool) -> bool {
        let mut none = true;
        for (_, space) in self.spaces.iter_mut().filter(|(ns, _)| which(**ns)) {
            none = false;
            if let State::Awake(tip) = &space.state {
                space.state = State::Dropped { applied: tip.applied };
                space.waiting.clear();
            }
        }
        none
    }

    /// Puts to sleep the namespaces that have gone unused.
    pub fn sweep(&mut self, now: Duration, tuning: &Tuning) {
        /// Keeps one sweep from holding up a write.
        const STEPS: usize = 256;
        for _ in 0..STEPS {
            let Some((_, ns)) = self.rota.pop_front_if(|(at, _)| *at + tuning.sleep_after <= now) else {
                break;
            };
            let space = self.spaces.get_mut(&ns).expect("the rota lists the spaces");
            let unused = now.saturating_sub(space.used_at);
            let may_sleep = match &mut space.state {
                State::Dropped { applied } => *applied <= space.indexed,
                State::Loading { .. } => false,
                State::Awake(tip) => {
                    tip.ids.forget_others(space.indexed);
                    // With no later entry to move the horizon, a burst's IDs would outstay their deadlines by minutes.
                    if let Some(time) = space.indexed_time.filter(|_| tip.log.size() == space.indexed) {
                        tip.ids.advance(Bucket::of(time.plus_ms(unused.as_millis() as u64)));
                    }
                    let stays = if space.is_lively { LIVELY_STAYS } else { 1 }
                        + (tip.weight() / WEIGHT_PER_STAY).min(MAX_STAYS);
                    tip.log.size() == space.indexed && unused >= tuning.sleep_after * stays as u32
                }
            };
            space.recount(&mut self.recent_ids);
            if may_sleep && space.waiting.is_empty() {
                mark("core.namespace_sleeps");
                self.lively -= usize::from(space.is_lively);
                self.recent_ids -= space.recent_ids;
                self.spaces.remove(&ns);
                self.old_uses.remove(&ns);
            } else {
                self.rota.push_back((now, ns));
            }
        }
        if self.spaces.capacity() > 1024 + 16 * self.spaces.len() {
            self.spaces.shrink_to(2 * self.spaces.len());
            self.rota.shrink_to(2 * self.rota.len());
        }
    }

    /// Late enough that one sweep serves many. A few namespaces wait longer for a turn that something else calls for.
    pub fn deadline(&self, tuning: &Tuning) -> Option<Duration> {
        let slack = if self.rota.len() <= FEW_AWAKE && rule("core.few_namespaces_sleep_late") {
            4 * tuning.sleep_after
        } else {
            tuning.sleep_after / 4
        };
        self.rota.front().map(|(at, _)| *at + tuning.sleep_after + slack)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Fingerprint, Seen};
    use keelway_store::Stored;

    #[test]
    fn ids_leave_an_unused_namespace_at_their_deadline() {
        let (ns, tuning, mut spaces) = (NsId([1; 32]), Tuning::default(), Spaces::default());
        let key = |n: u128| IdKey {
            bucket: Some(Bucket::of(Time(30_000))),
            fingerprint: Fingerprint(n.to_le_bytes()),
        };
        let recent = (0..100_000).map(|n| (key(n), Seen { seq: 0, content: [0; 24] })).collect();
        let tip = Tip::restore(ns, ns, Stored { recent, ..Stored::default() });
        spaces.skip_to(ns, 0, Duration::ZERO);
        spaces.spaces.get_mut(&ns).unwrap().state = State::Awake(Box::new(tip));
        spaces.indexed(ns, 0, Time(0), &tuning);

        spaces.sweep(Duration::from_secs(29), &tuning);
        assert_eq!(spaces.tip(ns).unwrap().weight(), 100_000);
        spaces.sweep(Duration::from_secs(31), &tuning);
        assert_eq!(spaces.len(), 0);
    }

    #[test]
    fn a_long_policy_is_large_though_it_names_no_keys() {
        use keelway_format::{Action, Body, Change, Entry, FirstPolicy, Frontier, SecretKey, WriteId};
        let (network, owner) = (NsId([1; 32]), SecretKey::from_seed([2; 32]));
        let first = FirstPolicy::plain(network, owner.public(), "queue");
        let (ns, id) = (first.id(), WriteId::Auto { deadline: Time(1), nonce: 0 });
        let [creation, trim] = [Action::Create(Box::new(first)), Action::change(Change::Trim { floor: 2 })]
            .map(|action| Body::new(ns, id, action).sign(&owner));
        let writes = std::iter::once(creation).chain(std::iter::repeat_n(trim, LARGE_WEIGHT));
        let (mut tree, mut policy) = (Frontier::default(), keelway_log::Folded::default());
        for entry in (1..).zip(writes).map(|(seq, write)| Entry { seq, time: Time(0), write }) {
            tree.push(entry.leaf());
            policy.add(&entry);
        }
        assert!(
            Tip::restore(network, ns, Stored { tree, policy, ..Stored::default() }).weight() >= LARGE_WEIGHT
        );
    }
}
