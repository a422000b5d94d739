//! How fast each operator may add to the roster, which cannot be trimmed and which every node reads.
//!
//! A leader charges each write as it numbers it, and gives back what a new handover cost once its copy of the roster
//! has checked that handover. The accounts are in memory, so each member has its own, and they start full.

use foldhash::HashMap;
use keelway_flow::{Budget, Rate};
use keelway_format::{Action, Author, NotYet, PublicKey, Write};
use keelway_log::Policy;
use keelway_marks::rule;
use keelway_roster::{Listing, Roster, Standing};
use std::time::Duration;

/// In bytes. The burst is enough to grant and list all the nodes that an operator may have.
const ALLOWANCE: Rate = Rate::new(16, 4 << 20);
/// More than an entry with one handover of the largest committee takes.
const HANDOVER_BYTES: u32 = 4 << 10;
/// A grant pays for revoking each of its keys, since nothing stops that.
const REVOCATION_BYTES: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Account {
    Operator(PublicKey),
    /// Apart from their operator's, so that it can retire one that floods.
    NodesOf(PublicKey),
    /// An operator can let in any number of other keys, and none of them has anything to say. Nor has a retired node.
    Others,
}

impl Account {
    fn of(write: &Write, roster: &Roster) -> Self {
        let is_in_service = |node: &&Listing| node.standing != Standing::Retired;
        match write.author() {
            Author::Key(key) if roster.operators.contains_key(&key) => Self::Operator(key),
            Author::Key(key) if let Some(node) = roster.nodes.get(&key).filter(is_in_service) => {
                Self::NodesOf(node.info.operator)
            }
            _ => Self::Others,
        }
    }
}

fn cost(write: &Write) -> u32 {
    let granted = match &write.body.action {
        Action::Change(change) => change.granted_keys().len(),
        _ => 0,
    };
    (write.encoded_len() + granted * REVOCATION_BYTES) as u32
}

#[derive(Default)]
pub struct Allowances(HashMap<Account, Budget>);

impl Allowances {
    /// Pays for a write that the roster would accept. The stewards pay nothing, and nor does a revocation of granted keys.
    pub(crate) fn charge(
        &mut self,
        write: &Write,
        policy: &Policy,
        roster: &Roster,
        now: Duration,
    ) -> Result<(), NotYet> {
        let is_free = policy.is_governed_by(write)
            || policy.takes_rights_away(&write.body.action)
            || !rule("core.the_roster_is_metered");
        let budget = self.0.entry(Account::of(write, roster)).or_default();
        let is_paid = is_free || budget.take_many(cost(write), ALLOWANCE, now);
        if is_paid { Ok(()) } else { Err(NotYet::OverQuota) }
    }

    /// `write` has brought the roster a genuine handover that it lacked.
    pub fn reward(&mut self, write: &Write, roster: &Roster) {
        let budget = self.0.get_mut(&Account::of(write, roster));
        if let Some(budget) = budget.filter(|_| rule("core.new_handovers_are_free")) {
            budget.give_back(HANDOVER_BYTES, ALLOWANCE);
        }
    }
}
