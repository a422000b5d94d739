//! Strikes each fault at its time, on a thread of its own, and undoes it afterwards.
//!
//! Whatever is still in force when the load ends is undone then, so that the final read meets a
//! whole network. A fault that can't be struck or undone is reported, never skipped in silence.

mod aim;
pub mod host;
mod words;

use crate::cast::Cast;
use crate::cluster::Cluster;
use crate::links::Rule;
use crate::net::Net;
use crate::progress::Progress;
use crate::time::{Clock, Moment, Window};
use crate::workload::{Act, Fault, Workload};
use aim::Seats;
use anyhow::{Context, Result, bail, ensure};
use host::Conditions;
use keelway_format::{Directory, NsId, Prefix};
use rand::RngExt;
use serde::Serialize;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::FileExt;
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use words::verbs;

/// How long a move, a carve-out or a transfer may take.
const ORDER_PATIENCE: Duration = Duration::from_secs(180);
const FLIPPED_BITS: usize = 8;

/// Something that the benchmark did to the network.
#[derive(Clone, Debug, Serialize)]
pub struct Event {
    pub at: f64,
    pub what: String,
    /// Until it had taken effect: a node ready again, a move complete.
    pub took_s: f64,
    pub failed: Option<String>,
}

/// A time in which most of a namespace's members were not running.
#[derive(Clone, Copy, Debug)]
pub struct Outage {
    pub ns: NsId,
    pub from: Moment,
    pub to: Moment,
}

pub struct Injector<'a> {
    workload: &'a Workload,
    cast: &'a Cast,
    cluster: &'a Cluster,
    net: &'a Net,
    runtime: &'a Handle,
    progress: &'a Progress,
    founding: Directory,
    /// The URL of a node that the first stream enters by.
    gateway: Option<String>,
    known: Mutex<BTreeMap<NsId, Seats>>,
    /// How often the next follower has been struck.
    turns: std::sync::atomic::AtomicUsize,
    events: Mutex<Vec<Event>>,
    outages: Mutex<Vec<Outage>>,
    /// Shared while faults are undone. A kill waits for that, or a node that it ended would seem to have failed to start.
    undoing: std::sync::RwLock<()>,
    load_ended: (Mutex<bool>, Condvar),
}

impl<'a> Injector<'a> {
    pub fn new(run: &'a crate::run::Run, cluster: &'a Cluster, gateway: Option<String>) -> Result<Self> {
        let injector = Self {
            workload: run.workload,
            cast: &run.cast,
            cluster,
            net: &run.net,
            runtime: run.runtime.handle(),
            progress: run.progress,
            founding: run.net.founding()?,
            gateway,
            known: Mutex::default(),
            turns: Default::default(),
            events: Mutex::default(),
            outages: Mutex::default(),
            undoing: Default::default(),
            load_ended: Default::default(),
        };
        run.workload.faults.iter().try_for_each(|fault| injector.seats(injector.ns(fault)).map(drop))?;
        Ok(injector)
    }

    /// Blocks for the life of one fault.
    pub fn inject(&self, nth: usize, clock: Clock) {
        let (fault, window) = (&self.workload.faults[nth], Window::of(self.workload));
        clock.sleep_until(window.at(fault.at));
        let aimed = self.seats(self.ns(fault)).and_then(|seats| Ok((self.aim(fault.target, &seats)?, seats)));
        let (targets, seats) = match aimed {
            Ok(aimed) => aimed,
            Err(error) => return self.note(clock, format!("aim {:?}", fault.act), || Err(error)),
        };
        let (names, (strike, undo)) = (self.names(&targets), verbs(fault));
        let role = if targets == [seats.leader()] { self.leadership(fault, &seats) } else { String::new() };
        let alone = matches!(fault.act, Act::Kill | Act::Reboot | Act::Wipe).then(|| self.undoing.write());
        self.note(clock, format!("{strike} {role}{names}"), || self.strike(nth, &targets, &seats));
        drop(alone);
        if let Some(undo) = undo {
            let from = clock.now();
            let until = fault.lasts.map_or(Moment(u64::MAX), |lasts| window.at(fault.at + lasts));
            let left = Duration::from_micros(until.micros_after(clock.now()));
            let (ended, signal) = &self.load_ended;
            drop(signal.wait_timeout_while(ended.lock().expect("no fault panicked"), left, |ended| !*ended));
            let struck = seats.members.iter().filter(|member| targets.contains(member)).count();
            if matches!(fault.act, Act::Kill | Act::Freeze | Act::Reboot) && 2 * struck > seats.members.len()
            {
                let outage = Outage { ns: self.ns(fault), from, to: clock.now() };
                self.outages.lock().expect("no fault panicked").push(outage);
            }
            let _undoing = self.undoing.read();
            self.note(clock, format!("{undo} {names}"), || self.undo(nth, &targets));
        }
    }

    pub fn end(&self) {
        *self.load_ended.0.lock().expect("no fault panicked") = true;
        self.load_ended.1.notify_all();
    }

    pub fn finish(self) -> (Vec<Event>, Vec<Outage>) {
        let mut events = self.events.into_inner().expect("no fault panicked");
        events.sort_by(|a, b| a.at.total_cmp(&b.at));
        (events, self.outages.into_inner().expect("no fault panicked"))
    }

    fn strike(&self, nth: usize, targets: &[usize], seats: &Seats) -> Result<()> {
        let (fault, devnet) = (&self.workload.faults[nth], &self.cluster.devnet);
        let (ns, ms) = (self.ns(fault), fault.ms.unwrap_or(0.0));
        match fault.act {
            Act::Kill | Act::Wipe => each(targets, |at| devnet.kill(at)),
            Act::Stop => each(targets, |at| devnet.terminate(at)),
            Act::Freeze => each(targets, |at| devnet.freeze(at)),
            Act::Restart => each(targets, |at| devnet.restart(at).and_then(|()| devnet.wait_ready(at))),
            Act::RollingRestart => targets.iter().try_for_each(|&at| {
                devnet.terminate(at)?;
                std::thread::sleep(Duration::from_secs_f64(fault.lasts.unwrap_or(0.0)));
                devnet.start_node(at, false)?;
                devnet.wait_ready(at)
            }),
            Act::Reboot => each(targets, |at| devnet.kill(at).and_then(|()| devnet.delete_note(at))),
            Act::Restore => each(targets, |at| {
                devnet.freeze(at)?;
                devnet.copy_data(at, &self.backup(nth, at)).and(devnet.thaw(at))
            }),
            Act::FlipBits => each(targets, |at| devnet.kill(at).and_then(|()| self.flip_bits(at))),
            Act::Vouch => each(targets, |at| devnet.command(at, "vouch", json!({}))),
            Act::Move => {
                let members = BTreeSet::from_iter(self.after_move(seats, targets)?);
                let nodes: Vec<_> = members.iter().map(|at| devnet.nodes()[*at].key).collect();
                let moved = |now: &Seats| !now.joint && members == now.members.iter().copied().collect();
                self.order(ns, "move", |now| json!({ "committee": now.committee, "nodes": nodes }), moved)
            }
            Act::Carve => {
                let prefix = Prefix::whole(ns);
                self.order(ns, "carve", |_| json!({ "prefix": prefix }), |now| now.committee == prefix)
            }
            Act::Transfer => {
                let to =
                    *targets.iter().find(|at| seats.members.contains(at)).context("no target is a member")?;
                let body = |now: &Seats| json!({ "committee": now.committee, "to": devnet.nodes()[to].key });
                self.order(ns, "transfer", body, |now| now.leader() == to)
            }
            Act::Partition | Act::Delay => {
                let far = self.aim(fault.from.unwrap_or(crate::workload::Target::All), seats)?;
                let to = far.into_iter().filter(|at| !targets.contains(at)).collect();
                let delay = fault.ms.map(|ms| Duration::from_secs_f64(ms / 1000.0));
                let rule =
                    Rule { from: targets.iter().copied().collect(), to, one_way: fault.one_way, delay };
                ensure!(!rule.to.is_empty(), "no node is on the far side");
                self.set_rule(nth, Some(rule))
            }
            Act::SlowDisk => self.change_hosts(targets, |host| host.least_flush_ms = ms),
            Act::FullDisk => self.change_hosts(targets, |host| host.nearly_full = true),
            Act::ClockStep => self.change_hosts(targets, |host| host.clock_ahead_ms += ms as i64),
        }
    }

    fn undo(&self, nth: usize, targets: &[usize]) -> Result<()> {
        let (fault, devnet) = (&self.workload.faults[nth], &self.cluster.devnet);
        let revive = |at| if devnet.pid(at).is_none() { devnet.start_node(at, false) } else { Ok(()) };
        match fault.act {
            Act::Freeze => each(targets, |at| devnet.thaw(at)),
            Act::Restore => each(targets, |at| {
                devnet.kill(at)?;
                devnet.restore_data(at, &self.backup(nth, at))?;
                revive(at)
            }),
            Act::Wipe => each(targets, |at| devnet.start_node(at, true)),
            // A node that finds the damage refuses to start, and its operator gives it a new disk.
            Act::FlipBits => each(targets, |at| revive(at).or_else(|_| devnet.start_node(at, true))),
            Act::Partition | Act::Delay => self.set_rule(nth, None),
            Act::SlowDisk => {
                self.change_hosts(targets, |host| {
                    host.least_flush_ms = self.workload.network.least_flush_ms
                })?;
                each(targets, revive)
            }
            Act::FullDisk => {
                self.change_hosts(targets, |host| host.nearly_full = false)?;
                each(targets, revive)
            }
            Act::ClockStep => {
                self.change_hosts(targets, |host| host.clock_ahead_ms -= fault.ms.unwrap_or(0.0) as i64)
            }
            _ => each(targets, revive),
        }
    }

    /// Gives an admin command to whoever leads, again each second, until it has taken effect.
    fn order(
        &self,
        ns: NsId,
        name: &str,
        body: impl Fn(&Seats) -> serde_json::Value,
        done: impl Fn(&Seats) -> bool,
    ) -> Result<()> {
        let (started, mut orders, mut refusal) = (Instant::now(), 0, None);
        loop {
            let seats = self.seats(ns)?;
            if done(&seats) {
                return Ok(());
            } else if started.elapsed() > ORDER_PATIENCE {
                bail!(
                    "it has not taken effect ({})",
                    refusal.unwrap_or_else(|| "the leader took the order".into())
                );
            } else if started.elapsed().as_secs() >= orders {
                orders += 1;
                refusal = self
                    .cluster
                    .devnet
                    .command(seats.leader(), name, body(&seats))
                    .err()
                    .map(|error| format!("{error:#}"));
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn flip_bits(&self, at: usize) -> Result<()> {
        let (node, mut segments) = (&self.cluster.devnet.nodes()[at], Vec::new());
        for entry in std::fs::read_dir(node.data.join("journal"))? {
            segments.push(entry?.path());
        }
        let newest_written =
            segments.iter().max_by_key(|path| path.metadata().and_then(|file| file.modified()).ok());
        let path = newest_written.context("the journal has no segment")?;
        let (bytes, file) = (std::fs::read(path)?, std::fs::File::options().write(true).open(path)?);
        let written = bytes.iter().rposition(|byte| *byte != 0).context("the journal is empty")?;
        let mut rng = self.cast.seed.rng("bits", &node.name);
        for _ in 0..FLIPPED_BITS {
            let offset = rng.random_range(0..=written);
            file.write_all_at(&[bytes[offset] ^ 1 << rng.random_range(0..8)], offset as u64)?;
        }
        Ok(())
    }

    fn set_rule(&self, nth: usize, rule: Option<Rule>) -> Result<()> {
        self.cluster.proxy.as_ref().context("the network has no proxy")?.set(nth, rule)
    }

    fn change_hosts(&self, targets: &[usize], change: impl Fn(&mut Conditions)) -> Result<()> {
        targets
            .iter()
            .try_for_each(|at| Conditions::change(&self.cluster.devnet.nodes()[*at].config, &change))
    }

    fn note(&self, clock: Clock, what: String, act: impl FnOnce() -> Result<()>) {
        let (window, started) = (Window::of(self.workload), clock.now());
        let at = window.seconds(started);
        self.progress.say(&format!("{at:5.1} s  {what}"));
        let failed = act().err().map(|error| format!("{error:#}"));
        let event = Event { at, what, took_s: window.seconds(clock.now()) - at, failed };
        self.events.lock().expect("no fault panicked").push(event);
    }

    fn ns(&self, fault: &Fault) -> NsId {
        self.cast.groups[fault.of.as_ref().map_or(0, |name| self.workload.group(name))].ids[0]
    }

    fn backup(&self, nth: usize, at: usize) -> std::path::PathBuf {
        self.cluster.devnet.nodes()[at].data.with_file_name(format!("backup{nth}"))
    }
}

/// Acts on all the nodes at the same moment.
fn each(targets: &[usize], act: impl Fn(usize) -> Result<()> + Sync) -> Result<()> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = targets.iter().map(|at| scope.spawn(|| act(*at))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("no fault panicked"))
    })
}
