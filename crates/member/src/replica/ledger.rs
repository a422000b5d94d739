//! A committee's own replicated state: its log time, the IDs that it owns and the members that it aims at.

use super::Replica;
use crate::host::{Host, Notice};
use crate::messages::batch::Op;
use crate::messages::ledger::Birth;
use crate::messages::peer::MemberMessage;
use keelway_format::{Charter, Hash, Item, Member, NsId, Prefix, PrefixMap, Seq, Statement, limits};
use keelway_marks::{mark, rule};
use keelway_raft::{Base, Config, Index, Proven};
use std::time::Duration;

pub(crate) fn charter(committee: Prefix, config: &Config<Member>) -> Charter {
    Charter {
        committee,
        generation: config.generation,
        members: config.voters.clone(),
        outgoing: config.outgoing.clone(),
    }
}

/// The entry that a certificate shows to be committed.
pub fn proven(&Statement { generation, term, index, .. }: &Statement) -> Proven {
    Proven { generation, term, index }
}

/// The prefixes carved out of a committee, at the tip.
pub struct Carved {
    /// Each with an index by which it was carved out. That is the very index, if it is past `known_from`.
    all: PrefixMap<Index>,
    known_from: Index,
    /// Those that are checked but not applied.
    pending: Vec<Prefix>,
    /// Whether the committed ones differ from their row.
    pub(crate) changed: bool,
}

impl Carved {
    pub fn new(committed: Vec<Prefix>, at: Index) -> Self {
        Self {
            known_from: at,
            changed: true,
            all: committed.into_iter().map(|prefix| (prefix, at)).collect(),
            pending: Vec::new(),
        }
    }

    pub fn covers(&self, ns: NsId) -> bool {
        self.all.longest(ns).is_some()
    }

    /// Whether an applied carve-out covers `ns`.
    pub(crate) fn has_given_away(&self, ns: NsId) -> bool {
        self.all.covering(ns).any(|(prefix, _)| !self.pending.contains(prefix))
    }

    /// Whether `prefix` is carved out, or lies under one that is.
    pub fn has(&self, prefix: &Prefix) -> bool {
        self.all.covering(*prefix.ids().start()).any(|(carved, _)| carved.bit_len() <= prefix.bit_len())
    }

    pub(crate) fn is_pending(&self, prefix: &Prefix) -> bool {
        self.pending.iter().any(|pending| pending == prefix || pending.is_above(prefix))
    }

    pub(crate) fn pending_count(&self) -> usize {
        self.pending.len()
    }

    pub fn from(&self, start: Prefix) -> impl Iterator<Item = Prefix> {
        self.all.range(start..).map(|(prefix, _)| *prefix)
    }

    /// Those from `start` on that had been carved out at `index`, unless that is too long ago to tell.
    pub(crate) fn as_of(&self, index: Index, start: Prefix) -> Option<impl Iterator<Item = Prefix>> {
        let is_carved = move |at: Index| at <= index || !rule("core.children_as_of_offer");
        let all = self.all.range(start..).filter(move |(_, at)| is_carved(**at));
        (index >= self.known_from).then(|| all.map(|(prefix, _)| *prefix))
    }

    pub fn committed(&self) -> Vec<Prefix> {
        self.all.keys().copied().filter(|prefix| !self.pending.contains(prefix)).collect()
    }

    pub fn rewind(&mut self) {
        for prefix in std::mem::take(&mut self.pending) {
            self.all.remove(&prefix);
        }
    }
}

impl Replica {
    /// Whether this committee orders `ns`, at the tip.
    pub fn owns(&self, ns: NsId) -> bool {
        self.committee.covers(ns) && !(self.carved.covers(ns) && rule("core.carve_at_tip"))
    }

    /// The lowest number that retention leaves to be read, at the tip. An earlier leader may have applied, and
    /// reported, a floor that this one has only checked.
    pub fn floor(&self, ns: NsId, host: &Host) -> Seq {
        self.floor_by(ns, &host.upkeep)
    }

    pub(crate) fn floor_by(&self, ns: NsId, upkeep: &crate::upkeep::Upkeep) -> Seq {
        if !rule("core.reads_go_by_the_agreed_floor") {
            return 1;
        }
        // After a restart, even the entry that set the retention may be only checked.
        let applied = upkeep.retention.floor(ns).unwrap_or(1);
        self.unapplied_ops().fold(applied, |highest, op| match op {
            Op::Trim { ns: trimmed, floor, .. } if *trimmed == ns => highest.max(*floor),
            _ => highest,
        })
    }

    /// Whether it has no more use for the namespaces under `child`.
    pub(crate) fn is_past_birth_of(&self, child: &Prefix) -> bool {
        self.carved.has(child) && !self.carved.is_pending(child) && self.import.is_none()
    }

    /// The members that the committee has, or is on its way to.
    pub fn aimed_at(&self) -> &[Member] {
        if self.ledger.aim.is_empty() { &self.raft.config().voters } else { &self.ledger.aim }
    }

    pub fn is_moving(&self) -> bool {
        let (config, aim) = (self.raft.config(), self.aimed_at());
        let arrived =
            aim.len() == config.voters.len() && aim.iter().all(|member| config.voters.contains(member));
        config.is_joint() || !arrived || !config.learners.is_empty()
    }

    pub(crate) fn can_carve(&self, prefix: &Prefix, index: Index) -> bool {
        self.committee.is_above(prefix) && !self.carved.has(prefix) && !self.raft.config_at(index).is_joint()
    }

    /// Checks an op of the entry at `index`, and brings it into the tip. Returns its item, if it has one.
    pub(crate) fn check_op(
        &mut self,
        op: &Op,
        index: Index,
        version: u16,
    ) -> Result<Option<Hash>, &'static str> {
        let own = || charter(self.committee, self.raft.config_at(index));
        match op {
            _ if op.since() > version => Err(crate::versions::TOO_NEW),
            Op::Carve(prefix) if self.can_carve(prefix, index) => {
                self.carved.all.insert(*prefix, index);
                self.carved.pending.push(*prefix);
                Ok(None)
            }
            Op::Aim(members) if (1..=limits::MEMBERS).contains(&members.len()) => Ok(None),
            Op::Certify(stated) if *stated == own() => Ok(Some(stated.leaf())),
            Op::Certify(stated)
                if self.carved.all.contains_key(&stated.committee)
                    && *stated == own().of_child(stated.committee) =>
            {
                Ok(Some(stated.leaf()))
            }
            Op::Unsure { .. } | Op::UnsureSince { .. } | Op::Sure | Op::Narrower { .. } => Ok(None),
            Op::Trim { ns, .. } if self.owns(*ns) => Ok(None),
            Op::Record(_) | Op::Pin | Op::Ticket(_) | Op::OldThrough { seq: 0, .. } => Ok(None),
            _ => Err("it makes a change that the committee cannot make"),
        }
    }

    /// Applies an op of the entry at `self.applied`.
    pub(super) fn apply_op(&mut self, op: &Op, host: &mut Host) {
        match op {
            Op::Carve(prefix) => {
                mark("core.carved");
                self.carved.pending.retain(|pending| pending != prefix);
                self.carved.changed = true;
                let under = self.carved.from(*prefix).skip(1).take_while(|longer| prefix.is_above(longer));
                let Base { term, config, .. } = self.raft.base_at(self.applied);
                let birth = Birth {
                    config,
                    term: if term >= crate::messages::ledger::LEAP { term } else { 0 },
                    seated: self.ledger.joints[1],
                    time: self.ledger.time,
                    early: self.ledger.early.clone(),
                    next_number: self.ledger.next_number,
                    carved: under.collect(),
                };
                self.ledger.births.insert(*prefix, birth);
            }
            Op::Aim(members) => {
                let after = members.iter().map(|member| member.number.saturating_add(1));
                self.ledger.next_number = after.fold(self.ledger.next_number, u32::max);
                (self.ledger.aim, self.ledger.pinned) = (members.clone(), false);
            }
            Op::Pin => self.ledger.pinned = true,
            Op::Unsure { width_ms } => self.ledger.early.open(self.ledger.time, *width_ms),
            Op::UnsureSince { since, width_ms } => {
                self.ledger.early.open_since(self.ledger.time.min(*since), *width_ms)
            }
            Op::Sure => self.ledger.early.close(self.ledger.time),
            Op::Narrower { width_ms } => self.ledger.early.narrow(self.ledger.time, *width_ms),
            Op::Ticket(ticket) => _ = host.apps.keep(**ticket, &mut host.storage),
            Op::Trim { ns, .. } if host.is_decreed_away(*ns, self.committee) => {}
            Op::Trim { ns, floor, .. } => {
                host.upkeep.take_floor((*ns, *floor, self.ledger.time), &mut host.storage)
            }
            Op::Certify(_) | Op::OldThrough { .. } => {}
            Op::Record(handovers) => {
                host.learn(handovers);
                for handover in handovers {
                    self.ledger.births.remove(&handover.item.committee);
                    host.viable.remove(&handover.item.committee);
                }
                self.tell_the_removed(host);
            }
        }
    }

    /// A log that ends before the latest charter was certified is an old one, even if that charter still names this
    /// member. It must not lead, and nor must any other like it, so the members that it shows are told too.
    pub fn heed_latest_charter(&mut self, host: &mut Host) {
        let generation = host.directory.latest(&self.committee).map_or(0, |latest| latest.generation);
        // A birth is certified by the parent.
        let Some(handover) =
            host.directory.handover(&self.committee, generation).filter(|one| !one.item.is_first())
        else {
            return;
        };
        self.raft.outrun(host.now.elapsed, proven(&handover.certificate.statement));
        if self.raft.config().generation < generation {
            mark("core.outrun_by_a_charter");
            for member in self.raft.config().all_voters().filter(|member| *member != self.seat.member) {
                host.out.notify(member.node, Notice::Chain(self.committee));
            }
        }
    }

    /// A log that lacks what its committee has certified is an old one too.
    pub fn heed(&mut self, signed: &Statement, now: Duration) {
        let own = (self.committee, self.seat.era());
        if (signed.committee, signed.era()) == own {
            self.raft.outrun(now, proven(signed));
        }
    }

    /// One that lacks a birth would go on ordering the child's namespaces.
    pub(crate) fn heed_birth(&mut self, signed: &Statement, now: Duration) {
        if rule("core.births_stop_old_parents") {
            self.heed(signed, now);
        }
    }

    /// The same for every birth that this node knows of.
    pub fn heed_births(&mut self, host: &Host) {
        for birth in host.directory.births_under(self.committee) {
            self.heed_birth(&birth.certificate.statement, host.now.elapsed);
        }
    }

    /// Whether it has carved `ns` out, and has yet to record that child's birth.
    pub fn is_bearing(&self, ns: NsId) -> bool {
        self.carved.is_pending(&Prefix::whole(ns)) || self.ledger.births.keys().any(|child| child.covers(ns))
    }

    /// The members of the charter before the latest learn from the leader whether they are still wanted.
    fn tell_the_removed(&self, host: &mut Host) {
        let Some(latest) = host.directory.latest(&self.committee).filter(|_| self.raft.is_leader()) else {
            return;
        };
        let before =
            latest.generation.checked_sub(1).and_then(|at| host.directory.charter(&self.committee, at));
        for member in
            before.iter().flat_map(|before| &before.outgoing).filter(|old| !latest.members.contains(old))
        {
            host.out.notify(member.node, Notice::Chain(self.committee));
        }
    }

    /// Tells a replica that has written to this one that it is no longer wanted, if that is so.
    pub(super) fn dismiss_if_stray(&self, from: Member, host: &mut Host) {
        if self.raft.config().is_member(from) || self.raft.config_at(self.applied).is_member(from) {
            return;
        }
        host.out.notify(from.node, Notice::Chain(self.committee));
        if self.raft.is_leader() && from.number < self.ledger.next_number && !self.ledger.aim.contains(&from)
        {
            host.out.post(self.envelope(from), MemberMessage::Dismiss);
        }
    }
}
