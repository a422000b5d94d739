//! Takes a client that writes to a busy committee from its **home**, the node that it chose, to a **hub** that its home
//! names, and back.
//!
//! The hub is dialled beside the connection in use, and nothing moves until it has welcomed the client. What is under
//! way then [ends where it is](Leftovers), so nothing waits or is sent twice. The connection home stays open, so a hub
//! that fails costs no dial. A hint moves the client only to a node that it could have [failed over](Link::way_to) to.

use crate::api::{Conn, Output};
use crate::calls::NEVER;
use crate::leftovers::Leftovers;
use crate::link::{Fault, Link, Station};
use crate::reads::Reads;
use crate::writes::Writes;
use keelway_format::limits;
use keelway_format::wire::{self, Hub, Reply, Request, Steer};
use keelway_marks::mark;
use std::collections::VecDeque;
use std::time::Duration;

/// A move costs about as much as it saves on this many writes, so a client that has sent fewer does not offer one.
const WRITES_BEFORE_ROAMING: u32 = 3;
/// Dials are spread over the second half of this time.
const DIAL_WITHIN: Duration = Duration::from_millis(200);
/// A hub is given up if the client is not there after this long, and a hub that has asked it to leave is left.
const MOVE_WITHIN: Duration = Duration::from_secs(4);
/// About how long a client stays at home once it has no hub left to try.
const REST: Duration = Duration::from_secs(30);

/// What the connection that is not in use leads to.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// A hub that has yet to greet the client, to answer it, or to be moved to.
    Dialled,
    Asked,
    Welcoming,
    /// `is_pinged` while a ping has no answer.
    Home {
        is_pinged: bool,
    },
    /// A hub that has been left, and may still owe answers.
    Former,
}

struct Other {
    station: Station,
    role: Role,
    /// When it is given up, or its next ping is due.
    due: Duration,
}

#[derive(Default)]
pub(crate) struct Visits {
    stays: bool,
    /// Whether its home has an offer to roam that it has not answered.
    has_offered: bool,
    /// The hubs that are yet to be tried, each under the URL to dial.
    hubs: VecDeque<Hub>,
    /// When the next of them may be, or else the next offer may go.
    rests_until: Duration,
    /// When it next takes a hub's advice to go elsewhere. Where all hubs pause, that bounds its moves.
    heeds_hub_at: Duration,
    other: Option<Other>,
    is_away: bool,
    /// Some if the client is to go home, with when it stops waiting for a good moment.
    leaves_by: Option<Duration>,
    pub leftovers: Leftovers,
}

impl Visits {
    /// The client takes no more hints, and goes home if it is away.
    pub fn stay(&mut self, link: &mut Link) {
        self.stays = true;
        self.hubs.clear();
        if self.is_away {
            self.leaves_by.get_or_insert(link.after(MOVE_WITHIN));
        } else if self.other.as_ref().is_some_and(|other| other.role != Role::Former) {
            self.other.take().into_iter().for_each(|hub| link.out.push(Output::Close(hub.station.conn)));
        }
    }

    pub fn is_other(&self, conn: Conn) -> bool {
        self.other.as_ref().is_some_and(|other| other.station.conn == conn)
    }

    /// Takes a word from the node in use.
    pub fn steered(&mut self, link: &mut Link, steer: Steer) {
        let usable = |hubs: Vec<Hub>| {
            let usable = |hub: Hub| Some(Hub { url: link.way_to(&hub)?, ..hub });
            VecDeque::from_iter(hubs.into_iter().take(limits::HUBS).filter_map(usable))
        };
        match steer {
            Steer::To(hubs) if std::mem::take(&mut self.has_offered) && !self.stays => {
                self.hubs = usable(hubs);
                self.rest(link);
            }
            // A hub that keeps pausing is still better than home, so it is left only for another.
            Steer::To(hubs) if self.is_away && !self.stays && self.heeds_hub_at <= link.now.elapsed => {
                let mut hubs = usable(hubs);
                if !hubs.is_empty() {
                    hubs.extend(self.hubs.drain(..).take(limits::HUBS));
                    (self.hubs, self.heeds_hub_at) = (hubs, link.jittered(REST));
                    self.leaves_by.get_or_insert(link.after(MOVE_WITHIN));
                }
            }
            Steer::Full | Steer::Over if self.is_away => {
                self.hubs.retain(|_| steer == Steer::Full);
                self.leaves_by.get_or_insert(link.after(MOVE_WITHIN));
            }
            _ => {}
        }
    }

    /// Takes a reply on the other connection, and returns it if it may answer what was left there.
    pub fn hear(&mut self, link: &mut Link, reply: Reply) -> Result<Option<Reply>, Fault> {
        let Some(Other { station, role, .. }) = &mut self.other else { return Ok(None) };
        *role = match (*role, reply) {
            (Role::Home { .. }, Reply::Hello { .. }) => Role::Home { is_pinged: false },
            (Role::Home { .. } | Role::Former, reply) => return Ok(Some(reply)),
            (Role::Dialled, Reply::Hello { version, network, node, .. })
                if (version, network, node) == (wire::VERSION, link.trust.network(), station.node) =>
            {
                link.out
                    .extend([Request::STEWARDS, Request::VISITS].map(|one| Output::Send(station.conn, one)));
                Role::Asked
            }
            (Role::Asked, Reply::Steer(Steer::Welcome)) => Role::Welcoming,
            (Role::Asked | Role::Welcoming, Reply::Stewards(_)) => *role,
            _ => return Err(Fault::Moved),
        };
        Ok(None)
    }

    /// Gives up the other connection.
    pub fn close_other(&mut self, link: &mut Link, writes: &mut Writes) {
        let Some(other) = self.other.take() else { return };
        self.leftovers.end(link, writes);
        link.out.push(Output::Close(other.station.conn));
        if matches!(other.role, Role::Dialled | Role::Asked | Role::Welcoming) {
            mark("protocol.hub-passed-over");
            self.rest(link);
        }
    }

    /// The connection in use is being dropped. Returns the one to go on with, if that is open.
    pub fn way_home(&mut self, link: &mut Link, writes: &mut Writes, why: &Fault) -> Option<Station> {
        self.leftovers.end(link, writes);
        let is_home = |other: &mut Other| matches!(other.role, Role::Home { .. }) && *why != Fault::Moved;
        let home = self.other.take_if(is_home).map(|home| home.station);
        self.close_other(link, writes);
        let was_away = std::mem::take(&mut self.is_away);
        // The hubs were near a home that is no more.
        self.hubs.retain(|_| home.is_some());
        (self.has_offered, self.leaves_by) = (false, None);
        if was_away {
            self.rest(link);
        }
        home.inspect(|_| mark("protocol.fell-back-home"))
    }

    fn rest(&mut self, link: &mut Link) {
        self.rests_until = link.jittered(if self.hubs.is_empty() { REST } else { DIAL_WITHIN });
    }

    /// Does what is due, before new requests are sent. It fails if the hub in use must be dropped.
    pub fn poll(&mut self, link: &mut Link, writes: &mut Writes, reads: &mut Reads) -> Result<(), Fault> {
        let now = link.now.elapsed;
        self.leftovers.poll(link, writes, reads);
        if self.leftovers.is_over() && self.other.as_ref().is_some_and(|other| other.role == Role::Former) {
            self.close_other(link, writes);
        }
        let role = self.other.as_ref().map(|other| other.role);
        let is_called = role == Some(Role::Welcoming)
            || (matches!(role, Some(Role::Home { .. })) && self.leaves_by.is_some());
        if is_called && self.leftovers.is_over() && Leftovers::would_be_few(link, writes, reads) {
            self.change_places(link, writes, reads);
        } else if self.leaves_by.is_some_and(|at| at <= now || role.is_none()) {
            return Err(Fault::Closed("it has sent its visitors home".into()));
        }
        match &mut self.other {
            Some(Other { due, .. }) if now < *due => {}
            Some(Other { station, role: Role::Home { is_pinged: is_pinged @ false }, due }) => {
                link.out.push(Output::Send(station.conn, Request::Ping));
                (*is_pinged, *due) = (true, link.after(link.tuning.idle_ping_after));
            }
            Some(_) => self.close_other(link, writes),
            None if self.is_away || self.stays || now < self.rests_until => {}
            None => self.set_out(link),
        }
        Ok(())
    }

    fn set_out(&mut self, link: &mut Link) {
        if let Some(Hub { node, url, .. }) = self.hubs.pop_front() {
            let station = Station { conn: link.dial(&url), url, node };
            self.other = Some(Other { station, role: Role::Dialled, due: link.after(MOVE_WITHIN) });
        } else if !self.has_offered && link.writes_sent >= WRITES_BEFORE_ROAMING && link.has_choice() {
            link.send(Request::ROAMS);
            self.has_offered = true;
        }
    }

    fn change_places(&mut self, link: &mut Link, writes: &mut Writes, reads: &mut Reads) {
        let Some(next) = self.other.take() else { return };
        let Some(station) = link.move_to(next.station) else { return };
        self.leftovers = Leftovers::at(station.conn, link, writes, reads);
        (self.is_away, self.leaves_by) = (!self.is_away, None);
        self.other = Some(if self.is_away {
            mark("protocol.steered");
            Other {
                station,
                role: Role::Home { is_pinged: false },
                due: link.after(link.tuning.idle_ping_after),
            }
        } else {
            mark("protocol.went-home");
            self.rest(link);
            Other { station, role: Role::Former, due: self.leftovers.deadline() }
        });
    }

    pub fn deadline(&self) -> Duration {
        let next = if self.hubs.is_empty() || self.is_away { NEVER } else { self.rests_until };
        let other = self.other.as_ref().map_or(next, |other| other.due);
        other.min(self.leaves_by.unwrap_or(NEVER)).min(self.leftovers.deadline())
    }
}
