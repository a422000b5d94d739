//! Opens a node from its disk.

use super::Node;
use crate::control::Control;
use crate::control::repair::Reviewer;
use crate::control::roster::{Errands, Folded};
use crate::edge::Edge;
use crate::host::Host;
use crate::intake::{Intake, Side};
use crate::replay::recover;
use crate::restore::Restore;
use crate::restore::former::FormerMembers;
use crate::{Config, Counters, Now};
use keelway_format::{Directory, Prefix, Time};
use keelway_gateway::Gateway;
use keelway_marks::rule;
use keelway_member::View;
use keelway_member::admission::Apps;
use keelway_member::committees::Committees;
use keelway_member::messages::record::Seat;
use keelway_member::outbox::Outbox;
use keelway_member::replica::Birth;
use keelway_member::steering::Steering;
use keelway_member::storage::Storage;
use keelway_member::upkeep::Upkeep;
use keelway_raft::{Provenance, StartId};
use keelway_recover::{Range, Unapplied};
use keelway_store::{Disk, StoreError};
use rand::{Rng, RngExt, SeedableRng, rngs::ChaCha8Rng};
use std::collections::BTreeSet;

impl Node {
    /// The charters that this node knows.
    pub fn directory(&self) -> &keelway_format::Directory {
        &self.host.directory
    }

    /// The entries under `prefix` that it knows to be committed, and has not applied. After a later
    /// [`crate::Command::Checkpoint`] the index holds all the others.
    pub fn unapplied(&self, prefix: Prefix) -> Unapplied {
        crate::restore::backup::unapplied(&Range::new(prefix, &[]), &self.committees, &self.host)
    }

    /// A backup is reading this namespace, so its trims are carried out a little later, as for a member that copies it.
    pub fn hold_trims(&mut self, ns: keelway_format::NsId) {
        let keelway_member::host::Host { upkeep, now, tuning, .. } = &mut self.host.member;
        upkeep.copied.note_fetch(ns, now.elapsed, tuning);
    }

    /// How far the journal is known to be durable.
    pub fn flushed(&self) -> keelway_store::Pos {
        self.host.storage.flushed
    }

    /// Recovers from `disk`, blocking while it reads.
    pub fn open(config: Config, disk: &Disk, entropy: [u8; 32], now: Now) -> Result<Self, StoreError> {
        let uptime = disk.files.uptime();
        let mut random = ChaCha8Rng::from_seed(entropy);
        let mut directory =
            Directory::new(config.founding).map_err(|error| StoreError::Damaged(error.to_string()))?;
        // The note on a host that the node has left still matches the copy that was made as it left.
        if config.provenance != Provenance::Original && rule("core.copies_drop_their_note") {
            keelway_store::renounce_start(disk)?;
        }
        let (entropy, mut is_plain_restart) = (random.random(), true);
        let opened = keelway_store::open_with(disk, entropy, config.flushed, |last, is_rolled_back| {
            is_plain_restart = false;
            let provenance = if is_rolled_back { Provenance::Copy } else { config.provenance };
            StartId(last).next(provenance, now.wall.0 / 1000, entropy).0
        })?;
        let mut folded = Folded::new(directory.genesis(), keelway_store::size(disk, directory.network())?);
        let (recovered, decrees) = recover(
            disk,
            (opened.epoch, config.tuning.version),
            &opened.meta,
            opened.records,
            &mut directory,
            &mut folded,
        )?;
        // Nodes that start together do not scrub together.
        let first_scrub = config.tuning.first_scrub.mul_f64(1.0 + random.random::<f64>());
        let mut upkeep = Upkeep::new(recovered.retention, recovered.scrubber, now.elapsed + first_scrub);
        upkeep.withheld = recovered.withheld;
        let tickets = directory.genesis().settings.tickets;
        let mut apps =
            Apps::new(directory.network(), tickets, config.tuning.policy_items, recovered.apps, entropy);
        apps.take_over(recovered.accounts, now);
        // Trap 18: a matching note keeps each gate as it was, open or closed.
        let vouched = is_plain_restart && !rule("core.note_lifts_no_gate");
        let member = keelway_member::host::Host {
            out: Outbox::new(config.key.public(), random.next_u64()),
            clocks: keelway_member::clocks::Clocks::open(config.key.public(), now, uptime, disk)?,
            key: config.key,
            start: StartId(opened.start),
            tuning: config.tuning,
            now,
            random,
            nodes: folded.book(&directory),
            view: View {
                roster: folded.roster.clone(),
                version: folded.version(&directory),
                may_lag: true,
                may_sign: false,
                vouched,
                draining: false,
            },
            steering: Steering { wishes: recovered.wishes, ..Default::default() },
            leaps: Default::default(),
            learned: recovered.replicas.keys().copied().collect(),
            directory,
            viable: Default::default(),
            storage: Storage::new(opened.journal, opened.epoch, recovered.bodies, recovered.heads),
            spaces: Default::default(),
            reads: Default::default(),
            catch_up: recovered.catch_up,
            link: Default::default(),
            upkeep,
            apps,
            unjudged: Default::default(),
            counters: Counters::default(),
            leader_changes: Default::default(),
            hottest: Default::default(),
        };
        let control = Control { folded, canvass: Default::default() };
        let mut host = Host { member, control, restore: Restore::default(), jobs: Default::default() };
        // The next checkpoint passes the record of it, which may be all that the disk has.
        host.storage.raise(recovered.data_version);
        host.restore.decrees = decrees;
        let Folded { readings, roster, held_size, .. } = &mut host.control.folded;
        readings.open(disk, host.member.directory.network(), roster.size, *held_size)?;
        host.spaces.skipped_0_3 = keelway_store::skipped_0_3(disk)?;
        host.inherit(disk)?;
        host.doubt_lost_roster();
        host.announce_book();
        let committees = Committees::new(opened.disk_id, recovered.replicas, recovered.tombstones, &mut host);
        let gateway =
            Gateway::new(host.out.me, host.tuning.gateway(), ChaCha8Rng::from_rng(&mut host.random));
        let mut node = Self {
            former: FormerMembers::new(&host),
            host,
            edge: Edge::new(gateway),
            intake: Intake::new(Side::Member),
            committees,
            desk: Default::default(),
            doubts: Default::default(),
            errands: Errands::default(),
            reviewer: Reviewer::default(),
            broken: BTreeSet::new(),
            was_shut_out: false,
            stopped: false,
        };
        node.take_founding_seats();
        node.host.carry_out_effects();
        Ok(node)
    }

    /// A founder's first start ID is its disk identity, so a first start is ungated and no other is.
    fn take_founding_seats(&mut self) {
        let Self { host, committees, .. } = self;
        let founded = host.directory.genesis().committees.iter();
        let charters: Vec<_> =
            founded.filter_map(|(prefix, _)| host.directory.charter(prefix, 0)).cloned().collect();
        for charter in charters {
            let is_me = |member: &&keelway_format::Member| {
                (member.node, member.disk) == (host.out.me, committees.disk)
            };
            let Some(&member) = charter.members.iter().find(is_me) else { continue };
            let rejoins = charter.members.iter().map(|member| (*member, StartId(member.disk.0))).collect();
            let next_number = charter.members.len() as u32;
            let config = keelway_raft::Config { voters: charter.members, rejoins, ..Default::default() };
            let (time, early) = (Time(0), Default::default());
            let birth = Birth { config, term: 0, seated: time, time, early, next_number, carved: Vec::new() };
            committees.found(charter.committee, Seat { member, generation: 0 }, birth.origin(), host);
        }
    }
}
