//! Checks the signatures of requests on workers, and turns away those that are forged or find no room.
//!
//! The edge has one intake for its clients, and the member has another for what gateways send it.

mod lines;
mod quarantine;
mod queue;

use crate::outbox::Outbox;
use crate::{Counters, Tuning};
use keelway_format::wire::{Reply, Request, Tag};
use keelway_format::{Decline, Hashed, Plain, Prefix, PublicKey, Refusal, Write, check_writes, verify_each};
use keelway_peer::{Ask, Asker, Question, Session, Tail, What, request_bytes};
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
        if is_client { Self::Client(asker.session) } else { Self::Gateway(asker.gateway, asker.via) }
    }
}

pub(crate) struct Unchecked {
    pub asker: Asker,
    /// The committee that a gateway sent it to. None if it comes straight from a client.
    pub committee: Option<Prefix>,
    pub request: Request,
    pub bytes: usize,
    pub came_at: Duration,
    /// Whether only its form is checked here.
    pub is_spared: bool,
    /// More writes that came with it, and that `bytes` counts too.
    pub tail: Option<Box<Tail>>,
}

impl Unchecked {
    pub fn new(asker: Asker, committee: Option<Prefix>, request: Request, came_at: Duration) -> Self {
        Self {
            asker,
            committee,
            bytes: request_bytes(&request),
            request,
            came_at,
            is_spared: false,
            tail: None,
        }
    }

    /// How many requests it holds.
    pub fn count(&self) -> usize {
        1 + self.tail.as_ref().map_or(0, |tail| tail.calls().len())
    }

    fn into_singles(mut self, mut take: impl FnMut(Self)) {
        let Some(tail) = self.tail.take() else { return take(self) };
        let Self { asker, committee, came_at, .. } = self;
        take(Self { bytes: self.bytes - tail.bytes(), ..self });
        for (session, request) in tail.into_requests() {
            take(Self::new(Asker { session, ..asker }, committee, request, came_at));
        }
    }
}

pub(crate) enum Checked {
    Ask {
        ask: Ask,
        committee: Option<Prefix>,
        validity: Result<(), Refusal>,
    },
    /// Valid plain writes to one namespace, which one gateway sent to this committee together.
    Run(Prefix, Vec<Ask>),
    /// It has no signature, and passes through here so as not to overtake its request.
    Cancel(Asker, Tag),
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

    /// Takes in a gateway's request and its tail. They stay one item, unless room is short or a suspect is among them.
    pub fn take_in_run(&mut self, first: Unchecked, tail: Tail, cx: &mut Context) {
        if tail.calls().is_empty() {
            self.take_in(first, cx);
            return;
        }
        let (asker, me) = (first.asker, cx.out.me);
        let mut sessions = tail.calls().iter().map(|(session, _)| *session).chain([asker.session]);
        let has_suspect =
            sessions.any(|session| self.quarantine.holds(Asker { session, ..asker }, me, cx.now));
        let run = Unchecked { bytes: first.bytes + tail.bytes(), tail: Some(Box::new(tail)), ..first };
        if self.queue.has_room(cx.tuning) && !has_suspect {
            self.queue.push(Sender::of(asker, me), run, cx.tuning);
        } else {
            run.into_singles(|one| _ = self.take_in(one, cx));
        }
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
            let Checked::Ask { ask, committee, validity: Err(why) } = checked else { return true };
            cx.counters.invalid_requests += 1;
            if *why == Refusal::BadSignature {
                self.quarantine.accuse(ask.asker, cx.out.me, cx.now);
            }
            decline(ask.asker, *committee, ask.tag, Decline::Invalid(*why), cx.out);
            false
        });
        Some(all)
    }

    /// `spares` picks the writes whose signatures are left to their leaders.
    pub fn dispatch(
        &mut self,
        tuning: &Tuning,
        out: &mut Outbox,
        mut spares: impl FnMut(Session, &Write) -> bool,
    ) {
        self.queue.dispatch(self.side, tuning, out, |one| {
            one.is_spared =
                matches!(&one.request, Request::Write { write, .. } if spares(one.asker.session, write));
        });
        self.quarantine.dispatch(self.side, out);
    }
}

/// Turns away a request that no gateway or leader here has taken on.
fn decline(asker: Asker, committee: Option<Prefix>, tag: Tag, why: Decline, out: &mut Outbox) {
    match committee {
        Some(committee) => out.decline(committee, asker, tag, why),
        None => out.reply(asker.session, Reply::Declined { tag, why }),
    }
}

/// The worker's part.
pub(crate) fn check(requests: Vec<Unchecked>) -> Vec<Checked> {
    let counts = Vec::from_iter(requests.iter().map(Unchecked::count));
    let mut singles = Vec::with_capacity(counts.iter().sum());
    requests.into_iter().for_each(|run| run.into_singles(|one| singles.push(one)));
    let mut writes = Vec::with_capacity(singles.len());
    writes.extend(singles.iter().filter_map(|one| match &one.request {
        Request::Write { write, .. } => Some(write.clone()),
        _ => None,
    }));
    let mut hashed = Hashed::all(writes);
    let hash = |Unchecked { asker, committee, request, bytes, came_at, is_spared, .. }| {
        let (tag, what) = match request {
            Request::Write { tag, .. } => {
                (tag, What::Write(Arc::new(hashed.next().expect("each write is hashed"))))
            }
            Request::Query { tag, ns, token, query } => {
                (tag, What::Query(Arc::new(Question { ns, token, query })))
            }
            Request::Cancel { tag } => return Some(Checked::Cancel(asker, tag)),
            Request::Latest { .. } => return None,
            Request::Founding | Request::Ping | Request::Ticket(_) | Request::Recover { .. } => return None,
        };
        Some(Checked::Ask {
            ask: Ask { asker, tag, bytes, came_at, is_checked: !is_spared, what },
            committee,
            validity: Ok(()),
        })
    };
    let mut checked: Vec<Checked> = singles.into_iter().filter_map(hash).collect();

    let (mut writes, mut tokens) = (Vec::new(), Vec::new());
    for request in &mut checked {
        let Checked::Ask { ask, validity, .. } = request else { continue };
        match &ask.what {
            What::Write(write) if write.is_stripped() => *validity = Err(Refusal::Malformed),
            What::Write(write) if !ask.is_checked => *validity = write.check_form(),
            What::Write(write) => writes.push((&**write, validity)),
            What::Query(asked) => tokens.extend(asked.token.map(|token| (token.claim(asked.ns), validity))),
        }
    }
    let results = check_writes(writes.iter().map(|(write, _)| *write));
    writes.into_iter().zip(results).for_each(|((_, validity), result)| *validity = result);
    let (claims, validities): (Vec<_>, Vec<_>) = tokens.into_iter().unzip();
    for (validity, _) in validities.into_iter().zip(verify_each(&claims)).filter(|(_, holds)| !holds) {
        *validity = Err(Refusal::BadSignature);
    }
    join_runs(checked, &counts)
}

/// Joins the requests that came as one, of which there were so many each time, if nothing is amiss with any.
fn join_runs(singles: Vec<Checked>, counts: &[usize]) -> Vec<Checked> {
    if counts.iter().all(|count| *count == 1) {
        return singles;
    }
    let is_plain = |ask: &Ask| matches!(&ask.what, What::Write(write) if Plain::of(write).is_some());
    let target = |one: &Checked| match one {
        Checked::Ask { ask, committee: Some(committee), validity: Ok(()) } if is_plain(ask) => {
            Some((*committee, ask.ns()))
        }
        _ => None,
    };
    let ask = |one| if let Checked::Ask { ask, .. } = one { ask } else { unreachable!("it has a target") };
    let (mut joined, mut rest) = (Vec::with_capacity(counts.len()), singles.into_iter());
    for &count in counts {
        let (first, others) = (target(&rest.as_slice()[0]), &rest.as_slice()[1..count]);
        match first.filter(|_| count > 1 && others.iter().all(|other| target(other) == first)) {
            Some((committee, _)) => {
                joined.push(Checked::Run(committee, rest.by_ref().take(count).map(ask).collect()))
            }
            None => joined.extend(rest.by_ref().take(count)),
        }
    }
    joined
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Action, Body, NsId, SecretKey, Time, WriteId, decode, encode};

    /// Three writes with their nonces as tags, of which `spoil` changes the second.
    fn run(first: u64, spoil: impl Fn(&mut Write, &SecretKey)) -> Unchecked {
        let (ns, key) = (NsId([1; 32]), SecretKey::from_seed([1; 32]));
        let write =
            |nonce| Body::new(ns, WriteId::Auto { deadline: Time(1), nonce }, Action::data("bid")).sign(&key);
        let [head, mut second, third] = [first, first + 1, first + 2].map(write);
        spoil(&mut second, &key);
        let calls = vec![(Session(0), first + 1), (Session(1), first + 2)];
        let tail: Tail = decode(&encode(&(calls, encode(&(second, third))))).unwrap();
        let (asker, request) =
            (Asker::direct(key.public(), Session(0)), Request::Write { tag: first, write: head });
        let head = Unchecked::new(asker, Some(Prefix::default()), request, Duration::ZERO);
        Unchecked { bytes: head.bytes + tail.bytes(), tail: Some(Box::new(tail)), ..head }
    }

    #[test]
    fn a_run_falls_apart_if_it_holds_a_forgery_or_a_write_to_another_namespace() {
        let forged = run(10, |write, _| write.body.action = Action::data("another"));
        let astray =
            run(20, |write, key| *write = Body { ns: NsId([2; 32]), ..write.body.clone() }.sign(key));
        let tags = |checked| match checked {
            Checked::Run(_, asks) => format!("{:?}", Vec::from_iter(asks.iter().map(|ask| ask.tag))),
            Checked::Ask { ask, validity, .. } => {
                format!("{}{}", ask.tag, if validity.is_ok() { "" } else { "!" })
            }
            Checked::Cancel(..) => unreachable!("none was sent"),
        };
        let checked = check(vec![run(0, |_, _| {}), forged, astray, run(30, |_, _| {})]);
        assert_eq!(
            Vec::from_iter(checked.into_iter().map(tags)).join(" "),
            "[0, 1, 2] 10 11! 12 20 21 22 [30, 31, 32]"
        );
    }
}
