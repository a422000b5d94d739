//! What a workload must satisfy beyond its types. Each rule names a key and a cure.

use super::{Act, Admitted, Conduct, Made, Workload};
use anyhow::{Result, anyhow};
use keelway_format::limits::{BATCH_ENTRIES, PAYLOAD_BYTES};

const LONGEST_RUN_S: f64 = 36_000.0;
const HIGHEST_RATE: f64 = 10_000_000.0;
const MOST_OF_ANYTHING: usize = 100_000_000;
const MOST_NODES: usize = 5000;
/// A write's nonce has one byte for its stream.
const MOST_STREAMS: usize = 200;

/// A table: the top of the file, `[network]`, or one of an array such as `[[writes]]`.
#[derive(Clone, Copy)]
pub(super) struct At(pub &'static str, pub usize);

pub(super) struct Mistake {
    pub at: At,
    pub key: &'static str,
    pub cure: String,
}

type Checked = Result<(), Mistake>;

impl At {
    fn require(self, holds: bool, key: &'static str, cure: impl Into<String>) -> Checked {
        if holds { Ok(()) } else { Err(Mistake { at: self, key, cure: cure.into() }) }
    }

    fn within<T: PartialOrd + std::fmt::Display>(
        self,
        key: &'static str,
        value: T,
        low: T,
        high: T,
    ) -> Checked {
        self.require(low <= value && value <= high, key, format!("is {value}: make it from {low} to {high}"))
    }

    fn count(self, key: &'static str, value: usize) -> Checked {
        self.within(key, value, 1, MOST_OF_ANYTHING)
    }

    fn names(self, key: &'static str, name: &str, section: &str, known: &[&str]) -> Checked {
        let cure = match known {
            [] => format!("add a [[{section}]] section with that name before it"),
            known => format!("use one of: {}", known.join(", ")),
        };
        self.require(
            known.contains(&name),
            key,
            format!("is \"{name}\", which names no [[{section}]]: {cure}"),
        )
    }

    fn unique(self, names: &[&str]) -> Checked {
        let name = names[self.1];
        self.require(
            !names[..self.1].contains(&name),
            "name",
            format!("\"{name}\" is taken: choose another"),
        )?;
        self.require((1..=200).contains(&name.len()), "name", "must have 1 to 200 bytes")
    }
}

impl Workload {
    /// For a workload that flags made or changed, where a line would mean nothing.
    pub fn validate(&self) -> Result<()> {
        self.check().map_err(|Mistake { key, cure, .. }| anyhow!("`{key}` {cure}"))
    }

    pub(super) fn check(&self) -> Checked {
        let top = At("", 0);
        top.require(self.seconds != 0.0, "seconds", "is missing: say how long to measure")?;
        top.within("seconds", self.seconds, 0.1, LONGEST_RUN_S)?;
        top.within("warm_up", self.warm_up, 0.0, 600.0)?;
        top.within("idle", self.idle, 0.0, LONGEST_RUN_S)?;
        top.within("processes", self.processes, 1, 64)?;
        top.require(!self.namespaces.is_empty(), "namespaces", "are missing: add a [[namespaces]] section")?;
        let streams = self.writes.len() + self.changes.len();
        top.require(
            streams <= MOST_STREAMS,
            "writes",
            format!("and `changes` may number {MOST_STREAMS} in all"),
        )?;
        self.check_network()?;
        let groups: Vec<&str> = self.namespaces.iter().map(|group| group.name.as_str()).collect();
        let keys: Vec<&str> = self.keys.iter().map(|keys| keys.name.as_str()).collect();
        self.check_cast(&groups, &keys)?;
        self.check_writes(&groups, &keys)?;
        self.check_readers(&groups)?;
        self.check_faults(&groups)
    }

    fn check_network(&self) -> Checked {
        let (at, network) = (At("network", 0), &self.network);
        at.require(matches!(network.members, None | Some(3 | 5 | 7)), "members", "must be 3, 5 or 7")?;
        let members = usize::from(network.members.unwrap_or(3));
        at.within("nodes", network.nodes, members, MOST_NODES)?;
        at.within("operators", network.operators.unwrap_or(1), 1, network.nodes)?;
        at.within("seatless", network.seatless, 0, network.nodes - members)?;
        at.within("sites", network.sites, 1, network.nodes)?;
        let delays = network.round_trips_ms.is_empty() || network.sites > 1;
        at.require(delays, "round_trips_ms", "is between sites: set `sites` to 2 or more")?;
        network.round_trips_ms.iter().try_for_each(|ms| at.within("round_trips_ms", *ms, 0.0, 10_000.0))?;
        at.within("client_round_trip_ms", network.client_round_trip_ms, 0.0, 10_000.0)?;
        at.within("link_mb_per_s", network.link_mb_per_s.unwrap_or(1.0), 0.01, 100_000.0)?;
        at.within("link_packets_per_s", network.link_packets_per_s.unwrap_or(1.0), 1.0, HIGHEST_RATE)?;
        at.within("packet_bytes", network.packet_bytes, 500, 65_536)?;
        at.within("jitter_ms", network.jitter_ms, 0.0, 10_000.0)?;
        at.within("least_flush_ms", network.least_flush_ms, 0.0, 10_000.0)
    }

    fn check_cast(&self, groups: &[&str], key_groups: &[&str]) -> Checked {
        for (at, group) in tables("namespaces", &self.namespaces) {
            at.unique(groups)?;
            at.count("count", group.count)?;
            at.within("apps", group.apps, 1, group.count)?;
            at.within("entries", group.entries, 0, MOST_OF_ANYTHING / group.count)?;
            at.within("payload", group.payload, 0, PAYLOAD_BYTES)?;
            at.require(
                group.entries == 0 || group.made == Made::Before,
                "entries",
                "needs `made = \"before\"`",
            )?;
            group
                .beside
                .iter()
                .try_for_each(|name| at.names("beside", name, "namespaces", &groups[..at.1]))?;
        }
        for (at, keys) in tables("keys", &self.keys) {
            at.unique(key_groups)?;
            at.names("of", &keys.of, "namespaces", groups)?;
            let group = &self.namespaces[self.group(&keys.of)];
            at.within("count", keys.count, 1, MOST_OF_ANYTHING / group.count)?;
            let grantable = keys.admitted != Admitted::Before || group.made == Made::Before;
            at.require(
                grantable,
                "admitted",
                "can't be before their namespaces exist: use \"by-invitation\"",
            )?;
        }
        Ok(())
    }

    fn check_writes(&self, groups: &[&str], key_groups: &[&str]) -> Checked {
        let names: Vec<&str> = self.writes.iter().map(|writes| writes.name.as_str()).collect();
        for (at, writes) in tables("writes", &self.writes) {
            at.unique(&names)?;
            at.names("to", &writes.to, "namespaces", groups)?;
            if let Some(keys) = &writes.keys {
                at.names("keys", keys, "keys", key_groups)?;
                let of = &self.keys[self.key_group(keys)].of;
                at.require(
                    *of == writes.to,
                    "keys",
                    format!("are keys of \"{of}\": write to that, or use others"),
                )?;
            }
            at.within("batch", writes.batch, 1, BATCH_ENTRIES as usize)?;
            if writes.batch > 1 {
                let bytes = writes.batch.saturating_mul(writes.payload_up_to.unwrap_or(writes.payload));
                at.require(bytes <= PAYLOAD_BYTES, "batch", "holds 1 MiB at most: lower it, or the payload")?;
                let is_taken = self.namespaces[self.group(&writes.to)].batches;
                at.require(is_taken, "batch", "needs `batches = true` in its namespaces")?;
                let admitted = writes.keys.as_ref().map(|name| self.keys[self.key_group(name)].admitted);
                let is_sound = admitted != Some(Admitted::ByInvitation) && writes.conduct != Conduct::Forged;
                at.require(is_sound, "batch", "goes with neither invitations nor forgeries")?;
            }
            let sends = writes.rate != 0.0 || !writes.curve.is_empty() || !writes.bursts.is_empty();
            at.require(sends, "rate", "is missing: give a `rate`, a `curve` or `bursts`")?;
            at.require(writes.rate == 0.0 || writes.curve.is_empty(), "curve", "replaces `rate`: keep one")?;
            at.within("rate", writes.rate, 0.0, HIGHEST_RATE)?;
            at.require(writes.curve.is_sorted_by(|a, b| a.0 <= b.0), "curve", "must be in order of time")?;
            for (time, rate) in &writes.curve {
                self.check_time(at, "curve", Some(*time))?;
                at.within("curve", *rate, 0.0, HIGHEST_RATE)?;
            }
            for burst in &writes.bursts {
                self.check_time(at, "bursts", Some(burst.at))?;
                at.within("bursts", burst.within, 0.0, LONGEST_RUN_S)?;
                at.count("bursts", burst.count)?;
            }
            self.check_time(at, "from", writes.from)?;
            at.within(
                "until",
                writes.until.unwrap_or(self.seconds),
                writes.from.unwrap_or(0.0),
                self.seconds,
            )?;
            at.within("payload", writes.payload, 0, PAYLOAD_BYTES)?;
            at.within(
                "payload_up_to",
                writes.payload_up_to.unwrap_or(writes.payload),
                writes.payload,
                PAYLOAD_BYTES,
            )?;
            at.within("retry_after", writes.retry_after.unwrap_or(1.0), 0.01, 30.0)?;
            let can_wait = !writes.new_connections || writes.gateways > 0;
            at.require(can_wait, "new_connections", "cannot dial the leader: set `gateways` to 1 or more")?;
            at.within("skew", writes.skew, 0.0, 10.0)?;
            at.within("gateways", writes.gateways, 0, MOST_NODES)?;
            at.count("connections", writes.connections.unwrap_or(1))?;
        }
        let names: Vec<&str> = self.changes.iter().map(|changes| changes.name.as_str()).collect();
        for (at, changes) in tables("changes", &self.changes) {
            at.unique(&names)?;
            at.names("keys", &changes.keys, "keys", key_groups)?;
            self.check_exists(at, "keys", &self.keys[self.key_group(&changes.keys)].of)?;
            self.check_time(at, "at", changes.at)?;
        }
        Ok(())
    }

    fn check_readers(&self, groups: &[&str]) -> Checked {
        let names: Vec<&str> = self.readers.iter().map(|readers| readers.name.as_str()).collect();
        for (at, readers) in tables("readers", &self.readers) {
            at.unique(&names)?;
            at.names("of", &readers.of, "namespaces", groups)?;
            self.check_exists(at, "of", &readers.of)?;
            at.count("count", readers.count)?;
            self.check_time(at, "from", readers.from)?;
            self.check_time(at, "reconnect_at", readers.reconnect_at)?;
            at.within("every", readers.every, 0.001, LONGEST_RUN_S)?;
            at.within("gateways", readers.gateways.unwrap_or(1), 0, MOST_NODES)?;
            at.within("connections", readers.connections.unwrap_or(1), 1, readers.count)?;
        }
        Ok(())
    }

    fn check_faults(&self, groups: &[&str]) -> Checked {
        for (at, fault) in tables("faults", &self.faults) {
            self.check_time(at, "at", Some(fault.at))?;
            fault.of.iter().try_for_each(|name| at.names("of", name, "namespaces", groups))?;
            at.within("for", fault.lasts.unwrap_or(0.0), 0.0, LONGEST_RUN_S)?;
            let instant =
                matches!(fault.act, Act::Restart | Act::Vouch | Act::Move | Act::Carve | Act::Transfer);
            at.require(!instant || fault.lasts.is_none(), "for", "means nothing for this fault: remove it")?;
            at.require(
                fault.act != Act::Restore || fault.lasts.is_some(),
                "for",
                "is missing: give the copy's age",
            )?;
            match (fault.act, fault.ms) {
                (Act::ClockStep, Some(ms)) => at.within("ms", ms, -1e12, 1e12)?,
                (Act::Delay | Act::SlowDisk, Some(ms)) => at.within("ms", ms, 0.0, 600_000.0)?,
                (Act::Delay | Act::SlowDisk | Act::ClockStep, None) => {
                    at.require(false, "ms", "is missing: add it")?
                }
                (_, ms) => at.require(ms.is_none(), "ms", "means nothing for this fault: remove it")?,
            }
            at.require(
                fault.from.is_none() || fault.act.is_on_links(),
                "from",
                "is for partitions and delays",
            )?;
            at.require(!fault.one_way || fault.act.is_on_links(), "one_way", "is for partitions and delays")?;
        }
        Ok(())
    }

    fn check_time(&self, at: At, key: &'static str, time: Option<f64>) -> Checked {
        at.within(key, time.unwrap_or(0.0), 0.0, self.seconds)
    }

    fn check_exists(&self, at: At, key: &'static str, group: &str) -> Checked {
        let exists = self.namespaces[self.group(group)].made == Made::Before;
        at.require(
            exists,
            key,
            format!("needs \"{group}\" to exist at the start: give it `made = \"before\"`"),
        )
    }
}

fn tables<'a, T>(section: &'static str, items: &'a [T]) -> impl Iterator<Item = (At, &'a T)> {
    items.iter().enumerate().map(move |(at, item)| (At(section, at), item))
}
