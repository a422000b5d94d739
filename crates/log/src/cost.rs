//! What a write adds to a policy, which is kept for ever and held in memory.
//!
//! A policy's size is counted in items. Each key or site that a change names is one, a change that names none is
//! one, and so is each signature after the first. What can happen only once for each granted key or data entry
//! was paid for by those, and counts for nothing.
//!
//! Everybody draws on one pool. Once that is full, each rank has room that no lower rank can use.
//! Leaders use these answers to admit writes. The accept function never does, so a log is valid at any size.

use crate::Log;
use crate::grants::Rank;
use crate::policy::Policy;
use crate::rights::rank_for;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Action, Change, Grants, PublicKey, Seq, Setting, Signers, Write};

/// How many items of settings and revocations a namespace may take in a row without being metered. The settings
/// that only the owners can make have as many again.
pub const FREE_ITEMS_IN_A_ROW: u64 = 1024;
/// Each reserve is the policy's limit over this.
const RESERVE_DIVISOR: u64 = 16;
/// The first items of each admin or inviter can come from its rank's reserve. They are enough for an operator to
/// grant and revoke all the nodes that it may list.
const ALLOWANCE: u64 = 8192;
/// A key that leaves may list itself so many more times, as a caller does that has it under two names.
const SPARE_MENTIONS: usize = 1;
/// So many of the shortest entries of an atomic batch take more room than a trim does.
const ENTRIES_PER_TRIM: Seq = 64;

/// Whom an entry's items count against.
#[derive(Clone, Copy)]
enum Payer {
    Owners,
    Admin(PublicKey),
    Other(PublicKey),
}

/// The size of a policy, and of the settings and revocations that end its log.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Size {
    items: u64,
    /// The same with those that count for nothing.
    all_items: u64,
    owners_items: u64,
    admins_settings: u64,
    /// Each other payer's items.
    spent: foldhash::HashMap<PublicKey, u64>,
    /// The items that were within their payers' allowances.
    admins_allowed: u64,
    others_allowed: u64,
    /// The number after the latest unbroken run of settings and revocations.
    run_end: Seq,
    /// Its items, by [`is_owners_setting`].
    run_items: [u64; 2],
    /// The number of the last entry that was not data, and of the last before it that was.
    last_change: Seq,
    last_data: Seq,
    /// The data entries up to there, less the trims that they have paid for.
    trims_left: u64,
    /// Whether it took atomic batches before any of its policy entries.
    took_batches: bool,
}

impl Size {
    /// The number of the last data entry before entry `next`, or 0.
    pub fn last_data_before(&self, next: Seq) -> Seq {
        self.data_before(next).0
    }

    /// [`Size::last_data`] and [`Size::trims_left`] just before entry `next`.
    fn data_before(&self, next: Seq) -> (Seq, u64) {
        match next.saturating_sub(self.last_change + 1) {
            0 => (self.last_data, self.trims_left),
            since => (next - 1, self.trims_left + since),
        }
    }
}

fn named_items(action: &Action) -> u64 {
    let of_setting = |setting: &Setting| match setting {
        Setting::Sites(sites) => sites.len().max(1) as u64,
        _ => 1,
    };
    let of = |change: &Change| match change {
        Change::Grant { keys, .. }
        | Change::Revoke { keys, .. }
        | Change::Withdraw { keys, .. }
        | Change::SetOverseers { keys, .. } => keys.len() as u64,
        Change::GrantRoles { roles, keys } | Change::AppGrant { roles, keys } => {
            (roles.len() * keys.len()) as u64
        }
        Change::Set(settings) => settings.iter().map(of_setting).sum(),
        Change::SetOwners(owners) | Change::Recover(owners) => owners.keys.len() as u64,
        Change::SetPlacement(placement) => placement.sites.len().max(1) as u64,
        _ => 1,
    };
    match action {
        Action::Change(change) => of(change),
        Action::Create(first) => first.owners.keys.len() as u64 + first.changes.iter().map(of).sum::<u64>(),
        data => data.is_policy().into(),
    }
}

fn items(write: &Write) -> u64 {
    named_items(&write.body.action) + write.signatures().skip(1).count() as u64
}

fn is_owners_setting(policy: &Policy, change: &Change) -> bool {
    rank_for(policy, change) == Rank::Owner
}

/// The change, if it is a setting, a revocation or a withdrawal.
pub fn guard(action: &Action) -> Option<&Change> {
    match action {
        Action::Change(change) if change.roles().is_empty() => Some(change),
        _ => None,
    }
}

impl Policy {
    /// Counts an entry that is about to be folded in.
    pub(crate) fn count(&mut self, write: &Write, seq: Seq) {
        let (action, payer) = (&write.body.action, self.payer(write));
        let is_owners = guard(action).is_some_and(|change| is_owners_setting(self, change));
        self.size.took_batches |= self.takes_batches();
        let (is_essential, size) = (is_essential(self, action, seq), &mut self.size);
        size.all_items += items(write);
        let items = if is_essential { 0 } else { items(write) };
        size.items += items;
        match payer {
            Payer::Owners => size.owners_items += items,
            Payer::Admin(key) | Payer::Other(key) => {
                let spent = size.spent.entry(key).or_default();
                let allowed = items.min(ALLOWANCE.saturating_sub(*spent));
                *spent += items;
                if matches!(payer, Payer::Admin(_)) {
                    size.admins_allowed += allowed;
                    size.admins_settings += guard(action).map_or(0, |_| items);
                } else {
                    size.others_allowed += allowed;
                }
            }
        }
        if !matches!(action, Action::Data { .. }) {
            (size.last_data, size.trims_left) = size.data_before(seq);
            size.last_change = seq;
        }
        if let Some(change) = guard(action) {
            if seq != size.run_end {
                size.run_items = [0; 2];
            }
            size.run_end = seq + 1;
            size.run_items[usize::from(is_owners)] += items;
            if is_essential && matches!(change, Change::Trim { .. }) {
                size.trims_left = size.trims_left.saturating_sub(1);
            }
        }
    }

    /// An invitation's issuer pays for its first use. The guest chooses whether there is another.
    fn payer(&self, write: &Write) -> Payer {
        let key = match (&write.signers, &write.body.action) {
            (Signers::Owners(_), _) | (_, Action::Create(_)) => return Payer::Owners,
            (_, action) if matches!(guard(action), Some(Change::Recover(_))) => return Payer::Owners,
            (Signers::Key(key, _), action) => match action.invitation() {
                Some(invitation) if self.is_first_use(write) => invitation.issuer,
                Some(_) => return Payer::Other(*key),
                None => *key,
            },
        };
        match self.rank_of(&key) {
            Rank::Owner => Payer::Owners,
            Rank::Overseer | Rank::Admin => Payer::Admin(key),
            Rank::Inviter | Rank::None => Payer::Other(key),
        }
    }

    /// Whether a write that the pool has no room for fits in the room of its payer's rank.
    fn has_reserve_for(&self, write: &Write, limit: u64) -> bool {
        let (size, items, reserve) = (&self.size, items(write), limit / RESERVE_DIVISOR);
        // A trim that gets this far drops nothing.
        let is_setting =
            guard(&write.body.action).is_some_and(|change| !matches!(change, Change::Trim { .. }));
        let is_allowed = |key, allowed: u64| {
            size.spent.get(&key).unwrap_or(&0) + items <= ALLOWANCE && allowed + items <= reserve
        };
        match self.payer(write) {
            Payer::Owners => size.owners_items + items <= limit + if is_setting { reserve } else { 0 },
            Payer::Admin(key) => {
                (is_setting && size.admins_settings + items <= reserve)
                    || is_allowed(key, size.admins_allowed)
            }
            Payer::Other(key) => is_allowed(key, size.others_allowed),
        }
    }

    /// How many items it holds.
    pub fn items(&self) -> u64 {
        self.size.items
    }

    /// The same with those that count for nothing, which tells how much a load must read and fold.
    pub fn weight(&self) -> u64 {
        self.size.all_items
    }

    /// Whether a revocation would take anything from this key. `falls` says that its grants would all fall.
    pub fn can_lose(&self, key: &PublicKey, falls: bool) -> bool {
        self.keys.table.get(key).is_some_and(|record| record.can_lose(falls))
    }

    /// Whether a key lists itself again and again as it leaves, which needs no rank. The policy would keep each copy, so
    /// leaders do not admit that. The accept function takes it.
    pub fn is_padded_leave(&self, write: &Write) -> bool {
        let (Signers::Key(signer, _), Some(Change::Withdraw { keys, .. })) =
            (&write.signers, guard(&write.body.action))
        else {
            return false;
        };
        keys.len() > SPARE_MENTIONS + 1 && self.rank_of(signer) == Rank::None
    }

    /// Whether this is a revocation or a withdrawal that takes something from at least half of the keys that it lists.
    /// The grants in the log bound how many of these there can be.
    pub fn takes_rights_away(&self, action: &Action) -> bool {
        let (keys, mut losers): (_, Vec<&PublicKey>) = match guard(action) {
            Some(Change::Revoke { keys, grants }) => {
                (keys, keys.iter().filter(|key| self.can_lose(key, *grants == Grants::Fall)).collect())
            }
            Some(Change::Withdraw { roles, keys, .. }) => {
                (keys, keys.iter().filter(|key| self.has_any_role(key, roles)).collect())
            }
            _ => return false,
        };
        losers.sort_unstable();
        losers.dedup();
        2 * losers.len() >= keys.len()
    }
}

impl Log {
    /// Whether an accepted write is taken whatever its app's quota, a block or a full disk says. A namespace
    /// that takes no other writes can take only a bounded number of these.
    pub fn is_free(&self, action: &Action) -> bool {
        let (Some(change), Some(policy)) = (guard(action), self.policy()) else { return false };
        let (Size { run_end, run_items, .. }, next) = (&policy.size, self.size() + 1);
        let run_items =
            if *run_end == next { run_items[usize::from(is_owners_setting(policy, change))] } else { 0 };
        run_items + named_items(action) <= FREE_ITEMS_IN_A_ROW || is_essential(policy, action, next)
    }

    /// Whether this trim is free, though the few entries that it drops may be from batches, and so may have cost less
    /// than it does. A trim of all the data follows a write of its own, which has paid for it.
    pub fn is_small_trim(&self, action: &Action) -> bool {
        let (Some(&Change::Trim { floor }), Some(policy)) = (guard(action), self.policy()) else {
            return false;
        };
        let next = self.size() + 1;
        (policy.size.took_batches || policy.takes_batches())
            && floor <= policy.size.last_data_before(next)
            && floor < policy.floor() + ENTRIES_PER_TRIM
            && is_essential(policy, action, next)
    }

    /// Whether the policy may grow by an accepted write, if its pool is `limit` items.
    pub fn has_room_for(&self, write: &Write, limit: u64) -> bool {
        self.policy().is_none_or(|policy| {
            policy.keeps_grants_of(write)
                && (policy.items() + items(write) <= limit
                    || is_essential(policy, &write.body.action, self.size() + 1)
                    || Policy::entry_for(Some(policy), write).is_none()
                    || policy.has_reserve_for(write, limit))
        })
    }
}

/// Whether the change, as entry `seq`, can happen only once, or once for each granted key, data entry or recovery
/// commitment.
fn is_essential(policy: &Policy, action: &Action, seq: Seq) -> bool {
    match guard(action) {
        Some(Change::Delete | Change::Recover(_)) => true,
        Some(Change::Close) => policy.closed_at().is_none(),
        Some(&Change::Resume { era, open }) => era > policy.era() || (open && policy.is_shut()),
        Some(&Change::Trim { floor }) => {
            let (last_data, trims_left) = policy.size.data_before(seq);
            policy.floor() < floor && policy.floor() <= last_data && (floor > last_data || trims_left > 0)
        }
        _ => policy.takes_rights_away(action),
    }
}
