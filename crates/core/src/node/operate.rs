//! What an operator sees of a node, and can ask of it.

use super::Node;
use crate::{AppStatus, Charted, Children, Command, CommandError, Counters, Now, Status};
use keelway_format::{Prefix, PublicKey};
use keelway_member::replica::Replica;

fn votes(replica: &Replica) -> bool {
    replica.raft.config().is_voter(replica.seat.member)
}

impl Node {
    pub fn status(&self, now: Now) -> Status {
        let host = &self.host;
        let serves = |replica: &Replica| replica.raft.leader().is_some() && !replica.raft.gated();
        let is_retired = |node: &PublicKey| {
            let listing = host.control.folded.roster.nodes.get(node);
            listing.is_some_and(|listing| listing.standing == keelway_roster::Standing::Retired)
        };
        let is_peer = host.nodes.contains_key(&host.out.me);
        let outrun = self.committees.iter().filter(|one| one.applied > 0 && one.raft.is_outrun());
        Status {
            listed: is_peer && host.control.folded.roster.nodes.contains_key(&host.out.me),
            syncing: host.storage.is_syncing(),
            key_is_spent: host.is_key_spent() && !self.committees.iter().any(votes),
            roster_size: host.control.folded.roster.size,
            roster_root: host.control.folded.root_in_use(),
            version: host.tuning.version,
            network_version: host.version(),
            data_version: host.storage.version(),
            node: host.out.me,
            ready: is_peer
                && !self.stopped
                && !host.view.draining
                && !host.is_shut_out()
                && host.view.may_sign
                && self.committees.iter().filter(|replica| votes(replica)).all(serves),
            draining: host.view.draining,
            namespaces_awake: host.spaces.len(),
            sessions: self.edge.gateway.sessions() - usize::from(self.errands.is_open()),
            visitors: self.edge.visitors(),
            disk_free_bytes: host.upkeep.free_bytes,
            disk_full: host.is_nearly_full(),
            backlog_bytes: self.committees.backlog.total_bytes(),
            journal_bytes: host.storage.end().0,
            flush_age_ms: host.storage.flush_age(now.elapsed).as_millis() as u64,
            clock_faults: crate::ClockFault::all(&self.committees, host, now),
            answered_ms_ago: host.link.liveness.answered_ms_ago(now.elapsed),
            counters: self.counters(),
            leader_changes: host.leader_changes.clone(),
            traffic: host.hottest.report(now),
            retired: host.nodes.keys().copied().filter(is_retired).collect(),
            operators: host.control.folded.roster.operators.clone(),
            replicas: self
                .committees
                .iter()
                .map(|replica| replica.status(host.restore.awaited(&replica.committee), host))
                .collect(),
            unreached: outrun
                .filter_map(|one| host.directory.latest(&one.committee))
                .map(Charted::from)
                .collect(),
        }
    }

    /// What to send to a node that has hung up on this one without a word, as it does if it does not know its key.
    pub fn introduction(&self, to: PublicKey) -> Option<crate::Introduction> {
        self.host.introduction(to, &self.committees)
    }

    /// The answer to a stranger, which is then an [`crate::Input::Stranger`].
    pub fn rebuff(&mut self, from: PublicKey, introduction: &crate::Introduction) -> crate::Rebuff {
        let rebuff = self.host.rebuff(from, introduction);
        self.host.carry_out_effects();
        rebuff
    }

    /// Takes the answer to this node's own introduction. Poll afterward.
    pub fn hear_rebuff(&mut self, from: PublicKey, rebuff: &crate::Rebuff) {
        self.host.hear_rebuff(from, rebuff);
        self.host.carry_out_effects();
    }

    /// Until it has, the end of a link that a peer refused must be reported only after that peer's rebuff.
    pub fn has_asked_for_decrees(&self) -> bool {
        self.host.view.may_sign
    }

    /// Whether a dial that finds another key at a peer's address must introduce this node there before it is reported.
    /// That peer may have replaced its key since, and may hold a decree.
    pub fn asks_other_keys(&self) -> bool {
        !self.has_asked_for_decrees() && keelway_marks::rule("core.starts_ask_new_keys")
    }

    /// The addresses that a restore has taken from the roster, where those nodes may still be. They change only with
    /// the address book.
    pub fn lost_addresses(&self) -> impl Iterator<Item = (PublicKey, String)> {
        self.host.control.folded.lost_addresses()
    }

    /// Rises with each record that may change a committee's members. The flush that a poll hands out holds them all.
    pub fn member_changes(&self) -> u64 {
        self.host.storage.member_changes
    }

    fn counters(&self) -> Counters {
        let (own, gateway) = (self.host.counters, self.edge.gateway.counters());
        Counters {
            busy_answers: own.busy_answers + gateway.busy_answers,
            writes_held: gateway.writes_held,
            crowd_queries: gateway.crowd_queries,
            relayed_pages: gateway.relayed_pages,
            relays_replaced: gateway.relays_replaced,
            members_left: gateway.members_left,
            requests_resent: gateway.requests_resent,
            ..own
        }
    }

    /// The roster lists no namespace's own committee until that moves, so only its parent's members know of them all.
    pub fn children_elsewhere(&self, parent: Prefix, from: Prefix) -> Children {
        let mut carved = self.committees.get(&parent).into_iter().flat_map(|parent| parent.carved.from(from));
        let elsewhere = carved
            .by_ref()
            .take(Children::MOST)
            .filter(|child| !self.committees.get(child).is_some_and(votes));
        let children = elsewhere.filter_map(|child| self.host.directory.latest(&child)).map(Charted::from);
        Children { children: children.collect(), next: carved.next() }
    }

    /// What each app has put on this node.
    pub fn apps(&self) -> Vec<AppStatus> {
        self.host.apps.status(&self.host.control.folded.roster)
    }

    /// This node's counts for an app, if `asker` is that app or an operator.
    pub fn usage(&self, app: PublicKey, asker: PublicKey, now: Now) -> Option<keelway_format::UsageReport> {
        let Self { host, .. } = self;
        (asker == app || host.control.folded.roster.operators.contains_key(&asker)).then(|| {
            keelway_format::UsageReport::sign(
                &host.key,
                host.directory.network(),
                app,
                now.wall,
                host.apps.usage(app),
            )
        })
    }

    /// Starts on an operator's command. Poll afterward.
    pub fn command(&mut self, now: Now, command: Command) -> Result<(), CommandError> {
        self.host.now = now;
        let result = self.on_command(command);
        self.host.carry_out_effects();
        result
    }

    fn on_command(&mut self, command: Command) -> Result<(), CommandError> {
        let now = self.host.now;
        let Self { host, committees, .. } = self;
        let committee = match &command {
            Command::Drain => {
                host.view.draining = true;
                host.storage.sync();
                committees.visit(|replica| replica.lead.is_some());
                return Ok(());
            }
            Command::Checkpoint => {
                host.storage.sync();
                return Ok(());
            }
            Command::Vouch => {
                let mut copies = 0;
                committees.visit(|replica| {
                    // A newcomer counts toward nothing, with or without it.
                    let charter = host.directory.latest(&replica.committee);
                    let votes =
                        charter.is_none_or(|one| one.everyone().any(|one| *one == replica.seat.member));
                    let is_taken = replica.raft.vouch(now.elapsed)
                        || crate::restore::arrivals::vouch(&replica.committee, host);
                    copies += usize::from(!is_taken && votes);
                    true
                });
                host.view.vouched |= copies == 0;
                return if copies == 0 { Ok(()) } else { Err(CommandError::Copy(copies)) };
            }
            Command::PingColleagues => {
                host.member.link.liveness.call_roll(
                    committees.colleagues(),
                    now.elapsed,
                    &mut host.member.out,
                );
                return Ok(());
            }
            Command::Join { entries, root, handovers } => {
                host.learn(handovers);
                host.take_roster(entries, *root);
                // Those of a later era check only now, with the roster's decrees.
                host.learn(handovers);
                return Ok(());
            }
            Command::ReplaceRoster(entries, root) => {
                host.replace_roster(entries, *root);
                return Ok(());
            }
            Command::Block { app, blocked } => {
                host.member.apps.block(*app, *blocked, &mut host.member.storage);
                return Ok(());
            }
            Command::Move { committee, .. }
            | Command::Consent { committee, .. }
            | Command::Transfer { committee, .. } => *committee,
            Command::Carve { prefix } if committees.get(prefix).is_some() => {
                return Err(CommandError::AlreadyCarved);
            }
            Command::Carve { prefix } => {
                *committees.ancestors(*prefix).first().ok_or(CommandError::NotLeader)?
            }
        };
        let replica = committees.touch(&committee).ok_or(CommandError::NotLeader)?;
        let mut lead = replica.lead.take().ok_or(CommandError::NotLeader)?;
        let result = match command {
            Command::Move { nodes, .. } => lead.move_to(&nodes, replica, host),
            Command::Consent { consents, .. } => {
                host.steering.mandates.offered.insert(committee, consents);
                Ok(())
            }
            Command::Carve { prefix } => lead.carve(prefix, replica),
            Command::Transfer { to, .. } => {
                let member =
                    to.map(|node| replica.raft.config().voters.iter().copied().find(|one| one.node == node));
                match member {
                    Some(None) => Err(CommandError::BadMembers),
                    _ => {
                        lead.care.hand_over(member.flatten(), "an operator asked", replica, host);
                        Ok(())
                    }
                }
            }
            Command::Drain
            | Command::Checkpoint
            | Command::Vouch
            | Command::PingColleagues
            | Command::Join { .. }
            | Command::ReplaceRoster(..)
            | Command::Block { .. } => Ok(()),
        };
        replica.lead = Some(lead);
        result
    }
}
