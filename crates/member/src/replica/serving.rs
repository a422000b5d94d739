//! Joins a replica's batches to its [`Frontend`](crate::frontend::Frontend).

use super::Replica;
use crate::frontend::{CERTIFICATE_WAIT, Manifest, Progress};
use crate::heads;
use crate::host::Host;
use crate::job::Work;
use crate::lead::Lead;
use crate::messages::peer::{MemberMessage, Want};
use keelway_format::{Certified, Head, Member, NsId, PublicKey, Time};
use keelway_marks::rule;
use keelway_raft::Index;

/// A follower that has checked all but so many committed batches is level. A busy leader makes them in about 60 ms.
const LEVEL_WITHIN_BATCHES: Index = 16;

impl Replica {
    fn checked_index(&self) -> Index {
        self.applied + self.checked as Index
    }

    /// Tells the frontend whom Raft follows. A member that is catching up sees only some of the batches.
    /// If it took gateways on between two rounds, their requests would make the batches that call for the next round.
    pub(super) fn update_frontend(&mut self, host: &mut Host) {
        let me = self.seat.member;
        let is_adrift = self.raft.is_adrift() && rule("core.members_serve_once_back_in_the_log");
        let follows = self.raft.config().is_voter(me) && self.import.is_none() && !is_adrift;
        let can_serve = self.raft.is_leader() || follows;
        let leadership = self.raft.leader().filter(|_| can_serve).map(|leader| (self.raft.term(), leader));
        let lacking = self.raft.leaders_commit().saturating_sub(self.checked_index());
        let is_behind =
            !self.raft.is_leader() && lacking > LEVEL_WITHIN_BATCHES && rule("core.members_serve_once_level");
        self.frontend.serve_under(leadership, is_behind, host);
    }

    /// Takes on a gateway's requests. False if this member cannot serve.
    pub fn admit(&mut self, gateway: PublicKey, host: &mut Host) -> bool {
        self.update_frontend(host);
        let is_admitted = self.frontend.admit(gateway);
        self.frontend.tell_shares(gateway, host);
        is_admitted
    }

    /// A gateway says what it holds back.
    pub fn hear_claims(&mut self, gateway: PublicKey, claims: Vec<keelway_peer::Claim>, host: &mut Host) {
        if self.frontend.has_admitted(gateway) {
            self.frontend.tell_shares(gateway, host);
            self.take_claims(gateway, claims, host);
        }
    }

    /// Passes them on only once every member can read them.
    pub(super) fn take_claims(&mut self, gateway: PublicKey, claims: Vec<keelway_peer::Claim>, host: &Host) {
        if host.version() >= keelway_roster::version::V0_7 && claims.len() <= keelway_peer::SHARED_NAMESPACES
        {
            match &mut self.lead {
                Some(lead) => lead.shares.hear(gateway, claims, host.now.elapsed),
                None => self.frontend.keep_claims(gateway, claims),
            }
        }
    }

    /// Takes a manifest from the leader, which may be this member.
    pub fn expect(&mut self, mut manifest: Manifest, host: &mut Host) {
        if manifest.term == self.raft.term() {
            self.update_frontend(host);
            self.certifier.expect(manifest.index, std::mem::take(&mut manifest.assemblers), &self.raft);
            self.frontend.expect(manifest, self.checked_index(), host);
        }
    }

    /// Answers for the batches that have their certificates, in order. Returns whether there were any.
    pub(super) fn deliver(&mut self, host: &mut Host) -> bool {
        let (network, mut has_delivered) = (host.directory.network(), false);
        loop {
            let certificate = self
                .frontend
                .awaited()
                .find_map(|awaited| self.certifier.assemble(awaited, &self.raft, network));
            let Some(certificate) = certificate else { break };
            self.raft.learn_commit(certificate.statement.index, certificate.statement.term);
            self.apply(host);
            self.certifier.heads.certified(certificate.clone(), true, host);
            let awaited = self.frontend.deliver(
                &certificate,
                self.time_at_certificate(host),
                self.is_link_full(host),
                host,
            );
            if let Some(lead) = &mut self.lead {
                lead.certified(&certificate, &awaited, host);
            }
            has_delivered = true;
        }
        has_delivered
    }

    /// A leader whose host has been paused stamps too early. Another member's log time has run on meanwhile, and the
    /// signers' clocks seem to have leapt to a member that was paused too.
    fn time_at_certificate(&self, host: &Host) -> Time {
        let (now, config) = (host.now, self.raft.config());
        let has_leapt = host.clocks.leapt_at(config).is_some_and(|at| now.elapsed < at + CERTIFICATE_WAIT);
        let run_on = rule("core.answers_heed_the_members_log_time")
            .then(|| self.clock.read_within(host.clocks.own(now), now.elapsed));
        run_on.max(has_leapt.then(|| host.clocks.latest(config, now))).unwrap_or_default()
    }

    /// Whether this member leads, and its batches or its readers wait for its link. Slow disks and slow checks delay a
    /// certificate just as much, and then moving readers to the followers gains nothing.
    fn is_link_full(&self, host: &Host) -> bool {
        let (now, tuning) = (host.now.elapsed, &host.tuning);
        let waits =
            |lead: &Lead| lead.is_strained(tuning) || host.link.uplink.backlog(now) > tuning.member_lag;
        self.lead.as_ref().is_some_and(|lead| waits(lead))
            && (host.link.uplink.is_slow(now) || !rule("core.echoes_show_a_full_link"))
    }

    /// Measures the round trips to the other voters, for the leader.
    pub(crate) fn measure_distances(&self, host: &mut Host) {
        let now_us = host.now.elapsed.as_micros() as u64;
        for voter in self.raft.config().all_voters().filter(|voter| voter.number > self.seat.member.number) {
            host.out.post(self.envelope(voter), MemberMessage::Echo(now_us));
        }
    }

    pub(super) fn on_echoed(&mut self, from: Member, sent_us: u64, host: &mut Host) {
        let took_us = (host.now.elapsed.as_micros() as u64).checked_sub(sent_us);
        if let Some((leader, took_us)) = self.raft.leader().zip(took_us) {
            self.lead.iter_mut().for_each(|lead| lead.echoed(from, took_us));
            // A round trip to a busy leader passes its full queue, so whoever leads would seem far from all.
            let took_us = if leader == from || self.raft.is_leader() {
                let recalled = self.trips.recall(from, host.now.elapsed);
                recalled
                    .filter(|_| rule("core.leaders_recall_their_distances"))
                    .unwrap_or(took_us)
                    .min(took_us)
            } else {
                self.trips.remember(from, took_us, host.now.elapsed);
                took_us
            };
            host.out.post(self.envelope(leader), MemberMessage::Distance(from, took_us));
        }
    }

    pub(super) fn drive_heads(&mut self, host: &mut Host) {
        let may_ask = self.raft.leader().is_some() && self.applied > 0 && self.import.is_none();
        if let Some(at) = self.certifier.heads.drive(self.committee, may_ask, host) {
            self.due_by(at);
        }
    }

    /// Takes a step of the search for entries that no certified head covers.
    pub fn ask_for_heads(&mut self, token: u64, mut found: Vec<NsId>, next: Option<NsId>, host: &mut Host) {
        // A child searches for itself, but a carve-out that is not committed may yet be cut.
        let may_keep = |ns| !self.carved.has_given_away(ns) && rule("core.searches_outlast_a_cut_carve_out");
        found.retain(|ns| self.owns(*ns) || may_keep(*ns));
        if self.certifier.heads.searched(token, &found, next, host.now.elapsed)
            && let Some(leader) = self.raft.leader()
        {
            if self.certifier.heads.has_skipped {
                let want = Want::Heads(found.clone());
                host.out.post(self.envelope(leader), MemberMessage::Fetch { stamp: 0, token: 0, want });
            }
            host.out.post(self.envelope(leader), MemberMessage::Restate(found));
        }
    }

    /// Has the heads that the leader has stored checked, if this member may have asked for them.
    pub(super) fn on_stored_heads(&self, from: Member, heads: Vec<Certified<Head>>, host: &mut Host) {
        if self.certifier.heads.has_skipped && self.raft.leader() == Some(from) {
            let with_charter = |head| heads::signers(&head, host).cloned().map(|charter| (head, charter));
            let heads = heads.into_iter().take(heads::ASKED_AT_ONCE).filter_map(with_charter).collect();
            host.out.job(Work::CheckHeads {
                committee: self.committee,
                network: host.directory.network(),
                heads,
            });
        }
    }

    /// Stores the heads that have passed that check, unless their namespaces have left this replica meanwhile.
    pub fn keep_stored_heads(&self, heads: Vec<Certified<Head>>, host: &mut Host) {
        for head in heads {
            if self.owns(head.item.ns) && heads::signers(&head, host).is_some() {
                keelway_marks::mark("core.stored_head_fetched");
                host.storage.keep_head(head);
            }
        }
    }

    pub(super) fn drive_frontend(&mut self, host: &mut Host) {
        self.update_frontend(host);
        let (checked, committed) = (self.checked_index(), self.raft.commit());
        let progress =
            Progress { checked, signed: self.certifier.signed.max(self.raft.leaders_commit()), committed };
        if let Some(at) = self.frontend.drive(progress, self.raft.config(), host) {
            self.due_by(at);
        }
        self.drive_backlogs(host);
        if let Some(at) = self.drive_fills(checked, host) {
            self.wake_by(at);
        }
        let awaited = self.frontend.awaited().next().map(|awaited| awaited.statement.index - 1);
        self.certifier.settle(awaited.unwrap_or(progress.checked));
    }
}
