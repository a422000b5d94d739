//! All that a plan needs of the world, and the conversations with nodes that are built on it.

use crate::error::{Error, Named, Stopped};
use keelway_format::recovery::{Answer, Call, Step, Survey};
use keelway_format::wire::Reply;
use keelway_format::{
    Decline, Decreed, Directory, Entry, Era, Handover, Hash, NodeInfo, NsId, Prefix, PublicKey, SecretKey,
    Verdict, Write,
};
use keelway_marks::rule;
use keelway_roster::version::{V0_7, Version};
use std::collections::BTreeSet;
use std::time::Duration;

/// The most that one node may show of the roster's lasting entries. That is about 250,000 of them.
const LASTING_BYTES: usize = 64 << 20;
const CALLS_AT_ONCE: usize = 64;

/// Every method blocks. A crash of the caller is [`Stopped`] from any of them.
pub trait Network {
    /// Sends each call to its node, and returns the replies in order, with None where there is none in time.
    fn call(&mut self, calls: &[(&NodeInfo, Call)]) -> Result<Vec<Option<Reply>>, Stopped>;

    /// Reads the roster from entry 1, as a client of one of the nodes `via`, or of any node if there are none.
    /// None if its committee does not answer.
    fn read_roster(&mut self, via: &[&NodeInfo]) -> Result<Option<Vec<Entry>>, Stopped>;

    /// Sends a write as such a client. None if it is not settled.
    fn submit(&mut self, write: &Write, via: &[&NodeInfo]) -> Result<Option<Verdict>, Stopped>;

    /// Waits about 100 ms. `failures` counts the tries in a row that had no answer, so that the driver can give up.
    fn pause(&mut self, failures: u32) -> Result<(), Stopped>;

    fn nonce(&mut self) -> u64;
}

/// When a driver gives up on a node or a committee that it needs.
#[derive(Default)]
pub struct Endurance {
    failing_since: Duration,
}

impl Endurance {
    const TIMEOUTS: u32 = 3;

    /// For the end of each [`Network::pause`]. `timeout` is the wait for one answer.
    pub fn check(&mut self, failures: u32, now: Duration, timeout: Duration) -> Result<(), Stopped> {
        if failures <= 1 {
            self.failing_since = now;
        }
        if now - self.failing_since > timeout.saturating_mul(Self::TIMEOUTS) { Err(Stopped) } else { Ok(()) }
    }
}

/// What to do after an answer.
pub(crate) enum Next {
    Ask(Step),
    Done,
    /// The answer does not fit the step, so the node counts as silent.
    Unfit,
}

/// How often a silent node is called.
#[derive(Clone, Copy)]
pub(crate) enum Patience {
    Tries(u32),
    /// Until the driver gives up, which is then an error that names the node.
    Endless,
}

pub(crate) struct Caller<'a, N> {
    pub net: &'a mut N,
    pub network: NsId,
    /// Signs every call, if there is one.
    pub courier: Option<&'a SecretKey>,
    pub patience: Patience,
    /// If this is set, a node that refuses counts as silent, and the others go on.
    pub refusals: Option<Vec<Error>>,
}

/// The digest of what one node holds in a new committee's range.
pub(crate) struct Held<'a> {
    pub committee: Prefix,
    pub node: &'a NodeInfo,
    pub digest: Hash,
}

pub(crate) fn named<'a>(nodes: impl IntoIterator<Item = &'a NodeInfo>) -> Named {
    Named(nodes.into_iter().map(|node| (node.key, node.name.clone())).collect())
}

impl<N: Network> Caller<'_, N> {
    /// Holds a conversation for each opening step, side by side, and returns the positions of those that fell silent.
    /// `hear` gets a conversation's position and its next answer.
    pub fn converse(
        &mut self,
        openings: Vec<(&NodeInfo, Step)>,
        mut hear: impl FnMut(usize, Answer) -> Result<Next, Error>,
    ) -> Result<BTreeSet<usize>, Error> {
        let mut waiting = openings.into_iter().enumerate().map(|(at, (node, step))| (at, node, step, 0));
        let (mut open, mut silent) = (Vec::new(), BTreeSet::new());
        loop {
            open.extend(waiting.by_ref().take(CALLS_AT_ONCE - open.len()));
            if open.is_empty() {
                return Ok(silent);
            }
            let mut calls = Vec::new();
            for (_, node, step, _) in &open {
                calls.push((
                    *node,
                    Call::new(self.network, node.key, self.net.nonce(), step.clone(), self.courier),
                ));
            }
            let mut has_advanced = false;
            let answers = self.net.call(&calls)?.into_iter().zip(&calls);
            for ((at, node, step, failures), (answer, (_, call))) in
                std::mem::take(&mut open).into_iter().zip(answers)
            {
                let answer = match answer {
                    Some(Reply::Recovered { answer, .. }) => answer.open(self.network, call),
                    Some(Reply::Declined { why: Decline::Busy { .. }, .. }) => Some(Answer::Wait),
                    _ => None,
                };
                let next = match answer {
                    Some(Answer::Wait) => {
                        open.push((at, node, step, 0));
                        continue;
                    }
                    Some(Answer::Refused(why)) => {
                        let refusal = Error::Refused { node: node.name.clone(), why };
                        let Some(refusals) = &mut self.refusals else { return Err(refusal) };
                        refusals.push(refusal);
                        silent.insert(at);
                        continue;
                    }
                    Some(answer) => hear(at, answer)?,
                    None => Next::Unfit,
                };
                has_advanced |= !matches!(next, Next::Unfit);
                match (next, self.patience) {
                    (Next::Ask(step), _) => open.push((at, node, step, 0)),
                    (Next::Done, _) => {}
                    (Next::Unfit, Patience::Tries(tries)) if failures + 1 >= tries => _ = silent.insert(at),
                    (Next::Unfit, _) => open.push((at, node, step, failures + 1)),
                }
            }
            if !has_advanced && !open.is_empty() {
                let failing = || open.iter().filter(|(.., failures)| *failures > 0);
                match self.net.pause(failing().map(|(.., failures)| *failures).max().unwrap_or(0)) {
                    Err(Stopped) if failing().next().is_some() => {
                        return Err(Error::Silent(named(failing().map(|(_, node, ..)| *node))));
                    }
                    paused => paused?,
                }
            }
        }
    }

    /// Each node's survey with all its seats, or None if it is silent.
    pub fn survey(&mut self, nodes: &[&NodeInfo]) -> Result<Vec<Option<Survey>>, Error> {
        let mut surveys: Vec<Option<Survey>> = vec![None; nodes.len()];
        let openings = nodes.iter().map(|node| (*node, Step::Survey { from: Prefix::default() })).collect();
        let silent = self.converse(openings, |at, answer| {
            let Answer::Survey(mut page) = answer else { return Ok(Next::Unfit) };
            if let Some(earlier) = &mut surveys[at] {
                if page.next.is_some() && page.next <= earlier.next {
                    return Ok(Next::Unfit);
                }
                page.seats.splice(..0, earlier.seats.drain(..));
            }
            Ok(surveys[at].insert(*page).next.map_or(Next::Done, |from| Next::Ask(Step::Survey { from })))
        })?;
        silent.into_iter().for_each(|at| surveys[at] = None);
        Ok(surveys)
    }

    /// Teaches `directory` the decrees that these nodes hold. One for an era that it has is fetched only if that
    /// era is `doubted`.
    pub fn learn_decrees<'n>(
        &mut self,
        holders: impl IntoIterator<Item = (&'n NodeInfo, &'n Survey)>,
        doubted: Option<Era>,
        directory: &mut Directory,
    ) -> Result<(), Error> {
        for (node, survey) in holders {
            let is_wanted = |era: &&Era| directory.decree(**era).is_none() || doubted == Some(**era);
            let openings = survey.eras.iter().filter(is_wanted).map(|era| (node, Step::Decree { era: *era }));
            self.converse(openings.collect(), |_, answer| {
                let Answer::Decree(Some(proof)) = answer else { return Ok(Next::Unfit) };
                match directory.learn_decree(&proof) {
                    Err(keelway_format::ProofError::BadDecree) => return Ok(Next::Unfit),
                    learned => _ = learned?,
                }
                Ok(Next::Done)
            })?;
        }
        Ok(())
    }

    /// Shows `take` every handover that these nodes know, each node's parents first.
    pub fn charters(
        &mut self,
        nodes: &[&NodeInfo],
        mut take: impl FnMut(&NodeInfo, &Handover) -> Result<(), Error>,
    ) -> Result<BTreeSet<usize>, Error> {
        let mut places = vec![None; nodes.len()];
        self.converse(
            nodes.iter().map(|node| (*node, Step::Charters { after: None })).collect(),
            |at, answer| {
                let Answer::Charters(page) = answer else { return Ok(Next::Unfit) };
                page.iter().try_for_each(|handover| take(nodes[at], handover))?;
                let after = page.last().map(|last| (last.item.committee, last.item.generation));
                Ok(page_on(&mut places[at], after, Step::Charters { after }))
            },
        )
    }

    /// Shows `take` every node that these nodes' copies of the roster list, after the key of the one that lists it,
    /// and with whether it is retired there.
    pub fn books(
        &mut self,
        nodes: &[&NodeInfo],
        mut take: impl FnMut(PublicKey, NodeInfo, bool),
    ) -> Result<(), Error> {
        let mut places = vec![None; nodes.len()];
        let openings = nodes.iter().map(|node| (*node, Step::Nodes { after: None })).collect();
        self.converse(openings, |at, answer| {
            let Answer::Nodes(page) = answer else { return Ok(Next::Unfit) };
            let after = page.last().map(|(last, _)| last.key);
            page.into_iter().for_each(|(node, is_retired)| take(nodes[at].key, node, is_retired));
            Ok(page_on(&mut places[at], after, Step::Nodes { after }))
        })?;
        Ok(())
    }

    /// Shows `see` the entries that [must last](keelway_roster::Record::lasts) in these nodes' copies of the roster,
    /// unchecked, each with the key of a node that holds it.
    pub fn lasting(
        &mut self,
        nodes: &[&NodeInfo],
        mut see: impl FnMut(PublicKey, &Entry),
    ) -> Result<(), Error> {
        let (mut places, mut counts) = (vec![None; nodes.len()], vec![0; nodes.len()]);
        let openings = nodes.iter().map(|node| (*node, Step::Lasting { after: 0 })).collect();
        let silent = self.converse(openings, |at, answer| {
            let Answer::Lasting(page) = answer else { return Ok(Next::Unfit) };
            counts[at] += borsh::object_length(&page).expect("it has a length");
            if counts[at] > LASTING_BYTES {
                return Ok(Next::Unfit);
            }
            let after = page.last().map(|last| last.seq);
            page.iter().for_each(|entry| see(nodes[at].key, entry));
            Ok(page_on(&mut places[at], after, Step::Lasting { after: after.unwrap_or(0) }))
        })?;
        match silent.is_empty() {
            true => Ok(()),
            false => Err(Error::Silent(named(silent.into_iter().map(|at| nodes[at])))),
        }
    }

    /// Fails unless the releases of these nodes speak `version`. One that a raise has left behind could read neither the
    /// seed nor the roster, and would stop a recovery halfway.
    pub fn check_releases(&mut self, nodes: &[&NodeInfo], version: Version) -> Result<(), Error> {
        let asked = nodes.iter().filter(|_| version >= V0_7 && rule("recover.plans_refuse_old_releases"));
        let mut laggards = Vec::new();
        let silent = self.converse(asked.map(|node| (*node, Step::RELEASE)).collect(), |at, answer| {
            laggards.extend(
                (!matches!(answer, Answer::Speaks(spoken) if spoken >= version)).then_some(nodes[at]),
            );
            Ok(Next::Done)
        })?;
        if !silent.is_empty() {
            return Err(Error::Silent(named(silent.into_iter().map(|at| nodes[at]))));
        }
        if laggards.is_empty() { Ok(()) } else { Err(Error::LeftBehind { nodes: named(laggards), version }) }
    }

    /// What these nodes hold in the new committees' ranges, wherever that is anything.
    pub fn holdings<'n>(
        &mut self,
        nodes: &[&'n NodeInfo],
        committees: &[Decreed],
    ) -> Result<Vec<Held<'n>>, Error> {
        let mut held = Vec::new();
        for Decreed { committee, keeps, .. } in committees {
            let step =
                |from, digest| Step::Holdings { committee: *committee, keeps: keeps.clone(), from, digest };
            let (first, mut places) = (*committee.ids().start(), vec![None; nodes.len()]);
            let openings = nodes.iter().map(|node| (*node, step(first, Hash::default()))).collect();
            let silent = self.converse(openings, |at, answer| {
                let Answer::Holdings { digest, next } = answer else { return Ok(Next::Unfit) };
                if next.is_none() && digest != Hash::default() {
                    held.push(Held { committee: *committee, node: nodes[at], digest });
                }
                Ok(page_on(&mut places[at], next, step(next.unwrap_or(first), digest)))
            })?;
            if !silent.is_empty() {
                return Err(Error::Silent(named(silent.into_iter().map(|at| nodes[at]))));
            }
        }
        Ok(held)
    }
}

/// Asks for the page at `next`, which must lie past the last.
fn page_on<T: PartialOrd>(last: &mut Option<T>, next: Option<T>, step: Step) -> Next {
    match next {
        None => Next::Done,
        _ if next <= *last => Next::Unfit,
        _ => {
            *last = next;
            Next::Ask(step)
        }
    }
}
