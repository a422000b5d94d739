//! One run, in the order of its story: start a network, set up, connect, sign, load, heal, check.

use crate::args::{Options, SetupPhase};
use crate::cast::{Cast, Seed};
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::hecklers::HalfSender;
use crate::net::{Net, PATIENCE, since_epoch, wall_time};
use crate::parts::{Children, Meeting, Part};
use crate::plan::{self, Stream};
use crate::progress::Progress;
use crate::readers::Audience;
use crate::replicas::{self, FinalLogs};
use crate::report::{Idle, Observed, Report};
use crate::setup::Setup;
use crate::tally::Tally;
use crate::time::{Clock, Window};
use crate::traffic::Totals;
use crate::usage::{Sample, Usage};
use crate::verify::verify;
use crate::waits::Waits;
use crate::workload::{Act, Amend, Changes, Conduct, Expect, Made, Workload};
use crate::writers::{Outlet, Sending};
use anyhow::{Context, Result, ensure};
use keelway_check::Record;
use keelway_client::Trust;
use keelway_format::{Hash, Purpose, Time};
use rayon::prelude::*;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;

/// How long a client waits for a write that is not expected to be saved. A flooder does not linger.
const SHORT_PATIENCE: Duration = Duration::from_secs(2);
/// Of a group's namespaces that were only created, this many are read back, unless all are.
const QUIET_SAMPLE: usize = 10_000;
/// How much later than foreseen a run may start, which comes off every write's deadline.
const LATEST_START_MS: u64 = 20_000;
/// Open files that the process needs beside its connections.
const SPARE_FILES: usize = 512;

pub struct Run<'a> {
    pub workload: &'a Workload,
    pub progress: &'a Progress,
    pub cast: Arc<Cast>,
    pub net: Net,
    pub runtime: Runtime,
    options: &'a Options,
    part: Part,
    /// The pids of the load processes that this one started.
    other_parts: Vec<u32>,
    window: Window,
}

/// Every part's report covers the whole load, but only the first knows of the nodes and the faults.
pub fn run(workload: &Workload, options: &Options, progress: &Progress) -> Result<Report> {
    let seed = options.seed.or(workload.seed).map_or_else(Seed::fresh, Seed);
    let setup_only = options.setup == Some(SetupPhase::Only);
    ensure!(!setup_only || options.part.is_none(), "one process sets up: drop --part");
    let count = if setup_only { 1 } else { workload.processes };
    let part = options.part.unwrap_or(Part { index: 0, count });
    allow_open_files(workload, part)?;
    let (runtime, started) = (crate::runtime("control", usize::MAX)?, Instant::now());
    let cluster = if options.url.is_empty() {
        progress.stage(format!("starting {} nodes", workload.network.nodes), 0);
        let parent = options.data.clone().unwrap_or_else(std::env::temp_dir);
        Some(Cluster::start(workload, &parent, options.keep, runtime.handle())?)
    } else {
        ensure!(
            workload.faults.is_empty() || !part.is_first(),
            "faults need the benchmark's own network: drop --url, or the [[faults]]"
        );
        None
    };
    let start_s = started.elapsed().as_secs_f64();
    let (urls, trust) = match (&cluster, options.network) {
        (Some(cluster), _) => (cluster.devnet.urls(), Trust::founded(cluster.devnet.founding().clone())?),
        (None, Some(network)) => (options.url.clone(), Trust::new(network)),
        (None, None) => {
            (options.url.clone(), Trust::new(runtime.block_on(keelway_client::network_of(&options.url[0]))?))
        }
    };
    let children = if options.part.is_none() {
        Children::start(options, seed, part, &urls, trust.network())?
    } else {
        Children::default()
    };
    let net = runtime.block_on(Net::new(urls, trust, seed, options.stay))?;
    runtime.block_on(net.control.discover()).context("asking the network who runs it")?;
    let other_parts = children.pids();
    let meeting = runtime.block_on(Meeting::join(&net.control, seed, part, children))?;

    progress.stage("making keys", 0);
    let cast = Arc::new(Cast::new(workload, seed, &net.founding()?));
    let window = Window::of(workload);
    let run = Run { workload, progress, cast, net, runtime, options, part, other_parts, window };
    let mut observed = Observed { seed: seed.0, nodes: run.net.node_count(), start_s, ..Observed::default() };
    observed.kept_in = cluster.as_ref().filter(|_| options.keep).map(|cluster| cluster.folder.path().into());
    let tally = match &cluster {
        Some(cluster) => {
            run.go(Some(cluster), meeting, &mut observed).map_err(|error| cluster.blame(error))?
        }
        None => run.go(None, meeting, &mut observed)?,
    };
    progress.stage("cleaning up", 0);
    Ok(Report::new(workload, tally, observed))
}

impl Run<'_> {
    fn go(&self, cluster: Option<&Cluster>, mut meeting: Meeting, observed: &mut Observed) -> Result<Tally> {
        let Self { workload, progress, cast, net, runtime, part, window, .. } = self;
        let mut meet = |message: &[u8]| runtime.block_on(meeting.meet(message));
        let (empty, founded) = (sample(cluster), cluster.map(Cluster::census));
        let mut setup = if part.is_first() && self.options.setup != Some(SetupPhase::Done) {
            Setup::run(workload, cast, net, runtime.handle(), progress)?
        } else {
            Setup::default()
        };
        if self.options.setup == Some(SetupPhase::Only) {
            observed.setup = setup.steps;
            return Ok(Tally::default());
        }
        meet(&[])?;

        progress.stage("connecting", 0);
        let mut streams = plan::streams(workload, cast, *part);
        // One stream's clients must not queue behind another's for a thread.
        let runtimes = streams
            .iter()
            .map(|stream| crate::runtime("writers", stream.threads()))
            .collect::<Result<Vec<_>>>()?;
        let (outlets, gateway) = self.connect(&streams, &runtimes)?;
        let gather = |spec| Audience::gather(spec, workload, &streams, cast, net, *part);
        let audiences = workload.readers.iter().map(gather).collect::<Result<Vec<_>>>()?;
        let injector = cluster.map(|cluster| Injector::new(self, cluster, gateway)).transpose()?;
        meet(&[])?;
        let origin = self.sign(&mut streams);
        let sendings: Vec<_> = streams.into_iter().zip(outlets).map(Sending::new).collect();
        let set_up = cluster.map(Cluster::census);
        observed.setup_leader_changes = set_up.as_ref().zip(founded).map(|(now, then)| now.since(&then));
        let totals = cluster.map(Totals::take);
        let start = meet(&[])?.map_or(wall_time(), |(time, _)| time).plus_ms(500 * part.count.min(3) as u64);
        ensure!(
            start <= origin.plus_ms(LATEST_START_MS),
            "signing took far longer than foreseen: try on a quieter machine"
        );
        let clock = Clock::starting_at(start);

        audiences.iter().for_each(|audience| audience.start(clock));
        let (lags, usage) = self.load(&sendings, injector.as_ref(), cluster, clock);
        let (events, outages) = injector.map(Injector::finish).unwrap_or_default();
        (observed.usage, observed.events) = (usage, events);
        observed.leader_changes = cluster.zip(set_up).map(|(cluster, then)| cluster.census().since(&then));
        meet(&[])?;
        observed.traffic_s = clock.now().0 as f64 / 1e6;
        observed.traffic =
            cluster.zip(totals).map(|(cluster, then)| Totals::take(cluster).since(&then)).unwrap_or_default();

        progress.stage("waiting for readers", 0);
        let (mut tally, mut record) = (Tally::default(), Record::default());
        let streams: Vec<&Stream> = sendings.iter().map(|sending| &sending.stream).collect();
        let checked = self.checked(&streams, &audiences);
        for audience in audiences {
            let (readers, alarm) = audience.finish(&streams, cast, net, &mut record);
            tally.readers.push(readers);
            tally.verdict.add(alarm);
        }
        for (sending, lag) in sendings.iter().zip(lags) {
            tally.streams.push(sending.tally(*window, lag, &mut record));
            outages
                .iter()
                .filter_map(|outage| sending.numbered_in(outage))
                .for_each(|alarm| tally.verdict.add(alarm));
        }
        drop(sendings);
        setup.record(cast, &checked, &mut record);
        observed.setup = setup.steps;
        observed.idle = cluster.filter(|_| workload.idle > 0.0).map(|cluster| self.rest(cluster, &empty));

        // The first part reads every log that any part wrote to, and each entry that it did not send must be claimed
        // by another. The others read after it, so that a write which lands late is never seen by the first alone.
        if !part.is_first() {
            meet(&[])?;
        }
        let shared_from = if cluster.is_none() { Some(start) } else { (part.count > 1).then_some(Time(0)) };
        let save_to = self.options.record.as_deref();
        let verified =
            runtime.block_on(verify(record, shared_from, &checked, cast, net, save_to, progress))?;
        if part.is_first() {
            tally.strangers = verified.others;
            meet(&[])?;
        } else {
            tally.claimed = verified.own;
        }
        tally.verdict.add(verified.verdict);
        tally.verdict.add(net.lies());
        for other in meet(&serde_json::to_vec(&tally)?)?.into_iter().flat_map(|(_, others)| others) {
            tally.add(serde_json::from_slice(&other)?);
        }
        tally.judge_strangers();
        if let Some(cluster) = cluster {
            self.inspect(cluster, &verified.logs, start, &mut tally, observed);
        }
        Ok(tally)
    }

    /// Checks what no client can see. It stops the nodes.
    fn inspect(
        &self,
        cluster: &Cluster,
        logs: &FinalLogs,
        start: Time,
        tally: &mut Tally,
        observed: &mut Observed,
    ) {
        self.progress.stage("comparing the members' disks", 0);
        observed.failures = cluster.failures();
        let was_damaged = self.workload.faults.iter().any(|fault| fault.act == Act::FlipBits);
        match replicas::compare(&cluster.devnet, logs, start, was_damaged) {
            Ok(compared) => {
                observed.replica_entries = Some(compared.entries);
                tally.verdict.add(compared.verdict);
            }
            Err(error) => observed.failures.push(format!("the members' disks were not compared: {error:#}")),
        }
    }

    /// Each stream's connections, and the URL of a node that the first stream enters by.
    fn connect(&self, streams: &[Stream], runtimes: &[Runtime]) -> Result<(Vec<Outlet>, Option<String>)> {
        let (mut outlets, mut gateway) = (Vec::new(), None);
        for (at, (stream, runtime)) in streams.iter().zip(runtimes).enumerate() {
            let writes = self.workload.writes.get(at);
            let (gateways, connections) =
                writes.map_or((1, 1), |writes| (writes.gateways, writes.connection_count()));
            let entrance = runtime.block_on(self.net.entrance(stream.namespaces().ids[0], gateways))?;
            if at == 0 && self.options.stages {
                let seats = runtime.block_on(self.net.entrance(stream.namespaces().ids[0], 0))?;
                self.progress.log(&format!("the first stream's leader is {}", seats.url(0)));
            }
            gateway.get_or_insert_with(|| entrance.url(0).to_owned());
            let numbers = self.part.share(connections.max(self.part.count));
            let patience = if stream.expect == Expect::AllSaved { PATIENCE } else { SHORT_PATIENCE };
            let timeout =
                writes.and_then(|writes| writes.retry_after).map_or(patience, Duration::from_secs_f64);
            outlets.push(match stream.conduct {
                Conduct::HalfSent => {
                    Outlet::Half(runtime.block_on(async { HalfSender::new(&entrance, numbers) }))
                }
                _ if writes.is_some_and(|writes| writes.new_connections) => {
                    let options =
                        |nth| keelway_client::Options { timeout, ..self.net.options(&entrance, nth) };
                    let clients = numbers.map(|nth| (options(nth), OnceLock::new())).collect();
                    Outlet::Newcomers(clients, runtime.handle().clone())
                }
                _ => Outlet::Clients(runtime.block_on(self.net.connect(&entrance, numbers, timeout))?),
            });
        }
        Ok((outlets, gateway))
    }

    /// Signs every write for a start when the signing should be done, and returns that time.
    fn sign(&self, streams: &mut [Stream]) -> Time {
        let writes: usize = streams.iter().map(|stream| stream.planned.len()).sum();
        self.progress.stage("signing", writes);
        let trial = 1 + writes / 50;
        let (key, started) = (self.cast.seed.key("trial", "", 0), Instant::now());
        (0..trial)
            .into_par_iter()
            .for_each(|_| _ = std::hint::black_box(key.sign(Purpose::Write, &Hash::default())));
        let foreseen = started.elapsed().mul_f64(1.25 * writes as f64 / trial as f64);
        let origin = wall_time().plus_ms(foreseen.as_millis() as u64);
        streams.iter_mut().for_each(|stream| stream.sign(origin, self.window, self.progress));
        // Starting much too early would put deadlines further ahead than a client sets them.
        std::thread::sleep(
            Duration::from_millis(origin.0 - LATEST_START_MS / 2).saturating_sub(since_epoch()),
        );
        origin
    }

    /// Runs the streams and the faults to their end. Returns each stream's lag, and each second's usage.
    fn load(
        &self,
        sendings: &[Arc<Sending>],
        injector: Option<&Injector>,
        cluster: Option<&Cluster>,
        clock: Clock,
    ) -> (Vec<Waits>, Vec<Usage>) {
        let window = self.window;
        std::thread::scope(|scope| {
            let pacers: Vec<_> =
                sendings.iter().map(|sending| scope.spawn(move || sending.run(window, clock))).collect();
            for (nth, injector) in (0..self.workload.faults.len()).zip(injector.into_iter().cycle()) {
                scope.spawn(move || injector.inject(nth, clock));
            }
            for changes in &self.workload.changes {
                scope.spawn(move || self.announce(changes, clock));
            }
            let usage = self.watch(sendings, cluster, clock);
            self.progress.stage("waiting for the last answers", 0);
            let lags =
                pacers.into_iter().map(|thread| thread.join().expect("a pacer does not panic")).collect();
            injector.inspect(|injector| injector.end());
            (lags, usage)
        })
    }

    fn announce(&self, changes: &Changes, clock: Clock) {
        if let Some(at) = changes.at {
            clock.sleep_until(self.window.at(at));
            let verb = if changes.change == Amend::Grant { "grant" } else { "revoke" };
            self.progress.say(&format!("{at:5.1} s  {verb} {}", changes.keys));
        }
    }

    fn watch(&self, sendings: &[Arc<Sending>], cluster: Option<&Cluster>, clock: Clock) -> Vec<Usage> {
        self.progress.stage("warming up", 0);
        clock.sleep_until(self.window.start);
        let sample = || sample(cluster).with_parts(&self.other_parts);
        let (seconds, mut before) = (self.workload.seconds.ceil() as usize, sample());
        self.progress.stage("running", seconds);
        let second = |second: usize| {
            clock.sleep_until(self.window.at(second as f64).min(self.window.end));
            let now = sample();
            let usage = now.since(&std::mem::replace(&mut before, now.clone()));
            let answered: usize = sendings.iter().map(|sending| sending.answered()).sum();
            self.progress.detail(format!("{answered} writes answered"));
            self.progress.advance(1);
            usage
        };
        (1..=seconds).map(second).collect()
    }

    /// Lets the nodes rest, and measures the last half of the time.
    fn rest(&self, cluster: &Cluster, empty: &Sample) -> Idle {
        self.progress.stage("watching the nodes at rest", 0);
        let half = || {
            std::thread::sleep(Duration::from_secs_f64(self.workload.idle / 2.0));
            cluster.sample()
        };
        let (middle, end) = (half(), half());
        let namespaces: usize = self.workload.namespaces.iter().map(|group| group.count).sum();
        let replicas = namespaces * usize::from(cluster.devnet.genesis().settings.members);
        let grown = end.nodes_bytes() as f64 - empty.nodes_bytes() as f64;
        Idle { usage: end.since(&middle), bytes_per_replica: grown / replicas as f64 }
    }

    /// For each group, the namespaces whose logs this process reads back.
    fn checked(&self, streams: &[&Stream], audiences: &[Audience]) -> Vec<Vec<bool>> {
        let sampled = |group: &crate::cast::Group| {
            let every = if self.options.check_all { 1 } else { group.ids.len().div_ceil(QUIET_SAMPLE) };
            let made_here = self.part.is_first() && group.spec.made == Made::Before;
            (0..group.ids.len()).map(|at| made_here && at % every == 0).collect::<Vec<_>>()
        };
        let mut checked: Vec<_> = self.cast.groups.iter().map(sampled).collect();
        for stream in streams {
            stream.planned.iter().for_each(|planned| checked[stream.group][planned.ns as usize] = true);
            for (checked, is_written) in checked[stream.group].iter_mut().zip(&stream.is_written) {
                *checked |= self.part.is_first() && *is_written;
            }
        }
        for audience in audiences {
            checked[audience.group]
                .iter_mut()
                .zip(&audience.followers)
                .for_each(|(checked, count)| *checked |= *count > 0);
        }
        checked
    }
}

fn sample(cluster: Option<&Cluster>) -> Sample {
    cluster.map_or_else(|| Sample::take([], &[]), Cluster::sample)
}

fn allow_open_files(workload: &Workload, part: Part) -> Result<()> {
    let needed = workload.connections() / part.count + SPARE_FILES;
    let limit = rlimit::increase_nofile_limit(u64::MAX)?;
    ensure!(
        limit >= needed as u64,
        "a load process needs {needed} open files and may have {limit}: raise `ulimit -Hn`, or share the load with `processes`"
    );
    Ok(())
}
