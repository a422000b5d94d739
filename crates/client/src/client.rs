//! The handle that applications hold.

use crate::app::OwedSweep;
use crate::changes::Changes;
use crate::dial::NodeUrl;
use crate::driver::{Callback, Driver, Listener, Message, Status};
use crate::gathered::Recent;
use crate::options::{ConnectError, Options};
use crate::reader::Reader;
use crate::tally::Tally;
use crate::writer::{Writer, Writers};
use bytes::Bytes;
use futures::FutureExt;
use keelway_format::wire::Location;
use keelway_format::{
    Action, Certified, Change, Era, FirstPolicy, Grants, Hash, Head, NodeInfo, NsId, PolicyPage, PublicKey,
    Role, SecretKey, Setting, Time, Write,
};
use keelway_log::{PolicyTrail, TrailError, audit};
use keelway_protocol::{
    Access, Answer, Command, Doubt, Draft, Fault, GatheredId, Id, Outcome, Question, Read, ReadError, Trust,
    Tuning, Written,
};
use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot, watch};

/// One connection to a network. Clones share it, and share one view that never goes backward.
///
/// A write starts when its method is called, not when it is awaited, and goes on if the [`Pending`]
/// is dropped. The connection closes once the last handle is gone and the last write has its outcome.
/// A process that exits does not wait for that: await [`Client::flush`] first.
#[derive(Clone, Debug)]
pub struct Client {
    shared: Arc<Shared>,
    pub(crate) timeout: Duration,
    pub(crate) accept_era: Era,
    pub(crate) lost_revocations: Arc<crate::lost::LostRevocations>,
    pub(crate) calls: Arc<Mutex<crate::withdrawals::CallOrder>>,
}

#[derive(Debug)]
struct Shared {
    messages: mpsc::UnboundedSender<Message>,
    status: watch::Receiver<Status>,
    trust: Trust,
    tuning: Tuning,
    last_id: AtomicU64,
    writers: Writers,
    /// Changes of policy, whose later entries the connection's task does not know of yet.
    changes: Mutex<Tally>,
    /// By the hash of the write that must be saved first, the latest first.
    owed_sweeps: Mutex<VecDeque<(Hash, OwedSweep)>>,
    recent: Mutex<Recent>,
}

/// A write that is under way.
#[derive(Debug)]
#[must_use = "the write goes on, but only its outcome says whether it was saved"]
pub struct Pending(oneshot::Receiver<Written>);

impl Pending {
    pub(crate) fn new() -> (Self, impl FnOnce(Written) + Send + 'static) {
        let (sender, receiver) = oneshot::channel();
        (Self(receiver), move |written| drop(sender.send(written)))
    }
}

impl Future for Pending {
    type Output = Written;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Written> {
        let stopped = |_| Written::bare(Outcome::Unknown(Doubt::Stopped));
        self.0.poll_unpin(cx).map(|written| written.unwrap_or_else(stopped))
    }
}

/// Connecting.
impl Client {
    /// Connects to the first of `urls` that answers for `network`.
    pub async fn connect(
        urls: impl IntoIterator<Item = impl Into<String>>,
        network: NsId,
    ) -> Result<Self, ConnectError> {
        Self::connect_with(Options::new(urls, network)).await
    }

    pub async fn connect_with(options: Options) -> Result<Self, ConnectError> {
        let client = Self::start(options)?;
        client.ready().await?;
        Ok(client)
    }

    /// Connects in the background. Requests wait for the connection, each within its own time-out.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn start(options: Options) -> Result<Self, ConnectError> {
        options.urls.first().ok_or(ConnectError::NoUrls)?;
        options.urls.iter().try_for_each(|url| NodeUrl::parse(url).map(drop))?;
        let (trust, tuning, timeout) = (options.trust.clone(), options.tuning, options.timeout);
        let accept_era = options.accept_era;
        let (messages, status) = Driver::spawn(options);
        let (last_id, writers, changes) = Default::default();
        Ok(Self {
            shared: Arc::new(Shared {
                messages,
                status,
                trust,
                tuning,
                last_id,
                writers,
                changes,
                owed_sweeps: Mutex::default(),
                recent: Mutex::default(),
            }),
            timeout,
            accept_era,
            lost_revocations: Arc::default(),
            calls: Arc::default(),
        })
    }

    /// Waits, within the time-out, until a node is connected.
    pub async fn ready(&self) -> Result<(), ConnectError> {
        let mut status = self.shared.status.clone();
        let settled = status.wait_for(|status| !matches!(status, Status::Down(_, false)));
        if let Ok(Err(_)) = tokio::time::timeout(self.timeout, settled).await {
            return Err(ConnectError::Stopped);
        }
        match &*status.borrow() {
            Status::Up(_) => Ok(()),
            Status::Down(error, _) => Err(error.clone()),
        }
    }

    /// Waits until every write that was made before this call, through any clone or writer, has its outcome.
    pub fn flush(&self) -> impl Future<Output = ()> + Send + use<> {
        let (waiter, flushed) = oneshot::channel();
        // The connection's task does not know of the writes that wait in a writer.
        let writers = self.shared.writers.flush();
        drop(self.shared.messages.send(Message::Flush(waiter)));
        let (waiter, changes) = oneshot::channel();
        self.open_changes().flush(waiter);
        futures::future::join3(writers, changes, flushed).map(drop)
    }

    /// Ends the connection now, for all clones. Open writes are `Unknown`, with the bytes that may have been
    /// sent. Readers end with [`ReadError::Stopped`] after the entries that they already have.
    pub fn close(&self) {
        drop(self.shared.messages.send(Message::Close));
    }

    /// A handle on the same connection with another time-out.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    pub fn network(&self) -> NsId {
        self.shared.trust.network()
    }

    pub fn trust(&self) -> &Trust {
        &self.shared.trust
    }

    /// The node in use, if one is connected.
    pub fn url(&self) -> Option<String> {
        if let Status::Up(url) = &*self.shared.status.borrow() { Some(url.clone()) } else { None }
    }

    /// The network's time for a namespace, for deadlines and expiries that the caller signs itself.
    /// If the node and the local clock disagree on it, the committee is asked. If that is unsure, the local clock
    /// decides among the times that it holds possible.
    pub async fn time(&self, ns: NsId) -> Result<Time, ConnectError> {
        self.ready().await?;
        let (answer, time) = oneshot::channel();
        drop(self.shared.messages.send(Message::Time(ns, answer)));
        if let Some(time) = time.await.map_err(|_| ConnectError::Stopped)? {
            return Ok(time);
        }
        let url = self.url().unwrap_or_default();
        let (mut answer, mut possible) = (self.ask(ns, Access::Public, Question::Doubt).await, Time(0));
        if let Ok(Answer::Doubt(time)) = answer {
            (answer, possible) = (self.ask(ns, Access::Public, Question::Time).await, time);
        }
        match answer {
            Ok(Answer::Head(head)) => Ok(head.item.time.max(possible)),
            Err(ReadError::Stopped) => Err(ConnectError::Stopped),
            _ => Err(ConnectError::Failed { url, why: Fault::TimeInDoubt }),
        }
    }

    /// Moves to the node that leads `ns`, which saves a hop, and goes back to the leader after each
    /// lost connection. If a hand-over leaves the node alive, call this again.
    pub async fn dial_leader(&self, ns: NsId) -> Result<(), ReadError> {
        self.command(self.id(), Command::DialLeader(ns), None);
        // The machine asks first. If it moves, this is answered from the new node.
        self.locate(ns).await.map(drop)
    }

    /// Learns more nodes to fail over to: the members of the roster's committee.
    pub async fn discover(&self) -> Result<Vec<NodeInfo>, ReadError> {
        Ok(self.locate(self.network()).await?.members)
    }

    /// Moves to the next node, for a second opinion on an answer that is not certified.
    pub fn switch_node(&self) {
        self.command(self.id(), Command::SwitchNode, None);
    }

    /// Shows an operator's ticket to every node that this client uses, so that its app may create namespaces.
    pub fn use_ticket(&self, ticket: keelway_format::Ticket) {
        self.command(self.id(), Command::UseTicket(ticket.into()), None);
    }

    pub(crate) fn writers(&self) -> &Writers {
        &self.shared.writers
    }

    pub(crate) fn recent(&self) -> MutexGuard<'_, Recent> {
        self.shared.recent.lock().expect("no holder of this lock panics")
    }

    pub(crate) fn open_changes(&self) -> MutexGuard<'_, Tally> {
        self.shared.changes.lock().expect("no holder of this lock panics")
    }

    pub(crate) fn owed_sweeps(&self) -> MutexGuard<'_, VecDeque<(Hash, OwedSweep)>> {
        self.shared.owed_sweeps.lock().expect("no holder of this lock panics")
    }

    pub(crate) fn tuning(&self) -> &Tuning {
        &self.shared.tuning
    }

    pub(crate) fn id(&self) -> Id {
        Id(self.shared.last_id.fetch_add(1, Ordering::Relaxed))
    }

    /// If the task is gone the listener is dropped, which tells its caller so.
    pub(crate) fn command(&self, id: Id, command: Command, listener: Option<Listener>) {
        drop(self.try_command(id, command, listener));
    }

    /// Gives the message back if the task is gone.
    pub(crate) fn try_command(
        &self,
        id: Id,
        command: Command,
        listener: Option<Listener>,
    ) -> Option<Message> {
        self.shared.messages.send(Message::Command(id, command.into(), listener)).err().map(|error| error.0)
    }
}

/// Writing.
impl Client {
    /// The ID that [`Client::create`] gives this owner's namespace of this name.
    pub fn namespace(&self, owner: PublicKey, name: &str) -> NsId {
        FirstPolicy::plain(self.network(), owner, name).id()
    }

    /// Creates a private namespace with one owner. It is safe to repeat. A name that fails [`crate::check_name`],
    /// which says why, is refused as malformed.
    pub fn create(&self, owner: &SecretKey, name: &str) -> (NsId, Pending) {
        if crate::check_name(name).is_err() {
            let (refused, done) = Pending::new();
            done(Written::bare(Outcome::Refused(keelway_format::Refusal::Malformed)));
            return (self.namespace(owner.public(), name), refused);
        }
        self.create_with(owner, FirstPolicy::plain(self.network(), owner.public(), name))
    }

    /// Creates a namespace with any first policy that the nodes take, whatever its name.
    pub fn create_with(&self, owner: &SecretKey, first: FirstPolicy) -> (NsId, Pending) {
        let ns = first.id();
        (ns, self.send(Draft::new(ns, owner, Action::Create(Box::new(first)))))
    }

    /// Writes that are open at the same time may be saved in any order. [`Client::writer`] keeps one.
    pub fn write(&self, ns: NsId, key: &SecretKey, payload: impl Into<Bytes>) -> Pending {
        self.send(Draft::data(ns, key, payload))
    }

    /// Up to 1,024 entries, of 1 MiB in all, that take consecutive numbers or are not saved at all. The namespace's
    /// owners must have set [`Setting::Batches`]. [`Draft::batch`] can also have an ID and an expected number.
    pub fn write_batch(
        &self,
        ns: NsId,
        key: &SecretKey,
        payloads: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Pending {
        self.send(Draft::batch(ns, key, payloads))
    }

    /// The outcome is as in [`Client::change_all`].
    pub fn change(&self, ns: NsId, key: &SecretKey, change: Change) -> Pending {
        self.change_all(ns, &Arc::new(key.clone()), &Changes::new(vec![change]))
    }

    /// Signs and writes a draft, which may have an ID, an expected number or an invitation. It changes one
    /// namespace, even if that is an app's catalog.
    pub fn send(&self, draft: Draft) -> Pending {
        let (pending, done) = Pending::new();
        self.send_with(draft, done);
        pending
    }

    /// Sends a write that is already signed. Submitting one again gives its first outcome. A change in an app's catalog
    /// reaches its namespaces only if it comes from the outcome of this client's own call, which had the key.
    pub fn submit(&self, write: Write) -> Pending {
        let (pending, done) = Pending::new();
        self.submit_with(write, done);
        pending
    }

    /// As [`Client::send`]. `done` runs once, on the connection's task, and must not block.
    pub fn send_with(&self, draft: Draft, done: impl FnOnce(Written) + Send + 'static) {
        self.note_withdrawal(&draft);
        if self.accept_era > 0 && matches!(draft.action, Action::Create(_)) {
            return self.create_and_resume(draft, done);
        } else if crate::early_close::sets_closing(&draft.action) {
            return self.set_closing(draft, done);
        } else if let Some(id) = draft.id.as_deref().and_then(GatheredId::from_text) {
            return self.retry_gathered(draft, id, Box::new(done));
        } else if crate::withdrawals::may_give_back(&draft) {
            return self.give(draft, done);
        }
        self.start_write(Command::Write { draft, timeout: self.timeout }, done);
    }

    /// As [`Client::submit`]. `done` runs once, on the connection's task, and must not block.
    pub fn submit_with(&self, write: Write, done: impl FnOnce(Written) + Send + 'static) {
        let Some(owed) = self.owed_sweep(&write) else {
            return self.start_write(Command::Submit { write, timeout: self.timeout }, done);
        };
        let (client, ns) = (self.clone(), write.body.ns);
        self.start_write(Command::Submit { write, timeout: self.timeout }, move |written| {
            client.sweep_if_saved(ns, owed, written, |_, written| done(written))
        });
    }

    /// An ordered, pipelined writer.
    pub fn writer(&self, ns: NsId, key: &SecretKey) -> Writer {
        Writer::open(self.clone(), ns, key)
    }

    /// Grants any number of keys, in as many entries as that takes. The outcome is as in
    /// [`Client::change_all`]. To name it, so that a repeat adds nothing, use [`Changes`].
    pub fn grant(&self, ns: NsId, key: &SecretKey, role: Role, keys: &[PublicKey]) -> Pending {
        let changes = Changes::of_keys(keys, |keys| Change::Grant { role, keys });
        self.change_all(ns, &Arc::new(key.clone()), &changes)
    }

    /// Sets these fields of the policy in one entry, and leaves the others. Either all are set or none is.
    ///
    /// The entry also sets a later `close_at` if a first extension needs that to cover the last data. That time stays
    /// if the extension is shortened, until it is set again.
    pub fn set(&self, ns: NsId, key: &SecretKey, settings: impl IntoIterator<Item = Setting>) -> Pending {
        self.change(ns, key, Change::set(settings))
    }

    /// Revokes keys for ever. Long lists are split as in [`Client::grant`].
    pub fn revoke(&self, ns: NsId, key: &SecretKey, keys: &[PublicKey], grants: Grants) -> Pending {
        let changes = Changes::of_keys(keys, |keys| Change::Revoke { keys, grants });
        self.change_all(ns, &Arc::new(key.clone()), &changes)
    }

    /// A file that proves a write's outcome to anybody who knows the network ID. [`audit::verify`]
    /// checks it. None if no committee judged the write.
    pub fn receipt_file(&self, written: &Written) -> Option<Vec<u8>> {
        let receipt = written.certified()?;
        Some(audit::receipt_file(&self.trust().directory()?, &receipt, written.write.as_ref()))
    }

    pub(crate) fn start_write(&self, command: Command, done: impl FnOnce(Written) + Send + 'static) {
        self.command(self.id(), command, Some(Listener::Write(Callback::new(done))));
    }
}

/// Reading.
impl Client {
    /// Starts a read. It returns with the first certified head, so a follow sees all later writes.
    pub async fn read(&self, read: Read) -> Result<Reader, ReadError> {
        Reader::open(self.clone(), Read { timeout: read.timeout.or(Some(self.timeout)), ..read }).await
    }

    /// The namespace's present state, certified. Its size is 0 if it does not exist.
    pub async fn head(&self, ns: NsId, access: Access) -> Result<Certified<Head>, ReadError> {
        let Answer::Head(head) = self.ask(ns, access, Question::Head).await? else {
            unreachable!("a head was asked for")
        };
        Ok(head)
    }

    /// All the policy entries, as one page whose running hash is its certified head's.
    pub async fn policy(&self, ns: NsId, access: Access) -> Result<PolicyPage, ReadError> {
        let Answer::Policy(page) = self.ask(ns, access, Question::Policy).await? else {
            unreachable!("policy was asked for")
        };
        Ok(page)
    }

    /// As [`Client::policy`], but a long one leaves out the trims that later ones have made needless. So it takes little
    /// memory however often the namespace was trimmed.
    pub async fn brief_policy(&self, ns: NsId, access: Access) -> Result<PolicyPage, ReadError> {
        let Answer::Policy(page) = self.ask(ns, access, Question::BriefPolicy).await? else {
            unreachable!("policy was asked for")
        };
        Ok(page)
    }

    /// What the certified policy entries add up to. It keeps none of them, and does not check their signatures again.
    pub async fn policy_sum(&self, ns: NsId, access: Access) -> Result<keelway_log::Folded, ReadError> {
        let Answer::PolicySum(sum) = self.ask(ns, access, Question::PolicySum).await? else {
            unreachable!("a sum was asked for")
        };
        Ok(*sum)
    }

    /// The policy at every number, replayed from the policy entries with all their signatures checked.
    pub async fn policy_trail(&self, ns: NsId, access: Access) -> Result<PolicyTrail, ReadError> {
        self.replay(self.policy(ns, access).await?, move |page, directory| {
            let mut trail = PolicyTrail::new(directory.network(), ns);
            trail.add(page, directory).map(|_| trail)
        })
        .await
    }

    /// The same from [`Client::brief_policy`].
    pub async fn brief_trail(&self, ns: NsId, access: Access) -> Result<PolicyTrail, ReadError> {
        self.replay(self.brief_policy(ns, access).await?, PolicyTrail::of_brief).await
    }

    async fn replay(
        &self,
        page: PolicyPage,
        replay: impl FnOnce(&PolicyPage, &keelway_format::Directory) -> Result<PolicyTrail, TrailError>
        + Send
        + 'static,
    ) -> Result<PolicyTrail, ReadError> {
        let directory = self.trust().directory().expect("it has just verified a page");
        let replay = move || replay(&page, &directory).map_err(ReadError::BadPolicy);
        tokio::task::spawn_blocking(replay).await.unwrap_or(Err(ReadError::Stopped))
    }

    /// Who orders a namespace. Only the handovers in the answer are proved.
    pub async fn locate(&self, ns: NsId) -> Result<Location, ReadError> {
        let answer = self.ask(ns, Access::Public, Question::Locate).await?;
        let Answer::Location(location) = answer else { unreachable!("a location was asked for") };
        Ok(*location)
    }

    pub(crate) async fn ask(
        &self,
        ns: NsId,
        access: Access,
        question: Question,
    ) -> Result<Answer, ReadError> {
        let (caller, answer) = oneshot::channel();
        let command = Command::Ask { ns, access, question, timeout: self.timeout };
        self.command(self.id(), command, Some(Listener::Answer(caller)));
        answer.await.unwrap_or(Err(ReadError::Stopped))
    }
}
