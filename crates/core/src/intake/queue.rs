//! Checks the signatures of requests on workers, and hands the requests on in the order of their jobs.
//!
//! While fewer than two jobs run, a request is checked at once, alone. Each further job waits for more
//! requests than the last, so the cost of each request falls as the load rises.
//! Up to a job's worth wait in order of arrival. Any more wait in [`Lines`], and take turns.

use super::Work;
use super::lines::{Lines, Place};
use super::{Checked, Sender, Side, Unchecked};
use crate::Tuning;
use keelway_format::wire::Request;
use keelway_marks::mark;
use std::collections::VecDeque;

const JOB_BYTES: usize = 1 << 20;
/// Small changes of policy have this much room of their own, whatever else is full.
const CHANGE_BYTES: usize = 2 << 20;
/// A line is short if it holds less than the whole room over this.
const SHORT_LINE_DIVISOR: usize = 512;

/// The requests for the next job, ahead of all that is in the lines.
#[derive(Default)]
struct Next {
    requests: VecDeque<Unchecked>,
    count: usize,
    bytes: usize,
}

impl Next {
    fn push(&mut self, request: Unchecked) {
        (self.count, self.bytes) = (self.count + request.count(), self.bytes + request.bytes);
        self.requests.push_back(request);
    }

    fn is_full(&self, tuning: &Tuning) -> bool {
        self.count >= tuning.requests_per_job || self.bytes >= JOB_BYTES
    }

    /// Takes about `share` requests, and returns them with their bytes.
    fn take(&mut self, share: usize) -> (Vec<Unchecked>, usize) {
        let (mut requests, mut count, mut bytes) = (Vec::with_capacity(share.min(self.requests.len())), 0, 0);
        while let Some(request) = self.requests.pop_front_if(|_| count < share && bytes < JOB_BYTES) {
            (count, bytes) = (count + request.count(), bytes + request.bytes);
            requests.push(request);
        }
        (self.count, self.bytes) = (self.count - count, self.bytes - bytes);
        (requests, bytes)
    }
}

#[derive(Default)]
pub(crate) struct Queue {
    next: Next,
    lines: Lines,
    /// Of all that waits, is being checked, or has not been handed on.
    bytes: usize,
    /// The jobs from `first_ticket` on: the bytes of each, and its result once it is back.
    jobs: VecDeque<(usize, Option<Vec<Checked>>)>,
    first_ticket: u64,
    running: usize,
    /// The share of the requests that the last dispatch left beyond the next job. By Little's law, that is also the share
    /// of a request's time here that is owed to full workers, and not to slow or late ones.
    pub queued_share: f64,
}

impl Queue {
    /// Whether there is room for anybody. The last quarter is for those with little waiting.
    pub fn has_room(&self, tuning: &Tuning) -> bool {
        self.bytes < tuning.intake_bytes - tuning.intake_bytes / 4
    }

    pub fn has_room_for(&self, sender: Sender, request: &Request, tuning: &Tuning) -> bool {
        self.has_room(tuning) || {
            let place = Place::of(sender, request);
            let room = tuning.intake_bytes + if place.is_for_changes() { CHANGE_BYTES } else { 0 };
            self.bytes < room && self.lines.is_light(place, tuning.intake_bytes / SHORT_LINE_DIVISOR)
        }
    }

    /// Whether so many requests may count as one, which no two workers share and no other's turn divides.
    pub fn takes_whole(&self, count: usize, bytes: usize, tuning: &Tuning) -> bool {
        let most = if self.running < 2 { tuning.signatures_per_job } else { tuning.requests_per_job / 4 };
        count <= most && bytes <= JOB_BYTES / 3 && self.has_room(tuning)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_idle(&self) -> bool {
        self.bytes == 0
    }

    /// Whether so much waits that every request is delayed noticeably.
    pub fn is_behind(&self, tuning: &Tuning) -> bool {
        self.bytes > tuning.intake_bytes / 16
    }

    pub fn push(&mut self, sender: Sender, request: Unchecked, tuning: &Tuning) {
        self.bytes += request.bytes;
        if self.lines.len() == 0 && !self.next.is_full(tuning) {
            self.next.push(request);
        } else {
            mark("core.request_waits_its_turn");
            self.lines.push(Place::of(sender, &request.request), request);
        }
    }

    fn waiting(&self) -> usize {
        self.next.count + self.lines.len()
    }

    pub fn dispatch(
        &mut self,
        side: Side,
        tuning: &Tuning,
        prepare: impl FnMut(&mut Unchecked),
    ) -> Vec<Work> {
        let started = self.start_jobs(side, tuning, prepare);
        let in_jobs: usize = self.jobs.iter().map(|(bytes, _)| bytes).sum();
        let beyond_next =
            self.waiting().saturating_sub(tuning.requests_per_job) as f64 / self.waiting().max(1) as f64;
        self.queued_share = beyond_next * (self.bytes - in_jobs) as f64 / self.bytes.max(1) as f64;
        started
    }

    fn start_jobs(
        &mut self,
        side: Side,
        tuning: &Tuning,
        mut prepare: impl FnMut(&mut Unchecked),
    ) -> Vec<Work> {
        let mut started = Vec::new();
        let (waiting, least) =
            (self.waiting(), self.running.saturating_sub(1) * tuning.signatures_per_job.div_ceil(2));
        let jobs = tuning.jobs_for(waiting).min(tuning.workers - self.running);
        if jobs == 0 || (waiting < least && self.next.bytes < JOB_BYTES / 4) {
            return started;
        }
        let share = waiting.div_ceil(jobs).min(tuning.requests_per_job);
        while self.running < tuning.workers && self.waiting() > 0 {
            let share = share.min(self.waiting());
            while self.next.count < share && !self.next.is_full(tuning) {
                self.lines.serve(|request| self.next.push(request));
            }
            let (mut requests, bytes) = self.next.take(share);
            self.running += 1;
            requests.iter_mut().for_each(&mut prepare);
            started.push(Work { side, ticket: Some(self.first_ticket + self.jobs.len() as u64), requests });
            self.jobs.push_back((bytes, None));
        }
        started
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
