//! A timed fault, as a workload file states it.

use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at: f64,
    #[serde(rename = "do")]
    pub act: Act,
    /// Looked up when the fault strikes.
    #[serde(default)]
    pub target: Target,
    /// The group whose first namespace gives `target` its meaning. The default is the first group.
    pub of: Option<String>,
    /// How long until it is undone. The default is until the load has ended.
    #[serde(rename = "for")]
    pub lasts: Option<f64>,
    /// The far side of a partition or a delay. The default is every other node.
    pub from: Option<Target>,
    /// A partition that holds only what the targets send.
    #[serde(default)]
    pub one_way: bool,
    /// The size of a delay, a slow flush or a clock step.
    pub ms: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Act {
    Kill,
    /// SIGTERM, which hands over leadership first.
    Stop,
    Freeze,
    /// Kills and starts again at once.
    Restart,
    /// Stops and starts each target in turn, waiting until it is ready.
    RollingRestart,
    /// Kills and deletes the restart note, as a power cut would.
    Reboot,
    /// Copies the disk now, and after `for` restarts the node on that old copy.
    Restore,
    /// Kills, and starts again on a new disk.
    Wipe,
    /// Kills, flips bits in the journal, and starts again.
    FlipBits,
    Vouch,
    /// Replaces the targeted members by nodes that were not members.
    Move,
    /// Gives the namespace a committee of its own.
    Carve,
    /// Makes the target the leader.
    Transfer,
    Partition,
    Delay,
    SlowDisk,
    FullDisk,
    ClockStep,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Target {
    #[default]
    Leader,
    Follower,
    /// Each follower in turn, over the faults that have this target.
    NextFollower,
    /// The leader and as many followers as the committee can lose with it.
    Minority,
    /// One more than a minority.
    Majority,
    Members,
    /// A node that the first write stream enters by.
    Gateway,
    /// Every node of the leader's operator.
    Operator,
    LargestOperator,
    /// Every node at the leader's site.
    Site,
    /// A majority of the roster's committee, sparing the namespace's members where it can.
    RosterMajority,
    All,
}

impl Act {
    pub fn is_on_links(self) -> bool {
        matches!(self, Self::Partition | Self::Delay)
    }

    pub fn is_on_host(self) -> bool {
        matches!(self, Self::SlowDisk | Self::FullDisk | Self::ClockStep)
    }
}
