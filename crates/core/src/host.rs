//! What every part of a node shares: all that the member's parts do, and the state that they cannot see.

use crate::control::Control;
use crate::edge::{Creators, View};
use crate::job::Work;
use crate::restore::Restore;
use crate::{Job, Output, intake};
use keelway_format::{Ticket, Write};
use keelway_member::Effect;
use keelway_member::admission::Apps;
use keelway_member::link::Link;
use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

const STAGGER_PER_NODE: Duration = Duration::from_millis(10);

/// It stands in for the member's host. Name `member` where that is borrowed beside another field.
pub(crate) struct Host {
    pub member: keelway_member::host::Host,
    pub control: Control,
    pub restore: Restore,
    /// This poll's jobs that are not the member's. Each has a place among the outputs.
    pub jobs: VecDeque<Work>,
}

impl Deref for Host {
    type Target = keelway_member::host::Host;

    fn deref(&self) -> &Self::Target {
        &self.member
    }
}

impl DerefMut for Host {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.member
    }
}

impl Host {
    /// What the edge may read, and what it and an intake may change.
    pub fn for_edge(&mut self) -> (View<'_>, intake::Context<'_>) {
        let version = self.version();
        let keelway_member::host::Host { directory, nodes, apps, tuning, out, counters, now, .. } =
            &mut self.member;
        let (now, wall) = (now.elapsed, now.wall);
        let network = keelway_gateway::Context { now, wall, directory, nodes };
        (View { network, creators: apps, version }, intake::Context { now, tuning, out, counters })
    }

    /// A delay of this node's own, so that nodes which start or are written to together do not all do a chore together.
    /// It reaches `most` only in a large network.
    pub fn stagger(&self, most: Duration) -> Duration {
        most.min(STAGGER_PER_NODE * self.nodes.len() as u32) * u32::from(self.out.me.0[1]) / 256
    }

    pub fn job(&mut self, work: Work) {
        self.jobs.push_back(work);
        self.out.outputs.push(keelway_member::Output::Job(None));
    }

    /// Brings the other parts up to date with what the member has done. It must come before any of them acts.
    pub fn carry_out_effects(&mut self) {
        for effect in std::mem::take(&mut self.out.effects) {
            match effect {
                Effect::News => self.control.folded.news = true,
                Effect::RosterGrew { size, unread } => {
                    self.control.folded.held_size = size;
                    self.control.folded.readings.applied(unread);
                }
                Effect::Left(committee) => self.restore.leave(&committee),
                Effect::ForgetOnceServed(committee) => self.leave_once_served(committee),
                Effect::Cleared { range, next } => self.restore.decrees.cleared(range, next),
            }
        }
    }

    /// Hands the driver this poll's outputs. Unless they are the node's last, those for readers wait for room on the link.
    pub fn release(&mut self, are_last: bool, sent: &mut Vec<Output>) {
        let keelway_member::host::Host { now, out, link, .. } = &mut self.member;
        let (now, Link { watchdog, uplink, favours, .. }) = (now.elapsed, link);
        let mut issue = |work: Option<_>| {
            let work = work.map(Work::Member).or_else(|| self.jobs.pop_front());
            let job = Job(work.expect("each place has its job"), now);
            watchdog.issued(job.lane(), now);
            job
        };
        let outputs = out.outputs.drain(..).map(|output| output.map_job(&mut issue));
        if are_last {
            return sent.extend(outputs);
        }
        uplink.pass(outputs, sent, now);
        favours.polled();
    }
}

impl Creators for Apps {
    fn is_blocked(&self, write: &Write) -> bool {
        self.blocks_creation(write)
    }

    fn tickets_for(&self, write: &Write) -> Vec<Ticket> {
        Apps::tickets_for(self, write)
    }
}
