//! A report for a person at a terminal.

use super::Report;
use crate::tally::Verdict;
use crate::usage::Usage;
use crate::waits::Summary;
use std::fmt::{Display, Formatter, Result};

const BUSIEST_NODES: usize = 3;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        if !self.about.is_empty() {
            writeln!(f, "{}", self.about)?;
        }
        let Self { nodes, seconds, warm_up_s, seed, .. } = self;
        writeln!(
            f,
            "{nodes} nodes, {seconds} s measured after a warm-up of {warm_up_s:.1} s, seed {seed}\n"
        )?;
        for step in &self.setup {
            writeln!(
                f,
                "before   {}: {} in {:.2} s, {:.0}/s",
                step.what, step.count, step.seconds, step.per_s
            )?;
        }
        for event in &self.events {
            writeln!(f, "{:5.1} s  {} (took {:.2} s)", event.at, event.what, event.took_s)?;
        }
        self.write_waits(f)?;
        for stream in &self.streams {
            let outcomes = &stream.outcomes;
            write!(
                f,
                "{}: {} of {} saved, {:.0}/s",
                stream.name, outcomes.saved, outcomes.sent, stream.saved_per_s
            )?;
            if stream.entries_per_s > stream.saved_per_s {
                write!(f, ", {:.0} entries/s", stream.entries_per_s)?;
            }
            let others =
                [(outcomes.refused, "refused"), (outcomes.not_yet, "not yet"), (outcomes.unknown, "unknown")];
            others
                .iter()
                .filter(|other| other.0 > 0)
                .try_for_each(|(count, word)| write!(f, ", {count} {word}"))?;
            writeln!(f)?;
        }
        for group in &self.readers {
            write!(f, "{}: {} entries read by {}", group.name, group.entries, group.count)?;
            group
                .catch_up_per_s
                .iter()
                .try_for_each(|rate| write!(f, ", each catching up at {rate:.0}/s"))?;
            writeln!(f)?;
        }
        if let Some(changes) = &self.leader_changes {
            writeln!(f, "\nnodes: {}\n{changes}", self.usage)?;
        }
        self.write_traffic(f)?;
        write!(f, "{}", self.roles)?;
        if let Some(idle) = &self.idle {
            writeln!(f, "at rest: {}; grown by {:.0} bytes a replica", idle.usage, idle.bytes_per_replica)?;
        }
        writeln!(
            f,
            "generator: {:.1} cores, {:.0} MiB",
            self.usage.generator_cores, self.usage.generator_mib
        )?;
        if self.usage.proxy_cores > 0.0 {
            writeln!(f, "proxies: {:.1} cores", self.usage.proxy_cores)?;
        }
        self.kept_in.iter().try_for_each(|folder| writeln!(f, "data kept in {}", folder.display()))?;
        self.missed.iter().try_for_each(|miss| writeln!(f, "MISSED: {miss}"))?;
        write!(f, "\n{}", self.checked)
    }
}

impl Report {
    fn write_traffic(&self, f: &mut Formatter<'_>) -> Result {
        let rate = |count: u64| count as f64 / self.traffic_s;
        for node in self.traffic.iter().take(BUSIEST_NODES) {
            let (sent, received) = (rate(node.messages_sent), rate(node.messages_received));
            write!(f, "{} a second, out/in: {sent:.0}/{received:.0} messages", node.node)?;
            if let Some((sent, received)) = node.packets_sent.zip(node.packets_received) {
                write!(f, ", {:.0}/{:.0} packets", rate(sent), rate(received))?;
            }
            writeln!(f, ", {:.1}/{:.1} MB", rate(node.bytes_sent) / 1e6, rate(node.bytes_received) / 1e6)?;
        }
        Ok(())
    }

    fn write_waits(&self, f: &mut Formatter<'_>) -> Result {
        let receipts =
            self.streams.iter().map(|stream| (format!("{}, to an answer", stream.name), stream.ack_ms));
        let reads = self.readers.iter().map(|group| (format!("to {}", group.name), group.read_ms));
        let lag = [("the generator's own lag".to_owned(), self.lag_ms)];
        let rows: Vec<(String, Summary)> =
            receipts.chain(reads).chain(lag).filter(|row| row.1.count > 0).collect();
        if rows.is_empty() {
            return writeln!(f);
        }
        let width = rows.iter().map(|row| row.0.chars().count()).max().unwrap_or(0);
        writeln!(
            f,
            "\n{:width$}       p50       p99     p99.9       max  worst second's p99",
            "waits in ms"
        )?;
        for (name, waits) in rows {
            let [p50, p99, p999, max, worst] =
                [waits.p50, waits.p99, waits.p999, waits.max, waits.worst_second_p99]
                    .map(|ms| if ms.is_finite() { format!("{ms:.2}") } else { "for ever".into() });
            writeln!(f, "{name:width$} {p50:>9} {p99:>9} {p999:>9} {max:>9} {worst:>9}")?;
        }
        writeln!(f)
    }
}

impl Display for Usage {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        write!(
            f,
            "{:.2} cores (busiest {:.2}), {:.0} MiB each (largest {:.0}), {:.1} MiB/s to disk, {:.1} MiB/s on loopback",
            self.nodes_cores,
            self.busiest_node_cores,
            self.mean_node_mib,
            self.largest_node_mib,
            self.disk_mib_per_s,
            self.loopback_mib_per_s
        )
    }
}

impl Display for Verdict {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self { violations, receipts, refusals, entries_read, entries, namespaces, .. } = self;
        match violations {
            0 => write!(f, "Every promise held")?,
            _ => write!(f, "{violations} VIOLATIONS")?,
        }
        write!(f, ": {receipts} receipts, {refusals} refusals and {entries_read} reads")?;
        write!(f, " were checked against {entries} entries in {namespaces} logs.")?;
        self.examples.iter().try_for_each(|example| write!(f, "\n  {example}"))
    }
}
