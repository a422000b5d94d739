//! Operators' backups and the stewards' tools, which run the real `recover` crate over simulated connections.

use crate::dice::{Source, ms};
use crate::net::{Party, Socket};
use crate::script::App;
use crate::trace::say;
use crate::world::{Failure, World};
use keelway_core::JournalTail;
use keelway_format::recovery::Call;
use keelway_format::wire::{Reply, Request};
use keelway_format::{
    Action, Change, DecreeProof, Entry, Era, NodeInfo, Prefix, Seq, Verdict, Write, decode, encode,
};
use keelway_protocol::Draft;
use keelway_protocol::{Command, Outcome, Read, ReadError};
use keelway_recover::backup::in_turn;
use keelway_recover::{self as recover, Applied, Earlier, Findings, Options, Stopped};
use std::collections::BTreeMap;
use std::io::Cursor;
use std::sync::Arc;
use std::time::Duration;

const CALL_TIME_OUT: Duration = ms(1_000);
const ROSTER_TIME_OUT: Duration = ms(5_000);
/// A tool that has run for this long never ends.
const MAX_RUN: Duration = ms(300_000);

/// The file that `node backup` writes.
#[derive(Clone)]
pub struct Kwb {
    pub name: String,
    pub bytes: Arc<[u8]>,
}

/// What `recover plan` is given.
#[derive(Clone, Default)]
pub struct PlanInputs {
    pub backups: Vec<Kwb>,
    /// Nodes to name lost even if they answer.
    pub lost: Vec<usize>,
    /// Otherwise it names every node that does not answer as lost.
    pub awaits_silent: bool,
    pub replace: Vec<Prefix>,
    /// The plans that were applied.
    pub earlier: Vec<Arc<DecreeProof>>,
    /// The other plans in the steward's home.
    pub signed: Vec<Arc<DecreeProof>>,
    pub never_applied: Vec<Era>,
    /// The files of earlier plans that are at hand.
    pub plans: Vec<recover::Plan>,
    /// Nodes whose URLs the stewards give.
    pub at: Vec<usize>,
    pub heir: Option<usize>,
    pub rulings: recover::Rulings,
}

/// A plan that the steward has yet to read.
pub struct DraftPlan {
    plan: recover::Plan,
    pub findings: Findings,
    seed: Vec<u8>,
}

impl DraftPlan {
    pub fn era(&self) -> Era {
        self.plan.decree().era
    }
}

/// A plan that the steward has signed.
#[derive(Clone)]
pub struct SignedPlan {
    pub plan: recover::Plan,
    pub findings: Findings,
    pub seed: Arc<[u8]>,
}

/// Where the tools run, and what happens while they do.
pub trait Scene {
    fn world(&mut self) -> &mut World;

    fn is_reachable(&self, _node: usize) -> bool {
        true
    }

    /// Runs before each round of calls, and with none before each request to the roster.
    /// It returns whether the tool goes on, and does not crash.
    fn before(&mut self, _calls: &[(&NodeInfo, Call)]) -> Result<bool, Failure> {
        Ok(true)
    }

    fn plan_recovery(&mut self, inputs: PlanInputs) -> Result<Result<SignedPlan, recover::Error>, Failure>
    where
        Self: Sized,
    {
        Ok(self.draft_recovery(inputs)?.map(|draft| self.world().sign_plan(draft)))
    }

    fn draft_recovery(&mut self, inputs: PlanInputs) -> Result<Result<DraftPlan, recover::Error>, Failure>
    where
        Self: Sized,
    {
        let world = self.world();
        let given = inputs.at.iter().chain(&inputs.heir);
        let options = Options {
            founding: world.founding.clone(),
            courier: world.new_key(),
            lost: inputs.lost.iter().map(|node| world.key_of(*node).to_string()).collect(),
            lost_silent: !inputs.awaits_silent,
            urls: given.map(|node| (world.key_of(*node).to_string(), format!("n{node}"))).collect(),
            heir: inputs.heir.map(|node| world.key_of(node)),
            stewards: Vec::new(),
            silent_urls: Vec::new(),
            awaited_url: None,
            now: world.time(),
            replace: inputs.replace,
            earlier: Earlier {
                applied: inputs.earlier,
                signed: inputs.signed,
                never_applied: inputs.never_applied,
                plans: inputs.plans,
            },
            rulings: inputs.rulings,
            spread: &in_turn,
        };
        let files = inputs.backups.into_iter().map(|kwb| (kwb.name, Cursor::new(kwb.bytes))).collect();
        let mut seed = Vec::new();
        let planned = Tool::run(self, "plan", |tool| recover::plan(tool, options, files, &mut seed))?;
        let world = self.world();
        if planned.as_ref().is_ok_and(|(plan, _)| plan.stewards().keys != [world.roster.owner.public()]) {
            return Err(Failure::Tool("the plan lacks a change of stewards".into()));
        }
        Ok(planned.map(|(plan, findings)| DraftPlan { plan, findings, seed }))
    }

    fn apply_plan(&mut self, signed: &SignedPlan) -> Result<Result<Applied, recover::Error>, Failure>
    where
        Self: Sized,
    {
        Tool::run(self, "apply", |tool| recover::apply(tool, &signed.plan, Cursor::new(signed.seed.clone())))
    }
}

impl Scene for World {
    fn world(&mut self) -> &mut World {
        self
    }
}

impl World {
    /// Backs up a node. If it runs, it goes on between the steps.
    pub fn take_backup(&mut self, node: usize) -> Result<Kwb, Failure> {
        let failed =
            |error: keelway_store::StoreError| Failure::Tool(format!("n{node}'s backup fails: {error}"));
        let (disk, key, time) = (self.hosts[node].disk.clone(), self.key_of(node), self.clock(node).wall);
        let unapplied = match &self.hosts[node].process {
            Some(process) => process.node.unapplied(Prefix::default()),
            None => {
                JournalTail::read(&disk, self.founding.clone(), Prefix::default()).map_err(failed)?.unapplied
            }
        };
        let mut backup = keelway_core::begin_backup(
            (&disk, unapplied),
            self.founding.clone(),
            key,
            time,
            Prefix::default(),
        )
        .map_err(failed)?;
        let mut bytes = Vec::new();
        while let Some(more) = backup.next(&disk).map_err(failed)? {
            bytes.extend(more);
            self.run_for(self.plan.read)?;
        }
        Ok(Kwb { name: format!("n{node} at {:.3?}", self.now), bytes: bytes.into() })
    }

    /// The owner resumes its namespace, and demands a number.
    pub fn resume(&mut self, user: usize, app: &App, era: Era, open: bool) -> Result<Seq, Failure> {
        let draft = Draft::new(app.ns, &app.owner, Action::change(Change::Resume { era, open }));
        match self.send_thaw(user, draft)? {
            Outcome::Saved(seq) => Ok(seq),
            other => Err(self.stuck(&format!("a resumption of {:?} is {other}", app.ns))),
        }
    }

    /// Sends a resumption or a takeover, and signs it again as clients do.
    pub fn send_thaw(&mut self, user: usize, draft: Draft) -> Result<Outcome, Failure> {
        let sent = self.send(user, draft.clone(), crate::world::PATIENCE);
        let outcome = self.await_outcome(sent)?;
        draft.naming_what_was_kept(outcome).map_or(Ok(outcome), |again| self.send_thaw(user, again))
    }

    pub fn sign_plan(&mut self, DraftPlan { mut plan, findings, seed }: DraftPlan) -> SignedPlan {
        assert!(plan.sign(&self.roster.owner), "it is a steward");
        self.truth.decrees.push(plan.decree().clone());
        self.describe(&plan);
        SignedPlan { plan, findings, seed: seed.into() }
    }

    fn describe(&self, plan: &recover::Plan) {
        let decree = plan.decree();
        let lost = Vec::from_iter(decree.lost.iter().filter_map(|key| self.node_with(*key)));
        say!(self, Story, "-- the decree of era {} is signed, with {lost:?} lost", decree.era);
        for new in &decree.committees {
            let members =
                Vec::from_iter(new.members.iter().filter_map(|(member, _)| self.node_with(member.node)));
            say!(self, Story, "-- it seats {} on {members:?}, and keeps {:?}", new.committee, new.keeps);
        }
    }

    pub(crate) fn send_call(&mut self, user: usize, node: usize, call: &Call) -> Socket {
        let socket = self.dial(Party::User(user), Party::Node(node), false);
        say!(self, Messages, "u{user} > s{} at n{node} {:?}", socket.connection, call.step);
        self.calls.tools.insert(socket, None);
        if let keelway_format::recovery::Step::Load { era, part, .. } = &call.step
            && let Ok(part) = decode(part)
        {
            self.truth.releases.see_seed(*era, &part);
        }
        self.transmit(socket, encode(&Request::Recover { tag: 1, call: Box::new(call.clone()) }), None);
        socket
    }

    /// Returns whether the socket is a tool's. Each of those carries one call, and ends with its reply or without one.
    pub(crate) fn tool_hears(&mut self, socket: Socket, bytes: Option<&[u8]>) -> bool {
        let Some(slot) = self.calls.tools.get_mut(&socket) else { return false };
        let reply = bytes.map(|bytes| decode(bytes).expect("what was encoded decodes"));
        if matches!(reply, None | Some(Reply::Recovered { .. } | Reply::Declined { .. })) {
            slot.get_or_insert(reply);
        }
        true
    }
}

/// One run of `recover plan` or `recover apply`.
struct Tool<'a, S> {
    scene: &'a mut S,
    user: usize,
    /// Its clients of only some nodes.
    narrow: BTreeMap<Vec<usize>, usize>,
    ends_by: Duration,
    endurance: recover::Endurance,
    /// That of the last request.
    time_out: Duration,
    failure: Option<Failure>,
}

impl<'a, S: Scene> Tool<'a, S> {
    fn run<T>(
        scene: &'a mut S,
        name: &str,
        work: impl FnOnce(&mut Self) -> Result<T, recover::Error>,
    ) -> Result<Result<T, recover::Error>, Failure> {
        let nodes = Vec::from_iter(scene.world().nodes().filter(|node| scene.is_reachable(*node)));
        let world = scene.world();
        world.tell(&format!("`recover {name}` starts"));
        let (user, ends_by) = (world.user(&nodes, false), world.now + MAX_RUN);
        let mut tool = Self {
            scene,
            user,
            narrow: BTreeMap::new(),
            ends_by,
            endurance: Default::default(),
            time_out: CALL_TIME_OUT,
            failure: None,
        };
        let result = work(&mut tool);
        let world = tool.scene.world();
        tool.narrow.into_values().chain([user]).for_each(|user| world.dismiss(user));
        world.tell(&result.as_ref().map_or_else(
            |why| format!("`recover {name}` fails: {why}"),
            |_| format!("`recover {name}` succeeds"),
        ));
        tool.failure.map_or(Ok(result), Err)
    }

    /// A client of those of these nodes that are in reach, or else its usual one.
    fn client_of(&mut self, nodes: &[&NodeInfo]) -> usize {
        let mut nodes =
            Vec::from_iter(nodes.iter().filter_map(|info| self.scene.world().node_with(info.key)));
        nodes.retain(|node| self.scene.is_reachable(*node));
        if nodes.is_empty() {
            return self.user;
        }
        *self.narrow.entry(nodes).or_insert_with_key(|nodes| self.scene.world().user(nodes, false))
    }

    /// Lets the scene act, and then takes `step`. A failure stops the tool, and is reported in place of its result.
    fn step<T>(
        &mut self,
        calls: &[(&NodeInfo, Call)],
        step: impl FnOnce(&mut S, usize) -> Result<T, Failure>,
    ) -> Result<T, Stopped> {
        self.time_out = if calls.is_empty() { ROSTER_TIME_OUT } else { CALL_TIME_OUT };
        let goes_on = self.scene.before(calls);
        self.watch(|scene, user| goes_on?.then(|| step(scene, user)).transpose())?.ok_or(Stopped)
    }

    fn watch<T>(&mut self, step: impl FnOnce(&mut S, usize) -> Result<T, Failure>) -> Result<T, Stopped> {
        let world = self.scene.world();
        world.churn.disturb();
        let result = match world.now < self.ends_by {
            true => step(self.scene, self.user),
            false => Err(world.stuck("a step of a recovery never ends")),
        };
        result.map_err(|failure| {
            self.failure.get_or_insert(failure);
            Stopped
        })
    }
}

impl<S: Scene> recover::Network for Tool<'_, S> {
    fn call(&mut self, calls: &[(&NodeInfo, Call)]) -> Result<Vec<Option<Reply>>, Stopped> {
        self.step(calls, |scene, user| {
            let send = |(info, call): &(&NodeInfo, Call)| {
                let node = scene.world().node_with(info.key).filter(|node| scene.is_reachable(*node))?;
                Some(scene.world().send_call(user, node, call))
            };
            let sockets = Vec::from_iter(calls.iter().map(send));
            let world = scene.world();
            world.run_until(CALL_TIME_OUT, |world| world.calls.tools.values().all(Option::is_some))?;
            let end = |socket: Option<Socket>| {
                world.hang_up(socket?);
                world.calls.tools.remove(&socket?)??
            };
            Ok(sockets.into_iter().map(end).collect())
        })
    }

    fn read_roster(&mut self, via: &[&NodeInfo]) -> Result<Option<Vec<Entry>>, Stopped> {
        let user = self.client_of(via);
        self.step(&[], |scene, _| {
            let world = scene.world();
            let read = world.call(user, Command::Read(Read::new(world.network).from(1)));
            world.run_until(ROSTER_TIME_OUT, |world| world.reading(read).end.is_some())?;
            let entries = match &world.reading(read).end {
                Some(Ok(()) | Err(ReadError::NotFound)) => Some(world.reading(read).entries.clone()),
                _ => None,
            };
            world.cancel(read);
            Ok(entries)
        })
    }

    fn submit(&mut self, write: &Write, via: &[&NodeInfo]) -> Result<Option<Verdict>, Stopped> {
        let user = self.client_of(via);
        self.step(&[], |scene, _| {
            let world = scene.world();
            let sent = world.submit(user, write, ROSTER_TIME_OUT);
            Ok(match world.await_outcome(sent)? {
                Outcome::Saved(seq) => Some(Verdict::Saved(seq)),
                Outcome::Refused(why) => Some(Verdict::Refused(why)),
                Outcome::NotYet(_) | Outcome::Unknown(_) => None,
            })
        })
    }

    fn pause(&mut self, failures: u32) -> Result<(), Stopped> {
        self.watch(|scene, _| scene.world().run_for(ms(100)))?;
        self.endurance.check(failures, self.scene.world().now, self.time_out)
    }

    fn nonce(&mut self) -> u64 {
        self.scene.world().dice.of(Source::Stewards).seed()
    }
}
