//! Going on from backups that are older than a certified charter.
//!
//! Logs that fall short of a charter elect nobody, since the committee may be alive under it. But if every member of
//! that charter has an operator's word that no later data is left, the best of their logs adopts it: its holder is
//! elected by all of them, and its first entry makes the charter the configuration. One member that has later data,
//! is away or has no such word prevents it.

use std::time::Duration;

use keelway_marks::rule;

use crate::{Config, Gate, Index, Member, Raft};

impl<M: Member> Raft<M> {
    /// The charter that has [outrun](Self::outrun) this log, if the host's state can go on under it.
    pub fn set_adoptable(&mut self, now: Duration, charter: Option<Config<M>>) {
        if self.adoptable.as_deref() != charter.as_ref() {
            self.adoptable = charter.map(Box::new);
            // A vote for an ordinary ballot is no consent.
            if self.leader().is_none() {
                self.await_leader(now);
            }
        }
    }

    /// Whether the entry at `index` adopts a charter. No other leader begins its term with a change of voters.
    pub fn adopts_at(&self, index: Index) -> bool {
        self.log.term(index - 1) != self.log.term(index)
            && self.config_at(index - 1).generation < self.config_at(index).generation
    }

    /// The operator's word is about the data that this start found, so it ends with the rejoin.
    pub(crate) fn consents_to_adoption(&self) -> bool {
        let standing = self.standing();
        self.is_confirmed && !standing.may_be_old && !matches!(standing.gate, Gate::Lifted { .. })
            || !rule("raft.adoption_needs_consent")
    }

    /// The charter that this replica would adopt if it were elected.
    pub(crate) fn adoption(&self) -> Option<&Config<M>> {
        self.adoptable.as_deref().filter(|charter| {
            // Or else a write from before all the backups may be only on members that have left.
            let meets_every_majority = |half: &[M]| {
                2 * half.iter().filter(|voter| charter.is_voter(**voter)).count() >= half.len()
                    || !rule("raft.adopters_meet_every_majority")
            };
            let mut configs = self.log.configs_since(self.commit);
            self.is_outrun()
                && !self.is_overtaken()
                && self.consents_to_adoption()
                && charter.generation == self.proven.generation
                && charter.is_voter(self.me)
                && self.log.last_index() > 0
                && configs.all(|old| meets_every_majority(&old.voters) && meets_every_majority(&old.outgoing))
        })
    }

    /// The configuration under which this replica stands for election.
    pub fn electorate(&self) -> &Config<M> {
        self.adoption().unwrap_or(self.config())
    }
}
