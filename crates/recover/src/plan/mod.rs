//! Plans a recovery. It changes nothing on any node.
//!
//! A plan learns all that the backups, the roster and the nodes can prove. It replaces each committee that has lost its
//! majority, and seeds it with the best copies in the backups. Every node that such a committee ever seated must answer
//! or be named lost, and must hold nothing there that no backup does.

mod decree;
mod earlier;
mod file;
mod inquest;
mod lasting;
mod merge;
mod revocations;
pub(crate) mod roster;
mod succession;

pub use earlier::Earlier;
pub use file::{Plan, is_plan};
pub(crate) use inquest::led;
pub use lasting::Rulings;
pub use merge::{PassedOver, Tail, Taken, Totals};
pub(crate) use revocations::is_repeated;

use crate::backup::{Origin, Spread};
use crate::error::{Error, Named};
use crate::network::{Caller, Held, Network, Patience, named};
use crate::seed_file::Sources;
use earlier::Proofs;
use inquest::Inquest;
use keelway_format::{
    Action, Author, Decree, Directory, Era, FirstPolicy, Prefix, PublicKey, SecretKey, limits,
};
use keelway_marks::rule;
use keelway_roster::version;
use lasting::{Sightings, Source};
use merge::Backups;
use roster::RosterCopy;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Seek};
use std::sync::Arc;
use succession::Account;

/// A node that misses this many calls in a row is silent.
const TRIES: u32 = 2;

pub struct Options<'a> {
    pub founding: Arc<FirstPolicy>,
    /// A fresh key, for this plan alone.
    pub courier: SecretKey,
    /// The nodes not to wait for, by name or key, or by one of `silent_urls`.
    pub lost: Vec<String>,
    /// Whether that goes for every node that does not answer.
    pub lost_silent: bool,
    /// Nodes, by name or key, with URLs to try if the roster lists none at which they answer.
    pub urls: Vec<(String, String)>,
    /// The URLs that the steward knows nodes by, and at which none has answered.
    pub silent_urls: Vec<String>,
    /// One that the steward has given for this plan, and that must answer or be named lost.
    pub awaited_url: Option<String>,
    /// Committees to replace although a majority of their members answers with data.
    pub replace: Vec<Prefix>,
    pub earlier: Earlier,
    pub rulings: Rulings,
    /// What the steward's own client has heard of changes of stewards.
    pub stewards: Vec<keelway_format::Stewardship>,
    /// The node that takes every seat if none that the roster lists can. It is one of `urls`.
    pub heir: Option<PublicKey>,
    /// The steward's time, by which a retention must explain what a backup lacks.
    pub now: keelway_format::Time,
    pub spread: Spread<'a>,
}

/// What the stewards should know before they sign.
#[derive(Clone, Debug)]
pub struct Findings {
    /// Of each backup, in the order given.
    pub origins: Vec<Origin>,
    pub taken: Taken,
    /// The nodes that are named lost, and answer.
    pub answering_lost: Named,
    pub unsettled: Vec<Unsettled>,
    /// The roster's lasting or last records that it cannot take again, as it lacks their operators or nodes.
    pub unrepeated: Vec<keelway_roster::Record>,
    /// How many lost committees the decree has no room for. The next plan takes them.
    pub postponed: usize,
    /// The lost committees that it leaves out because no node at their namespaces' sites can take a seat, with those sites.
    pub unseated: std::collections::BTreeMap<Prefix, Vec<String>>,
    /// The silent URLs that the lost roster's backups do not list, and that nobody has named lost.
    pub strangers: BTreeSet<String>,
    /// Every node that the plan knows of, if its roster may lack some. Only the operators can tell of any other, which
    /// may hold a seat in a replaced committee.
    pub known: Option<Named>,
}

/// Entries in one member's log that it does not know to be committed. The plan has them if another member knew, or else
/// [withholds](crate::Withheld) them if it can.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unsettled {
    pub node: PublicKey,
    pub committee: Prefix,
    pub entries: u64,
}

/// Makes an unsigned plan from the named `backups`, and writes its seeds to `seed`.
pub fn plan(
    net: &mut impl Network,
    options: Options,
    backups: Vec<(String, impl Read + Seek)>,
    seed: impl io::Write,
) -> Result<(Plan, Findings), Error> {
    let mut directory = Directory::new(options.founding.clone())?;
    let mut backups = Backups::open(backups, &mut directory, options.now)?;
    let live = net.read_roster(&[])?.map(|entries| RosterCopy::new(&entries, &directory));
    let [saved_entries, mut tail] = backups.roster(&directory, options.spread)?;
    let saved = RosterCopy::new(&saved_entries, &directory);
    let mut caller = Caller {
        net,
        network: directory.network(),
        courier: None,
        patience: Patience::Tries(TRIES),
        refusals: None,
    };
    // A recovered roster may lack nodes that hold seats.
    let lists_all = live
        .as_ref()
        .is_some_and(|live| live.resumed == 0 || !rule("recover.recovered_rosters_may_lack_nodes"));
    let (mut sightings, mut unrepeated) = (Sightings::new(&saved_entries, directory.network()), Vec::new());
    // Every node that the roster's backup lists may have gone, or may answer only under a later key.
    if live.is_none() && rule("recover.plans_seek_the_heirs_that_backups_show") {
        backups.show_lasting(&mut sightings)?;
    }
    let listed = (&live.as_ref().unwrap_or(&saved).fold, lists_all);
    let mut inquest = Inquest::hold(&mut caller, listed, &options.urls, sightings.heirs())?;
    let lost = options.lost.iter().filter(|text| !options.silent_urls.contains(text));
    let mut lost =
        BTreeSet::from_iter(lost.map(|text| inquest.find(text)).collect::<Result<Vec<_>, _>>()?.concat());
    let all_surveys = inquest.surveys.clone();
    let answering_lost = inquest.surveys.extract_if(.., |key, _| lost.contains(key)).map(|(key, _)| key);
    let answering_lost = Vec::from_iter(answering_lost);

    learn(&mut caller, &inquest, &Vec::from_iter(live.iter().chain([&saved])), &mut directory)?;
    let mut led = led(&all_surveys, &directory);
    let current = live.as_ref().filter(|live| live.is_of_latest_era(&directory));
    if current.is_some() {
        let charter = directory.owner(directory.network());
        led.insert((charter.committee, charter.era()));
    }
    let given_up = |directory: &Directory| given_up(&inquest, &options.replace, &led, directory);
    let lost_anyway = |directory: &Directory| {
        let harmed = given_up(directory);
        &harmed - &decree::pins(&inquest, backups.notes(), directory, &harmed).into_keys().collect()
    };
    let (era, dropped) =
        options.earlier.settle(&Proofs { led: &led, roster: current }, lost_anyway, &mut directory)?;
    let harmed = given_up(&directory);
    for committee in &options.replace {
        directory.latest(committee).ok_or(Error::NoSuchCommittee(*committee))?;
        harmed.get(committee).ok_or(Error::Certifies(*committee))?;
    }
    if harmed.is_empty() {
        return Err(Error::NothingLost);
    }
    let mut pins = decree::pins(&inquest, backups.notes(), &directory, &harmed);
    let sites = backups.sites(&harmed)?;
    let committees = decree::committees(&directory, &harmed, &pins, &sites);
    let mut decree = Decree { era, lost: Vec::new(), courier: options.courier.public(), committees };
    let is_roster_lost = decree.replaces(&Prefix::whole(directory.network()));
    let (roster, rotations) = if is_roster_lost {
        let own = options.stewards.into_iter().map(|told| Account { creation: None, told });
        let accounts = Vec::from_iter(backups.accounts().chain(own));
        let rotations = succession::lacking(&saved_entries, &accounts, &inquest, &directory);
        let entries = [&saved_entries[..], &rotations].concat();
        let revocations = backups.rosters_revocations(&entries)?;
        backups.show_lasting(&mut sightings)?;
        tail.retain(|_| rule("recover.rosters_tails_are_repeated"));
        tail.iter().for_each(|entry| sightings.see(Source::Tail, entry));
        if rule("recover.nodes_show_lasting_records") {
            let nodes = Vec::from_iter(inquest.answering().map(|(node, _)| node));
            caller.lasting(&nodes, |node, entry| sightings.see(Source::Node(node), entry))?;
        }
        let (mut roster, stewards) =
            (RosterCopy::new(&entries, &directory), lasting::stewards_since(&saved.stewards, &rotations));
        options.earlier.carry_over(&mut roster, &directory);
        unrepeated =
            sightings.repeat_in(&mut roster, (&stewards, &revocations), &options.rulings, &directory)?;
        roster.repeat(revocations.into_iter().map(Action::change), &directory);
        unrepeated.extend(roster.repeat_tail(&tail, &directory));
        (roster, rotations)
    } else {
        let mut roster = live.ok_or(Error::RosterSilent)?;
        options.earlier.check_at_hand(&roster, &directory)?;
        options.earlier.carry_over(&mut roster, &directory);
        (roster, Vec::new())
    };
    if roster.fold.version() > version::LATEST {
        return Err(Error::TooOld(roster.fold.version()));
    }
    succession::check(&roster, &inquest, &directory)?;

    let mut concerned = decree::ever_seated(&decree, &directory);
    concerned.extend(inquest.nodes.keys().filter(|_| decree::concerns_all(&decree, &directory)));
    let replaced = inquest
        .surveys
        .values()
        .flat_map(|survey| &survey.seats)
        .filter(|seat| decree.replaces(&seat.committee));
    concerned.extend(replaced.flat_map(|seat| &seat.incoming).map(|member| member.node));
    // A data folder runs under one key at a time, and the key that answers or is named lost speaks for the others.
    inquest.heirs = inquest::heirs_in(&roster.fold);
    let aware_heirs = sightings.aware_heirs();
    for (heir, (former, signer)) in &aware_heirs {
        // The roster cannot repeat the change of key of a node that it has lost too.
        let is_its_operators =
            inquest.nodes.get(former).is_some_and(|node| Author::Key(node.operator) == *signer);
        if is_its_operators && !roster.fold.nodes.contains_key(former) {
            inquest.heirs.entry(*former).or_insert(*heir);
        }
    }
    let accounted = Vec::from_iter(inquest.surveys.keys().chain(&lost).copied());
    let rotated = inquest.heirs.iter().flat_map(|(former, heir)| [*former, *heir]);
    let idle = rotated.filter(|key| concerned.contains(key) && !inquest.surveys.contains_key(key));
    let idle = idle.filter(|key| accounted.iter().any(|other| inquest.are_one(*key, *other)));
    lost.extend(idle.filter(|_| rule("recover.heirs_answer_for_former_keys")));
    let is_awaited = |key: &PublicKey| {
        !lost.contains(key) && (!inquest.retired.contains(key) || rule("recover.retired_nodes_are_awaited"))
    };
    let silent =
        concerned.iter().copied().filter(|key| is_awaited(key) && !inquest.surveys.contains_key(key));
    let silent = Vec::from_iter(silent);
    // Such a URL may be all that is left of a node that joined after the roster's backups.
    let is_unexplained =
        |url: &&String| is_roster_lost && !options.lost.contains(url) && !inquest.has_tried(url);
    let strangers = BTreeSet::from_iter(options.silent_urls.iter().filter(is_unexplained).cloned());
    let mut unanswered = inquest.name(silent.iter().copied());
    let awaited = options.awaited_url.filter(|url| strangers.contains(url));
    unanswered.0.extend(awaited.map(|url| (PublicKey::default(), url)));
    if !unanswered.0.is_empty() && !options.lost_silent {
        return Err(Error::Silent(unanswered));
    }
    lost.extend(silent);
    decree.lost.extend(&lost);
    // An heir that neither the seed nor its own copy of the roster lists could find no fellow member.
    let mut listed = roster.fold.clone();
    listed.nodes.retain(|key, _| {
        !is_roster_lost
            || saved.fold.nodes.contains_key(key)
            || aware_heirs.contains_key(key)
            || !rule("recover.heirs_must_know_themselves")
    });
    let unseated = decree::seat(
        &mut decree,
        &inquest,
        (&listed, options.heir),
        directory.genesis().settings.members.into(),
        (&mut pins, &sites),
    )?;
    let postponed = decree::shorten(&mut decree, directory.network());
    concerned.extend(decree.committees.iter().flat_map(|new| &new.members).map(|(member, _)| member.node));
    let nodes = Vec::from_iter(
        inquest.answering().map(|(node, _)| node).filter(|node| concerned.contains(&node.key)),
    );
    let bytes = decree::length(&decree);
    if bytes >= limits::PAYLOAD_BYTES {
        return Err(Error::TooLarge(bytes));
    }

    let origins = backups.origins();
    // A roster that no backup holds has not folded its founding in.
    let version = roster.fold.version().max(version::founded_at(&options.founding));
    caller.check_releases(&nodes, version)?;
    let (taken, sources) =
        backups.merge((&mut decree, &pins), (&rotations, version), (&directory, options.spread), seed)?;
    let unheard = unheard(&caller.holdings(&nodes, &decree.committees)?, &sources);
    if !unheard.0.is_empty() && rule("recover.plans_hear_every_node") {
        return Err(Error::NeedsBackups(unheard));
    }
    let seats = all_surveys.iter().flat_map(|(node, survey)| survey.seats.iter().map(|seat| (*node, seat)));
    let unsettled = seats
        .filter(|(_, seat)| seat.unsettled_entries > 0 && decree.replaces(&seat.committee))
        .map(|(node, seat)| Unsettled { node, committee: seat.committee, entries: seat.unsettled_entries })
        .collect();
    let seated = decree::ever_seated(&decree, &directory);
    let lost_members = seated.intersection(&lost).filter_map(|key| inquest.nodes.get(key));
    let lost_members = lost_members.map(|node| (node.clone(), all_surveys.contains_key(&node.key))).collect();
    let writes = roster.writes_for(&decree, &taken.revocations, &directory);
    let may_lack_nodes = (is_roster_lost || !lists_all) && rule("recover.plans_say_whom_they_know");
    let known = BTreeSet::from_iter(inquest.nodes.keys().chain(&lost).copied());
    let head = file::Head {
        founding: options.founding,
        rotations: roster.rotations,
        stewards: roster.stewards,
        courier: options.courier.seed(),
        nodes: nodes.into_iter().cloned().collect(),
        lost: inquest.name(lost).0,
        lost_members,
    };
    let mut plan = Plan::new(head, writes).expect("it was made by the rules");
    plan.dropped = dropped;
    Ok((
        plan,
        Findings {
            origins,
            taken,
            answering_lost: inquest.name(answering_lost),
            unsettled,
            unrepeated,
            postponed,
            unseated,
            strangers,
            known: may_lack_nodes.then(|| inquest.name(known)),
        },
    ))
}

/// Teaches `directory` every decree and handover that is to be had. A handover that does not follow is left out, since a
/// restore by 0.4.0 could undo one.
fn learn(
    caller: &mut Caller<impl Network>,
    inquest: &Inquest,
    rosters: &[&RosterCopy],
    directory: &mut Directory,
) -> Result<(), Error> {
    rosters.iter().flat_map(|roster| &roster.decrees).for_each(|proof| _ = directory.learn_decree(proof));
    caller.learn_decrees(inquest.answering(), None, directory)?;
    rosters.iter().flat_map(|roster| &roster.handovers).for_each(|handover| _ = directory.learn(handover));
    let nodes = Vec::from_iter(inquest.answering().map(|(node, _)| node));
    let silent = caller.charters(&nodes, |_, handover| Ok(_ = directory.learn(handover)))?;
    if silent.is_empty() { Ok(()) } else { Err(Error::Silent(named(silent.into_iter().map(|at| nodes[at])))) }
}

/// The committees to replace: those that are harmed or named, and have no leader.
fn given_up(
    inquest: &Inquest,
    replace: &[Prefix],
    led: &BTreeSet<(Prefix, Era)>,
    directory: &Directory,
) -> BTreeSet<Prefix> {
    let has_no_leader = |committee: &Prefix| {
        directory.latest(committee).is_some_and(|latest| !led.contains(&(*committee, latest.era())))
    };
    inquest.harmed(directory).into_iter().chain(replace.iter().copied()).filter(has_no_leader).collect()
}

/// The nodes that hold something other than any backup does.
pub(crate) fn unheard(held: &[Held], sources: &Sources) -> Named {
    let unheard = held.iter().filter(|held| !sources.contains_key(&(held.committee, held.digest)));
    named(BTreeMap::from_iter(unheard.map(|held| (held.node.key, held.node))).into_values())
}
