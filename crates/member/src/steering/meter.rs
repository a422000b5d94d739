//! Measures load, at the cost of a few additions for each batch and none for each write.

use super::is_shared;
use crate::Repair;
use crate::host::Host;
use crate::link::strain::Flights;
use crate::messages::batch::Section;
use crate::replica::Replica;
use keelway_format::{DiskId, Member, NsId, Placement, Prefix, PublicKey};
use keelway_raft::Index;
use keelway_roster::Site;
use rand::RngExt;
use std::time::Duration;

/// How many batches' gateways say where a committee's writers are.
const GATEWAY_SAMPLES: usize = 16;
/// Fewer flushes than this in a period say nothing about a disk, unless they took up half of it.
const MIN_FLUSHES: u32 = 8;

/// Finds the namespaces that have a large share of the writes (Misra and Gries). A count is never too
/// high, and is too low by a fifth of all writes at most.
#[derive(Default)]
struct Tally([(NsId, u64); 4]);

impl Tally {
    fn add(&mut self, ns: NsId, count: u64) {
        if let Some((_, counted)) = self.0.iter_mut().find(|(counted, _)| *counted == ns) {
            *counted += count;
            return;
        }
        let spent = self.0.iter().map(|(_, counted)| *counted).fold(count, u64::min);
        self.0.iter_mut().for_each(|(_, counted)| *counted -= spent);
        if let Some(free) = self.0.iter_mut().find(|(_, counted)| *counted == 0) {
            *free = (ns, count - spent);
        }
    }

    fn top(&self) -> (NsId, u64) {
        self.0.into_iter().max_by_key(|(_, count)| *count).unwrap_or_default()
    }
}

/// The whole node's load. Totals are for the period that is running, rates for the one before.
#[derive(Default)]
pub struct Meter {
    began: Duration,
    applied_before: u64,
    pub(crate) applied_per_s: u32,
    /// The quickest flush of the last period that had several, which a pause or a burst does not raise.
    /// Any flush can lower it.
    pub(crate) flush: Duration,
    quickest_flush: Option<Duration>,
    flushes: u32,
    /// Whether requests are queueing for their signature checks.
    pub intake_is_behind: bool,
    /// Numbered here.
    writes: u64,
    tally: Tally,
    /// The last period's winner, whose writes are counted exactly.
    hot: NsId,
    hot_writes: u64,
    /// The batches that other namespaces waited for, and the late ones among them.
    waits: u32,
    late_waits: u32,
    /// For how long `hot` has been most of the load, while most of the others' waits were late.
    crowded_for: Duration,
}

impl Meter {
    pub fn flushed(&mut self, took: Duration) {
        self.flushes += 1;
        self.quickest_flush = Some(self.quickest_flush.map_or(took, |quickest| quickest.min(took)));
    }

    /// Ends the period, if it has lasted long enough.
    pub fn roll(&mut self, now: Duration, applied: u64, repair: &Repair) {
        let span = now.saturating_sub(self.began);
        if span < repair.review_every {
            return;
        }
        let is_hot =
            2 * self.hot_writes > self.writes && per_s(self.hot_writes, span) >= repair.busy_writes_per_s;
        let crowded = is_hot && 2 * self.late_waits > self.waits && self.tally.top().0 == self.hot;
        let is_telling =
            |quickest: &Duration| self.flushes >= MIN_FLUSHES || 2 * self.flushes * *quickest >= span;
        *self = Self {
            began: now,
            applied_before: applied,
            applied_per_s: per_s(applied - self.applied_before, span),
            flush: match self.quickest_flush {
                Some(quickest) if is_telling(&quickest) => quickest,
                quickest => self.flush.min(quickest.unwrap_or(self.flush)),
            },
            hot: self.tally.top().0,
            crowded_for: if crowded { self.crowded_for + span } else { Duration::ZERO },
            ..Self::default()
        };
    }

    /// The namespace that has been delaying the others for `lasting`.
    pub fn crowder(&self, lasting: Duration) -> Option<NsId> {
        (!self.crowded_for.is_zero() && self.crowded_for >= lasting).then_some(self.hot)
    }

    /// Something has been done about it, so the evidence starts afresh.
    pub fn relieved(&mut self) {
        self.crowded_for = Duration::ZERO;
    }
}

fn per_s(count: u64, span: Duration) -> u32 {
    u32::try_from(u128::from(count) * 1_000_000 / span.as_micros().max(1)).unwrap_or(u32::MAX)
}

/// What a leader knows of its own committee's load.
#[derive(Default)]
pub struct Care {
    pub leads_since: Duration,
    /// What the namespace asks for, if the committee is one namespace's own and the leader has seen its policy.
    pub placement: Option<Placement>,
    began: Duration,
    tally: Tally,
    last_writes_per_s: u32,
    /// The quickest that a batch has been certified, which is the price of distance and disks.
    pub(crate) quickest: Option<Duration>,
    gateways: Vec<PublicKey>,
    batches: usize,
    /// The site that most writers have come through, and since when.
    pub writers: Option<(String, Duration)>,
    /// Since when this leader's disk has been much slower than a follower's.
    pub slow_since: Option<Duration>,
    /// The most leads that the members have lately had between them, and when.
    pub most_leads: (u64, Duration),
    /// A committed index that this leader has yet to flush, and since when.
    pub(crate) outpaced: Option<(Index, Duration)>,
    pub(crate) slowest_flight: Flights,
    pub(super) health: super::health::Health,
    /// The batches certified in this period and the last. Enough of them make every member's flush time fresh.
    certified: [u32; 2],
    /// Drawn anew each period, so that leaders which see the same unevenness do not all act on it.
    pub reluctance: u8,
    /// Since when it has had a reason to hand over that cannot wait for a review.
    pub(crate) unfit_since: Option<Duration>,
    /// For each nearly full voter that lacks committed entries, how far it has stored, and since when.
    pub stuck: Vec<(Member, Index, Duration)>,
    /// The disks that have had no room for this committee, and until when that counts against them.
    pub outgrown: std::collections::BTreeMap<PublicKey, (DiskId, Duration)>,
    /// When it last turned to each of those all the same.
    pub retried: std::collections::BTreeMap<PublicKey, Duration>,
    /// When it began to ask the members that seem absent, and that a shrinking committee would let go.
    pub absent_asked_at: Option<Duration>,
    /// Whether it has said that the committee cannot be mended without consent.
    pub has_asked_for_consent: bool,
    /// Why it is handing over.
    pub leaving: Option<&'static str>,
}

impl Care {
    pub fn new(now: Duration) -> Self {
        Self { leads_since: now, began: now, ..Self::default() }
    }

    /// A batch is certified `took` after it was made. `gateway` brought one of its writes.
    pub(crate) fn certified(
        &mut self,
        sections: &[Section],
        took: Duration,
        gateway: Option<PublicKey>,
        host: &mut Host,
    ) {
        self.slowest_flight.note(took, host.now.elapsed);
        self.certified[0] = self.certified[0].saturating_add(1);
        let meter = &mut host.steering.meter;
        let mut others_waited = false;
        for Section { ns, accepted, .. } in sections {
            let count = u64::from(accepted.count);
            self.tally.add(*ns, count);
            meter.writes += count;
            meter.hot_writes += if *ns == meter.hot { count } else { 0 };
            others_waited |= *ns != meter.hot;
            meter.tally.add(*ns, count);
        }
        let quickest = *self.quickest.insert(self.quickest.map_or(took, |quickest| quickest.min(took)));
        let is_late = took > quickest + host.tuning.repair.crowding_delay || meter.intake_is_behind;
        meter.waits += u32::from(others_waited);
        meter.late_waits += u32::from(others_waited && is_late);
        let bytes = sections.iter().map(|section| u64::from(section.accepted.len)).sum();
        self.health.certified(bytes, took, quickest, host);
        if let Some(gateway) = gateway {
            match self.gateways.len() {
                GATEWAY_SAMPLES => self.gateways[self.batches % GATEWAY_SAMPLES] = gateway,
                _ => self.gateways.push(gateway),
            }
            self.batches += 1;
        }
    }

    /// Notes the policy of a namespace that is awake, if the committee is its own.
    pub(crate) fn saw(&mut self, committee: Prefix, placement: &Placement) {
        if !is_shared(committee) && self.placement.as_ref() != Some(placement) {
            self.placement = Some(placement.clone());
        }
    }

    /// Brings `placement` up to date. If it is not known and the namespace sleeps, that is woken.
    pub(crate) fn look_up_placement(&mut self, replica: &Replica, host: &mut Host) {
        let (committee, ns) = (replica.committee, *replica.committee.ids().start());
        if is_shared(committee) {
            return;
        }
        if self.placement.is_none() {
            host.spaces.want(ns, committee, replica.clock.tip, host.now.elapsed, &mut host.storage);
        }
        if let Some(tip) = host.spaces.tip(ns) {
            self.saw(committee, tip.log.policy().map_or(&Placement::default(), |policy| policy.placement()));
        }
    }

    /// Ends the period, if it has lasted long enough.
    pub fn roll(&mut self, replica: &Replica, host: &mut Host) {
        self.look_up_placement(replica, host);
        let now = host.now.elapsed;
        let span = now.saturating_sub(self.began);
        if span < host.tuning.repair.review_every {
            return;
        }
        (self.last_writes_per_s, self.began) = (per_s(std::mem::take(&mut self.tally).top().1, span), now);
        self.certified = [0, self.certified[0]];
        self.reluctance = host.random.random();
        let gateways = std::mem::take(&mut self.gateways);
        let sites =
            || gateways.iter().filter_map(|gateway| host.nodes.get(gateway)).map(|node| Site(&node.site));
        let most =
            sites().find(|site| 4 * sites().filter(|other| other == site).count() > 3 * GATEWAY_SAMPLES);
        if self.writers.as_ref().map(|(site, _)| Site(site)) != most {
            self.writers = most.map(|site| (site.0.into(), now));
        }
    }

    /// Whether the members have all been flushing, so that their disks can be compared.
    pub fn keeps_disks_busy(&self) -> bool {
        self.certified[1] >= MIN_FLUSHES
    }

    /// Of its busiest namespace.
    pub fn writes_per_s(&self, repair: &Repair) -> u32 {
        self.last_writes_per_s.max(per_s(self.tally.top().1, repair.review_every))
    }
}
