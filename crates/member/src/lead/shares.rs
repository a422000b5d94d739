//! Splits an overloaded namespace's part of the pool of credit among its gateways.
//!
//! With the same credit for all, the heaviest and the farthest gateways would bear the whole deficit. So half of the
//! part is split evenly, which keeps a flood from the gateways that send little, and the rest goes by backlog.
//! Other namespaces keep the ordinary credit. The leader does none of this work unless a gateway claims.

use foldhash::HashMap;
use keelway_format::{NsId, PublicKey};
use keelway_marks::rule;
use keelway_peer::{CLAIM_EVERY, Claim, LEAST_PART_DIVISOR, SHARED_NAMESPACES, Share};
use std::collections::BTreeMap;
use std::time::Duration;

/// A gateway that has claimed nothing for this long holds nothing back.
const CLAIM_LASTS: Duration = Duration::from_millis(500);
/// The part over this is split evenly.
const EVEN_DIVISOR: u64 = 2;
/// A gateway is counted for at most so many times what it has lately used, so a false claim takes nothing from others.
const MOST_GROWTH: u64 = 4;

#[derive(Default)]
pub(crate) struct Shares {
    claims: BTreeMap<PublicKey, (Duration, Vec<Claim>)>,
    /// The bytes that batches have taken in `span`. Both are halved at each review.
    taken: HashMap<(NsId, PublicKey), u64>,
    span: Duration,
    reviewed_at: Duration,
    /// The pool that is being split, and when it may next double.
    pool: Option<(usize, Duration)>,
    /// How long a write's answer takes on average, if those of gateways that make no claim take no time.
    pub trip: Duration,
}

/// What a gateway asks for, and the most that it could use soon.
struct Demand {
    claim: Claim,
    most_bytes: u64,
}

impl Shares {
    pub fn hear(&mut self, gateway: PublicKey, claims: Vec<Claim>, now: Duration) {
        if self.claims.is_empty() {
            *self = Self { reviewed_at: now, ..Self::default() };
        }
        self.claims.insert(gateway, (now, claims));
    }

    /// A batch takes a write.
    pub fn took(&mut self, ns: NsId, gateway: PublicKey, bytes: usize) {
        if !self.claims.is_empty() {
            *self.taken.entry((ns, gateway)).or_default() += bytes as u64;
        }
    }

    /// The shares of a pool of so many bytes, if they are due. `credit` is what other namespaces have,
    /// and a batch now takes `flight`.
    pub fn review(
        &mut self,
        (pool_bytes, credit): (usize, usize),
        flight: Duration,
        now: Duration,
    ) -> Option<Vec<Share>> {
        if self.claims.is_empty() || now < self.reviewed_at + CLAIM_EVERY {
            return None;
        }
        self.span += now - std::mem::replace(&mut self.reviewed_at, now);
        // The pool grows with what batches take, so a backlog would flood a link before any of it had been answered.
        let (known, grows_at) = *self.pool.get_or_insert((pool_bytes, now + flight));
        let (most, grows_at) = if now < grows_at { (known, grows_at) } else { (2 * known, now + flight) };
        let pool_bytes = pool_bytes.min(most);
        let credit = credit.min(pool_bytes);
        self.pool = Some((pool_bytes, grows_at));
        self.claims.retain(|_, (at, _)| now < *at + CLAIM_LASTS);
        let claims = self.claims.values().flat_map(|(_, claims)| claims);
        let (mut claimed, mut all) = (BTreeMap::from_iter(claims.map(|claim| (claim.ns, 0))), 1);
        let mut byte_us = 0;
        for ((ns, gateway), bytes) in &self.taken {
            let claim = self.claims.get(gateway).and_then(|(_, claims)| claims.first());
            byte_us += bytes * claim.map_or(0, |claim| u64::from(claim.trip_us()));
            claimed.get_mut(ns).into_iter().for_each(|sum| *sum += bytes);
            all += bytes;
        }
        if rule("core.pools_know_the_gateways_trips") {
            self.trip = Duration::from_micros(byte_us / all);
        }
        let mut busiest = Vec::from_iter(claimed.into_iter().map(|(ns, bytes)| (bytes, ns)));
        busiest.retain(|(bytes, _)| *bytes * LEAST_PART_DIVISOR as u64 >= all);
        busiest.sort_unstable_by(|one, other| other.cmp(one));
        busiest.truncate(SHARED_NAMESPACES);
        // A part that only followed the traffic could dwindle beside a neighbour's backlog.
        let least_part = pool_bytes as u64 / (busiest.len() as u64 + 1);
        let share = |(bytes, ns): (u64, NsId)| {
            let part = (pool_bytes as u128 * u128::from(bytes) / u128::from(all)) as u64;
            split(ns, part.max(least_part), credit as u64, &self.demands(ns))
        };
        let shares = busiest.into_iter().filter_map(share).collect();
        self.span /= 2;
        self.taken.retain(|_, bytes| {
            *bytes /= 2;
            *bytes > 0
        });
        if self.claims.is_empty() {
            *self = Self::default();
        }
        Some(shares)
    }

    /// A gateway that makes no claim has open what it uses, and is taken to be as far away as the middle one that does.
    fn demands(&self, ns: NsId) -> Vec<Demand> {
        let of_ns =
            |(_, claims): &(Duration, Vec<Claim>)| claims.iter().find(|claim| claim.ns == ns).copied();
        let mut trips = Vec::from_iter(self.claims.values().filter_map(of_ns).map(|claim| claim.trip_us()));
        trips.sort_unstable();
        let demand = |((_, gateway), taken): (&(NsId, PublicKey), &u64)| {
            let claim = self.claims.get(gateway).and_then(of_ns);
            let trip_us = claim.map_or(trips[trips.len() / 2], |claim| claim.trip_us());
            let used = taken * u64::from(trip_us) / self.span.as_micros() as u64 + 1;
            let claim = claim.unwrap_or(Claim { ns, open_bytes: narrow(used), trip_us });
            Demand { claim, most_bytes: u64::from(claim.open_bytes).min(MOST_GROWTH * used) }
        };
        self.taken.iter().filter(|((other, _), _)| *other == ns).map(demand).collect()
    }
}

fn narrow(number: u64) -> u32 {
    u32::try_from(number).unwrap_or(u32::MAX)
}

/// The least number that is `enough`, to which all greater ones must be too.
fn least(enough: impl Fn(u32) -> bool) -> u32 {
    let (mut low, mut high) = (0, u32::MAX);
    while low < high {
        let middle = low.midpoint(high);
        (low, high) = if enough(middle) { (low, middle) } else { (middle + 1, high) };
    }
    low
}

/// The share with the shortest wait that keeps the gateways within `part` together. None if all that is open fits.
fn split(ns: NsId, part: u64, credit: u64, demands: &[Demand]) -> Option<Share> {
    if demands.iter().map(|one| u64::from(one.claim.open_bytes)).sum::<u64>() <= part {
        return None;
    }
    let windows =
        |share: Share| demands.iter().map(move |one| one.most_bytes.min(share.window(&one.claim) as u64));
    let even = |bytes| Share { ns, wait_us: u32::MAX, least_bytes: bytes, most_bytes: bytes };
    let even_part = part / EVEN_DIVISOR;
    let least_bytes =
        least(|bytes| u64::from(bytes) >= even_part || windows(even(bytes)).sum::<u64>() >= even_part);
    let waiting = |wait_us| Share { ns, wait_us, least_bytes, most_bytes: u32::MAX };
    let share = waiting(least(|wait_us| windows(waiting(wait_us)).sum::<u64>() <= part));
    let largest = windows(share).max().unwrap_or(0);
    Some(Share { most_bytes: narrow(credit.max(largest + largest / 2)), ..share })
}
