//! Steps that wait for their result, from which scripts are written.

use crate::dice::{Source, ms};
use crate::world::{Failure, PATIENCE, World};
use keelway_core::{Command, ReplicaStatus};
use keelway_format::{Action, Body, FirstPolicy, NsId, Prefix, SecretKey, Seq, Time, Write, WriteId};
use keelway_protocol::{self as protocol, Answer, Draft, Id, Outcome, Question, Read, ReadError};
use std::time::Duration;

/// How often a script looks again at a state that it waits for.
const GLANCE: Duration = ms(20);

/// A namespace and its owner.
#[derive(Clone, Debug)]
pub struct App {
    pub ns: NsId,
    pub owner: SecretKey,
    pub first: FirstPolicy,
}

impl App {
    pub fn new(owner: SecretKey, first: FirstPolicy) -> Self {
        Self { ns: first.id(), owner, first }
    }

    pub fn creation(&self) -> Action {
        Action::Create(Box::new(self.first.clone()))
    }
}

impl World {
    pub fn new_key(&mut self) -> SecretKey {
        SecretKey::from_seed(self.dice.of(Source::Keys).bytes())
    }

    /// An app whose ID starts with `prefix`. Its namespace does not exist yet.
    pub fn app_under(&mut self, prefix: Prefix) -> App {
        let owner = self.new_key();
        let mut firsts = (0..).map(|n| FirstPolicy::plain(self.network, owner.public(), &format!("app {n}")));
        let first = firsts.find(|first| prefix.covers(first.id())).expect("the names never end");
        App::new(owner, first)
    }

    /// A write with an automatic ID.
    pub fn sign(&mut self, ns: NsId, key: &SecretKey, action: Action, deadline: Time) -> Write {
        Body::new(ns, WriteId::Auto { deadline, nonce: self.dice.of(Source::Nonces).seed() }, action)
            .sign(key)
    }

    pub fn submit(&mut self, user: usize, write: &Write, timeout: Duration) -> Id {
        self.call(user, protocol::Command::Submit { write: write.clone(), timeout })
    }

    pub fn send(&mut self, user: usize, draft: Draft, timeout: Duration) -> Id {
        self.call(user, protocol::Command::Write { draft, timeout })
    }

    pub fn await_outcome(&mut self, write: Id) -> Result<Outcome, Failure> {
        self.run_until(2 * PATIENCE, |world| world.outcome(write).is_some())?;
        self.outcome(write).ok_or_else(|| self.stuck("a write outlives its time-out"))
    }

    /// Writes, and demands a number.
    pub fn save(&mut self, user: usize, ns: NsId, key: &SecretKey, action: Action) -> Result<Seq, Failure> {
        let write = self.send(user, Draft::new(ns, key, action), PATIENCE);
        match self.await_outcome(write)? {
            Outcome::Saved(seq) => Ok(seq),
            other => Err(self.stuck(&format!("a write to {ns:?} is {other}"))),
        }
    }

    pub fn ask(
        &mut self,
        user: usize,
        app: &App,
        question: Question,
        timeout: Duration,
    ) -> Result<Result<Answer, ReadError>, Failure> {
        let id = self.call(
            user,
            protocol::Command::Ask { ns: app.ns, access: (&app.owner).into(), question, timeout },
        );
        self.run_until(2 * timeout, |world| world.calls.answers.contains_key(&id))?;
        self.calls.answers.remove(&id).ok_or_else(|| self.stuck("a question outlives its time-out"))
    }

    /// The lowest number that the owner can read, or one past the deletion.
    pub fn floor(&mut self, user: usize, app: &App) -> Result<Seq, Failure> {
        let read = Read { to: Some(1), ..Read::new(app.ns).key(&app.owner).from(1) };
        let id = self.call(user, protocol::Command::Read(read));
        self.demand("a first entry is read", |world| world.reading(id).end.is_some())?;
        match self.reading(id).end.clone() {
            Some(Ok(())) => Ok(1),
            Some(Err(ReadError::Trimmed { floor })) => Ok(floor),
            Some(Err(ReadError::Deleted { at })) => Ok(at + 1),
            other => Err(self.stuck(&format!("reading {:?} came to {other:?}", app.ns))),
        }
    }

    pub fn replica(&self, node: usize, committee: Prefix) -> Option<ReplicaStatus> {
        let name = committee.to_string();
        self.status(node)?.replicas.into_iter().find(|replica| replica.committee == name)
    }

    /// The node that leads in the highest term.
    pub fn leader(&self, committee: Prefix) -> Option<usize> {
        let term =
            |node| self.replica(node, committee).filter(|replica| replica.leads).map(|replica| replica.term);
        self.nodes().filter_map(|node| Some((term(node)?, node))).max().map(|(_, node)| node)
    }

    /// Takes `step` now and then until it says that it is done, which must be within a minute.
    pub fn insist(&mut self, what: &str, mut step: impl FnMut(&mut Self) -> bool) -> Result<(), Failure> {
        let end = self.now + PATIENCE;
        while !step(self) {
            if self.now > end {
                return Err(self.stuck(what));
            }
            self.run_for(GLANCE)?;
        }
        Ok(())
    }

    /// From now on every job and message takes just its usual time, so that the times of two runs can be compared.
    pub fn remove_jitter(&mut self) {
        self.dice.is_steady = true;
    }

    /// Gives a command to whoever leads `committee`, and returns whether it was taken.
    pub fn command_leader(&mut self, committee: Prefix, command: Command) -> bool {
        self.leader(committee).is_some_and(|leader| self.command(leader, command))
    }

    pub fn make_leader(&mut self, committee: Prefix, node: usize) -> Result<(), Failure> {
        let transfer = Command::Transfer { committee, to: Some(self.key_of(node)) };
        self.insist("a transfer of leadership", |world| {
            let is_done = world.leader(committee) == Some(node);
            if !is_done {
                world.command_leader(committee, transfer.clone());
            }
            is_done
        })?;
        self.run_for(GLANCE)
    }

    /// Creates the roster through `via`, unless a node has read it already. A move ends only once it is recorded there.
    pub fn open_roster(&mut self, via: usize) -> Result<(), Failure> {
        if self.nodes().filter_map(|node| self.status(node)).all(|status| status.roster_size == 0) {
            let (user, roster) = (self.user(&[via], false), self.roster.clone());
            self.save(user, roster.ns, &roster.owner, roster.creation())?;
        }
        Ok(())
    }

    pub fn move_to(&mut self, committee: Prefix, nodes: &[usize]) -> Result<(), Failure> {
        if !committee.covers(self.network) && keelway_marks::rule("core.joint_charters_are_read_back") {
            self.open_roster(nodes[0])?;
        }
        let mut keys: Vec<_> = nodes.iter().map(|node| self.key_of(*node)).collect();
        keys.sort_unstable();
        let command = Command::Move { committee, nodes: keys.clone() };
        self.insist("the start of a move", |world| world.command_leader(committee, command.clone()))?;
        self.insist("the end of a move", |world| {
            let leader = world.leader(committee).filter(|leader| nodes.contains(leader));
            leader.and_then(|leader| world.replica(leader, committee)).is_some_and(|mut replica| {
                replica.members.sort_unstable();
                replica.members == keys && replica.outgoing.is_empty() && replica.commit == replica.last_index
            })
        })?;
        self.run_for(5 * GLANCE)
    }

    pub fn carve(&mut self, parent: Prefix, prefix: Prefix) -> Result<(), Failure> {
        self.insist("the start of a carve-out", |world| {
            world.command_leader(parent, Command::Carve { prefix })
        })?;
        self.insist("a birth", |world| world.leader(prefix).is_some())?;
        self.run_for(5 * GLANCE)
    }
}
