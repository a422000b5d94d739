//! How long work waits at each stage of its way through one node, by that node's own clock.
//!
//! A wait costs a few additions, so the trace is always on. Nothing is decided by it.

use std::time::Duration;

/// The first bucket's bound. Each further one is twice the last, up to 8.4 s, and one more takes the rest.
const LEAST_US: u64 = 64;
const BUCKETS: usize = 19;

macro_rules! stages {
    ($(#[doc = $doc:literal] $stage:ident = $name:literal,)+) => {
        /// A name's first word is the role that has the stage.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Stage {
            $(#[doc = $doc] $stage,)+
        }

        impl Stage {
            /// In the order of a write's way, a page's way, and then the threads' own.
            pub const ALL: &[Self] = &[$(Self::$stage,)+];

            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$stage => $name,)+
                }
            }
        }
    };
}

stages! {
    /// From a write's coming until it leaves for its member: its check, and the wait for credit.
    GatewayHeld = "gateway_held",
    /// From then until its answer comes.
    GatewayAsked = "gateway_asked",
    /// From a request's coming to a follower until the leader says that a batch has it.
    MemberForward = "member_forward",
    /// From a request's coming to the leader until its signature is checked.
    LeaderCheck = "leader_check",
    /// From its coming until the members' clocks have been read for it, if it waits apart for them.
    LeaderClocks = "leader_clocks",
    /// From a write's coming until it is in a batch, which includes the last two.
    LeaderQueue = "leader_queue",
    /// From a batch's making until its certificate.
    LeaderFlight = "leader_flight",
    /// From a batch's coming until it is checked.
    MemberCheck = "member_check",
    /// From then until it is signed, which waits for the rest of its flush.
    MemberFlush = "member_flush",
    /// From a batch's check until its certificate, if somebody here waits for it.
    MemberCertify = "member_certify",
    /// The wait of a page or a range for room on the node's link.
    MemberPage = "member_page",
    /// From an entry's stamp until a live page brings it from a member. The stamp is by another node's clock.
    PageDirect = "page_direct",
    /// The same, from a relay.
    PageRelayed = "page_relayed",
    /// The same, if the gateway had missed it and its member has sent it again.
    PageResent = "page_resent",
    /// The same, until it goes to the readers' connections, by any of those ways.
    PageHanded = "page_handed",
    /// The same, until a fill's answer brings it from a member.
    PageFilled = "page_filled",
    /// From the last page of a stream until a new grant shows that it has missed entries.
    GapGrant = "gap_grant",
    /// The same, until a pulse shows it.
    GapPulse = "gap_pulse",
    /// The same, until a later page shows it.
    GapPage = "gap_page",
    /// The same, until its readers are left to ask for the entries themselves.
    GapLeft = "gap_left",
    /// The wait of a client's oldest reply, when live pages had to be dropped from its queue.
    GapClient = "gap_client",
    /// From the coming of a fill or a range until its answer.
    GatewayRange = "gateway_range",
    /// A rest of the socket thread, for which requests lie unread.
    NodeUnread = "node_unread",
    /// From the first input that waits for the core until its turn.
    NodeInbox = "node_inbox",
    /// From a deadline until the socket thread sees that it has come.
    NodeLate = "node_late",
    /// From a message's turn until it is written to another node's socket.
    NodeLink = "node_link",
    /// From a reply's turn until its client's connection takes it.
    NodeReply = "node_reply",
}

/// A histogram.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waits {
    /// By [`Waits::bound`]. They are not cumulative.
    pub counts: [u64; BUCKETS],
    pub sum: Duration,
}

impl Waits {
    /// The longest wait in a bucket. None for the last.
    pub fn bound(bucket: usize) -> Option<Duration> {
        (bucket < BUCKETS - 1).then(|| Duration::from_micros(LEAST_US << bucket))
    }

    pub fn note(&mut self, wait: Duration) {
        let steps = (wait.as_micros() as u64).saturating_sub(1) / LEAST_US;
        self.counts[((u64::BITS - steps.leading_zeros()) as usize).min(BUCKETS - 1)] += 1;
        self.sum = self.sum.saturating_add(wait);
    }

    pub fn add(&mut self, other: &Self) {
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count += more);
        self.sum = self.sum.saturating_add(other.sum);
    }

    /// What has been noted since an earlier reading of the same histogram.
    pub fn since(&self, earlier: &Self) -> Self {
        let counts = std::array::from_fn(|at| self.counts[at].saturating_sub(earlier.counts[at]));
        Self { counts, sum: self.sum.saturating_sub(earlier.sum) }
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// It is exact.
    pub fn mean(&self) -> Duration {
        self.sum.div_f64(self.count().max(1) as f64)
    }

    /// The wait that this share of all do not pass, taking each bucket's to be spread evenly, as Prometheus does.
    pub fn quantile(&self, share: f64) -> Duration {
        let (mut rank, mut low) = (share * self.count() as f64, Duration::ZERO);
        for (bucket, count) in self.counts.iter().map(|count| *count as f64).enumerate() {
            let high = Self::bound(bucket).unwrap_or(low);
            if rank <= count {
                return low + (high - low).mul_f64(rank / count.max(1.0));
            }
            (rank, low) = (rank - count, high);
        }
        low
    }
}

/// Each stage's waits.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trace([Waits; Stage::ALL.len()]);

impl Trace {
    pub fn note(&mut self, stage: Stage, wait: Duration) {
        self.of(stage).note(wait);
    }

    /// Notes a stage that ends now.
    pub fn ended(&mut self, stage: Stage, began: Duration, now: Duration) {
        self.note(stage, now.saturating_sub(began));
    }

    pub fn of(&mut self, stage: Stage) -> &mut Waits {
        &mut self.0[stage as usize]
    }

    pub fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(waits, more)| waits.add(more));
    }

    /// See [`Waits::since`].
    pub fn since(&self, earlier: &Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at].since(&earlier.0[at])))
    }

    /// The stages that have any waits.
    pub fn stages(&self) -> impl Iterator<Item = (Stage, &Waits)> {
        Stage::ALL.iter().copied().zip(&self.0).filter(|(_, waits)| waits.count() > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_falls_in_the_first_bucket_whose_bound_it_does_not_pass() {
        for us in [0, 1, 64, 65, 128, 129, 1000, 8_388_608, 8_388_609, u64::MAX] {
            let (mut waits, wait) = (Waits::default(), Duration::from_micros(us));
            waits.note(wait);
            let first = (0..).find(|bucket| Waits::bound(*bucket).is_none_or(|bound| wait <= bound));
            assert_eq!(waits.counts.iter().position(|count| *count == 1), first, "{us} µs");
        }
    }

    #[test]
    fn two_readings_tell_the_waits_between_them() {
        let (mut waits, ms) = (Waits::default(), Duration::from_millis);
        waits.note(ms(5000));
        let earlier = waits;
        (0..100).for_each(|nth| waits.note(ms(if nth < 95 { 3 } else { 103 })));
        let between = waits.since(&earlier);
        assert_eq!((between.count(), between.mean()), (100, ms(8)));
        assert!((ms(2)..ms(5)).contains(&between.quantile(0.5)));
        assert!((ms(65)..ms(132)).contains(&between.quantile(0.99)));
        assert_eq!(Waits::default().quantile(0.99), Duration::ZERO);
    }
}
