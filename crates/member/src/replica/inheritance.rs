//! Has the log agree on the floors that the members inherited from 0.1.0 or 0.2.0.
//!
//! Each follower reports its own until it has applied an `Op::Trim` that is as high. The leader proposes the
//! highest that a majority's own copies [explain](crate::upkeep::grounds), and until then serves no range of those
//! namespaces. It waits only a while for a member that is away, whose report can then raise a floor later.

use super::Replica;
use crate::host::Host;
use crate::messages::peer::{MemberMessage, Want};
use keelway_format::{Member, NsId, Seq};
use keelway_marks::{mark, rule};
use keelway_raft::{Index, Term};
use std::collections::{BTreeMap, BTreeSet};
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
    claims: BTreeMap<NsId, Claims>,
}

/// The floors that members have reported for a namespace, and how much of the highest each voter can explain.
#[derive(Default)]
struct Claims {
    floors: BTreeSet<Seq>,
    answers: BTreeMap<Member, Seq>,
}

impl Inheritance {
    fn claim(&mut self, floors: &[(NsId, Seq)]) {
        for (ns, floor) in floors {
            let claims = self.claims.entry(*ns).or_default();
            if claims.floors.last() < Some(floor) {
                claims.answers.clear();
            }
            claims.floors.insert(*floor);
        }
    }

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
        if self.lead.is_some() {
            self.inheritance.claim(&floors);
            self.ask_to_explain(floors.into_iter().map(|(ns, _)| ns).collect(), host);
            return self.wake_by(now);
        }
        let mut parts = floors.chunks(host.tuning.catch_up_namespaces).peekable();
        while let Some(part) = parts.next() {
            let report = MemberMessage::Inherited { floors: part.to_vec(), is_last: parts.peek().is_none() };
            host.out.post(self.envelope(leader), report);
        }
        self.wake_by(self.inheritance.due);
    }

    /// Takes a part of a member's report.
    pub(super) fn on_inherited(
        &mut self,
        from: Member,
        mut floors: Vec<(NsId, Seq)>,
        is_last: bool,
        host: &mut Host,
    ) {
        let (is_member, retention) = (self.raft.config().is_member(from), &host.upkeep.retention);
        let Some(lead) = self.lead.as_ref().filter(|_| is_member) else { return };
        self.inheritance.enter(lead.term);
        floors.retain(|(ns, _)| self.owns(*ns) && retention.floor(*ns).is_some());
        self.inheritance.claim(&floors);
        self.ask_to_explain(
            floors.iter().map(|(ns, _)| *ns).filter(|ns| !retention.is_inherited(*ns)).collect(),
            host,
        );
        if is_last && self.inheritance.heard.insert(from) {
            self.inheritance.due = Duration::ZERO;
        }
    }

    /// Asks the voters about the highest claim to each. One that the log has agreed already is only proposed again.
    fn ask_to_explain(&mut self, namespaces: Vec<NsId>, host: &mut Host) {
        let mut floors = Vec::new();
        for ns in namespaces {
            let Some(claims) = self.inheritance.claims.get_mut(&ns) else { continue };
            let (highest, agreed) = (claims.floors.last().copied(), host.upkeep.retention.floor(ns));
            match highest.filter(|_| highest > agreed && rule("core.old_floors_need_a_majority")) {
                Some(floor) => floors.push((ns, floor)),
                None => self.decide(ns, Seq::MAX, host),
            }
        }
        let is_current = self.raft.base_at(self.applied).term == self.raft.term();
        let (time, whole_at) = (self.latest_time(host), if is_current { self.applied } else { Index::MAX });
        for part in floors.chunks(host.tuning.catch_up_namespaces) {
            for voter in self.raft.config().all_voters() {
                let want = Want::Explained { floors: part.to_vec(), time, whole_at };
                host.out.post(self.envelope(voter), MemberMessage::Fetch { stamp: 0, token: 0, want });
            }
        }
    }

    /// Takes a voter's answer.
    pub(super) fn on_explained(&mut self, voter: Member, parts: Vec<(NsId, Seq, Seq)>, host: &mut Host) {
        self.inheritance.enter(self.raft.term());
        for (ns, floor, part) in parts {
            let claims = self.inheritance.claims.get_mut(&ns).filter(|one| one.floors.last() == Some(&floor));
            let Some(Claims { answers, .. }) = claims else { continue };
            answers.insert(voter, part);
            let most =
                self.raft.config().quorum_index(|voter| (answers.get(&voter).copied().unwrap_or(0), true));
            if most > 0 {
                self.decide(ns, most, host);
            }
        }
    }

    /// Proposes the highest claim up to `most`.
    fn decide(&mut self, ns: NsId, most: Seq, host: &mut Host) {
        let retention = &mut host.upkeep.retention;
        let Some((claims, lead)) = self.inheritance.claims.remove(&ns).zip(self.lead.as_mut()) else {
            return;
        };
        let explained = claims.floors.range(..=most).next_back().copied();
        if explained.as_ref() != claims.floors.last() {
            mark("core.old_floor_unexplained");
        }
        // The leader serves no range until some floor is committed.
        if let Some(floor) = explained.or(retention.is_inherited(ns).then_some(1)) {
            retention.disclaim(ns, floor, &mut host.storage);
            lead.trim(ns, floor, retention.of(ns).unwrap_or_default());
        }
    }
}
