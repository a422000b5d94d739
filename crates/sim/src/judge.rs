//! The end of every run: heal, demand progress, read every log, and check the whole record.

use crate::dice::ms;
use crate::faults::Cure;
use crate::host::Host;
use crate::script::App;
use crate::world::{Failure, PATIENCE, World};
use keelway_check::{Checker, Promise, Report};
use keelway_core::Command;
use keelway_format::{Action, Bucket, Change, Entry, Head, PolicyPage, Prefix, Refusal, Retention};
use keelway_protocol::{self as protocol, Answer, Draft, Outcome, Question, Read, ReadError};
use keelway_store::StoreError;
use std::time::Duration;

/// How often a write may be refused for a deadline from a wrong clock, or turned away, after healing.
const TRIES: usize = 5;
/// How long a network must go without a flush to count as idle.
const REST: Duration = ms(3_000);

impl World {
    /// Ends every fault. An operator vouches only if a node or disk was lost, or a network of 0.6.0 waits for a former
    /// key, and only for disks that were never damaged.
    pub fn heal(&mut self) {
        self.tell("everything heals");
        self.rogue_hangs_up();
        [Cure::Mend, Cure::SetClocks].into_iter().for_each(|cure| cure.apply(self));
        for node in self.nodes() {
            let host = &mut self.hosts[node];
            (host.is_given_up, host.link_rate) = (false, None);
            host.withholds.clear();
            (host.lies_as_member, host.lies_as_relay, host.lies_as_gateway) = (false, false, false);
            if self.hosts[node].lacks.take().is_some() {
                Cure::Restart(node).apply(self);
            }
            [Cure::Repair(node), Cure::Thaw(node), Cure::Start(node)]
                .into_iter()
                .for_each(|cure| cure.apply(self));
        }
        // A host that was paused has only now shown its slow clock.
        Cure::SetClocks.apply(self);
        self.is_healed = true;
        self.vouch_if_needed();
    }

    pub(crate) fn vouch_if_needed(&mut self) {
        let lacks_a_member = self.hosts.iter().any(|host| host.has_new_disk || host.is_given_up)
            || self.lacks_a_former_key_before_the_raise();
        for node in self.nodes() {
            if lacks_a_member && !self.hosts[node].is_damaged {
                self.command(node, Command::Vouch);
            }
        }
    }

    /// Heals the world, and holds it to every promise. `apps` must include all that were written to.
    pub fn judge(&mut self, apps: &[App]) -> Result<Report, Failure> {
        self.heal();
        match (self.check_all(apps), self.omen.clone()) {
            (Err(stuck @ Failure::Stuck(_)), omen) => {
                Err(self.forked_receipts().map(Failure::Broken).or(omen).unwrap_or(stuck))
            }
            (Ok(_), Some(omen)) => Err(omen),
            (result, _) => result,
        }
    }

    /// What the receipts show with no log to compare them to. A fork often ends in a deadlock.
    fn forked_receipts(&self) -> Option<Report> {
        let checker = Checker::new(self.network, self.record.clone());
        checker.record().namespaces().for_each(|ns| checker.whole_log(ns, []));
        let mut report = checker.finish();
        report.broken.retain(|promise, _| *promise == Promise::FinalNumbers);
        report.violations.retain(|violation| violation.breach.promise() == Promise::FinalNumbers);
        (!report.is_clean()).then_some(report)
    }

    fn check_all(&mut self, apps: &[App]) -> Result<Report, Failure> {
        let user = self.user(&Vec::from_iter(self.nodes()), true);
        self.demand("every call ends", |world| world.calls.open.is_empty())?;
        for (at, app) in apps.iter().enumerate() {
            let veteran = at % self.users.len();
            self.prove_progress(if self.users[veteran].is_gone { user } else { veteran }, app)?;
        }
        let roster = self.roster.clone();
        self.prove_progress(user, &roster)?;
        let mut heads = Vec::new();
        for app in apps {
            heads.push(self.final_policy(user, app)?.head.item);
        }
        let followers = self.await_followers(&heads);

        // A stray copy of a write may yet land, so the record ends before the logs are read.
        let (mut record, roster_log) = (self.record.clone(), self.final_log(user, &roster)?);
        let is_a_nodes =
            |entry: &&Entry| entry.write.signatures().all(|(key, _)| self.host_of(key).is_some());
        roster_log.iter().filter(is_a_nodes).for_each(|entry| record.sent(&entry.write));
        let checker = Checker::new(self.network, record);
        checker.whole_log(roster.ns, roster_log);
        let mut rooms = Ok(());
        for app in apps {
            let log = self.final_log(user, app)?;
            rooms = rooms.and(self.judge_room(app.ns, &log));
            self.await_watchers(app.ns, &log)?;
            checker.whole_log(app.ns, log);
        }
        for ns in
            checker.record().namespaces().filter(|ns| apps.iter().chain([&roster]).all(|app| app.ns != *ns))
        {
            checker.whole_log(ns, []);
        }
        let report = checker.finish();
        if !report.is_clean() {
            return Err(Failure::Broken(report));
        }
        rooms.and(followers)?;
        heads.iter().try_for_each(|head| self.await_members(head))?;
        self.await_rest()?;
        apps.iter().try_for_each(|app| self.check_floor(user, app))?;
        Ok(report)
    }

    /// No disk has dropped an entry that readers are still given.
    fn check_floor(&mut self, user: usize, app: &App) -> Result<(), Failure> {
        let on_disk = |host: &Host| match keelway_store::read_runs(&host.disk, app.ns, 1, 1, 1) {
            Err(StoreError::Trimmed { floor }) => floor,
            _ => 1,
        };
        let (from, to) = (self.hosts.iter().map(on_disk).max().unwrap_or(1), self.floor(user, app)?);
        if to < from { Err(Failure::FloorFell { ns: app.ns, from, to }) } else { Ok(()) }
    }

    fn await_rest(&mut self) -> Result<(), Failure> {
        let open = self.calls.readings.iter().filter(|(_, reading)| reading.end.is_none());
        open.map(|(id, _)| *id).collect::<Vec<_>>().into_iter().for_each(|id| self.cancel(id));
        self.await_quiet()
    }

    /// With nothing asked of it, the network stops writing to its disks.
    pub(crate) fn await_quiet(&mut self) -> Result<(), Failure> {
        let flushes = |world: &Self| -> u64 {
            world.nodes().filter_map(|node| world.status(node)).map(|status| status.counters.flushes).sum()
        };
        for _ in 0..PATIENCE.as_secs() / REST.as_secs() {
            let before = flushes(self);
            self.run_for(REST)?;
            if flushes(self) == before {
                return Ok(());
            }
        }
        Err(self.stuck("an idle network keeps flushing"))
    }

    /// Creates the namespace if need be, and ends its retention, which even a closed one allows.
    pub(crate) fn prove_progress(&mut self, user: usize, app: &App) -> Result<(), Failure> {
        self.prove(user, app, Change::SetRetention(Retention::default()))
    }

    fn prove(&mut self, user: usize, app: &App, change: Change) -> Result<(), Failure> {
        let mut action = Action::change(change);
        let (mut outcomes, mut era) = (Vec::new(), 0);
        self.issue_ticket(app, u64::MAX, u64::MAX);
        while outcomes.len() < TRIES {
            let write = self.send(user, Draft::new(app.ns, &app.owner, action.clone()).in_era(era), PATIENCE);
            outcomes.push(self.await_outcome(write)?);
            match outcomes[outcomes.len() - 1] {
                Outcome::Saved(_) | Outcome::Refused(Refusal::Deleted { .. }) => return Ok(()),
                Outcome::NotYet(keelway_format::NotYet::NoNamespace) => action = app.creation(),
                Outcome::NotYet(keelway_format::NotYet::OtherEra)
                    if let Ok(keelway_protocol::Answer::Head(head)) =
                        self.ask(user, app, keelway_protocol::Question::Head, PATIENCE)? =>
                {
                    era = head.certificate.statement.era()
                }
                Outcome::Unknown(_) => break,
                _ => self.run_for(ms(3_000))?,
            }
        }
        Err(self.stuck(&format!("u{user}'s writes to {:?} after healing came to {outcomes:?}", app.ns)))
    }

    /// Leaves every disk so many eighths of its reserve, and demands that each namespace can still be read and trimmed.
    pub(crate) fn prove_progress_on_full_disks(&mut self, apps: &[App], eighths: u64) -> Result<(), Failure> {
        let user = self.user(&Vec::from_iter(self.nodes()), true);
        apps.iter().try_for_each(|app| self.prove_progress(user, app))?;
        self.run_for(ms(10_000))?;
        self.tell("all disks fill together");
        for host in &self.hosts {
            host.memory.set_capacity(host.memory.used_bytes() + self.plan.tuning.reserve_bytes * eighths / 8);
        }
        // A node looks at its disk only once it has written something.
        for wait in [self.plan.tuning.retain_every, ms(100)] {
            apps.iter().try_for_each(|app| self.floor(user, app).map(drop))?;
            self.run_for(wait)?;
        }
        for app in apps {
            let floor = self.floor(user, app)? + 1;
            self.prove(user, app, Change::Trim { floor })?;
        }
        Ok(())
    }

    fn final_policy(&mut self, user: usize, app: &App) -> Result<PolicyPage, Failure> {
        match self.ask(user, app, Question::Policy, PATIENCE)? {
            Ok(Answer::Policy(policy)) => Ok(policy),
            other => Err(self.stuck(&format!("the policy of {:?} is {other:?}", app.ns))),
        }
    }

    /// Every entry that can still be read, after the policy entries of what was trimmed.
    pub fn final_log(&mut self, user: usize, app: &App) -> Result<Vec<Entry>, Failure> {
        let mut from = 1;
        let mut entries = loop {
            let id = self.call(user, protocol::Command::Read(Read::new(app.ns).key(&app.owner).from(from)));
            self.demand("a log is read", |world| world.reading(id).end.is_some())?;
            match self.reading(id).end.clone() {
                Some(Ok(())) => break self.reading(id).entries.clone(),
                Some(Err(ReadError::Trimmed { floor })) if floor > from => from = floor,
                Some(Err(ReadError::Deleted { at })) => {
                    from = at + 1;
                    break Vec::new();
                }
                other => return Err(self.stuck(&format!("reading {:?} came to {other:?}", app.ns))),
            }
        };
        if from > 1 {
            let trimmed = self.final_policy(user, app)?.entries.into_iter().filter(|entry| entry.seq < from);
            entries.splice(..0, trimmed);
        }
        Ok(entries)
    }

    /// Every read ends, and every follow that is still open gets the last entry.
    fn await_followers(&mut self, heads: &[Head]) -> Result<(), Failure> {
        let lagging = |world: &Self| {
            let mut open = world
                .calls
                .readings
                .iter()
                .filter(|(_, reading)| reading.end.is_none() && reading.watcher.is_none());
            let size = |ns| heads.iter().find(|head| head.ns == ns).map_or(0, |head| head.size);
            open.find(|(_, reading)| !reading.follows || reading.at < size(reading.ns)).map(|(id, _)| *id)
        };
        // What a lying gateway has kept back, a client finds only by its audits: one quiet follow each period.
        let deceived =
            self.calls.readings.values().filter(|reading| self.users[reading.user].was_lied_to).count();
        let audits = if deceived == 0 { 0 } else { deceived as u32 + 2 };
        self.run_until(PATIENCE + self.plan.client.audit_every * audits, |world| lagging(world).is_none())?;
        lagging(self).map_or(Ok(()), |id| {
            Err(self.stuck(&format!("reader #{} stays at {}", id.0, self.reading(id).at)))
        })
    }

    /// Every follow of the newest entry that is still open gets the last data entry.
    fn await_watchers(&mut self, ns: keelway_format::NsId, log: &[Entry]) -> Result<(), Failure> {
        let last = log.iter().rfind(|entry| entry.write.payload().is_some()).map_or(0, |entry| entry.seq);
        self.insist("every watcher has the last data", |world| {
            let mut open = world.calls.readings.values().filter(|reading| reading.end.is_none());
            open.all(|reading| reading.ns != ns || reading.watcher.is_none() || reading.at >= last)
        })
    }

    /// Every member that kept its disk comes to hold the whole log, and a certified head of it, in its index.
    fn await_members(&mut self, head: &Head) -> Result<(), Failure> {
        self.insist(&format!("every member holds {:?}", head.ns), |world| {
            let replicas =
                world.nodes().filter_map(|node| world.status(node)).flat_map(|status| status.replicas);
            let owners = replicas.filter(|replica| replica.leads).filter_map(|replica| {
                let committee =
                    replica.committee.parse::<Prefix>().ok().filter(|prefix| prefix.covers(head.ns))?;
                Some(((committee, replica.term), replica.members))
            });
            let Some((_, members)) = owners.max() else { return false };
            let hosts =
                members.into_iter().filter_map(|key| world.node_with(key)).map(|node| &world.hosts[node]);
            hosts.filter(|host| !host.has_new_disk).all(|host| {
                let reaches = |size, root| size > head.size || root == head.root;
                let stored = keelway_store::load(&host.disk, head.ns, Bucket(u64::MAX >> 8));
                match stored
                    .and_then(|stored| Ok((stored, keelway_store::certified_head(&host.disk, head.ns)?)))
                {
                    Ok((stored, certified)) => {
                        let certified = certified.filter(|certified| certified.check_inclusion().is_ok());
                        assert_sum_is_true(&host.disk, head.ns, &stored.policy);
                        reaches(stored.tree.size(), stored.tree.root())
                            && certified.map_or(head.size == 0, |one| reaches(one.item.size, one.item.root))
                    }
                    // This look has come upon a flipped bit that the node has had no cause to read yet.
                    Err(error) => host.is_damaged && host.may_stop && matches!(error, StoreError::Damaged(_)),
                }
            })
        })
    }
}

/// A stored sum and the entries after it must give what all the policy entries do.
fn assert_sum_is_true(
    disk: &keelway_store::Disk,
    ns: keelway_format::NsId,
    entries: &[keelway_format::Entry],
) {
    let mut whole = keelway_log::Folded::default();
    entries.iter().for_each(|entry| whole.add(entry));
    if let Ok(read) = keelway_store::Folding::<keelway_log::Folded>::of_all(disk, ns) {
        assert!(keelway_format::encode(&read.sum) == keelway_format::encode(&whole), "a false sum of {ns}");
    }
}
