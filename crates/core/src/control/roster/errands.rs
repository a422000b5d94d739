//! Reads and writes the roster as any client would, through this node's own gateway.
//!
//! A session lasts for one errand, so an idle node asks nothing of the roster's committee. After a
//! failure the wait grows, so that a thousand nodes do not keep searching for one that is down.

use crate::host::Host;
use crate::{Event, Input, Session};
use keelway_format::wire::{Reply, Request};
use keelway_format::{Decline, Era, NotYet, Refusal, Seq};
use keelway_marks::{mark, rule};
use keelway_protocol::{
    self as client, Client, Command, Conn, Draft, Id, Place, Read, ReadError, Start, Trust,
};
use keelway_roster::Record;
use rand::RngExt;
use std::time::Duration;

const ERRAND: Id = Id(0);
/// Pages are checked in place, so they are small.
const PAGE_ENTRIES: u32 = 32;
const READ_AHEAD_BYTES: usize = 1 << 20;
const PATIENCE: Duration = Duration::from_secs(5);
/// A node rests this long between reads for each node in the network, which bounds the reads of all. All hear of a new
/// entry at once, so each first waits for a random part of that.
const REST_PER_NODE: Duration = Duration::from_millis(2);
const RETRY_DOUBLINGS: u32 = 8;
/// The longest wait after a failure, while a committee cannot go on without the errand.
const URGENT_RETRY: Duration = Duration::from_secs(1);

struct Errand {
    client: Client,
    session: Session,
    conn: Conn,
    /// A post that may be signed once more, if its deadline turns out not to suit the roster's time.
    draft: Option<Draft>,
    /// The roster's era when it began.
    era: Era,
}

#[derive(Default)]
pub(crate) struct Errands {
    trust: Option<Trust>,
    open: Option<Box<Errand>>,
    sessions: u64,
    failures: u32,
    /// The roster's era when those failed. They say nothing of the committee that a decree has seated since.
    era: Era,
    /// The `held_size` that the open read is to reach. It counts again only if the read fails.
    sought_size: Seq,
    /// When the next errand may start, or when to poll the one that is open.
    due: Duration,
    /// The same for an errand that a committee waits for.
    urgent_due: Duration,
    /// Whether `due` is a wait that was drawn since the node fell behind.
    has_drawn_wait: bool,
}

impl Errands {
    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    /// Whether the fold is current as far as this node has heard, and an errand may start.
    pub fn can_post(&self, host: &Host) -> bool {
        !self.is_open()
            && self.due <= host.now.elapsed
            && host.control.folded.roster.size > 0
            && !is_behind(host)
    }

    /// Tries once. The caller sees in the fold whether it has landed.
    pub fn post(&mut self, record: &Record, host: &mut Host) {
        let draft = Draft::new(host.directory.network(), &host.key, record.action());
        self.start(Command::Write { draft, timeout: PATIENCE }, host);
    }

    pub fn deadline(&self, host: &Host) -> Option<Duration> {
        let folded = &host.control.folded;
        if !self.is_open() && (folded.readings.is_wanted() || !folded.readings.urgent.is_empty()) {
            return Some(self.urgent_due);
        }
        (self.is_open() || is_behind(host)).then_some(self.due)
    }

    /// Takes the gateway's replies, and returns what to feed the node.
    pub fn poll(&mut self, host: &mut Host) -> Vec<Input> {
        host.review_lag();
        let (mut inputs, era) = (Vec::new(), host.era_of(host.directory.network()));
        if std::mem::replace(&mut self.era, era) < era && rule("core.decrees_end_the_rosters_back_off") {
            (self.failures, self.due) = (0, self.due.min(host.now.elapsed));
        }
        let spread = REST_PER_NODE * host.nodes.len() as u32;
        if !self.is_open() && is_behind(host) && !std::mem::replace(&mut self.has_drawn_wait, true) {
            self.due = self.due.max(host.now.elapsed + host.random.random_range(Duration::ZERO..=spread));
        }
        let is_due = self.deadline(host).is_some_and(|due| due <= host.now.elapsed);
        if !is_due && host.out.own_replies.is_empty() {
            return inputs;
        }
        if is_due && !self.is_open() && !is_behind(host) && !host.control.folded.readings.is_wanted() {
            let urgent = std::mem::take(&mut host.control.folded.readings.urgent);
            let handovers = host.control.folded.unposted(urgent, &host.directory);
            if !handovers.is_empty() {
                self.post(&Record::Handovers(handovers), host);
            }
        } else if is_due && !self.is_open() {
            host.control.folded.readings.begin();
            let network = host.directory.network();
            let read =
                Read::new(network).start(Start::After(host.control.folded.cursor(network))).timeout(PATIENCE);
            // What was heard may be false, so it is good for one read.
            host.control.folded.rumoured_size = 0;
            // So is what was applied here, since a decree may have made the roster shorter.
            if rule("core.held_rosters_may_shrink") {
                self.sought_size = std::mem::take(&mut host.control.folded.held_size);
            }
            self.start(Command::Read(read), host);
        }
        let replies = std::mem::take(&mut host.out.own_replies);
        let Some(mut errand) = self.open.take() else { return inputs };
        let Some(succeeded) = errand.exchange(replies, &mut inputs, host) else {
            self.due = errand.client.deadline().unwrap_or(host.now.elapsed + PATIENCE);
            self.open = Some(errand);
            return inputs;
        };
        // The answer may be the replaced committee's, which settles no doubt that the decree has cast.
        if errand.era < era && rule("core.doubts_outlast_earlier_reads") {
            host.doubt_lost_roster();
        }
        let sought_size = std::mem::take(&mut self.sought_size);
        let rest = if succeeded {
            self.failures = 0;
            spread
        } else {
            mark("core.roster_errand_failed");
            host.control.folded.held_size = host.control.folded.held_size.max(sought_size);
            self.failures = RETRY_DOUBLINGS.min(self.failures + 1);
            let retry = host.tuning.roster_retry;
            (retry.max(spread) * (1 << (self.failures - 1))).min(retry * (1 << (RETRY_DOUBLINGS - 1)))
        };
        self.has_drawn_wait = false;
        self.due = host.now.elapsed + host.random.random_range(rest / 2..=rest);
        let retry_at = host.now.elapsed + URGENT_RETRY;
        self.urgent_due = match succeeded {
            true if host.lacks_own_decree() => retry_at,
            true => self.due,
            false => self.due.min(retry_at),
        };
        host.control.folded.readings.has_news = true;
        host.review_lag();
        vec![Input::Closed(errand.session)]
    }

    fn start(&mut self, command: Command, host: &mut Host) {
        let found = || Trust::founded(host.directory.founding().clone()).expect("the node has opened it");
        let trust = self.trust.get_or_insert_with(found).clone();
        // The gateway is in this process, and gives up first.
        let tuning = client::Tuning {
            ping_after: PATIENCE,
            patience: PATIENCE,
            page_entries: PAGE_ENTRIES,
            read_ahead_bytes: READ_AHEAD_BYTES,
            ..Default::default()
        };
        let draft = if let Command::Write { draft, .. } = &command { Some(draft.clone()) } else { None };
        let config = client::Config { urls: vec!["this node".into()], discover: false, tuning };
        let mut client = Client::new(config, trust, host.random.random());
        client.handle(now(host), client::Input::Command(ERRAND, command));
        self.sessions += 1;
        let session = Session(u64::MAX - self.sessions % keelway_member::outbox::ERRAND_SESSIONS);
        let era = host.era_of(host.directory.network());
        (self.open, self.due) =
            (Some(Box::new(Errand { client, session, conn: Conn(0), draft, era })), host.now.elapsed);
    }
}

impl Errand {
    /// Once it is over, returns whether it succeeded.
    fn exchange(
        &mut self,
        replies: Vec<(Session, Reply)>,
        inputs: &mut Vec<Input>,
        host: &mut Host,
    ) -> Option<bool> {
        let now = now(host);
        for (_, reply) in replies.into_iter().filter(|(session, _)| *session == self.session) {
            if matches!(reply, Reply::Declined { why: Decline::Unavailable, .. }) {
                return Some(false);
            }
            self.client.handle(now, client::Input::Reply(self.conn, reply));
        }
        loop {
            let mut outputs = Vec::new();
            self.client.poll(now, &mut outputs);
            if outputs.is_empty() {
                return None;
            }
            for output in outputs {
                match output {
                    client::Output::Connect(conn, _) => {
                        self.conn = conn;
                        inputs.push(Input::Request(self.session, Request::Ping));
                    }
                    client::Output::Send(_, request) => inputs.push(Input::Request(self.session, request)),
                    client::Output::Job(job) => self.client.handle(now, client::Input::Done(job.run())),
                    // A client believes that a log is shorter than its cursor only on a second connection.
                    client::Output::Close(_) if host.control.folded.history.is_doubted => {}
                    client::Output::Close(_) => return Some(false),
                    client::Output::Event(client::Event::Entries(_, batch)) => {
                        let mut place = Place::new(host.control.folded.cursor(host.directory.network()));
                        if let Some(last) = batch.entries.last() {
                            place.advance(&batch.page, last.seq);
                            host.control.folded.readings.keep(&batch.page.head, &mut host.member.storage);
                            host.take_roster(&batch.entries, place.cursor().root);
                        }
                        let consumed = Command::Consumed { bytes: batch.weight() };
                        self.client.handle(now, client::Input::Command(ERRAND, consumed));
                    }
                    client::Output::Event(client::Event::Ended(_, Err(ReadError::Trimmed { .. })))
                        if host.control.folded.refold.is_some()
                            && rule("core.trimmed_rosters_keep_their_fold") =>
                    {
                        let (ns, question) = (host.directory.network(), client::Question::Policy);
                        let ask =
                            Command::Ask { ns, access: Default::default(), question, timeout: PATIENCE };
                        self.client.handle(now, client::Input::Command(ERRAND, ask));
                    }
                    client::Output::Event(client::Event::Answered(_, answer)) => {
                        let Ok(client::Answer::Policy(policy)) = answer else { return Some(false) };
                        let is_whole = policy.head.item.size >= host.control.folded.roster.size;
                        if is_whole {
                            host.keep_older_fold(&policy.entries);
                        }
                        return Some(is_whole);
                    }
                    client::Output::Event(client::Event::Ended(_, result)) => {
                        match result {
                            Ok(_) => {
                                host.finish_roster();
                                end_read(host);
                                host.control.folded.reread_if_misread();
                            }
                            // A roster that has yet to be opened shows no move.
                            Err(ReadError::NotFound) if host.control.folded.roster.size == 0 => {
                                end_read(host)
                            }
                            Err(ReadError::Trimmed { .. }) => {
                                (
                                    host.control.folded.history.is_doubted,
                                    host.control.folded.history.replacement,
                                ) = (false, None)
                            }
                            Err(ReadError::Diverged { .. } | ReadError::Behind { .. }) => {
                                host.control.folded.start_over()
                            }
                            Err(_) => {}
                        }
                        return Some(result.is_ok());
                    }
                    // The answer has corrected this client's clock, and the next errand's would be as wrong as before.
                    client::Output::Event(client::Event::Written(_, written))
                        if is_mistimed(written.outcome)
                            && rule("core.posts_go_by_the_rosters_time")
                            && let Some(draft) = self.draft.take() =>
                    {
                        let write = Command::Write { draft, timeout: PATIENCE };
                        self.client.handle(now, client::Input::Command(ERRAND, write));
                    }
                    client::Output::Event(client::Event::Written(_, written)) => {
                        match written.saved() {
                            Ok(seq) => host.control.folded.hear_of(seq),
                            Err(outcome) => host.out.event(Event::NotPosted(outcome.to_string())),
                        }
                        return Some(written.saved().is_ok());
                    }
                    client::Output::Event(_) => {}
                }
            }
        }
    }
}

fn is_mistimed(outcome: client::Outcome) -> bool {
    use client::Outcome;
    matches!(
        outcome,
        Outcome::NotYet(NotYet::DeadlineTooFar { .. }) | Outcome::Refused(Refusal::Expired { .. })
    )
}

/// A recovered roster may lack handovers until it holds its own decree, so until then no read of it is good enough.
fn end_read(host: &mut Host) {
    if !host.lacks_own_decree() {
        host.control.folded.readings.end();
    }
}

/// A node that is not in the roster has no peers, and so no way to read it. But one that a peer has spoken to is in it,
/// whatever its own copy says, as after the loss of its disk. One that sits on the roster's committee needs no peer.
fn is_behind(host: &Host) -> bool {
    let (folded, nodes, out) = (&host.control.folded, &host.nodes, &host.out);
    let holds_it = || {
        host.directory.owner(host.directory.network()).everyone().any(|member| member.node == out.me)
            && rule("core.unlisted_members_read_their_roster")
    };
    let is_listed = nodes.contains_key(&out.me) || holds_it();
    let is_told = folded.rumoured_size > folded.read_size()
        && (is_listed || rule("core.peers_show_a_node_its_listing"));
    let is_unsure = folded.history.is_doubted || folded.history.replacement.is_some();
    is_told || (is_listed && (is_unsure || folded.known_size() > folded.read_size()))
}

fn now(host: &Host) -> client::Now {
    client::Now { elapsed: host.now.elapsed, wall: host.now.wall }
}
