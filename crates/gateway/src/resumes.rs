//! Carries a namespace's stream across a change of member or leader, with no gap.
//!
//! When follows are asked for again, the member is told the last entry that their readers have had, and sends the rest
//! ahead of its live pages. The new grant's head is kept from those readers meanwhile, or each would ask for the same
//! entries. They get it after all if the stream stands still.

use crate::outbox::Outbox;
use crate::witnesses::Seat;
use keelway_format::{NsId, Page, PublicKey, Seq};
use keelway_marks::rule;
use keelway_peer::{NAMESPACES_PER_WATCH, ToMember};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Broken {
    /// The member that has been told the cursor.
    told: Option<PublicKey>,
    /// The head that is kept back, and until when.
    head: Option<(Arc<Page>, Duration)>,
}

#[derive(Default)]
pub(crate) struct Resumes {
    broken: BTreeMap<NsId, Broken>,
    untold: BTreeMap<Seat, Vec<(NsId, Seq)>>,
    due: BTreeSet<(Duration, NsId)>,
}

impl Resumes {
    pub fn broke(&mut self, ns: NsId) {
        if rule("gateway.streams_resume_at_their_cursor") {
            self.end(ns);
            self.broken.insert(ns, Broken::default());
        }
    }

    /// A follow goes to this member, and `had` is the last entry that the namespace's readers were sent.
    pub fn ask(&mut self, ns: NsId, member: Seat, had: Seq) {
        if self.broken.get_mut(&ns).is_some_and(|broken| broken.told.replace(member.1) != Some(member.1)) {
            self.untold.entry(member).or_default().push((ns, had));
        }
    }

    /// Takes a grant's head, and returns whether the entries before it are still to come.
    pub fn granted(&mut self, from: PublicKey, head: &Arc<Page>, had: Seq, now: Duration) -> bool {
        let ns = head.head.item.ns;
        let is_behind =
            self.broken.get(&ns).is_some_and(|broken| broken.told == Some(from)) && had < head.last();
        self.end(ns);
        if is_behind {
            self.broken.insert(ns, Broken { told: Some(from), head: Some((head.clone(), now + PATIENCE)) });
            self.due.insert((now + PATIENCE, ns));
        }
        is_behind
    }

    /// Whether the namespace's readers are still short of a grant.
    pub fn is_behind(&self, ns: NsId) -> bool {
        self.broken.get(&ns).is_some_and(|broken| broken.head.is_some())
    }

    /// The readers have been sent the entries up to `had`.
    pub fn reached(&mut self, ns: NsId, had: Seq) {
        if self
            .broken
            .get(&ns)
            .and_then(|broken| broken.head.as_ref())
            .is_some_and(|(head, _)| head.last() <= had)
        {
            self.end(ns);
        }
    }

    /// Returns the head that was kept back.
    pub fn end(&mut self, ns: NsId) -> Option<Arc<Page>> {
        let (head, due) = self.broken.remove(&ns)?.head?;
        self.due.remove(&(due, ns));
        Some(head)
    }

    pub fn tell_members(&mut self, out: &mut Outbox) {
        for ((committee, member), cursors) in std::mem::take(&mut self.untold) {
            for part in cursors.chunks(NAMESPACES_PER_WATCH) {
                out.tell_member(member, ToMember::Resume { committee, cursors: part.into() });
            }
        }
    }

    pub fn pop_overdue(&mut self, now: Duration) -> Option<Arc<Page>> {
        let &(_, ns) = self.due.first().filter(|(due, _)| *due <= now)?;
        self.end(ns)
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.due.first().map(|(due, _)| *due)
    }
}
