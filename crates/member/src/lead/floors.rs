//! Has a majority work out a retention's floor before it enters the log.
//!
//! A committed floor drops entries on every member for good, and no follower can judge it as it does a write: that
//! takes the disk and the clock. So the leader asks first. Each voter answers from its own copy of the namespace, its
//! own retention and its own clock, and the leader proposes no more than a majority lets go.
//!
//! Floors are raised in rounds, so they trail the entries that have aged out. A range that begins with such an entry is
//! answered "busy", and its namespace is looked at ahead of the round. So a reader is only ever told an agreed floor.

use super::Lead;
use super::cut::retention_at_tip;
use crate::host::Host;
use crate::messages::peer::{MemberMessage, Want};
use crate::replica::Replica;
use crate::upkeep::grounds::STAMP_LAG_MS;
use keelway_format::{Member, NsId, Retention, Seq, Time};
use keelway_marks::{mark, rule};
use keelway_raft::Config;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Polls {
    pub paused: super::paused::Paused,
    open: BTreeMap<NsId, Poll>,
    unasked: Vec<(NsId, Retention)>,
    pub starts: super::read_starts::ReadStarts,
}

#[derive(Default)]
struct Poll {
    retention: Retention,
    /// The leader's own floor, and the time for which it was worked out.
    most: Seq,
    time: Time,
    /// The part of that floor which is due to age alone.
    aged: Seq,
    /// What one retention has let go, it lets go for ever. So an answer counts in later rounds too.
    answers: BTreeMap<Member, Seq>,
    proposed: Seq,
}

impl Replica {
    /// A range of this namespace has been turned away here, because its first entry has aged out.
    pub fn report_overdue(&self, ns: NsId, host: &mut Host) {
        mark("core.aged_entry_withheld");
        if let Some(leader) = self.raft.leader() {
            host.out.post(self.envelope(leader), MemberMessage::Overdue(ns));
        }
    }

    pub(crate) fn on_overdue(&self, ns: NsId, host: &mut Host) {
        if self.lead.is_some() {
            host.upkeep.retention.hurry(ns);
        }
    }
}

impl Lead {
    /// The stamp before which the namespace's entries have surely aged out. It goes by the same time as a look for its
    /// floor, so the next look lets all of them go.
    pub(super) fn aged(&self, ns: NsId, replica: &Replica, host: &Host) -> Option<Time> {
        let retention = retention_at_tip(ns, host);
        let age_ms = retention.max_age_ms.filter(|_| rule("core.aged_entries_are_withheld"))?;
        let time = host.clocks.agreed(replica.raft.config(), host.now)?;
        Some(Time(replica.ledger.time_for(retention, time).0.saturating_sub(age_ms)))
    }

    /// By this node's disk, `retention` lets the entries below `floor` go at `time`, and those below `aged` for their age.
    pub(crate) fn poll_floor(
        &mut self,
        ns: NsId,
        (floor, aged): (Seq, Seq),
        retention: Retention,
        time: Time,
    ) {
        if !rule("core.floors_need_a_majority") {
            return self.trim(ns, floor, retention);
        }
        let poll = self.polls.open.entry(ns).or_default();
        if poll.retention != retention {
            *poll = Poll { retention, ..Poll::default() };
        }
        (poll.most, poll.aged, poll.time) = (floor, aged, time);
        self.polls.unasked.push((ns, retention));
    }

    pub(super) fn ask_for_floors(&mut self, replica: &Replica, host: &mut Host) {
        let (mut asked, me) = (Vec::new(), replica.seat.member);
        for one in std::mem::take(&mut self.polls.unasked) {
            let by_age = rule("core.only_age_withholds_entries");
            let floor = self.polls.open.get(&one.0).map(|poll| if by_age { poll.aged } else { poll.most });
            match floor.map_or(Some(false), |floor| self.polls.paused.takes(one, floor, replica, host)) {
                Some(false) => asked.push(one),
                Some(true) => _ = self.polls.open.remove(&one.0),
                None => self.polls.unasked.push(one),
            }
        }
        if asked.is_empty() {
            return;
        }
        for voter in replica.raft.config().all_voters().filter(|voter| *voter != me) {
            let want = Want::Expired(asked.clone());
            host.out.post(replica.envelope(voter), MemberMessage::Fetch { stamp: 0, token: 0, want });
        }
        for (ns, retention) in asked {
            let own = self.polls.open.get(&ns).map_or(0, |poll| poll.most);
            self.count_floor(me, (ns, retention, own), replica.raft.config(), host);
        }
    }

    /// Takes a voter's answer, and proposes the floor that a majority has now reached, if that is news.
    pub(crate) fn count_floor(
        &mut self,
        voter: Member,
        (ns, retention, floor): (NsId, Retention, Seq),
        config: &Config<Member>,
        host: &Host,
    ) {
        let Some(poll) = self.polls.open.get_mut(&ns).filter(|poll| poll.retention == retention) else {
            return;
        };
        poll.answers.insert(voter, floor);
        let reached = config.quorum_index(|voter| (poll.answers.get(&voter).copied().unwrap_or(0), true));
        let (floor, most) = (reached.min(poll.most), poll.most);
        // The clocks may have been put back since.
        let has_come = |now: Time| poll.time <= now.plus_ms(STAMP_LAG_MS / 2);
        if floor > poll.proposed.max(host.upkeep.retention.floor(ns).unwrap_or(1))
            && host.clocks.agreed(config, host.now).is_some_and(has_come)
        {
            mark("core.floor_has_a_majority");
            poll.proposed = floor;
            self.trim(ns, floor, retention);
        }
        if floor == most {
            self.polls.open.remove(&ns);
        }
    }
}
