//! Clears the ranges that no courier has come for, as on a node that was named lost and has returned.
//!
//! Until its era has begun, a range may be wanted for another plan. So the node picks a namespace that it holds there,
//! asks for that one's head as a client would, and clears the range if the certificate is of the new era.

use super::RangeId;
use super::tasks::{Sought, Task};
use crate::host::Host;
use crate::job::Work;
use crate::restore::successors::ask_for_head;
use crate::{Input, Session};
use keelway_format::NsId;
use keelway_format::wire::Reply;
use keelway_marks::{mark, rule};
use keelway_member::messages::record::Progress;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// One of the node's own sessions, far from those of the roster's errands.
const SESSION: Session = Session(u64::MAX - (1 << 47));
/// The courier spares a node its archive if the seed holds all that it does, so it is given time to come.
const COURIER_TIME: Duration = Duration::from_secs(600);
const ASK_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Stragglers {
    /// How many decrees have had their ranges scheduled.
    decrees: usize,
    scheduled: BTreeSet<RangeId>,
    due: BTreeSet<(Duration, RangeId)>,
    /// The namespace to ask about in each range.
    samples: BTreeMap<RangeId, NsId>,
    is_seeking: bool,
}

impl Stragglers {
    /// Takes the gateway's replies, and returns what to feed the node.
    pub fn poll(&mut self, host: &mut Host) -> Vec<Input> {
        self.schedule(host);
        for (_, reply) in Vec::from_iter(host.out.own_replies.extract_if(.., |(to, _)| *to == SESSION)) {
            let Reply::Policy { page, .. } = reply else { continue };
            let (ns, era) = (page.head.item.ns, page.head.certificate.statement.era());
            let begun = self.samples.iter().filter(|(id, sample)| **sample == ns && id.0 <= era);
            for id in Vec::from_iter(begun.map(|(id, _)| *id)) {
                if is_left_over(id, host) && host.directory.verify_item(&page.head).is_ok() {
                    mark("core.cleared_once_begun");
                    host.advance(id, Progress::Archiving);
                }
            }
        }
        let mut inputs = Vec::new();
        while let Some(&(due, id)) =
            self.due.first().filter(|(due, _)| *due <= host.now.elapsed && !self.is_seeking)
        {
            self.due.remove(&(due, id));
            match (is_left_over(id, host), self.samples.get(&id)) {
                (false, _) => {
                    self.samples.remove(&id);
                    inputs.extend(self.samples.is_empty().then_some(Input::Closed(SESSION)));
                }
                (true, None) => self.seek(id, *id.1.ids().start(), host),
                (true, Some(&ns)) => {
                    inputs.push(ask_for_head(SESSION, ns));
                    self.due.insert((host.now.elapsed + ASK_EVERY, id));
                }
            }
        }
        inputs
    }

    fn schedule(&mut self, host: &Host) {
        let decrees = host.directory.decrees().count();
        if std::mem::replace(&mut self.decrees, decrees) == decrees
            || !rule("core.stragglers_clear_their_ranges")
        {
            return;
        }
        for known in host.directory.decrees() {
            let wait = if known.decree.lost.contains(&host.out.me) { ASK_EVERY } else { COURIER_TIME };
            let ids = known.decree.committees.iter().map(|new| (known.decree.era, new.committee));
            self.due
                .extend(ids.filter(|id| self.scheduled.insert(*id)).map(|id| (host.now.elapsed + wait, id)));
        }
    }

    fn seek(&mut self, id: RangeId, from: NsId, host: &mut Host) {
        self.is_seeking = true;
        host.job(Work::Recovery(Task::Seek(id, host.leftovers(id), from)));
    }

    pub(super) fn sought(&mut self, id: RangeId, sought: Sought, host: &mut Host) {
        self.is_seeking = false;
        match sought {
            Sought::GoesOn(from) => self.seek(id, from, host),
            Sought::Found(ns) => {
                self.samples.insert(id, ns);
                self.due.insert((host.now.elapsed, id));
            }
            Sought::Nothing => {}
        }
    }

    pub(super) fn deadline(&self) -> Option<Duration> {
        self.due.first().map(|(due, _)| *due).filter(|_| !self.is_seeking)
    }
}

/// Whether nothing has been done about the range, and no later decree has taken it over.
fn is_left_over(id: RangeId, host: &Host) -> bool {
    host.restore.decrees.progress(id).is_none() && host.directory.era_at(&id.1) == id.0
}
