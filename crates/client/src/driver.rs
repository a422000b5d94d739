//! The task that runs one protocol machine on its sockets.
//!
//! Each turn takes in all that is waiting, polls the machine once, and sends what results as one
//! message. So nothing is delayed to make a batch, and a burst still makes one.

use crate::dial::Dialler;
use crate::jobs::Jobs;
use crate::joined::Joiner;
use crate::options::{ConnectError, Options};
use crate::socket::Socket;
use crate::stopwatch::Stopwatch;
use crate::tally::Tally;
use keelway_format::{Certified, Head, NsId, Time};
use keelway_protocol::{
    Answer, Batch, Command, Config, Conn, Cursor, Doubt, Event, Fault, Id, Input, Now, Outcome, Output,
    ReadError, Written,
};
use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, Sleep};

/// The most messages taken from the socket, and from callers, before the machine is polled.
const SOCKET_MESSAGES: usize = 32;
const CALLER_MESSAGES: usize = 1024;

pub(crate) enum Message {
    Command(Id, Box<Command>, Option<Listener>),
    Time(NsId, oneshot::Sender<Option<Time>>),
    /// The sender is dropped once every earlier write has its outcome.
    Flush(oneshot::Sender<()>),
    Close,
}

pub(crate) enum Listener {
    Write(Callback),
    Answer(oneshot::Sender<Result<Answer, ReadError>>),
    /// Tokio's channel takes a kilobyte while it is empty, and a client may have 65,536.
    Read(futures::channel::mpsc::UnboundedSender<ReadEvent>),
}

/// The machine bounds how many of these are under way.
#[derive(Debug)]
pub(crate) enum ReadEvent {
    Started(Box<Certified<Head>>, Cursor),
    Entries(Batch),
    Ended(Result<(), ReadError>),
}

/// Called exactly once, even if the runtime goes away first.
pub(crate) struct Callback(Option<Box<dyn FnOnce(Written) + Send>>);

impl Callback {
    pub fn new(done: impl FnOnce(Written) + Send + 'static) -> Self {
        Self(Some(Box::new(done)))
    }

    fn call(&mut self, written: Written) {
        if let Some(done) = self.0.take() {
            done(written);
        }
    }
}

impl Drop for Callback {
    fn drop(&mut self) {
        self.call(Written::bare(Outcome::Unknown(Doubt::Stopped)));
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Status {
    Up(String),
    /// The last failure, and whether every node has turned out to be the wrong one.
    Down(ConnectError, bool),
}

pub(crate) struct Driver {
    machine: keelway_protocol::Client,
    origin: Instant,
    stopwatch: Stopwatch,
    dialler: Dialler,
    lies: Option<std::sync::mpsc::Sender<ConnectError>>,
    /// The one in use, and at most one other.
    sockets: Vec<(Conn, Socket)>,
    /// None once every handle is gone. The task then ends with its last open write.
    messages: Option<mpsc::UnboundedReceiver<Message>>,
    is_closed: bool,
    jobs: Jobs,
    listeners: BTreeMap<Id, Listener>,
    /// The open writes, each with its number in the tally.
    writes: BTreeMap<Id, (Callback, u64)>,
    tally: Tally,
    status: watch::Sender<Status>,
    /// The URLs not yet found to be of another network or version.
    hopes: Vec<String>,
    timer: Pin<Box<Sleep>>,
    outputs: Vec<Output>,
}

impl Driver {
    pub fn spawn(options: Options) -> (mpsc::UnboundedSender<Message>, watch::Receiver<Status>) {
        let Options { urls, trust, discover, stay, believe_founders, tuning, tls, certified, lies, .. } =
            options;
        let (sender, messages) = mpsc::unbounded_channel();
        let silent = ConnectError::Failed { url: urls[0].clone(), why: Fault::Silent };
        let (status, watcher) = watch::channel(Status::Down(silent, false));
        let mut driver = Self {
            dialler: Dialler::new(trust.clone(), tls)
                .believing_founders(believe_founders)
                .remembering(certified),
            hopes: urls.clone(),
            machine: keelway_protocol::Client::new(
                Config { urls, discover, tuning },
                trust,
                crate::entropy(),
            ),
            origin: Instant::now(),
            stopwatch: Stopwatch::start(),
            lies,
            sockets: Vec::with_capacity(1),
            messages: Some(messages),
            is_closed: false,
            jobs: Jobs::default(),
            listeners: BTreeMap::new(),
            writes: BTreeMap::new(),
            tally: Tally::default(),
            status,
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
            outputs: Vec::new(),
        };
        if stay {
            driver.machine.handle(driver.now(), Input::Command(Id(0), Command::Stay));
        }
        tokio::spawn(driver);
        (sender, watcher)
    }

    fn now(&self) -> Now {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { elapsed: self.origin.elapsed(), wall: Time(wall.as_millis() as u64) }
    }

    /// Feeds the machine, and returns whether more may be waiting.
    fn take_input(&mut self, cx: &mut Context, now: Now) -> bool {
        let mut more = false;
        self.sockets.retain_mut(|(conn, socket)| {
            let mut joiner = Joiner::default();
            let mut hear = |reply| self.machine.handle(now, Input::Reply(*conn, reply));
            let end = (0..SOCKET_MESSAGES).find_map(|_| match socket.poll_replies(cx) {
                Poll::Pending => Some(Ok(())),
                Poll::Ready(Ok(replies)) => {
                    replies.into_iter().for_each(|reply| joiner.push(reply, &mut hear));
                    None
                }
                Poll::Ready(Err(why)) => Some(Err(why)),
            });
            joiner.flush(hear);
            more |= end.is_none();
            let Some(Err(why)) = end else { return true };
            self.machine.handle(now, Input::Closed(*conn, why));
            false
        });
        self.report_carried(now);
        self.jobs.start_turn();
        while let Some(done) = self.jobs.next_done(cx) {
            self.machine.handle(now, Input::Done(done));
        }
        let mut messages = Vec::new();
        while messages.len() < CALLER_MESSAGES
            && let Some(receiver) = &mut self.messages
            && let Poll::Ready(count) = receiver.poll_recv_many(cx, &mut messages, CALLER_MESSAGES)
        {
            if count == 0 {
                self.messages = None;
            }
        }
        let more = more || messages.len() >= CALLER_MESSAGES;
        messages.into_iter().for_each(|message| self.take_message(now, message));
        more
    }

    fn take_message(&mut self, now: Now, message: Message) {
        match message {
            Message::Flush(waiter) => self.tally.flush(waiter),
            _ if self.is_closed => {}
            Message::Close => self.is_closed = true,
            Message::Command(id, command, listener) => {
                match listener {
                    Some(Listener::Write(done)) => drop(self.writes.insert(id, (done, self.tally.open()))),
                    Some(listener) => drop(self.listeners.insert(id, listener)),
                    None if matches!(*command, Command::Cancel) => drop(self.listeners.remove(&id)),
                    None => {}
                }
                self.machine.handle(now, Input::Command(id, *command));
            }
            Message::Time(ns, answer) => drop(answer.send(self.machine.time(now, ns))),
        }
    }

    fn report_carried(&mut self, now: Now) {
        for (conn, socket) in &mut self.sockets {
            if socket.take_carried() {
                self.machine.handle(now, Input::Carried(*conn));
            }
        }
    }

    /// Does what the machine says, and returns whether that calls for another turn.
    fn run_machine(&mut self, cx: &mut Context, now: Now) -> bool {
        let (mut outputs, mut fed, mut again) = (std::mem::take(&mut self.outputs), true, false);
        while std::mem::take(&mut fed) {
            self.machine.poll(now, &mut outputs);
            self.jobs.plan(outputs.iter().filter_map(|output| match output {
                Output::Job(job) => Some(job),
                _ => None,
            }));
            for output in outputs.drain(..) {
                match output {
                    Output::Connect(conn, url) => {
                        self.sockets.push((conn, Socket::dial(url, self.dialler.clone())));
                        again = true;
                    }
                    Output::Send(conn, request) => {
                        let open = self.sockets.iter_mut().filter(|(open, _)| *open == conn);
                        open.for_each(|(_, socket)| socket.queue(&request))
                    }
                    Output::Close(conn) => self.sockets.retain(|(open, _)| *open != conn),
                    Output::Job(job) => {
                        if let Some(done) = self.jobs.start(job, cx) {
                            self.machine.handle(now, Input::Done(done));
                            fed = true;
                        }
                    }
                    Output::Event(event) => self.deliver(event),
                }
            }
        }
        self.outputs = outputs;
        self.sockets.retain_mut(|(conn, socket)| {
            let Poll::Ready(Err(why)) = socket.poll_send(cx) else { return true };
            self.machine.handle(now, Input::Closed(*conn, why));
            again = true;
            false
        });
        self.report_carried(now);
        again
    }

    fn deliver(&mut self, event: Event) {
        match event {
            Event::Connected { url, .. } => {
                tracing::debug!(url, "connected");
                self.status.send_replace(Status::Up(url));
            }
            Event::Disconnected { url, why } => {
                let why = self.dialler.explain(&url, why);
                match why {
                    Fault::Lied(_) => tracing::warn!(url, %why, "left a node"),
                    _ => tracing::debug!(url, %why, "left a node"),
                }
                if let (Fault::Lied(_), Some(lies)) = (&why, &self.lies) {
                    _ = lies.send(ConnectError::Failed { url: url.clone(), why: why.clone() });
                }
                if matches!(why, Fault::WrongNetwork(_) | Fault::WrongVersion(_)) {
                    self.hopes.retain(|hope| *hope != url);
                }
                self.status
                    .send_replace(Status::Down(ConnectError::Failed { url, why }, self.hopes.is_empty()));
            }
            Event::Written(id, written) => {
                if let Some((mut done, number)) = self.writes.remove(&id) {
                    done.call(written);
                    self.tally.settle(number);
                }
            }
            Event::Answered(id, answer) => {
                if let Some(Listener::Answer(caller)) = self.listeners.remove(&id) {
                    drop(caller.send(answer));
                }
            }
            Event::Started(id, head, cursor) => {
                self.tell_reader(id, ReadEvent::Started(Box::new(head), cursor))
            }
            Event::Entries(id, batch) => self.tell_reader(id, ReadEvent::Entries(batch)),
            Event::Ended(id, result) => {
                self.tell_reader(id, ReadEvent::Ended(result));
                self.listeners.remove(&id);
            }
        }
    }

    fn tell_reader(&self, id: Id, event: ReadEvent) {
        if let Some(Listener::Read(reader)) = self.listeners.get(&id) {
            drop(reader.unbounded_send(event));
        }
    }

    /// Sets the timer, and returns whether it is already due.
    fn set_timer(&mut self, cx: &mut Context) -> bool {
        let Some(at) = self.machine.deadline().and_then(|at| self.origin.checked_add(at)) else {
            return false;
        };
        if at != self.timer.deadline() {
            self.timer.as_mut().reset(at);
        }
        self.timer.as_mut().poll(cx).is_ready()
    }
}

impl Future for Driver {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<()> {
        // Input comes before timers: a task that was held up must not blame the node for it.
        let now = self.now();
        let slept = self.stopwatch.elapsed().saturating_sub(now.elapsed);
        self.machine.set_slept(slept);
        let more = self.take_input(cx, now);
        if self.is_closed {
            return Poll::Ready(());
        }
        let again = more | self.run_machine(cx, now) | self.set_timer(cx);
        if self.messages.is_none() && self.listeners.is_empty() && self.writes.is_empty() {
            return Poll::Ready(());
        } else if again {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }
}

/// Whether the client was closed or its runtime went away, callers learn which bytes may have been sent.
impl Drop for Driver {
    fn drop(&mut self) {
        let mut outputs = Vec::new();
        self.machine.stop(&mut outputs);
        for output in outputs {
            if let Output::Event(event) = output {
                self.deliver(event);
            }
        }
        self.status.send_replace(Status::Down(ConnectError::Stopped, true));
        // Merely dropping the receiver would miss a message that is half sent, and its caller would wait for ever.
        if let Some(messages) = &mut self.messages {
            messages.close();
            while messages.try_recv().is_ok() {}
        }
    }
}
