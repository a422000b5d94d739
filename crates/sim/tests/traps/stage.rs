//! What every script starts from.

use keelway_format::{Action, Change, Prefix, Role, SecretKey, Seq, Write};
use keelway_marks::without_rule;
use keelway_protocol::{Draft, Outcome};
use keelway_sim::{App, Detail, Failure, Plan, World, ms};
use std::cell::Cell;
use std::ops::{Deref, DerefMut};

pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;
pub const D: usize = 3;
pub const E: usize = 4;
pub const F: usize = 5;
pub const G: usize = 6;

pub const LOST: &str = "acknowledged at";
pub const REFUSED_BUT_SAVED: &str = "is a write that was refused";
pub const UNAUTHORIZED: &str = "is not allowed";
pub const LED_TWICE: &str = "which was led before";
pub const CHURN: &str = "keep growing";
pub const STUCK: &str = "no progress";

pub type Verdict = Result<(), Failure>;

const SEEDS_TRIED: u64 = 8;

thread_local! {
    /// The seed of the next stage.
    static SEED: Cell<u64> = std::env::var("STAGE_SEED").map_or(0, |seed| seed.parse().expect("a number")).into();
    static PAGES: Cell<Pages> = const { Cell::new(Pages::Ordinary) };
}

/// What has come of [`Stage::keep_pages`] in the running script.
#[derive(Clone, Copy, PartialEq)]
enum Pages {
    Ordinary,
    Kept,
    DroppedAnyway,
}

pub fn seed() -> u64 {
    SEED.get()
}

/// Makes a stage with this seed, for a script that judges many runs together.
pub fn with_seed<T>(seed: u64, make: impl FnOnce() -> T) -> T {
    let before = SEED.replace(seed);
    let made = make();
    SEED.set(before);
    made
}

/// The script passes. One that keeps pages runs again with some dropped.
#[track_caller]
pub fn holds(script: impl Fn() -> Verdict) {
    let outer = PAGES.replace(Pages::Ordinary);
    script().unwrap_or_else(|failure| panic!("{failure}"));
    if PAGES.replace(Pages::DroppedAnyway) == Pages::Kept {
        script().unwrap_or_else(|failure| panic!("with pages dropped: {failure}"));
    }
    PAGES.set(outer);
}

/// The script passes, and without `rule` it fails with `broken` in its message.
///
/// Whether a race falls so that the rule matters depends on the seed. If the first does not show it, one of the next
/// seven must, and with the rule the script must pass on all eight.
///
/// A gateway that leaves a member which gives it nothing makes up for many rules after a second or two. Where it does,
/// the script must pass without that remedy, and fail once `rule` goes too.
#[track_caller]
pub fn needs(rule: &'static str, broken: &str, script: impl Fn() -> Verdict) {
    let [first, second] = ["gateway.sources_have_witnesses", "gateway.stalls_are_probed"]
        .map(|remedy| if remedy == rule { "" } else { remedy });
    let unaided = || without_rule(first, || without_rule(second, &script));
    let breaks = |verdict: &Verdict| verdict.as_ref().is_err_and(|why| why.to_string().contains(broken));
    let (start, mut verdicts) = (SEED.get(), Vec::new());
    for seed in start..start + SEEDS_TRIED {
        SEED.set(seed);
        println!("\nSTAGE_SEED={seed}");
        holds(&script);
        println!("\nNow without {rule}:");
        let mut verdict = without_rule(rule, &script);
        if !breaks(&verdict) {
            println!("\nNow without the gateway's remedies, and then without {rule} too:");
            holds(unaided);
            verdict = without_rule(rule, unaided);
        }
        if breaks(&verdict) {
            if seed > start {
                (seed + 1..start + SEEDS_TRIED).for_each(|later| with_seed(later, || holds(&script)));
            }
            return SEED.set(start);
        }
        verdicts.push(verdict.map_err(|why| why.to_string()));
    }
    panic!("without {rule}: {verdicts:?}");
}

/// The script passes, and it [`needs`] `rule` once `backstop` is gone, which would make up for it.
#[track_caller]
pub fn needs_beside(backstop: &'static str, rule: &'static str, broken: &str, script: impl Fn() -> Verdict) {
    holds(&script);
    without_rule(backstop, || needs(rule, broken, script));
}

/// As [`needs`], for a rule that clearances would make up for in this script.
#[track_caller]
pub fn needs_without_clearances(rule: &'static str, broken: &str, script: impl Fn() -> Verdict) {
    needs_beside("raft.cold_quorums_need_a_clearance", rule, broken, script);
}

/// As [`needs`], for a script in which a restarted member must have forgotten what was committed. That is so only of
/// its last batches, which are hard to aim at, so the rule is removed from members that forget all since a checkpoint.
#[track_caller]
pub fn needs_after_forgetting(rule: &'static str, broken: &str, script: impl Fn() -> Verdict) {
    holds(&script);
    needs(rule, broken, || without_rule("core.commits_are_journalled", &script));
}

/// As [`holds`], once with the leader as the member that serves, and once with a follower.
#[track_caller]
pub fn holds_at_each_member(script: impl Fn(usize) -> Verdict) {
    holds(|| [A, B].into_iter().try_for_each(&script));
}

/// The same for [`needs`].
#[track_caller]
pub fn needs_at_each_member(rule: &'static str, broken: &str, script: impl Fn(usize) -> Verdict) {
    for member in [A, B] {
        println!("\nServed by n{member}:");
        needs(rule, broken, || script(member));
    }
}

/// Runs a script among gateways that send every write at once. No leader may count on them to heed its credit.
pub fn heedless(script: impl FnOnce() -> Verdict) -> Verdict {
    without_rule("gateway.writes_need_credit", script)
}

/// Runs a test in which moves end unannounced. Otherwise the roster and the outsiders would pass on the news too.
pub fn unannounced(test: impl FnOnce()) {
    without_rule("core.joint_charters_are_read_back", || {
        without_rule("core.outsiders_keep_joint_charters", test)
    });
}

pub fn expect(is_so: bool, what: &'static str) -> Verdict {
    if is_so { Ok(()) } else { Err(Failure::Unexpected(what)) }
}

/// As [`expect`], for a wait or a gap that a dropped page may rightly cause.
pub fn expect_while_pages_are_kept(is_so: bool, what: &'static str) -> Verdict {
    expect(is_so || PAGES.get() == Pages::DroppedAnyway, what)
}

/// The first committee, when there is only one.
pub fn root() -> Prefix {
    Prefix::default()
}

/// Seven nodes, of which A, B and C are the only committee.
pub fn plan() -> Plan {
    Plan::calm(7, &[&[A, B, C]])
}

/// A network led by A, with an auction whose entry 2 grants its bidder.
pub struct Stage {
    pub world: World,
    pub app: App,
    pub bidder: SecretKey,
}

impl Deref for Stage {
    type Target = World;
    fn deref(&self) -> &World {
        &self.world
    }
}

impl DerefMut for Stage {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}

impl Stage {
    pub fn new() -> Result<Self, Failure> {
        Self::with(plan())
    }

    /// The same, where D sends its queries to `member`.
    pub fn served_by(member: usize) -> Result<Self, Failure> {
        Self::with(plan().near(member, [D]))
    }

    pub fn with(plan: Plan) -> Result<Self, Failure> {
        Self::seeded(plan, SEED.get())
    }

    pub fn seeded(plan: Plan, seed: u64) -> Result<Self, Failure> {
        Self::prepared(plan, seed, |_| {})
    }

    /// With no jitter from the start, so that no member has ever measured a lucky round trip.
    pub fn steady(plan: Plan) -> Result<Self, Failure> {
        Self::prepared(plan, SEED.get(), World::remove_jitter)
    }

    fn prepared(plan: Plan, seed: u64, prepare: fn(&mut World)) -> Result<Self, Failure> {
        let first = Prefix::nth(0, plan.committees.len().ilog2() as u16);
        let detail =
            if std::env::var_os("TRACE_MESSAGES").is_some() { Detail::Messages } else { Detail::Story };
        let mut world = World::new(plan, seed, detail);
        prepare(&mut world);
        let (app, bidder) = (world.app_under(first), world.new_key());
        let mut stage = Self { world, app, bidder };
        stage.make_leader(first, A)?;
        stage.create(A, &stage.app.clone())?;
        stage.change(Change::Grant { role: Role::Writer, keys: vec![stage.bidder.public()] })?;
        stage.run_for(ms(500))?;
        Ok(stage)
    }

    /// The committee that the auction has if it is carved out.
    pub fn child(&self) -> Prefix {
        Prefix::whole(self.app.ns)
    }

    /// A user who knows one node.
    pub fn via(&mut self, node: usize) -> usize {
        self.user(&[node], false)
    }

    pub fn create(&mut self, node: usize, app: &App) -> Result<Seq, Failure> {
        let user = self.via(node);
        self.save(user, app.ns, &app.owner, app.creation())
    }

    pub fn change(&mut self, change: Change) -> Result<Seq, Failure> {
        let user = self.via(A);
        self.world.save(user, self.app.ns, &self.app.owner, Action::change(change))
    }

    /// Runs `write`, and loses the notices of commits that leave with its receipt, as a leader does that fails just then.
    pub fn unnoticed<T>(&mut self, write: impl FnOnce(&mut Self) -> T) -> T {
        self.hosts.iter_mut().for_each(|host| host.withholds.push("Committed"));
        let written = write(self);
        self.hosts.iter_mut().for_each(|host| _ = host.withholds.pop());
        written
    }

    /// Demands a number for a bid.
    pub fn bid(&mut self, node: usize, text: &'static str) -> Result<Seq, Failure> {
        let user = self.via(node);
        self.world.save(user, self.app.ns, &self.bidder, Action::data(text))
    }

    /// Gives a bid ten seconds, which is time enough for any election.
    pub fn try_bid(&mut self, node: usize, text: &'static str) -> Result<Outcome, Failure> {
        let (user, draft) = (self.via(node), Draft::data(self.app.ns, &self.bidder, text));
        let bid = self.send(user, draft, ms(10_000));
        self.await_outcome(bid)
    }

    /// A bid that may land for so long.
    pub fn signed_bid(&mut self, text: &'static str, lifetime_ms: u64) -> Write {
        let deadline = self.time().plus_ms(lifetime_ms);
        self.world.sign(self.app.ns, &self.bidder, Action::data(text), deadline)
    }

    pub fn offer(&mut self, node: usize, write: &Write) -> Result<Outcome, Failure> {
        let user = self.via(node);
        let write = self.submit(user, write, ms(10_000));
        self.await_outcome(write)
    }

    pub fn restart(&mut self, node: usize) {
        self.kill(node);
        self.start(node);
    }

    /// Has A lead again after every member has started with its clock so far ahead, and so believes it.
    pub fn restart_with_clocks(&mut self, clock_ms: i64) -> Verdict {
        for node in [A, B, C] {
            self.hosts[node].clock_ms = clock_ms;
            self.restart(node);
        }
        self.make_leader(root(), A)
    }

    /// Makes the node's index durable as it stands, as its next checkpoint would.
    pub fn checkpoint(&mut self, node: usize) {
        self.hosts[node].memory.disk().index.write(Default::default(), true).expect("the disk works");
    }

    /// Loses what waits on the links that are cut, and cuts off `nodes` instead.
    pub fn isolate_instead(&mut self, nodes: &[usize]) {
        self.lose_waiting();
        self.mend();
        self.isolate(nodes);
    }

    /// For a script that counts its readers' waits or gaps. [`holds`] runs it both ways.
    pub fn keep_pages(&mut self) {
        if PAGES.get() != Pages::DroppedAnyway {
            PAGES.set(Pages::Kept);
            self.world.keep_pages();
        }
    }

    pub fn term(&self, node: usize) -> u64 {
        self.replica(node, root()).map_or(0, |replica| replica.term)
    }

    pub fn end(mut self) -> Verdict {
        self.world.judge(&[self.app]).map(drop)
    }
}
