//! How a node comes to hold a decree: from the stewards, from the roster, or from any peer.
//!
//! A node that holds decrees names their eras to each peer that it hears from, once for each connection. So a node
//! that was away learns of them from the first informed peer that it meets.

use crate::Event;
use crate::host::Host;
use keelway_format::{Decree, DecreeProof, Era, ProofError, ProvenDecree, PublicKey};
use keelway_marks::{mark, rule};
use keelway_member::messages::peer::{Envelope, Message};
use keelway_member::messages::record::Row;
use std::cmp::Ordering;
use std::sync::Arc;

impl Host {
    /// Stores a decree that the roster holds. The replaced replicas stop before any of them is driven again.
    pub fn learn_decree(&mut self, proof: &Arc<DecreeProof>) -> Result<(), ProofError> {
        if !self.directory.learn_decree(proof)? {
            return Ok(());
        }
        let decree = Decree::of(&proof.write).expect("it has been checked");
        mark("core.decree_stored");
        self.out.event(Event::Decreed(decree.era));
        self.storage.put(Row::Decree(decree.era), proof);
        self.learned.extend(decree.committees.iter().map(|new| new.committee));
        self.control.folded.news = true;
        self.doubt_lost_roster();
        let decrees = &mut self.restore.decrees;
        decrees.fresh.push(decree.era);
        decrees.stored_at = self.member.storage.sync();
        decrees.told.clear();
        Vec::from_iter(self.steering.reports.answering()).into_iter().for_each(|node| self.tell_eras(node));
        Ok(())
    }

    /// Stores a decree that the roster may not hold. Former stewards could still prove one from the founding policy,
    /// so its signers must be enough of the stewards of this node's copy of the roster, or their successors.
    pub(super) fn take_decree(&mut self, proven: &ProvenDecree) -> Result<(), ProofError> {
        let era = proven.decree.era;
        let is_by_former = self.control.folded.roster.admissions.stewards().is_some_and(|now| {
            let are_in_office =
                now.are_signers(&proven.proof.write.signers) && rule("core.present_stewards_need_no_lineage");
            !are_in_office && !proven.descends_from(now)
        });
        if is_by_former && self.directory.decree(era).is_none() && rule("core.former_stewards_decree_nothing")
        {
            return Err(ProofError::FormerStewards { era });
        }
        self.learn_decree(&proven.proof)
    }

    /// Whether this copy of the roster is of a recovered committee that has yet to record its own decree. The handovers
    /// that the plan carried come before that, so until then the copy may lack some.
    pub fn lacks_own_decree(&self) -> bool {
        let recorded = &self.control.folded.roster.admissions.recoveries;
        let era = self.era_of(self.directory.network()).max(recorded.resumed);
        let is_unproved = recorded.eras.iter().any(|era| self.directory.decree(*era).is_none());
        (is_unproved || (era > 0 && !recorded.eras.contains(&era)))
            && rule("core.rosters_wait_for_their_decree")
    }

    /// Has the roster read again if this node's copy is from before its recovery. Neighbours may all have the same.
    pub fn doubt_lost_roster(&mut self) {
        if self.lacks_own_decree() && rule("core.decrees_cast_doubt_on_the_roster") {
            self.control.folded.doubt();
        }
    }

    pub fn tell_eras(&mut self, node: PublicKey) {
        if self.directory.decrees().next().is_some()
            && rule("core.decrees_spread")
            && self.restore.decrees.told.insert(node)
        {
            self.member.out.send(node, self.eras());
        }
    }

    /// What this node has told `node` may have been lost.
    pub fn tell_eras_again(&mut self, node: PublicKey) {
        self.restore.decrees.told.remove(&node);
    }

    fn eras(&self) -> Message {
        Message::Eras(self.directory.decrees().map(|known| known.decree.era).collect())
    }

    pub fn send_decree(&mut self, node: PublicKey, era: Era) {
        if let Some(known) = self.member.directory.decree(era).filter(|_| self.may_oblige(node)) {
            self.member.oblige(node, Message::Decree(known.proof.clone()));
        }
    }

    pub fn hear_decree(&mut self, proof: &DecreeProof) {
        if Decree::of(&proof.write).is_some_and(|decree| self.directory.decree(decree.era).is_none())
            && let Err(why) =
                proof.check(self.directory.founding()).and_then(|proven| self.take_decree(&proven))
        {
            mark("core.decree_refused");
            if let ProofError::FormerStewards { era } = why
                && !std::mem::replace(&mut self.restore.decrees.has_refused_one, true)
            {
                mark("core.refused_decree_is_reported");
                self.out.event(Event::DecreeRefused(era));
            }
        }
    }

    /// Whether a member's message is of the era that its committee is in, by this node's decrees. If it is not, one of
    /// the two nodes lacks a decree, and gets it.
    pub fn is_of_this_era(&mut self, envelope: &Envelope) -> bool {
        let (node, own) = (envelope.from.node, self.directory.era_at(&envelope.committee));
        match envelope.era.cmp(&own) {
            Ordering::Equal => return true,
            _ if !rule("core.eras_do_not_mix") => return true,
            Ordering::Greater => self.ask_for_decrees(node, vec![envelope.era]),
            Ordering::Less if self.may_oblige(node) && rule("core.decrees_spread") => {
                let eras = self.eras();
                self.oblige(node, eras)
            }
            Ordering::Less => {}
        }
        mark("core.message_of_another_era");
        false
    }
}
