//! Reads and writes the roster as any client would, through this node's own gateway.
//!
//! While the roster cannot be read, the session is closed for longer and longer, so that a thousand
//! nodes do not keep searching for its committee.

use crate::host::Host;
use crate::{Event, Input, Session};
use keelway_format::Decline;
use keelway_format::wire::{Reply, Request};
use keelway_marks::mark;
use keelway_protocol::{self as client, Client, Command, Conn, Draft, Id, Read, Trust};
use keelway_roster::Record;
use rand::RngExt;
use std::time::Duration;

/// The node's own sessions count down from the top.
const OWN_SESSIONS: u64 = 1 << 48;
const READ: Id = Id(0);
/// Pages are checked in place, so they are small.
const PAGE_ENTRIES: u32 = 32;
const POST_PATIENCE: Duration = Duration::from_secs(5);
/// The gateway is in this process and watches the leader, so the client need not watch the gateway.
const UNHURRIED: Duration = Duration::from_secs(3600);
const RETRY_DOUBLINGS: u32 = 8;

pub(crate) fn is_own(session: Session) -> bool {
    session.0 > u64::MAX - OWN_SESSIONS
}

struct Open {
    client: Client,
    session: Session,
    conn: Conn,
    /// The roster's size when the read began.
    head: Option<u64>,
    posting: bool,
}

#[derive(Default)]
pub(crate) struct Follower {
    trust: Option<Trust>,
    open: Option<Box<Open>>,
    /// For sessions and posts.
    serial: u64,
    failures: u32,
    post_failures: u32,
    post_at: Duration,
    /// When to open a session, or to poll the one that is open.
    due: Option<Duration>,
}

impl Follower {
    pub fn new() -> Self {
        Self { due: Some(Duration::ZERO), ..Self::default() }
    }

    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    /// Whether the fold is current, and no post is under way or has just failed.
    pub fn can_post(&self, host: &Host) -> bool {
        let is_current = |open: &Open| open.head.is_some_and(|head| head <= host.folded.roster.size);
        self.post_at <= host.now.elapsed
            && self.open.as_ref().is_some_and(|open| is_current(open) && !open.posting)
    }

    /// Tries once. The caller sees in the fold whether it has landed.
    pub fn post(&mut self, record: &Record, host: &Host) {
        let Some(open) = &mut self.open else { return };
        let draft = Draft::new(host.directory.network(), &host.key, record.action());
        self.serial += 1;
        let command = Command::Write { draft, timeout: POST_PATIENCE };
        open.client.handle(now(host), client::Input::Command(Id(self.serial), command));
        (open.posting, self.due) = (true, Some(host.now.elapsed));
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.due
    }

    /// Takes the gateway's replies, and returns what to feed the node.
    pub fn poll(&mut self, host: &mut Host) -> Vec<Input> {
        let mut inputs = Vec::new();
        let is_due = self.due.is_some_and(|due| due <= host.now.elapsed);
        if !is_due && host.out.own_replies.is_empty() {
            return inputs;
        }
        let replies = std::mem::take(&mut host.out.own_replies);
        let open = match self.open.take() {
            None if is_due => self.connect(host),
            open => open,
        };
        let Some(mut open) = open else { return inputs };
        if self.exchange(&mut open, replies, &mut inputs, host) {
            self.due = open.client.deadline();
            self.open = Some(open);
        } else {
            mark("core.roster_unreachable");
            inputs = vec![Input::Closed(open.session)];
            self.due = Some(backoff(&mut self.failures, host));
        }
        inputs
    }

    /// A node that is not in the roster has no peers, and so no way to read it.
    fn connect(&mut self, host: &mut Host) -> Option<Box<Open>> {
        if !host.nodes.contains_key(&host.out.me) {
            self.due = Some(host.now.elapsed + host.tuning.roster_retry);
            return None;
        }
        let found = || Trust::founded(host.directory.founding().clone()).expect("the node has opened it");
        let trust = self.trust.get_or_insert_with(found).clone();
        let tuning = client::Tuning {
            ping_after: UNHURRIED,
            idle_ping_after: UNHURRIED,
            audit_every: UNHURRIED,
            patience: 2 * POST_PATIENCE,
            page_entries: PAGE_ENTRIES,
            read_ahead_bytes: 1 << 20,
            ..Default::default()
        };
        let config = client::Config { urls: vec!["this node".into()], discover: false, tuning };
        let mut client = Client::new(config, trust, host.random.random());
        let read = Read::new(host.directory.network()).from(host.folded.roster.size + 1).follow();
        client.handle(now(host), client::Input::Command(READ, Command::Read(read)));
        self.serial += 1;
        let session = Session(u64::MAX - self.serial % OWN_SESSIONS);
        Some(Box::new(Open { client, session, conn: Conn(0), head: None, posting: false }))
    }

    /// Returns whether the session is worth keeping.
    fn exchange(
        &mut self,
        open: &mut Open,
        replies: Vec<(Session, Reply)>,
        inputs: &mut Vec<Input>,
        host: &mut Host,
    ) -> bool {
        let now = now(host);
        for (_, reply) in replies.into_iter().filter(|(session, _)| *session == open.session) {
            if matches!(reply, Reply::Declined { why: Decline::Unavailable, .. }) {
                return false;
            }
            open.client.handle(now, client::Input::Reply(open.conn, reply));
        }
        loop {
            let mut outputs = Vec::new();
            open.client.poll(now, &mut outputs);
            if outputs.is_empty() {
                return true;
            }
            for output in outputs {
                match output {
                    client::Output::Connect(conn, _) => {
                        open.conn = conn;
                        inputs.push(Input::Request(open.session, Request::Ping));
                    }
                    client::Output::Send(_, request) => inputs.push(Input::Request(open.session, request)),
                    client::Output::Job(job) => open.client.handle(now, client::Input::Done(job.run())),
                    client::Output::Close(_) | client::Output::Event(client::Event::Ended(..)) => {
                        return false;
                    }
                    client::Output::Event(event) => self.on_event(open, event, host),
                }
            }
        }
    }

    fn on_event(&mut self, open: &mut Open, event: client::Event, host: &mut Host) {
        match event {
            client::Event::Started(_, head, _) => {
                (open.head, self.failures) = (Some(head.item.size), 0);
                host.folded.news = true;
            }
            client::Event::Entries(_, batch) => {
                host.fold_roster(&batch.entries);
                let consumed = Command::Consumed { bytes: batch.weight() };
                open.client.handle(now(host), client::Input::Command(READ, consumed));
            }
            client::Event::Written(_, written) => {
                (open.posting, host.folded.news) = (false, true);
                match written.saved() {
                    Ok(seq) => (open.head, self.post_failures) = (open.head.max(Some(seq)), 0),
                    Err(outcome) => {
                        host.out.event(Event::NotPosted(outcome.to_string()));
                        self.post_at = backoff(&mut self.post_failures, host);
                    }
                }
            }
            _ => {}
        }
    }
}

fn now(host: &Host) -> client::Now {
    client::Now { elapsed: host.now.elapsed, wall: host.now.wall }
}

/// Counts a failure, and returns when to try again.
fn backoff(failures: &mut u32, host: &mut Host) -> Duration {
    let wait = host.tuning.roster_retry * (1 << *failures);
    *failures = RETRY_DOUBLINGS.min(*failures + 1);
    host.now.elapsed + host.random.random_range(wait / 2..=wait)
}
