//! The client's state machine: it routes commands and replies, and lets no certificate by unchecked.

use crate::api::{Answer, Command, Config, Event, Id, Input, Now, Output, Question};
use crate::calls::{NEVER, Stage};
use crate::eras::Height;
use crate::job::Finished;
use crate::link::{Fault, Link, Need};
use crate::policy::Keep;
use crate::queries::{Asker, HEAD, Open};
use crate::read::{Access, ReadError};
use crate::reads::Reads;
use crate::trust::Trust;
use crate::visits::Visits;
use crate::writer::Writer;
use crate::writes::Writes;
use keelway_format::wire::{Location, Query, Reply, Tag};
use keelway_format::{
    Certificate, Decline, Decree, DecreeProof, Era, NsId, PolicyPage, Prefix, ProofError, Time,
};
use keelway_marks::{mark, rule};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// The most that replies may hold while they wait for a charter.
const PARKED_BYTES: usize = 64 << 20;
/// How often a reply may wait for its charter. The first answer can be older than the reply.
const PARKINGS: u8 = 3;
/// After this, a client that wanted the leader makes do with the node that it has.
const LEADER_SEARCH: Duration = Duration::from_secs(15);
/// A leader that the client loses within this time of moving to it is not gone back to.
const LEADER_REST: Duration = Duration::from_secs(60);
/// How long the client waits to hear which nodes there are.
const SCOUTING: Duration = Duration::from_secs(10);

/// Feed it all waiting input with [`Client::handle`], call [`Client::poll`], and do as it says. Poll
/// again after more input, or at [`Client::deadline`].
pub struct Client {
    link: Link,
    writes: Writes,
    reads: Reads,
    visits: Visits,
    /// Replies from committees whose charters are being asked for, each with its count of waits.
    parked: BTreeMap<(Prefix, Era), Vec<(Reply, u8)>>,
    parked_bytes: usize,
    /// The namespace whose leader to stay with.
    leader_of: Option<NsId>,
    /// The leader's URL that the client last moved to, and until when it will not move there again.
    tried_leader: Option<(String, Duration)>,
}

impl Client {
    /// `entropy` must be fresh: automatic IDs are drawn from it.
    ///
    /// # Panics
    /// If `config.urls` is empty.
    pub fn new(config: Config, trust: Trust, entropy: [u8; 32]) -> Self {
        Self {
            link: Link::new(config, trust, entropy),
            writes: Writes::default(),
            reads: Reads::default(),
            visits: Visits::default(),
            parked: BTreeMap::new(),
            parked_bytes: 0,
            leader_of: None,
            tried_leader: None,
        }
    }

    /// The network's time for a namespace, if a node and the local clock agree on it. [`Question::Time`]
    /// settles it otherwise.
    pub fn time(&self, now: Now, ns: NsId) -> Option<Time> {
        self.link.clock.undisputed(now, ns)
    }

    /// How long the machine has slept in all, which [`Now::elapsed`] leaves out. Lifetimes run on through that.
    pub fn set_slept(&mut self, slept: Duration) {
        self.link.slept = slept;
    }

    /// Lets go of a read's pages that have come ahead of their turn, unless `may_keep` allows their weight. Returns
    /// what it keeps. The others are read again later.
    pub fn shed_early_pages(&mut self, id: Id, may_keep: impl FnOnce(usize) -> bool) -> usize {
        self.reads.shed_early_pages(id, may_keep)
    }

    pub fn handle(&mut self, now: Now, input: Input) {
        self.link.now = now;
        let result = match input {
            Input::Command(id, command) => self.command(id, command),
            Input::Reply(conn, reply) if self.link.is_current(conn) => {
                self.link.heard();
                self.reply(reply, 0)
            }
            Input::Closed(conn, why) if self.link.is_current(conn) => Err(Fault::Closed(why)),
            Input::Carried(conn) if self.link.is_current(conn) => {
                self.link.carried();
                Ok(())
            }
            Input::Reply(conn, reply) if self.visits.is_other(conn) => {
                if self.other_replies(reply).is_err() {
                    self.visits.close_other(&mut self.link, &mut self.writes);
                }
                Ok(())
            }
            Input::Closed(conn, _) if self.visits.is_other(conn) => {
                self.visits.close_other(&mut self.link, &mut self.writes);
                Ok(())
            }
            Input::Reply(..) | Input::Carried(_) | Input::Closed(..) => Ok(()),
            Input::Done(done) => match done.0 {
                Finished::Signed(writes) => {
                    self.writes.signed(&mut self.link, writes);
                    Ok(())
                }
                Finished::Opened { ticket, opened } => self.reads.opened(&mut self.link, ticket, opened),
            },
        };
        if let Err(fault) = result {
            self.leave(fault);
        }
    }

    pub fn poll(&mut self, now: Now, out: &mut Vec<Output>) {
        self.link.now = now;
        if let Err(fault) = self.visits.poll(&mut self.link, &mut self.writes, &mut self.reads) {
            self.leave(fault);
        }
        for (ns, give_up) in self.writes.era_questions.drain(..) {
            let open = Open::new(Asker::Era(ns), ns, Query::PRESENT_DECREE, Access::Public);
            self.reads.queries.ask(&mut self.link, open, give_up);
        }
        self.expire_queries();
        let is_signing = self.writes.has_unsigned();
        self.writes.poll(&mut self.link);
        for (ns, give_up) in self.writes.time_questions.drain(..) {
            let open = Open::new(Asker::Deadline(ns), ns, Query::TIME, Access::Public);
            self.reads.queries.ask(&mut self.link, open, give_up);
        }
        self.reads.audit(&mut self.link);
        self.reads.take_turns(&mut self.link);
        if self.link.take_scouting(is_signing) {
            let (roster, give_up) = (self.link.trust.network(), self.link.after(SCOUTING));
            self.reads.queries.ask(&mut self.link, locate(Asker::Scout, roster), give_up);
        }
        self.reads.queries.send_queued(&mut self.link, &self.reads.view);
        while let Err(fault) = self.watch_link() {
            self.leave(fault);
            self.expire_queries();
        }
        out.append(&mut self.link.out);
    }

    /// Ends the client. Each open write is `Unknown`, with the bytes that may have been sent.
    pub fn stop(&mut self, out: &mut Vec<Output>) {
        self.writes.stop(&mut self.link);
        out.append(&mut self.link.out);
    }

    /// When to poll again, by `elapsed`.
    pub fn deadline(&self) -> Option<Duration> {
        let (link, writes, reads) = (self.link.deadline(), self.writes.deadline(), self.reads.deadline());
        let queries = self.reads.queries.calls.deadline().min(self.link.scout_deadline());
        Some(link.min(writes).min(reads).min(queries).min(self.visits.deadline())).filter(|at| *at < NEVER)
    }

    fn expire_queries(&mut self) {
        while let Some((tag, doubt)) = self.reads.queries.calls.next_expired(self.link.now.elapsed) {
            if self.reads.extend(&self.link, tag) {
                continue;
            }
            match self.reads.queries.cancel(&mut self.link, tag) {
                Some(Asker::Reader(id)) => self.reads.end(&mut self.link, id, Err(ReadError::Timeout(doubt))),
                Some(Asker::Caller(id)) => {
                    self.link.emit(Event::Answered(id, Err(ReadError::Timeout(doubt))))
                }
                Some(Asker::Era(ns) | Asker::Deadline(ns)) => self.writes.era_settled(&self.link, ns),
                _ => {}
            }
        }
    }

    fn watch_link(&mut self) -> Result<(), Fault> {
        let (writes, queries) = (&self.writes.calls, &self.reads.queries.calls);
        let need = if writes.is_owed_an_answer() || queries.is_owed_an_answer() {
            Need::Answers
        } else if queries.is_empty() {
            Need::Nothing
        } else {
            Need::Watching
        };
        self.link.poll(need, || writes.oldest().into_iter().chain(queries.oldest()).min())
    }

    fn leave(&mut self, fault: Fault) {
        let (lost, lied) = (fault != Fault::Moved, matches!(fault, Fault::Lied(_) | Fault::Replaced(_)));
        match self.visits.way_home(&mut self.link, &mut self.writes, &fault) {
            Some(home) => self.link.fall_back(fault, home),
            None => self.link.leave(fault),
        }
        self.parked.clear();
        self.parked_bytes = 0;
        for tag in self.reads.queries.calls.tags() {
            let Some(call) = self.reads.queries.calls.get_mut(tag) else { continue };
            if let Asker::Charters(_) | Asker::Dialler | Asker::Clock(_) = call.what.asker {
                self.reads.queries.calls.remove(tag);
            } else if let Some(fetch) = &mut call.what.policy {
                if lied {
                    // The pages so far are unproved, and may be why the node was left.
                    fetch.start_over();
                }
                fetch.is_mixed = fetch.next() > 1;
                call.what.query = Query::Policy { from: fetch.next() };
            }
        }
        self.writes.rewind();
        self.reads.rewind(&mut self.link);
        if lost {
            self.look_for_leader();
        }
    }

    /// The client is not at this leader, though it moved there a moment ago.
    fn has_just_failed(&self, url: &str) -> bool {
        self.tried_leader
            .as_ref()
            .is_some_and(|(tried, until)| tried == url && self.link.now.elapsed < *until)
    }

    fn look_for_leader(&mut self) {
        if let Some(ns) = self.leader_of {
            let give_up = self.link.after(LEADER_SEARCH);
            self.reads.queries.ask(&mut self.link, locate(Asker::Dialler, ns), give_up);
        }
    }

    fn command(&mut self, id: Id, command: Command) -> Result<(), Fault> {
        let link = &mut self.link;
        match command {
            Command::Submit { write, timeout } => self.writes.submit(link, id, write, timeout),
            Command::Write { draft, timeout } => self.writes.draft(link, id, draft, None, timeout),
            Command::OpenWriter { ns, key } => self.writes.open_writer(id, Writer::new(ns, key)),
            Command::Append { writer, action, timeout } => {
                self.writes.append(link, id, writer, action, timeout)
            }
            Command::Read(read) => self.reads.open(link, id, read),
            Command::Consumed { bytes } => self.reads.consumed(link, id, bytes),
            Command::Ask { ns, access, question, timeout } => {
                let policy = |access, keep| Open::policy(Asker::Caller(id), ns, access, keep, Some(timeout));
                let open = match question {
                    Question::Head => Open::new(Asker::Caller(id), ns, HEAD, access),
                    Question::AnyHead => Open::new(Asker::Caller(id), ns, Query::TIME, Access::Public),
                    Question::Policy => policy(access, Keep::All),
                    Question::BriefPolicy => policy(access, Keep::Brief),
                    Question::PolicySum => policy(access, Keep::Sum),
                    Question::Resumptions => policy(access, Keep::Resumptions),
                    Question::PolicyFrom(from) => {
                        Open::new(Asker::Caller(id), ns, Query::Policy { from }, access)
                    }
                    Question::Locate => Open::new(Asker::Caller(id), ns, Query::Locate, access),
                    Question::Time => Open::fresh_time(Asker::Caller(id), ns, HEAD, link),
                    Question::Doubt => Open::fresh_time(Asker::Caller(id), ns, Query::DOUBT, link),
                };
                let give_up = link.after(timeout);
                self.reads.queries.ask(link, open, give_up);
            }
            Command::Cancel => {
                self.reads.close(link, id);
                self.writes.close_writer(id);
            }
            Command::GiveUp(ids) => self.writes.give_up(link, &ids),
            Command::Stay => self.visits.stay(link),
            Command::DialLeader(ns) => {
                self.visits.stay(link);
                (self.leader_of, self.tried_leader) = (Some(ns), None);
                self.look_for_leader();
            }
            Command::UseTicket(ticket) => link.use_ticket(*ticket),
            Command::SwitchNode => return Err(Fault::Moved),
        }
        Ok(())
    }

    /// Takes a reply on the connection that is not in use.
    fn other_replies(&mut self, reply: Reply) -> Result<(), Fault> {
        let Some(reply) = self.visits.hear(&mut self.link, reply)? else { return Ok(()) };
        self.visits.leftovers.hear(reply, &mut self.link, &mut self.writes, &mut self.reads)
    }

    fn reply(&mut self, reply: Reply, parkings: u8) -> Result<(), Fault> {
        if self.link.node().is_none() && !matches!(reply, Reply::Hello { .. } | Reply::Founding(_)) {
            return Err(Fault::lie("it answered before it was asked"));
        }
        if let Some((certificate, ns)) = self.claim(&reply) {
            // A reply that nothing waits for any more.
            let Some(ns) = ns else { return Ok(()) };
            // A question that another era's reply has asked does not help this one.
            let committee = (certificate.statement.committee, certificate.statement.era());
            match self.link.trust.verify(certificate) {
                Err(_) if !rule("client-checks-certificates") => {}
                Err(ProofError::UnknownCharter { .. }) if parkings < PARKINGS => {
                    return self.park(committee, ns, Query::Locate, reply, parkings + 1);
                }
                // No node shows a replaced committee's charters, so only a decree can still excuse this one.
                Err(error @ ProofError::UnknownCharter { .. }) => {
                    self.link.trust.check_era(certificate, ns).map_err(Fault::unproven)?;
                    if parkings > PARKINGS {
                        return Err(Fault::lie(error));
                    }
                    return self.park(committee, ns, Query::PRESENT_DECREE, reply, parkings + 1);
                }
                Err(ProofError::UnknownEra { era }) if parkings < PARKINGS => {
                    return self.park(committee, ns, Query::Decree { era }, reply, parkings + 1);
                }
                checked => checked.map_err(Fault::unproven)?,
            }
            self.link.trust.check_era(certificate, ns).map_err(Fault::unproven)?;
        }
        if let Some((tag, error)) = self.check_head(&reply)? {
            return self.fail_query(tag, error);
        }
        let link = &mut self.link;
        match reply {
            Reply::Hello { version, network, node, time } => link.greeted(version, network, node, time)?,
            Reply::Founding(founding) => {
                link.trust.found(founding).map_err(Fault::lie)?;
                link.come_up();
            }
            Reply::Verdicts(verdicts) => self.writes.judged(link, &mut self.reads.view, verdicts)?,
            Reply::Declined { tag, why: Decline::Unavailable }
                if let Some(Asker::Era(ns)) = self.reads.queries.expecting(tag).map(|open| open.asker) =>
            {
                self.era_told(tag, ns)
            }
            Reply::Declined { tag, why } => {
                self.writes.declined(link, tag, why)?;
                if why == Decline::Unavailable {
                    self.reads.stalled(link, tag);
                }
                if self.reads.queries.calls.get(tag).is_some() && rule("declines-void-parked-answers") {
                    self.void_parked(tag);
                }
                if let Some(error) = self.reads.declined(&mut self.link, tag, why)? {
                    self.fail_query(tag, error)?;
                }
            }
            Reply::Page { tag, page } => self.reads.page(link, tag, page)?,
            Reply::Live(page) => self.reads.live(link, page)?,
            Reply::Policy { tag, page } => self.policy_page(tag, &page)?,
            Reply::Located { tag, location } => self.located(tag, location)?,
            Reply::Decree { tag, proof } => self.decreed(tag, &proof)?,
            Reply::Stewards(told) if let url @ Some(_) = link.nodes.current_if_given() => {
                link.trust.learn_stewards(url, *told).map_err(Fault::lie)?
            }
            Reply::Held(committees) => self.writes.held(link, &committees),
            Reply::Steer(steer) => self.visits.steered(link, steer),
            Reply::Stewards(_) | Reply::Recovered { .. } => {}
        }
        Ok(())
    }

    /// The certificate that a reply rests on, and the namespace for which the client wants it.
    fn claim<'a>(&self, reply: &'a Reply) -> Option<(&'a Arc<Certificate>, Option<NsId>)> {
        let asked = |tag: &Tag| self.reads.queries.expecting(*tag).map(|open| open.ns);
        match reply {
            Reply::Verdicts(reply) => Some((
                &reply.certificate,
                reply.verdicts.iter().find_map(|judged| self.writes.ns(judged.tag)),
            )),
            Reply::Page { tag, page } => Some((&page.head.certificate, asked(tag))),
            Reply::Policy { tag, page } => Some((&page.head.certificate, asked(tag))),
            Reply::Live(page) => Some((
                &page.head.certificate,
                Some(page.head.item.ns).filter(|ns| self.reads.is_following(*ns)),
            )),
            Reply::Hello { .. }
            | Reply::Founding(_)
            | Reply::Declined { .. }
            | Reply::Located { .. }
            | Reply::Decree { .. }
            | Reply::Stewards(_)
            | Reply::Held(_)
            | Reply::Steer(_)
            | Reply::Recovered { .. } => None,
        }
    }

    /// Holds an answer's head against its query, and returns the error if that ends the query.
    fn check_head(&mut self, reply: &Reply) -> Result<Option<(Tag, ReadError)>, Fault> {
        let (tag, head) = match reply {
            Reply::Page { tag, page } => (*tag, &page.head),
            Reply::Policy { tag, page } => (*tag, &page.head),
            _ => return Ok(None),
        };
        let Some(call) = self.reads.queries.calls.get_mut(tag) else { return Ok(None) };
        Ok(call.what.check_head(head, &self.link.nodes)?.map(|error| (tag, error)))
    }

    /// Keeps a reply until the node has shown how its signers came to be the committee.
    fn park(
        &mut self,
        committee: (Prefix, Era),
        ns: NsId,
        query: Query,
        reply: Reply,
        parkings: u8,
    ) -> Result<(), Fault> {
        mark("protocol.unknown-charter");
        self.parked_bytes += parked_size(&reply);
        if self.parked_bytes > PARKED_BYTES {
            return Err(Fault::Stalled);
        }
        let parked = self.parked.entry(committee).or_insert_with(|| {
            let open = Open::new(Asker::Charters(committee), ns, query, Access::Public);
            self.reads.queries.ask(&mut self.link, open, NEVER);
            self.link.wait_out_backlog();
            Vec::new()
        });
        parked.push((reply, parkings));
        Ok(())
    }

    /// The query will be sent again, and an answer that is parked must not pass for the answer to that.
    fn void_parked(&mut self, tag: Tag) {
        let is_void =
            |(reply, _): &mut (Reply, u8)| matches!(reply, Reply::Page { tag: of, .. } if *of == tag);
        let void = self.parked.values_mut().flat_map(|parked| parked.extract_if(.., is_void));
        self.parked_bytes -= void.map(|(reply, _)| parked_size(&reply)).sum::<usize>();
    }

    fn located(&mut self, tag: Tag, location: Box<Location>) -> Result<(), Fault> {
        let Some(open) = self.reads.queries.expecting(tag) else { return Ok(()) };
        if !open.query.locates() {
            return Err(Fault::lie("it answered another question"));
        }
        let (asker, trust) = (open.asker, &self.link.trust);
        let is_partial = match (trust.learn(&location.chain), open.query) {
            (Err(ProofError::UnknownCharter { .. }), Query::Locate) if rule("long-chains-are-fetched") => {
                true
            }
            (Err(ProofError::UnknownEra { era }), _) => {
                self.reads.queries.replace(&mut self.link, tag, Query::Decree { era });
                return Ok(());
            }
            (Err(error), _) => return Err(Fault::lie(error)),
            (Ok(()), Query::LocateAfter(known)) => trust.reach(open.ns) != known,
            (Ok(()), _) => false,
        };
        if is_partial {
            mark("protocol.long-chain");
            let next = Query::LocateAfter(trust.reach(open.ns));
            self.reads.queries.replace(&mut self.link, tag, next);
            return Ok(());
        }
        self.link.discover(&location);
        self.reads.queries.calls.remove(tag);
        match asker {
            Asker::Caller(id) => self.link.emit(Event::Answered(id, Ok(Answer::Location(location)))),
            Asker::Charters(committee) => {
                for (reply, parkings) in self.parked.remove(&committee).unwrap_or_default() {
                    self.parked_bytes -= parked_size(&reply);
                    self.reply(reply, parkings)?;
                }
            }
            Asker::Dialler if self.link.node() != Some(location.leader) => {
                let leader = location.members.iter().find(|member| member.key == location.leader);
                if let Some(leader) = leader.filter(|leader| self.link.nodes.admit(&leader.url))
                    && !self.has_just_failed(&leader.url)
                {
                    self.tried_leader = Some((leader.url.clone(), self.link.after(LEADER_REST)));
                    self.leave(Fault::Moved);
                    self.link.nodes.prefer(&leader.url);
                }
            }
            Asker::Dialler
            | Asker::Reader(_)
            | Asker::Clock(_)
            | Asker::Era(_)
            | Asker::Deadline(_)
            | Asker::Scout => {}
        }
        Ok(())
    }

    /// The node has shown the decree that a namespace is under, or knows of none.
    fn era_told(&mut self, tag: Tag, ns: NsId) {
        self.reads.queries.calls.remove(tag);
        self.writes.era_settled(&self.link, ns);
    }

    /// A decree is asked for to sign for its era, or on the way to a committee's charters.
    fn decreed(&mut self, tag: Tag, proof: &Arc<DecreeProof>) -> Result<(), Fault> {
        let Some(open) = self.reads.queries.expecting(tag) else { return Ok(()) };
        let is_asked = |era| [Query::Decree { era }, Query::PRESENT_DECREE].contains(&open.query);
        if !Decree::of(&proof.write).is_some_and(|decree| is_asked(decree.era)) {
            return Err(Fault::lie("it answered another question"));
        }
        mark("protocol.decree-fetched");
        self.link.trust.learn_decree(proof).map_err(Fault::unproven)?;
        match open.asker {
            Asker::Era(ns) => self.era_told(tag, ns),
            _ => _ = self.reads.queries.replace(&mut self.link, tag, Query::Locate),
        }
        Ok(())
    }

    fn policy_page(&mut self, tag: Tag, page: &PolicyPage) -> Result<(), Fault> {
        let Some(open) = self.reads.queries.expecting(tag) else { return Ok(()) };
        if open.query == Query::TIME {
            page.head.check_inclusion().map_err(Fault::lie)?;
            match open.asker {
                // An old head may be replayed, which only leaves the tokens too early.
                Asker::Clock(committee) => {
                    self.link.clock.certify(self.link.now, committee, page.head.item.time)
                }
                Asker::Deadline(ns) => {
                    self.link.clock.certify(
                        self.link.now,
                        self.link.trust.committee(ns),
                        page.head.item.time,
                    );
                    self.writes.era_settled(&self.link, ns);
                }
                Asker::Caller(id) => self.link.emit(Event::Answered(id, Ok(Answer::Head(page.head.clone())))),
                Asker::Reader(id) => self.reads.sized(&mut self.link, id, tag, page.head.item.size),
                _ => {}
            }
            self.reads.queries.calls.remove(tag);
            return Ok(());
        }
        if let (Asker::Caller(id), Query::Policy { .. }, None) = (open.asker, open.query, &open.policy) {
            page.head.check_inclusion().map_err(Fault::lie)?;
            self.link.emit(Event::Answered(id, Ok(Answer::Policy(page.clone()))));
            self.reads.queries.calls.remove(tag);
            return Ok(());
        }
        let (asker, queries) = (open.asker, &mut self.reads.queries);
        let Some(fetch) = queries.calls.get_mut(tag).and_then(|call| call.what.policy.as_mut()) else {
            return Err(Fault::lie("it answered another question"));
        };
        let Some(whole) = fetch.add(page)? else {
            let (from, timeout) = (fetch.next(), fetch.timeout.filter(|_| fetch.earns_time()));
            if let Some((next, timeout)) =
                queries.replace(&mut self.link, tag, Query::Policy { from }).zip(timeout)
            {
                queries.calls.set_give_up(next, self.link.after(timeout));
            }
            return Ok(());
        };
        let sum = fetch.keeps_sum().then(|| Box::new(std::mem::take(&mut fetch.sum)));
        queries.calls.remove(tag);
        self.reads.view.raise(whole.head.item.ns, Height::of(&whole.head));
        self.link.progressed();
        match asker {
            Asker::Reader(id) => self.reads.policy(&mut self.link, id, &whole),
            Asker::Caller(id) => {
                let exists = whole.head.item.size > 0;
                let answer = sum.map_or(Answer::Policy(whole), Answer::PolicySum);
                let answer = exists.then_some(answer).ok_or(ReadError::NotFound);
                self.link.emit(Event::Answered(id, answer));
            }
            _ => {}
        }
        Ok(())
    }

    fn fail_query(&mut self, tag: Tag, error: ReadError) -> Result<(), Fault> {
        match self.reads.queries.calls.get(tag).map(|call| call.what.asker) {
            Some(Asker::Reader(id)) => {
                // It stays open, so that it is asked again if the connection is lost before its turn.
                self.reads.queries.calls.set(tag, Stage::Resting(NEVER));
                self.reads.fail(&mut self.link, id, tag, error)?;
            }
            Some(Asker::Caller(id)) => {
                self.reads.queries.cancel(&mut self.link, tag);
                self.link.emit(Event::Answered(id, Err(error)));
            }
            Some(Asker::Clock(_) | Asker::Deadline(_)) => {
                return Err(Fault::lie("it would not tell the time"));
            }
            _ => {}
        }
        Ok(())
    }
}

fn locate(asker: Asker, ns: NsId) -> Open {
    Open::new(asker, ns, Query::Locate, Access::Public)
}

fn parked_size(reply: &Reply) -> usize {
    size_of::<Reply>() + borsh::object_length(reply).unwrap_or_default()
}
