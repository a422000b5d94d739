//! A client inside the node, for one HTTP request.
//!
//! It has a session of its own, so no request sees another's pages or uses up another's limits. It
//! runs only while it is asked for an event, so a slow HTTP reader is simply a slow session.

use super::Api;
use crate::driver::Driver;
use crate::sessions::OpenSession;
use keelway_format::{Decline, NotYet, NsId, Seq, wire::Reply};
use keelway_protocol::{
    Access, Answer, Client, Command, Config, Conn, Doubt, Event, Id, Input, Now, Outcome, Output, Question,
    ReadError, Tuning, Written,
};
use std::collections::VecDeque;
use std::{sync::Arc, time::Duration};

const ONLY_COMMAND: Id = Id(1);
const READ_AHEAD_BYTES: usize = 4 << 20;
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
    /// The last entry of any page that has come, and the size of the pages that are not handed on yet.
    ahead: (Seq, usize),
}

impl Local {
    pub fn start(api: &Api, command: Command) -> Self {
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
            ahead: (0, 0),
        };
        local.command(command);
        local
    }

    pub async fn ask(
        api: &Api,
        ns: NsId,
        access: Access,
        question: Question,
        timeout: Duration,
    ) -> Result<Answer, ReadError> {
        let mut local = Self::start(api, Command::Ask { ns, access, question, timeout });
        loop {
            if let Event::Answered(_, answer) = local.next_event().await {
                return answer;
            }
        }
    }

    pub fn command(&mut self, command: Command) {
        self.handle(Input::Command(ONLY_COMMAND, command));
    }

    /// About how much a read holds of pages that it has yet to hand on. They are kept both encoded and decoded.
    pub fn bytes_ahead(&self) -> usize {
        2 * self.ahead.1.min(READ_AHEAD_BYTES)
    }

    /// Not to be called again after it was cancelled.
    pub async fn next_event(&mut self) -> Event {
        loop {
            let Some(output) = self.outputs.pop_front() else {
                let mut outputs = Vec::new();
                self.client.poll(self.now(), &mut outputs);
                self.outputs = outputs.into();
                if self.outputs.is_empty() {
                    self.wait().await;
                }
                continue;
            };
            match output {
                Output::Event(event) => {
                    if let Event::Entries(_, batch) = &event {
                        let (last, bytes) = &mut self.ahead;
                        let left = bytes.saturating_sub(batch.page.payload_bytes());
                        *bytes = if batch.page.last() < *last { left } else { 0 };
                    }
                    return event;
                }
                Output::Connect(conn, _) => {
                    let open = if self.is_admin { OpenSession::own } else { OpenSession::new };
                    self.session = Some((conn, open(self.driver.clone())));
                }
                Output::Close(_) => self.session = None,
                Output::Send(_, request) => {
                    if let Some((_, session)) = &self.session {
                        session.request(request).await;
                    }
                }
                Output::Job(job) => {
                    let done = compute(job.is_small(), || job.run()).await;
                    self.handle(Input::Done(done));
                }
            }
        }
    }

    /// Waits for replies or for the client's deadline.
    async fn wait(&mut self) {
        let pause = self.client.deadline().map_or(SELDOM, |at| at.saturating_sub(self.now().elapsed));
        let Some((conn, session)) = &self.session else { return tokio::time::sleep(pause).await };
        let inputs: Vec<_> = tokio::select! {
            biased;
            replies = session.next_replies() => replies.map(|reply| Input::Reply(*conn, reply)).collect(),
            (_, why) = session.ended() => vec![Input::Closed(*conn, why.into())],
            () = tokio::time::sleep(pause) => Vec::new(),
        };
        inputs.into_iter().for_each(|input| self.handle(input));
    }

    fn handle(&mut self, input: Input) {
        let now = self.now();
        match &input {
            Input::Reply(_, Reply::Declined { why: Decline::Unavailable, .. }) => {
                let since = *self.unavailable_since.get_or_insert(now.elapsed);
                if self.outage_limit.is_some_and(|limit| now.elapsed - since >= limit) {
                    let ended = Event::Ended(ONLY_COMMAND, Err(ReadError::Timeout(Doubt::Unavailable)));
                    self.outputs.push_back(Output::Event(ended));
                }
            }
            Input::Reply(_, Reply::Page { page, .. } | Reply::Live(page)) => {
                self.unavailable_since = None;
                if !page.runs.is_empty() {
                    self.ahead = (self.ahead.0.max(page.last()), self.ahead.1 + page.payload_bytes());
                }
            }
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
