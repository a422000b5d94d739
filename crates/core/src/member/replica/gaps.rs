//! Asks the other voters before catch-up passes over entries that its source has dropped.
//!
//! Passing over a gap also drops the member's own entries below it. So it waits until a second voter has dropped as
//! much. One that has reached the offer's position and still holds those entries shows that the source is at fault.
//! As with a [witness](super::witness), a voter that hears from nobody goes on alone, but only where the source's
//! policy and the voter's own last entry show [grounds](crate::upkeep::grounds) for the gap.
//!
//! Each question is about the namespaces that come next too, so a distant voter is not waited for at every gap.

use super::Replica;
use super::witness::{ASK_EVERY, VOTER_WAITS};
use crate::host::Host;
use crate::message::{Got, MemberMessage, Offer, Span, Want};
use crate::upkeep::grounds::Grounds;
use keelway_format::{Member, NsId, Seq, Time};
use keelway_marks::{mark, rule};
use std::collections::BTreeMap;
use std::time::Duration;

/// A sound voter drops what its leader has within this time. After it, the next offer starts afresh.
const DOUBT_LASTS: Duration = Duration::from_secs(5);
/// The source may have a very long policy to read.
const GROUNDS_WAIT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Gaps {
    open: Option<Inquiry>,
    /// The highest floors that other voters have named since the last inquiry began.
    floors: BTreeMap<NsId, Seq>,
    /// Whether it has waited for an answer in vain, which it does only once.
    is_alone: bool,
    /// The source's last answer about its grounds, and the token of the question that it still has.
    grounds: BTreeMap<NsId, Grounds>,
    asked: Option<u64>,
}

struct Inquiry {
    ns: NsId,
    last: Seq,
    since: Duration,
    ask_at: Duration,
    /// Whether another voter has said that it still holds the last of those entries.
    is_denied: bool,
    has_asked_for_grounds: bool,
}

#[derive(PartialEq)]
pub(super) enum Gap {
    MayPass,
    Waits,
    Unconfirmed,
}

impl Gaps {
    pub fn hear(&mut self, held: Vec<Span>) {
        for Span { ns, from, to } in held {
            let floor = self.floors.entry(ns).or_default();
            *floor = from.max(*floor);
            if let Some(inquiry) = self.open.as_mut().filter(|inquiry| inquiry.ns == ns) {
                inquiry.is_denied |= (from..=to).contains(&inquiry.last);
            }
        }
    }

    /// Takes the source's answer, if it is to the question about its grounds.
    pub fn takes_grounds(&mut self, token: u64, got: &Got) -> bool {
        let is_awaited = self.asked.take_if(|asked| *asked == token).is_some();
        if is_awaited && let Got::Grounds(grounds) = got {
            self.grounds = grounds.iter().copied().collect();
        }
        is_awaited
    }

    /// Whether the entries up to `last`, which `source` has dropped, may be passed over. They are stamped `since` or later.
    pub fn judge(
        &mut self,
        (ns, last, since): (NsId, Seq, Time),
        (source, offer): (Member, &Offer),
        coming: impl Iterator<Item = NsId> + Clone,
        replica: &Replica,
        host: &mut Host,
    ) -> Gap {
        let (now, me) = (host.now.elapsed, replica.seat.member);
        let others =
            || offer.voters.iter().filter(|voter| voter.node != source.node && voter.node != me.node);
        let is_checked = rule("core.trims_need_a_policy") && rule("core.gaps_have_a_witness");
        let may_go_alone = rule("core.voters_pass_gaps_alone");
        let is_needed = (self.is_alone || !offer.is_current()) && may_go_alone;
        let has_grounds = self.grounds.get(&ns).is_some_and(|grounds| grounds.explain(last, since))
            || !rule("core.lone_voters_want_grounds");
        if (is_needed && has_grounds) || others().next().is_none() || !is_checked {
            return Gap::MayPass;
        }
        if self.floors.get(&ns).is_some_and(|floor| last < *floor) {
            return Gap::MayPass;
        }
        self.open.take_if(|inquiry| (inquiry.ns, inquiry.last) != (ns, last));
        let inquiry = self.open.get_or_insert_with(|| {
            self.floors.clear();
            Inquiry { ns, last, since: now, ask_at: now, is_denied: false, has_asked_for_grounds: false }
        });
        let most =
            if rule("core.gaps_are_asked_about_together") { host.tuning.catch_up_namespaces } else { 1 };
        let namespaces = || Vec::from_iter(coming.clone().take(most));
        if is_needed && !std::mem::replace(&mut inquiry.has_asked_for_grounds, true) {
            let (token, mut namespaces) = (*self.asked.insert(host.out.token()), namespaces());
            namespaces.dedup();
            let want = Want::Grounds(namespaces);
            host.out.post(replica.envelope(source), MemberMessage::Fetch { stamp: offer.stamp, token, want });
        }
        if !inquiry.is_denied
            && !self.is_alone
            && inquiry.since + VOTER_WAITS <= now
            && offer.voters.contains(&me)
            && may_go_alone
        {
            mark("core.gap_has_no_witness");
            self.is_alone = true;
            return Gap::Waits;
        } else if inquiry.since + if self.asked.is_some() { GROUNDS_WAIT } else { DOUBT_LASTS } <= now {
            return Gap::Unconfirmed;
        } else if now < inquiry.ask_at {
            return Gap::Waits;
        }
        inquiry.ask_at = now + ASK_EVERY;
        for voter in others() {
            let want = Want::Held(offer.base.index, namespaces());
            host.out.post(replica.envelope(*voter), MemberMessage::Fetch { stamp: 0, token: 0, want });
        }
        Gap::Waits
    }

    /// Whether another voter has said that it still holds some of the last gap, or the source has no grounds for it.
    pub fn is_denied(&self) -> bool {
        let is_groundless =
            |inquiry: &Inquiry| inquiry.has_asked_for_grounds && self.grounds.contains_key(&inquiry.ns);
        self.open.as_ref().is_some_and(|inquiry| inquiry.is_denied || is_groundless(inquiry))
    }
}
