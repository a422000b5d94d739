//! Checks the signatures of requests on workers, and turns away those that are forged or find no room.
//!
//! The edge has one intake for its clients, and the member has another for what gateways send it.

mod lines;
mod quarantine;
mod queue;

use crate::{Counters, Tuning};
use keelway_format::wire::{Query, Reply, Request, Tag};
use keelway_format::{Decline, Hashed, Prefix, PublicKey, Refusal, Write, check_writes, verify_each};
use keelway_member::outbox::Outbox;
use keelway_peer::{Ask, Asker, Forwarded, Question, Session, What, request_bytes};
use quarantine::Quarantine;
use queue::Queue;
use std::sync::Arc;
use std::time::Duration;

const BUSY_RETRY_MS: u32 = 100;
/// For those who are being slowed down.
pub(crate) const SUSPECT_RETRY_MS: u32 = 500;

/// Whose intake a job is of.
#[derive(Clone, Copy)]
pub(crate) enum Side {
    Edge,
    Member,
}

pub(crate) struct Context<'a> {
    pub now: Duration,
    pub tuning: &'a Tuning,
    pub out: &'a mut Outbox,
    pub counters: &'a mut Counters,
}

/// A client of this node, or another node.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Sender {
    Client(Session),
    /// With the follower that forwarded the request unchecked. So a forger harms neither that follower's other gateways,
    /// nor can a follower harm a gateway that does not use it.
    Gateway(PublicKey, Option<PublicKey>),
}

impl Sender {
    pub fn of(asker: Asker, me: PublicKey) -> Self {
        let is_client = asker.gateway == me && asker.via.is_none();
        if is_client {
            Self::Client(asker.session.connection())
        } else {
            Self::Gateway(asker.gateway, asker.via)
        }
    }
}

pub(crate) struct Unchecked {
    pub asker: Asker,
    /// The committee that a gateway sent it to. None if it comes straight from a client.
    pub committee: Option<Prefix>,
    pub request: Request,
    /// The data writes that came behind it in one bundle for one namespace. They stay where they were decoded, so the
    /// core moves none of them.
    more: std::vec::IntoIter<Forwarded>,
    pub bytes: usize,
    pub came_at: Duration,
    /// Whether only its form is checked here.
    pub is_spared: bool,
}

impl Unchecked {
    pub fn new(asker: Asker, committee: Option<Prefix>, request: Request, came_at: Duration) -> Self {
        let (bytes, more) = (request_bytes(&request), Default::default());
        Self { asker, committee, bytes, request, more, came_at, is_spared: false }
    }

    pub fn count(&self) -> usize {
        1 + self.more.len()
    }
}

pub(crate) enum Checked {
    Ask {
        ask: Ask,
        committee: Option<Prefix>,
        validity: Result<(), Refusal>,
    },
    /// It has no signature, and passes through here so as not to overtake its request.
    Cancel(Asker, Tag),
}

pub(crate) struct Work {
    side: Side,
    /// The job's place in the queue. The quarantine's jobs have none.
    ticket: Option<u64>,
    requests: Vec<Unchecked>,
}

pub(crate) struct Outcome {
    pub side: Side,
    ticket: Option<u64>,
    requests: Vec<Checked>,
}

impl Work {
    pub fn signatures(&self) -> usize {
        // Suspects are never worth a turn of the node's own thread.
        if self.ticket.is_none() {
            return usize::MAX;
        }
        let signatures = self.requests.iter().filter(|one| !one.is_spared).map(Unchecked::count).sum();
        keelway_member::job::cost(signatures, self.requests.iter().map(|request| request.bytes).sum())
    }

    pub fn run(self) -> Outcome {
        Outcome { side: self.side, ticket: self.ticket, requests: check(self.requests) }
    }
}

pub(crate) struct Intake {
    side: Side,
    pub queue: Queue,
    pub quarantine: Quarantine,
}

impl Intake {
    pub fn new(side: Side) -> Self {
        Self { side, queue: Queue::default(), quarantine: Quarantine::default() }
    }

    /// Has a request checked, or answers that the node is busy. A cancellation needs no room, so one that finds none
    /// comes back as its tag, to take effect at once.
    pub fn take_in(&mut self, unchecked: Unchecked, cx: &mut Context) -> Option<Tag> {
        let (asker, me) = (unchecked.asker, cx.out.me);
        let sender = Sender::of(asker, me);
        let is_suspect = self.quarantine.holds(asker, me, cx.now);
        if is_suspect && self.quarantine.has_room(asker, me, cx.now) {
            cx.counters.quarantined_requests += 1;
            self.quarantine.push(unchecked);
        } else if !is_suspect && self.queue.has_room_for(sender, &unchecked.request, cx.tuning) {
            self.queue.push(sender, unchecked, cx.tuning);
        } else if let Request::Write { tag, .. } | Request::Query { tag, .. } = unchecked.request {
            cx.counters.busy_answers += 1;
            let retry_ms = if is_suspect { SUSPECT_RETRY_MS } else { BUSY_RETRY_MS };
            decline(asker, unchecked.committee, tag, Decline::Busy { retry_ms }, cx.out);
        } else if let Request::Cancel { tag } = unchecked.request {
            return Some(tag);
        }
        None
    }

    /// Takes in a gateway's bundle as one request, unless its requests might fare differently. Returns those that it
    /// leaves to [`Intake::take_in`].
    pub fn take_whole(
        &mut self,
        (via, gateway): (Option<PublicKey>, PublicKey),
        committee: Prefix,
        requests: Vec<Forwarded>,
        cx: &mut Context,
    ) -> Vec<Forwarded> {
        let [Forwarded { session, request: Request::Write { write: first, .. } }, _, ..] = &requests[..]
        else {
            return requests;
        };
        let (asker, ns) = (Asker { via, gateway, session: *session }, first.body.ns);
        let sender = Sender::of(asker, cx.out.me);
        let bytes = |one: &Forwarded| {
            let is_alike = matches!(&one.request, Request::Write { write, .. } if write.body.ns == ns && !write.body.action.is_policy());
            is_alike.then(|| request_bytes(&one.request))
        };
        let bytes = requests.iter().map(bytes).sum::<Option<usize>>().filter(|bytes| {
            matches!(sender, Sender::Gateway(..))
                && self.queue.takes_whole(requests.len(), *bytes, cx.tuning)
                && !self.quarantine.may_hold(sender)
        });
        let Some(bytes) = bytes else { return requests };
        keelway_marks::mark("core.bundle_taken_whole");
        let mut more = requests.into_iter();
        let first = more.next().expect("it has several").request;
        let whole = Unchecked { more, bytes, ..Unchecked::new(asker, Some(committee), first, cx.now) };
        self.queue.push(sender, whole, cx.tuning);
        Vec::new()
    }

    /// Whether the sender may have a ticket's signature checked, which is done at once.
    pub fn has_room_for_ticket(&mut self, asker: Asker, me: PublicKey, now: Duration) -> bool {
        !self.quarantine.holds(asker, me, now) || self.quarantine.has_room(asker, me, now)
    }

    /// The requests of the next job that is back. Those that failed their check have been answered, and are left out.
    pub fn pop(&mut self, cx: &mut Context) -> Option<Vec<Checked>> {
        let suspects = &mut self.quarantine.checked;
        let mut all =
            self.queue.pop().or_else(|| (!suspects.is_empty()).then(|| std::mem::take(suspects)))?;
        all.retain(|checked| {
            let Checked::Ask { ask, committee, validity } = checked else { return true };
            // Another thread has made it. In this short loop, the waits for memory overlap.
            if let What::Write(write) = &ask.what {
                write.warm();
            }
            let Err(why) = validity else { return true };
            cx.counters.invalid_requests += 1;
            if *why == Refusal::BadSignature {
                self.quarantine.accuse(ask.asker, cx.out.me, cx.now);
            }
            decline(ask.asker, *committee, ask.tag, Decline::Invalid(*why), cx.out);
            false
        });
        Some(all)
    }

    /// The checks to start now. `spares` picks the writes whose signatures are left to their leaders.
    pub fn dispatch(
        &mut self,
        tuning: &Tuning,
        mut spares: impl FnMut(Session, &Write) -> bool,
    ) -> Vec<Work> {
        let mut jobs = self.queue.dispatch(self.side, tuning, |one| {
            one.is_spared =
                matches!(&one.request, Request::Write { write, .. } if spares(one.asker.session, write));
        });
        jobs.extend(self.quarantine.dispatch(self.side));
        jobs
    }

    pub fn done(&mut self, Outcome { ticket, requests, .. }: Outcome) {
        match ticket {
            Some(ticket) => self.queue.done(ticket, requests),
            None => self.quarantine.done(requests),
        }
    }
}

/// Turns away a request that no gateway or leader here has taken on.
fn decline(asker: Asker, committee: Option<Prefix>, tag: Tag, why: Decline, out: &mut Outbox) {
    match committee {
        Some(committee) => out.decline(committee, asker, tag, why),
        None => out.reply(asker.session, Reply::Declined { tag, why }),
    }
}

/// A gateway reads a revoked follower's arrears in its own name, with the follow's token.
fn is_in_scope(asked: &Question, asker: Asker) -> bool {
    let may_be_arrears = asker.session.is_own() && matches!(asked.query, Query::Read { .. });
    asked
        .token
        .is_none_or(|token| token.covers(asked.query) || (may_be_arrears && token.covers(Query::Follow)))
}

/// A request while the job's writes are hashed together.
enum Plan {
    Write,
    Query(Arc<Question>),
    Cancel,
}

/// The worker's part.
fn check(requests: Vec<Unchecked>) -> Vec<Checked> {
    let count = requests.iter().map(Unchecked::count).sum();
    let (mut plans, mut unhashed) = (Vec::with_capacity(count), Vec::with_capacity(count));
    for Unchecked { asker, committee, request, more, came_at, is_spared, .. } in requests {
        for Forwarded { session, request } in
            [Forwarded { session: asker.session, request }].into_iter().chain(more)
        {
            let bytes = request_bytes(&request);
            let (tag, plan) = match request {
                Request::Write { tag, write } => {
                    unhashed.push(write);
                    (tag, Plan::Write)
                }
                Request::Query { tag, ns, token, query } => {
                    let token = token.map(|token| token.sent_with(query));
                    (tag, Plan::Query(Arc::new(Question { ns, token, query })))
                }
                Request::Cancel { tag } => (tag, Plan::Cancel),
                Request::Founding
                | Request::Ping
                | Request::Ticket(_)
                | Request::Recover { .. }
                | Request::Newest { .. } => continue,
            };
            plans.push((Asker { session, ..asker }, tag, plan, committee, bytes, came_at, is_spared));
        }
    }
    let mut hashed = Hashed::all(unhashed);
    let complete = |(asker, tag, plan, committee, bytes, came_at, is_spared): (_, _, _, _, _, _, bool)| {
        let what = match plan {
            Plan::Write => What::Write(Arc::new(hashed.next().expect("each write has been hashed"))),
            Plan::Query(question) => What::Query(question),
            Plan::Cancel => return Checked::Cancel(asker, tag),
        };
        let ask = Ask { asker, tag, bytes, came_at, is_checked: !is_spared, what };
        Checked::Ask { ask, committee, validity: Ok(()) }
    };
    let mut checked: Vec<Checked> = plans.into_iter().map(complete).collect();

    let (mut writes, mut tokens) = (Vec::new(), Vec::new());
    for request in &mut checked {
        let Checked::Ask { ask, validity, .. } = request else { continue };
        match &ask.what {
            What::Write(write) if !write.is_sendable() => *validity = Err(Refusal::Malformed),
            What::Write(write) if !ask.is_checked => *validity = write.check_form(),
            What::Write(write) => writes.push((&**write, validity)),
            What::Query(asked) if !is_in_scope(asked, ask.asker) => *validity = Err(Refusal::Malformed),
            What::Query(asked) => tokens.extend(asked.token.map(|token| (token.claim(asked.ns), validity))),
        }
    }
    let results = check_writes(writes.iter().map(|(write, _)| *write));
    writes.into_iter().zip(results).for_each(|((_, validity), result)| *validity = result);
    let (claims, validities): (Vec<_>, Vec<_>) = tokens.into_iter().unzip();
    for (validity, _) in validities.into_iter().zip(verify_each(&claims)).filter(|(_, holds)| !holds) {
        *validity = Err(Refusal::BadSignature);
    }
    checked
}
