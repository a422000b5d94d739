//! Has the log agree on the floors that the members inherited from 0.1.0 or 0.2.0.
//!
//! Each follower reports its own until it has applied an `Op::Trim` that is as high. The leader proposes the
//! highest, and until then serves no range of those namespaces. It waits only a while for a member that is away,
//! whose report can then raise a floor later.

use super::Replica;
use crate::host::Host;
use crate::message::MemberMessage;
use keelway_format::{Member, NsId, Seq};
use keelway_raft::Term;
use std::collections::BTreeSet;
use std::time::Duration;

/// How long a new leader waits for the reports of all voters.
const REPORTS_WAIT: Duration = Duration::from_secs(10);

/// What has been said about inherited floors in one term.
#[derive(Default)]
pub(super) struct Inheritance {
    term: Term,
    /// When to report or propose again what is still not agreed.
    due: Duration,
    /// The members whose whole report the leader has.
    heard: BTreeSet<Member>,
}

impl Inheritance {
    fn enter(&mut self, term: Term) {
        if self.term != term {
            *self = Self { term, ..Self::default() };
        }
    }
}

impl Replica {
    pub(super) fn drive_inheritance(&mut self, host: &mut Host) {
        let (now, retention) = (host.now.elapsed, &host.upkeep.retention);
        let has_some = retention.inherited(self.committee).any(|(ns, _)| self.owns(ns));
        let Some(leader) = self.raft.leader().filter(|_| has_some) else { return };
        self.inheritance.enter(self.raft.term());
        let is_awaited = |voter| voter != leader && !self.inheritance.heard.contains(&voter);
        let waiting = self.lead.as_ref().filter(|_| self.raft.config().all_voters().any(is_awaited));
        let due = self.inheritance.due.max(waiting.map_or(now, |lead| lead.care.leads_since + REPORTS_WAIT));
        if now < due {
            return self.wake_by(due);
        }
        self.inheritance.due = now + host.tuning.retain_every;
        let floors = Vec::from_iter(retention.inherited(self.committee).filter(|(ns, _)| self.owns(*ns)));
        if let Some(lead) = &mut self.lead {
            floors
                .into_iter()
                .for_each(|(ns, floor)| lead.trim(ns, floor, retention.of(ns).unwrap_or_default()));
            return self.wake_by(now);
        }
        let mut parts = floors.chunks(host.tuning.catch_up_namespaces).peekable();
        while let Some(part) = parts.next() {
            let report = MemberMessage::Inherited { floors: part.to_vec(), is_last: parts.peek().is_none() };
            host.out.post(self.envelope(leader), report);
        }
        self.wake_by(self.inheritance.due);
    }

    /// Takes a part of a member's report. It is believed about namespaces that have had a retention.
    pub(super) fn on_inherited(
        &mut self,
        from: Member,
        mut floors: Vec<(NsId, Seq)>,
        is_last: bool,
        host: &mut Host,
    ) {
        let (is_member, retention) = (self.raft.config().is_member(from), &mut host.upkeep.retention);
        floors.retain(|(ns, _)| self.owns(*ns));
        let Some(lead) = self.lead.as_mut().filter(|_| is_member) else { return };
        for (ns, floor) in floors {
            if retention.is_inherited(ns) {
                retention.inherit(ns, floor, &mut host.storage);
            } else if retention.floor(ns).is_some() {
                lead.trim(ns, floor, retention.of(ns).unwrap_or_default());
            }
        }
        self.inheritance.enter(lead.term);
        if is_last && self.inheritance.heard.insert(from) {
            self.inheritance.due = Duration::ZERO;
        }
    }
}
