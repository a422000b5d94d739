//! A client, its nodes and their committee, on a clock that jumps to the next deadline.
//!
//! Every URL leads to an honest node, except that a script sees, and may change, what passes through
//! the nodes whose URLs start with "bad".

use crate::committee::{Committee, key};
use keelway_format::wire::{self, Query, Reply, Request, Tag};
use keelway_format::*;
use keelway_protocol::*;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub const YEAR_MS: u64 = 365 * 86_400_000;
pub const TIMEOUT: Duration = Duration::from_secs(20);
const EPOCH: Time = Time(50 * YEAR_MS);
const HOP: Duration = Duration::from_millis(1);

pub type Intercept = Box<dyn FnMut(&Request) -> Option<Vec<Reply>>>;

pub struct World {
    pub committee: Committee,
    pub trust: Trust,
    /// A private namespace of `owner`, with entry 1 only.
    pub ns: NsId,
    pub owner: SecretKey,
    pub elapsed: Duration,
    /// What the client's clock, the nodes' clocks and log time showed at the start.
    pub wall: Time,
    pub node_time: Time,
    pub log_time: Time,
    /// What a bad node sends in place of a reply.
    pub tamper: Box<dyn FnMut(Reply) -> Vec<Reply>>,
    /// What a bad node answers in place of passing a request on.
    pub intercept: Intercept,
    /// Whether batches are consumed as they come.
    pub consuming: bool,
    /// How long each page or verdict takes to cross the link. They go one at a time.
    pub crossing: Duration,
    /// Whether the socket tells the client of a reply that is still crossing.
    pub trickles: bool,
    pub events: Vec<Event>,
    pub requests: Vec<Request>,
    pub url: String,
    pub dialled: Vec<String>,
    /// Whether a dial to this URL gets no answer.
    pub is_hidden: fn(&str) -> bool,
    /// How long every reply takes, however many are under way.
    pub round_trip: Duration,
    /// Whether jobs wait, as they do for a busy worker.
    pub holds_jobs: bool,
    jobs: Vec<Job>,
    client: Client,
    conn: Option<Conn>,
    follows: BTreeMap<Tag, NsId>,
    inputs: Vec<Input>,
    wire: VecDeque<(Duration, Input)>,
    last_id: u64,
}

impl World {
    pub fn new(urls: &[&str]) -> Self {
        Self::tuned(urls, Tuning { page_entries: 7, ..Tuning::default() })
    }

    pub fn tuned(urls: &[&str], tuning: Tuning) -> Self {
        Self::configured(Config {
            urls: urls.iter().map(|url| url.to_string()).collect(),
            discover: false,
            tuning,
        })
    }

    pub fn configured(config: Config) -> Self {
        let (committee, owner) = (Committee::new(EPOCH), key(1));
        let trust = Trust::new(committee.founding.id());
        let first = FirstPolicy::plain(trust.network(), owner.public(), "auction");
        let mut world = Self {
            client: Client::new(config, trust.clone(), [7; 32]),
            ns: first.id(),
            committee,
            trust,
            owner,
            elapsed: Duration::ZERO,
            wall: EPOCH,
            node_time: EPOCH,
            log_time: EPOCH,
            tamper: Box::new(|reply| vec![reply]),
            intercept: Box::new(|_| None),
            consuming: true,
            crossing: Duration::ZERO,
            trickles: false,
            wire: VecDeque::new(),
            events: Vec::new(),
            requests: Vec::new(),
            url: String::new(),
            dialled: Vec::new(),
            is_hidden: |_| false,
            round_trip: Duration::ZERO,
            holds_jobs: false,
            jobs: Vec::new(),
            conn: None,
            follows: BTreeMap::new(),
            inputs: Vec::new(),
            last_id: 0,
        };
        world.others_do(Action::Create(Box::new(first)));
        world
    }

    /// The owner's signed write.
    pub fn signed(&mut self, action: Action) -> Write {
        self.last_id += 1;
        let id = WriteId::Auto { deadline: self.committee.time.plus_ms(30_000), nonce: self.last_id };
        Body::new(self.ns, id, action).sign(&self.owner)
    }

    /// Saves an entry that does not come from the client.
    pub fn others_do(&mut self, action: Action) {
        let write = self.signed(action);
        self.commit(vec![(0, write)], false);
    }

    pub fn others_write(&mut self, count: usize) {
        (0..count).for_each(|n| self.others_do(Action::data(n.to_string())));
    }

    pub fn command(&mut self, command: Command) -> Id {
        self.last_id += 1;
        self.command_under(Id(self.last_id), command);
        Id(self.last_id)
    }

    pub fn command_under(&mut self, id: Id, command: Command) {
        self.inputs.push(Input::Command(id, command));
    }

    /// Time passes for every clock but the client's monotonic one. A world sleeps once.
    pub fn sleep(&mut self, ms: u64) {
        for clock in [&mut self.wall, &mut self.node_time, &mut self.log_time] {
            *clock = clock.plus_ms(ms);
        }
        self.client.set_slept(Duration::from_millis(ms));
    }

    pub fn cut_connection(&mut self) {
        self.inputs.extend(self.conn.take().map(|conn| Input::Closed(conn, "reset".into())));
    }

    /// Ends the client, as closing it does.
    pub fn stop(&mut self) {
        let (now, mut outputs) = (self.now(), Vec::new());
        let commands = self.inputs.drain(..).filter(|input| matches!(input, Input::Command(..)));
        commands.for_each(|input| self.client.handle(now, input));
        self.client.stop(&mut outputs);
        let event = |output| if let Output::Event(event) = output { Some(event) } else { None };
        self.events.extend(outputs.into_iter().filter_map(event));
    }

    pub fn run_for(&mut self, time: Duration) {
        let end = self.elapsed + time;
        while self.elapsed < end {
            self.step();
            let idle_until = self.client.deadline().filter(|_| self.inputs.is_empty()).unwrap_or_default();
            let arrival = self.wire.front().map_or(end, |(at, _)| *at);
            self.elapsed = idle_until.min(arrival).min(end).max(self.elapsed + HOP);
        }
    }

    pub fn run(&mut self) {
        self.run_for(TIMEOUT + Duration::from_secs(1));
    }

    pub fn written(&self, id: Id) -> &Written {
        let mut found = self.events.iter().filter_map(|event| match event {
            Event::Written(of, written) if *of == id => Some(written),
            _ => None,
        });
        let written = found.next().expect("the write has an outcome");
        assert!(found.next().is_none(), "a write has one outcome");
        written
    }

    pub fn entries(&self, id: Id) -> Vec<Entry> {
        let batches = self.events.iter().filter_map(|event| match event {
            Event::Entries(of, batch) if *of == id => Some(batch.entries.clone()),
            _ => None,
        });
        batches.flatten().collect()
    }

    /// The place from which a read said that it starts.
    pub fn started(&self, id: Id) -> Cursor {
        let cursor = self.events.iter().find_map(|event| match event {
            Event::Started(of, _, cursor) if *of == id => Some(*cursor),
            _ => None,
        });
        cursor.expect("the read has started")
    }

    pub fn ended(&self, id: Id) -> Option<Result<(), ReadError>> {
        self.events.iter().find_map(|event| match event {
            Event::Ended(of, result) if *of == id => Some(result.clone()),
            _ => None,
        })
    }

    pub fn ask(&mut self, question: Question) -> Result<Answer, ReadError> {
        let id = self.command(Command::Ask {
            ns: self.ns,
            access: (&self.owner).into(),
            question,
            timeout: TIMEOUT,
        });
        self.run();
        let answer = self.events.iter().find_map(|event| match event {
            Event::Answered(of, answer) if *of == id => Some(answer.clone()),
            _ => None,
        });
        answer.expect("the question has an answer")
    }

    pub fn faults(&self) -> Vec<Fault> {
        let fault = |event: &Event| {
            if let Event::Disconnected { why, .. } = event { Some(why.clone()) } else { None }
        };
        self.events.iter().filter_map(fault).collect()
    }

    pub fn caught_one_lie(&self) -> bool {
        matches!(self.faults()[..], [Fault::Lied(_)])
    }

    pub fn client_time(&self) -> Option<Time> {
        self.client.time(self.now(), self.ns)
    }

    fn now(&self) -> Now {
        Now { elapsed: self.elapsed, wall: self.wall.plus_ms(self.elapsed.as_millis() as u64) }
    }

    pub fn log(&self) -> &[Entry] {
        self.committee.entries(self.ns)
    }

    fn step(&mut self) {
        let ms = self.elapsed.as_millis() as u64;
        let (now, mut outputs) = (self.now(), Vec::new());
        self.committee.time = self.log_time.plus_ms(ms);
        while let Some((_, input)) = self.wire.pop_front_if(|(at, _)| *at <= self.elapsed) {
            self.inputs.push(input);
        }
        self.inputs.extend(self.conn.filter(|_| self.trickles && !self.wire.is_empty()).map(Input::Carried));
        std::mem::take(&mut self.inputs).into_iter().for_each(|input| self.client.handle(now, input));
        self.client.poll(now, &mut outputs);
        assert!(self.client.deadline() > Some(self.elapsed), "a poll leaves nothing due");
        let mut writes = Vec::new();
        for output in outputs {
            match output {
                Output::Connect(conn, url) => {
                    (self.conn, self.url) = (Some(conn), url);
                    self.follows.clear();
                    self.wire.clear();
                    self.dialled.push(self.url.clone());
                    if !(self.is_hidden)(&self.url) {
                        self.serve(Request::Ping, &mut writes);
                    }
                }
                Output::Send(conn, request) if self.conn == Some(conn) => {
                    self.requests.push(request.clone());
                    match self.url.starts_with("bad").then(|| (self.intercept)(&request)).flatten() {
                        Some(replies) => {
                            self.inputs.extend(replies.into_iter().map(|reply| Input::Reply(conn, reply)))
                        }
                        None => self.serve(request, &mut writes),
                    }
                }
                Output::Send(..) => {}
                Output::Close(_) => self.conn = None,
                Output::Job(job) => self.jobs.push(job),
                Output::Event(event) => {
                    if let (Event::Entries(id, batch), true) = (&event, self.consuming) {
                        self.command_under(*id, Command::Consumed { bytes: batch.weight() });
                    }
                    self.events.push(event);
                }
            }
        }
        self.commit(writes, true);
        if !self.holds_jobs {
            // Last first, since jobs may finish in any order.
            self.inputs.extend(self.jobs.drain(..).rev().map(|job| Input::Done(job.run())));
        }
    }

    fn serve(&mut self, request: Request, writes: &mut Vec<(Tag, Write)>) {
        match request {
            Request::Write { tag, write } => writes.push((tag, write)),
            Request::Query { tag, ns, token, query } => {
                let reply = self.committee.answer(tag, ns, token, query);
                if query == Query::Follow
                    && matches!(&reply, Reply::Page { page, .. } if page.head.item.size > 0)
                {
                    self.follows.insert(tag, ns);
                }
                self.reply(reply);
            }
            Request::Cancel { tag } => drop(self.follows.remove(&tag)),
            Request::Founding => self.reply(Reply::Founding(self.committee.founding.clone())),
            Request::Ticket(_) | Request::Recover { .. } | Request::Newest { .. } => {}
            Request::Ping => {
                let seat = self.url.strip_prefix("member").map_or(99, |number| number.parse().unwrap());
                let (node, time) =
                    (key(100 + seat).public(), self.node_time.plus_ms(self.elapsed.as_millis() as u64));
                self.reply(Reply::Hello {
                    version: wire::VERSION,
                    network: self.trust.network(),
                    node,
                    time,
                });
            }
        }
    }

    fn commit(&mut self, writes: Vec<(Tag, Write)>, from_client: bool) {
        let (replies, pages) = self.committee.judge(writes);
        replies.into_iter().filter(|_| from_client).for_each(|reply| self.reply(reply));
        for page in pages {
            if self.follows.values().any(|ns| *ns == page.head.item.ns) {
                self.reply(Reply::Live(page));
            }
        }
    }

    /// Sends a reply through the present node.
    pub fn reply(&mut self, reply: Reply) {
        let Some(conn) = self.conn else { return };
        let replies = if self.url.starts_with("bad") { (self.tamper)(reply) } else { vec![reply] };
        for reply in replies {
            let start =
                self.wire.back().map_or(self.elapsed, |(at, _)| *at).max(self.elapsed + self.round_trip);
            let is_bulky = matches!(reply, Reply::Page { .. } | Reply::Verdicts(_));
            self.wire
                .push_back((if is_bulky { start + self.crossing } else { start }, Input::Reply(conn, reply)));
        }
    }

    pub fn end_follows(&mut self, why: Decline) {
        std::mem::take(&mut self.follows)
            .into_keys()
            .for_each(|tag| self.reply(Reply::Declined { tag, why }));
    }
}

/// A script that edits each reply in place.
pub fn editing(mut edit: impl FnMut(&mut Reply) + 'static) -> Box<dyn FnMut(Reply) -> Vec<Reply>> {
    Box::new(move |mut reply| {
        edit(&mut reply);
        vec![reply]
    })
}
