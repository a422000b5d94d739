//! What `keelway status` and the console both say of a network in trouble.

use crate::survey::{Node, Split, Stall, Survey};
use keelway_format::Prefix;
use std::collections::BTreeMap;

/// The most moves that get a warning each.
const MOVES_NAMED: usize = 8;
/// The most nodes that are named as slow, or as silent for one reason.
const NODES_NAMED: usize = 20;

impl Stall {
    pub fn why(&self) -> String {
        let Self { waits_for, apart, split, .. } = self;
        match waits_for.join(", ") {
            _ if !apart.is_empty() => format!("{} cannot reach each other's peer ports", apart.join(", ")),
            names if let Some(Split { side, cut_off }) = split => {
                let absent = if names.is_empty() { names } else { format!("it waits for {names}, and ") };
                format!("{absent}the links from {} to {} are cut", side.join(", "), cut_off.join(", "))
            }
            _ if let Some(cold) = &self.cold => format!("it {cold}"),
            names if names.is_empty() => "its members answer, but have certified nothing".into(),
            names => format!("it waits for {names}"),
        }
    }

    /// What the operators can do about it.
    pub fn advice(&self) -> Vec<String> {
        let (Self { vouch, copied, restored, outrun, emptied, .. }, mut advice) = (self, Vec::new());
        if self.split.is_some() {
            advice.push(
                "let the members reach each other's peer ports. `keelway node doctor` on each tries them"
                    .into(),
            );
            advice.extend((!self.waits_for.is_empty()).then(|| "start the members that it waits for".into()));
        } else if !outrun.is_empty() {
            advice.push(format!(
                "the data of {} ends before a change of members that is known to have happened. Start a member that has \
                 later data. If none is left, the stewards must recover the committee: see `keelway recover --help`",
                outrun.join(", ")
            ));
        } else if !copied.is_empty() {
            advice.push(format!(
                "{} run on copies of their data. If the committee has moved to other nodes since, start those. \
                 If the folders were moved, run `keelway node depart` on the originals, copy them again and use --arrive. \
                 If the originals are lost, the stewards must recover the committee: see `keelway recover --help`",
                copied.join(", ")
            ));
        } else if !restored.is_empty() {
            advice.push(format!(
                "{} run on copies of their data, and do not count until the committee has met again. Start the members \
                 that it waits for. If their data is lost, the stewards must recover the committee: see `keelway recover --help`",
                restored.join(", ")
            ));
        } else if !emptied.is_empty() {
            advice.push(format!(
                "{} answer, but do not hold its data. If `keelway recover apply` was interrupted, run it again. \
                 If the data is lost, the stewards must recover the committee: see `keelway recover --help`",
                emptied.join(", ")
            ));
        }
        if !vouch.is_empty() {
            let run = if self.must_vouch { "Run" } else { "If the others cannot come back, run" };
            advice.push(format!(
                "{} restarted. {run} `keelway node vouch` on each of these whose disk was never restored from a copy",
                vouch.join(", ")
            ));
        }
        if advice.is_empty() && !self.waits_for.is_empty() {
            advice.push("start them, or run `keelway node doctor` on those that run".into());
            advice.push("if their data is lost, the stewards must recover the committee: see `keelway recover --help`".into());
        }
        advice
    }
}

impl Survey {
    /// The names of the nodes that do not answer, and are needed. A retired one is needed only while it holds a seat.
    pub fn silent(&self) -> Vec<String> {
        self.missed().into_iter().map(|(name, _)| name).collect()
    }

    fn missed(&self) -> Vec<(String, &Node)> {
        let is_seated =
            |node| self.committees.values().any(|one| one.everyone().any(|member| member == node));
        let silent = self
            .nodes
            .values()
            .filter(|node| node.seats.is_none() && (!node.retired || is_seated(&node.key)));
        let mut named = Vec::from_iter(silent.map(|node| (self.name(&node.key), node)));
        named.sort_by(|(one, _), (other, _)| (one.len(), one).cmp(&(other.len(), other)));
        named
    }

    /// Why those of them that `matter` do not answer, with a line for each reason.
    pub fn silences(&self, matter: impl Fn(&Node) -> bool) -> Vec<String> {
        let mut by_reason = BTreeMap::<_, Vec<String>>::new();
        for (name, node) in self.missed().into_iter().filter(|(_, node)| matter(node)) {
            node.silence.inspect(|why| by_reason.entry(*why).or_default().push(name));
        }
        let line = |(why, mut names): (_, Vec<String>)| {
            let more = names.split_off(names.len().min(NODES_NAMED)).len();
            let more = if more > 0 { format!(" and {more} more") } else { String::new() };
            format!("{}{more}: {why}", names.join(", "))
        };
        by_reason.into_iter().map(line).collect()
    }

    /// A line for each slow member.
    pub fn slowness(&self) -> Vec<String> {
        let slow = self.slow();
        let more =
            slow.len().checked_sub(NODES_NAMED + 1).map(|more| format!("{} more nodes are slow", more + 1));
        slow.iter().take(NODES_NAMED).map(ToString::to_string).chain(more).collect()
    }

    /// The shared committees for which no member answers. Only they know of the children that have never moved.
    pub fn unsurveyed(&self) -> Vec<Prefix> {
        let is_mute = |(prefix, one): &(&Prefix, &crate::survey::Committee)| {
            prefix.bit_len() < Prefix::WHOLE_ID_BITS && one.spokesman().is_none()
        };
        self.committees.iter().filter(is_mute).map(|(prefix, _)| *prefix).collect()
    }

    /// The troubles that are no one committee's stall.
    pub fn warnings(&self) -> Vec<String> {
        let unfit = self.unfit().into_iter().map(|(name, why)| format!("{name} answers, but {why}"));
        let mute = Vec::from_iter(self.unsurveyed().iter().map(Prefix::to_string));
        let short = (!mute.is_empty()).then(|| {
            format!(
                "the list of committees may be short: no member answers for {}, and committees that were carved out \
                 there may be down too",
                mute.join(", ")
            )
        });
        let moves = self.waiting_moves().into_iter().take(MOVES_NAMED);
        let moves = moves.map(|(committee, why)| format!("committee {committee} {why}"));
        unfit.chain(short).chain(moves).chain(self.clock_faults().into_values()).collect()
    }
}
