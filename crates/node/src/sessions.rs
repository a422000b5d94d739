//! Clients' sessions with the core, whatever carries them.

use crate::budget::{Account, Budget, Common, Hold, LEAST_SHARE_BYTES, Waiting, keeping};
use crate::driver::Driver;
use crate::inbox::Source;
use crate::legible::{Literacy, StandIn};
use crate::outbox::{End, Message, Outbox, Writer};
use borsh::BorshDeserialize;
use bytes::Bytes;
use foldhash::HashMap;
use keelway_core::{Input, Session, Stage};
use keelway_format::limits::PAGE_BYTES;
use keelway_format::wire::{Query, Reply, Request, Steer, Tag};
use keelway_format::{Decline, NsId, Page, Seq, encode_into};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;
use tokio_websockets::CloseCode;

/// A message is fed in parts, since 8 MiB of one-byte requests would take gigabytes once decoded.
const PART_REQUESTS: usize = 512;
const PART_BYTES: usize = 256 << 10;
/// What a reply takes beside its own parts. Its queue may have twice the room that it needs.
const SLOT_BYTES: usize = 2 * size_of::<(Queued, usize)>();
const CROWDED_RETRY_MS: u32 = 250;
/// What an entry is taken to weigh until a session has been sent some.
const GUESSED_ENTRY_BYTES: usize = 4 << 10;

#[derive(Default)]
pub struct Sessions {
    outlets: Mutex<HashMap<u64, Arc<Outlet>>>,
    /// A live page is sent to all its readers in a row.
    last_live: Mutex<Weak<Live>>,
    pub budget: Arc<Budget>,
}

/// Where one session's replies wait.
struct Outlet {
    outbox: Arc<Outbox<Queued>>,
    account: Arc<Account>,
    /// The mean size of an entry in the last range that came for it.
    entry_bytes: AtomicUsize,
    /// What an entry counts for at least.
    least_entry_bytes: AtomicUsize,
    /// The last write that came in a long message, while it has no answer. Its writer may send no more until then.
    owed: Mutex<Option<(Tag, Waiting)>>,
    /// Whether its client was steered here, and has not been asked to leave for want of memory.
    is_visitor: AtomicBool,
}

/// A reply, with the charges that last as long as it is kept.
pub struct Queued {
    pub reply: Reply,
    len: usize,
    charge: (Hold, Option<Arc<Live>>),
    queued_at: Instant,
}

/// A live page that waits for some readers. They share it, and its encoding.
struct Live {
    page: Arc<Page>,
    len: usize,
    encoded: OnceLock<Bytes>,
    stand_in: StandIn,
    _charge: Common,
}

impl Live {
    fn encoded_for(&self, client: &Literacy) -> Bytes {
        match client.stand_in(&self.page, &self.stand_in) {
            Some(page) => keelway_format::encode(&Reply::Live(page.clone())).into(),
            None => self.encoded().clone(),
        }
    }

    fn encoded(&self) -> &Bytes {
        self.encoded.get_or_init(|| {
            let mut bytes = Vec::with_capacity(self.len);
            encode_into(&Reply::Live(self.page.clone()), &mut bytes);
            bytes.into()
        })
    }
}

impl Message for Queued {
    fn is_range(&self) -> bool {
        matches!(&self.reply, Reply::Page { page, .. } if !page.runs.is_empty())
    }

    fn passes_ranges(&self) -> bool {
        matches!(self.reply, Reply::Verdicts(_))
    }

    fn encoded_len(&self) -> usize {
        self.len
    }

    fn live(&self) -> Option<(NsId, Seq)> {
        self.reply.live()
    }
}

fn crowded(tag: Tag) -> Reply {
    Reply::Declined { tag, why: Decline::Busy { retry_ms: CROWDED_RETRY_MS } }
}

fn memory_bytes(request: &Request, encoded_bytes: usize) -> usize {
    match request {
        Request::Write { write, .. } if write.payload().is_none() => write.memory_bytes(),
        _ => encoded_bytes,
    }
}

fn length(reply: &Reply) -> usize {
    borsh::object_length(reply).expect("a reply has a length")
}

impl Outlet {
    fn new(account: Arc<Account>) -> Self {
        Self {
            outbox: Arc::default(),
            account,
            entry_bytes: GUESSED_ENTRY_BYTES.into(),
            least_entry_bytes: 1.into(),
            owed: Mutex::default(),
            is_visitor: false.into(),
        }
    }

    fn note_request(&self, request: &Request, is_long: bool, incoming: &Arc<Account>) {
        match request {
            Request::Write { tag, .. } if is_long => {
                self.owed.lock().get_or_insert_with(|| (*tag, incoming.wait())).0 = *tag
            }
            Request::Cancel { tag } | Request::Query { tag, .. } => {
                self.owed.lock().take_if(|(owed, _)| owed == tag);
            }
            _ => {}
        }
    }

    fn note_reply(&self, reply: &Reply) {
        self.owed.lock().take_if(|(owed, _)| match reply {
            Reply::Verdicts(batch) => batch.verdicts.iter().any(|one| one.tag == *owed),
            Reply::Declined { tag, .. } => tag == owed,
            _ => false,
        });
    }

    /// A member's disk is faster than a client's link, and a client that is reading must not lose its connection.
    fn has_room(&self, bytes: usize) -> bool {
        !self.outbox.is_crowded() && self.account.may_take(bytes)
    }

    /// How many entries of a range there is room for, if for any. A page that came too large would be read in vain.
    fn room_for_entries(&self, wanted: u32) -> Option<u32> {
        let least = self.least_entry_bytes.load(Relaxed);
        let (entry_bytes, wanted) =
            (self.entry_bytes.load(Relaxed).max(least), wanted.min((PAGE_BYTES / least) as u32));
        let few = (self.account.small_page_bytes() / entry_bytes).clamp(1, wanted as usize) as u32;
        let fits = |count: &u32| self.has_room(entry_bytes.saturating_mul(*count as usize).min(PAGE_BYTES));
        [wanted, few].into_iter().find(fits)
    }

    /// The reply, or "busy" in place of a query's answer that finds no room.
    fn admit(&self, reply: Reply) -> Reply {
        let tag = match &reply {
            Reply::Page { tag, page } if !page.runs.is_empty() => {
                let entries = page.last().saturating_sub(page.left.size()).max(1) as usize;
                self.entry_bytes.store((page.payload_bytes() / entries).max(1), Relaxed);
                *tag
            }
            Reply::Policy { tag, .. } | Reply::Located { tag, .. } | Reply::Decree { tag, .. } => *tag,
            // A visitor may stay on after advice.
            Reply::Steer(steer @ (Steer::Welcome | Steer::Full | Steer::Over)) => {
                self.is_visitor.store(*steer == Steer::Welcome, Relaxed);
                return reply;
            }
            _ => return reply,
        };
        if self.has_room(length(&reply)) { reply } else { crowded(tag) }
    }
}

impl Sessions {
    /// Returns the writer to wake. A reply to a session that has closed is dropped.
    pub fn send(&self, session: Session, reply: Reply) -> Option<Writer> {
        let outlets = self.outlets.lock();
        let outlet = outlets.get(&session.0)?;
        outlet.note_reply(&reply);
        let reply = outlet.admit(reply);
        // Visitors have homes, so they give way to the clients that chose this node.
        let is_turned_out = outlet.is_visitor.load(Relaxed) && self.budget.is_short();
        let writer = self.queue(outlet, reply);
        if !is_turned_out {
            return writer;
        }
        outlet.is_visitor.store(false, Relaxed);
        writer.or(self.queue(outlet, Reply::Steer(Steer::Full)))
    }

    fn queue(&self, outlet: &Outlet, reply: Reply) -> Option<Writer> {
        let live = if let Reply::Live(page) = &reply { Some(self.share(page)) } else { None };
        let len = live.as_ref().map_or_else(|| length(&reply), |live| live.len);
        let hold = match live {
            Some(_) => outlet.account.hold_shared(SLOT_BYTES, len),
            None => outlet.account.hold(SLOT_BYTES + len),
        };
        outlet.outbox.push(Queued { reply, len, charge: (hold, live), queued_at: Instant::now() })
    }

    fn share(&self, page: &Arc<Page>) -> Arc<Live> {
        let mut last = self.last_live.lock();
        last.upgrade().filter(|live| Arc::ptr_eq(&live.page, page)).unwrap_or_else(|| {
            let len = length(&Reply::Live(page.clone()));
            let _charge = self.budget.common(2 * len);
            let live = Arc::new(Live {
                page: page.clone(),
                len,
                encoded: OnceLock::new(),
                stand_in: StandIn::default(),
                _charge,
            });
            *last = Arc::downgrade(&live);
            live
        })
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
    literacy: Literacy,
}

impl OpenSession {
    /// The first reply is the node's `Hello`.
    pub fn new(driver: Arc<Driver>, account: Arc<Account>) -> Self {
        Self::numbered_from(0, driver, account)
    }

    /// A session in the node's own name.
    pub fn own(driver: Arc<Driver>, account: Arc<Account>) -> Self {
        Self::numbered_from(Session::FIRST_OWN + 1, driver, account)
    }

    fn numbered_from(first: u64, driver: Arc<Driver>, account: Arc<Account>) -> Self {
        let (connection, nth) = account.next_session();
        let Session(number) = Session(first + connection).nth(nth);
        let outlet = Arc::new(Outlet::new(account));
        driver.sessions.outlets.lock().insert(number, outlet.clone());
        driver.inbox.push(Input::Request(Session(number), Request::Ping));
        driver.drive();
        Self { driver, number, outlet, literacy: Literacy::default() }
    }

    /// Has ranges shortened as if no entry were shorter than this, for a client that makes more of each.
    pub fn count_entries_as(&self, least_bytes: usize) {
        self.outlet.least_entry_bytes.store(least_bytes, Relaxed);
    }

    /// Feeds the core the requests in one message, waiting while it is behind. `incoming` pays for the message.
    /// Nothing can be read past a request that does not decode, so that ends the session, perhaps with a last reply.
    pub async fn feed(&self, mut message: &[u8], incoming: &Arc<Account>) -> Result<(), Option<Reply>> {
        let is_long = message.len() > LEAST_SHARE_BYTES;
        while !message.is_empty() {
            let (mut inputs, mut bytes) = (Vec::new(), 0);
            while !message.is_empty() && inputs.len() < PART_REQUESTS && bytes < PART_BYTES {
                let before = message;
                let request =
                    Request::deserialize(&mut message).map_err(|_| self.literacy.last_word(before))?;
                if let Some(version) = request.spoken() {
                    self.literacy.set(version);
                    continue;
                }
                bytes += memory_bytes(&request, before.len() - message.len());
                self.outlet.note_request(&request, is_long, incoming);
                inputs.extend(self.fit(request));
            }
            self.submit(inputs, bytes, incoming).await;
        }
        Ok(())
    }

    /// Feeds the core a request from within this process.
    pub async fn request(&self, request: Request) {
        let bytes = memory_bytes(&request, borsh::object_length(&request).expect("a request has a length"));
        self.submit(Vec::from_iter(self.fit(request)), bytes, &self.outlet.account).await;
    }

    /// Shortens a range to the room that there is, or answers it with "busy".
    fn fit(&self, mut request: Request) -> Option<Input> {
        let session = Session(self.number);
        if let Request::Query { token: Some(token), query, .. } = &mut request {
            *token = token.sent_with(*query);
        }
        if let Request::Query { tag, query, .. } = &mut request
            && let Query::Read { limit: limit @ 1.., .. }
            | Query::ReadOn { limit: limit @ 1.., .. }
            | Query::Fill { limit: limit @ 1.., .. } = query
        {
            let Some(entries) = self.outlet.room_for_entries(*limit) else {
                self.driver.sessions.send(session, crowded(*tag)).into_iter().for_each(Writer::wake);
                return None;
            };
            *limit = entries;
        }
        Some(Input::Request(session, request))
    }

    async fn submit(&self, mut inputs: Vec<Input>, bytes: usize, payer: &Arc<Account>) {
        let bytes = bytes + size_of_val(&inputs[..]);
        let (charge, waiting) = (payer.hold(bytes), payer.wait());
        let room = self.driver.inbox.room(Source::Client, bytes).await;
        drop(waiting);
        charge.release();
        self.driver.inbox.append(&mut inputs);
        self.driver.inbox.spend(room);
        self.driver.drive();
    }

    /// Waits for replies, and takes one or about a share's worth, with their encoded lengths.
    pub async fn next_replies(&self) -> Vec<(Queued, usize)> {
        let replies = self.outlet.outbox.take_up_to(|| self.driver.sessions.budget.share()).await;
        if let Some((first, _)) = replies.first() {
            let stage = if self.outlet.outbox.take_dropped() { Stage::GapClient } else { Stage::NodeReply };
            self.driver.threads.stages.note(stage, first.queued_at.elapsed());
        }
        replies
    }

    /// Waits for replies, and encodes them. Each message stays charged for as long as it is kept.
    pub async fn next_messages(&self) -> Vec<Bytes> {
        let (mut replies, mut messages) = (self.next_replies().await.into_iter(), Vec::new());
        // Replies are joined into one message, but a live page that is large or alone is not copied for that.
        let is_joined =
            |(queued, len): &&(Queued, usize)| queued.charge.1.is_none() || *len <= LEAST_SHARE_BYTES;
        while let Some((first, _)) = replies.as_slice().first() {
            let count = replies.as_slice().iter().take_while(is_joined).count();
            if let Some(live) = first.charge.1.as_ref().filter(|_| count <= 1) {
                let encoded = live.encoded_for(&self.literacy);
                messages.push(keeping(encoded, replies.next().map(|(queued, _)| queued.charge)));
                continue;
            }
            let mut message =
                Vec::with_capacity(replies.as_slice()[..count].iter().map(|(_, len)| len).sum());
            for (queued, _) in &replies.as_slice()[..count] {
                match (&queued.charge.1, &queued.reply) {
                    (Some(live), _) => message.extend_from_slice(&live.encoded_for(&self.literacy)),
                    (_, reply) => self.literacy.encode_into(reply, &mut message),
                }
            }
            messages.push(self.outlet.account.track(message.into()));
            replies.nth(count - 1);
        }
        messages
    }

    pub fn count_as_slow(&self) {
        self.driver.metrics.slow_clients.inc();
    }

    /// Resolves once the client can no longer be served, with what to tell it.
    pub async fn ended(&self) -> (CloseCode, &'static str) {
        let end = tokio::select! {
            end = self.outlet.outbox.ended() => end,
            () = self.outlet.account.dropped() => End::Overflowed,
        };
        match end {
            End::Overflowed => {
                self.count_as_slow();
                (CloseCode::POLICY_VIOLATION, "too many replies are unread")
            }
            End::Dismissed => {
                (CloseCode::SERVICE_OVERLOAD, "this node is retired, or its jobs hang: try another")
            }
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

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Action, Body, SecretKey, Time, WriteId};
    use tokio::time::{Duration, timeout};

    #[tokio::test]
    async fn only_visitors_are_asked_to_leave_when_memory_is_short_and_only_once() {
        let sessions = Sessions::default();
        let outlets = [0, 1].map(|_| Arc::new(Outlet::new(sessions.budget.open_account())));
        sessions.outlets.lock().extend((0..).zip(outlets.clone()));
        let told = async |session: usize, reply: Reply| {
            _ = sessions.send(Session(session as u64), reply);
            Vec::from_iter(outlets[session].outbox.take().await.into_iter().map(|(queued, _)| queued.reply))
        };
        let [welcome, full] = [Steer::Welcome, Steer::Full].map(Reply::Steer);
        assert_eq!(told(0, welcome.clone()).await.len(), 1);
        assert_eq!(told(0, crowded(1)).await, [crowded(1)]);
        assert_eq!(told(0, Reply::Steer(Steer::To(Vec::new()))).await.len(), 1);
        let _others = sessions.budget.common(200 << 20);
        assert_eq!(told(1, crowded(2)).await, [crowded(2)]);
        assert_eq!(told(0, crowded(3)).await, [crowded(3), full.clone()]);
        assert_eq!(told(0, crowded(4)).await, [crowded(4)]);
        assert_eq!(told(1, welcome.clone()).await, [welcome, full]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_writer_stalls_only_once_its_write_is_answered_or_cancelled() {
        for is_answered in [true, false] {
            let budget = Arc::<Budget>::default();
            let (outlet, incoming) = (Outlet::new(budget.open_account()), budget.open_account());
            let (_others, _buffer) = (budget.common(200 << 20), incoming.hold(1 << 20));
            tokio::spawn(budget.drop_stalled_clients());
            let body = Body::new(NsId::default(), WriteId::from_text("one", Time(1)), Action::data("a bid"));
            let write = body.sign(&SecretKey::from_seed([1; 32]));
            outlet.note_request(&Request::Write { tag: 7, write }, true, &incoming);
            outlet.note_reply(&crowded(6));
            assert!(timeout(Duration::from_secs(60), incoming.dropped()).await.is_err());
            if is_answered {
                outlet.note_reply(&crowded(7));
            } else {
                outlet.note_request(&Request::Cancel { tag: 7 }, false, &incoming);
            }
            assert!(timeout(Duration::from_secs(6), incoming.dropped()).await.is_ok());
        }
    }
}
