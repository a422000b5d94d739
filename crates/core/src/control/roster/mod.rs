//! This node's copy of the roster, and the address book that comes of it.
//!
//! The copy is on disk and may be stale. Nothing waits for it: a write needs no more than the address
//! book as it stands. A retired node stays in the book for as long as it is known to hold a seat,
//! and `newcomers` adds those that hold one before the copy lists them.
//!
//! No node keeps watch on the roster. The members of its committee see it grow, and read it. A node that
//! has read tells its neighbours the new size, and they read in turn. Reviews repeat what was missed.

mod errands;
mod history;
mod lag;
mod newcomers;
mod posted;
pub(crate) mod readings;
mod retirement;
pub(crate) mod turnover;

pub(crate) use errands::Errands;

use crate::host::Host;
use history::History;
use keelway_format::{
    DecodeError, Directory, Entry, Genesis, Handover, NodeInfo, Prefix, PublicKey, Seq, decode,
};
use keelway_marks::{mark, rule};
use keelway_member::Output;
use keelway_member::messages::peer::Message;
use keelway_member::messages::record::Row;
use keelway_roster::version::{Version, founded_at};
use keelway_roster::{DATED_AHEAD_MS, Listing, Roster, Standing};
use newcomers::Newcomers;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

const HANDOVERS_PER_POST: usize = 32;

pub(crate) struct Folded {
    /// The member shares it, and is shown each change by [`Host::show_roster`].
    pub roster: Arc<Roster>,
    /// While `roster` is as 0.3.0 or earlier folded it, the fold from entry 1 that will take its place.
    refold: Option<Box<Roster>>,
    history: History,
    lag: lag::Lag,
    admission_rows: BTreeSet<[u8; 8]>,
    posted: BTreeMap<Prefix, posted::Posted>,
    /// The roster's size by other nodes' word, and by what this node has applied as one of its members.
    rumoured_size: Seq,
    pub held_size: Seq,
    /// The retired nodes in the book that hold no seat, and since when.
    leaving: BTreeMap<PublicKey, Duration>,
    newcomers: Newcomers,
    refusals: retirement::Refusals,
    pub turnover: turnover::Turnover,
    pub readings: readings::Readings,
    /// Whether the roster or the directory has changed since the last review.
    pub news: bool,
}

impl Folded {
    pub fn new(genesis: &Genesis, held_size: Seq) -> Self {
        Self {
            roster: Roster::founded(genesis).into(),
            refold: None,
            history: History::default(),
            lag: Default::default(),
            admission_rows: BTreeSet::new(),
            rumoured_size: 0,
            held_size,
            posted: BTreeMap::new(),
            leaving: BTreeMap::new(),
            newcomers: Newcomers::default(),
            refusals: Default::default(),
            turnover: Default::default(),
            readings: Default::default(),
            news: true,
        }
    }

    pub fn restore(&mut self, row: Row, value: &[u8], genesis: &Genesis) -> Result<(), DecodeError> {
        let roster = Arc::make_mut(&mut self.roster);
        match row {
            Row::Roster => {
                (roster.size, roster.operators) = decode(value)?;
                self.refold = Some(Box::new(Roster::founded(genesis)));
            }
            Row::RosterRoot => self.history.root = decode(value)?,
            Row::Admission(seq) => {
                self.admission_rows.insert(seq);
                roster.restore(decode(value)?);
            }
            Row::Fallen => (roster.admissions.fallen, self.refold) = (decode(value)?, None),
            Row::Withdrawal(key, signer) => {
                let through = decode(value)?;
                roster.withdrawals.insert((key, signer), through);
                // 0.6.0 took any date, and skipped the later withdrawals that it covered.
                if roster.lasting.last().is_some_and(|last| last.time.plus_ms(DATED_AHEAD_MS) < through) {
                    self.start_over();
                }
            }
            Row::Listing(node) => drop(roster.nodes.insert(node, decode(value)?)),
            Row::LostListing(node) => drop(self.history.lost.insert(node, decode(value)?)),
            Row::RosterHead => self.readings.head = Some(decode(value)?),
            Row::Turnover(seq) => drop(self.turnover.entries.insert(seq, decode(value)?)),
            Row::Posted(committee) => drop(self.posted.insert(committee, decode(value)?)),
            _ => {}
        }
        Ok(())
    }

    /// The number of the last entry that need not be read.
    fn read_size(&self) -> Seq {
        match &self.history.replacement {
            Some(entries) => entries.len() as Seq,
            None => self.refold.as_deref().unwrap_or(&self.roster).size,
        }
    }

    /// The least that the roster holds, as far as this node has heard.
    fn known_size(&self) -> Seq {
        self.rumoured_size.max(self.held_size).max(self.roster.size)
    }

    pub fn hear_of(&mut self, size: Seq) {
        self.rumoured_size = self.rumoured_size.max(size);
    }

    pub fn news_of_size(&self) -> Message {
        Message::RosterSize(self.roster.size, self.root_in_use())
    }

    /// The network's version, which holds before the roster has an entry too.
    pub fn version(&self, directory: &Directory) -> Version {
        self.roster.version().max(founded_at(directory.founding()))
    }

    /// The address book at a start.
    pub fn book(&self, directory: &Directory) -> BTreeMap<PublicKey, NodeInfo> {
        let seated: BTreeSet<PublicKey> = seated(directory).collect();
        let serving = self.roster.nodes.values().filter(|listing| listing.standing != Standing::Retired);
        let former = former(&self.roster, &self.history).filter(|info| seated.contains(&info.key));
        serving.map(|listing| &listing.info).chain(former).map(|info| (info.key, info.clone())).collect()
    }

    /// Where a node was last known to be, even if a recovery has lost its listing.
    pub fn last_known(&self, node: &PublicKey) -> Option<&NodeInfo> {
        self.roster.nodes.get(node).map(|listing| &listing.info).or(self.history.lost.get(node))
    }

    /// The next `count` nodes by key, each with whether it is retired. One that the roster lacks may still hold a seat.
    pub fn nodes_after(&self, after: Option<PublicKey>, count: usize) -> Vec<(NodeInfo, bool)> {
        let keys = (after.map_or(Unbounded, Excluded), Unbounded);
        let listed = self.roster.nodes.range(keys).take(count);
        let listed = listed.map(|(_, one)| (&one.info, one.standing == Standing::Retired));
        let lost = self.history.lost.range(keys).take(count).map(|(_, info)| info);
        let unlisted = lost.chain(self.newcomers.infos().filter(|info| Some(info.key) > after));
        let unlisted =
            unlisted.filter(|_| rule("core.plans_hear_of_unlisted_nodes")).map(|info| (info, false));
        let known = BTreeMap::from_iter(unlisted.chain(listed).map(|one| (one.0.key, one)));
        known.into_values().take(count).map(|(info, is_retired)| (info.clone(), is_retired)).collect()
    }

    /// Whether the roster holds this generation of `committee`.
    pub fn is_posted(&self, committee: Prefix, generation: u64) -> bool {
        self.posted.get(&committee).is_some_and(|posted| posted.reaches(generation))
    }

    /// The first of the handovers that the roster lacks for `committees`, as many as one entry takes.
    pub fn unposted(
        &self,
        committees: impl IntoIterator<Item = Prefix>,
        directory: &Directory,
    ) -> Vec<Handover> {
        // A namespace's own committee is left out until it moves or a decree replaces its parent: there can be millions,
        // and until then its parent's members answer for it. The roster's own posts its joint charter together with the next.
        let rosters = directory.owner(directory.network()).committee;
        let is_due = |committee: &Prefix| {
            let has_lost_parent = directory.birth(committee).is_some_and(|birth| {
                // Gateways ask the nearest committee above it, which may have been split off its signer since.
                let above = Prefix::of(*committee.ids().start(), committee.bit_len().saturating_sub(1));
                let is_lost = |parent: &Prefix| birth.item.era() < directory.era_at(parent);
                let has_lost_half = is_lost(&above) && rule("core.children_of_lost_halves_are_posted");
                (is_lost(&birth.certificate.statement.committee) || has_lost_half)
                    && rule("core.kept_children_are_posted")
            });
            directory.latest(committee).is_some_and(|latest| {
                (!latest.is_first() || has_lost_parent || committee.bit_len() < Prefix::WHOLE_ID_BITS)
                    && (latest.outgoing.is_empty() || *committee != rosters)
                    && !self.is_posted(*committee, latest.generation)
            })
        };
        let mut seen = BTreeSet::new();
        let is_news = |Handover { item, .. }: &Handover| {
            !self.is_posted(item.committee, item.generation) && seen.insert((item.committee, item.generation))
        };
        let chains = committees.into_iter().filter(is_due).flat_map(|committee| directory.chain(&committee));
        chains.filter(is_news).take(HANDOVERS_PER_POST).collect()
    }
}

fn seated(directory: &Directory) -> impl Iterator<Item = PublicKey> {
    directory.charters().flat_map(|charter| charter.everyone()).map(|member| member.node)
}

/// The nodes that are peers only while they hold a seat.
fn former<'a>(roster: &'a Roster, history: &'a History) -> impl Iterator<Item = &'a NodeInfo> {
    let retired = roster.nodes.values().filter(|listing| listing.standing == Standing::Retired);
    let lost = history.lost.values().filter(|info| !roster.nodes.contains_key(&info.key));
    retired.map(|listing| &listing.info).chain(lost)
}

impl Host {
    /// The member gives up its share of the roster meanwhile, or the whole of it would be copied.
    fn fold_entry(&mut self, entry: &Entry) -> keelway_roster::Folded {
        self.view.roster = Arc::default();
        let folded = self.fold_unshared(entry);
        self.view.roster = self.control.folded.roster.clone();
        folded
    }

    /// Returns what has changed in the fold that is in use.
    fn fold_unshared(&mut self, entry: &Entry) -> keelway_roster::Folded {
        let Folded { roster, refold, admission_rows, .. } = &mut self.control.folded;
        let roster = Arc::make_mut(roster);
        let mut folded = refold.as_deref_mut().unwrap_or(roster).fold(entry);
        folded.is_kept &= rule("core.admissions_are_stored");
        if folded.is_kept {
            admission_rows.insert(entry.seq.to_be_bytes());
            self.member.storage.put(Row::Admission(entry.seq.to_be_bytes()), entry);
        }
        if let Some(((key, signer), through)) =
            folded.withdrawal.filter(|_| rule("core.withdrawals_are_stored"))
        {
            self.member.storage.put(Row::Withdrawal(key, signer), &through);
        }
        let caught_up = refold.take_if(|refold| refold.size == roster.size);
        if refold.is_some() {
            return Default::default();
        }
        let has_news = folded.is_kept || caught_up.is_some() || !roster.admissions.fallen.is_empty();
        if let Some(mut new) = caught_up {
            // A node that only the old fold lists was added by an operator whose admission had fallen.
            for (key, old) in &roster.nodes {
                new.nodes
                    .entry(*key)
                    .or_insert_with(|| Listing { standing: Standing::Retired, ..old.clone() });
            }
            let changed = new.nodes.iter().filter(|(key, new)| roster.nodes.get(key) != Some(new));
            folded.nodes = changed.map(|(key, _)| *key).collect();
            *roster = *new;
        }
        if has_news {
            self.member.storage.put(Row::Fallen, &roster.admissions.fallen);
        }
        folded
    }

    /// The roster cannot be read from entry 1, as 0.2.0 allowed. So the older fold goes on, with the admissions that
    /// the verified `policy` shows, since no trim drops those.
    fn keep_older_fold(&mut self, policy: &[Entry]) {
        let Folded { roster, refold, news, history, admission_rows, .. } = &mut self.control.folded;
        let roster = Arc::make_mut(roster);
        (*refold, *news, history.is_doubted, history.replacement) = (None, true, false, None);
        let (kept, retired) =
            roster.readmit(if rule("core.trimmed_rosters_have_admissions") { policy } else { &[] });
        kept.iter().for_each(|entry| self.member.storage.put(Row::Admission(entry.seq.to_be_bytes()), entry));
        admission_rows.extend(kept.iter().map(|entry| entry.seq.to_be_bytes()));
        retired.iter().for_each(|node| self.member.storage.put(Row::Listing(*node), &roster.nodes[node]));
        self.member.storage.put(Row::Roster, &(roster.size, &roster.operators));
        self.member.storage.put(Row::Fallen, &roster.admissions.fallen);
        self.show_roster();
    }

    fn show_roster(&mut self) {
        self.view.roster = self.control.folded.roster.clone();
        self.view.version = self.control.folded.version(&self.directory);
    }

    /// Folds in those of these verified entries that come next.
    fn fold_roster(&mut self, entries: &[Entry]) {
        let (before, mut book_changed) = (self.control.folded.read_size(), false);
        for entry in entries {
            self.control.folded.turnover.before_fold(&self.control.folded.roster);
            let folded = self.fold_entry(entry);
            let Folded { turnover, roster, readings, .. } = &mut self.control.folded;
            turnover.note(entry, &folded.nodes, roster, &mut self.member.storage);
            readings.folded(roster.size);
            for node in folded.nodes {
                let listing = &self.control.folded.roster.nodes[&node];
                self.member.storage.put(Row::Listing(node), listing);
                // A drain or a new disk says nothing of where the node is.
                let is_at = |info: &NodeInfo| info.address == listing.info.address;
                let is_placed = !self.nodes.get(&node).is_some_and(is_at)
                    || self.control.folded.history.lost.get(&node).is_some_and(is_at);
                if is_placed && self.control.folded.history.lost.remove(&node).is_some() {
                    self.member.storage.delete(Row::LostListing(node));
                }
                if self.member.nodes.get(&node).is_some_and(|known| known.disk != listing.info.disk) {
                    self.member.steering.reports.renewed(node, self.member.now.elapsed);
                }
                if listing.standing != Standing::Retired {
                    book_changed |=
                        self.member.nodes.insert(node, listing.info.clone()).as_ref() != Some(&listing.info);
                }
            }
            for proof in folded.decrees {
                if self.learn_decree(&proof.into()).is_err() {
                    mark("core.decree_refused");
                }
            }
            self.learn(&folded.handovers);
            for Handover { item, .. } in &folded.handovers {
                let is_later = !self.control.folded.is_posted(item.committee, item.generation);
                if is_later && self.directory.charter(&item.committee, item.generation) == Some(item) {
                    let posted = self.control.folded.posted.entry(item.committee).or_default();
                    posted.note(item.generation);
                    self.member.storage.put(Row::Posted(item.committee), posted);
                    self.member.apps.allowances.reward(&entry.write, &self.control.folded.roster);
                }
            }
        }
        self.show_roster();
        let roster = &self.control.folded.roster;
        if roster.size > before && self.control.folded.refold.is_none() {
            self.member.storage.put(Row::Roster, &(roster.size, &roster.operators));
            self.member.storage.put(Row::RosterRoot, &self.control.folded.history.root);
            self.control.folded.news = true;
            self.member
                .steering
                .reports
                .answering()
                .for_each(|node| self.member.out.send(node, self.control.folded.news_of_size()));
        }
        if book_changed {
            self.announce_book();
        }
    }

    pub fn announce_book(&mut self) {
        let newcomers =
            self.control.folded.newcomers.infos().filter(|info| !self.member.nodes.contains_key(&info.key));
        self.member
            .out
            .outputs
            .push(Output::Nodes(self.member.nodes.values().chain(newcomers).cloned().collect()));
    }

    pub fn is_peer(&self, node: &PublicKey) -> bool {
        self.nodes.contains_key(node) || self.control.folded.newcomers.has(node)
    }

    /// Drops from the book the retired or lost nodes that have held no seat for a while, which is time for them to
    /// hear so, and takes back any that turn out to hold one. `colleagues` sit with this node.
    pub fn review_retired(&mut self, colleagues: impl Iterator<Item = PublicKey>) {
        let Folded { roster, history, leaving, news, .. } = &mut self.control.folded;
        if (!*news && leaving.is_empty()) || former(roster, history).next().is_none() {
            return;
        }
        let (now, before) = (self.member.now.elapsed, self.member.nodes.len());
        let seated: BTreeSet<PublicKey> = seated(&self.member.directory).chain(colleagues).collect();
        let mut changed = false;
        for info in former(roster, history) {
            if seated.contains(&info.key) && rule("core.seated_nodes_stay_peers") {
                leaving.remove(&info.key);
                changed |= self.member.nodes.insert(info.key, info.clone()).is_none();
            } else if self.member.nodes.contains_key(&info.key)
                && now >= *leaving.entry(info.key).or_insert(now) + 2 * self.member.tuning.repair.review_every
            {
                mark("core.retired_node_forgotten");
                leaving.remove(&info.key);
                self.member.nodes.remove(&info.key);
            }
        }
        if changed || self.nodes.len() != before {
            self.announce_book();
        }
    }
}
