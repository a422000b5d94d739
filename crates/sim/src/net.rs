//! Connections that behave as TCP does.
//!
//! Bytes arrive in order or the connection ends, and each end learns of that in its own time. A
//! cut link is silent: packets wait until it is mended, or until the connection times out.

use crate::dice::{Source, ms};
use crate::liar::Overheard;
use crate::trace::say;
use crate::world::{Event, World};
use keelway_core::{Input, RECEIVING_EVERY};
use keelway_format::{NsId, Seq};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::time::Duration;

const LEAST_TIME_OUT: Duration = ms(200);
const MOST_TIME_OUT: Duration = ms(10_000);
/// The real driver waits at least this long before it dials again a peer that is down. Here the refusal takes as long.
const REDIAL_WAIT: Duration = ms(5);
/// A message that is so much later than a ping or a vote behind it is passed.
const PASSED_AFTER: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Party {
    Node(usize),
    User(usize),
}

impl fmt::Debug for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node) => write!(f, "n{node}"),
            Self::User(user) => write!(f, "u{user}"),
        }
    }
}

/// One end of a connection. Later connections have higher numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Socket {
    pub connection: u64,
    pub is_dialler: bool,
}

impl Socket {
    fn other(self) -> Self {
        Self { is_dialler: !self.is_dialler, ..self }
    }
}

#[derive(Debug)]
enum Packet {
    Open {
        is_bulk: bool,
    },
    /// With the namespace and its size, if it is a live page.
    Bytes(Vec<u8>, Option<(NsId, Seq)>),
    /// A live page that a newer one has replaced.
    Nothing,
    Close,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Dialled,
    Open,
    Closed,
}

#[derive(Debug)]
struct End {
    party: Party,
    remote: Party,
    state: State,
    /// Packets on their way to this end, each with its earliest arrival.
    incoming: VecDeque<(Duration, Packet)>,
    is_stalled: bool,
    /// Nothing more will arrive, and this end is about to find out.
    is_severed: bool,
}

impl End {
    fn mishaps(&self) -> Source {
        Source::Mishaps(self.remote, self.party)
    }
}

type Tripwire = Box<dyn Fn(&Overheard) -> bool>;

#[derive(Default)]
pub struct Net {
    ends: BTreeMap<Socket, End>,
    connections: u64,
    /// Who cannot be heard by whom.
    cuts: BTreeSet<(Party, Party)>,
    tripwires: Vec<Tripwire>,
    /// Links with a delay of their own.
    pub(crate) slow: BTreeMap<(Party, Party), Duration>,
    /// Senders and receivers whose messages do not take the sender's link.
    neighbours: BTreeSet<(usize, usize)>,
    keeps_pages: bool,
    /// Senders and receivers between which a long message is under way.
    trickling: BTreeSet<(usize, usize)>,
}

impl Net {
    /// Whether the other end is gone, and this one has yet to find out.
    pub(crate) fn is_abandoned(&self, socket: Socket) -> bool {
        self.ends.get(&socket.other()).is_some_and(|other| other.state == State::Closed)
    }
}

impl World {
    pub(crate) fn dial(&mut self, from: Party, to: Party, is_bulk: bool) -> Socket {
        self.net.connections += 1;
        let socket = Socket { connection: self.net.connections, is_dialler: true };
        let end = |party, remote, state| End {
            party,
            remote,
            state,
            incoming: VecDeque::new(),
            is_stalled: false,
            is_severed: false,
        };
        self.net.ends.insert(socket, end(from, to, State::Open));
        self.net.ends.insert(socket.other(), end(to, from, State::Dialled));
        self.post(socket, Packet::Open { is_bulk });
        socket
    }

    pub(crate) fn transmit(&mut self, socket: Socket, bytes: Vec<u8>, live: Option<(NsId, Seq)>) {
        self.trace.absorb((self.now, socket, &bytes));
        let live = live.filter(|_| !self.net.keeps_pages);
        if let (Some((ns, size)), Some(end)) = (live, self.net.ends.get_mut(&socket.other())) {
            let dice = self.dice.of(end.mishaps());
            for (_, packet) in &mut end.incoming {
                let is_covered =
                    matches!(packet, Packet::Bytes(_, Some(older)) if older.0 == ns && older.1 <= size);
                if is_covered && dice.chance(0.3) {
                    *packet = Packet::Nothing;
                }
            }
        }
        self.post(socket, Packet::Bytes(bytes, live));
    }

    /// Has the message that was just sent pass those that have strayed, as an aside passes what waits for a real link.
    pub(crate) fn hurry(&mut self, socket: Socket) {
        let Some(end) = self.net.ends.get_mut(&socket.other()) else { return };
        let Some(last) = end.incoming.pop_back() else { return };
        let is_passed = |(due, packet): &&(Duration, Packet)| {
            matches!(packet, Packet::Bytes(..)) && *due > last.0 + PASSED_AFTER
        };
        let at = end.incoming.len() - end.incoming.iter().rev().take_while(is_passed).count();
        let (due, has_passed_all) = (last.0, at == 0 && !end.incoming.is_empty());
        end.incoming.insert(at, last);
        if has_passed_all {
            self.after(due.saturating_sub(self.now), Event::Arrive(socket.other()));
        }
    }

    /// Closes one end. What it has sent still arrives.
    pub(crate) fn hang_up(&mut self, socket: Socket) {
        self.post(socket, Packet::Close);
        self.forget(socket);
    }

    /// Loses what is under way. Each end finds out within `within`.
    pub(crate) fn sever(&mut self, socket: Socket, within: Duration) {
        for socket in [socket, socket.other()] {
            let Some(end) = self.net.ends.get_mut(&socket) else { continue };
            end.incoming.clear();
            end.is_severed = true;
            let wait = self.dice.of(end.mishaps()).up_to(within);
            self.after(wait, Event::Ended(socket));
        }
    }

    pub(crate) fn sockets_of(&self, party: Party) -> Vec<Socket> {
        let is_its = |end: &End| end.party == party && end.state == State::Open;
        self.net.ends.iter().filter(|(_, end)| is_its(end)).map(|(socket, _)| *socket).collect()
    }

    /// Ends a party's connections: at once if its kernel lives on, or else by time-outs.
    pub(crate) fn unplug(&mut self, party: Party, is_silent: bool) {
        for socket in self.sockets_of(party) {
            let dice = self.dice.of(self.net.ends[&socket].mishaps());
            if is_silent {
                let time_out = dice.scale(LEAST_TIME_OUT, MOST_TIME_OUT);
                self.sever(socket, time_out);
            } else if dice.chance(self.plan.stray) {
                self.sever(socket, self.plan.link_delay);
            }
            self.hang_up(socket);
        }
    }

    /// `to` hears nothing more from `from`.
    pub fn cut_one_way(&mut self, from: Party, to: Party) {
        self.net.cuts.insert((from, to));
    }

    /// Until the next mending, a link is cut one way just before it would deliver such a message.
    pub fn cut_before(&mut self, is_it: impl Fn(&Overheard) -> bool + 'static) {
        self.net.tripwires.push(Box::new(is_it));
    }

    /// Delays all that `from` sends to `to` by so much more, until the links are mended.
    pub fn slow_down(&mut self, from: usize, to: usize, by: Duration) {
        self.net.slow.insert((Party::Node(from), Party::Node(to)), by);
    }

    /// What these two send each other does not count against their hosts' `link_rate`.
    pub fn join_locally(&mut self, one: usize, other: usize) {
        self.net.neighbours.extend([(one, other), (other, one)]);
    }

    /// From now on no connection drops a live page for a later one, as real ones do only when megabytes behind.
    pub fn keep_pages(&mut self) {
        self.net.keeps_pages = true;
    }

    /// Whether `to` hears nothing from `from`.
    pub fn is_cut(&self, from: usize, to: usize) -> bool {
        self.net.cuts.contains(&(Party::Node(from), Party::Node(to)))
    }

    /// Cuts every link between a node of `these` and a node of `those`, both ways.
    pub fn cut(&mut self, these: &[usize], those: &[usize]) {
        say!(self, Story, "cut {these:?} from {those:?}");
        for (this, that) in these.iter().flat_map(|this| those.iter().map(move |that| (*this, *that))) {
            self.cut_one_way(Party::Node(this), Party::Node(that));
            self.cut_one_way(Party::Node(that), Party::Node(this));
        }
    }

    /// Cuts `nodes` from all other nodes. Users still reach both sides.
    pub fn isolate(&mut self, nodes: &[usize]) {
        let others: Vec<usize> = self.nodes().filter(|node| !nodes.contains(node)).collect();
        self.cut(nodes, &others);
    }

    /// Mends every link. What was waiting on them arrives.
    pub fn mend(&mut self) {
        say!(self, Story, "mend all links");
        self.net.cuts.clear();
        self.net.slow.clear();
        self.net.tripwires.clear();
        let stalled =
            |(socket, end): (&Socket, &mut End)| std::mem::take(&mut end.is_stalled).then_some(*socket);
        for socket in self.net.ends.iter_mut().filter_map(stalled).collect::<Vec<_>>() {
            let dice = self.dice.of(self.net.ends[&socket].mishaps());
            let wait = dice.around(self.plan.link_delay, self.plan.stray);
            self.after(wait, Event::Arrive(socket));
        }
    }

    /// Ends every connection that waits on a cut link, so that what it holds is lost.
    pub fn lose_waiting(&mut self) {
        let is_cut = |end: &End| self.net.cuts.contains(&(end.remote, end.party));
        let waiting = self.net.ends.iter().filter(|(_, end)| is_cut(end) && !end.incoming.is_empty());
        for socket in waiting.map(|(socket, _)| *socket).collect::<Vec<_>>() {
            self.sever(socket, Duration::ZERO);
        }
    }

    fn post(&mut self, from: Socket, packet: Packet) {
        self.post_after(Duration::ZERO, from, packet);
    }

    fn post_after(&mut self, pause: Duration, from: Socket, packet: Packet) {
        let to = from.other();
        let Some(end) = self.net.ends.get_mut(&to).filter(|end| !end.is_severed) else { return };
        let usual = self.net.slow.get(&(end.remote, end.party)).unwrap_or(&self.plan.link_delay);
        let dice = self.dice.of(Source::Link(end.remote, end.party));
        let mut wait = pause + dice.around(*usual, self.plan.stray);
        let mut trickles = None;
        if let (Party::Node(sender), Party::Node(receiver), Packet::Bytes(bytes, _)) =
            (end.remote, end.party, &packet)
        {
            let host = &mut self.hosts[sender];
            host.sent_bytes += bytes.len() as u64;
            if let Some(rate) = host.link_rate.filter(|_| !self.net.neighbours.contains(&(sender, receiver)))
            {
                let takes = Duration::from_nanos(bytes.len() as u64 * 1_000_000_000 / rate);
                host.link_free_at = host.link_free_at.max(self.now) + takes;
                wait += host.link_free_at - self.now;
                trickles = (takes > RECEIVING_EVERY).then_some((sender, receiver));
            }
        }
        end.incoming.push_back((self.now + wait, packet));
        if end.incoming.len() == 1 {
            self.after(wait, Event::Arrive(to));
        }
        if let Some((sender, receiver)) = trickles.filter(|pair| self.net.trickling.insert(*pair)) {
            self.after(RECEIVING_EVERY, Event::Trickle(sender, receiver));
        }
    }

    /// Here messages leave one after another. A real link is shared, so each long one trickles until all have left.
    pub(crate) fn trickle(&mut self, from: usize, to: usize) {
        if self.now < self.hosts[from].link_free_at && self.is_running(from) && !self.is_cut(from, to) {
            self.feed(to, Input::Receiving(self.key_of(from)));
            self.after(RECEIVING_EVERY, Event::Trickle(from, to));
        } else {
            self.net.trickling.remove(&(from, to));
        }
    }

    fn forget(&mut self, socket: Socket) {
        if let Some(end) = self.net.ends.get_mut(&socket) {
            end.state = State::Closed;
        }
        if self.net.ends.get(&socket.other()).is_none_or(|other| other.state == State::Closed) {
            self.net.ends.remove(&socket);
            self.net.ends.remove(&socket.other());
        }
    }

    /// Delivers the packets that are due at one end.
    pub(crate) fn arrive(&mut self, socket: Socket) {
        while let Some(end) = self.net.ends.get_mut(&socket) {
            let (party, remote, state) = (end.party, end.remote, end.state);
            let Some(&(due, ref packet)) = end.incoming.front() else { return };
            if due > self.now {
                return self.after(due - self.now, Event::Arrive(socket));
            }
            if let (Party::Node(from), Party::Node(to), Packet::Bytes(bytes, _)) = (remote, party, packet)
                && (self.net.tripwires.iter())
                    .any(|trips| Overheard::parse(from, to, bytes).is_some_and(|heard| trips(&heard)))
            {
                self.net.cuts.insert((remote, party));
            }
            if self.net.cuts.contains(&(remote, party)) {
                if !std::mem::replace(&mut end.is_stalled, true) && self.plan.has_time_outs {
                    let wait = self.dice.of(end.mishaps()).scale(LEAST_TIME_OUT, MOST_TIME_OUT);
                    self.after(wait, Event::TimeOut(socket));
                }
                return;
            }
            match (end.incoming.pop_front().map(|packet| packet.1), state) {
                (Some(Packet::Open { is_bulk }), State::Dialled) => {
                    end.state = State::Open;
                    if matches!((party, remote), (Party::Node(node), Party::Node(_)) if !self.is_running(node))
                    {
                        self.post_after(REDIAL_WAIT, socket, Packet::Close);
                        self.forget(socket);
                    } else if !matches!(party, Party::Node(node) if self.accept(node, remote, socket, is_bulk))
                    {
                        self.hang_up(socket);
                    }
                }
                (Some(Packet::Bytes(bytes, _)), State::Open) => match party {
                    Party::Node(node) => self.node_receives(node, remote, socket, &bytes),
                    Party::User(user) => self.user_receives(user, remote, socket, bytes),
                },
                (Some(Packet::Close), _) => self.ended(socket),
                _ => {}
            }
        }
    }

    pub(crate) fn time_out(&mut self, socket: Socket) {
        if self.net.ends.get(&socket).is_some_and(|end| end.is_stalled) {
            self.sever(socket, LEAST_TIME_OUT);
        }
    }

    /// One end learns that its connection is over.
    pub(crate) fn ended(&mut self, socket: Socket) {
        let Some(&End { party, remote, state, .. }) = self.net.ends.get(&socket) else { return };
        self.forget(socket);
        match (party, state) {
            (Party::Node(node), State::Open) => self.node_loses(node, remote, socket),
            (Party::User(user), State::Open) => self.user_loses(user, socket),
            _ => {}
        }
    }
}
