//! The connection in use: which node to dial, and when to give up on it.
//!
//! A node is left when it closes the connection, misses a ping, is caught in a lie, or keeps a
//! request waiting for too long. Each node in a row that is left for being slow doubles the time
//! that the next one gets, so an overloaded network is not also hit by a storm of reconnections.
//! A dial's time doubles only once several have gone unanswered, since a site that is down silences many.
//! The limits also stretch to fit slow pings and dials, and do not run out while a long message is crossing.

use crate::api::{Config, Conn, Event, Now, Output, Tuning};
use crate::calls::{NEVER, Owed};
use crate::clock::Clock;
use crate::job::{Job, Work};
use crate::nodes::Nodes;
use crate::rhythm::{Limits, Rhythm};
use crate::trust::Trust;
use keelway_format::wire::{self, Hub, Location, Request, Tag};
use keelway_format::{Era, NsId, ProofError, PublicKey, Ticket, Time};
use rand::{Rng, SeedableRng, rngs::ChaCha20Rng};
use std::time::Duration;

/// The most that time limits are doubled.
const DOUBLINGS: u32 = 4;
const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
/// A dial may take this many times `answer_within`: it has up to four round trips.
const DIAL_FACTOR: u32 = 2;
/// It doubles after this many silent dials, or as many as there are nodes.
const DIALS_PER_DOUBLING: u32 = 4;
/// A request may wait this many times `patience` on a node that is answering others.
const BUSY_NODE_FACTOR: u32 = 3;
/// Time limits are at least this many times the slowest recent ping.
const LAG_FACTOR: u32 = 3;
/// That ping counts for one second less after each this many seconds.
const LAG_DECAY: u32 = 16;
/// A follow that had entries this recently is watched almost as closely as a waiting request.
const LIVELY: Duration = Duration::from_secs(10);

/// The longest that one message may hold the link: a full page at 28 kbit/s.
const LONGEST_CROSSING: Duration = Duration::from_secs(300);
/// A link whose pings take this long is given one page at a time, so that other answers can pass.
const THIN_LAG: Duration = Duration::from_secs(3);
/// About how often the client asks which nodes there are, and how soon it does after losing one.
const SCOUT_EVERY: Duration = Duration::from_secs(300);
const SCOUT_AFTER_LOSS: Duration = Duration::from_secs(5);
/// Until it has asked once, the client may know no way out of its first node's site.
const AT_FIRST_CONNECTION: Duration = Duration::ZERO;
/// Long enough for the writes that waited for that connection to be signed, and so go first.
const SCOUT_BEHIND_WRITES: Duration = Duration::from_millis(1);

/// Why a node was left.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("{0}")]
    Closed(String),
    #[error("the node did not answer in time")]
    Silent,
    #[error("the node kept a request waiting too long")]
    Stalled,
    #[error("the node belongs to another network, {0}")]
    WrongNetwork(NsId),
    #[error("the node speaks version {0} of the protocol and this client {v}: upgrade the older", v = wire::VERSION)]
    WrongVersion(u16),
    #[error("the node sent something false: {0}")]
    Lied(String),
    /// An honest node does this if its answer was on its way, or it has yet to hear of the decree.
    #[error("the node answered for a committee that the decree of era {0} has replaced")]
    Replaced(Era),
    #[error(
        "its clock and this machine's disagree, and it gave no certified time: set the clock, or try again"
    )]
    TimeInDoubt,
    #[error("another node was asked for")]
    Moved,
}

impl Fault {
    pub(crate) fn lie(what: impl ToString) -> Self {
        keelway_marks::mark("protocol.lie");
        Self::Lied(what.to_string())
    }

    pub(crate) fn unproven(error: ProofError) -> Self {
        match error {
            ProofError::Replaced { era, .. } => Self::Replaced(era),
            // An honest node shows such a decree if a recovery has lost the rotation.
            ProofError::FormerStewards { .. } => Self::Closed(error.to_string()),
            error => Self::lie(error),
        }
    }
}

/// What the client needs of its connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    Nothing,
    /// Follows are open, or requests will be sent later.
    Watching,
    Answers,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Down {
        until: Duration,
    },
    /// Waiting for `Hello`, or with `node` known, for the founding policy.
    Dialling {
        since: Duration,
        node: Option<PublicKey>,
    },
    Up {
        node: PublicKey,
    },
}

/// What was on the link, either way, in front of a request on which all else waits. A ping marks its end.
#[derive(Default)]
struct Backlog {
    began: Option<Duration>,
    /// How many `Hello`s come before it has crossed.
    hellos: u32,
    /// When it had crossed, or at the latest will have.
    until: Duration,
}

/// A connection that is not in use.
pub(crate) struct Station {
    pub conn: Conn,
    pub url: String,
    pub node: PublicKey,
}

pub(crate) struct Link {
    pub now: Now,
    pub slept: Duration,
    pub trust: Trust,
    pub clock: Clock,
    pub tuning: Tuning,
    pub out: Vec<Output>,
    pub nodes: Nodes,
    discover: bool,
    /// When to ask which nodes there are.
    scout_at: Duration,
    tickets: Vec<Ticket>,
    conn: Conn,
    last_conn: Conn,
    /// On this connection.
    pub writes_sent: u32,
    state: State,
    rng: ChaCha20Rng,
    last_tag: Tag,
    need: Need,
    /// Connections lost since the last proved answer, and how many of them for being slow.
    failures: u32,
    slow: u32,
    /// Dials in a row that got no answer.
    silent_dials: u32,
    /// The last reply, or the time at which answers came to be needed.
    quiet_since: Duration,
    progress_at: Duration,
    pinged_at: Option<Duration>,
    /// When part of a long message last crossed the link.
    carried_at: Duration,
    /// When the dial or the ping went out that the next `Hello` answers.
    hello_asked_at: Option<Duration>,
    /// How many pings have had no `Hello`.
    open_pings: u32,
    backlog: Backlog,
    lag: Duration,
    rhythm: Rhythm,
    stall_check_at: Duration,
    /// The oldest open request at the last check for a stall, and since when it has been the oldest.
    front: (Tag, Duration),
}

impl Link {
    pub fn new(config: Config, trust: Trust, entropy: [u8; 32]) -> Self {
        Self {
            now: Now { elapsed: Duration::ZERO, wall: Default::default() },
            slept: Duration::ZERO,
            trust,
            clock: Clock::default(),
            tuning: config.tuning,
            out: Vec::new(),
            nodes: Nodes::new(config.urls),
            scout_at: if config.discover { AT_FIRST_CONNECTION } else { NEVER },
            discover: config.discover,
            tickets: Vec::new(),
            conn: Conn(0),
            last_conn: Conn(0),
            writes_sent: 0,
            state: State::Down { until: Duration::ZERO },
            rng: ChaCha20Rng::from_seed(entropy),
            last_tag: 0,
            need: Need::Nothing,
            failures: 0,
            slow: 0,
            silent_dials: 0,
            quiet_since: Duration::ZERO,
            progress_at: Duration::ZERO,
            pinged_at: None,
            carried_at: Duration::ZERO,
            hello_asked_at: None,
            open_pings: 0,
            backlog: Backlog::default(),
            lag: Duration::ZERO,
            rhythm: Rhythm::default(),
            stall_check_at: NEVER,
            front: (0, Duration::ZERO),
        }
    }

    pub fn is_current(&self, conn: Conn) -> bool {
        conn == self.conn && !matches!(self.state, State::Down { .. })
    }

    /// The node at the other end, once requests may be sent.
    pub fn node(&self) -> Option<PublicKey> {
        if let State::Up { node } = self.state { Some(node) } else { None }
    }

    pub fn tag(&mut self) -> Tag {
        self.last_tag += 1;
        self.last_tag
    }

    pub fn random(&mut self) -> u64 {
        self.rng.next_u64()
    }

    /// The time that has passed, awake or asleep.
    pub fn lived(&self) -> Duration {
        self.now.elapsed + self.slept
    }

    pub fn after(&self, wait: Duration) -> Duration {
        self.now.elapsed.saturating_add(wait)
    }

    /// When to try again, after `tries` earlier retries and a node's hint.
    pub fn backoff(&mut self, tries: u32, hint_ms: u32) -> Duration {
        let wait = (FIRST_BACKOFF * (1 << tries.min(10))).max(Duration::from_millis(2 * u64::from(hint_ms)));
        self.jittered(wait.min(LONGEST_BACKOFF))
    }

    /// A random time in the second half of this wait.
    pub fn jittered(&mut self, wait: Duration) -> Duration {
        let jitter = wait / 2 * (self.random() % 1024) as u32 / 1024;
        self.after(wait / 2 + jitter)
    }

    /// Does nothing unless the connection is up.
    pub fn send(&mut self, request: Request) {
        if self.node().is_some() {
            self.rhythm.sent(&request, self.now.elapsed);
            self.writes_sent =
                self.writes_sent.saturating_add(matches!(request, Request::Write { .. }).into());
            self.out.push(Output::Send(self.conn, request));
        }
    }

    pub fn use_ticket(&mut self, ticket: Ticket) {
        self.tickets.retain(|held| held.app != ticket.app);
        self.tickets.push(ticket);
        self.send(Request::Ticket(ticket.into()));
    }

    pub fn emit(&mut self, event: Event) {
        self.out.push(Output::Event(event));
    }

    pub fn run(&mut self, work: Work) {
        self.out.push(Output::Job(Job(work)));
    }

    pub fn heard(&mut self) {
        let now = self.now.elapsed;
        let remembered = self.lag.saturating_sub(now.saturating_sub(self.quiet_since) / LAG_DECAY);
        self.lag = remembered.max(self.pinged_at.map_or(Duration::ZERO, |at| now.saturating_sub(at)));
        self.pinged_at.inspect(|_| self.rhythm.interrupt());
        (self.quiet_since, self.pinged_at) = (now, None);
    }

    /// Part of a long message has arrived, or has left after waiting for the link.
    pub fn carried(&mut self) {
        self.carried_at = self.now.elapsed;
    }

    /// Whether the node's silence is owed to a long message that is still crossing.
    pub fn is_carrying(&self) -> bool {
        self.pinged_at.is_some_and(|at| at < self.carried_at) && self.now.elapsed < self.ping_deadline()
    }

    /// What is on the link now is not held against the node, though nothing that it brings can be proved.
    /// A node gets that once more only after it has proved something.
    pub fn wait_out_backlog(&mut self) {
        if self.backlog.hellos == 0 && self.backlog.began.is_none_or(|at| at < self.progress_at) {
            self.ping();
            self.backlog = Backlog {
                began: Some(self.now.elapsed),
                hellos: self.open_pings,
                until: self.after(LONGEST_CROSSING),
            };
        }
    }

    /// Whether such a backlog is crossing, or was within this time.
    pub fn had_backlog(&self, within: Duration) -> bool {
        self.backlog.began.is_some() && self.now.elapsed < self.backlog.until + within
    }

    fn ping(&mut self) {
        self.open_pings = self.open_pings.saturating_add(1);
        self.hello_asked_at.get_or_insert(self.now.elapsed);
        self.send(Request::Ping);
    }

    pub fn is_thin(&self) -> bool {
        self.lag >= THIN_LAG
    }

    /// Whether the node has lately given answers that were proved.
    pub fn is_progressing(&self) -> bool {
        self.now.elapsed < self.progress_at + self.stretch(self.tuning.patience) && self.failures == 0
    }

    /// The node has given an answer that was proved.
    pub fn progressed(&mut self) {
        let gap = (self.need != Need::Answers).then(|| self.now.elapsed.saturating_sub(self.progress_at));
        self.rhythm.answered(gap, self.now.elapsed, &self.tuning);
        (self.progress_at, self.failures, self.slow) = (self.now.elapsed, 0, 0);
    }

    pub fn greeted(&mut self, version: u16, network: NsId, node: PublicKey, time: Time) -> Result<(), Fault> {
        if version != wire::VERSION {
            return Err(Fault::WrongVersion(version));
        } else if network != self.trust.network() {
            return Err(Fault::WrongNetwork(network));
        }
        if self.backlog.hellos == 1 {
            self.backlog.until = self.backlog.until.min(self.now.elapsed);
        }
        self.backlog.hellos = self.backlog.hellos.saturating_sub(1);
        self.open_pings = self.open_pings.saturating_sub(1);
        if let Some(asked_at) = self.hello_asked_at.take() {
            self.clock.hear(self.now, time, self.now.elapsed.saturating_sub(asked_at));
        }
        match self.state {
            State::Dialling { node: None, since } => {
                // A dial takes two round trips or more.
                self.lag = self.lag.max(self.now.elapsed.saturating_sub(since) / 2);
                self.state = State::Dialling { since: self.now.elapsed, node: Some(node) };
                if !self.trust.is_founded() {
                    self.out.push(Output::Send(self.conn, Request::Founding));
                }
                self.come_up();
            }
            State::Up { .. } if self.need != Need::Answers => (self.failures, self.slow) = (0, 0),
            _ => {}
        }
        Ok(())
    }

    /// Finishes dialling, if the node has said `Hello` and the founding policy is known.
    pub fn come_up(&mut self) {
        if let State::Dialling { node: Some(node), .. } = self.state
            && self.trust.is_founded()
        {
            self.silent_dials = 0;
            self.nodes.reached();
            self.begin_with(node);
            self.scout_within(if self.failures > 0 { SCOUT_AFTER_LOSS } else { SCOUT_EVERY });
        }
    }

    fn begin_with(&mut self, node: PublicKey) {
        self.state = State::Up { node };
        self.send(Request::STEWARDS);
        self.tickets.clone().into_iter().for_each(|ticket| self.send(Request::Ticket(ticket.into())));
        self.emit(Event::Connected { url: self.nodes.current().into(), node });
    }

    fn forget_connection(&mut self) {
        (self.open_pings, self.backlog, self.rhythm, self.writes_sent) = Default::default();
        (self.pinged_at, self.hello_asked_at, self.stall_check_at) = (None, None, NEVER);
    }

    pub fn dial(&mut self, url: &str) -> Conn {
        self.last_conn.0 += 1;
        self.out.push(Output::Connect(self.last_conn, url.into()));
        self.last_conn
    }

    /// Whether the client may use any node but the one that it has.
    pub fn has_choice(&self) -> bool {
        self.discover || self.nodes.count() > 1
    }

    /// The URL under which the client may use a hub: the user's own for it, or else the one named, if the client takes
    /// members' URLs from its node and the hub shows the writes to nobody new.
    pub fn way_to(&self, hub: &Hub) -> Option<String> {
        let named =
            || (self.discover && hub.is_insider && self.nodes.may_dial(&hub.url)).then_some(&*hub.url);
        self.nodes.given_for(&hub.url).or_else(named).map(String::from)
    }

    /// Whether nothing large may still be crossing the link.
    pub fn is_light(&self) -> bool {
        let lately = self.now.elapsed.saturating_sub(self.tuning.patience);
        !(self.is_thin() || self.rhythm.has_sent_bulk_since(lately) || self.had_backlog(Duration::ZERO))
    }

    /// Goes on with a connection that is open, and returns the one that was in use.
    pub fn move_to(&mut self, Station { conn, url, node }: Station) -> Option<Station> {
        let old = self.node().map(|node| Station { conn: self.conn, url: self.nodes.current().into(), node });
        self.forget_connection();
        self.nodes.prefer(&url);
        (self.conn, self.quiet_since) = (conn, self.now.elapsed);
        self.begin_with(node);
        old
    }

    /// Drops the connection in favour of one that is open.
    pub fn fall_back(&mut self, why: Fault, to: Station) {
        self.out.push(Output::Close(self.conn));
        self.emit(Event::Disconnected { url: self.nodes.current().into(), why });
        self.move_to(to);
    }

    /// Drops the connection. The next node is dialled at once, unless all have just failed.
    pub fn leave(&mut self, why: Fault) {
        if matches!(self.state, State::Down { .. }) {
            return;
        }
        keelway_marks::mark("protocol.fail-over");
        self.failures = self.failures.saturating_add(u32::from(why != Fault::Moved));
        let was_slow = u32::from(matches!(why, Fault::Silent | Fault::Stalled));
        if self.node().is_some() {
            self.slow = DOUBLINGS.min(self.slow + was_slow);
        } else {
            self.silent_dials = self.silent_dials.saturating_add(was_slow);
        }
        let known = self.nodes.count() as u32;
        let (rounds, within) = (self.failures / known, self.failures % known);
        let until = if rounds > 0 && within == 0 { self.backoff(rounds - 1, 0) } else { self.now.elapsed };
        self.out.push(Output::Close(self.conn));
        let (url, was_up) = (self.nodes.current().into(), self.node().is_some());
        if was_up && self.failures <= 1 {
            self.nodes.start_over(matches!(why, Fault::Closed(_)), &mut self.rng);
        } else {
            self.nodes.try_another();
        }
        self.emit(Event::Disconnected { url, why });
        self.forget_connection();
        self.state = State::Down { until };
    }

    /// Whether it is time to ask which nodes there are. A client that is idle must still hear of new ones
    /// before all those that it knows are gone.
    pub fn take_scouting(&mut self, is_signing: bool) -> bool {
        if is_signing && self.scout_deadline() == AT_FIRST_CONNECTION {
            self.scout_at = self.after(SCOUT_BEHIND_WRITES);
        }
        let is_due = self.scout_deadline() <= self.now.elapsed;
        if is_due {
            self.send(Request::STEWARDS);
            self.scout_at = self.jittered(SCOUT_EVERY);
        }
        is_due
    }

    pub fn scout_deadline(&self) -> Duration {
        if self.node().is_some() { self.scout_at } else { NEVER }
    }

    fn scout_within(&mut self, wait: Duration) {
        if self.discover {
            self.scout_at = self.scout_at.min(self.jittered(wait));
        }
    }

    pub fn discover(&mut self, location: &Location) {
        if self.discover {
            for member in &location.members {
                self.nodes.admit(&member.url);
            }
        }
    }

    /// Dials, pings, and finds a node at fault. `oldest` gives the request that has waited longest.
    pub fn poll(&mut self, need: Need, oldest: impl Fn() -> Option<Owed>) -> Result<(), Fault> {
        let now = self.now.elapsed;
        if need != Need::Answers {
            self.stall_check_at = NEVER;
        } else if self.stall_check_at == NEVER {
            (self.quiet_since, self.stall_check_at) = (now, self.after(self.tuning.patience));
        }
        self.need = need;
        while self.deadline() <= now {
            self.do_what_is_due(&oldest)?;
        }
        Ok(())
    }

    fn do_what_is_due(&mut self, oldest: impl FnOnce() -> Option<Owed>) -> Result<(), Fault> {
        let now = self.now.elapsed;
        match self.state {
            State::Down { .. } => {
                let url = self.nodes.current().to_owned();
                self.conn = self.dial(&url);
                self.hello_asked_at = Some(now);
                self.state = State::Dialling { since: now, node: None };
            }
            State::Dialling { .. } => return Err(Fault::Silent),
            State::Up { .. } if self.stall_check_at <= now => {
                let patience = self.stretch(self.tuning.patience);
                let allowed = if self.is_progressing() { patience * BUSY_NODE_FACTOR } else { patience };
                // Time spent behind requests that have since been answered does not count.
                let Owed { since, tag } = oldest().unwrap_or(Owed { since: now, tag: 0 });
                if tag != self.front.0 {
                    self.front = (tag, since.max(self.progress_at));
                }
                if self.front.1.max(since) + allowed <= now
                    && !self.is_carrying()
                    && !self.had_backlog(patience)
                {
                    return Err(Fault::Stalled);
                }
                self.stall_check_at = self.after(self.tuning.patience / 4);
            }
            State::Up { .. } if self.pinged_at.is_some() => return Err(Fault::Silent),
            State::Up { .. } => {
                self.pinged_at = Some(now);
                self.ping();
            }
        }
        Ok(())
    }

    fn stretch(&self, limit: Duration) -> Duration {
        self.stretch_by(limit, self.slow)
    }

    fn stretch_by(&self, limit: Duration, doublings: u32) -> Duration {
        (limit * (1 << doublings.min(DOUBLINGS))).max(self.lag * LAG_FACTOR).min(limit * (1 << DOUBLINGS))
    }

    /// A client that knows no other node gains nothing by leaving sooner.
    fn brisk_limits(&self) -> Option<Limits> {
        self.rhythm.limits(self.lag, &self.tuning).filter(|_| self.nodes.count() > 1)
    }

    /// When the ping that is under way is missed.
    fn ping_deadline(&self) -> Duration {
        let since = |at: Duration| self.carried_at.clamp(at, at + LONGEST_CROSSING);
        let within = self.brisk_limits().map_or(self.tuning.answer_within, |brisk| brisk.answer_within);
        self.pinged_at.map_or(NEVER, |at| since(at) + self.stretch(within))
    }

    pub fn deadline(&self) -> Duration {
        let Tuning { ping_after, idle_ping_after, answer_within, .. } = self.tuning;
        match self.state {
            State::Down { until } => until,
            State::Dialling { since, .. } => {
                let doublings = self.silent_dials / DIALS_PER_DOUBLING.min(self.nodes.count() as u32);
                since + self.stretch_by(answer_within, doublings) * DIAL_FACTOR
            }
            State::Up { .. } => {
                let quiet = match self.need {
                    Need::Answers | Need::Watching if let Some(brisk) = self.brisk_limits() => {
                        brisk.ping_after
                    }
                    Need::Answers => ping_after,
                    Need::Watching if self.quiet_since < self.progress_at + LIVELY => 2 * ping_after,
                    Need::Watching => idle_ping_after / 4,
                    Need::Nothing => idle_ping_after,
                };
                let ping = self.pinged_at.map_or(self.quiet_since + quiet, |_| self.ping_deadline());
                ping.min(self.stall_check_at)
            }
        }
    }
}
