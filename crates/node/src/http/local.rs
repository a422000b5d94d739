//! A client inside the node, for one HTTP request.
//!
//! It has a session of its own, so no request sees another's pages or uses up another's limits. It
//! runs only while it is asked for an event, so a slow HTTP reader is simply a slow session. It opens
//! no page before the node's budget has room for all that can be made of it.
//!
//! It waits in lines that all callers share. So whoever has asked it for an event must poll it until that comes, or drop it.

use super::Api;
use crate::budget::{Account, Hold};
use crate::driver::Driver;
use crate::sessions::{OpenSession, Queued};
use keelway_format::{Decline, Entry, NotYet, NsId, Refusal, wire::Reply};
use keelway_protocol::{
    Access, Answer, Client, Command, Config, Conn, Doubt, Event, Id, Input, Now, Outcome, Output, Question,
    ReadError, Tuning, Written,
};
use std::collections::VecDeque;
use std::{sync::Arc, time::Duration};
use tokio::sync::Semaphore;

/// A job that takes longer leaves the thread that serves sockets.
const SMALL_JOB: Duration = Duration::from_micros(260);

const ONLY_COMMAND: Id = Id(1);
const READ_AHEAD_BYTES: usize = 4 << 20;
/// A page's entries and their JSON take at most this many times its size. JSON can turn one byte into six.
const WORK_PER_BYTE: usize = 10;
/// Each entry takes this much more, however short it is on the wire.
const WORK_PER_ENTRY: usize = 1 << 10;
/// About the JSON of an entry with no payload.
const LEAST_JSON_BYTES: usize = 192;
/// A session within the process cannot be lost in silence, and there is no other node to turn to.
const SELDOM: Duration = Duration::from_secs(3600);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// Pages may be crossing a slow link from a member, unseen from here. Asking again would only queue copies behind them.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(60);

pub struct Local {
    driver: Arc<Driver>,
    is_admin: bool,
    client: Client,
    session: Option<(Conn, OpenSession)>,
    outputs: VecDeque<Output>,
    /// How long a follow outlasts an outage. Any other client would try another node, but this one has none.
    outage_limit: Option<Duration>,
    unavailable_since: Option<Duration>,
    account: Arc<Account>,
    /// The room for the pages that have been taken from the session, until they are handed on.
    room: Option<Hold>,
    /// The size of those that have come ahead of their turn.
    early_bytes: usize,
    /// The least that the entries of any of those pages weigh on average.
    least_entry_bytes: usize,
}

impl Local {
    /// `account` is that of the caller's connection.
    pub fn start(api: &Api, account: Arc<Account>, command: Command) -> Self {
        let outage_limit =
            if let Command::Read(read) = &command { read.timeout.filter(|_| read.follow) } else { None };
        let tuning = Tuning {
            ping_after: SELDOM,
            idle_ping_after: SELDOM,
            // A leader that is cut off finds out only when it is asked something.
            audit_every: outage_limit.map_or(SELDOM, |limit| (3 * limit).max(ASK_AGAIN_AFTER)),
            patience: if matches!(command, Command::Read(_)) { READ_AGAIN_AFTER } else { ASK_AGAIN_AFTER },
            read_ahead_bytes: READ_AHEAD_BYTES,
            ..Tuning::default()
        };
        let config = Config { urls: vec!["this node".into()], discover: false, tuning };
        let client = Client::new(config, api.trust.clone(), rand::random());
        let mut local = Self {
            driver: api.driver.clone(),
            is_admin: api.is_admin,
            client,
            session: None,
            outputs: VecDeque::new(),
            outage_limit,
            unavailable_since: None,
            account,
            room: None,
            early_bytes: 0,
            least_entry_bytes: usize::MAX,
        };
        local.command(command);
        local
    }

    pub async fn ask(
        api: &Api,
        account: &Arc<Account>,
        ns: NsId,
        access: Access,
        question: Question,
        timeout: Duration,
    ) -> Result<Answer, ReadError> {
        Self::start(api, account.clone(), Command::Ask { ns, access, question, timeout }).answer().await
    }

    async fn answer(&mut self) -> Result<Answer, ReadError> {
        loop {
            match self.next_event().await {
                Event::Answered(_, answer) => return answer,
                Event::Ended(_, Err(error)) => return Err(error),
                _ => {}
            }
        }
    }

    pub fn command(&mut self, command: Command) {
        self.handle(Input::Command(ONLY_COMMAND, command));
    }

    /// Not to be called again after it was cancelled.
    pub async fn next_event(&mut self) -> Event {
        loop {
            match self.ready_event().await {
                Some(event) => return event,
                None => self.wait().await,
            }
        }
    }

    /// Gives back the room of the pages that have been handed on. Those that came early are kept only if there is room.
    pub fn settle(&mut self) {
        self.room = None;
        let opened = |bytes: usize| bytes + bytes / self.least_entry_bytes * size_of::<Entry>();
        self.early_bytes =
            self.client.shed_early_pages(ONLY_COMMAND, |bytes| self.account.may_keep(opened(bytes)));
        self.room = Some(self.account.hold(opened(self.early_bytes)));
        if self.early_bytes == 0 {
            self.least_entry_bytes = usize::MAX;
        }
    }

    /// The room that it takes to open these replies, and the pages that have come early.
    fn work_for(&mut self, replies: &[(Queued, usize)]) -> usize {
        let (mut bytes, mut entries) = (self.early_bytes, self.early_bytes / self.least_entry_bytes);
        for (queued, len) in replies {
            bytes += len;
            if let Reply::Page { page, .. } | Reply::Live(page) = &queued.reply
                && let count @ 1.. = page.entries() as usize
            {
                entries += count;
                self.least_entry_bytes = self.least_entry_bytes.min(page.payload_bytes() / count);
            }
        }
        WORK_PER_BYTE * bytes + WORK_PER_ENTRY * entries
    }

    /// The next event that takes no further reply.
    pub async fn ready_event(&mut self) -> Option<Event> {
        loop {
            if self.outputs.is_empty() {
                let mut outputs = Vec::new();
                self.client.poll(self.now(), &mut outputs);
                self.outputs = outputs.into();
            }
            match self.outputs.pop_front()? {
                Output::Event(event) => return Some(event),
                Output::Connect(conn, _) => {
                    let open = if self.is_admin { OpenSession::own } else { OpenSession::new };
                    let session = open(self.driver.clone(), self.account.clone());
                    session.count_entries_as(LEAST_JSON_BYTES);
                    self.session = Some((conn, session));
                }
                Output::Close(_) => self.session = None,
                Output::Send(_, request) => {
                    if let Some((_, session)) = &self.session {
                        session.request(request).await;
                    }
                }
                Output::Job(job) => {
                    let done = compute_page(job.cost() <= SMALL_JOB, || job.run()).await;
                    self.handle(Input::Done(done));
                }
            }
        }
    }

    /// Waits for replies or for the client's deadline.
    async fn wait(&mut self) {
        self.settle();
        let pause = self.client.deadline().map_or(SELDOM, |at| at.saturating_sub(self.now().elapsed));
        let Some((conn, session)) = &self.session else { return tokio::time::sleep(pause).await };
        let conn = *conn;
        let replies = tokio::select! {
            biased;
            replies = session.next_replies() => replies,
            (_, why) = session.ended() => return self.handle(Input::Closed(conn, why.into())),
            () = tokio::time::sleep(pause) => return,
        };
        let work = self.work_for(&replies);
        self.room = Some(if work <= WORK_PER_BYTE * self.account.budget().share() {
            self.account.hold(work)
        } else {
            self.account.hold_in_turn(work).await
        });
        replies.into_iter().for_each(|(queued, _)| self.handle(Input::Reply(conn, queued.reply)));
    }

    fn handle(&mut self, input: Input) {
        let now = self.now();
        match &input {
            // A node that is retired, or whose jobs hang, closes each session in place of an answer.
            Input::Reply(_, Reply::Declined { why: Decline::Unavailable, .. }) | Input::Closed(..) => {
                let since = *self.unavailable_since.get_or_insert(now.elapsed);
                if self.outage_limit.is_some_and(|limit| now.elapsed - since >= limit) {
                    let ended = Event::Ended(ONLY_COMMAND, Err(ReadError::Timeout(Doubt::Unavailable)));
                    self.outputs.push_back(Output::Event(ended));
                }
            }
            Input::Reply(_, Reply::Declined { why: Decline::Invalid(Refusal::BadSignature), .. }) => {
                self.account.note_forgery()
            }
            Input::Reply(_, Reply::Page { .. } | Reply::Live(_)) => self.unavailable_since = None,
            // The client would wait for a predecessor of its own, but this one has only the one write.
            Input::Reply(
                _,
                Reply::Declined { why: Decline::NotYet(why @ NotYet::PredecessorMissing), .. },
            ) => {
                let written = Event::Written(ONLY_COMMAND, Written::bare(Outcome::NotYet(*why)));
                self.outputs.push_back(Output::Event(written));
            }
            _ => {}
        }
        self.client.handle(now, input);
    }

    fn now(&self) -> Now {
        let keelway_core::Now { elapsed, wall } = self.driver.clock.now();
        Now { elapsed, wall }
    }
}

/// Keeps long work off the threads that serve sockets.
pub async fn compute<T: Send + 'static>(is_small: bool, work: impl FnOnce() -> T + Send + 'static) -> T {
    if is_small { work() } else { crate::panics::aside(work).await }
}

/// As [`compute`], for work on a page. Each thread that does some keeps memory of its own, so few do at once.
pub async fn compute_page<T: Send + 'static>(is_small: bool, work: impl FnOnce() -> T + Send + 'static) -> T {
    static THREADS: Semaphore = Semaphore::const_new(4);
    let turn = if is_small { None } else { THREADS.acquire().await.ok() };
    compute(is_small, move || (work(), turn).0).await
}
