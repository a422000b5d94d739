//! What goes into a [`crate::Client`] and what comes out.

use crate::cursor::Cursor;
use crate::job::{Done, Job};
use crate::link::Fault;
use crate::outcome::Written;
use crate::point::{Point, PointError};
use crate::read::{Access, Batch, Read, ReadError};
use bytes::Bytes;
use keelway_format::wire::{Location, Reply, Request};
use keelway_format::{
    Action, Certified, Change, Era, Grants, Head, Invitation, NsId, PolicyPage, PublicKey, SecretKey, Seq,
    Ticket, Time, Write, WriteId, limits,
};
use std::{sync::Arc, time::Duration};

/// The number that a [question](Draft::question) expects.
pub(crate) const NO_ENTRY: Seq = 0;

#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// Monotonic, from any origin.
    pub elapsed: Duration,
    /// The local clock, which may be wrong.
    pub wall: Time,
}

/// Names a command and the events that answer it. The caller picks it and never reuses one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub u64);

/// One connection. At most two are open, and input from one that has been closed is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Conn(pub u64);

#[derive(Clone, Debug)]
pub struct Config {
    /// The nodes to go through. The first is tried first, and a client that loses its node draws another at random.
    pub urls: Vec<String>,
    /// Whether committee members that the client hears of join `urls`.
    pub discover: bool,
    pub tuning: Tuning,
}

impl Config {
    pub fn new(urls: Vec<String>) -> Self {
        Self { urls, discover: true, tuning: Tuning::default() }
    }
}

/// Times and sizes. None of them bears on what an outcome means.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// How long a node may be silent, while requests wait, before it is pinged.
    pub ping_after: Duration,
    /// The same, when nothing waits.
    pub idle_ping_after: Duration,
    /// How long a ping or a dial may take. It doubles as nodes in a row fail it.
    pub answer_within: Duration,
    /// How long a request waits on a node that answers pings and nothing else.
    pub patience: Duration,
    /// How often one quiet follow is opened afresh, to catch a node that withholds entries.
    pub audit_every: Duration,
    /// How often a namespace that does not exist yet is asked for.
    pub poll_every: Duration,
    /// The most that open writes may hold. Further ones are `Unknown` at once.
    pub open_write_bytes: usize,
    /// The most that one read fetches ahead of its consumer.
    pub read_ahead_bytes: usize,
    /// What all reads share for that. One that finds it used up still gets an even part, so together they
    /// hold about twice this at most.
    pub all_read_ahead_bytes: usize,
    /// The most entries asked for in one page.
    pub page_entries: u32,
    /// With so many writes open, an ordered writer asks whether it may gather them into batches.
    pub gather_from: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            ping_after: Duration::from_millis(250),
            idle_ping_after: Duration::from_secs(20),
            answer_within: Duration::from_millis(750),
            patience: Duration::from_secs(2),
            audit_every: Duration::from_secs(60),
            poll_every: Duration::from_millis(500),
            open_write_bytes: 256 << 20,
            read_ahead_bytes: 24 << 20,
            all_read_ahead_bytes: 64 << 20,
            page_entries: 8192,
            gather_from: 32,
        }
    }
}

impl Tuning {
    /// What a read may fetch ahead however many others there are. Its consumer must report what it has
    /// consumed before that adds up to this.
    pub fn least_read_ahead_bytes(&self) -> usize {
        self.read_ahead_bytes.min(64 << 10)
    }
}

/// A write that the client signs, with a deadline by the network's time.
#[derive(Clone, Debug)]
pub struct Draft {
    pub ns: NsId,
    pub key: Arc<SecretKey>,
    pub action: Action,
    /// A name, or an ID as it was printed. Without one, a new automatic ID is drawn.
    pub id: Option<String>,
    pub expect_seq: Option<Seq>,
    /// The era whose entries a trim, a deletion, a fall of grants or an expected number means. Without one it is
    /// era 0. Only a takeover that names no number is then signed for the present era.
    pub era: Option<Era>,
    /// The ID of a write by the same key that must be in the log first.
    pub after: Option<WriteId>,
    /// For a grant, the last entry that the caller knew of. It gives back no role that a later one has withdrawn.
    /// Without it, `keelway_client` signs the grant again if it must.
    pub since: Option<Seq>,
    /// For a change, the reading of the policy that it was planned from. It is `NotEntitled` once the closing time, or
    /// else the owners, recovery keys, app or owners' withdrawals, have changed. It has no effect beside an expected number.
    pub reading: Option<keelway_format::Reading>,
    /// How long after the call the write may still land.
    pub lifetime: Duration,
}

impl Draft {
    pub fn new(ns: NsId, key: &SecretKey, action: Action) -> Self {
        Self::shared(ns, Arc::new(key.clone()), action)
    }

    /// As [`Draft::new`], without copying the key.
    pub fn shared(ns: NsId, key: Arc<SecretKey>, action: Action) -> Self {
        let lifetime = Duration::from_millis(limits::DEFAULT_DEADLINE_MS);
        let (id, expect_seq, era, after, since, reading) = Default::default();
        Self { ns, key, action, id, expect_seq, era, after, since, reading, lifetime }
    }

    pub fn data(ns: NsId, key: &SecretKey, payload: impl Into<Bytes>) -> Self {
        Self::new(ns, key, Action::data(payload))
    }

    /// Entries that take consecutive numbers, all or none. The outcome has the first, and so does `expect_seq`.
    pub fn batch(ns: NsId, key: &SecretKey, payloads: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        Self::new(ns, key, Action::batch(payloads))
    }

    /// Drops the data before `point`.
    pub fn trim(ns: NsId, key: &SecretKey, point: impl Into<Point>) -> Result<Self, PointError> {
        let point = point.into();
        Self::new(ns, key, Action::change(Change::Trim { floor: point.floor() })).in_era_of(point)
    }

    /// Revokes keys, and lets the grants fall that they made after `point`.
    pub fn revoke_after(
        ns: NsId,
        key: &SecretKey,
        keys: Vec<PublicKey>,
        point: impl Into<Point>,
    ) -> Result<Self, PointError> {
        let point = point.into();
        let grants = if point.seq() == 0 { Grants::Fall } else { Grants::FallAfter(point.seq()) };
        Self::new(ns, key, Action::change(Change::Revoke { keys, grants })).in_era_of(point)
    }

    /// Of all this key's writes with this ID, at most one is ever saved.
    #[must_use]
    pub fn id(self, id: impl Into<String>) -> Self {
        Self { id: Some(id.into()), ..self }
    }

    /// The write takes this number or none.
    #[must_use]
    pub fn expect_seq(self, seq: Seq) -> Self {
        Self { expect_seq: Some(seq), ..self }
    }

    /// The write takes the number that `point` expects, in that point's era, or none. It fails if the change names a
    /// number of another era. A plain number is one of era 0 here, so give its era afterwards.
    pub fn expect(self, point: impl Into<Point>) -> Result<Self, PointError> {
        let point = point.into();
        let named = self.era.or(self.action.numbers(None).next().map(|_| 0));
        Point::common_era(self.ns, named.map(Point::in_era).into_iter().chain([point]), None)?;
        self.expect_seq(point.expected()).in_era_of(point)
    }

    /// Says which era's entries its numbers mean.
    #[must_use]
    pub fn in_era(self, era: Era) -> Self {
        Self { era: Some(era), ..self }
    }

    /// Its numbers, or its deletion, mean the entries of the era that `point` is in.
    pub fn in_era_of(self, point: impl Into<Point>) -> Result<Self, PointError> {
        let carried = point.into().era_in(self.ns)?.map(Point::in_era);
        let era = Point::common_era(self.ns, self.era.map(Point::in_era), carried)?;
        Ok(Self { era, ..self })
    }

    /// A copy that cannot land, and only asks about its ID. If that is unused, the committee certifies
    /// `seq_passed`. A number that is still to come would get `not_yet`, which is only a node's word.
    #[must_use]
    pub fn question(self) -> Self {
        self.expect_seq(NO_ENTRY)
    }

    #[must_use]
    pub fn lifetime(self, lifetime: Duration) -> Self {
        Self { lifetime, ..self }
    }

    /// Redeems an invitation with this write. Only data can carry one.
    #[must_use]
    pub fn invitation(mut self, given: Invitation) -> Self {
        if let Action::Data { invitation, .. } = &mut self.action {
            *invitation = Some(Box::new(given));
        }
        self
    }
}

#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "a command is passed once, and never stored")]
pub enum Command {
    /// Sends these bytes until they have an outcome. Answered by [`Event::Written`].
    Submit { write: Write, timeout: Duration },
    /// Signs and submits. The draft is signed again only after a certified refusal which shows that
    /// the first deadline came from a wrong clock.
    Write { draft: Draft, timeout: Duration },
    /// Opens an ordered writer. The log gets a prefix of what is appended to it, in order: once one
    /// write is not `Saved`, all later ones fail too.
    OpenWriter { ns: NsId, key: Arc<SecretKey> },
    /// Answered by [`Event::Written`].
    Append { writer: Id, action: Action, timeout: Duration },
    /// Answered by [`Event::Started`], any number of [`Event::Entries`], then [`Event::Ended`].
    Read(Read),
    /// Under a read's ID: its consumer is done with batches of this total [`Batch::weight`].
    Consumed { bytes: usize },
    /// Answered by [`Event::Answered`].
    Ask { ns: NsId, access: Access, question: Question, timeout: Duration },
    /// Under a read's ID, ends it with no event. Under a writer's, closes it; its writes go on.
    Cancel,
    /// Makes these writes, and the open ones of these writers, `Unknown`.
    GiveUp(std::collections::BTreeSet<Id>),
    /// Moves to this namespace's leader, now and after each lost connection.
    DialLeader(NsId),
    /// Moves to the next node.
    SwitchNode,
    /// Shows a ticket to this node and to every later one. It replaces any other for the same app.
    UseTicket(Box<Ticket>),
    /// From now on, the client does not move to the hubs that its node names.
    Stay,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Question {
    /// A head that needs no right to read. It may be an old one.
    AnyHead,
    Head,
    Policy,
    /// As `Policy`, but a long one leaves out each trim that the next policy entry, a trim too, goes as far as. So the
    /// entries no longer give the head's hash. None is left out after an extension, where it would pass for data.
    BriefPolicy,
    /// As `Policy`, but only the entries' sum is kept.
    PolicySum,
    /// As `Policy`, but the answer keeps only the entries that begin an era.
    Resumptions,
    /// One page of the policy entries from this number on. Only its head is proved.
    PolicyFrom(Seq),
    Locate,
    /// Answered by a fresh head of a namespace that does not exist, whose time is that of the one asked about.
    Time,
    /// The same, but a committee that is unsure of the time answers with [`Answer::Doubt`].
    Doubt,
}

#[derive(Clone, Debug)]
pub enum Answer {
    /// Its size is 0 if the namespace does not exist.
    Head(Certified<Head>),
    /// All the policy entries, as one page. Their running hash is the head's.
    Policy(PolicyPage),
    PolicySum(Box<keelway_log::Folded>),
    Location(Box<Location>),
    /// The local clock, or the latest that it may be if that is earlier. The heads' times may be earlier than either.
    Doubt(Time),
}

#[derive(Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "it is handled at once, and a box would cost every write an allocation"
)]
pub enum Input {
    Command(Id, Command),
    Reply(Conn, Reply),
    /// Part of a message has arrived, or has left after waiting for the link.
    Carried(Conn),
    /// The connection, or the attempt to make it, failed for this reason.
    Closed(Conn, String),
    Done(Done),
}

#[derive(Debug)]
pub enum Output {
    /// Dial this URL. The node speaks first.
    Connect(Conn, String),
    Send(Conn, Request),
    Close(Conn),
    /// Run it anywhere, and hand back its [`Done`] in any order.
    Job(Job),
    Event(Event),
}

#[derive(Clone, Debug)]
pub enum Event {
    Connected {
        url: String,
        node: PublicKey,
    },
    Disconnected {
        url: String,
        why: Fault,
    },
    Written(Id, Written),
    /// A read's first certified head, and the place from which it reads.
    Started(Id, Certified<Head>, Cursor),
    Entries(Id, Batch),
    Ended(Id, Result<(), ReadError>),
    Answered(Id, Result<Answer, ReadError>),
}
