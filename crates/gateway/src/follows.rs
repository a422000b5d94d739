//! The follows that are open at this gateway.
//!
//! A member grants each follow of a private namespace, and knows its key. Once it has said that a namespace is
//! public, further follows there are a crowd, which rides on one subscription. A follow still starts from a head that
//! was certified after it came: one scout at a time fetches a head for all the riders that are waiting, so a thousand
//! arrivals cost the committee a few queries.

use crate::digest::{Digest, join};
use crate::fills::Fills;
use crate::outbox::Outbox;
use crate::recent::Recent;
use crate::returns::Returns;
use crate::sessions::{Call, Open};
use crate::slices::Index;
use crate::streams::Streams;
use crate::watchers::Watchers;
use crate::witnesses::Seat;
use crate::{Context, Way};
use foldhash::HashMap;
use keelway_format::challenge::{self, Period};
use keelway_format::wire::{Reply, Tag};
use keelway_format::{NsId, Page, PublicKey, Seq, Time};
use keelway_marks::rule;
use keelway_peer::{NAMESPACES_PER_WATCH, Session, ToMember};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// The session under which a gateway asks for its crowds, and for every follow.
pub(crate) const SCOUT: Session = Session(Session::FIRST_OWN);
const FIRST_CALL: Call = (Session(0), 0);
const LAST_CALL: Call = (Session(u64::MAX), Tag::MAX);

/// This node's subscription to a public namespace.
#[derive(Default)]
pub(crate) struct Crowd {
    /// The riders that are not granted yet.
    pub waiting: BTreeSet<Call>,
    scout: Option<Scout>,
    digest: Digest,
}

struct Scout {
    /// A place in the order of arrival. The head that it brings is good for those before it.
    tag: Tag,
    sent_to: PublicKey,
    sent_at: Duration,
}

#[derive(Default)]
pub(crate) struct Follows {
    all: BTreeSet<(NsId, Call)>,
    granted: BTreeSet<(NsId, Call)>,
    ungranted: BTreeSet<(NsId, Call)>,
    /// For each connection with a granted follow, the lowest head at which one started.
    starts: BTreeMap<(NsId, Session), Seq>,
    /// The granted follows that have tokens, by when those expire.
    expiries: BTreeSet<(NsId, Time, Call)>,
    /// The period of the last private page, for the namespaces that are followed by answers to a challenge.
    periods: HashMap<NsId, Period>,
    /// The follows that have been refused, and whose arrears are being read.
    pub refused: BTreeSet<(NsId, Call)>,
    /// The follows that went to a member, by the tags that they went under. A client chooses its tags and may use one
    /// twice, so the page that answers one query could otherwise pass for the grant of another.
    pub sent: HashMap<Tag, Call>,
    /// The followed namespaces that are known to be public.
    pub crowds: BTreeMap<NsId, Crowd>,
    /// The crowds that may need a scout.
    pub restless: BTreeSet<NsId>,
    /// The crowds that have one out, by its tag.
    scouts: BTreeMap<Tag, NsId>,
    /// When each crowd may be sent the page that is held for it.
    digests: BTreeSet<(Duration, NsId)>,
    /// The namespaces of which this gateway is a leaf, each with the last relay to bring a page.
    pub relays: BTreeMap<NsId, PublicKey>,
    pub recent: Recent,
    pub fills: Fills,
    /// The members for which this gateway has been a relay, each with until when it is.
    pub relays_for: HashMap<PublicKey, Duration>,
    pub watchers: Watchers,
    pub streams: Streams,
    pub returns: Returns,
    /// The cursors of the streams that have broken off, for the members that are asked to grant them again.
    untold: BTreeMap<Seat, BTreeMap<NsId, Seq>>,
}

impl Follows {
    pub fn set(&mut self, open: &Open, is_granted: bool) {
        let (ns, call) = (open.ask.ns(), open.call());
        let expiry = open.token().map(|token| (ns, token.expires, call));
        if self.all.insert((ns, call)) {
            self.watchers.add_follow(ns, call.0);
        }
        self.watchers.set_granted(ns, call, is_granted);
        if let Some(start) = open.start.filter(|_| is_granted) {
            self.ungranted.remove(&(ns, call));
            self.granted.insert((ns, call));
            self.starts
                .entry((ns, call.0))
                .and_modify(|lowest| *lowest = start.min(*lowest))
                .or_insert(start);
            self.expiries.extend(expiry);
        } else {
            self.ungranted.insert((ns, call));
            self.granted.remove(&(ns, call));
            if self.granted.range((ns, (call.0, 0))..=(ns, (call.0, Tag::MAX))).next().is_none() {
                self.starts.remove(&(ns, call.0));
            }
            expiry.inspect(|expiry| _ = self.expiries.remove(expiry));
        }
    }

    /// Returns whether it was the namespace's last.
    pub fn remove(&mut self, open: &Open, out: &mut Outbox) -> bool {
        let ns = open.ask.ns();
        self.set(open, false);
        self.all.remove(&(ns, open.call()));
        self.refused.remove(&(ns, open.call()));
        self.ungranted.remove(&(ns, open.call()));
        self.watchers.remove_follow(ns, open.call());
        let was_last = !self.has(ns);
        if was_last {
            self.disband(ns, out);
            self.periods.remove(&ns);
            self.relays.remove(&ns);
            self.recent.forget(ns);
            self.streams.remove(ns);
            self.returns.take_earliest(ns);
        }
        was_last
    }

    /// A follow that has been granted before goes to `member`. Unless another keeps its stream going, the cursor goes too.
    pub fn resume(&mut self, ns: NsId, member: Seat) {
        if let Some(had) =
            self.streams.cursor(ns).or(self.returns.earliest(ns)).filter(|_| !self.has_audience(ns))
            && rule("gateway.streams_resume_at_their_cursor")
        {
            self.untold.entry(member).or_default().insert(ns, had);
        }
    }

    /// Whether a follow or a scout has gone out under this tag, and its answer still counts.
    pub fn awaits(&self, tag: Tag) -> bool {
        self.sent.contains_key(&tag) || self.scouts.contains_key(&tag)
    }

    pub fn has_audience(&self, ns: NsId) -> bool {
        self.audience(ns).next().is_some()
    }

    pub fn has(&self, ns: NsId) -> bool {
        self.of(ns).next().is_some()
    }

    pub fn of(&self, ns: NsId) -> impl Iterator<Item = Call> {
        self.all.range((ns, FIRST_CALL)..=(ns, LAST_CALL)).map(|(_, call)| *call)
    }

    pub fn of_session(&self, ns: NsId, session: Session) -> impl Iterator<Item = Call> {
        self.all.range((ns, (session, 0))..=(ns, (session, Tag::MAX))).map(|(_, call)| *call)
    }

    /// The connections that have a granted follow, each with the head from which it follows.
    pub fn audience(&self, ns: NsId) -> impl Iterator<Item = (Session, Seq)> {
        self.starts
            .range((ns, FIRST_CALL.0)..=(ns, LAST_CALL.0))
            .map(|((_, session), start)| (*session, *start))
    }

    /// The granted follows whose tokens may not hold for a page that was stamped `time`, when it was at most `latest`.
    pub fn expired(&mut self, ns: NsId, time: Time, latest: Time) -> Vec<Call> {
        let dated = self.expiries.range((ns, Time(0), FIRST_CALL)..(ns, latest, FIRST_CALL));
        let answers =
            self.expiries.range((ns, challenge::FIRST, FIRST_CALL)..=(ns, Time(u64::MAX), LAST_CALL));
        let period = Period::of(time, latest);
        let have_lapsed = answers.clone().next().is_some()
            && self.periods.insert(ns, period).is_some_and(|last| last != period)
            && rule("gateway.follows_end_with_their_challenge");
        let lapsed = have_lapsed.then_some(answers).into_iter().flatten();
        Vec::from_iter(BTreeSet::from_iter(dated.chain(lapsed).map(|(.., call)| *call)))
    }

    /// Gives a page to each connection that has a granted follow. A crowd may get it later, joined to others.
    pub fn publish(&mut self, page: &Arc<Page>, out: &mut Outbox, now: Duration) {
        let ns = page.head.item.ns;
        let Some(crowd) = self.crowds.get_mut(&ns) else {
            self.send(std::slice::from_ref(page), out);
            return;
        };
        let earlier = crowd.digest.add(page);
        self.send(&earlier, out);
        self.send_digest(ns, out, now);
    }

    /// Sends what has come due.
    pub fn poll(&mut self, out: &mut Outbox, now: Duration) {
        for ((committee, member), cursors) in std::mem::take(&mut self.untold) {
            for part in Vec::from_iter(cursors).chunks(NAMESPACES_PER_WATCH) {
                out.tell_member(member, ToMember::Resume { committee, cursors: part.into() });
            }
        }
        while let Some(&(due, ns)) = self.digests.first().filter(|(due, _)| *due <= now) {
            self.digests.remove(&(due, ns));
            self.send_digest(ns, out, now);
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.digests
            .first()
            .map(|(due, _)| *due)
            .into_iter()
            .chain(self.recent.deadline())
            .chain(self.streams.deadline())
            .min()
    }

    fn send_digest(&mut self, ns: NsId, out: &mut Outbox, now: Duration) {
        let Some(due) = self.crowds.get(&ns).and_then(|crowd| crowd.digest.deadline()) else { return };
        if now < due {
            self.digests.insert((due, ns));
        } else {
            let copies = self.flush(ns, out);
            self.crowds.entry(ns).and_modify(|crowd| crowd.digest.sent(copies, now));
        }
    }

    /// Sends the page that is held for a crowd, and returns its copies.
    pub fn flush(&mut self, ns: NsId, out: &mut Outbox) -> usize {
        let held = self.crowds.get_mut(&ns).map(|crowd| crowd.digest.take());
        held.map_or(0, |pages| self.send(&pages, out))
    }

    /// Sends these as one page. A grant can pass pages on their way here, whose entries may have been trimmed before
    /// its reader had any right. So a connection gets no entry from before its start.
    fn send(&mut self, pages: &[Arc<Page>], out: &mut Outbox) -> usize {
        let Some(last) = pages.last() else { return 0 };
        let (mut parts, mut indexes, mut copies) = (BTreeMap::new(), BTreeMap::new(), 0);
        let ns = last.head.item.ns;
        let is_watched = self.watchers.stir(ns);
        let wants_pages = |session| !is_watched || self.watchers.wants_pages(ns, session);
        for (session, start) in self.audience(ns).filter(|(session, _)| wants_pages(*session)) {
            let start = if rule("gateway.follows_get_no_earlier_pages") { start } else { 0 };
            let start = start.max(pages[0].left.size());
            let part = || {
                let from = pages.partition_point(|page| page.left.size() < start && page.last() <= start);
                let (first, rest) = pages[from..].split_first()?;
                if start <= first.left.size() {
                    return join(&pages[from..]);
                }
                let index = indexes.entry(from).or_insert_with(|| Index::of(first)).as_ref()?;
                join(&[&[Arc::new(index.cut(first, start + 1, first.last())?)], rest].concat())
            };
            if let Some(page) = parts.entry(start).or_insert_with(part) {
                out.reply(session, Reply::Live(page.clone()));
                copies += 1;
            }
        }
        copies
    }

    pub fn join_crowd(&mut self, open: &Open) -> Way {
        let Some(crowd) = self.crowds.get_mut(&open.ask.ns()) else { return Way::Direct };
        crowd.waiting.insert(open.call());
        self.restless.insert(open.ask.ns());
        Way::Rides
    }

    pub fn leave_crowd(&mut self, ns: NsId, call: Call) {
        if let Some(crowd) = self.crowds.get_mut(&ns) {
            crowd.waiting.remove(&call);
        }
    }

    pub fn disband(&mut self, ns: NsId, out: &mut Outbox) {
        if rule("gateway.held_pages_precede_the_end") {
            self.flush(ns, out);
        }
        self.recall_scout(ns);
        self.crowds.remove(&ns);
    }

    /// Notes that a scout goes to `member` under `tag`. False if the crowd needs none, or has one that may yet return.
    pub fn send_scout(
        &mut self,
        ns: NsId,
        (member, tag): (PublicKey, Tag),
        give_up: Duration,
        cx: Context<'_>,
    ) -> bool {
        let is_lost = |scout: &Scout| cx.now >= scout.sent_at + give_up;
        if self.crowds.get(&ns).is_none_or(|crowd| !crowd.scout.as_ref().is_none_or(is_lost)) {
            return false;
        }
        self.recall_scout(ns);
        self.crowds.entry(ns).or_default().scout = Some(Scout { tag, sent_to: member, sent_at: cx.now });
        self.scouts.insert(tag, ns);
        true
    }

    /// The answer to the scout that is out will not count.
    pub fn recall_scout(&mut self, ns: NsId) {
        if let Some(scout) = self.crowds.get_mut(&ns).and_then(|crowd| crowd.scout.take()) {
            self.scouts.remove(&scout.tag);
        }
    }

    /// The namespace whose scout `from` has answered under `tag`, if that answer counts.
    pub fn take_scout(&mut self, from: PublicKey, tag: Tag) -> Option<NsId> {
        let ns = *self.scouts.get(&tag)?;
        self.crowds[&ns].scout.as_ref().filter(|scout| scout.sent_to == from)?;
        self.recall_scout(ns);
        Some(ns)
    }
}
