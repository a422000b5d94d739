//! Clients' sessions with the core, whatever carries them.

use crate::driver::Driver;
use crate::inbox::Source;
use crate::outbox::{End, Outbox, Writer};
use crate::unread::{Account, Budget, Hold};
use borsh::BorshDeserialize;
use foldhash::HashMap;
use keelway_core::{Input, Session};
use keelway_format::wire::{Query, Reply, Request, Tag};
use keelway_format::{Decline, DecodeError, encode_into};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use tokio_websockets::CloseCode;

/// A message is fed in parts, since 8 MiB of one-byte requests would take gigabytes once decoded.
const PART_REQUESTS: usize = 512;
const CROWDED_RETRY_MS: u32 = 250;

#[derive(Default)]
pub struct Sessions {
    opened: AtomicU64,
    outlets: Mutex<HashMap<u64, Arc<Outlet>>>,
    pub budget: Arc<Budget>,
}

/// Where one session's replies wait.
struct Outlet {
    outbox: Arc<Outbox<Reply>>,
    unread: Arc<Account>,
}

/// The tag of an answer that brings entries, and so may be large.
fn range_tag(reply: &Reply) -> Option<Tag> {
    match reply {
        Reply::Page { tag, page } if !page.runs.is_empty() => Some(*tag),
        Reply::Policy { tag, .. } => Some(*tag),
        _ => None,
    }
}

fn crowded(tag: Tag) -> Reply {
    Reply::Declined { tag, why: Decline::Busy { retry_ms: CROWDED_RETRY_MS } }
}

impl Sessions {
    /// Returns the writer to wake. A reply to a session that has closed is dropped.
    pub fn send(&self, session: Session, reply: Reply) -> Option<Writer> {
        let outlets = self.outlets.lock();
        let outlet = outlets.get(&session.0)?;
        // A member's disk is faster than a client's link, and a client that is reading must not lose its connection.
        let reply = range_tag(&reply).filter(|_| outlet.outbox.is_crowded()).map_or(reply, crowded);
        if reply.live().is_none() {
            outlet.unread.charge(borsh::object_length(&reply).expect("a reply has a length"));
        }
        outlet.outbox.push(reply)
    }

    pub fn dismiss(&self, session: Session) {
        self.outlets.lock().get(&session.0).inspect(|outlet| outlet.outbox.end(End::Dismissed));
    }
}

/// One session. Dropping it tells the core that it has closed.
pub struct OpenSession {
    driver: Arc<Driver>,
    number: u64,
    outlet: Arc<Outlet>,
    /// The charge for what was last taken, which the connection holds until it comes for more.
    sending: AtomicUsize,
}

impl OpenSession {
    /// The first reply is the node's `Hello`.
    pub fn new(driver: Arc<Driver>) -> Self {
        Self::numbered_from(0, driver)
    }

    /// A session in the node's own name.
    pub fn own(driver: Arc<Driver>) -> Self {
        Self::numbered_from(Session::FIRST_OWN + 1, driver)
    }

    fn numbered_from(first: u64, driver: Arc<Driver>) -> Self {
        let Sessions { opened, outlets, budget } = &driver.sessions;
        let number = first + opened.fetch_add(1, Relaxed);
        let outbox = Arc::<Outbox<Reply>>::default();
        let ending = outbox.clone();
        let outlet =
            Arc::new(Outlet { outbox, unread: budget.open_account(move || ending.end(End::Overflowed)) });
        outlets.lock().insert(number, outlet.clone());
        driver.inbox.push(Input::Request(Session(number), Request::Ping));
        driver.drive();
        Self { driver, number, outlet, sending: AtomicUsize::new(0) }
    }

    /// Feeds the core the requests in one message, waiting while it is behind.
    pub async fn feed(&self, mut message: &[u8]) -> Result<(), DecodeError> {
        while !message.is_empty() {
            let (mut inputs, before) = (Vec::new(), message.len());
            while !message.is_empty() && inputs.len() < PART_REQUESTS {
                match Request::deserialize(&mut message)? {
                    // Its answer would be read from a member's disk only to be turned away.
                    Request::Query { tag, query: Query::Read { limit: 1.., .. }, .. }
                        if self.outlet.outbox.is_crowded() =>
                    {
                        let writer = self.driver.sessions.send(Session(self.number), crowded(tag));
                        writer.into_iter().for_each(Writer::wake);
                    }
                    request => inputs.push(Input::Request(Session(self.number), request)),
                }
            }
            self.submit(inputs, before - message.len()).await;
        }
        Ok(())
    }

    /// Feeds the core a request from within this process.
    pub async fn request(&self, request: Request) {
        let bytes = borsh::object_length(&request).expect("a request has a length");
        self.submit(vec![Input::Request(Session(self.number), request)], bytes).await;
    }

    async fn submit(&self, mut inputs: Vec<Input>, encoded_bytes: usize) {
        let room = self.driver.inbox.room(Source::Client, encoded_bytes + size_of_val(&inputs[..])).await;
        self.driver.inbox.push_all(room, &mut inputs);
        self.driver.drive();
    }

    async fn take(&self) -> Vec<(Reply, usize)> {
        self.outlet.unread.release(self.sending.swap(0, Relaxed));
        let replies = self.outlet.outbox.take().await;
        let charged = replies.iter().filter(|(reply, _)| reply.live().is_none());
        self.sending.store(charged.map(|(_, len)| len).sum(), Relaxed);
        replies
    }

    pub async fn next_replies(&self) -> impl Iterator<Item = Reply> + use<> {
        self.take().await.into_iter().map(|(reply, _)| reply)
    }

    /// Waits for replies, and encodes those that wait as one message.
    pub async fn next_message(&self) -> Vec<u8> {
        let replies = self.take().await;
        let mut message = Vec::with_capacity(replies.iter().map(|(_, len)| len).sum());
        replies.iter().for_each(|(reply, _)| encode_into(reply, &mut message));
        message
    }

    /// Charges for the rest of the last message, which is a copy of live pages that no other client shares.
    pub fn hold_message(&self, len: usize) -> Hold {
        self.outlet.unread.hold(len.saturating_sub(self.sending.load(Relaxed)))
    }

    /// Resolves once the client can no longer be served, with what to tell it.
    pub async fn ended(&self) -> (CloseCode, &'static str) {
        match self.outlet.outbox.ended().await {
            End::Overflowed => {
                self.driver.metrics.slow_clients.inc();
                (CloseCode::POLICY_VIOLATION, "too many replies are unread")
            }
            End::Dismissed => (CloseCode::SERVICE_OVERLOAD, "this node's jobs hang: try another"),
        }
    }
}

impl Drop for OpenSession {
    fn drop(&mut self) {
        self.driver.sessions.outlets.lock().remove(&self.number);
        self.driver.inbox.push(Input::Closed(Session(self.number)));
        self.driver.drive();
    }
}
