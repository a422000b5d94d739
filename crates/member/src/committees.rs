//! The replicas that a node holds: their births, admissions and removals, and whose turn it is to run.
//!
//! A replica comes only from the founding policy, a decree's seed, a carve-out that this node has applied, or an
//! admission by a member of a verified charter. It never comes from a vote or an append, and never
//! takes the place of one that is here or that this node has left under that member number.
//!
//! A replica whose seat names another key than the node's is *dormant*, and gives way when the new key is admitted.

use crate::backlog::Backlog;
use crate::host::{Host, Notice};
use crate::messages::peer::{Envelope, MemberMessage};
use crate::messages::record::{Origin, Record, Row, Seat, Step};
use crate::replica::{Replica, Saved};
use crate::{Effect, Event};
use bytes::Bytes;
use keelway_format::{DiskId, Era, Handover, Member, NsId, Prefix, PrefixMap, PublicKey, first_generation};
use keelway_marks::{mark, rule};
use keelway_raft::Message::{Ack, Doubt, Miss, Resign};
use keelway_raft::Vote;
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Longer than any election takes.
const STRANDED_AFTER: Duration = Duration::from_secs(5);

pub struct Committees {
    pub disk: DiskId,
    pub backlog: Backlog,
    replicas: PrefixMap<Box<Replica>>,
    tombstones: BTreeMap<Prefix, u32>,
    /// To be driven in this poll.
    dirty: BTreeSet<Prefix>,
    /// To be driven when the disk has done something.
    awaiting_disk: BTreeSet<Prefix>,
    /// Changed since the last checkpoint.
    unsaved: BTreeSet<Prefix>,
    timers: BTreeSet<(Duration, Prefix)>,
    /// Children that start once the index has this epoch on disk, and with it their namespaces.
    unborn: BTreeMap<Prefix, (u64, Seat, Origin)>,
}

/// An empty seat that this node has rightly been offered. It may [take](Committees::admit) it unless a recovery has yet
/// to clear the committee's range.
pub struct Admission {
    envelope: Envelope,
    seat: Seat,
    /// Whether it takes the place of a learner's seat, or of a dormant one.
    replaces: bool,
}

impl Committees {
    pub fn new(
        disk: DiskId,
        saved: BTreeMap<Prefix, Saved>,
        tombstones: BTreeMap<Prefix, u32>,
        host: &mut Host,
    ) -> Self {
        // Forgetting may have been cut short.
        for committee in tombstones.keys() {
            let epoch = host.storage.sync();
            match saved.contains_key(committee) {
                true => host.upkeep.leave(*committee, epoch),
                false => host.out.effect(Effect::ForgetOnceServed(*committee)),
            }
        }
        let dirty: BTreeSet<Prefix> = saved.keys().copied().collect();
        let replica = |(committee, saved)| {
            let mut replica = Box::new(Replica::new(committee, saved, host));
            if rule("core.stored_births_are_heeded") {
                replica.heed_births(host);
            }
            host.leaps.note(&replica);
            (committee, replica)
        };
        Self {
            disk,
            backlog: Backlog::default(),
            replicas: saved.into_iter().map(replica).collect(),
            // Some may be known from the journal alone, and need their rows at the next checkpoint.
            unsaved: dirty.iter().chain(tombstones.keys()).copied().collect(),
            tombstones,
            dirty,
            awaiting_disk: BTreeSet::new(),
            timers: BTreeSet::new(),
            unborn: BTreeMap::new(),
        }
    }

    pub fn get(&self, committee: &Prefix) -> Option<&Replica> {
        self.replicas.get(committee).map(|replica| &**replica)
    }

    /// The replica, which is driven in the next poll.
    pub fn touch(&mut self, committee: &Prefix) -> Option<&mut Replica> {
        let replica = self.replicas.get_mut(committee)?;
        self.dirty.insert(*committee);
        Some(replica)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.values().map(|replica| &**replica)
    }

    /// The replicas from this prefix on.
    pub fn from(&self, start: Prefix) -> impl Iterator<Item = &Replica> {
        self.replicas.range(start..).map(|(_, replica)| &**replica)
    }

    /// The nodes that sit with this one, some more than once.
    pub fn colleagues(&self) -> impl Iterator<Item = PublicKey> {
        self.iter().flat_map(|replica| replica.raft.config().members()).map(|member| member.node)
    }

    /// Shows `visit` every replica, and drives those for which it returns true.
    pub fn visit(&mut self, mut visit: impl FnMut(&mut Replica) -> bool) {
        for committee in self.replicas.keys().copied().collect::<Vec<_>>() {
            if self.replicas.get_mut(&committee).is_some_and(|replica| visit(replica)) {
                self.dirty.insert(committee);
            }
        }
    }

    /// This node's committees above `committee`, nearest first.
    pub fn ancestors(&self, committee: Prefix) -> Vec<Prefix> {
        let covering = self.replicas.covering(*committee.ids().start());
        covering.map(|(prefix, _)| *prefix).filter(|prefix| prefix.is_above(&committee)).collect()
    }

    /// The replica that orders `ns`, or may once it has caught up. It is driven in the next poll.
    pub fn owner(&mut self, ns: NsId) -> Option<&mut Replica> {
        let (committee, replica) = self.replicas.longest(ns)?;
        let committee = *committee;
        let unborn = self.unborn.keys().any(|child| child.covers(ns));
        if unborn || replica.owns(ns) || replica.carved.pending_count() > 0 {
            self.touch(&committee)
        } else {
            None
        }
    }

    /// The committees here under one that this node has left. None while a replica above it may still
    /// need its namespaces, to replay batches from before the carve-out.
    pub(crate) fn kept_under(&self, left: Prefix) -> Option<Vec<Prefix>> {
        // A discarded replica must not wait for an empty one, which may be a newcomer that nobody wants any more.
        let is_idle =
            |above: &Replica| above.applied == 0 && !above.is_importing() && self.get(&left).is_some();
        let is_past =
            |above: &Prefix| self.replicas[above].is_past_birth_of(&left) || is_idle(&self.replicas[above]);
        // A discarded replica is still here.
        let under = self.replicas.range(left..).map(|(prefix, _)| prefix);
        let under = under.skip_while(|one| **one == left);
        let held = under.take_while(|one| left.is_above(one));
        let kept = held.chain(self.unborn.keys()).copied();
        self.ancestors(left).iter().all(is_past).then(|| kept.collect())
    }

    /// Whether a replica here below `left` covers `ns`.
    pub fn keeps_under(&self, left: Prefix, ns: NsId) -> bool {
        self.replicas.longest(ns).is_some_and(|(committee, _)| left.is_above(committee))
    }

    /// Whether no replica here has a use for what the index holds of `committee`. One that 0.4.0 has discarded is
    /// empty, and keeps its seat beside its tombstone.
    pub(crate) fn is_vacated(&self, committee: &Prefix) -> bool {
        let is_discarded = |one: &Replica| one.applied == 0 && self.has_left(committee, one.seat.member);
        self.get(committee).is_none_or(is_discarded)
    }

    /// Whether the nearest committee here above `child` takes its namespaces for its own.
    pub fn has_missed(&self, child: Prefix) -> bool {
        let parent = self.ancestors(child).first().map(|parent| &self.replicas[parent]);
        parent.is_some_and(|parent| parent.applied > 0 && !parent.carved.has(&child))
            && rule("core.missed_births_are_fetched")
    }

    fn has_left(&self, committee: &Prefix, member: Member) -> bool {
        rule("core.tombstones") && self.tombstones.get(committee).is_some_and(|left| *left >= member.number)
    }

    /// Makes a replica, unless there is one or there has been. Returns it if it is new.
    pub(crate) fn create(
        &mut self,
        committee: Prefix,
        seat: Seat,
        origin: Origin,
        host: &mut Host,
    ) -> Option<&mut Replica> {
        if self.replicas.contains_key(&committee)
            || self.has_left(&committee, seat.member)
            || is_replaced(&committee, seat, host)
        {
            return None;
        }
        host.storage
            .append(&Record::Replica(committee, Step::Create(seat, Box::new(origin.clone()))), Bytes::new());
        host.storage.touch();
        host.out.event(Event::Joined(committee));
        host.upkeep.retention.join(committee);
        let saved = Saved::new(seat, Vote::default(), origin);
        let replica = Box::new(Replica::new(committee, saved, host));
        self.replicas.insert(committee, replica);
        self.touch(&committee)
    }

    /// Starts a replica of a committee that the founding policy or a decree begins. Its first member stands first.
    pub fn found(&mut self, committee: Prefix, seat: Seat, origin: Origin, host: &mut Host) {
        let is_first = origin.base.config.voters.first() == Some(&seat.member);
        match self.create(committee, seat, origin, host).filter(|replica| !replica.raft.gated()) {
            Some(replica) if is_first => replica.raft.campaign(host.now.elapsed),
            Some(replica) => replica.defers_until = host.now.elapsed + host.tuning.head_start,
            None => {}
        }
    }

    /// Drops the tombstones and the unborn children that a new decree replaces. Returns the replicas that it replaces,
    /// which the node must remove before it calls [`Self::leave_to_era`].
    pub fn begin_era(&mut self, era: Era, host: &mut Host) -> Vec<Prefix> {
        self.unborn.retain(|child, (_, seat, _)| !is_replaced(child, *seat, host));
        for (committee, _) in self.tombstones.extract_if(.., |one, _| host.directory.era_at(one) == era) {
            host.storage.delete(Row::Tombstone(committee));
        }
        let replaced = self.iter().filter(|one| is_replaced(&one.committee, one.seat, host));
        replaced.map(|one| one.committee).collect()
    }

    /// Has the replicas that remain let go of the namespaces which a new decree has taken.
    pub fn leave_to_era(&mut self, era: Era, host: &mut Host) {
        host.viable.retain(|child| host.directory.era_at(child) != era);
        // A parent that lags may be copying namespaces that it must now leave alone.
        let decree = host.directory.decree(era).expect("it was stored");
        let parents = decree.decree.committees.iter().flat_map(|new| self.ancestors(new.committee));
        for parent in BTreeSet::from_iter(parents) {
            self.touch(&parent).expect("it was listed").end_import();
        }
    }

    fn retire(&mut self, committee: Prefix, host: &mut Host) {
        let Some(replica) = self.get(&committee) else { return };
        let seat = replica.seat;
        // It may hold the first entries of children in which it never had a seat.
        let is_known = |child: Prefix| {
            self.get(&child).is_some()
                || self.tombstones.contains_key(&child)
                || host.upkeep.has_sought(&child)
        };
        // Even a move that it took part in may be old news: a node cannot tell how long a message has waited.
        let needs_proof = is_left_out(replica, host) || !replica.carved.from(committee).all(is_known);
        mark("core.retired");
        self.remove(committee, host);
        self.tombstones.insert(committee, seat.member.number);
        host.storage.append(&Record::Replica(committee, Step::Retire), Bytes::new());
        let epoch = host.storage.sync();
        if needs_proof {
            host.out.effect(Effect::ForgetOnceServed(committee))
        } else {
            host.upkeep.leave(committee, epoch)
        }
    }

    /// It first applies all that it knows to be committed, since it may hold the last copy.
    fn retire_if_left_out(&mut self, committee: Prefix, host: &mut Host) {
        let is_replaying = |one: &Replica| {
            one.is_replaying() && !one.is_importing() && rule("core.former_members_end_their_replay")
        };
        let is_due = |one: &Replica| is_left_out(one, host) && !is_replaying(one);
        if self.get(&committee).is_some_and(is_due) {
            self.retire(committee, host);
        }
    }

    /// Forgets the namespaces of a committee that has no replica here.
    pub fn forget(&mut self, committee: Prefix, host: &mut Host) {
        host.upkeep.leave(committee, host.storage.sync());
        // An offer from before the birth was recorded promises these namespaces.
        for parent in self.ancestors(committee) {
            self.touch(&parent).expect("it was listed").stamp = host.random.next_u64();
        }
    }

    /// Drops a replica, and leaves no tombstone.
    pub fn remove(&mut self, committee: Prefix, host: &mut Host) {
        let replica = self.replicas.remove(&committee).expect("it has a seat");
        host.leaps.leave(&committee);
        host.out.effect(Effect::Left(committee));
        self.backlog.set(committee, 0);
        if let Some(at) = replica.timer {
            self.timers.remove(&(at, committee));
        }
        replica.retire(host);
        host.storage.leave(&committee);
        host.out.event(Event::Left(committee));
        self.unsaved.insert(committee);
        for ancestor in self.ancestors(committee) {
            self.replicas.get_mut(&ancestor).expect("it was listed").stamp = host.random.next_u64();
        }
    }

    #[must_use]
    pub fn receive(
        &mut self,
        envelope: Envelope,
        message: MemberMessage,
        host: &mut Host,
    ) -> Option<Admission> {
        message.parts().find_map(|part| self.receive_part(envelope, part, host))
    }

    fn receive_part(
        &mut self,
        envelope: Envelope,
        message: MemberMessage,
        host: &mut Host,
    ) -> Option<Admission> {
        let Envelope { committee, from, to, era } = envelope;
        let is_for_this_disk = to.disk == self.disk;
        if to.node != host.out.me || !(is_for_this_disk || rule("core.lost_disks_resign")) {
            return None;
        }
        let seated = self.get(&committee).is_some_and(|replica| replica.seat.member == to);
        // Trap 30: this node answers pings, so a follower would stay with it for ever.
        if let MemberMessage::Raft(Ack { term, .. } | Miss { term, .. } | Doubt { term }) = message
            && !seated
            && rule("core.empty_seats_resign")
        {
            mark("core.follower_of_a_seat_given_up");
            host.out.post(envelope.back(), MemberMessage::Raft(Resign { term }));
        }
        if !is_for_this_disk {
            mark("core.message_for_another_disk");
            return None;
        }
        match message {
            MemberMessage::Admit { generation, chain } if !seated => {
                return self.judge_admission(envelope, generation, &chain, host);
            }
            MemberMessage::Dismiss
                if seated
                    && is_left_out(&self.replicas[&committee], host)
                    && rule("core.known_charters_end_seats") =>
            {
                self.retire_if_left_out(committee, host)
            }
            MemberMessage::Dismiss if seated => {
                let voter = self.replicas[&committee].raft.config().is_voter(to);
                let charter = host.directory.latest(&committee);
                let has =
                    |member| charter.is_some_and(|charter| charter.everyone().any(|one| *one == member));
                if has(from) && !has(to) && !voter {
                    self.retire(committee, host);
                }
            }
            MemberMessage::Offer(_) | MemberMessage::BareOffer(_)
                if seated && self.is_vacated(&committee) && host.upkeep.has_yet_to_forget(&committee) => {}
            _ if seated
                && is_left_out(&self.replicas[&committee], host)
                && rule("core.known_charters_end_seats") => {}
            message if seated => self.touch(&committee).expect("it is seated").receive(from, message, host),
            MemberMessage::Raft(_) | MemberMessage::Offer(_) | MemberMessage::BareOffer(_) => {
                if let Some(parent) = self.bearer(committee, era) {
                    let is_unborn = self.unborn.contains_key(&committee);
                    if self.is_stranded(parent, committee, host) {
                        host.out.post(envelope.back(), MemberMessage::Missing);
                    }
                    let parent = self.touch(&parent).expect("it was listed");
                    if parent.carved.is_pending(&committee) || is_unborn {
                        parent.early.insert(committee, (envelope, message));
                    } else if rule("core.stale_parents_ask_their_leader") {
                        // The parent is behind, perhaps because it has been removed and not told.
                        parent.remind_leader(host.now.elapsed);
                    }
                } else if self.has_left(&committee, to) {
                    host.out.notify(from.node, Notice::Chain(committee));
                } else {
                    host.out.post(envelope.back(), MemberMessage::Missing);
                }
            }
            _ => {}
        }
        None
    }

    /// The committee here that will yet make this child from its own state. An empty replica must not
    /// forestall that, since this node may be part of the only majority that holds the child's entries.
    fn bearer(&self, child: Prefix, era: Era) -> Option<Prefix> {
        self.ancestors(child).into_iter().find(|ancestor| {
            let ancestor = &self.replicas[ancestor];
            let has_state = ancestor.applied > 0 && !self.tombstones.contains_key(&child);
            let to_come = !ancestor.carved.has(&child) || ancestor.carved.is_pending(&child);
            ancestor.seat.era() == era && (has_state && to_come || self.is_being_born(child))
        })
    }

    /// Whether `bearer` has long had no leader, and so may never get as far as making `child`. A child whose birth is
    /// on record has a majority that holds its entries, so it need not wait for that.
    fn is_stranded(&self, bearer: Prefix, child: Prefix, host: &Host) -> bool {
        let since = self.replicas[&bearer].leaderless_since;
        since.is_some_and(|since| since + STRANDED_AFTER <= host.now.elapsed)
            && !self.is_being_born(child)
            && rule("core.children_outlive_their_parents")
    }

    fn is_being_born(&self, child: Prefix) -> bool {
        self.unborn.keys().any(|unborn| *unborn == child || unborn.is_above(&child))
    }

    fn judge_admission(
        &self,
        envelope: Envelope,
        generation: u64,
        chain: &[Handover],
        host: &mut Host,
    ) -> Option<Admission> {
        let Envelope { committee, from, to, era } = envelope;
        if !host.learn_from(from.node, chain) {
            return None;
        }
        let charter = host.directory.latest(&committee).filter(|charter| charter.era() == era)?;
        let has = |member| charter.everyone().any(|one| *one == member);
        let seat =
            Seat { member: to, generation: generation.clamp(first_generation(era), charter.generation + 1) };
        let is_to_come =
            self.bearer(committee, era).is_some_and(|bearer| !self.is_stranded(bearer, committee, host));
        if !has(from) || (!has(to) && charter.generation > generation) || is_to_come {
            return None;
        }
        if host.upkeep.forgetting.is_some() {
            mark("core.admission_waits_for_forgetting");
            return None;
        }
        // A learner's seat is given up for a later one. A voter's is not, whatever another node says.
        let is_spent = |old: &Replica| {
            let is_unwanted = !has(old.seat.member) && !old.raft.config().is_voter(old.seat.member);
            let has_replayed = !old.is_replaying() || !rule("core.dormant_seats_end_their_replay");
            let gives_way = old.is_dormant(host) && has_replayed && rule("core.dormant_seats_give_way");
            old.seat.member.number < to.number && (is_unwanted || gives_way)
        };
        Some(Admission { envelope, seat, replaces: self.get(&committee).is_some_and(is_spent) })
    }

    pub fn admit(&mut self, Admission { envelope, seat, replaces }: Admission, host: &mut Host) {
        let committee = envelope.committee;
        if replaces {
            self.retire(committee, host);
        }
        if self.create(committee, seat, Origin::default(), host).is_some() {
            mark("core.admitted");
            host.out.post(envelope.back(), MemberMessage::Raft(keelway_raft::Message::Seek));
        }
    }

    /// The directory has a new charter for `committee`.
    pub fn learned(&mut self, committee: Prefix, host: &mut Host) {
        self.dirty.extend(self.ancestors(committee));
        if let Some(birth) = host.directory.birth(&committee).map(|birth| birth.certificate.statement)
            && let Some(parent) = self.replicas.get_mut(&birth.committee)
            && (parent.seat.era() == birth.era() || !rule("core.eras_do_not_mix"))
        {
            parent.raft.learn_commit(birth.index, birth.term);
            parent.heed_birth(&birth, host.now.elapsed);
        }
        if let Some(replica) = self.touch(&committee) {
            replica.heed_latest_charter(host);
            self.retire_if_left_out(committee, host);
        }
    }

    pub fn disk_done(&mut self) {
        self.dirty.append(&mut self.awaiting_disk);
    }

    pub fn is_dirty(&self) -> bool {
        !self.dirty.is_empty()
    }

    pub fn fire_timers(&mut self, now: Duration) {
        while let Some(&(at, committee)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.timers.remove(&(at, committee));
            if let Some(replica) = self.touch(&committee) {
                replica.timer = None;
                replica.reminder.take_if(|at| *at <= now);
            }
        }
    }

    /// The next replica to drive. A round begins with [`Self::bear`], and goes on until there is none.
    pub fn next_due(&mut self) -> Option<&mut Replica> {
        let due =
            std::iter::from_fn(|| self.dirty.pop_first()).find(|one| self.replicas.contains_key(one))?;
        self.replicas.get_mut(&due).map(|replica| &mut **replica)
    }

    /// Acts on what driving a replica has changed.
    pub fn driven(&mut self, committee: Prefix, host: &mut Host) {
        let replica = self.replicas.get_mut(&committee).expect("it was driven");
        host.leaps.note(replica);
        self.backlog.set(committee, replica.raft.spare_bytes(replica.applied));
        self.unsaved.insert(committee);
        if replica.awaits_disk() {
            self.awaiting_disk.insert(committee);
        }
        replica.reminder = replica.reminder.into_iter().chain(replica.wake_at).min();
        let deadline = replica.deadline().filter(|_| !replica.is_dormant(host));
        // A timer that outlived its deadline would wake a quiet node for nothing.
        let timer = deadline.into_iter().chain(replica.reminder).min();
        if timer != replica.timer {
            if let Some(old) = std::mem::replace(&mut replica.timer, timer) {
                self.timers.remove(&(old, committee));
            }
            self.timers.extend(timer.map(|at| (at, committee)));
        }
        if replica.is_viable(host)
            && host.directory.latest(&committee).is_none()
            && host.viable.insert(committee)
        {
            self.dirty.extend(self.ancestors(committee));
        }
        self.conceive(committee, host);
        // The charter may have been known before the replica was seeded, or had ended its replay.
        if rule("core.known_charters_end_seats") {
            self.retire_if_left_out(committee, host);
        }
    }

    pub fn end_round(&mut self, host: &mut Host) {
        crate::leaps::judge_births(self, host);
        while let Some((committee, excess)) = self.backlog.excess(host.tuning.log_window_bytes)
            && rule("core.backlog_has_one_bound")
        {
            mark("core.backlog_gives_way");
            let replica = self.replicas.get_mut(&committee).expect("a retired replica keeps nothing");
            replica.raft.release(replica.applied, excess);
            self.backlog.set(committee, replica.raft.spare_bytes(replica.applied));
        }
    }

    /// Plans the children that this committee has carved out and that are not here yet.
    fn conceive(&mut self, committee: Prefix, host: &mut Host) {
        let parent = &self.replicas[&committee];
        let seat = Seat { member: parent.seat.member, generation: first_generation(parent.seat.era()) };
        for (child, birth) in &parent.ledger.births {
            let is_new = !(self.replicas.contains_key(child) || self.unborn.contains_key(child));
            if is_new
                && !is_replaced(child, seat, host)
                && birth.config.is_voter(seat.member)
                && !self.has_left(child, seat.member)
            {
                let mut origin = birth.clone().origin();
                if !rule("core.child_inherits_gate") {
                    origin.base.config.rejoins.retain(|(member, _)| *member != seat.member);
                    origin.base.config.rejoins.push((seat.member, host.start));
                }
                self.unborn.insert(*child, (host.storage.sync(), seat, origin));
            }
        }
    }

    /// Starts the children whose namespaces are on disk.
    pub fn bear(&mut self, host: &mut Host) {
        let synced = host.storage.synced;
        let due: Vec<_> = self.unborn.extract_if(.., |_, (epoch, ..)| *epoch <= synced).collect();
        for (child, (_, seat, origin)) in due {
            mark("core.child_born");
            let parent = self.ancestors(child).first().and_then(|parent| self.replicas.get_mut(parent));
            let (leads, early) =
                parent.map_or((false, None), |parent| (parent.lead.is_some(), parent.early.remove(&child)));
            let Some(replica) = self.create(child, seat, origin, host) else { continue };
            if leads {
                replica.raft.campaign(host.now.elapsed);
            }
            if let Some((envelope, message)) = early {
                // No admission is kept for a child.
                _ = self.receive(envelope, message, host);
            }
            // It may have moved on while this node was behind.
            host.learned.extend(host.directory.latest(&child).map(|_| child));
        }
    }

    /// For a change that calls for no drive.
    pub fn lead_of(&mut self, committee: &Prefix) -> Option<&mut crate::lead::Lead> {
        self.replicas.get_mut(committee)?.lead.as_deref_mut()
    }

    /// Puts the rows of the replicas that have changed. All of them have been driven.
    pub fn checkpoint(&mut self, host: &mut Host) {
        for committee in std::mem::take(&mut self.unsaved) {
            if let Some(number) = self.tombstones.get(&committee) {
                host.storage.put(Row::Tombstone(committee), number);
            }
            match self.replicas.get_mut(&committee) {
                Some(replica) => replica.checkpoint(host),
                None => {
                    host.catch_up.approvals.remove(&committee);
                    [Row::Replica, Row::Carved, Row::Approvals]
                        .into_iter()
                        .for_each(|row| host.storage.delete(row(committee)));
                }
            }
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.timers.first().map(|(at, _)| *at)
    }
}

fn is_left_out(Replica { committee, seat, .. }: &Replica, host: &Host) -> bool {
    host.directory.latest(committee).is_some_and(|charter| {
        charter.generation > seat.generation && !charter.everyone().any(|member| *member == seat.member)
    })
}

fn is_replaced(committee: &Prefix, seat: Seat, host: &Host) -> bool {
    seat.era() < host.directory.era_at(committee) && rule("core.decrees_stop_replicas")
}
