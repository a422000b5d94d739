//! The lagging member's side of catch-up.
//!
//! It lists the namespaces that have changed since its own log time, fetches the entries that it
//! lacks, and checks them as it would a leader's batch. They are committed, so they go straight to
//! the index, and a catch-up that breaks off loses nothing. Only when they are all on disk does Raft
//! jump to the offer's position.
//!
//! Trimmed entries cannot be checked, but the right to trim them can. It shows in an owner's entry that
//! may come much later, so the gap is noted, and no catch-up ends while one is unexplained.

use super::Replica;
use super::ledger::Carved;
use crate::Event;
use crate::batch::Batch;
use crate::candidate::{Candidate, Check};
use crate::host::Host;
use crate::job::Work;
use crate::message::{Got, MemberMessage, Offer, Span, Want};
use crate::record::{Origin, Record, Step};
use crate::upkeep;
use keelway_format::{Entry, Member, NsId, Prefix, PrefixMap, Seq, Time};
use keelway_marks::{mark, rule};
use keelway_raft::Base;
use keelway_store::{Remains, RemainsCursor};
use std::collections::VecDeque;
use std::time::Duration;

/// A source that takes longer than this to answer is given up.
const PATIENCE: Duration = Duration::from_secs(5);
const BATCHES_AHEAD: usize = 4;
const CONTENTION_WAIT: Duration = Duration::from_millis(10);

pub(super) struct Import {
    source: Member,
    offer: Offer,
    /// Whether each child looks after its own namespaces. One that does may have one under it that does not.
    settled: PrefixMap<bool>,
    /// Where to go on, in the order of asking.
    next_carved: Option<Prefix>,
    next_birth: Option<Prefix>,
    next_listed: Option<NsId>,
    lacking: VecDeque<Span>,
    /// The question that is out, and when to give it up.
    asked: Option<(u64, Duration)>,
    /// The throttle.
    not_before: Duration,
    pub batches: VecDeque<Candidate>,
    /// What is left of trimmed entries, to be filed after the batches, and where that copy goes on.
    remains: Option<Box<Remains>>,
    cursor: Option<RemainsCursor>,
    /// The latest entry in that copy that bears on retention. The parts are in no order.
    retention: Option<Entry>,
    /// The unexplained gap for which its namespace was last listed anew, in case the trim was newer than the list.
    relisted: Option<(NsId, Seq)>,
    /// The update after which all is on disk.
    sync: Option<u64>,
}

impl Replica {
    pub(super) fn on_offer(&mut self, from: Member, offer: Offer, is_bare: bool, host: &mut Host) {
        let now = host.now.elapsed;
        host.learn(&offer.chain);
        if !self.raft.follow(now, from, offer.term) {
            return;
        }
        self.perform_effects(host);
        if offer.base.index <= self.raft.commit() {
            return self.raft.restore(now, offer.base);
        }
        if host.is_nearly_full() {
            return;
        }
        let within = |child: &Prefix| self.committee.is_above(child);
        if self.import.as_ref().is_some_and(|import| import.source == from)
            || !(offer.base.config.is_well_formed()
                && offer.carved.iter().chain(offer.ledger.births.keys()).all(within))
        {
            return;
        }
        mark("core.import_started");
        host.out.event(Event::CatchingUp(self.committee));
        self.rewind(host);
        let mut offer = offer;
        let carved = std::mem::take(&mut offer.carved);
        offer.ledger.births.values_mut().for_each(|birth| birth.carved.clear());
        let import = self.import.insert(Box::new(Import {
            source: from,
            settled: PrefixMap::default(),
            next_carved: is_bare.then_some(self.committee),
            next_birth: None,
            next_listed: Some(*self.committee.ids().start()),
            offer,
            lacking: VecDeque::new(),
            asked: None,
            not_before: now,
            batches: VecDeque::new(),
            remains: None,
            cursor: None,
            retention: None,
            relisted: None,
            sync: None,
        }));
        import.add_children(carved);
    }

    pub(super) fn on_fetched(&mut self, from: Member, token: u64, got: Got, host: &mut Host) {
        let Some(import) =
            self.import.as_mut().filter(|import| import.source == from && import.awaits(token))
        else {
            return;
        };
        import.asked = None;
        match got {
            Got::Carved { prefixes, next } if prefixes.iter().all(|child| self.committee.is_above(child)) => {
                import.add_children(prefixes);
                import.next_carved = next;
            }
            Got::Births { births, next } => {
                births.chunks(1).for_each(|birth| host.learn(birth));
                import.next_birth = next;
            }
            Got::List { mut sizes, next } => {
                sizes.retain(|(ns, _)| self.committee.covers(*ns) && !import.is_settled(*ns));
                match import.relisted {
                    Some((gap, _)) => sizes.retain(|(ns, _)| *ns == gap),
                    None => {
                        import.next_listed = next.and_then(|next| import.skip_settled(next, self.committee))
                    }
                }
                let token = host.out.token();
                import.asked = Some((token, Duration::MAX));
                host.out.job(Work::Compare { committee: self.committee, token, sizes });
            }
            Got::Entries(data) => {
                host.counters.catch_up_bytes += data.len() as u64;
                import.not_before = host.reads.throttle(data.len(), host.now.elapsed, &host.tuning);
                let candidate = Candidate::new(data);
                if import.tick_off(&candidate.batch) {
                    import.batches.push_back(candidate);
                } else {
                    self.import = None;
                }
            }
            Got::Remains(remains)
                if import
                    .lacking
                    .front()
                    .is_some_and(|span| span.ns == remains.ns && span.from <= remains.tree.size()) =>
            {
                import.remains = Some(remains);
            }
            Got::Carved { .. } | Got::Remains(_) | Got::Withdrawn => {
                mark("core.offer_withdrawn");
                self.import = None;
            }
        }
    }

    pub fn compared(&mut self, token: u64, lacking: Vec<Span>) {
        if let Some(import) = self.import.as_mut().filter(|import| import.awaits(token)) {
            import.asked = None;
            import.lacking.extend(lacking);
        }
    }

    /// A question to `node` may have been lost.
    pub fn abandon_import_from(&mut self, node: keelway_format::PublicKey) -> bool {
        self.import.take_if(|import| import.source.node == node && import.sync.is_none()).is_some()
    }

    pub(super) fn drive_import(&mut self, host: &mut Host) {
        let Some(mut import) = self.import.take() else { return };
        let now = host.now.elapsed;
        if let Err(why) = self.take_batches(&mut import, host) {
            return host.out.event(Event::Rejected { committee: self.committee, why });
        }
        if import.batches.is_empty() && !import.file_remains(self.committee, host) {
            self.wake_by(now + CONTENTION_WAIT);
        }
        if import.asked.is_none() && import.remains.is_none() && import.batches.len() < BATCHES_AHEAD {
            if now < import.not_before {
                self.wake_by(import.not_before);
            } else if let Some(want) = import.next_want(self) {
                self.ask(&mut import, want, host);
            } else if import.batches.is_empty() && import.sync.is_none() {
                let gap =
                    host.upkeep.retention.unexplained(self.committee).find(|(ns, _)| !import.is_settled(*ns));
                // An earlier source may have applied a trim that a new leader holds, but cannot commit alone.
                let is_current =
                    import.offer.base.term == import.offer.term || !rule("core.new_leaders_owe_no_trim");
                match gap.filter(|_| is_current && rule("core.trims_need_a_policy")) {
                    None => import.sync = Some(host.storage.sync()),
                    Some(gap) if import.relisted.replace(gap) == Some(gap) => {
                        return host.out.event(Event::Unexplained { ns: gap.0, last: gap.1 });
                    }
                    Some((from, _)) => {
                        self.ask(&mut import, Want::List { from, changed_since: Time(0) }, host)
                    }
                }
            }
        }
        match import.asked {
            Some((_, until)) if until <= now => return mark("core.import_timed_out"),
            Some((_, until)) if until < Duration::MAX => self.wake_by(until),
            _ => {}
        }
        let base =
            import.sync.filter(|epoch| *epoch <= host.storage.synced).map(|_| import.offer.base.clone());
        self.import = Some(import);
        if let Some(base) = base {
            self.raft.restore(now, base);
            self.perform_effects(host);
            self.import = None;
        }
    }

    fn ask(&self, import: &mut Import, want: Want, host: &mut Host) {
        let (stamp, token) = (import.offer.stamp, host.out.token());
        import.asked = Some((token, host.now.elapsed + PATIENCE));
        host.out.post(self.envelope(import.source), MemberMessage::Fetch { stamp, token, want });
    }

    fn take_batches(&mut self, import: &mut Import, host: &mut Host) -> Result<(), &'static str> {
        for candidate in &mut import.batches {
            candidate.start(self.committee, host);
        }
        while let Some(candidate) =
            import.batches.front_mut().filter(|_| !host.storage.is_backlogged(&host.tuning))
        {
            match candidate.check(self.committee, host) {
                Check::Valid(effects) => {
                    let data = &candidate.batch.data;
                    let placed = host.storage.append(&Record::Import, data.clone());
                    for growth in effects.growths {
                        host.apply(growth, data, placed.body);
                    }
                    import.batches.pop_front();
                }
                Check::Waiting => break,
                Check::Contended => {
                    self.wake_by(host.now.elapsed + CONTENTION_WAIT);
                    break;
                }
                Check::Invalid(why) => {
                    let sections = &candidate.batch.header.sections;
                    sections.iter().for_each(|section| host.spaces.rewind(section.ns, self.committee));
                    return Err(why);
                }
            }
        }
        Ok(())
    }

    /// Raft has jumped to the offer's position.
    pub(super) fn rebase(&mut self, base: Base<Member>, host: &mut Host) -> Step {
        mark("core.import_finished");
        host.out.event(Event::CaughtUp(self.committee));
        let Offer { ledger, carved, .. } = self.import.take().expect("only an import restores").offer;
        self.drop_slots_through(base.index);
        self.clock.set(ledger.time, host.now.elapsed);
        (self.ledger, self.carved) = (ledger.clone(), Carved::new(carved.clone(), base.index));
        host.storage.touch();
        Step::Restore(Box::new(Origin { base, ledger, carved }))
    }
}

impl Import {
    fn awaits(&self, token: u64) -> bool {
        self.asked.is_some_and(|(asked, _)| asked == token)
    }

    /// Nothing is carved out under a child, so the child's own list is the part of its parent's under it.
    fn add_children(&mut self, children: Vec<Prefix>) {
        let births = &mut self.offer.ledger.births;
        let unborn: PrefixMap<()> = births.keys().map(|child| (*child, ())).collect();
        for child in children {
            for (above, ()) in unborn.covering(*child.ids().start()).filter(|(one, ())| one.is_above(&child))
            {
                births.entry(*above).and_modify(|birth| birth.carved.push(child));
            }
            let is_settled = !(births.contains_key(&child) && rule("core.catch_up_carries_births"));
            self.settled.insert(child, is_settled);
            self.next_birth.get_or_insert(child);
            self.offer.carved.push(child);
        }
    }

    fn is_settled(&self, ns: NsId) -> bool {
        let nearest = if rule("core.nearest_child_decides") { 1 } else { usize::MAX };
        self.settled.covering(ns).take(nearest).any(|(_, settled)| *settled)
    }

    /// What the trimmed entries were, the source is believed. False if it has to wait.
    fn file_remains(&mut self, committee: Prefix, host: &mut Host) -> bool {
        let Some(remains) = self.remains.take() else { return true };
        let (ns, size) = (remains.ns, remains.tree.size());
        // The list was compared with the index, which the tip may be well ahead of.
        let tip = host.spaces.want(ns, committee, remains.time, host.now.elapsed, &mut host.storage);
        let is_news = tip.map(|tip| tip.applied < size);
        let ends_a_gap = is_news == Some(true) && remains.next.is_none();
        if is_news.is_none()
            || host.storage.is_backlogged(&host.tuning)
            || (ends_a_gap && !host.spaces.skip_to(ns, size, host.now.elapsed))
        {
            self.remains = Some(remains);
            return false;
        }
        mark("core.import_of_trimmed");
        self.cursor = remains.next.clone();
        if let Some(span) = self.lacking.front_mut().filter(|_| remains.next.is_none()) {
            span.from = size + 1;
            self.lacking.pop_front_if(|span| span.from > span.to);
        }
        for entry in remains.policy.iter().filter(|entry| upkeep::sets_retention(entry)) {
            let is_later = self.retention.as_ref().is_none_or(|latest| latest.seq < entry.seq);
            if is_later || !rule("core.latest_retention_counts") {
                self.retention = Some(entry.clone());
            }
        }
        let setter = self.retention.take_if(|_| remains.next.is_none());
        if ends_a_gap {
            host.upkeep.skip(ns, size, setter, &mut host.storage);
        }
        if is_news == Some(true) {
            host.storage.file(*remains);
        }
        true
    }

    fn next_want(&self, replica: &Replica) -> Option<Want> {
        if let (Some(span), Some(cursor)) = (self.lacking.front(), &self.cursor) {
            return Some(Want::Remains(*span, cursor.clone()));
        }
        if !self.lacking.is_empty() {
            return Some(Want::Entries(self.lacking.iter().copied().collect()));
        }
        let list = |from| Want::List { from, changed_since: replica.ledger.time };
        let carved = self.next_carved.map(|from| Want::Carved(self.offer.base.index, from));
        carved.or(self.next_birth.map(Want::Births)).or(self.next_listed.map(list))
    }

    /// `next`, or the last ID of the settled child that it lies in.
    fn skip_settled(&self, next: NsId, committee: Prefix) -> Option<NsId> {
        let births = || self.offer.ledger.births.keys();
        let is_done =
            |(child, settled): &(&Prefix, &bool)| **settled && !births().any(|born| child.is_above(born));
        let next =
            self.settled.covering(next).filter(is_done).last().map_or(next, |(child, _)| *child.ids().end());
        committee.covers(next).then_some(next)
    }

    /// Takes the batch's entries off `lacking`. False if it is not the start of what was asked for.
    fn tick_off(&mut self, batch: &Batch) -> bool {
        let sections = &batch.header.sections;
        !sections.is_empty()
            && sections.iter().all(|section| {
                let Some(span) = self.lacking.front_mut() else { return false };
                let fits = (span.ns, span.from) == (section.ns, section.first) && section.accepted.count > 0;
                span.from = section.end();
                self.lacking.pop_front_if(|span| span.from > span.to);
                fits
            })
    }
}
