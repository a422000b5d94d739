//! The lagging member's side of catch-up.
//!
//! It lists the namespaces that have changed since its own log time (`survey`), fetches the entries that it
//! lacks (`fetches`), and checks them as it would a leader's batch. They are committed, so they go straight to
//! the index, and a catch-up that breaks off loses nothing. Only when they are all on disk does Raft
//! jump to the offer's position. Before that, a second member confirms that nothing is missing (`witness`).
//!
//! Trimmed entries cannot be checked, but the right to trim them can. It shows in an owner's entry that
//! may come much later, so the gap is noted, and no catch-up ends while one is unexplained. How far a retention
//! has gone, a second voter must confirm (`gaps`).

use super::Replica;
use super::fetches::Fetches;
use super::gaps::{Gap, Gaps};
use super::ledger::Carved;
use super::survey::Survey;
use super::tally::Tally;
use super::witness::{Search, Witnesses};
use crate::Event;
use crate::candidate::{Candidate, Check};
use crate::host::Host;
use crate::job::Work;
use crate::message::{Got, MemberMessage, Offer, Span, Want};
use crate::reads::{Fetcher, Reading};
use crate::record::{Origin, Record, Step};
use crate::upkeep;
use keelway_format::{Entry, Member, NsId, Prefix, Seq, Time, limits};
use keelway_marks::{mark, rule};
use keelway_raft::Base;
use keelway_store::Remains;
use std::collections::VecDeque;
use std::time::Duration;

const BATCHES_AHEAD: usize = 4;
const CONTENTION_WAIT: Duration = Duration::from_millis(10);

pub(super) struct Import {
    leader: Member,
    /// The leader, and later a witness.
    source: Member,
    witnesses: Witnesses,
    gaps: Gaps,
    /// The log time from which it checks an earlier copy, if that is all that it does.
    pub late_since: Option<Time>,
    survey: Survey,
    /// The survey's question that is out, and whether it is the source that has it, and not this node's index.
    asked: Option<(u64, bool)>,
    asked_at: Duration,
    /// The token of its latest question to the source.
    last_token: u64,
    fetches: Fetches,
    /// When the source last answered, or came to owe an answer.
    heard: Duration,
    /// The throttle.
    not_before: Duration,
    /// How many times the node's rate it may go.
    speed_up: usize,
    pub batches: VecDeque<Candidate>,
    /// What is left of trimmed entries, to be filed after the batches.
    remains: VecDeque<Remains>,
    /// The entries that came with them, to be checked once they are filed. None if they came as a part of a long copy.
    after_remains: Option<Candidate>,
    tally: Tally,
    /// The entries in that copy that decide its retention.
    retention: Vec<Entry>,
    /// The token with which it has asked its own disk about floors that had no witness.
    weighing: Option<u64>,
    /// The update after which all is on disk.
    sync: Option<u64>,
}

/// Why a copy is not taken.
enum Stop {
    Invalid(&'static str),
    NoRoom,
}

impl Replica {
    pub(super) fn on_offer(&mut self, from: Member, offer: Offer, is_bare: bool, host: &mut Host) {
        let now = host.now.elapsed;
        let has_chain = host.learn_from(from.node, &offer.chain);
        if !self.raft.follow(now, from, offer.term) {
            return;
        }
        self.perform_effects(host);
        if offer.base.index <= self.raft.commit() {
            return self.raft.restore(now, offer.base);
        }
        let may_try = offer.voters.contains(&self.seat.member) && !self.is_left_behind(host);
        if host.is_full() && !(may_try && rule("core.full_members_copy_changes")) {
            return self.fall_behind(from, host);
        }
        // The log that follows holds only the end of a long chain.
        if !has_chain {
            return;
        }
        let within = |child: &Prefix| self.committee.is_above(child);
        if self.import.as_ref().is_some_and(|import| import.leader == from && import.late_since.is_none())
            || !(offer.base.config.is_well_formed()
                && offer.voters.len() <= 2 * limits::MEMBERS
                && offer.carved.iter().chain(offer.ledger.births.keys()).all(within))
        {
            return;
        }
        mark("core.import_started");
        host.out.event(Event::CatchingUp(self.committee));
        self.rewind(host);
        let witnesses = Witnesses::new(&offer, from, self.seat.member);
        self.begin_import(from, witnesses, Survey::new(self.committee, offer, is_bare), None, host);
        let has_tickets = host.apps.has_tickets() && rule("core.catch_up_carries_tickets");
        if let Some(import) = self.import.as_mut().filter(|_| has_tickets) {
            import.survey.next_tickets = Some(host.apps.copied.get(&from.node).copied().unwrap_or_default());
        }
    }

    fn begin_import(
        &mut self,
        from: Member,
        witnesses: Witnesses,
        survey: Survey,
        late_since: Option<Time>,
        host: &Host,
    ) {
        let now = host.now.elapsed;
        self.import = Some(Box::new(Import {
            leader: from,
            source: from,
            witnesses,
            gaps: Gaps::default(),
            late_since,
            survey,
            asked: None,
            asked_at: now,
            last_token: 0,
            fetches: Fetches::default(),
            heard: now,
            not_before: now,
            speed_up: self.rounds.begin(now),
            batches: VecDeque::new(),
            remains: VecDeque::new(),
            after_remains: None,
            tally: Tally::default(),
            retention: Vec::new(),
            weighing: None,
            sync: None,
        }));
    }

    /// Holds an earlier copy against a witness that has answered only now. Raft stays where it is.
    fn hear_late_witness(&mut self, witness: Member, stamp: u64, host: &mut Host) {
        let Some(&(since, _)) = host.upkeep.retention.unwitnessed.get(&self.committee) else { return };
        mark("core.late_witness_found");
        self.rewind(host);
        let (term, base, carved) =
            (self.raft.term(), self.raft.base_at(self.applied), self.carved.committed());
        let mut ledger = self.ledger.clone();
        ledger.births.retain(|child, _| host.directory.latest(child).is_none());
        let voters = self.raft.config().all_voters().collect();
        let time = self.latest_time(host);
        let offer = Offer { term, stamp, base, voters, ledger, time, carved, chain: Vec::new() };
        self.begin_import(
            witness,
            Witnesses::default(),
            Survey::new(self.committee, offer, false),
            Some(since),
            host,
        );
    }

    pub(super) fn on_fetched(&mut self, from: Member, token: u64, got: Got, host: &mut Host) {
        host.catch_up.arrivals.note_if_late(token, host.now.elapsed);
        if matches!(got, Got::Entries(..) | Got::Remains(_)) && rule("core.copies_wait_behind_each_other") {
            host.catch_up.arrivals.note(token, host.now.elapsed);
        }
        if let Got::Witness(stamp) = got
            && self.takes_late_witness(token)
        {
            return self.hear_late_witness(from, stamp, host);
        }
        if let (Got::Expired(floors), Some(lead)) = (&got, &mut self.lead) {
            return floors.iter().for_each(|floor| lead.count_floor(from, *floor, self.raft.config(), host));
        }
        if let Some(import) = self.import.as_mut().filter(|import| import.weighing == Some(token)) {
            let Got::Explained(floors) = got else { return self.import = None };
            return import.finish(floors.into_iter().map(|(ns, _, part)| (ns, part)).collect(), host);
        }
        if let Got::OldUses(ns, entries) = got {
            return self.on_old_uses(ns, entries, host);
        }
        if let Got::Explained(floors) = got {
            return self.on_explained(from, floors, host);
        }
        let Some(import) = self.import.as_mut() else { return };
        if let Got::Held(held) = got {
            let is_second = from != import.source && import.survey.offer.voters.contains(&from);
            if is_second {
                import.gaps.hear(held);
            }
            return;
        }
        if let Got::Witness(stamp) = got
            && import.witnesses.take(from, token)
        {
            mark("core.witness_found");
            self.rounds.end(host.now.elapsed);
            (import.source, import.speed_up) = (from, self.rounds.begin(host.now.elapsed));
            return import.survey.list_again(stamp);
        }
        if import.source != from || import.gaps.takes_grounds(token, &got) {
            return;
        }
        let now = host.now.elapsed;
        if import.asked.take_if(|asked| *asked == (token, true)).is_none() {
            let bytes = if let Got::Entries(_, data) = &got { data.len() } else { 0 };
            if let Some(paid) = import.fetches.answer(token, got, now) {
                import.heard = now;
                import.pay(bytes.saturating_sub(paid), host);
                host.counters.catch_up_bytes += bytes as u64;
            }
            return;
        }
        import.heard = now;
        import.fetches.measured(now - import.asked_at);
        let got = match got {
            Got::Screened { sizes, next, withheld }
                if withheld.iter().all(|child| import.survey.leaves_out(child)) =>
            {
                Got::List { sizes, next }
            }
            got => got,
        };
        match got {
            Got::Carved { prefixes, next } if prefixes.iter().all(|child| self.committee.is_above(child)) => {
                import.survey.add_children(prefixes);
                import.survey.next_carved = next;
            }
            Got::Births { births, next } => {
                births.chunks(1).for_each(|birth| host.learn(birth));
                import.survey.next_birth = next;
            }
            Got::Tickets { tickets, cursor, has_more } => {
                tickets.into_iter().for_each(|ticket| _ = host.apps.keep(ticket, &mut host.storage));
                host.apps.copied.insert(from.node, cursor);
                import.survey.next_tickets = has_more.then_some(cursor);
            }
            Got::Floors { floors, next } => import.survey.add_floors(floors, next),
            Got::List { sizes, next } => {
                let (sizes, token) = (import.survey.listed(sizes, next), host.out.token());
                import.asked = Some((token, false));
                host.out.job(Work::Compare { committee: self.committee, token, sizes });
            }
            _ => {
                mark("core.offer_withdrawn");
                self.import = None;
            }
        }
    }

    pub fn compared(&mut self, token: u64, lacking: Vec<Span>) {
        if let Some(import) = self.import.as_mut().filter(|import| import.asked == Some((token, false))) {
            import.asked = None;
            import.fetches.add(lacking);
        }
    }

    /// A question to `node` may have been lost.
    pub fn abandon_import_from(&mut self, node: keelway_format::PublicKey) -> bool {
        self.import.take_if(|import| import.source.node == node && import.sync.is_none()).is_some()
    }

    pub(super) fn drive_import(&mut self, host: &mut Host) {
        self.seek_late_witness(host);
        let Some(mut import) = self.import.take() else { return };
        let now = host.now.elapsed;
        if host.is_full()
            && (import.late_since.is_some() || !import.survey.offer.voters.contains(&self.seat.member))
        {
            return;
        }
        loop {
            match self.take_batches(&mut import, host) {
                Ok(()) => {}
                Err(Stop::NoRoom) => return self.fall_behind(import.leader, host),
                Err(Stop::Invalid(why)) => {
                    return host.out.event(Event::Rejected { committee: self.committee, why });
                }
            }
            match import.batches.is_empty().then(|| import.file_remains(self, host)) {
                Some(Gap::MayPass) if !import.batches.is_empty() => continue,
                Some(Gap::Waits) => self.wake_by(now + CONTENTION_WAIT),
                Some(Gap::Unconfirmed) => return mark("core.gap_unconfirmed"),
                Some(Gap::MayPass) | None => {}
            }
            let Some(got) =
                import.has_room().then(|| import.fetches.take(&mut host.catch_up.lookahead)).flatten()
            else {
                break;
            };
            if !import.counts_every_id(&got) && rule("core.copies_bring_every_id") {
                let why = "its copy of trimmed entries lacks some of their IDs";
                return host.out.event(Event::Rejected { committee: self.committee, why });
            }
            if !import.queue(got, self.committee, host) {
                return mark("core.offer_withdrawn");
            }
        }
        if !import.is_owed_an_answer() {
            import.heard = now;
        }
        self.ask_ahead(&mut import, host);
        if import.is_idle()
            && import.survey.next_want(import.late_since.unwrap_or(self.ledger.time)).is_none()
        {
            let survey = &mut import.survey;
            let gap =
                host.upkeep.retention.unexplained(self.committee).find(|(ns, _)| !survey.is_settled(*ns));
            match gap.filter(|_| survey.offer.is_current() && rule("core.trims_need_a_policy")) {
                None => self.seek_witness(&mut import, host),
                Some(gap) if survey.relisted.replace(gap) == Some(gap) => {
                    return host.out.event(Event::Unexplained { ns: gap.0, last: gap.1 });
                }
                Some((from, _)) => {
                    self.survey(&mut import, Want::List { from, changed_since: Time(0) }, host)
                }
            }
        }
        if import.is_owed_an_answer() {
            if host.catch_up.arrivals.deadline(import.heard) <= now {
                import.heard = import
                    .heard
                    .max(host.catch_up.arrivals.last_before(import.last_token).unwrap_or_default());
            }
            if host.catch_up.arrivals.deadline(import.heard) <= now {
                host.catch_up.arrivals.give_up(import.last_token, import.heard);
                return mark("core.import_timed_out");
            }
            self.wake_by(host.catch_up.arrivals.deadline(import.heard));
        }
        let is_synced = import.sync.is_some_and(|epoch| epoch <= host.storage.synced);
        if is_synced && import.late_since.is_some() {
            return self.owe_no_witness(host);
        }
        let base = is_synced.then(|| import.survey.offer.base.clone());
        self.import = Some(import);
        if let Some(base) = base {
            self.raft.restore(now, base);
            self.perform_effects(host);
            self.import = None;
        }
    }

    /// Ends the copy once a witness has been heard out, or there is none to wait for.
    fn seek_witness(&mut self, import: &mut Import, host: &mut Host) {
        match import.witnesses.search(host.now.elapsed) {
            Search::Over => {
                if import.witnesses.is_missed {
                    self.owe_a_witness(import.leader, host);
                }
                let is_on_one_word = |(ns, floor): &(NsId, Seq)| {
                    import.witnesses.is_missed
                        && host.upkeep.retention.floor(*ns).is_some_and(|known| known < *floor)
                        && rule("core.lone_voters_want_grounds")
                };
                let floors = Vec::from_iter(
                    import.survey.floors.extract_if(.., |ns, floor| is_on_one_word(&(*ns, *floor))),
                );
                if floors.is_empty() {
                    return import.finish(floors, host);
                }
                mark("core.floors_have_no_witness");
                let token = *import.weighing.insert(host.out.token());
                let fetch = Fetcher { envelope: self.envelope(self.seat.member), stamp: self.stamp, token };
                let time = import.survey.offer.time.max(self.latest_time(host));
                host.reads
                    .push(host.storage.hurry(), Reading::Explained { fetch, floors, time, is_whole: true });
            }
            Search::Wait(until) => self.wake_by(until),
            Search::Ask(until) => {
                let token = *import.witnesses.token.get_or_insert_with(|| host.out.token());
                for member in &import.witnesses.candidates {
                    let want = Want::Witness(import.survey.offer.base.index);
                    host.out.post(self.envelope(*member), MemberMessage::Fetch { stamp: 0, token, want });
                }
                self.wake_by(until);
            }
        }
    }

    fn ask_ahead(&mut self, import: &mut Import, host: &mut Host) {
        let now = host.now.elapsed;
        while import.has_room() && !import.fetches.is_done() {
            if now < import.not_before {
                self.wake_by(import.not_before);
                break;
            }
            let token = host.out.token();
            let Some((want, bytes)) =
                import.fetches.ask(token, now, (&mut host.catch_up.lookahead, &mut host.out), &host.tuning)
            else {
                break;
            };
            import.pay(bytes, host);
            self.ask(import, token, want, host);
        }
        if import.asked.is_none()
            && import.fetches.is_all_asked()
            && let Some(want) = import.survey.next_want(import.late_since.unwrap_or(self.ledger.time))
        {
            self.survey(import, want, host);
        }
    }

    fn survey(&self, import: &mut Import, want: Want, host: &mut Host) {
        let token = host.out.token();
        (import.asked, import.asked_at) = (Some((token, true)), host.now.elapsed);
        self.ask(import, token, want, host);
    }

    fn ask(&self, import: &mut Import, token: u64, want: Want, host: &mut Host) {
        import.last_token = token;
        let stamp = import.survey.offer.stamp;
        host.out.post(self.envelope(import.source), MemberMessage::Fetch { stamp, token, want });
    }

    fn take_batches(&mut self, import: &mut Import, host: &mut Host) -> Result<(), Stop> {
        if host.is_full() && !import.remains.is_empty() {
            return Err(Stop::NoRoom);
        }
        for candidate in &mut import.batches {
            candidate.start(self.committee, host.tuning.workers, host);
        }
        while let Some(candidate) =
            import.batches.front_mut().filter(|_| !host.storage.is_backlogged(&host.tuning))
        {
            let stop = match candidate.check(self.committee, host) {
                // As from the log, a full voter takes all but data.
                Check::Valid(effects) if host.is_full() => {
                    let is_applied = self.apply_without_room(&candidate.batch, effects.growths, host);
                    (!is_applied).then_some(Stop::NoRoom)
                }
                Check::Valid(effects) => {
                    let data = &candidate.batch.data;
                    let placed = host.storage.append(&Record::Import, data.clone());
                    for growth in effects.growths {
                        host.apply(growth, data, placed.body);
                    }
                    None
                }
                Check::Waiting => break,
                Check::Contended => {
                    self.wake_by(host.now.elapsed + CONTENTION_WAIT);
                    break;
                }
                Check::Invalid(why) => Some(Stop::Invalid(why)),
            };
            if let Some(stop) = stop {
                let sections = &candidate.batch.header.sections;
                sections.iter().for_each(|section| host.spaces.rewind(section.ns, self.committee));
                return Err(stop);
            }
            import.batches.pop_front();
        }
        Ok(())
    }

    /// Raft has jumped to the offer's position.
    pub(super) fn rebase(&mut self, base: Base<Member>, host: &mut Host) -> Step {
        mark("core.import_finished");
        self.rounds.end(host.now.elapsed);
        host.out.event(Event::CaughtUp(self.committee));
        host.upkeep.caught_up(host.now.elapsed + host.tuning.retain_every);
        let Offer { ledger, carved, .. } = self.import.take().expect("only an import restores").survey.offer;
        self.drop_slots_through(base.index);
        self.certifier.heads.missed(ledger.time, host.now.elapsed);
        self.clock.set(ledger.time, host.now.elapsed);
        self.clock.settle(ledger.time, host.now.elapsed);
        (self.ledger, self.carved) = (ledger.clone(), Carved::new(carved.clone(), base.index));
        host.storage.touch();
        Step::Restore(Box::new(Origin { base, ledger, carved }))
    }
}

impl Import {
    fn has_room(&self) -> bool {
        self.remains.is_empty() && self.batches.len() < BATCHES_AHEAD
    }

    fn is_owed_an_answer(&self) -> bool {
        matches!(self.asked, Some((_, true))) || self.fetches.is_owed_an_answer()
    }

    fn is_idle(&self) -> bool {
        let holds_nothing = self.batches.is_empty() && self.remains.is_empty();
        let is_ending = self.weighing.is_some() || self.sync.is_some();
        holds_nothing && self.asked.is_none() && self.fetches.is_done() && !is_ending
    }

    /// Takes the survey's floors and these, and has all that is copied made durable.
    fn finish(&mut self, explained: Vec<(NsId, Seq)>, host: &mut Host) {
        for (ns, floor) in std::mem::take(&mut self.survey.floors).into_iter().chain(explained) {
            host.upkeep.trim_to_agreed(ns, floor, &mut host.storage);
        }
        (self.weighing, self.sync) = (None, Some(host.storage.sync()));
    }

    fn pay(&mut self, bytes: usize, host: &mut Host) {
        if bytes > 0 {
            self.not_before = host.reads.throttle(bytes / self.speed_up, host.now.elapsed, &host.tuning);
        }
    }

    /// Takes the answer to the first step. False if it is not the start of what was asked for.
    fn queue(&mut self, got: Got, committee: Prefix, host: &mut Host) -> bool {
        match got {
            Got::Entries(gaps, data) => {
                let candidate = Candidate::copied(data);
                let is_wanted = |gap: &Remains| {
                    gap.next.is_none()
                        && self.fetches.start_in(gap.ns).is_some_and(|from| from <= gap.tree.size())
                };
                let fits = gaps.iter().all(is_wanted)
                    && self.fetches.tick_off(
                        (&gaps, &candidate.batch),
                        &mut host.catch_up.lookahead,
                        &host.tuning,
                    );
                if gaps.is_empty() {
                    self.batches.push_back(candidate);
                } else if fits {
                    for gap in &gaps {
                        host.spaces.want(gap.ns, committee, gap.time, host.now.elapsed, &mut host.storage);
                    }
                    (self.remains, self.after_remains) = (gaps.into(), Some(candidate));
                }
                fits
            }
            Got::Remains(remains) => {
                let is_for = |span: &Span| span.ns == remains.ns && span.from <= remains.tree.size();
                let fits = self.fetches.first().is_some_and(is_for);
                self.remains.push_back(*remains);
                fits
            }
            _ => false,
        }
    }

    /// Tallies the remains in the first step's answer. False if a copy is incomplete.
    fn counts_every_id(&mut self, got: &Got) -> bool {
        let parts = match got {
            Got::Entries(gaps, _) => &gaps[..],
            Got::Remains(part) => std::slice::from_ref(&**part),
            _ => &[],
        };
        parts.iter().all(|part| {
            let from = self.fetches.start_in(part.ns).filter(|from| *from <= part.tree.size());
            from.is_none_or(|from| self.tally.add(from, part))
        })
    }

    /// Files as many remains as it can, and after the last queues the entries that came with them.
    fn file_remains(&mut self, replica: &Replica, host: &mut Host) -> Gap {
        while let Some(remains) = self.remains.pop_front() {
            let gap = self.file(remains, replica, host);
            if gap != Gap::MayPass {
                return gap;
            }
        }
        self.batches.extend(self.after_remains.take().filter(|after| after.batch.write_count() > 0));
        Gap::MayPass
    }

    /// What the trimmed entries were, the source is believed.
    fn file(&mut self, remains: Remains, replica: &Replica, host: &mut Host) -> Gap {
        let (ns, size, committee) = (remains.ns, remains.tree.size(), replica.committee);
        // The list was compared with the index, which the tip may be well ahead of.
        let tip = host.spaces.want(ns, committee, remains.time, host.now.elapsed, &mut host.storage);
        let since = tip.as_ref().map_or(Time(0), |tip| tip.applied_time);
        let held = tip.map(|tip| (tip.applied, tip.log.policy().map(|policy| policy.creator())));
        let is_news = held.map(|(applied, _)| applied < size);
        let ends_a_gap = is_news == Some(true) && remains.next.is_none();
        let source = (self.source, &self.survey.offer);
        let gap = if ends_a_gap {
            let coming = [ns].into_iter().chain(self.remains.iter().map(|later| later.ns));
            self.gaps.judge((ns, size, since), source, coming.chain(self.fetches.namespaces()), replica, host)
        } else {
            Gap::MayPass
        };
        if gap == Gap::Unconfirmed {
            if self.gaps.is_denied() {
                host.out.event(Event::Unexplained { ns, last: size });
            }
            return gap;
        }
        if is_news.is_none()
            || gap == Gap::Waits
            || host.storage.is_backlogged(&host.tuning)
            || (ends_a_gap && !host.spaces.skip_to(ns, size, host.now.elapsed))
        {
            self.remains.push_front(remains);
            return Gap::Waits;
        }
        mark("core.import_of_trimmed");
        if self.after_remains.is_none() {
            self.fetches.skip((ns, size), remains.next.clone(), &mut host.catch_up.lookahead, &host.tuning);
        }
        remains.policy.iter().for_each(|entry| upkeep::keep_setter(&mut self.retention, entry));
        let setters = if remains.next.is_none() { std::mem::take(&mut self.retention) } else { Vec::new() };
        if ends_a_gap {
            host.upkeep.skip(ns, size, &setters, &mut host.storage);
        }
        if let Some((applied, app)) = held.filter(|_| is_news == Some(true)) {
            host.apps.charge_remains(app, applied, &remains);
            host.storage.file(remains, host.apps.has_tickets() && rule("core.overtaken_ids_are_counted"));
        }
        Gap::MayPass
    }
}
