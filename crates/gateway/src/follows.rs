//! The follows that are open at this gateway.
//!
//! A member grants each follow of a private namespace, and knows its key. Once it has said that a namespace is
//! public, further follows there are a crowd, which rides on one subscription. A follow still starts from a head that
//! was certified after it came: one scout at a time fetches a head for all the riders that are waiting, so a thousand
//! arrivals cost the committee a few queries.

use crate::digest::Digest;
use crate::outbox::Outbox;
use crate::relay::Relay;
use crate::sessions::{Call, Open};
use crate::{Context, Way};
use foldhash::HashMap;
use keelway_format::wire::{Reply, Tag};
use keelway_format::{NsId, Page, PublicKey};
use keelway_marks::rule;
use keelway_peer::Session;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// The session under which a gateway asks for its crowds, and for every follow.
pub(crate) const SCOUT: Session = Session(Session::FIRST_OWN);

/// This node's subscription to a public namespace.
#[derive(Default)]
pub(crate) struct Crowd {
    /// The riders that are not granted yet.
    pub waiting: BTreeSet<Call>,
    scout: Option<Scout>,
    pub relay: Relay,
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
    /// Every follow, and whether it is granted.
    all: BTreeMap<(NsId, Call), bool>,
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
}

impl Follows {
    pub fn set(&mut self, ns: NsId, call: Call, is_granted: bool) {
        self.all.insert((ns, call), is_granted);
    }

    /// Returns whether it was the namespace's last.
    pub fn remove(&mut self, ns: NsId, call: Call, out: &mut Outbox) -> bool {
        self.all.remove(&(ns, call));
        let was_last = !self.has(ns);
        if was_last {
            self.disband(ns, out);
        }
        was_last
    }

    pub fn has(&self, ns: NsId) -> bool {
        self.of(ns).next().is_some()
    }

    pub fn of(&self, ns: NsId) -> impl Iterator<Item = (Call, bool)> {
        let all = (ns, (Session(0), 0))..=(ns, (Session(u64::MAX), Tag::MAX));
        self.all.range(all).map(|((_, call), is_granted)| (*call, *is_granted))
    }

    pub fn of_session(&self, ns: NsId, session: Session) -> impl Iterator<Item = Call> {
        self.all.range((ns, (session, 0))..=(ns, (session, Tag::MAX))).map(|((_, call), _)| *call)
    }

    /// Gives a page to each connection that has a granted follow. A crowd may get it later, joined to others.
    pub fn publish(&mut self, page: &Arc<Page>, out: &mut Outbox, now: Duration) {
        let ns = page.head.item.ns;
        let Some(crowd) = self.crowds.get_mut(&ns) else {
            self.send(page, out);
            return;
        };
        if let Some(earlier) = crowd.digest.add(page) {
            self.send(&earlier, out);
        }
        self.send_digest(ns, out, now);
    }

    pub fn send_digests(&mut self, out: &mut Outbox, now: Duration) {
        while let Some(&(due, ns)) = self.digests.first().filter(|(due, _)| *due <= now) {
            self.digests.remove(&(due, ns));
            self.send_digest(ns, out, now);
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.digests.first().map(|(due, _)| *due)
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
        let held = self.crowds.get_mut(&ns).and_then(|crowd| crowd.digest.take());
        held.map_or(0, |page| self.send(&page, out))
    }

    fn send(&self, page: &Arc<Page>, out: &mut Outbox) -> usize {
        let (mut last, mut copies) = (None, 0);
        for ((session, _), _) in self.of(page.head.item.ns).filter(|(_, is_granted)| *is_granted) {
            if last.replace(session) != Some(session) {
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
        if let Some(crowd) = self.crowds.remove(&ns) {
            crowd.relay.end(ns, out);
        }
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
