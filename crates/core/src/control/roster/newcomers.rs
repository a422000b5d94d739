//! Peers that this node's copy of the roster does not list yet.
//!
//! Reading the roster takes a majority of its committee, which may need a node that joined while this one
//! was away. So the address book cannot wait for the roster. An unlisted node is a peer for the time being
//! if a verified charter or this node's own log seats it, or if a listed peer says that the roster has it.
//! That gives it no rights, since every message is still checked for who may send it. Its address is
//! only a hint, because a link proves the key at its other end.

use super::seated;
use crate::host::Host;
use crate::{Introduction, Rebuff};
use keelway_flow::{Budget, Rate};
use keelway_format::{Decree, DecreeProof, Handover, NodeInfo, Prefix, PublicKey, Reach, encode};
use keelway_marks::{mark, rule};
use keelway_member::committees::Committees;
use keelway_member::messages::peer::Message;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// The most unlisted nodes that are peers on another's word alone, and the most keys in one question.
const MOST_VOUCHED: usize = 64;
/// How many peers each question goes to, among those that sit with this node and again among all.
const PEERS_ASKED: usize = 4;
/// How fast strangers without proof of a seat can make this node ask about them, or check their decrees.
const QUESTIONS: Rate = Rate::new(20, 40);
/// The most bytes of handovers in an introduction or its answer, and the most committees that one asks about.
const CHAIN_BYTES: usize = Introduction::MAX_BYTES / 2;
const SHARED_NAMED: usize = 64;
/// The most bytes of decrees in an introduction, and in the answer to a node that the roster has never listed.
const DECREE_BYTES: usize = Introduction::MAX_BYTES / 4;

#[derive(Default)]
pub(crate) struct Newcomers {
    /// Each with the time when it last had a seat or somebody's word.
    known: BTreeMap<PublicKey, (NodeInfo, Duration)>,
    /// The keys that this node has asked about since the last review, and whom it asked.
    asked: BTreeSet<(PublicKey, PublicKey)>,
    questions: Budget,
    /// What each node that did not know this one last answered.
    reached: BTreeMap<PublicKey, (Prefix, Reach)>,
}

impl Newcomers {
    pub fn has(&self, node: &PublicKey) -> bool {
        self.known.contains_key(node)
    }

    pub fn infos(&self) -> impl Iterator<Item = &NodeInfo> {
        self.known.values().map(|(info, _)| info)
    }
}

/// The first of `handovers`, up to [`CHAIN_BYTES`].
fn fitting(handovers: impl IntoIterator<Item = Handover>) -> Vec<Handover> {
    let mut bytes = 0;
    let fits = |handover: &Handover| {
        bytes += encode(handover).len();
        bytes <= CHAIN_BYTES
    };
    handovers.into_iter().take_while(fits).collect()
}

impl Host {
    /// None until this node is in its own address book.
    pub fn introduction(&self, to: PublicKey, committees: &Committees) -> Option<Introduction> {
        let sits = |committee: &Prefix, node: PublicKey| self.members_of(*committee).any(|one| one == node);
        let shared = committees.iter().filter(|one| one.raft.config().members().any(|one| one.node == to));
        let shared: Vec<Prefix> = shared.map(|replica| replica.committee).collect();
        let rosters = self.directory.owner(self.directory.network()).committee;
        let own = shared.iter().copied().chain([rosters]).chain(committees.iter().map(|one| one.committee));
        let proved = own.into_iter().find(|committee| sits(committee, self.out.me));
        let committee = proved.or(shared.first().copied()).unwrap_or(rosters);
        let chain =
            match self.control.folded.newcomers.reached.get(&to).filter(|(asked, _)| *asked == committee) {
                Some((_, reach)) => fitting(self.chain_after(&committee, *reach)),
                None => self.directory.chain_end(&committee, CHAIN_BYTES.min(self.tuning.chain_bytes)),
            };
        // The receiver may have no news of some, so each has its turn.
        let first =
            self.now.elapsed.as_secs() as usize % shared.len().div_ceil(SHARED_NAMED).max(1) * SHARED_NAMED;
        let named = shared[first..].iter().take(SHARED_NAMED).filter(|one| **one != rosters);
        let shared = [&rosters].into_iter().chain(named).map(|one| self.directory.reach(one)).collect();
        let eras = self.directory.decrees().map(|known| known.decree.era).collect();
        let decrees = self.decrees_within(DECREE_BYTES, |_| true);
        Some(Introduction {
            info: self.nodes.get(&self.out.me)?.clone(),
            committee,
            chain,
            shared,
            eras,
            decrees,
        })
    }

    /// The latest of the decrees that are wanted, up to `room` bytes, oldest first.
    fn decrees_within(&self, mut room: usize, is_wanted: impl Fn(&Decree) -> bool) -> Vec<Arc<DecreeProof>> {
        let wanted = self
            .directory
            .decrees()
            .filter(|known| is_wanted(&known.decree) && rule("core.strangers_are_told_of_decrees"));
        let mut proofs = Vec::from_iter(wanted.map(|known| known.proof.clone()));
        proofs.reverse();
        proofs.retain(|proof| {
            let bytes = borsh::object_length(proof).expect("a proof has a length");
            room.checked_sub(bytes).inspect(|rest| room = *rest).is_some()
        });
        proofs.reverse();
        proofs
    }

    /// A node that was retired while it was cut off has no peer left to tell it that its seats have gone.
    pub fn rebuff(&mut self, from: PublicKey, introduction: &Introduction) -> Rebuff {
        let room =
            if self.is_listed(&from) && self.may_oblige(from) { Rebuff::MAX_BYTES / 2 } else { DECREE_BYTES };
        let decrees = self.decrees_within(room, |decree| !introduction.eras.contains(&decree.era));
        if room > DECREE_BYTES && !decrees.is_empty() {
            self.charge_for(from, &decrees);
        }
        let is_told = self.is_listed(&from) && rule("core.retired_nodes_are_told");
        let is_behind = |known: &&Reach| {
            is_told
                && self
                    .directory
                    .latest(&known.committee)
                    .is_some_and(|latest| latest.generation > known.generation)
        };
        let behind = introduction.shared.iter().take(1 + SHARED_NAMED).filter(is_behind);
        Rebuff {
            reached: (introduction.committee, self.directory.reach(&introduction.committee)),
            missed: fitting(behind.flat_map(|known| self.chain_after(&known.committee, *known))),
            is_retired: self.shuts_out(&from),
            is_uninformed: self.lacks_any(&introduction.eras),
            decrees,
        }
    }

    fn lacks_any(&self, eras: &[keelway_format::Era]) -> bool {
        eras.iter().any(|era| self.directory.decree(*era).is_none())
    }

    pub fn hear_rebuff(&mut self, from: PublicKey, rebuff: &Rebuff) {
        if !self.is_peer(&from) && !rebuff.is_uninformed {
            self.control.canvass.introduced_to.insert((self.directory.decrees().count(), from));
        }
        rebuff.decrees.iter().for_each(|proof| self.hear_decree(proof));
        self.learn(&rebuff.missed);
        if rebuff.is_retired {
            self.hear_of_retirement(from);
        } else {
            self.forget_refusal(from);
        }
        if rule("core.introductions_come_in_parts") {
            self.control.folded.newcomers.reached.insert(from, rebuff.reached);
        }
    }

    /// `from` has proved its key, which is not in the address book.
    pub fn meet(&mut self, from: PublicKey, introduction: Introduction) {
        let Introduction { info, committee, chain, eras, decrees, .. } = introduction;
        if info.key != from || !rule("core.newcomers_introduce_themselves") {
            return;
        }
        let is_news = |proof: &Arc<DecreeProof>| {
            Decree::of(&proof.write).is_some_and(|one| self.directory.decree(one.era).is_none())
        };
        if decrees.iter().any(is_news)
            && self.control.folded.newcomers.questions.take(QUESTIONS, self.now.elapsed)
        {
            decrees.iter().for_each(|proof| self.hear_decree(proof));
        }
        self.learn(&chain);
        if self.is_listed(&from) {
            // A decree may be too long for an introduction, but the answer to one has room for it.
            if self.lacks_any(&eras)
                && self.is_peer(&from)
                && rule("core.long_decrees_are_fetched")
                && self.control.folded.newcomers.questions.take(QUESTIONS, self.now.elapsed)
            {
                self.out.outputs.push(keelway_member::Output::Introduce(Box::new(info)));
            }
            return;
        }
        let members: Vec<PublicKey> = self.members_of(committee).collect();
        if members.contains(&from) {
            mark("core.newcomer_proves_seat");
            self.admit_newcomer(info);
        } else if self.control.folded.newcomers.questions.take(QUESTIONS, self.now.elapsed) {
            self.ask_about(&[from], members);
        }
    }

    /// Answers with what the address book has on these nodes.
    pub fn describe(&mut self, asker: PublicKey, nodes: &[PublicKey]) {
        let listed = nodes.iter().take(MOST_VOUCHED).filter_map(|node| self.nodes.get(node));
        let listed: Vec<NodeInfo> = listed.cloned().collect();
        if !listed.is_empty() {
            self.oblige(asker, Message::Listed(listed));
        }
    }

    /// Takes a peer's answer, as far as that peer was asked.
    pub fn take_word(&mut self, from: PublicKey, listed: Vec<NodeInfo>) {
        for info in listed {
            let Newcomers { known, asked, .. } = &mut self.control.folded.newcomers;
            let has_room = known.len() < MOST_VOUCHED || known.contains_key(&info.key);
            if asked.remove(&(info.key, from)) && has_room && !self.is_listed(&info.key) {
                mark("core.newcomer_vouched_for");
                self.admit_newcomer(info);
            }
        }
    }

    /// Asks where to find the unlisted nodes among `colleagues` and the roster's committee, and drops the
    /// newcomers that are listed now or have long had neither a seat nor anybody's word.
    pub fn review_newcomers(&mut self, colleagues: impl Iterator<Item = PublicKey>) {
        let rosters = self.directory.owner(self.directory.network()).committee;
        let needed: BTreeSet<PublicKey> = colleagues.chain(self.members_of(rosters)).collect();
        let (now, keep_for) = (self.now.elapsed, 2 * self.tuning.repair.review_every);
        let super::Folded { newcomers: Newcomers { known, asked, .. }, roster, .. } =
            &mut self.control.folded;
        let before = known.len();
        if before > 0 {
            for node in seated(&self.member.directory).chain(needed.iter().copied()) {
                known.entry(node).and_modify(|(_, at)| *at = now);
            }
            known.retain(|node, (_, at)| now < *at + keep_for && !roster.nodes.contains_key(node));
        }
        asked.clear();
        if known.len() < before {
            self.announce_book();
        }
        let unlisted = needed
            .iter()
            .filter(|node| !self.is_listed(node) && !self.nodes.contains_key(node))
            .take(MOST_VOUCHED);
        let unlisted: Vec<PublicKey> = unlisted.copied().collect();
        let has_peers = self.is_listed(&self.out.me) || self.nodes.contains_key(&self.out.me);
        if !unlisted.is_empty() && has_peers && rule("core.newcomers_are_asked_after") {
            let listed = needed.into_iter().filter(|node| self.member.nodes.contains_key(node));
            let mut peers = listed.sample(&mut self.member.random, PEERS_ASKED);
            let others =
                self.member.nodes.keys().filter(|node| **node != self.member.out.me && !peers.contains(node));
            peers.extend(others.copied().sample(&mut self.member.random, PEERS_ASKED));
            self.ask_about(&unlisted, peers);
        }
    }

    fn ask_about(&mut self, nodes: &[PublicKey], peers: Vec<PublicKey>) {
        let peers = peers.into_iter().filter(|peer| *peer != self.out.me && self.nodes.contains_key(peer));
        for peer in peers.collect::<BTreeSet<_>>() {
            self.control.folded.newcomers.asked.extend(nodes.iter().map(|node| (*node, peer)));
            self.out.send(peer, Message::Describe(nodes.to_vec()));
        }
    }

    /// Makes a peer of a node that this one's own log lists, if its copy of the roster does not.
    pub fn admit_listed(&mut self, info: &NodeInfo) {
        if !self.is_listed(&info.key) {
            self.admit_newcomer(info.clone());
        }
    }

    fn admit_newcomer(&mut self, info: NodeInfo) {
        let node = info.key;
        let old = self.control.folded.newcomers.known.insert(node, (info.clone(), self.now.elapsed));
        if old.is_none_or(|(old, _)| old != info) {
            self.announce_book();
            // The roster is longer than this node's copy, since it lists the newcomer.
            self.control.folded.hear_of(self.control.folded.roster.size + 1);
        }
    }

    /// Whether the roster's copy has the node. For one that is retired, that has the last word.
    fn is_listed(&self, node: &PublicKey) -> bool {
        self.control.folded.roster.nodes.contains_key(node)
    }

    fn members_of(&self, committee: Prefix) -> impl Iterator<Item = PublicKey> {
        let charter = self.directory.latest(&committee);
        charter.into_iter().flat_map(|charter| charter.everyone()).map(|member| member.node)
    }
}
