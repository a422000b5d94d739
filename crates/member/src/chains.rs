//! Handovers between nodes.
//!
//! A chain goes whole while it is short. Of a long one goes only the end, which is all that most
//! receivers lack. One that cannot join it to what it knows asks the sender for the rest, part by part.

use crate::Effect;
use crate::host::Host;
use crate::messages::peer::Message;
use crate::messages::record::Row;
use keelway_format::{Era, Handover, Prefix, ProofError, PublicKey, Reach};
use keelway_marks::{mark, rule};

/// A peer is asked for no more decrees than this at once.
const DECREES_ASKED_AT_ONCE: usize = 64;

impl Host {
    pub fn chain(&self, committee: &Prefix) -> Vec<Handover> {
        self.directory.chain_end(committee, self.tuning.chain_bytes)
    }

    pub fn chain_after(&self, committee: &Prefix, known: Reach) -> Vec<Handover> {
        self.directory.chain_after(committee, known, self.tuning.chain_bytes)
    }

    /// Adds to the directory the handovers that check, up to the first that does not.
    pub fn learn(&mut self, handovers: &[Handover]) {
        _ = self.try_learn(handovers);
    }

    /// As [`Host::learn`]. False if earlier handovers are missing, which `sender` is then asked for.
    pub fn learn_from(&mut self, sender: PublicKey, chain: &[Handover]) -> bool {
        let last = match (self.try_learn(chain), chain.last()) {
            (Err(ProofError::UnknownCharter { .. }), Some(last)) => last,
            (Err(ProofError::UnknownEra { era }), _) => {
                self.ask_for_decrees(sender, vec![era]);
                return false;
            }
            _ => return true,
        };
        if rule("core.long_chains_are_fetched") {
            mark("core.long_chain");
            self.ask_for_part(sender, last.item.committee);
        }
        false
    }

    /// Asks again for as long as this node gets further than it was when it `asked`. The part itself may be no
    /// news by now, and still not be the last.
    pub fn learn_part(&mut self, sender: PublicKey, committee: Prefix, asked: Reach, part: &[Handover]) {
        self.learn(part);
        if self.directory.reach(&committee) != asked {
            self.ask_for_part(sender, committee);
        }
    }

    pub fn ask_for_part(&mut self, sender: PublicKey, committee: Prefix) {
        self.out.send(sender, Message::ChainAfter(committee, self.directory.reach(&committee)));
    }

    pub fn ask_for_decrees(&mut self, node: PublicKey, mut eras: Vec<Era>) {
        eras.retain(|era| self.directory.decree(*era).is_none());
        if self.may_oblige(node) {
            eras.into_iter()
                .take(DECREES_ASKED_AT_ONCE)
                .for_each(|era| self.oblige(node, Message::WhichDecree(era)));
        }
    }

    fn try_learn(&mut self, handovers: &[Handover]) -> Result<(), ProofError> {
        for (at, handover) in handovers.iter().enumerate() {
            let is_news =
                self.directory.charter(&handover.item.committee, handover.item.generation).is_none();
            if is_news && self.leaps.holds_back(&handovers[at..]) {
                break;
            }
            self.learn_one(handover)?;
        }
        Ok(())
    }

    /// Adds a handover that checks, whichever history it is of.
    pub(crate) fn learn_one(&mut self, handover: &Handover) -> Result<(), ProofError> {
        if self.directory.learn(handover).inspect_err(|_| mark("core.handover_refused"))? {
            let charter = &handover.item;
            self.storage.put(Row::handover(charter), handover);
            self.viable.remove(&charter.committee);
            self.learned.insert(charter.committee);
            self.out.effect(Effect::News);
        }
        Ok(())
    }
}
