//! Spreads out a **wave**: writes to many namespaces at once that this gateway has not lately written to.
//!
//! Passed on as they come, nearly each has a batch, ten flushes and perhaps a dial to itself, and together they take the
//! processors from every busy namespace. So they wait in the [backlog](super::deferred) for their committee's **slot**,
//! which comes round once in a period. Slots are by the wall clock, so all gateways' writes meet in one batch.
//!
//! The period follows this node's own lateness: with processors to spare it is gone within a few slots. Periods are powers
//! of two, so a gateway with a longer one uses some of the others' slots. A rate that has lasted is no wave.
//!
//! Nothing is checked yet, so anybody can begin a wave. Each connection therefore has lines of its own, whose period is
//! also bounded by what that connection alone has woken. `journal/waves.md` has the figures.

use foldhash::HashMap;
use keelway_flow::{Budget, Rate};
use keelway_format::{NsId, Prefix, PublicKey, Time};
use keelway_gateway::Context;
use keelway_marks::{mark, rule};
use keelway_peer::Session;
use keelway_roster::placement::scramble;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const SLOT_MS: u64 = 4;
/// The longest period has two to this power of slots, which is about 8 s.
const SLOT_BITS: u32 = 11;
/// So many namespaces a second wake at once, beyond twice the rate that has lasted. A wave begins at as many committees.
const FIRST_RATE: u64 = 64;
const LEAST_RATE: f64 = 16.0;
/// A rate has lasted if each of so many whole seconds had it.
const LASTING_SECONDS: usize = 3;
/// With more writes than this in a second or two, a namespace is in use. A busy committee's needs only one.
const FEW_WRITES: u8 = 4;
/// The rate grows while slots are served less late than this, and shrinks while they are served later.
const PROMPT: Duration = Duration::from_micros(500);
/// Lateness changes the rate by its share of this, and a single pause by no more than half.
const LATENESS_SCALE: Duration = Duration::from_millis(16);
/// The rate grows by this much in each slot, until the first that is late.
const FIRST_GROWTH: f64 = 1.5;
/// A connection's longest period is this times the square of its burst: 64 ms for 8 namespaces, and 8 s from 91 on.
const PERIOD_MS_PER_SQUARE: u64 = 1;

/// How many namespaces woke in this second and those before.
#[derive(Default)]
struct Woken([u64; 1 + LASTING_SECONDS]);

impl Woken {
    /// Begins the next second, and returns whether any count is left.
    fn age(&mut self) -> bool {
        self.0.rotate_right(1);
        self.0[0] = 0;
        self.0.iter().any(|count| *count > 0)
    }

    fn lasting_rate(&self) -> u64 {
        self.0[1..].iter().copied().min().unwrap_or(0)
    }

    /// Those of this second and the last, beyond twice the rate that has lasted.
    fn burst(&self) -> u64 {
        (self.0[0] + self.0[1]).saturating_sub(2 * 2 * self.lasting_rate())
    }
}

/// What this gateway has lately been asked to write to.
#[derive(Default)]
struct Lately {
    second: u64,
    /// The writes to each namespace in this second and the last.
    writes: [HashMap<NsId, u8>; 2],
    woken: Woken,
    woken_by: HashMap<Session, Woken>,
}

impl Lately {
    fn age(&mut self, now: Duration) {
        for _ in 0..(now.as_secs() - self.second).min(self.woken.0.len() as u64) {
            self.writes = [HashMap::default(), std::mem::take(&mut self.writes[0])];
            self.woken.age();
            self.woken_by.retain(|_, woken| woken.age());
        }
        self.second = now.as_secs();
    }

    /// Counts a write, and returns how many its namespace had before.
    fn note(&mut self, session: Session, ns: NsId) -> u8 {
        let [these, earlier] = &mut self.writes;
        let count = these.entry(ns).or_default();
        let before = count.saturating_add(earlier.get(&ns).copied().unwrap_or(0));
        *count = count.saturating_add(1);
        if before == 0 {
            self.woken.0[0] += 1;
            self.woken_by.entry(session).or_default().0[0] += 1;
        }
        before
    }
}

/// One connection's part of a wave.
#[derive(Default)]
struct Part {
    /// Each committee's namespaces, under its [`place`].
    lines: BTreeMap<(u16, Prefix), BTreeSet<NsId>>,
    /// Its period has at most two to this power of slots.
    period_bits: u32,
}

struct Wave {
    parts: BTreeMap<Session, Part>,
    /// How many parts have a line for each committee.
    committees: BTreeMap<Prefix, usize>,
    /// The last slot that was served, and when the next begins.
    slot: u64,
    next_at: Duration,
    /// In committees a second.
    rate: f64,
    has_been_late: bool,
}

fn leave(committees: &mut BTreeMap<Prefix, usize>, committee: Prefix) {
    match committees.get_mut(&committee) {
        Some(parts @ 2..) => *parts -= 1,
        _ => _ = committees.remove(&committee),
    }
}

fn period_bits(slots: u64) -> u32 {
    slots.max(1).ilog2().min(SLOT_BITS)
}

/// The places of the committees that have one slot in any period are neighbours, since the bits are reversed.
fn place(slot: u64) -> u16 {
    (slot as u16).reverse_bits() >> (u16::BITS - SLOT_BITS)
}

impl Wave {
    fn new(now: Duration, wall: Time) -> Self {
        Self {
            parts: BTreeMap::new(),
            committees: BTreeMap::new(),
            slot: wall.0 / SLOT_MS,
            next_at: now + Duration::from_millis(SLOT_MS - wall.0 % SLOT_MS),
            rate: FIRST_RATE as f64,
            has_been_late: false,
        }
    }

    fn join(&mut self, (session, burst): (Session, u64), ns: NsId, committee: Prefix) {
        let slot = scramble(0, PublicKey(committee.ids().end().0)) >> (u64::BITS - SLOT_BITS);
        let part = self.parts.entry(session).or_default();
        part.period_bits = part.period_bits.max(period_bits(PERIOD_MS_PER_SQUARE * burst * burst / SLOT_MS));
        let line = part.lines.entry((place(slot), committee)).or_default();
        *self.committees.entry(committee).or_default() += usize::from(line.is_empty());
        line.insert(ns);
    }

    fn adapt(&mut self, late: Duration) {
        self.has_been_late |= late > PROMPT;
        let change = (PROMPT.as_secs_f64() - late.as_secs_f64()) / LATENESS_SCALE.as_secs_f64();
        let growth = if self.has_been_late { 1.0 + change.max(-0.5) } else { FIRST_GROWTH };
        self.rate = (self.rate * growth).max(LEAST_RATE);
    }

    /// Takes the namespaces of every slot that has begun.
    fn serve(&mut self, lasting_rate: u64, now: Duration, due: &mut Vec<NsId>) {
        let Some(late) = now.checked_sub(self.next_at) else { return };
        self.adapt(late);
        let per_slot = (self.rate + 2.0 * lasting_rate as f64) * SLOT_MS as f64 / 1000.0;
        let shared_bits = period_bits((self.committees.len() as f64 / per_slot) as u64);
        let slots = 1 + late.as_millis() as u64 / SLOT_MS;
        self.parts.retain(|_, part| {
            let bits = shared_bits.min(part.period_bits);
            for slot in (self.slot + 1..).take(slots.min(1 << bits) as usize) {
                let first = place(slot % (1 << bits));
                let lines =
                    (first, Prefix::default())..(first + (1 << (SLOT_BITS - bits)), Prefix::default());
                for ((_, committee), namespaces) in part.lines.extract_if(lines, |_, _| true) {
                    leave(&mut self.committees, committee);
                    due.extend(namespaces);
                }
            }
            !part.lines.is_empty()
        });
        self.slot += slots;
        self.next_at += Duration::from_millis(slots * SLOT_MS);
    }
}

#[derive(Default)]
pub(super) struct Waves {
    lately: Lately,
    wakings: Budget,
    wave: Option<Wave>,
    /// The namespaces that need no slot any more, and may have been waiting.
    released: Vec<NsId>,
}

impl Waves {
    /// Takes note of a write. Returns whether it begins a wait for its namespace, which [`Waves::take_due`] ends.
    /// `is_behind` says that it must wait anyway, behind others to its namespace.
    pub fn holds(
        &mut self,
        (session, ns): (Session, NsId),
        is_behind: bool,
        is_busy: impl Fn(Prefix) -> bool,
        burst: u64,
        cx: Context<'_>,
    ) -> bool {
        self.lately.age(cx.now);
        let (before, committee) = (self.lately.note(session, ns), || cx.directory.owner(ns).committee);
        if before > 0 && self.wave.is_some() && (before >= FEW_WRITES || is_busy(committee())) {
            self.released.extend((self.released.last() != Some(&ns)).then_some(ns));
            return false;
        }
        // A write that is behind another connection's must not wait for that one's slot.
        if before > 0 && !(is_behind && self.wave.is_some()) {
            return false;
        }
        let rate = FIRST_RATE + 2 * self.lately.woken.lasting_rate();
        if self.wave.is_none() && self.wakings.take(Rate::new(rate, burst * rate / FIRST_RATE), cx.now) {
            return false;
        }
        mark("core.write_waits_for_its_slot");
        let own = match rule("core.waves_hold_each_connection_by_its_own_burst") {
            true => self.lately.woken_by.get(&session).map_or(0, Woken::burst),
            false => u32::MAX.into(),
        };
        self.wave.get_or_insert_with(|| Wave::new(cx.now, cx.wall)).join((session, own), ns, committee());
        true
    }

    /// The committees for whose slots a connection's writes wait.
    pub fn awaited_by(&self, session: Session) -> impl Iterator<Item = Prefix> {
        let part = self.wave.as_ref().and_then(|wave| wave.parts.get(&session));
        part.into_iter().flat_map(|part| part.lines.keys()).map(|(_, committee)| *committee)
    }

    /// Ends the waits that a connection has begun, since others' writes may be behind its own.
    pub fn close(&mut self, session: Session) {
        self.lately.woken_by.remove(&session);
        let Some(wave) = &mut self.wave else { return };
        for ((_, committee), namespaces) in wave.parts.remove(&session).unwrap_or_default().lines {
            leave(&mut wave.committees, committee);
            self.released.extend(namespaces);
        }
    }

    /// The namespaces whose writes are to wait no longer. It may name any that have none waiting.
    pub fn take_due(&mut self, now: Duration) -> Vec<NsId> {
        self.lately.age(now);
        let mut due = std::mem::take(&mut self.released);
        self.wave.iter_mut().for_each(|wave| wave.serve(self.lately.woken.lasting_rate(), now, &mut due));
        self.wave.take_if(|wave| wave.parts.is_empty());
        due
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.wave.as_ref().map(|wave| wave.next_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ns(number: u32) -> NsId {
        *Prefix::nth(number, 32).ids().start()
    }

    /// The slot in which each of 256 committees is served, if every slot is served so late.
    fn slots(late: Duration, lasting_rate: u64) -> BTreeMap<NsId, u64> {
        let (mut wave, mut slots) = (Wave::new(Duration::ZERO, Time(0)), BTreeMap::new());
        (0..256).for_each(|number| wave.join((Session(0), 256), ns(number), Prefix::nth(number, 8)));
        while !wave.parts.is_empty() {
            let mut due = Vec::new();
            wave.serve(lasting_rate, wave.next_at + late, &mut due);
            slots.extend(due.into_iter().map(|ns| (ns, wave.slot)));
        }
        slots
    }

    #[test]
    fn a_wave_lasts_while_its_gateway_is_late_but_never_past_the_longest_period() {
        let last = |late_ms, lasting_rate| {
            let slots = slots(Duration::from_millis(late_ms), lasting_rate);
            assert_eq!(slots.len(), 256);
            slots.into_values().max().unwrap()
        };
        assert!(last(0, 0) <= 20);
        for late_ms in [1, 3, 50] {
            assert!(
                (1 << (SLOT_BITS - 1)..=(1 << SLOT_BITS) + late_ms).contains(&last(late_ms, 0)),
                "{late_ms}"
            );
        }
        assert!(last(3, 2000) <= 20);
    }

    #[test]
    fn only_a_rate_that_each_of_the_last_seconds_had_has_lasted() {
        let mut lately = Lately::default();
        let rates = Vec::from_iter((0..8).map(|second| {
            lately.age(Duration::from_secs(second.into()));
            let count = if second == 5 { 10 } else { 100 };
            (0..count).for_each(|number| assert_eq!(lately.note(Session(0), ns(1000 * second + number)), 0));
            lately.woken.lasting_rate()
        }));
        assert_eq!(rates, [0, 0, 0, 100, 100, 100, 10, 10]);
        assert_eq!(lately.note(Session(0), ns(6000)), 1);
        lately.age(Duration::from_secs(60));
        assert_eq!((lately.note(Session(0), ns(6000)), lately.woken.lasting_rate()), (0, 0));
    }
}
