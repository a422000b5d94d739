//! How a report tells of a fault.

use super::Injector;
use super::aim::Seats;
use crate::workload::{Act, Fault};

const NAMES_SHOWN: usize = 5;

impl Injector<'_> {
    /// Says which neighbours share the leader, since a busy namespace may have left them by now.
    pub(super) fn leadership(&self, fault: &Fault, seats: &Seats) -> String {
        let neighbours = self
            .cast
            .groups
            .iter()
            .filter(|group| group.spec.beside.is_some() && group.ids[0] != self.ns(fault));
        let led = neighbours
            .filter(|group| self.seats(group.ids[0]).is_ok_and(|theirs| theirs.leader() == seats.leader()));
        format!(
            "the leader{}, ",
            led.map(|group| format!(" (also of {})", group.spec.name)).collect::<String>()
        )
    }

    pub(super) fn names(&self, targets: &[usize]) -> String {
        if targets.len() > NAMES_SHOWN {
            return format!("{} nodes", targets.len());
        }
        targets.iter().map(|at| self.cluster.devnet.nodes()[*at].name.as_str()).collect::<Vec<_>>().join(", ")
    }
}

/// What a fault does, and what undoes it.
pub(super) fn verbs(fault: &Fault) -> (&'static str, Option<&'static str>) {
    match fault.act {
        Act::Kill | Act::Wipe => {
            ("kill", Some(if fault.act == Act::Wipe { "give a new disk to" } else { "start" }))
        }
        Act::Stop => ("stop", Some("start")),
        Act::Freeze => ("freeze", Some("thaw")),
        Act::Restart => ("restart", None),
        Act::RollingRestart => ("restart in turn", None),
        Act::Reboot => ("cut the power of", Some("start")),
        Act::Restore => ("back up", Some("restore the old backup of")),
        Act::FlipBits => ("kill and damage", Some("start")),
        Act::Vouch => ("vouch for", None),
        Act::Move => ("move the committee off", None),
        Act::Carve => ("carve the namespace out at", None),
        Act::Transfer => ("hand the lead to", None),
        Act::Partition if fault.one_way => ("mute", Some("reconnect")),
        Act::Partition if fault.from.is_some() => ("cut some links of", Some("reconnect")),
        Act::Partition => ("cut off", Some("reconnect")),
        Act::Delay => ("delay the links of", Some("end the delay of")),
        Act::SlowDisk => ("slow the disk of", Some("mend the disk of")),
        Act::FullDisk => ("fill the disk of", Some("free the disk of")),
        Act::ClockStep => ("step the clock of", Some("correct the clock of")),
    }
}
