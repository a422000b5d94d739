//! Finds a member that keeps live pages back.
//!
//! A gateway cannot tell such a member from a namespace that is quiet. So it has a second member, the witness, report
//! how far each followed namespace has grown. A source that is behind a report, and then brings nothing for
//! [`GRACE`], is left. So is one that keeps sending, and has not reached a report after [`MOST_DELAY`]. That may be the
//! fault of this gateway's own link, so it moves for that reason only once in [`RETRY_AFTER`].
//!
//! A witness's word is not certified. It is drawn afresh for each source, so a false one costs a move and its post.

use crate::Context;
use crate::outbox::Outbox;
use crate::route::{STALL, other_member};
use keelway_format::{NsId, Prefix, PublicKey, Seq};
use keelway_marks::rule;
use keelway_peer::{NAMESPACES_PER_WATCH, ToMember};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// It outlasts the wait for a pulse, so that a member is not blamed for a relay.
const GRACE: Duration = Duration::from_secs(1);
const MOST_DELAY: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_secs(60);
/// A witness that is lost is replaced after this long, since the next may be down too.
const REPLACE_AFTER: Duration = Duration::from_secs(2);

/// A committee, and one of its members.
pub(crate) type Seat = (Prefix, PublicKey);

struct Watched {
    source: Seat,
    witness: Option<PublicKey>,
    /// The latest head that has gone to all readers.
    size: Seq,
}

/// What a source is behind.
struct Debt {
    /// The latest report.
    size: Seq,
    grace_until: Duration,
    /// A report that the source has yet to reach, and when it is overdue.
    oldest: (Seq, Duration),
}

#[derive(Default)]
pub(crate) struct Witnesses {
    watched: BTreeMap<NsId, Watched>,
    /// Each committee's source, and the witness for all the namespaces that come from it.
    appointed: BTreeMap<Prefix, (PublicKey, PublicKey)>,
    /// The namespaces that need a witness, and when they get one.
    vacant: BTreeSet<NsId>,
    appoint_at: Option<Duration>,
    owed: BTreeMap<NsId, Debt>,
    /// The committees in which a slow source has been left, each with when the next may be.
    retried: BTreeMap<Prefix, Duration>,
    check_at: Option<Duration>,
}

impl Witnesses {
    /// `source` has granted the first of a namespace's follows, at this size.
    pub fn start(&mut self, ns: NsId, source: Seat, size: Seq, out: &mut Outbox, now: Duration) {
        if self.watched.get(&ns).is_some_and(|watched| watched.source == source) {
            return self.brought(ns, size, now);
        }
        self.end(ns, out);
        if source.1 != out.me {
            self.watched.insert(ns, Watched { source, witness: None, size });
            self.vacant.insert(ns);
            self.appoint_at = Some(now);
        }
    }

    pub fn end(&mut self, ns: NsId, out: &mut Outbox) {
        self.vacant.remove(&ns);
        self.owed.remove(&ns);
        if let Some(Watched { source: (committee, _), witness: Some(witness), .. }) = self.watched.remove(&ns)
        {
            out.tell_member(witness, ToMember::Unwatch { committee, ns });
        }
    }

    /// The readers have been sent a head of this size.
    pub fn brought(&mut self, ns: NsId, size: Seq, now: Duration) {
        let Some(watched) = self.watched.get_mut(&ns).filter(|watched| watched.size < size) else { return };
        watched.size = size;
        if let Some(debt) = self.owed.remove(&ns).filter(|debt| size < debt.size) {
            let oldest = if size < debt.oldest.0 { debt.oldest } else { (debt.size, now + MOST_DELAY) };
            self.owed.insert(ns, Debt { grace_until: now + GRACE, oldest, ..debt });
        }
    }

    pub fn hear(&mut self, from: PublicKey, sizes: Vec<(NsId, Seq)>, now: Duration) {
        for (ns, size) in sizes {
            if self.watched.get(&ns).is_some_and(|one| one.witness == Some(from) && one.size < size) {
                let debt = Debt { size, grace_until: now + GRACE, oldest: (size, now + MOST_DELAY) };
                self.owed.entry(ns).or_insert(debt).size = size;
                self.check_at.get_or_insert(now + GRACE);
            }
        }
    }

    /// Replaces the witnesses that `is_lost` picks.
    pub fn dismiss(&mut self, is_lost: impl Fn(Seat) -> bool, now: Duration) {
        self.appointed.retain(|committee, (_, witness)| !is_lost((*committee, *witness)));
        for (ns, watched) in &mut self.watched {
            if watched.witness.take_if(|witness| is_lost((watched.source.0, *witness))).is_some() {
                self.vacant.insert(*ns);
                self.appoint_at.get_or_insert(now + REPLACE_AFTER);
            }
        }
    }

    /// Appoints the witnesses that are due, and returns the sources whose grace has run out.
    pub fn poll(&mut self, out: &mut Outbox, cx: Context<'_>) -> BTreeSet<Seat> {
        if self.appoint_at.take_if(|at| *at <= cx.now).is_some() {
            self.appoint(out, cx);
        }
        if self.check_at.take_if(|at| *at <= cx.now).is_none() {
            return BTreeSet::new();
        }
        self.retried.retain(|_, until| cx.now < *until);
        let overdue = self.owed.extract_if(.., |ns, debt| {
            let committee = self.watched[ns].source.0;
            let trickles = debt.oldest.1 <= cx.now
                && !self.retried.contains_key(&committee)
                && rule("gateway.trickling_sources_are_left");
            self.retried.extend(trickles.then_some((committee, cx.now + RETRY_AFTER)));
            trickles || debt.grace_until <= cx.now
        });
        let sources = overdue.map(|(ns, _)| self.watched[&ns].source).collect();
        self.check_at = (!self.owed.is_empty()).then(|| cx.now + STALL);
        sources
    }

    fn appoint(&mut self, out: &mut Outbox, cx: Context<'_>) {
        let mut watches: BTreeMap<Seat, Vec<NsId>> = BTreeMap::new();
        for ns in std::mem::take(&mut self.vacant) {
            let watched = self.watched.get_mut(&ns).expect("a vacancy ends with its watch");
            let (committee, source) = watched.source;
            let known = self.appointed.get(&committee).filter(|(of, _)| *of == source).map(|(_, one)| *one);
            watched.witness = known.or_else(|| other_member(watched.source, out, cx));
            if let Some(witness) = watched.witness {
                self.appointed.insert(committee, (source, witness));
                watches.entry((committee, witness)).or_default().push(ns);
            }
        }
        for ((committee, witness), all) in watches {
            for part in all.chunks(NAMESPACES_PER_WATCH) {
                out.tell_member(witness, ToMember::Watch { committee, namespaces: part.into() });
            }
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.appoint_at.into_iter().chain(self.check_at).min()
    }
}
