//! Applications: real clients, whose every send, answer and read goes into the checker's record.

use crate::dice::Source;
use crate::driver::LEAST_SLEEP;
use crate::net::{Party, Socket};
use crate::trace::say;
use crate::world::{Event, Failure, World, url_of};
use keelway_check::{Ask, ClientId, ReaderId};
use keelway_format::wire::{Reply, Request, Tag};
use keelway_format::{Certified, Entry, Era, Head, NsId, Prefix, Seq, Time, decode, encode};
use keelway_protocol::{
    self as protocol, Access, Answer, Client, Command, Config, Conn, Fault, Id, Input, Now, Outcome, Output,
    Question, ReadError, Start, Trust, Written,
};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The checker sees all users as one client. So no answer may be older than what any user had been
/// told before it was asked for, which is more than each user's own view never going backward.
pub(crate) const EVERYONE: ClientId = ClientId(0);

pub struct User {
    client: Client,
    /// Its connections, oldest first.
    links: Vec<(Conn, Socket)>,
    /// The node that it uses, and how many writes it has sent to any.
    pub node: Option<usize>,
    pub writes_sent: usize,
    pub(crate) trust: Trust,
    poll_at: Option<Duration>,
    pub clock_ms: i64,
    last_write: Tag,
    pub is_gone: bool,
    pub(crate) was_lied_to: bool,
    /// The pages that answer its questions are of another history.
    pub(crate) is_shown_forks: bool,
}

impl User {
    pub fn connections(&self) -> usize {
        self.links.len()
    }

    fn take_link(&mut self, is_it: impl Fn(&(Conn, Socket)) -> bool) -> Option<(Conn, Socket)> {
        self.links.iter().position(is_it).map(|at| self.links.remove(at))
    }
}

/// A read or follow, as its application sees it.
pub struct Reading {
    pub user: usize,
    pub ns: NsId,
    pub follows: bool,
    pub head: Option<Certified<Head>>,
    /// The last entry read, or the one before the first that is wanted.
    pub at: Seq,
    pub entries: Vec<Entry>,
    /// The era under which each of them was certified.
    pub eras: Vec<Era>,
    pub end: Option<Result<(), ReadError>>,
    reader: ReaderId,
    /// If it follows only the newest entry, its key. Each entry is then judged as a read of its own.
    pub(crate) watcher: Option<Option<keelway_format::PublicKey>>,
}

/// What users have asked for, and what has come of it.
#[derive(Default)]
pub struct Calls {
    issued: u64,
    pub(crate) asks: BTreeMap<Id, Ask>,
    /// The writes and questions that have no answer yet.
    pub open: BTreeSet<Id>,
    pub written: BTreeMap<Id, Written>,
    pub answers: BTreeMap<Id, Result<Answer, ReadError>>,
    pub readings: BTreeMap<Id, Reading>,
    /// The open calls of the stewards' tools, each with how it has ended.
    pub(crate) tools: BTreeMap<Socket, Option<Option<Reply>>>,
}

impl World {
    /// A new user, who goes through these nodes and, if it `roams`, any that it hears of.
    pub fn user(&mut self, nodes: &[usize], roams: bool) -> usize {
        let urls = nodes.iter().copied().map(url_of).collect();
        let config = Config { discover: roams, tuning: self.plan.client, ..Config::new(urls) };
        let entropy = self.dice.of(Source::Entropy(Party::User(self.users.len()))).bytes();
        let trust = Trust::new(self.network);
        let mut client = Client::new(config, trust.clone(), entropy);
        // No node would name a hub, so an offer to roam would only shift the draws of recorded seeds.
        if self.plan.nodes <= self.plan.tuning.most_gateways {
            client.handle(Now { elapsed: self.now, wall: self.time() }, Input::Command(Id(0), Command::Stay));
        }
        self.users.push(User {
            client,
            trust,
            links: Vec::new(),
            node: None,
            writes_sent: 0,
            poll_at: None,
            clock_ms: 0,
            last_write: 0,
            is_gone: false,
            was_lied_to: false,
            is_shown_forks: false,
        });
        let user = self.users.len() - 1;
        self.wake_user(user, Duration::ZERO);
        for ticket in self.tickets.clone().into_values() {
            self.call(user, Command::UseTicket(Box::new(ticket)));
        }
        user
    }

    pub fn user_state(&self, user: usize) -> &User {
        &self.users[user]
    }

    /// Ends the user's program, with whatever it has open.
    pub(crate) fn dismiss(&mut self, user: usize) {
        self.users[user].is_gone = true;
        std::mem::take(&mut self.users[user].links).into_iter().for_each(|(_, socket)| self.hang_up(socket));
    }

    /// Ends every user's program.
    pub fn dismiss_all(&mut self) {
        (0..self.users.len()).for_each(|user| self.dismiss(user));
    }

    /// Gives a user's client a command.
    pub fn call(&mut self, user: usize, command: Command) -> Id {
        self.calls.issued += 1;
        let id = Id(self.calls.issued);
        say!(self, Messages, "u{user} #{} {command:?}", id.0);
        match &command {
            Command::Read(read) => {
                let key = match &read.access {
                    Access::Public => None,
                    Access::Key(key) => Some(key.public()),
                    Access::Token(token) => Some(token.key),
                };
                let from = match read.from {
                    Start::At(seq) => Some(seq),
                    Start::After(cursor) => Some(cursor.seq + 1),
                    Start::Earliest | Start::Last | Start::LastData | Start::Next => None,
                };
                let (ns, follows) = (read.ns, read.follow && read.to.is_none());
                let reader = self.record.reader(EVERYONE, ns, key, from);
                let reading = Reading {
                    user,
                    ns,
                    follows,
                    head: None,
                    at: 0,
                    entries: Vec::new(),
                    eras: Vec::new(),
                    end: None,
                    reader,
                    watcher: read.latest.map(|_| key),
                };
                self.calls.readings.insert(id, reading);
                self.calls.asks.insert(id, self.record.ask(EVERYONE, ns));
            }
            Command::Ask { ns, question, .. } => {
                self.calls.open.insert(id);
                self.calls
                    .asks
                    .extend((*question != Question::Locate).then(|| (id, self.record.ask(EVERYONE, *ns))));
            }
            Command::Submit { .. } | Command::Write { .. } | Command::Append { .. } => {
                self.calls.open.insert(id);
            }
            _ => {}
        }
        self.feed_user(user, Input::Command(id, command));
        id
    }

    pub fn cancel(&mut self, read: Id) {
        let reading = self.calls.readings.get_mut(&read).expect("it is a read");
        reading.end.get_or_insert(Ok(()));
        let user = reading.user;
        self.feed_user(user, Input::Command(read, Command::Cancel));
    }

    /// The tag of the latest write that the user has sent.
    pub fn last_write(&self, user: usize) -> Tag {
        self.users[user].last_write
    }

    /// The user may catch its node in a lie, which is otherwise a failure.
    pub fn expect_lies(&mut self, user: usize) {
        self.users[user].was_lied_to = true;
    }

    /// Makes the user hear this from its node.
    pub fn lie_to(&mut self, user: usize, lie: Reply) {
        let User { links, was_lied_to, .. } = &mut self.users[user];
        *was_lied_to = true;
        let input = Input::Reply(links.last().expect("the user is connected").0, lie);
        self.feed_user(user, input);
    }

    pub fn written(&self, write: Id) -> Option<&Written> {
        self.calls.written.get(&write)
    }

    pub fn outcome(&self, write: Id) -> Option<Outcome> {
        self.written(write).map(|written| written.outcome)
    }

    pub fn answer(&self, question: Id) -> Option<&Result<Answer, ReadError>> {
        self.calls.answers.get(&question)
    }

    pub fn reading(&self, read: Id) -> &Reading {
        &self.calls.readings[&read]
    }

    pub fn set_user_clock(&mut self, user: usize, ahead_ms: i64) {
        self.users[user].clock_ms = ahead_ms;
    }

    fn user_clock(&self, user: usize) -> Now {
        Now { elapsed: self.now, wall: Time(self.time().0.saturating_add_signed(self.users[user].clock_ms)) }
    }

    /// The time as this user's client knows it.
    pub(crate) fn time_for(&self, user: usize, ns: NsId) -> Time {
        self.users[user].client.time(self.user_clock(user), ns).unwrap_or(self.time())
    }

    pub(crate) fn feed_user(&mut self, user: usize, input: Input) {
        let now = self.user_clock(user);
        self.users[user].client.handle(now, input);
        self.wake_user(user, Duration::ZERO);
    }

    fn wake_user(&mut self, user: usize, wait: Duration) {
        if self.users[user].poll_at.is_none_or(|at| self.now + wait < at) {
            self.users[user].poll_at = Some(self.now + wait);
            self.after(wait, Event::PollUser(user));
        }
    }

    pub(crate) fn poll_user(&mut self, user: usize) {
        let (now, mut outputs) = (self.user_clock(user), Vec::new());
        if self.users[user].poll_at.take_if(|at| *at <= self.now).is_none() || self.users[user].is_gone {
            return;
        }
        self.users[user].client.poll(now, &mut outputs);
        if let Some(deadline) = self.users[user].client.deadline() {
            self.wake_user(user, deadline.saturating_sub(self.now).max(LEAST_SLEEP));
        }
        outputs.into_iter().for_each(|output| self.serve_user(user, output));
    }

    fn serve_user(&mut self, user: usize, output: Output) {
        match output {
            Output::Connect(conn, url) => {
                let node = self.nodes().find(|node| url_of(*node) == url).unwrap_or(0);
                let socket = self.dial(Party::User(user), Party::Node(node), false);
                self.users[user].links.push((conn, socket));
                assert!(self.users[user].links.len() <= 2, "a client has at most two connections");
            }
            Output::Send(conn, request) => {
                let Some(&(_, socket)) = self.users[user].links.iter().find(|link| link.0 == conn) else {
                    return;
                };
                say!(self, Messages, "u{user} > s{} {request:?}", socket.connection);
                if let Request::Write { tag, write } = &request {
                    self.users[user].last_write = *tag;
                    self.users[user].writes_sent += 1;
                    self.record.sent(write);
                }
                self.transmit(socket, encode(&request), None);
                self.rogue.overhear_user(request);
            }
            Output::Close(conn) => {
                if let Some((_, socket)) = self.users[user].take_link(|link| link.0 == conn) {
                    self.hang_up(socket);
                }
            }
            Output::Job(job) => {
                let wait = self.dice.of(Source::User(user)).around(self.plan.cpu, self.plan.stray);
                self.after(wait, Event::UserInput(user, Box::new(Input::Done(job.run()))));
            }
            Output::Event(event) => self.tell_user(user, event),
        }
    }

    fn tell_user(&mut self, user: usize, event: protocol::Event) {
        match event {
            protocol::Event::Connected { url, .. } => {
                say!(self, Story, "u{user} is at {url}");
                self.users[user].node = self.nodes().find(|node| url_of(*node) == url);
            }
            protocol::Event::Disconnected { why: Fault::Lied(why), .. } if !self.users[user].was_lied_to => {
                self.fail(Failure::Lied { user, why });
            }
            protocol::Event::Disconnected { url, why } => say!(self, Story, "u{user} leaves {url}: {why}"),
            protocol::Event::Written(id, written) => {
                let ns = written.write.as_ref().map(|write| write.body.ns).unwrap_or_default();
                say!(self, Story, "u{user} #{} in {ns:?} {}", id.0, written.outcome);
                let outcome = match written.outcome {
                    // A gathered write is told its own number, and the record wants its batch's first.
                    Outcome::Saved(seq) => {
                        keelway_check::Outcome::Saved(seq - written.gathered.map_or(0, |id| id.place.into()))
                    }
                    Outcome::Refused(why) => keelway_check::Outcome::Refused(why),
                    Outcome::NotYet(_) => keelway_check::Outcome::NotYet,
                    Outcome::Unknown(_) => keelway_check::Outcome::Unknown,
                };
                written.write.iter().for_each(|write| self.record.answered(EVERYONE, write, outcome));
                self.calls.open.remove(&id);
                self.calls.written.insert(id, written);
            }
            protocol::Event::Started(id, head, cursor) => {
                self.told(id, head.item.size);
                let reading = self.calls.readings.get_mut(&id).expect("it is a read");
                (reading.head, reading.at) = (Some(head), cursor.seq);
            }
            protocol::Event::Entries(id, batch) => {
                let consumed = Input::Command(id, Command::Consumed { bytes: batch.weight() });
                let era = batch.page.head.certificate.statement.era();
                batch.entries.iter().for_each(|entry| self.judge_kept(era, entry, true));
                let reading = self.calls.readings.get_mut(&id).expect("it is a read");
                if let Some(key) = reading.watcher {
                    let is_newer = |entry: &Entry| entry.seq > reading.at && entry.write.payload().is_some();
                    assert!(
                        matches!(&batch.entries[..], [entry] if is_newer(entry)),
                        "it is no newer data entry"
                    );
                    reading.reader = self.record.reader(EVERYONE, reading.ns, key, None);
                }
                self.record.read(reading.reader, &batch.entries);
                reading.at = batch.entries.last().map_or(reading.at, |entry| entry.seq);
                reading.entries.extend(batch.entries);
                reading.eras.resize(reading.entries.len(), era);
                let wait = self.dice.of(Source::User(user)).around(self.plan.read, self.plan.stray);
                self.after(wait, Event::UserInput(user, Box::new(consumed)));
            }
            protocol::Event::Ended(id, end) => {
                say!(self, Story, "u{user} #{} has read to {}: {end:?}", id.0, self.reading(id).at);
                end.as_ref().err().into_iter().for_each(|error| self.read_failed(user, id, error));
                self.calls.readings.get_mut(&id).expect("it is a read").end = Some(end);
            }
            protocol::Event::Answered(id, answer) => {
                match &answer {
                    Ok(Answer::Head(head)) => self.told(id, head.item.size),
                    Ok(Answer::Policy(policy)) => self.told(id, policy.head.item.size),
                    Ok(Answer::PolicySum(_) | Answer::Location(_) | Answer::Doubt(_)) => {}
                    Err(error) => self.read_failed(user, id, error),
                }
                self.calls.open.remove(&id);
                self.calls.answers.insert(id, answer);
            }
        }
    }

    fn told(&mut self, id: Id, size: Seq) {
        say!(self, Story, "#{} is told that the last is {size}", id.0);
        self.calls.asks.remove(&id).into_iter().for_each(|ask| self.record.told(ask, size));
    }

    fn read_failed(&mut self, user: usize, id: Id, error: &ReadError) {
        match error {
            ReadError::NotFound => self.told(id, 0),
            ReadError::Fork(_) if self.users[user].is_shown_forks => {}
            ReadError::Diverged { at, recovery: Some(recovery) }
                if recovery.cursor.seq < *at
                    && self.truth.decrees.contains(&recovery.decree)
                    && recovery.decree.replaces(&Prefix::whole(recovery.cursor.ns)) =>
            {
                let reading = self.calls.readings.get(&id).into_iter();
                let mut read = reading.flat_map(|reading| reading.entries.iter().zip(&reading.eras));
                // Entry 1 holds no data, and is undone whenever nothing after it remains.
                let protocol::Cursor { ns, seq, era, .. } = recovery.cursor;
                if let Some((undone, read_in)) = read.find(|(entry, _)| entry.seq > seq.max(1))
                    && !self.truth.releases.may_return(ns, (undone.seq, undone.write.hash()), [*read_in, era])
                {
                    self.judge_kept(era, &undone.clone(), false);
                }
            }
            ReadError::Fork(_) | ReadError::Diverged { .. } | ReadError::Behind { .. } => {
                self.fail(Failure::Forked { user, why: error.to_string() });
            }
            _ => {}
        }
    }

    pub(crate) fn user_receives(&mut self, user: usize, from: Party, socket: Socket, mut bytes: Vec<u8>) {
        if self.tool_hears(socket, Some(&bytes)) {
            return;
        }
        if let Some(&(conn, _)) = self.users[user].links.iter().find(|link| link.1 == socket) {
            self.users[user].was_lied_to |=
                matches!(from, Party::Node(node) if self.lie_as_gateway(node, &mut bytes));
            let mut reply = decode(&bytes).expect("what was encoded decodes");
            if let Reply::Page { page, .. } = &mut reply
                && self.users[user].is_shown_forks
            {
                *page = self.forked(page).into();
            }
            self.feed_user(user, Input::Reply(conn, reply));
        }
    }

    pub(crate) fn user_loses(&mut self, user: usize, socket: Socket) {
        self.tool_hears(socket, None);
        if let Some((conn, _)) = self.users[user].take_link(|link| link.1 == socket) {
            self.feed_user(user, Input::Closed(conn, "the connection ended".into()));
        }
    }
}
