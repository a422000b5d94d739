//! Recovery by decree, from the nodes' side. The stewards' tools are the real ones.

mod batches;
mod clearing;
mod commits;
mod crashes;
mod drops;
mod freezing;
mod heirs;
mod histories;
mod kept;
mod lasting;
mod latecomers;
mod leftovers;
mod losses;
mod outsiders;
mod repeats;
mod replays;
mod returns;
mod rosters;
mod seating;
mod settings;
mod stewards;
mod storing;
mod surveys;
mod tails;
mod withheld;

use crate::stage::*;
use keelway_format::recovery::{Call, Step};
use keelway_format::{Era, NodeInfo, Prefix};
use keelway_protocol::{Command, Read, ReadError, Start};
use keelway_sim::{App, Detail, Failure, Kwb, Plan, PlanInputs, Scene, SignedPlan, World, ms};

const H: usize = 7;
const I: usize = 8;

const WRONG_LOG: &str = "the log is the seed's";
const TWO_HISTORIES: &str = "every member holds";
const OLD_ERA_SAVES: &str = "a replaced committee saves nothing";

/// The auction's committee, which A, B and C found.
fn left() -> Prefix {
    Prefix::nth(0, 1)
}

/// The other one, which D, E and F found.
fn right() -> Prefix {
    Prefix::nth(1, 1)
}

fn two_committees(nodes: usize) -> Plan {
    Plan::calm(nodes, &[&[A, B, C], &[D, E, F]])
}

/// A stage whose roster is open, and is under `roster`. The auction holds the bid "first".
fn staged(plan: Plan, roster: Prefix) -> Result<Stage, Failure> {
    let first = seed() << 16;
    let fits = |seed: &u64| roster.covers(World::new(plan.clone(), *seed, Detail::Nothing).network());
    let mut stage = Stage::seeded(plan.clone(), (first..).find(fits).expect("the seeds never end"))?;
    stage.create(A, &stage.world.roster.clone())?;
    stage.bid(A, "first")?;
    stage.settle()?;
    Ok(stage)
}

/// Calls `hook` with the steps of each round of calls. The tool crashes once that returns false.
struct Meddler<'a, F>(&'a mut World, F);

impl<F: FnMut(&mut World, &[&Step]) -> Result<bool, Failure>> Scene for Meddler<'_, F> {
    fn world(&mut self) -> &mut World {
        self.0
    }

    fn before(&mut self, calls: &[(&NodeInfo, Call)]) -> Result<bool, Failure> {
        (self.1)(self.0, &Vec::from_iter(calls.iter().map(|(_, call)| &call.step)))
    }
}

fn is_clear(steps: &[&Step]) -> bool {
    steps.iter().any(|step| matches!(step, Step::Clear { .. }))
}

fn tool_failed(why: impl ToString) -> Failure {
    Failure::Tool(why.to_string())
}

impl Stage {
    /// Waits until all that is saved is in every member's checkpoint.
    fn settle(&mut self) -> Verdict {
        self.run_for(ms(7_000))
    }

    fn carve_auction(&mut self) -> Verdict {
        self.world.carve(left(), self.child())
    }

    fn move_auction(&mut self, nodes: &[usize]) -> Verdict {
        self.world.move_to(self.child(), nodes)
    }

    fn lose(&mut self, nodes: &[usize]) -> Verdict {
        nodes.iter().for_each(|node| self.kill(*node));
        self.run_for(ms(3_000))
    }

    /// Starts these nodes on empty disks.
    fn renew(&mut self, nodes: &[usize]) -> Verdict {
        nodes.iter().for_each(|node| self.wipe(*node));
        nodes.iter().for_each(|node| self.start(*node));
        self.run_for(ms(3_000))
    }

    fn backups(&mut self, nodes: &[usize]) -> Result<Vec<Kwb>, Failure> {
        nodes.iter().map(|node| self.take_backup(*node)).collect()
    }

    /// Plans from a fresh backup of every node that runs and is not named lost, and from these others.
    fn plan_with(&mut self, mut inputs: PlanInputs) -> Result<SignedPlan, Failure> {
        let heard = self.nodes().filter(|node| self.is_running(*node) && !inputs.lost.contains(node));
        inputs.backups.extend(self.backups(&Vec::from_iter(heard))?);
        self.world.plan_recovery(inputs)?.map_err(tool_failed)
    }

    fn apply(&mut self, plan: &SignedPlan) -> Verdict {
        self.world.apply_plan(plan)?.map(drop).map_err(tool_failed)
    }

    /// Applies the plan, and crashes before the first round of calls for which `stops` holds.
    fn apply_until(&mut self, plan: &SignedPlan, stops: impl Fn(&[&Step]) -> bool) -> Verdict {
        let result = Meddler(self, |_: &mut World, steps: &[&Step]| Ok(!stops(steps))).apply_plan(plan)?;
        match result {
            Err(keelway_recover::Error::Stopped(_)) => Ok(()),
            other => Err(other.map_or_else(tool_failed, |_| Failure::Unexpected("the tool is stopped"))),
        }
    }

    /// Applies a plan that replaces the roster, and crashes before its first write to that.
    fn apply_until_recording(&mut self, plan: &SignedPlan) -> Verdict {
        self.apply_until(plan, |steps| steps.is_empty())?;
        self.run_for(ms(15_000))
    }

    fn recover(&mut self) -> Result<SignedPlan, Failure> {
        self.recover_with(PlanInputs::default())
    }

    fn recover_with(&mut self, inputs: PlanInputs) -> Result<SignedPlan, Failure> {
        let plan = self.plan_with(inputs)?;
        self.apply(&plan)?;
        Ok(plan)
    }

    /// The nodes that the plan seats on `committee`.
    fn heirs(&self, plan: &SignedPlan, committee: Prefix) -> Vec<usize> {
        let new = plan.plan.decree().committees.iter().filter(|new| new.committee == committee);
        new.flat_map(|new| &new.members).filter_map(|(member, _)| self.node_with(member.node)).collect()
    }

    fn reopen(&mut self, via: usize, era: Era) -> Verdict {
        let (user, app) = (self.via(via), self.app.clone());
        self.resume(user, &app, era, true).map(drop)
    }

    fn read(&mut self, via: usize, read: Read) -> Result<Result<Vec<String>, ReadError>, Failure> {
        let user = self.via(via);
        let id = self.call(user, Command::Read(read));
        self.demand("a log is read", |world| world.reading(id).end.is_some())?;
        let payloads = self.reading(id).entries.iter().filter_map(|entry| entry.write.payload());
        let texts = payloads.map(|bytes| String::from_utf8_lossy(bytes).into_owned()).collect();
        Ok(self.reading(id).end.clone().expect("it has ended").map(|()| texts))
    }

    fn expect_log(&mut self, via: usize, app: &App, payloads: &[&str]) -> Verdict {
        let read = self.read(via, Read { from: Start::Earliest, ..Read::new(app.ns).key(&app.owner) })?;
        self.tell(&format!("the log is {read:?}"));
        expect(read.is_ok_and(|read| read == payloads), WRONG_LOG)
    }

    /// As [`Stage::end_in`], and the frozen log must have these bids already.
    fn end_with_seed(mut self, era: Era, via: usize, bids: &[&str]) -> Verdict {
        self.judge_afresh();
        self.expect_log(via, &self.app.clone(), bids)?;
        self.end_in(era, via, bids)
    }

    fn has_archived(&self, node: usize, payload: &str) -> bool {
        let holds = |file: &Vec<u8>| file.windows(payload.len()).any(|bytes| bytes == payload.as_bytes());
        let is_sound = |file: &Vec<u8>| {
            keelway_recover::backup::verify(
                self.network(),
                std::io::Cursor::new(file),
                &keelway_recover::backup::in_turn,
            )
            .is_ok()
        };
        self.hosts[node].memory.archives().values().any(|file| holds(file) && is_sound(file))
    }

    /// Resumes the auction in `era`, demands that it holds just these bids and takes another, and judges the world.
    fn end_in(mut self, era: Era, via: usize, bids: &[&str]) -> Verdict {
        self.judge_afresh();
        self.reopen(via, era)?;
        self.bid(via, "last")?;
        self.expect_log(via, &self.app.clone(), &[bids, &["last"]].concat())?;
        self.end()
    }
}
