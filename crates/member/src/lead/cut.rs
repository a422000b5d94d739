//! Makes a batch: the one place where writes get numbers.

use super::Lead;
use super::flight::Answers;
use super::heads::Due;
use super::queue::Queue;
use super::recheck::Recheck;
use super::sites::{Map, Whereabouts};
use super::tails::Tails;
use super::thaw::{self, Thaw};
use super::time::Stamp;
use crate::Tuning;
use crate::admission::Apps;
use crate::frontend::Answer;
use crate::host::{BUSY_RETRY_MS, Host};
use crate::messages::batch::{Batch, Header, Op, Section, Writes};
use crate::messages::peer::MemberMessage;
use crate::reads::arrears;
use crate::replica::Replica;
use crate::spaces::{Tip, WARM_WRITES};
use crate::{unread, versions};
use keelway_flow::{Stage, Waits};
use keelway_format::wire::Query;
use keelway_format::{
    Decline, Era, Hash, Hashed, Item, ItemTree, Member, NotYet, NsId, Placement, Prefix, Receipt, Retention,
    Seq, Time, Token, Verdict, challenge,
};
use keelway_log::Decision;
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, OVERHEAD_BYTES, Question, What, is_revocation};
use keelway_raft::Index;
use keelway_recover::{TAIL_BYTES, Withheld};
use keelway_roster::version::Version;
use keelway_store::Growth;
use std::sync::Arc;
use std::time::Duration;

const MAX_SECTIONS: usize = 1024;
const MAX_OPS: usize = 256;
/// A batch takes no further op past this. Each birth's record holds the committee's whole chain.
const OPS_BYTES: usize = 1 << 20;
/// How many of a namespace's writes have their IDs looked up together.
const LOOKUP_AHEAD: usize = 4096;
/// The answer to a write that may be too late, while the members' clocks leave that open.
const TIME_IN_DOUBT: Decline = Decline::Busy { retry_ms: 250 };

#[derive(Default)]
struct Draft {
    index: Index,
    version: Version,
    /// [`crate::View::may_lag`].
    may_lag: bool,
    stamp: Stamp,
    header: Header,
    writes: Writes,
    /// What its requests counted for in their queues.
    bytes: usize,
    /// Their waits at this node, each times its bytes.
    waited_byte_us: u64,
    waits: Waits,
    leaves: Vec<Hash>,
    growths: Vec<Growth>,
    answers: Answers,
    /// What data is told, if the present section takes only changes of policy for want of disk.
    bar_to_data: Option<Decline>,
}

/// One namespace's turn in a batch.
struct Turn<'a> {
    ns: NsId,
    committee: Prefix,
    era: Era,
    /// About how many bytes of requests to take.
    share: usize,
    /// The lowest number that its retention leaves to be read, if the members are known to agree on it.
    floor: Option<Seq>,
    /// That number whether or not they agree. It is seldom needed.
    any_floor: &'a dyn Fn() -> Seq,
    /// Entries that were stamped before this have aged out.
    aged: Time,
    withheld: Option<&'a Withheld>,
    tip: &'a mut Tip,
    apps: &'a mut Apps,
    voters: &'a [Member],
    whereabouts: &'a Whereabouts,
    map: Map<'a>,
    tuning: &'a Tuning,
    now: Duration,
}

impl Draft {
    fn state(&mut self, item: &impl Item) -> u32 {
        self.leaves.push(item.leaf());
        self.leaves.len() as u32 - 1
    }

    fn settle(&mut self, ask: &Ask, write: &Hashed, verdict: Verdict) {
        let position = self.state(&Receipt { ns: write.body.ns, write: write.hash, verdict });
        self.tell(ask, position, verdict);
    }

    fn tell(&mut self, ask: &Ask, position: u32, verdict: Verdict) {
        self.answers.push(ask.asker, ask.tag, Answer::Verdict { position, verdict });
        self.answers.gateway = Some(ask.asker.gateway);
    }

    /// Saves the next write of `queue`, which resumes its namespace, after those that were withheld. Returns its request,
    /// unless it cannot land. The items are stated as in [`Lead::section`].
    fn thaw(&mut self, thaw: &Thaw, queue: &mut Queue, committee: Prefix, tip: &mut Tip) -> Option<Ask> {
        let (now, write) = (self.header.time, queue.writes().next()?.clone());
        let (ns, before) = (write.body.ns, thaw.before(&write, tip, now)?);
        let (ask, last) = (queue.pop_write()?, [(now, &write)]);
        for writes in before.chunk_by(|a, b| a.0 == b.0).chain([&last[..]]) {
            let (time, start) = (writes[0].0, self.writes.len());
            let mut section = Section::new(ns, tip.log.size() + 1, time);
            let mut growing = tip.grow(committee, ns, time, writes.len());
            for (_, write) in writes {
                self.writes.push(write, &mut section.accepted);
                growing.append(write);
            }
            self.growths.extend(growing.finish(start, section.accepted.len as usize, Some(&mut self.leaves)));
            self.state(&tip.log.head(time));
            self.bytes += section.accepted.len as usize;
            self.header.sections.push(section);
        }
        self.tell(&ask, self.leaves.len() as u32 - 2, Verdict::Saved(tip.log.size()));
        self.header.ops.push(Op::OldThrough { ns, seq: 0 });
        self.answers.heads.push(Due { ns, has_grown: true });
        mark("core.withheld_entries_saved");
        Some(ask)
    }

    fn decline(&mut self, ask: &Ask, why: Decline) {
        self.answers.push(ask.asker, ask.tag, Answer::Declined(unread::put_off(why, self.may_lag)));
    }
}

impl Lead {
    /// Gives each ready namespace a turn, and proposes what comes of it, if anything does.
    pub(super) fn cut(&mut self, stamp: Stamp, replica: &mut Replica, host: &mut Host) {
        let (now, committee, era) = (host.now.elapsed, replica.committee, replica.seat.era());
        let voters = Vec::from_iter(replica.raft.config().all_voters());
        let (bar_to_data, whereabouts) = (replica.bar_to_data(host), self.whereabouts(replica));
        let mut draft = Draft {
            index: replica.raft.last_index() + 1,
            version: host.version(),
            may_lag: host.view.may_lag,
            stamp,
            ..Draft::default()
        };
        draft.header.time = stamp.time;
        let turns = self.queues.start_round(stamp.time, now).min(MAX_SECTIONS);
        let fair = self.queues.fair_share(host.tuning.batch_bytes, MAX_SECTIONS);
        let fair = fair.filter(|_| rule("core.unused_shares_are_passed_on")).unwrap_or(0);
        let tails = Tails::of(replica);
        for turn in 0..turns {
            let Some(room) = host.tuning.batch_bytes.checked_sub(draft.bytes) else { break };
            let (ns, mut queue) = self.queues.take_turn().expect("it was counted");
            if !replica.owns(ns) {
                mark("core.parked_for_child");
                self.parked.extend(queue.asks().map(|ask| (ask.asker.gateway, ns)));
                continue;
            }
            let (is_bulk, before) = (self.company.is_bulk(ns, &queue, &host.tuning, now), draft.writes.len());
            let allowed =
                if is_bulk { self.room_for_bulk(draft.answers.bulk_bytes, &host.tuning) } else { Some(room) };
            let room_in_tail = tails.room_for(ns);
            self.full_at = room_in_tail.map_or(Some(replica.raft.commit()), |_| self.full_at);
            let allowed = allowed.max(queue.urgent_share()).min(room_in_tail);
            let Some(share) = allowed.map(|allowed| allowed.min(fair.clamp(room / (turns - turn), room)))
            else {
                self.queues.set_aside(ns, queue);
                continue;
            };
            let tip = host.spaces.want(ns, committee, draft.header.time, now, &mut host.storage);
            let is_free = tip.map(|tip| tip.is_free_for(committee));
            // Followers check batches in order, so one that has yet to load the namespace would hold up all others.
            let is_alone = replica.raft.config().members().count() == 1;
            let warm_at = is_free.map(|_| host.spaces.warm_at(ns)).filter(|at| *at > now && !is_alone);
            if let Some(at) = warm_at.or((is_free == Some(false)).then_some(now + super::WARMING)) {
                self.warming.insert(self.warming.partition_point(|(other, _)| *other <= at), (at, ns));
            }
            let ready = is_free == Some(true)
                && warm_at.is_none()
                && (host.spaces.prepare(ns, committee, queue.writes().take(1))
                    || host.spaces.prepare(ns, committee, queue.writes().take(LOOKUP_AHEAD)));
            let withheld = host.upkeep.withheld.of(ns, era).cloned();
            let thaw = withheld
                .as_ref()
                .filter(|_| ready)
                .and_then(|withheld| Thaw::of(withheld, queue.writes().next()?, &host.spaces.tip(ns)?.log));
            let ready =
                ready && thaw.as_ref().is_none_or(|thaw| host.spaces.prepare(ns, committee, thaw.writes()));
            // A long tail leaves no room in its batch for anything else.
            if thaw
                .as_ref()
                .is_some_and(|thaw| ready && thaw.bytes() > room && !draft.header.sections.is_empty())
            {
                self.queues.set_aside(ns, queue);
                break;
            }
            if let Some((thaw, tip)) = thaw.filter(|_| ready).zip(host.spaces.tip(ns))
                && let Some(ask) = draft.thaw(&thaw, &mut queue, committee, tip)
            {
                self.pool.took(ask.asker.gateway, ask.bytes);
                self.queues.put_back(ns, queue, false);
                continue;
            }
            // Operators must be able to add a node that has room.
            let is_roster = ns == host.directory.network() && rule("core.the_roster_uses_the_reserve");
            draft.bar_to_data =
                bar_to_data.filter(|_| !is_roster || host.upkeep.is_down_to_the_last(&host.tuning));
            let is_agreed = !queue.queries.is_empty() && !host.upkeep.retention.is_inherited(ns);
            let floor = is_agreed.then(|| replica.floor(ns, host));
            let aged = floor.and_then(|_| self.aged(ns, replica, host)).unwrap_or_default();
            let has_turn = ready && !Recheck::defers(&queue, host.spaces.policy(ns), stamp, now);
            if let Some(tip) = host.spaces.tip(ns).filter(|_| has_turn) {
                let (apps, roster, tuning) = (&mut host.apps, &host.view.roster, &host.tuning);
                self.section(
                    &mut draft,
                    &mut queue,
                    Turn {
                        ns,
                        committee,
                        era,
                        share,
                        floor,
                        any_floor: &|| replica.floor_by(ns, &host.upkeep),
                        aged,
                        withheld: withheld.as_deref(),
                        tip,
                        apps,
                        voters: &voters,
                        whereabouts: &whereabouts,
                        map: Map { roster, book: &host.nodes, directory: &host.directory },
                        tuning,
                        now,
                    },
                );
                draft.answers.bulk_bytes += if is_bulk { draft.writes.len() - before } else { 0 };
                let placement = tip.log.policy().map(|policy| policy.placement());
                let everyone = host.directory.genesis().settings.own_committees;
                placement.inspect(|asked| self.care.saw(committee, asked));
                if placement.is_some_and(|asked| everyone || *asked != Placement::default()) {
                    self.carve_in_turn(ns, replica);
                }
                shed(committee, &mut queue, host);
            }
            let is_blocked = !ready || self.recheck.holds(ns, &queue, stamp, host);
            self.queues.put_back(ns, queue, is_blocked);
        }

        for (voter, request) in host.apps.take_loan_requests(now) {
            host.out.post(replica.envelope(voter), MemberMessage::Borrow(Box::new(request)));
        }

        // It comes before any carve-out, whose child takes the batch's entries along.
        let width_ms = stamp.width_ms();
        draft
            .header
            .ops
            .extend(width_ms.filter(|_| !draft.growths.is_empty()).map(|width_ms| Op::Unsure { width_ms }));
        let ops = if draft.bytes > TAIL_BYTES / 2 { Vec::new() } else { self.take_ops() };
        for op in ops.into_iter().filter_map(|op| stamp.bear_out(op)) {
            if matches!(op, Op::Trim { ns, retention, .. } if retention_at_tip(ns, host) != retention)
                && rule("core.lifted_retention_drops_nothing")
            {
                mark("core.trim_overtaken");
                continue;
            }
            let Ok(leaf) = replica.check_op(&op, draft.index, host.version()) else {
                mark("core.op_overtaken");
                continue;
            };
            if let Op::Certify(charter) = &op {
                draft.answers.charters.push((draft.leaves.len() as u32, charter.clone()));
            }
            draft.leaves.extend(leaf);
            draft.header.ops.push(op);
        }
        // Trap 12: a batch with no new entry is the only way to certify those of an earlier term.
        let restates = !draft.header.sections.is_empty() && rule("core.heads_are_restated");
        if restates || !(draft.growths.is_empty() && draft.header.ops.is_empty()) {
            self.propose(draft, replica, host);
        }
    }

    fn take_ops(&mut self) -> Vec<Op> {
        let mut bytes = 0;
        let fits = |op: &&Op| {
            let fits = bytes < OPS_BYTES || !rule("core.ops_are_bounded");
            bytes += borsh::object_length(op).expect("an op has a length");
            fits
        };
        let count = self.ops.iter().take(MAX_OPS).take_while(fits).count();
        self.ops.drain(..count).collect()
    }

    fn propose(&mut self, mut draft: Draft, replica: &mut Replica, host: &mut Host) {
        let batch = Batch::new(draft.header, draft.writes);
        for growth in &mut draft.growths {
            growth.extent.at.0 += batch.writes_at as u64;
            host.counters.writes_accepted += u64::from(growth.extent.count);
        }
        host.counters.batches += 1;
        host.out.trace.of(Stage::LeaderQueue).add(&draft.waits);
        self.pacing.proposed(&batch, replica.raft.config().members().count(), host);
        if let Some(wait_us) = draft.waited_byte_us.checked_div(draft.bytes as u64) {
            self.weigh_queue(Duration::from_micros(wait_us), host);
        }
        self.announce(draft.answers, draft.stamp.doubt(), replica, host);
        replica.raft.propose(host.now.elapsed, batch.data).expect("the caller asked may_propose");
        replica.perform_effects(host);
        replica.accept_own(draft.growths, ItemTree::new(draft.leaves), host);
    }

    /// Takes a share of one namespace's requests. It must state the same items, in the
    /// same order, as a follower's `candidate::repeat`.
    fn section(&mut self, draft: &mut Draft, queue: &mut Queue, turn: Turn<'_>) {
        let Turn {
            ns,
            committee,
            era,
            share,
            floor,
            any_floor,
            aged,
            withheld,
            tip,
            apps,
            voters,
            whereabouts,
            map,
            tuning,
            now,
        } = turn;
        let (time, start, until) = (draft.header.time, draft.writes.len(), draft.bytes + share);
        let mut section = Section::new(ns, tip.log.size() + 1, time);
        let (mut judged, mut has_other): (Vec<(Ask, Arc<Hashed>)>, _) = (Vec::new(), false);
        let expected_bytes = queue.size().1.min(share);
        draft.writes.reserve(expected_bytes);
        draft.answers.expected = expected_bytes / OVERHEAD_BYTES;
        let (mut growing, mut taken) = (tip.grow(committee, ns, time, expected_bytes / OVERHEAD_BYTES), 0);
        let mut has_invitation = false;
        // A revocation opens a section, so a reader that it cuts off has had every entry before it.
        let may_go = |write: &Hashed, tip: &Tip, has_other: bool| {
            let lands =
                || tip.judge(write, time, era) == Decision::Accept || !rule("core.refusals_end_no_section");
            tip.can_judge(write) && !(has_other && is_revocation(write) && lands())
        };
        // A write that releases withheld entries has its namespace's turn to itself.
        let releases =
            |write: &Hashed, tip: &Tip| withheld.is_some_and(|one| thaw::releases(one, write, &tip.log));
        while draft.bytes <= until
            && !(taken > 0 && queue.writes().next().is_some_and(|write| releases(write, growing.tip)))
            && queue.writes().next().is_some_and(|write| may_go(write, growing.tip, has_other))
            && !queue
                .next_write()
                .is_some_and(|ask| draft.stamp.is_unchecked_for(ask, growing.tip.log.policy()))
        {
            if taken % WARM_WRITES == 0 {
                growing.tip.warm(queue.writes());
            }
            taken += 1;
            let ask = queue.pop_write().expect("there is a next write");
            let What::Write(write) = &ask.what else { unreachable!("queries have their own list") };
            draft.bytes += ask.bytes;
            let waited = now.saturating_sub(ask.came_at);
            draft.waits.note(waited);
            draft.waited_byte_us += ask.bytes as u64 * waited.as_micros() as u64;
            self.pool.took(ask.asker.gateway, ask.bytes);
            self.shares.took(ns, ask.asker.gateway, ask.bytes);
            apps.adopt_tickets(write);
            match growing.tip.judge(write, time, era) {
                _ if versions::is_too_new(write, draft.version) => {
                    draft.decline(&ask, Decline::NotYet(NotYet::NetworkOutdated));
                }
                Decision::Accept if versions::is_newly_allowed(write, &growing.tip.log, draft.version) => {
                    draft.decline(&ask, Decline::NotYet(NotYet::NetworkOutdated));
                }
                Decision::Final(verdict) if growing.tip.is_past_recall(write, verdict, time, any_floor) => {
                    draft.decline(&ask, Decline::NotYet(NotYet::Forgotten));
                }
                Decision::Accept | Decision::NotYet(_)
                    if let Some(why) = thaw::objection(withheld, write, &growing.tip.log) =>
                {
                    draft.decline(&ask, Decline::NotYet(why));
                }
                Decision::Accept if growing.tip.may_be_a_repeat(write) => {
                    draft.decline(&ask, Decline::NotYet(NotYet::Forgotten));
                }
                Decision::Accept if let Some(why) = growing.tip.log.other_era(write) => {
                    draft.decline(&ask, Decline::NotYet(why));
                }
                Decision::Accept if let Some(why) = growing.tip.log.holds_back(write) => {
                    draft.decline(&ask, Decline::NotYet(why));
                }
                Decision::Accept
                    if let Some(why) = draft.bar_to_data
                        && !growing.tip.log.is_free(&write.body.action) =>
                {
                    mark("core.data_turned_away");
                    draft.decline(&ask, why);
                }
                Decision::Accept
                    if let Some(why) =
                        whereabouts.objection(ns, &write.body.action, growing.tip.log.policy(), map) =>
                {
                    draft.decline(&ask, why);
                }
                Decision::Accept if draft.stamp.may_be_past(&write.body.action, growing.tip.log.policy()) => {
                    mark("core.write_at_a_doubtful_time");
                    draft.decline(&ask, TIME_IN_DOUBT);
                }
                Decision::Accept if apps.awaits_ticket(&growing.tip.log, write, now) => {
                    draft.decline(&ask, Decline::Busy { retry_ms: BUSY_RETRY_MS });
                }
                Decision::Accept => {
                    if let Err(why) =
                        apps.admit((growing.tip, write), voters.iter().copied(), map.roster, time, now)
                    {
                        draft.decline(&ask, why);
                        continue;
                    }
                    draft.writes.push(write, &mut section.accepted);
                    has_other |= !is_revocation(write);
                    has_invitation |= write.body.action.invitation().is_some();
                    let seq = growing.append(write);
                    // Its receipt is stated with the others, below.
                    draft.tell(&ask, draft.leaves.len() as u32 + growing.writes() - 1, Verdict::Saved(seq));
                }
                // The first is free, so that one namespace's flood cannot deny the others their answers.
                Decision::Final(verdict) if judged.is_empty() || self.affords(verdict, tuning, now) => {
                    judged.push((ask.clone(), write.clone()));
                }
                Decision::Final(_) => {
                    mark("core.verdict_over_budget");
                    draft.decline(&ask, Decline::Busy { retry_ms: keelway_format::limits::VERDICTS_HINT_MS });
                }
                Decision::NotYet(why) => draft.decline(&ask, Decline::NotYet(why)),
            }
        }
        draft.growths.extend(growing.finish(start, section.accepted.len as usize, Some(&mut draft.leaves)));
        for (ask, write) in judged {
            if let Decision::Final(verdict) = tip.judge(&write, time, era)
                && !tip.is_past_recall(&write, verdict, time, any_floor)
            {
                draft.writes.push(&write.stripped(), &mut section.judged);
                draft.settle(&ask, &write, verdict);
            } else {
                draft.decline(&ask, Decline::Unavailable);
            }
        }

        for ask in queue.take_queries() {
            let What::Query(question) = &ask.what else { unreachable!("writes have their own list") };
            let is_nodes_own = ask.asker.session.is_own();
            let (query, permit) = match permit(question, is_nodes_own, tip, floor, draft.stamp, era) {
                Err(Decline::NotReader)
                    if is_nodes_own
                        && let Some(rest) = arrears(
                            question,
                            tip.log.policy().filter(|policy| !policy.is_frozen(era) && !policy.is_shut()),
                            floor.unwrap_or(1),
                        ) =>
                {
                    (rest, Ok(()))
                }
                permit => {
                    let bar = withheld.and_then(|one| thaw::bar_to_query(one, question.query, &tip.log));
                    let bar = bar.or_else(|| self.polls.paused.bar_to(question.query, &tip.log, era));
                    (question.query.plain(), permit.and(bar.map_or(Ok(()), Err)))
                }
            };
            let is_public = tip.log.policy().is_none_or(|policy| policy.may_read(None));
            let until = |token: Token| if is_public { Time(u64::MAX) } else { token.expires };
            let reader = Box::new(question.token.map(|token| (token.key, until(token))));
            let aged = self.polls.starts.aged(ask.asker, question, aged, now);
            let allowed = Answer::Query { section: draft.header.sections.len() as u32, query, reader, aged };
            if let (Ok(()), Query::Follow, Some(follower)) = (permit, query, ask.asker.via) {
                self.followed.insert((ns, follower), draft.index);
            }
            draft.answers.push(ask.asker, ask.tag, permit.map_or_else(Answer::Declined, |()| allowed));
        }
        if section.accepted.count > 0 {
            self.followers_of(ns).for_each(|follower| _ = draft.answers.of(Some(follower)));
        }
        if let Some(policy) = tip.log.policy() {
            let tickets = apps.tell(policy.creator(), &mut self.told);
            draft.header.ops.extend(tickets.iter().map(|ticket| Op::Ticket(Box::new(*ticket))));
        }
        draft.header.ops.extend(has_invitation.then_some(Op::OldThrough { ns, seq: 0 }));
        let (has_grown, is_asked) = (section.accepted.count > 0, std::mem::take(&mut queue.owes_head));
        draft.answers.heads.extend((has_grown || is_asked).then_some(Due { ns, has_grown }));
        draft.state(&tip.log.head(time));
        draft.header.sections.push(section);
    }

    /// Whether there is room for a verdict that adds no entry, and that every follower must check.
    fn affords(&mut self, verdict: Verdict, tuning: &Tuning, now: Duration) -> bool {
        match verdict {
            Verdict::Saved(_) => self.duplicates.take(tuning.duplicates, now),
            Verdict::Refused(_) => self.refusals.take(tuning.refusals, now),
        }
    }
}

/// Turns away the writes that have waited so long that their gateways will soon give up. Or a leader that
/// had fallen behind would spend all its batches on copies that nobody waits for, and never catch up.
fn shed(committee: Prefix, queue: &mut Queue, host: &mut Host) {
    let stale = host.now.elapsed.saturating_sub(host.tuning.give_up / 2);
    while rule("core.stale_writes_are_shed")
        && let Some(ask) = queue.pop_older_than(stale)
    {
        mark("core.stale_write_shed");
        host.counters.busy_answers += 1;
        host.out.decline(committee, ask.asker, ask.tag, Decline::Busy { retry_ms: BUSY_RETRY_MS });
    }
}

/// A namespace that is asleep has no entries that are not applied.
pub(super) fn retention_at_tip(ns: NsId, host: &Host) -> Retention {
    host.spaces
        .policy(ns)
        .map(|policy| policy.retention())
        .or(host.upkeep.retention.of(ns))
        .unwrap_or_default()
}

/// Whether a query may be answered. Privacy covers data, so a node needs no token for policy entries.
fn permit(
    question: &Question,
    is_nodes_own: bool,
    tip: &Tip,
    floor: Option<Seq>,
    stamp: Stamp,
    era: Era,
) -> Result<(), Decline> {
    let Some(policy) = tip.log.policy() else {
        return match (question.query, stamp.doubt()) {
            (Query::Follow, _) => Err(Decline::NotYet(NotYet::NoNamespace)),
            (Query::DOUBT, Some(now)) if question.token.is_none() && rule("core.doubts_are_told") => {
                Err(Decline::TokenTime { now })
            }
            _ => Ok(()),
        };
    };
    if question.query.locates()
        || question.query == Query::TIME
        || (is_nodes_own && matches!(question.query, Query::Policy { .. }))
    {
        return Ok(());
    }
    question.token.map_or(Ok(()), |token| stamp.check_token(token.expires))?;
    if !policy.may_read_in(era, question.token.as_ref().map(|token| &token.key)) {
        // Its right may come back with the owners' `Resume`, so a follow should wait for that.
        let may_wait = |token: Token| policy.awaits_owners(era) && policy.revoked_at(&token.key).is_none();
        return Err(match (question.token.is_some_and(may_wait), policy.deleted_at()) {
            (true, None) => Decline::NotYet(NotYet::Frozen { era }),
            (true, Some(at)) => Decline::Deleted { at },
            (false, _) => Decline::NotReader,
        });
    }
    if question.token.is_some_and(|token| stamp.leaves_open(token.expires)) && !policy.may_read(None) {
        mark("core.token_at_a_doubtful_time");
        return Err(challenge::WANTED);
    }
    let floor = floor.map(|floor| floor.max(policy.floor()));
    match (question.query.plain(), policy.deleted_at()) {
        (Query::Read { limit: 1.., .. } | Query::Follow, Some(at)) => Err(Decline::Deleted { at }),
        (Query::Read { from, limit: 1.. }, _) => match floor {
            Some(floor) if from.max(1) < floor => Err(Decline::Trimmed { floor }),
            Some(_) => Ok(()),
            None => Err(Decline::Busy { retry_ms: BUSY_RETRY_MS }),
        },
        _ => Ok(()),
    }
}
