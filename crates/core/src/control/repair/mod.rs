//! Self-repair, with no master: each leader reviews its own committees.
//!
//! A review comes every few seconds, and sooner while there is work. It asks the members how they are,
//! looks at the load ([`keelway_member::steering`]), and takes at most one step for each committee: in `seats` a
//! split, a carve-out or a change of members, in `leaders` a change of leader. Every step is one that an
//! operator could have commanded, so a wrong one costs time and never a promise.
//!
//! Needs are always met: a member that is dead, drained or on a new disk, and a namespace's placement.
//! Mere evenness waits while a member is silent, and never disturbs a busy namespace.

mod heirs;
mod leaders;
mod learners;
mod seats;
mod wishes;

use crate::control::roster::Errands;
use crate::host::Host;
use keelway_format::{Member, NodeInfo, Prefix, PublicKey};
use keelway_marks::rule;
use keelway_member::committees::Committees;
use keelway_member::lead::Lead;
use keelway_member::replica::Replica;
use keelway_member::steering::{Report, is_shared, reports};
use keelway_roster::Site;
use keelway_roster::placement::{prefix_bits, salt, scramble};
use keelway_roster::{Record, Standing};
use rand::RngExt;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Keeps a review short on a node that leads a committee for each of many namespaces.
const COMMITTEES_PER_REVIEW: usize = 256;
/// The emptiest nodes that a review considers, and how many more from each site and operator.
const SHORTLIST: usize = 24;
const SHORTLIST_PER_GROUP: usize = 2;
const SHORTLIST_GROUPS: usize = 16;
/// How many nodes are asked in order to tell a few deaths from a partition.
const WITNESSES: usize = 16;
/// How many listed nodes that it has never heard from a leader tries in one review.
const STRANGERS_PER_REVIEW: usize = 64;
const AMPLE_OPERATORS: usize = 2 * keelway_format::limits::MEMBERS;
/// How many nodes every node asks all the time, so that news of the roster reaches nodes with no seat.
const GOSSIPS: usize = 2;

/// What the roster and the directory say of the whole network.
#[derive(Default)]
struct Census {
    /// Each node's seats on shared committees.
    shares: BTreeMap<PublicKey, u32>,
    /// The nodes that may take a seat, emptiest first.
    by_shares: Vec<PublicKey>,
    /// The same, in an order of this node's own.
    scrambled: Vec<PublicKey>,
    /// The founders, and the nodes that hold any seat. Others may be listed and never have run.
    proven: BTreeSet<PublicKey>,
    /// Those that have a node which may take a seat.
    operators: BTreeSet<PublicKey>,
}

impl Census {
    fn take(host: &Host) -> Self {
        let mut shares = BTreeMap::new();
        for charter in host.directory.charters().filter(|charter| is_shared(charter.committee)) {
            charter.members.iter().for_each(|member| *shares.entry(member.node).or_default() += 1);
        }
        let (listings, salt) = (host.control.folded.roster.nodes.values(), salt(&host.out.me.0));
        let (mut by_shares, operators): (Vec<_>, _) = listings
            .filter(|one| one.standing.may_sit())
            .map(|one| (one.info.key, one.info.operator))
            .unzip();
        by_shares.sort_by_key(|node| scramble(salt, *node));
        let scrambled = by_shares.clone();
        by_shares.sort_by_cached_key(|node| shares.get(node).copied().unwrap_or(0));
        let seated = host.directory.charters().flat_map(|charter| &charter.members).map(|member| member.node);
        let proven = seated.chain(host.directory.genesis().nodes.iter().map(|node| node.key)).collect();
        Self { shares, by_shares, scrambled, proven, operators }
    }

    fn has_run(&self, node: &PublicKey, host: &Host) -> bool {
        self.proven.contains(node)
            || host.steering.reports.has_answered(node)
            || !rule("core.only_running_nodes_count")
    }

    /// Committees never merge, so they split only for nodes that are known to have run.
    fn prefix_bits(&self, host: &Host) -> u16 {
        let serves =
            |node: &&PublicKey| host.control.folded.roster.nodes[*node].standing == Standing::Serving;
        let serving = self.scrambled.iter().filter(serves).filter(|node| self.has_run(node, host));
        prefix_bits(serving.count(), host.directory.genesis().settings.members.into())
    }

    /// A few nodes among which a good newcomer is likely: the emptiest, and the emptiest of each group.
    fn shortlist(&self, suits: impl Fn(&NodeInfo) -> bool, host: &Host) -> Vec<PublicKey> {
        fn has_room<K: Ord>(groups: &mut BTreeMap<K, usize>, group: K, max_groups: usize) -> bool {
            (groups.len() < max_groups || groups.contains_key(&group))
                && *groups.entry(group).and_modify(|count| *count += 1).or_insert(1) <= SHORTLIST_PER_GROUP
        }
        let (mut sites, mut operators, mut shortlist) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        let (known, unknown): (Vec<&PublicKey>, Vec<_>) =
            self.by_shares.iter().partition(|node| self.has_run(node, host));
        for node in
            known.into_iter().chain(unknown).filter(|node| !host.steering.reports.is_silent(node, host))
        {
            let info = &host.control.folded.roster.nodes[node].info;
            if !suits(info) {
                continue;
            }
            let stands_for_group = has_room(&mut sites, Site(&info.site), SHORTLIST_GROUPS)
                | has_room(&mut operators, info.operator, SHORTLIST_GROUPS);
            shortlist.extend((stands_for_group || shortlist.len() < SHORTLIST).then_some(*node));
        }
        shortlist
    }
}

/// One review's view, and what it has decided so far.
struct Review<'a> {
    census: &'a Census,
    shortlist: Vec<PublicKey>,
    witnesses: Vec<PublicKey>,
    prefix_bits: u16,
    /// The committees led here that are changing their members.
    moving: usize,
    /// The members and witnesses, who are asked how they are once in each period.
    members: BTreeSet<PublicKey>,
    /// The nodes whose word a step waits for.
    awaited: BTreeSet<PublicKey>,
    /// Whether the next review should come soon.
    unfinished: bool,
    /// False for a period after leads were handed over for evenness, since reports may not show that yet.
    may_even_leads: bool,
    has_evened_leads: bool,
}

#[derive(Default)]
pub(crate) struct Reviewer {
    /// None if the roster or the directory has changed since it was taken.
    census: Option<Census>,
    /// Where the last review stopped.
    cursor: Prefix,
    /// Whether any review since the cursor last came round has had work.
    sweep_had_work: bool,
    /// Whether the next review looks at the same committees again.
    repeats: bool,
    due: Duration,
    has_rested: bool,
    evens_leads_from: Duration,
    learners_ask_at: Duration,
    /// How many shared committees this node led at the last review, and how many of one namespace.
    leads: (usize, usize),
}

impl Reviewer {
    pub fn deadline(&self, host: &Host) -> Duration {
        let after_news = host.now.elapsed + host.tuning.repair.soon();
        if host.control.folded.news { self.due.min(after_news) } else { self.due }
    }

    pub fn poll(&mut self, committees: &mut Committees, errands: &mut Errands, host: &mut Host) {
        let (now, repair) = (host.now.elapsed, host.tuning.repair);
        host.copy_woken_mandates();
        self.due = self.deadline(host);
        if now < self.due {
            return;
        }
        host.review_retired(committees.colleagues());
        host.review_newcomers(committees.colleagues());
        if std::mem::take(&mut host.control.folded.news) {
            self.census = None;
        }
        host.member.steering.meter.roll(now, host.member.counters.entries_applied, &repair);
        host.steering.reports.forget(now, &repair);
        host.steering.mandates.forget_before(now.saturating_sub(2 * repair.review_every));
        Report::own(committees, host);
        if self.learners_ask_at <= now {
            self.learners_ask_at = now + repair.review_every;
            learners::ask_if_wanted(committees, host);
        }
        self.sweep_had_work |= wishes::review(committees, host);

        let leads = || committees.iter().filter(|replica| replica.lead.is_some());
        // Whoever is handing leads to this node is handing some to others too, and their reports do not show that yet.
        let shared = leads().filter(|replica| is_shared(replica.committee)).count();
        let before = std::mem::replace(&mut self.leads, (shared, leads().count() - shared));
        if (before.0 < self.leads.0 || before.1 < self.leads.1) && rule("core.leads_are_evened_once_a_period")
        {
            self.evens_leads_from = now + 2 * repair.review_every;
        }
        let mut led: Vec<Prefix> =
            leads().map(|replica| replica.committee).filter(|one| *one >= self.cursor).collect();
        let moving = leads().filter(|one| one.is_moving() && !learners::are_slow(one, host)).count();
        let (next, parts) =
            (led.get(COMMITTEES_PER_REVIEW).copied(), leads().count().div_ceil(COMMITTEES_PER_REVIEW));
        led.truncate(COMMITTEES_PER_REVIEW);
        self.sweep_had_work |= post(&led, committees, errands, host);
        let (unfinished, awaits_word) = self.review(&led, moving, committees, host);
        let hurry = self.sweep_had_work || unfinished || awaits_word;
        // The answers would be stale by the time that the cursor came round again.
        self.repeats =
            awaits_word && parts > 1 && !self.repeats && rule("core.reviews_wait_for_their_answers");
        if !self.repeats {
            self.cursor = next.unwrap_or_default();
        }
        self.sweep_had_work = hurry && self.cursor != Prefix::default();
        let wait =
            if hurry { repair.soon() } else { repair.soon().max(repair.review_every / parts.max(1) as u32) };
        let is_first_rest = !hurry && !std::mem::replace(&mut self.has_rested, true);
        let wait = if is_first_rest { wait + host.stagger(repair.review_every) } else { wait };
        self.due = now + wait + host.random.random_range(Duration::ZERO..=wait / 8);
    }

    /// Returns whether there is more to do, and whether a step waits for some node's word.
    fn review(
        &mut self,
        led: &[Prefix],
        moving: usize,
        committees: &mut Committees,
        host: &mut Host,
    ) -> (bool, bool) {
        let census = &*self.census.get_or_insert_with(|| Census::take(host));
        let (members, awaited) = Default::default();
        let shortlist = if led.is_empty() { Vec::new() } else { census.shortlist(|_| true, host) };
        let (unfinished, has_evened_leads) = (false, false);
        let may_even_leads = self.evens_leads_from <= host.now.elapsed;
        let mut review = Review {
            census,
            shortlist,
            witnesses: census
                .scrambled
                .iter()
                .copied()
                .filter(|node| census.has_run(node, host))
                .take(WITNESSES)
                .collect(),
            prefix_bits: census.prefix_bits(host),
            moving,
            members,
            awaited,
            unfinished,
            may_even_leads,
            has_evened_leads,
        };
        // Those that are silent are asked too, so that they are found again.
        let mut answering = 0;
        for node in census.scrambled.iter().take(WITNESSES).filter(|node| **node != host.out.me) {
            review.members.extend((answering < GOSSIPS).then_some(*node));
            answering += usize::from(!host.steering.reports.is_silent(node, host));
        }
        if !led.is_empty() {
            let (silent, unasked): (Vec<&PublicKey>, Vec<_>) = census
                .scrambled
                .iter()
                .filter(|node| !census.has_run(node, host))
                .partition(|node| host.steering.reports.owes(node));
            let again = silent.into_iter().sample(&mut host.random, WITNESSES);
            review.members.extend(unasked.into_iter().take(STRANGERS_PER_REVIEW).chain(again));
        }
        // A follower keeps count too, since it must approve the repair, and may lead by then.
        let (reports, listings) = (&host.steering.reports, &host.control.folded.roster.nodes);
        let is_counted = |node: &PublicKey| reports.owes(node) || rule("core.followers_count_silence");
        let colleagues = BTreeSet::from_iter(committees.colleagues().filter(is_counted));
        // Whether the repair is fair turns on the nodes that could take the seat, which may have died with it.
        let operator = |node: &PublicKey| listings.get(node).map(|listing| listing.info.operator);
        let bereaved =
            BTreeSet::from_iter(colleagues.iter().filter(|node| reports.is_silent(node, host)).map(operator));
        // With an operator to spare for every seat it does not, and a large one's failure would have every node dial 80.
        let others = || census.operators.iter().filter(|one| !bereaved.contains(&Some(**one))).count();
        if !bereaved.is_empty() && others() < AMPLE_OPERATORS {
            let theirs = census.scrambled.iter().filter(|node| bereaved.contains(&operator(node)));
            review
                .members
                .extend(theirs.take(STRANGERS_PER_REVIEW).chain(census.scrambled.iter().take(WITNESSES)));
        }
        // It needs only a sign of life and of the time, which a colleague's own question is too.
        let (age, now) = (host.tuning.repair.review_every, host.now.elapsed);
        review.members.extend(colleagues.into_iter().filter(|node| !reports.has_met(node, age * 3 / 2, now)));
        for committee in led {
            let Some(replica) = committees.touch(committee) else { continue };
            let Some(mut lead) = replica.lead.take() else { continue };
            review.committee(&mut lead, replica, host);
            replica.lead = Some(lead);
        }
        let (repair, size) = (host.tuning.repair, host.control.folded.roster.size);
        if review.has_evened_leads {
            self.evens_leads_from = host.now.elapsed + repair.review_every;
        }
        for (nodes, every) in [(&review.members, repair.review_every), (&review.awaited, repair.soon())] {
            nodes.iter().for_each(|node| reports::ask_routinely(*node, every, size, host));
        }
        (review.unfinished, !review.awaited.is_empty())
    }
}

impl Review<'_> {
    fn committee(&mut self, lead: &mut Lead, replica: &mut Replica, host: &mut Host) {
        let (now, config) = (host.now.elapsed, replica.raft.config());
        lead.care.roll(replica, host);
        self.members.extend(config.members().map(|member| member.node));
        let may_have_new_disk = |member: &Member| {
            host.nodes.get(&member.node).is_some_and(|listed| listed.disk != member.disk)
                && host.steering.reports.latest(&member.node).is_none()
                && !host.steering.reports.is_silent(&member.node, host)
        };
        self.awaited.extend(config.members().filter(may_have_new_disk).map(|member| member.node));
        // Most leaders lose a member with a large operator, and have no use for witnesses until it may be replaced.
        let needs_witnesses = |node| match rule("core.witnesses_are_asked_late") {
            true => host.steering.reports.may_be_dying(&node, host),
            false => host.steering.reports.is_silent(&node, host),
        };
        if config.members().any(|member| needs_witnesses(member.node)) {
            self.members.extend(&self.witnesses);
        }
        // A leader that hears too few may be the one that is cut off, and what it has missed counts for nothing.
        let answers =
            config.voters.iter().filter(|member| !host.steering.reports.is_silent(&member.node, host));
        if 2 * answers.count() <= config.voters.len() {
            replica.steady_since = now;
            // An idle leader has no other reason to find out that it cannot save a write.
            if keelway_marks::rule("core.unanswered_leader_checks_its_quorum") {
                replica.raft.verify_quorum(now);
            }
        } else if replica.raft.can_propose() && host.directory.latest(&replica.committee).is_some() {
            self.unfinished |= self.seats(lead, replica, host) || self.leaders(lead, replica, host);
        }
    }
}

/// Tells the roster of this node's new disk, and of the handovers of the committees that it leads. Returns whether
/// the disk is still to be listed.
fn post(led: &[Prefix], committees: &Committees, errands: &mut Errands, host: &mut Host) -> bool {
    let listing = host.control.folded.roster.nodes.get(&host.out.me);
    let Some(listing) = listing.filter(|one| one.standing != Standing::Retired) else { return false };
    let is_unlisted = listing.info.disk != committees.disk;
    if !errands.can_post(host) {
        return is_unlisted;
    }
    if is_unlisted {
        errands.post(&Record::Disk(committees.disk), host);
        return true;
    }
    let handovers = host.control.folded.unposted(led.iter().copied(), &host.directory);
    if !handovers.is_empty() {
        errands.post(&Record::Handovers(handovers), host);
    }
    false
}
