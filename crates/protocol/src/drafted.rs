//! A draft on its way to being signed: which ID and deadline it gets, and whether it may get others.

use crate::api::{Draft, NO_ENTRY};
use crate::link::Link;
use keelway_format::{Action, AtomicBatch, Body, Era, Order, Predecessor, Refusal, Time, WriteId};
use std::time::Duration;

/// How often a draft is signed again for a wrong clock.
const RESIGNINGS: u8 = 3;

pub(crate) struct Drafted {
    pub draft: Draft,
    /// By [`Link::lived`].
    called_at: Duration,
    /// Whether it must not land, and goes out only to learn whether its ID was saved before.
    pub only_asks: bool,
    /// The era that it is signed for. None while a takeover waits to hear the present one. No later signing changes it.
    pub era: Option<Era>,
    /// Whether a writer made it of several writes. The next one then waits for its very signing, by this nonce.
    pub is_gathered: bool,
    signing: Option<u64>,
    /// The ID that it was last given, and up to what age the client expects that to be good.
    given: Option<(WriteId, Duration)>,
    resignings: u8,
}

impl Drafted {
    pub fn new(draft: Draft, called_at: Duration) -> Self {
        let era = match (draft.action.needs_era(draft.expect_seq), draft.action.last_named(draft.expect_seq))
        {
            _ if draft.since > Some(0) => Some(draft.era.unwrap_or(0)),
            (false, _) => Some(0),
            // A takeover is for the present era, which its signers may have no right to read.
            (true, 0) => draft.era,
            (true, _) => Some(draft.era.unwrap_or(0)),
        };
        Self {
            draft,
            called_at,
            only_asks: false,
            era,
            is_gathered: false,
            signing: None,
            given: None,
            resignings: 0,
        }
    }

    /// Another action of the same call.
    pub fn with(&self, action: Action) -> Self {
        Self::new(Draft::shared(self.draft.ns, self.draft.key.clone(), action), self.called_at)
    }

    pub fn as_predecessor(&self) -> Option<Predecessor> {
        self.given.map(|(id, _)| Predecessor { id, signing: self.signing })
    }

    /// What to sign now. The lifetime runs from the call, however long the draft has waited since. If it is
    /// over, the write still goes out, because only the committee knows whether its ID was saved before.
    pub fn body(&mut self, link: &mut Link, after: Option<Predecessor>) -> Result<Body, Refusal> {
        let Draft { ns, ref action, ref id, expect_seq, lifetime, .. } = self.draft;
        if action.changes().iter().any(keelway_format::Change::keeps_nothing) {
            return Err(Refusal::Malformed);
        }
        let now = link.clock.for_deadline(link.now, ns);
        self.only_asks = matches!(action, Action::Change(change) if change.closes_long_before(now));
        if self.only_asks && id.is_none() {
            return Err(Refusal::ClosingTimePast);
        }
        let expect_seq = if self.only_asks { Some(NO_ENTRY) } else { expect_seq };
        let ms = |span: Duration| u64::try_from(span.as_millis()).unwrap_or(u64::MAX);
        let called = Time(now.0.saturating_sub(ms(self.age(link.lived()))));
        let lifetime = if id.is_none() { within_reach(lifetime) } else { lifetime };
        let deadline = called.plus_ms(ms(lifetime));
        let id = match id {
            Some(text) => WriteId::from_text(text, deadline),
            None => WriteId::Auto { deadline, nonce: link.random() },
        };
        // A printed automatic ID brings its own deadline, which signing again cannot move.
        let good_for = if id.deadline() == deadline { lifetime } else { Duration::ZERO };
        self.given = Some((id, good_for));
        self.signing = self.is_gathered.then_some(AtomicBatch::GATHERED);
        let (era, since) = (self.era.unwrap_or_default(), self.draft.since.unwrap_or(0));
        let mut order = Order::knowing(era, since, after.map(|one| one.id).or(self.draft.after));
        if self.is_gathered || after.is_some_and(|one| one.signing.is_some()) {
            let nonce = self.signing.or(order.nonce()).unwrap_or_default();
            order = Order::Signing { nonce, after: after.map(Box::new) };
        }
        if let (Some(reading), Order::Free, None) = (self.draft.reading, &order, expect_seq)
            && !action.needs_era(None)
        {
            order = Order::planned_from(reading);
        }
        Ok(Body { ns, id, order, expect_seq, action: action.clone() })
    }

    /// Takes note that the committee has certified the deadline as past, and returns whether that came
    /// before the lifetime was over, so that a wrong clock is to blame.
    pub fn may_sign_again(&mut self, now: Duration) -> bool {
        self.resignings += 1;
        self.resignings <= RESIGNINGS && self.given.is_some_and(|(_, good_for)| self.age(now) < good_for)
    }

    fn age(&self, lived: Duration) -> Duration {
        lived.saturating_sub(self.called_at)
    }
}

/// A committee's time trails the signer's, so it would find the longest lifetime that is allowed too long.
fn within_reach(lifetime: Duration) -> Duration {
    const SLACK: Duration = Duration::from_secs(5);
    let longest = Duration::from_millis(keelway_format::limits::DEADLINE_AHEAD_MS);
    if lifetime <= longest { lifetime.min(longest - SLACK) } else { lifetime }
}
