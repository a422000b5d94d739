//! The lagging member's side of catch-up.
//!
//! It weighs the leader's offer (`offers`), lists the namespaces that have changed since its own log time (`survey`),
//! and fetches the entries that it lacks (`fetches`). It checks them as it would a leader's batch, and that they are
//! committed (`ends`). Then they go straight to the index, so a catch-up that breaks off loses nothing. It passes over
//! trimmed entries only with leave to drop them (`gaps`), and with all their IDs (`tally`, `named_ids`).
//!
//! Raft jumps to the offer's position once a second member has confirmed that nothing is missing (`witness`), and all
//! is on disk.

use super::Replica;
use super::ends::Ends;
use super::fetches::Fetches;
use super::gaps::Gaps;
use super::ledger::Carved;
use super::named_ids::SecondIds;
use super::offers::Credit;
use super::survey::Survey;
use super::tally::Tally;
use super::witness::{Peers, Search, Verdict, Witnesses};
use crate::Event;
use crate::candidate::{Candidate, Check};
use crate::host::Host;
use crate::job::Work;
use crate::messages::peer::{Got, MemberMessage, Offer, Span, Want};
use crate::messages::record::{Origin, Record, Step};
use crate::upkeep::{self, grounds::Grounds};
use keelway_format::{Charter, Entry, Member, NsId, Time};
use keelway_marks::{mark, rule};
use keelway_raft::Base;
use keelway_store::Remains;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const FALSE_MEMBERS: &str = "its offer names members that the committee has not agreed on";
const BATCHES_AHEAD: usize = 4;
const CONTENTION_WAIT: Duration = Duration::from_millis(10);

pub(super) struct Import {
    peers: Peers,
    /// The offer's configuration, while only the leader says that it is committed.
    unproven: Option<Charter>,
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
    pub batches: VecDeque<(Candidate, Ends)>,
    /// What is left of trimmed entries, to be filed after the batches.
    remains: VecDeque<Remains>,
    ends_of_remains: Ends,
    /// The entries that came with them, to be checked once they are filed. None if they came as a part of a long copy.
    after_remains: Option<Candidate>,
    tally: Tally,
    second_ids: SecondIds,
    /// The entries in that copy that decide its retention.
    retention: Vec<Entry>,
    /// The update after which all is on disk.
    sync: Option<u64>,
}

/// Why a copy is not taken.
enum Stop {
    Invalid(&'static str),
    Unconfirmed,
    PassOver(Vec<NsId>),
    NoRoom,
}

/// What a job has found for a catch-up.
pub enum Finding {
    Lacking(Vec<Span>),
    /// The source lists another history of this namespace than the index holds.
    Differs(NsId),
    Certified(bool),
    Grounds(Vec<(NsId, Grounds)>),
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
        let peers = Peers::new(self.seat.member, from, self.known_voters(&offer, host), &offer);
        let may_try = peers.is_voter() && !self.is_left_behind(host);
        if host.is_full() && !(may_try && rule("core.full_members_copy_changes")) {
            self.learn_commit_without_room(offer.base.index, offer.base.term);
            return self.fall_behind(from, host);
        }
        // The log that follows holds only the end of a long chain.
        if !has_chain {
            return;
        }
        if self
            .import
            .as_ref()
            .is_some_and(|import| import.peers.leader == from && import.late_since.is_none())
        {
            return;
        }
        let unproven = match self.credit(&offer, host) {
            Credit::Sound => None,
            Credit::NeedsWitness(charter) => Some(charter),
            Credit::False => {
                return host.out.event(Event::Rejected { committee: self.committee, why: FALSE_MEMBERS });
            }
        };
        mark("core.import_started");
        host.out.event(Event::CatchingUp(self.committee));
        self.rewind(host);
        let mut import = self.new_import(peers, Survey::new(self.committee, offer, is_bare), host);
        (import.witnesses, import.unproven) = (Witnesses::new(&import.peers), unproven);
        if (host.apps.has_tickets() || import.survey.offer.has_accounts)
            && rule("core.catch_up_carries_tickets")
        {
            import.survey.next_tickets = Some(host.apps.copied.get(&from.node).copied().unwrap_or_default());
        }
        self.import = Some(import);
    }

    fn new_import(&mut self, peers: Peers, survey: Survey, host: &Host) -> Box<Import> {
        let now = host.now.elapsed;
        Box::new(Import {
            peers,
            unproven: None,
            witnesses: Witnesses::default(),
            gaps: Gaps::default(),
            late_since: None,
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
            ends_of_remains: Ends::default(),
            after_remains: None,
            tally: Tally::default(),
            second_ids: SecondIds::default(),
            retention: Vec::new(),
            sync: None,
        })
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
        let offer = Offer {
            term,
            stamp,
            base,
            ledger,
            approvals: self.approvals(host),
            carved,
            chain: Vec::new(),
            has_accounts: false,
        };
        let leader = self.raft.leader().unwrap_or(witness);
        let mut peers = Peers::new(self.seat.member, leader, self.known_voters(&offer, host), &offer);
        peers.source = witness;
        let mut import = self.new_import(peers, Survey::new(self.committee, offer, false), host);
        import.late_since = Some(since);
        self.import = Some(import);
    }

    pub(super) fn on_fetched(&mut self, from: Member, token: u64, got: Got, host: &mut Host) {
        host.catch_up.arrivals.note_if_late(token, host.now.elapsed);
        if matches!(got, Got::Entries(..) | Got::Remains(..)) && rule("core.copies_wait_behind_each_other") {
            host.catch_up.arrivals.note(token, host.now.elapsed);
        }
        if let Got::Witness(stamp, ..) = got
            && self.takes_late_witness(token)
        {
            return self.hear_late_witness(from, stamp, host);
        }
        if let (Got::Expired(floors), Some(lead)) = (&got, &mut self.lead) {
            return floors.iter().for_each(|floor| lead.count_floor(from, *floor, self.raft.config(), host));
        }
        if let Got::Heads(heads) = got {
            return self.on_stored_heads(from, heads, host);
        }
        if let Got::OldUses(ns, entries) = got {
            return self.on_old_uses(ns, entries, host);
        }
        if let Got::Explained(floors) = got {
            return self.on_explained(from, floors, host);
        }
        if let Some(mut import) =
            self.import.take_if(|import| import.peers.source == from && import.gaps.awaits(token))
        {
            import.gaps.take_leave(from, got, self, host);
            return self.import = Some(import);
        }
        let Some(import) = self.import.as_mut() else { return };
        let is_second = import.peers.others().any(|voter| voter == from);
        match got {
            Got::Held(held) if is_second => return import.gaps.hear(held),
            Got::NamedIds(parts) if is_second => return import.second_ids.hear(from, token, parts),
            Got::Roots(roots) if is_second => return import.all_ends().for_each(|ends| ends.hear(&roots)),
            // Its log time is that of a later position, and no entry from before it would ever be listed again.
            Got::Witness(.., time)
                if time < import.survey.offer.ledger.time && rule("core.witnesses_bound_the_time") =>
            {
                return import.witnesses.object(from, token);
            }
            Got::Witness(stamp, charter, _) if import.witnesses.take(from, token) => {
                mark("core.witness_found");
                import.unproven.take_if(|offered| *offered == charter);
                self.rounds.end(host.now.elapsed);
                (import.peers.source, import.peers.is_alone) = (from, false);
                import.speed_up = self.rounds.begin(host.now.elapsed);
                return import.survey.list_again(stamp);
            }
            _ if import.peers.source != from => return,
            _ => {}
        }
        let now = host.now.elapsed;
        if import.asked.take_if(|asked| *asked == (token, true)).is_none() {
            let bytes = if let Got::Entries(_, data, _) = &got { data.len() } else { 0 };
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
                if next.is_none() {
                    import.survey.heed_births(&host.directory);
                }
            }
            Got::Tickets { tickets, accounts, cursor, has_more } => {
                tickets.into_iter().for_each(|ticket| _ = host.apps.keep(ticket, &mut host.storage));
                host.apps.take_over(accounts, host.now);
                host.apps.copied.insert(from.node, crate::admission::TicketCursor { table: 0, ..cursor });
                import.survey.next_tickets = has_more.then_some(cursor);
            }
            Got::Floors { floors, next } => import.survey.add_floors(floors, next),
            Got::Withheld { withheld, floors, next } => {
                for one in withheld.into_iter().filter(|one| import.survey.must_copy(one.ns)) {
                    host.upkeep.withheld.keep(one, &mut host.storage);
                }
                import.survey.add_floors(floors, next);
            }
            Got::List { sizes, next } => {
                let (mut sizes, token) = (import.survey.listed(sizes, next), host.out.token());
                sizes.retain(|(ns, ..)| !host.is_decreed_away(*ns, self.committee));
                import.asked = Some((token, false));
                host.out.job(Work::Compare { committee: self.committee, token, sizes });
            }
            _ => {
                mark("core.offer_withdrawn");
                self.import = None;
            }
        }
    }

    pub fn found(&mut self, token: u64, finding: Finding, host: &mut Host) {
        let Some(import) = self.import.as_mut() else { return };
        match finding {
            Finding::Certified(holds) => import.all_ends().for_each(|ends| ends.checked(token, holds)),
            Finding::Grounds(grounds) => import.gaps.checked(token, grounds),
            _ if import.asked != Some((token, false)) => {}
            Finding::Lacking(spans) => {
                import.asked = None;
                import.fetches.add(spans);
            }
            Finding::Differs(ns) => {
                host.out.event(Event::Differs { ns, node: import.peers.source.node });
                self.import = None;
            }
        }
    }

    /// A question to `node` may have been lost.
    pub fn abandon_import_from(&mut self, node: keelway_format::PublicKey) -> bool {
        self.import.take_if(|import| import.peers.source.node == node && import.sync.is_none()).is_some()
    }

    pub(super) fn drive_import(&mut self, host: &mut Host) {
        self.seek_late_witness(host);
        let Some(mut import) = self.import.take() else { return };
        let now = host.now.elapsed;
        if host.is_full() && (import.late_since.is_some() || !import.peers.is_voter()) {
            return;
        }
        loop {
            let taken = self.take_batches(&mut import, host);
            match taken.and_then(|()| self.take_remains(&mut import, host)) {
                Ok(true) => continue,
                Ok(false) => {}
                Err(Stop::NoRoom) => return self.fall_behind(import.peers.leader, host),
                Err(Stop::Unconfirmed) => return,
                Err(Stop::PassOver(namespaces)) => import.pass_over(namespaces),
                Err(Stop::Invalid(why)) => {
                    return host.out.event(Event::Rejected { committee: self.committee, why });
                }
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
            if !import.queue(got, self, host) {
                return mark("core.offer_withdrawn");
            }
        }
        if !import.is_owed_an_answer() {
            import.heard = now;
        }
        self.ask_ahead(&mut import, host);
        if import.is_idle()
            && import.survey.next_want(import.late_since.unwrap_or(self.ledger.time)).is_none()
            && let Err(why) = self.seek_witness(&mut import, host)
        {
            return host.out.event(Event::Rejected { committee: self.committee, why });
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
            if import.witnesses.is_missed {
                return;
            }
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
    fn seek_witness(&mut self, import: &mut Import, host: &mut Host) -> Result<(), &'static str> {
        match import.witnesses.search(host.now.elapsed) {
            Search::Objected => {
                return Err("its offer has a later log time than another voter that is as far on");
            }
            Search::Over if import.unproven.is_some() => return Err(FALSE_MEMBERS),
            Search::Over => {
                if import.witnesses.is_missed {
                    self.owe_a_witness(import.peers.leader, host);
                }
                let time = import.survey.offer.ledger.time;
                for (ns, floor) in std::mem::take(&mut import.survey.floors) {
                    if !host.is_decreed_away(ns, self.committee) {
                        host.upkeep.take_floor((ns, floor, time), &mut host.storage);
                    }
                }
                import.sync = Some(host.storage.sync());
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
        Ok(())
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
        host.out.post(self.envelope(import.peers.source), MemberMessage::Fetch { stamp, token, want });
    }

    fn take_batches(&mut self, import: &mut Import, host: &mut Host) -> Result<(), Stop> {
        if host.is_full()
            && !import.remains.iter().all(super::held::needs_no_room)
            && !self.room.spares(0, host)
        {
            return Err(Stop::NoRoom);
        }
        for (candidate, _) in &mut import.batches {
            candidate.start(self.committee, host.tuning.workers, host);
        }
        while let Some((candidate, ends)) =
            import.batches.front_mut().filter(|_| !host.storage.is_backlogged(&host.tuning))
        {
            let verdict = ends.judge(&mut import.peers, self, host);
            if !self.may_go_on(verdict)? {
                break;
            }
            let check = candidate.check(self.committee, host);
            let growths = if let Check::Valid(effects) = &check { &effects.growths[..] } else { &[] };
            let trees = BTreeMap::from_iter(growths.iter().map(|growth| (growth.ns, &growth.tree)));
            let reach_their_ends = trees.iter().all(|(ns, tree)| ends.has(*ns, tree));
            let heads =
                Vec::from_iter(trees.iter().filter_map(|(ns, tree)| ends.take_head(*ns, tree.size())));
            let stop = match check {
                Check::Valid(_) if !reach_their_ends => {
                    Some(Stop::Invalid("its copy holds other entries than its head covers"))
                }
                // As from the log, a full voter takes all but data.
                Check::Valid(effects)
                    if host.is_full() && !self.room.spares(candidate.batch.data.len(), host) =>
                {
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
            heads.into_iter().for_each(|head| host.storage.keep_head(head));
            import.batches.pop_front();
        }
        Ok(())
    }

    /// Files as many remains as it can, once the batches before them are applied. Returns whether it has then queued the
    /// entries that came with them.
    fn take_remains(&mut self, import: &mut Import, host: &mut Host) -> Result<bool, Stop> {
        if !import.batches.is_empty() || import.remains.is_empty() {
            return Ok(false);
        }
        while let Some(remains) = import.remains.front() {
            if !import.ends_of_remains.has(remains.ns, &remains.tree) {
                return Err(Stop::Invalid("its trimmed entries are not those that its head covers"));
            }
            let verdict = match import.ends_of_remains.judge(&mut import.peers, self, host) {
                Verdict::MayPass => import.file_next(self, host),
                verdict => verdict,
            };
            if !self.may_go_on(verdict)? {
                return Ok(false);
            }
        }
        let after = import.after_remains.take().filter(|after| after.batch.write_count() > 0);
        import.batches.extend(after.map(|after| (after, std::mem::take(&mut import.ends_of_remains))));
        Ok(!import.batches.is_empty())
    }

    fn may_go_on(&mut self, verdict: Verdict) -> Result<bool, Stop> {
        match verdict {
            Verdict::MayPass => Ok(true),
            Verdict::Waits(until) => {
                until.into_iter().for_each(|at| self.wake_by(at));
                Ok(false)
            }
            Verdict::Unconfirmed => Err(Stop::Unconfirmed),
            Verdict::PassOver(namespaces) => Err(Stop::PassOver(namespaces)),
            Verdict::False(why) => Err(Stop::Invalid(why)),
        }
    }

    /// Raft has jumped to the offer's position.
    pub(super) fn rebase(&mut self, base: Base<Member>, host: &mut Host) -> Step {
        mark("core.import_finished");
        self.rounds.end(host.now.elapsed);
        host.out.event(Event::CaughtUp(self.committee));
        host.upkeep.caught_up(host.now.elapsed + host.tuning.retain_every);
        let Offer { ledger, carved, approvals, .. } =
            self.import.take().expect("only an import restores").survey.offer;
        self.drop_slots_through(base.index);
        self.keep_approvals(&approvals, host);
        self.certifier.heads.caught_up(ledger.time, host.now.elapsed);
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
        holds_nothing && self.asked.is_none() && self.fetches.is_done() && self.sync.is_none()
    }

    /// Goes through the witness's list again without these, and leaves them to the log or to a late witness.
    fn pass_over(&mut self, namespaces: Vec<NsId>) {
        (self.batches, self.remains, self.after_remains, self.ends_of_remains) = Default::default();
        (self.fetches, self.tally, self.second_ids, self.retention, self.asked) = Default::default();
        self.survey.passed_over.extend(namespaces);
        self.survey.list_again(self.survey.offer.stamp);
        self.witnesses.is_missed = true;
    }

    fn all_ends(&mut self) -> impl Iterator<Item = &mut Ends> {
        self.batches.iter_mut().map(|(_, ends)| ends).chain([&mut self.ends_of_remains])
    }

    fn pay(&mut self, bytes: usize, host: &mut Host) {
        if bytes > 0 {
            self.not_before = host.reads.throttle(bytes / self.speed_up, host.now.elapsed, &host.tuning);
        }
    }

    /// Takes the answer to the first step. False if it is not the start of what was asked for.
    fn queue(&mut self, got: Got, replica: &Replica, host: &mut Host) -> bool {
        match got {
            Got::Entries(gaps, data, ends) => {
                let candidate = Candidate::copied(data);
                let is_wanted = |gap: &Remains| {
                    gap.next.is_none()
                        && self.fetches.start_in(gap.ns).is_some_and(|from| from <= gap.tree.size())
                };
                let fits = gaps.iter().all(is_wanted)
                    && self.fetches.tick_off(
                        (&gaps, &candidate.batch, &ends),
                        &mut host.catch_up.lookahead,
                        &host.tuning,
                    );
                let (committee, ends) = (replica.committee, Ends::new(ends, replica, host));
                if gaps.is_empty() {
                    self.batches.push_back((candidate, ends));
                } else if fits {
                    for gap in &gaps {
                        host.spaces.want(gap.ns, committee, gap.time, host.now.elapsed, &mut host.storage);
                    }
                    (self.remains, self.ends_of_remains, self.after_remains) =
                        (gaps.into(), ends, Some(candidate));
                }
                fits
            }
            Got::Remains(remains, end) => {
                if let Some(end) = end {
                    self.ends_of_remains = Ends::new(vec![*end], replica, host);
                }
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
            Got::Entries(gaps, ..) => &gaps[..],
            Got::Remains(part, _) => std::slice::from_ref(&**part),
            _ => &[],
        };
        parts.iter().all(|part| {
            let from = self.fetches.start_in(part.ns).filter(|from| *from <= part.tree.size());
            from.is_none_or(|from| self.tally.add(from, part))
        })
    }

    /// Files the first of the remains, unless it must wait. For their IDs and policy entries, the source is believed.
    fn file_next(&mut self, replica: &Replica, host: &mut Host) -> Verdict {
        let (now, committee) = (host.now.elapsed, replica.committee);
        let Some(Remains { ns, tree, time, next, .. }) = self.remains.front() else {
            return Verdict::MayPass;
        };
        let (ns, size, busy) = (*ns, tree.size(), Verdict::Waits(Some(now + CONTENTION_WAIT)));
        // The list was compared with the index, which the tip may be well ahead of.
        let Some(tip) = host.spaces.want(ns, committee, *time, now, &mut host.storage) else { return busy };
        let (applied, since, app) =
            (tip.applied, tip.applied_time, tip.log.policy().map(|policy| policy.creator()));
        let (is_news, ends_a_gap) = (applied < size, applied < size && next.is_none());
        if is_news {
            let coming = self.remains.iter().map(|later| later.ns).chain(self.fetches.namespaces());
            let source = (&mut self.peers, &self.survey.offer);
            match self.gaps.judge((ns, size, since), source, coming, replica, host) {
                Verdict::MayPass => {}
                verdict => return verdict,
            }
        }
        if ends_a_gap && !host.storage.is_backlogged(&host.tuning) {
            match self.second_ids.complete((&self.remains, applied), &mut self.peers, replica, host) {
                Verdict::MayPass => {}
                verdict => return verdict,
            }
        }
        if host.storage.is_backlogged(&host.tuning) || (ends_a_gap && !host.spaces.skip_to(ns, size, now)) {
            return busy;
        }
        let remains = self.remains.pop_front().expect("it was looked at");
        mark("core.import_of_trimmed");
        self.second_ids.end_gap();
        if self.after_remains.is_none() {
            self.fetches.skip((ns, size), remains.next.clone(), &mut host.catch_up.lookahead, &host.tuning);
        }
        remains.policy.iter().for_each(|entry| upkeep::keep_setter(&mut self.retention, entry));
        let setters = if remains.next.is_none() { std::mem::take(&mut self.retention) } else { Vec::new() };
        if ends_a_gap {
            host.upkeep.skip(ns, size, &setters, &mut host.storage);
            self.ends_of_remains
                .take_head(ns, size)
                .into_iter()
                .for_each(|head| host.storage.keep_head(head));
        }
        if is_news {
            host.make_room_for(remains.policy.iter().map(|entry| &entry.write));
            host.apps.charge_remains(app, applied, &remains);
            host.storage.file(remains, host.apps.has_tickets() && rule("core.overtaken_ids_are_counted"));
        }
        Verdict::MayPass
    }
}
