//! The bytes that have been sent for readers, and that their gateways have not acknowledged.
//!
//! A sounding follows every few KiB, to the gateway that was sent the last of them and on the same connection. It stands
//! for all the bytes since the one before, so many gateways with a small page each cost few soundings.

use super::Sounding;
use super::waiting::Parcel;
use super::window::{LEAST_BYTES, Trip, Window};
use keelway_format::PublicKey;
use keelway_marks::rule;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const SOUNDINGS_PER_WINDOW: usize = 32;
/// The most that one gateway may owe. A link's own queue holds that much.
const GATEWAY_BYTES: usize = 8 << 20;
/// After three round trips, within these bounds, a gateway's bytes stop counting against the others.
const LAPSES_AFTER: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));
/// After this they count as acknowledged, so readers are slowed and never stopped.
const LOST_AFTER: Duration = Duration::from_secs(20);

struct Sent {
    sounding: Sounding,
    at: Duration,
    bytes: usize,
    /// See [`Trip::out_bytes`].
    out_bytes: usize,
}

/// What one gateway owes.
#[derive(Default)]
struct Debt {
    sent: VecDeque<Sent>,
    bytes: usize,
    /// Whether it is left out of the total. It then gets only its even share of the window.
    has_lapsed: bool,
}

#[derive(Default)]
pub(super) struct Unacked {
    pub window: Window,
    debts: BTreeMap<PublicKey, Debt>,
    /// All but the debts that have lapsed.
    bytes: usize,
    /// The part of those that no sounding follows yet.
    unsounded_bytes: usize,
    /// How often debts have lapsed since the last answer. The slow part may be this node's own link.
    lapses: u32,
    /// See [`Window::rest_after`].
    rests_until: Option<Duration>,
}

impl Unacked {
    /// A gateway always has its even share, so those that are slow or silent cannot take the whole window.
    pub fn has_room(&self, parcel: &Parcel) -> bool {
        let debt = self.debts.get(&parcel.to);
        let (owed, has_lapsed) = debt.map_or((0, false), |debt| (debt.bytes, debt.has_lapsed));
        let share = self.window.bytes() / (self.debts.len() + 1);
        let is_within_share = owed + parcel.bytes <= share && self.bytes < 2 * self.window.bytes();
        (self.rests_until.is_none()
            && owed < GATEWAY_BYTES
            && (is_within_share || (self.bytes < self.window.bytes() && !has_lapsed)))
            || !rule("core.strained_leaders_shed_readers")
    }

    /// Counts a parcel that goes now. Returns the sounding that must follow it, if any.
    pub fn send(&mut self, parcel: &Parcel, now: Duration) -> Option<Sounding> {
        (self.bytes, self.unsounded_bytes) = (self.bytes + parcel.bytes, self.unsounded_bytes + parcel.bytes);
        if self.unsounded_bytes
            < (self.window.bytes().min(GATEWAY_BYTES) / SOUNDINGS_PER_WINDOW).max(LEAST_BYTES / 2)
        {
            return None;
        }
        let (bytes, out_bytes) = (std::mem::take(&mut self.unsounded_bytes), self.bytes);
        let sounding = Sounding::new(now, parcel.message.is_bulk());
        let debt = self.debts.entry(parcel.to).or_default();
        debt.sent.push_back(Sent { sounding, at: now, bytes, out_bytes });
        debt.bytes += bytes;
        self.bytes -= if debt.has_lapsed { bytes } else { 0 };
        self.window.used(self.debts.len());
        Some(sounding)
    }

    /// Returns whether the answer ends a round of the window's.
    pub fn acknowledged(&mut self, from: PublicKey, sounding: Sounding, now: Duration) -> bool {
        let Some(debt) = self.debts.get_mut(&from) else { return false };
        let Some(place) = debt.sent.iter().position(|sent| sent.sounding == sounding) else { return false };
        let Sent { at, out_bytes, .. } = debt.sent[place];
        // A connection keeps its order, so the answer to any earlier sounding on it is lost.
        let bytes = self.settle(from, |other, sent| {
            other <= place && sent.sounding.follows_range == sounding.follows_range
        });
        self.lapses = 0;
        self.window.carried(bytes, now);
        let rest = self.window.rest_after(bytes, now - at, now);
        self.rests_until = self.rests_until.max((!rest.is_zero()).then_some(now + rest));
        self.window.acknowledged(from, Trip { took: now - at, out_bytes, bytes }, self.debts.len(), now)
    }

    pub fn rests_until(&self) -> Option<Duration> {
        self.rests_until
    }

    /// Returns whether the readers' rest has just ended.
    pub fn end_rest(&mut self, now: Duration) -> bool {
        self.rests_until.take_if(|until| *until <= now).is_some()
    }

    pub fn lapse(&mut self, now: Duration) {
        let patience =
            (3 * self.window.last).max(LAPSES_AFTER.0 * (1 << self.lapses.min(4))).min(LAPSES_AFTER.1);
        let overdue = self.debts.iter().filter(|(_, debt)| debt.sent[0].at + LOST_AFTER <= now);
        for gateway in Vec::from_iter(overdue.map(|(gateway, _)| *gateway)) {
            self.settle(gateway, |_, sent| sent.at + LOST_AFTER <= now);
        }
        let before = self.bytes;
        for debt in
            self.debts.values_mut().filter(|debt| !debt.has_lapsed && debt.sent[0].at + patience <= now)
        {
            (debt.has_lapsed, self.bytes) = (true, self.bytes - debt.bytes);
        }
        self.lapses += u32::from(self.bytes < before);
    }

    pub fn forget(&mut self, gateway: PublicKey) {
        self.settle(gateway, |_, _| true);
    }

    /// Returns the bytes that are settled.
    fn settle(&mut self, gateway: PublicKey, is_settled: impl Fn(usize, &Sent) -> bool) -> usize {
        let Some(debt) = self.debts.get_mut(&gateway) else { return 0 };
        let (mut places, mut bytes) = (0.., 0);
        debt.sent.retain(|sent| {
            let goes = places.next().is_some_and(|place| is_settled(place, sent));
            bytes += if goes { sent.bytes } else { 0 };
            !goes
        });
        debt.bytes -= bytes;
        self.bytes -= if debt.has_lapsed { 0 } else { bytes };
        if debt.sent.is_empty() {
            self.debts.remove(&gateway);
        }
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PeerMessage;
    use crate::messages::peer::Message;

    fn page_for(gateway: u8) -> Parcel {
        Parcel {
            to: PublicKey([gateway; 32]),
            message: PeerMessage(Message::Ping),
            bytes: 1 << 20,
            since: Duration::ZERO,
        }
    }

    /// The share of a link of 80 MB/s that five gateways get who always want more. All round trips take longer by a
    /// delay that wanders up to `jitter_ms`, and changes every `steady_ms`.
    fn share_of_a_jittery_link(base_ms: u64, jitter_ms: u64, steady_ms: u64, seed: u64) -> f64 {
        use rand::{RngExt, SeedableRng};
        const BYTES_PER_US: u64 = 80;
        let (mut unacked, mut dice) = (Unacked::default(), rand::rngs::ChaCha8Rng::seed_from_u64(seed));
        let (mut link, mut gateways) = (VecDeque::<(Duration, _, _)>::new(), (0..5).cycle());
        let (mut free_at, mut delay, mut sent, ms) = (Duration::ZERO, 0, 0, Duration::from_millis);
        for now_ms in 0..10_000 {
            let now = ms(now_ms);
            if now_ms % steady_ms == 0 {
                delay = base_ms + dice.random_range(0..=jitter_ms);
            }
            while let Some((_, from, sounding)) = link.pop_front_if(|(at, ..)| *at <= now) {
                unacked.acknowledged(from, sounding, now);
            }
            unacked.end_rest(now);
            if now_ms % 100 == 0 {
                unacked.lapse(now);
            }
            let page = |gateway| Parcel { bytes: 64 << 10, ..page_for(gateway) };
            while let Some(page) = gateways.by_ref().take(5).map(page).find(|page| unacked.has_room(page)) {
                free_at = free_at.max(now) + Duration::from_micros(page.bytes as u64 / BYTES_PER_US);
                // Soundings are told apart by their times.
                let sounding = unacked.send(&page, now + Duration::from_micros(sent % 1000));
                link.extend(sounding.map(|sounding| (free_at + ms(delay), page.to, sounding)));
                sent += 1;
            }
        }
        (sent << 16) as f64 / (BYTES_PER_US * 10_000_000) as f64
    }

    #[test]
    fn stalls_do_not_keep_readers_from_filling_a_wide_link() {
        for case @ (base, jitter, steady) in
            [(2, 100, 50), (2, 250, 100), (2, 250, 400), (30, 100, 50), (80, 60, 200)]
        {
            let share =
                (0..8).map(|seed| share_of_a_jittery_link(base, jitter, steady, seed)).sum::<f64>() / 8.0;
            assert!(share > 0.8, "{case:?}: {share}");
        }
    }

    #[test]
    fn pages_that_take_seconds_on_a_thin_link_soon_go_one_at_a_time() {
        let (mut unacked, takes) = (Unacked::default(), Duration::from_secs(2));
        let (mut link, mut free_at, mut gateways) =
            (VecDeque::<(Duration, _, _)>::new(), Duration::ZERO, (0..12).cycle());
        for now in (0..1_200).map(|tenths| Duration::from_millis(100 * tenths)) {
            while let Some((_, from, sounding)) = link.pop_front_if(|(at, ..)| *at <= now) {
                unacked.acknowledged(from, sounding, now);
            }
            unacked.end_rest(now);
            unacked.lapse(now);
            while let Some(page) =
                gateways.by_ref().take(12).map(page_for).find(|page| unacked.has_room(page))
            {
                free_at = free_at.max(now) + takes;
                link.push_back((free_at, page.to, unacked.send(&page, now).unwrap()));
            }
            assert!(link.len() <= 2 && now <= free_at + Duration::from_secs(1), "{now:?}");
        }
    }

    #[test]
    fn a_gateways_pages_count_again_though_one_sounding_never_came_back() {
        let (mut unacked, s) = (Unacked::default(), Duration::from_secs);
        unacked.send(&page_for(1), s(0));
        unacked.lapse(s(5));
        assert!(!unacked.has_room(&page_for(1)) && unacked.has_room(&page_for(2)));
        let next = unacked.send(&page_for(1), s(5)).unwrap();
        unacked.acknowledged(page_for(1).to, next, s(6));
        assert!(unacked.has_room(&page_for(1)));
        unacked.send(&page_for(1), s(6));
        assert!(!unacked.has_room(&page_for(2)));
    }
}
