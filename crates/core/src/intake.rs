//! Checks the signatures of requests on workers, and hands the requests on in their order of arrival.
//!
//! While half of the workers are free, a request is checked at once, alone. The others start only for a
//! whole batch, so the cost of each request falls as the load rises.

use crate::Tuning;
use crate::host::{Asker, Outbox};
use crate::job::Work;
use keelway_format::wire::{Query, Request, Tag};
use keelway_format::{Hashed, NsId, Prefix, Refusal, Signers, Token, check_writes, verify_each};
use keelway_marks::rule;
use std::collections::VecDeque;
use std::sync::Arc;

/// What a request costs in memory beyond its payload.
pub(crate) const OVERHEAD_BYTES: usize = 512;
const JOB_BYTES: usize = 1 << 20;
/// A larger batch saves little more for each signature, and holds up all that are behind it.
const JOB_REQUESTS: usize = 512;

/// A request whose signatures hold.
#[derive(Clone)]
pub(crate) struct Ask {
    pub asker: Asker,
    pub tag: Tag,
    /// What it counts for in a bounded queue.
    pub bytes: usize,
    pub what: What,
}

#[derive(Clone)]
pub(crate) enum What {
    Write(Arc<Hashed>),
    Query(Arc<Question>),
}

pub(crate) struct Question {
    pub ns: NsId,
    pub token: Option<Token>,
    pub query: Query,
}

impl Ask {
    pub fn ns(&self) -> NsId {
        match &self.what {
            What::Write(write) => write.body.ns,
            What::Query(question) => question.ns,
        }
    }

    pub fn request(&self) -> Request {
        let tag = self.tag;
        match &self.what {
            What::Write(write) => Request::Write { tag, write: write.write.clone() },
            What::Query(asked) => {
                Request::Query { tag, ns: asked.ns, token: asked.token, query: asked.query }
            }
        }
    }
}

pub(crate) struct Unchecked {
    pub asker: Asker,
    /// The committee that a gateway sent it to. None if it comes straight from a client.
    pub committee: Option<Prefix>,
    pub request: Request,
    pub bytes: usize,
}

impl Unchecked {
    pub fn new(asker: Asker, committee: Option<Prefix>, request: Request) -> Self {
        let bytes = match &request {
            Request::Write { write, .. } => match (&write.signers, write.payload()) {
                (Signers::Key(..), Some(payload)) => payload.len(),
                (_, Some(payload)) if !rule("core.signatures_take_room") => payload.len(),
                _ => write.encoded_len(),
            },
            _ => 0,
        };
        Self { asker, committee, request, bytes: bytes + OVERHEAD_BYTES }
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

#[derive(Default)]
pub(crate) struct Intake {
    waiting: VecDeque<Unchecked>,
    bytes: usize,
    /// The jobs from `first_ticket` on: the bytes of each, and its result once it is back.
    jobs: VecDeque<(usize, Option<Vec<Checked>>)>,
    first_ticket: u64,
    running: usize,
}

impl Intake {
    pub fn has_room(&self, tuning: &Tuning) -> bool {
        self.bytes < tuning.intake_bytes
    }

    /// Whether so much waits that every request is delayed noticeably.
    pub fn is_behind(&self, tuning: &Tuning) -> bool {
        self.bytes > tuning.intake_bytes / 16
    }

    pub fn push(&mut self, request: Unchecked) {
        self.bytes += request.bytes;
        self.waiting.push_back(request);
    }

    pub fn dispatch(&mut self, tuning: &Tuning, out: &mut Outbox) {
        let worth_a_worker = |running| {
            if running < tuning.workers.div_ceil(2) { 1 } else { tuning.signatures_per_job.div_ceil(2) }
        };
        while self.waiting.len() >= worth_a_worker(self.running) && self.running < tuning.workers {
            let jobs =
                self.waiting.len().div_ceil(tuning.signatures_per_job).min(tuning.workers - self.running);
            let share = self.waiting.len().div_ceil(jobs).min(JOB_REQUESTS);
            self.running += 1;
            let (mut requests, mut bytes) = (Vec::with_capacity(share.min(self.waiting.len())), 0);
            while requests.len() < share && bytes < JOB_BYTES {
                let Some(request) = self.waiting.pop_front() else { break };
                bytes += request.bytes;
                requests.push(request);
            }
            out.job(Work::CheckRequests { ticket: self.first_ticket + self.jobs.len() as u64, requests });
            self.jobs.push_back((bytes, None));
        }
    }

    pub fn done(&mut self, ticket: u64, requests: Vec<Checked>) {
        self.running -= 1;
        self.jobs[(ticket - self.first_ticket) as usize].1 = Some(requests);
    }

    /// The oldest job's requests, if it is back.
    pub fn pop(&mut self) -> Option<Vec<Checked>> {
        let (bytes, requests) = self.jobs.pop_front_if(|(_, requests)| requests.is_some())?;
        self.bytes -= bytes;
        self.first_ticket += 1;
        requests
    }
}

/// The worker's part.
pub(crate) fn check(requests: Vec<Unchecked>) -> Vec<Checked> {
    let hash = |Unchecked { asker, committee, request, bytes }| {
        let (tag, what) = match request {
            Request::Write { tag, write } => (tag, What::Write(Arc::new(Hashed::new(write)))),
            Request::Query { tag, ns, token, query } => {
                (tag, What::Query(Arc::new(Question { ns, token, query })))
            }
            Request::Cancel { tag } => return Some(Checked::Cancel(asker, tag)),
            Request::Founding | Request::Ping | Request::Ticket(_) => return None,
        };
        Some(Checked::Ask { ask: Ask { asker, tag, bytes, what }, committee, validity: Ok(()) })
    };
    let mut checked: Vec<Checked> = requests.into_iter().filter_map(hash).collect();

    let (mut writes, mut tokens) = (Vec::new(), Vec::new());
    for request in &mut checked {
        let Checked::Ask { ask, validity, .. } = request else { continue };
        match &ask.what {
            What::Write(write) if write.is_stripped() => *validity = Err(Refusal::Malformed),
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
    checked
}
