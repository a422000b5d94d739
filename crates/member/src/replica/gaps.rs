//! Finds the leave to drop entries before catch-up passes over them.
//!
//! Passing over a gap also drops the member's own entries below it. So it waits until a second voter has dropped as
//! much. One that has reached the offer's position and still holds those entries shows that the source is at fault.
//! A voter that hears from nobody fetches the owners' trims and retentions first, and checks their signatures and that
//! they give [grounds](crate::upkeep::grounds) for the gap.
//! Every member keeps those, since it may hold the last copy before it has reached them in the log.
//!
//! Each question is about the namespaces that come next too, so a distant voter is not waited for at every gap.

use super::Replica;
use super::witness::{ASK_EVERY, DOUBT_LASTS, Peers, VOTER_WAITS, Verdict};
use crate::Event;
use crate::host::Host;
use crate::job::Work;
use crate::messages::copies::Parts;
use crate::messages::peer::{Got, MemberMessage, Offer, Span, Want};
use crate::upkeep::grounds::Grounds;
use keelway_format::{Member, NsId, Seq, Time};
use keelway_marks::{mark, rule};
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

/// The source may have a very long policy to read for each part of its leave.
const GROUNDS_WAIT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Gaps {
    open: Option<Inquiry>,
    /// The highest floors that other voters have named since the last inquiry began.
    floors: BTreeMap<NsId, Seq>,
    /// The token under which the source's leave is being fetched and checked.
    asked: Option<u64>,
    parts: Parts,
    /// Whether all of that leave has come. Its check then takes as long as it needs.
    has_come: bool,
    grounds: BTreeMap<NsId, Grounds>,
}

struct Inquiry {
    ns: NsId,
    last: Seq,
    since: Duration,
    ask_at: Duration,
    /// Whether a voter has said that it still holds the last of those entries.
    is_denied: bool,
    /// Whether the leave was needed when it was last asked for.
    asked_for_leave: Option<bool>,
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

    pub fn awaits(&self, token: u64) -> bool {
        self.asked == Some(token)
    }

    /// Takes the source's answer to the question about its leave, and has it checked once it is whole.
    pub fn take_leave(&mut self, source: Member, got: Got, replica: &Replica, host: &mut Host) {
        let (Some(token), Got::Leave(leave, time)) = (self.asked, got) else { return self.asked = None };
        match self.parts.take(leave, host.version()) {
            ControlFlow::Break(leave) => {
                self.has_come = true;
                host.out.job(Work::CheckLeave { committee: replica.committee, token, leave, time });
            }
            ControlFlow::Continue(want) => {
                self.open.iter_mut().for_each(|inquiry| inquiry.since = host.now.elapsed);
                host.out.post(replica.envelope(source), MemberMessage::Fetch { stamp: 0, token, want });
            }
        }
    }

    pub fn checked(&mut self, token: u64, grounds: Vec<(NsId, Grounds)>) {
        if self.asked.take_if(|asked| *asked == token).is_some() {
            self.grounds = grounds.into_iter().collect();
        }
    }

    /// Whether the entries up to `last`, which the source has dropped, may be passed over. They are stamped `since` or later.
    pub fn judge(
        &mut self,
        (ns, last, since): (NsId, Seq, Time),
        (peers, offer): (&mut Peers, &Offer),
        coming: impl Iterator<Item = NsId> + Clone,
        replica: &Replica,
        host: &mut Host,
    ) -> Verdict {
        let now = host.now.elapsed;
        let may_go_alone = rule("core.voters_pass_gaps_alone");
        let is_needed = (peers.is_alone || !offer.is_current()) && may_go_alone;
        let has_grounds = self.grounds.get(&ns).is_some_and(|grounds| grounds.explain(last, since))
            || !rule("core.lone_voters_want_grounds");
        let may_pass = (is_needed && has_grounds)
            || peers.others().next().is_none()
            || self.floors.get(&ns).is_some_and(|floor| last < *floor)
            || !rule("core.gaps_have_a_witness");
        let keeps_leave = rule("core.catch_ups_keep_their_leave");
        let has_tried = self.open.as_ref().is_some_and(|inquiry| {
            (inquiry.ns, inquiry.last) == (ns, last)
                && (self.asked.is_none() || inquiry.since + VOTER_WAITS <= now)
        });
        if may_pass && (has_grounds || has_tried || !keeps_leave) {
            if let Some(grounds) = self.grounds.get(&ns).filter(|_| has_grounds && keeps_leave) {
                host.storage.keep_leave(ns, grounds.leave.clone());
            }
            return Verdict::MayPass;
        }
        self.open.take_if(|inquiry| (inquiry.ns, inquiry.last) != (ns, last));
        let inquiry = self.open.get_or_insert_with(|| {
            self.floors.clear();
            Inquiry { ns, last, since: now, ask_at: now, is_denied: false, asked_for_leave: None }
        });
        let most =
            if rule("core.gaps_are_asked_about_together") { host.tuning.catch_up_namespaces } else { 1 };
        let namespaces = || Vec::from_iter(coming.clone().take(most));
        if (is_needed || keeps_leave) && inquiry.asked_for_leave < Some(is_needed) {
            inquiry.asked_for_leave = Some(is_needed);
            let (token, mut namespaces) = (*self.asked.insert(host.out.token()), namespaces());
            namespaces.dedup();
            (self.parts, self.has_come) = Default::default();
            let fetch = MemberMessage::Fetch { stamp: offer.stamp, token, want: Want::Leave(namespaces) };
            host.out.post(replica.envelope(peers.source), fetch);
        }
        let has_waited = !inquiry.is_denied && !peers.is_alone && inquiry.since + VOTER_WAITS <= now;
        if has_waited && may_go_alone && peers.go_on_alone() {
            mark("core.gap_has_no_witness");
            return Verdict::Waits(Some(now));
        }
        let awaits_grounds = is_needed && self.asked.is_some();
        let is_over = inquiry.since + if awaits_grounds { GROUNDS_WAIT } else { DOUBT_LASTS } <= now;
        if is_over && !(awaits_grounds && self.has_come) {
            mark("core.gap_unconfirmed");
            if inquiry.is_denied || (inquiry.asked_for_leave == Some(true) && self.grounds.contains_key(&ns))
            {
                host.out.event(Event::Unexplained { ns, last });
            }
            return Verdict::Unconfirmed;
        }
        if inquiry.ask_at <= now {
            inquiry.ask_at = now + ASK_EVERY;
            for voter in peers.others() {
                let want = Want::Held(peers.index, namespaces());
                host.out.post(replica.envelope(voter), MemberMessage::Fetch { stamp: 0, token: 0, want });
            }
        }
        Verdict::Waits(Some(inquiry.ask_at))
    }
}
