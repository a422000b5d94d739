//! Every grant and revocation of one namespace: its capability chains.
//!
//! A revocation touches only the revoked key's row, however many grants it brings down. Whether a
//! grant still stands is worked out when it is used, by following at most three links to the
//! owners. A grant that has fallen never stands again.

mod lists;
mod oversight;
mod renewals;
mod withdrawals;

use crate::table::{Row, Table};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Grants, PublicKey, Role, Seq};
use smallvec::SmallVec;
use std::{collections::BTreeMap, num::NonZeroU64};

/// How many issuers' grants of one role a key can hold at once. It bounds the work of a check.
pub const GRANTS_PER_ROLE: usize = 4;

/// How far a key's say over other keys goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Rank {
    None,
    Inviter,
    Admin,
    Overseer,
    Owner,
}

impl From<Role> for Rank {
    fn from(role: Role) -> Self {
        match role {
            Role::Reader | Role::Writer => Self::None,
            Role::Inviter => Self::Inviter,
            Role::Admin => Self::Admin,
        }
    }
}

/// A role that a key holds, and where it came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Right {
    pub role: Role,
    /// None if several owners signed together.
    pub issuer: Option<PublicKey>,
    pub granted_at: Seq,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Issuer {
    Owners,
    /// One key with owner rank. Its grants outlast its ownership.
    Owner(Row),
    /// An overseer, and which appointment it held. Its grants last as long as that, whoever holds it.
    Overseer(Row, u32),
    /// An admin or inviter. Its grants last only as long as the right that it made them with.
    Delegate(Row),
}

impl Issuer {
    fn row(self) -> Option<Row> {
        match self {
            Self::Owners => None,
            Self::Owner(row) | Self::Overseer(row, _) | Self::Delegate(row) => Some(row),
        }
    }
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Grant {
    at: Seq,
    issuer: Issuer,
    role: Role,
    /// Whether an invitation made it.
    is_invited: bool,
    /// Whether it is an appointment as an overseer. That takes none of the record's places.
    oversees: bool,
    /// See [`renewals`].
    renews: bool,
}

impl Grant {
    fn new(role: Role, issuer: Issuer, at: Seq) -> Self {
        Self { at, issuer, role, is_invited: false, oversees: false, renews: false }
    }
}

/// What a new grant does to its key's lists.
enum Effect {
    Record(SmallVec<[Grant; 1]>),
    Spares(SmallVec<[Grant; 1]>),
    /// An earlier grant lasts at least as long.
    Repeat,
    NoRoom,
}

/// All that the log says about one key.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    revoked_at: Option<NonZeroU64>,
    /// The grants that this key made at a higher number have fallen.
    trusted_until: Seq,
    /// Whether it was an owner before a rotation.
    pub former_owner: bool,
    /// Whether it has been an overseer, or this is a catalog that has given it a role in its app.
    pub has_app_role: bool,
    /// The highest that it had before a withdrawal, if it had ever been granted by then.
    pub former_rank: Option<Rank>,
    #[borsh(serialize_with = "lists::save", deserialize_with = "lists::load")]
    grants: SmallVec<[Grant; 1]>,
}

impl Default for Record {
    fn default() -> Self {
        Self {
            revoked_at: None,
            trusted_until: Seq::MAX,
            former_owner: false,
            has_app_role: false,
            former_rank: None,
            grants: SmallVec::new(),
        }
    }
}

impl Record {
    pub fn revoked_at(&self) -> Option<Seq> {
        self.revoked_at.map(NonZeroU64::get)
    }

    /// Whether a revocation would take anything from this key. `falls` says that its grants would all fall.
    pub fn can_lose(&self, falls: bool) -> bool {
        (self.former_owner || self.has_app_role || self.former_rank.is_some() || !self.grants.is_empty())
            && (self.revoked_at.is_none() || (falls && self.trusted_until > 0))
    }
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Keys {
    pub table: Table<Record>,
    /// Whether an invitation has ever made a grant.
    pub has_guests: bool,
    /// The grants of `Writer` and `Reader` that found no place in their key's record, or only an invitation in it.
    /// They let the key write and read, with no guest's limits. Logs of 0.5.0 were judged without them, so they have no
    /// say in who may revoke the key, or in whether an invitation is recorded.
    #[borsh(serialize_with = "lists::save_all", deserialize_with = "lists::load_all")]
    spare: BTreeMap<PublicKey, SmallVec<[Grant; 1]>>,
    oversight: oversight::Oversight,
    withdrawals: Option<Box<withdrawals::Withdrawals>>,
}

impl Keys {
    pub fn warm<'a>(&self, keys: impl Iterator<Item = &'a PublicKey>) {
        self.table.warm(keys, |record| _ = std::hint::black_box((record.revoked_at, record.grants.len())));
    }

    /// Whether a grant of a `wanted` role to this key stands, be the key revoked or not.
    pub fn holds(&self, record: &Record, wanted: impl Fn(Role) -> bool) -> bool {
        record.grants.iter().any(|grant| wanted(grant.role) && self.stands(grant))
    }

    /// Whether a standing grant that is no invitation lets this key write.
    pub fn writes_uninvited(&self, key: &PublicKey) -> bool {
        let lets = |grant: &Grant| !grant.is_invited && grant.role != Role::Reader && self.stands(grant);
        self.table.get(key).is_some_and(|record| record.grants.iter().any(lets))
            || self.spare(key).iter().any(lets)
    }

    fn spare(&self, key: &PublicKey) -> &[Grant] {
        self.spare.get(key).map_or(&[], |grants| grants)
    }

    pub fn spare_rights(&self, key: &PublicKey) -> impl Iterator<Item = Right> {
        self.standing(self.spare(key))
    }

    /// Whether a grant by `issuer` would be kept, or is there already.
    pub fn has_room(&self, key: &PublicKey, role: Role, issuer: Issuer) -> bool {
        let effect =
            |record: &Record| self.effect_on(&record.grants, key, Grant::new(role, issuer, Seq::MAX));
        !matches!(self.table.get(key).map(effect), Some(Effect::NoRoom))
    }

    /// The grants to this key that stand, oldest first.
    pub fn rights<'a>(&'a self, record: &'a Record) -> impl Iterator<Item = Right> + 'a {
        self.standing(&record.grants)
    }

    fn standing<'a>(&'a self, grants: impl IntoIterator<Item = &'a Grant>) -> impl Iterator<Item = Right> {
        grants.into_iter().filter(|grant| self.stands(grant)).map(|grant| Right {
            role: grant.role,
            issuer: grant.issuer.row().map(|row| *self.table.key(row)),
            granted_at: grant.at,
        })
    }

    pub fn rank(&self, record: &Record) -> Rank {
        if self.appointment(record).is_some() {
            return Rank::Overseer;
        }
        let held = |role: &Role| self.holds(record, |held| held == *role);
        [Role::Admin, Role::Inviter].into_iter().find(held).map_or(Rank::None, Rank::from)
    }

    /// The recursion ends because each step goes up a rank.
    fn stands(&self, grant: &Grant) -> bool {
        let Some(issuer) = grant.issuer.row().map(|row| &self.table[row]) else { return true };
        let entitled = |basis: &Grant| self.backs(basis, grant);
        grant.at <= issuer.trusted_until
            && match grant.issuer {
                Issuer::Owners | Issuer::Owner(_) => true,
                Issuer::Overseer(_, appointment) => self.stands(self.oversight.get(appointment)),
                Issuer::Delegate(row) => {
                    issuer.grants.iter().any(entitled) || self.ended_after(row, grant.at).any(entitled)
                }
            }
    }

    /// Whether a delegate's `grant` rests on `basis`, which is a grant to that delegate.
    fn backs(&self, basis: &Grant, grant: &Grant) -> bool {
        !basis.oversees
            && basis.at < grant.at
            && Rank::from(basis.role) > Rank::from(grant.role)
            && self.stands(basis)
    }

    pub fn grant(&mut self, key: &PublicKey, role: Role, issuer: Issuer, at: Seq, is_invited: bool) {
        self.has_guests |= is_invited;
        let row = self.table.row(key);
        match self.effect_on(
            &self.table[row].grants,
            key,
            Grant { is_invited, ..Grant::new(role, issuer, at) },
        ) {
            Effect::Record(grants) => self.table[row].grants = grants,
            Effect::Spares(grants) => _ = self.spare.insert(*key, grants),
            Effect::Repeat | Effect::NoRoom => {}
        }
    }

    /// `held` is the key's record.
    fn effect_on(&self, held: &[Grant], key: &PublicKey, new: Grant) -> Effect {
        if let Some(grants) = self.with(held, new) {
            return Effect::Record(grants);
        }
        let is_earlier = |old: &&Grant| {
            !(old.is_invited || old.oversees)
                && (old.role, old.issuer.row()) == (new.role, new.issuer.row())
                && self.stands(old)
        };
        let may_be_spare = !new.is_invited && Rank::from(new.role) == Rank::None;
        if may_be_spare
            && !held.iter().any(|old| is_earlier(&old))
            && let Some(grants) = self.with(self.spare(key), new)
        {
            return Effect::Spares(grants);
        }
        let earlier = || held.iter().chain(self.spare(key)).filter(is_earlier);
        if earlier().any(|old| self.covers(old, &new)) {
            return Effect::Repeat;
        }
        let may_renew = may_be_spare && earlier().next().is_some();
        may_renew.then(|| self.renewed(key, new)).flatten().map_or(Effect::NoRoom, Effect::Spares)
    }

    /// The grants that stand and a new one, unless that records nothing beside them.
    fn with(&self, grants: &[Grant], new: Grant) -> Option<SmallVec<[Grant; 1]>> {
        let mut grants = SmallVec::from_iter(grants.iter().filter(|grant| self.stands(grant)).copied());
        let held = || {
            grants.iter().filter(|grant: &&Grant| grant.role == new.role && !grant.oversees && !grant.renews)
        };
        if held().count() >= GRANTS_PER_ROLE || held().any(|grant| grant.issuer.row() == new.issuer.row()) {
            return None;
        }
        grants.reserve_exact(1);
        grants.push(new);
        Some(grants)
    }

    pub fn revoke(&mut self, key: &PublicKey, grants: Grants, at: Seq) {
        let row = self.table.row(key);
        let record = &mut self.table[row];
        record.revoked_at = record.revoked_at.or(NonZeroU64::new(at));
        record.trusted_until = record.trusted_until.min(trusted_until(grants));
    }
}

/// What a revoked key did at a higher number falls.
fn trusted_until(grants: Grants) -> Seq {
    match grants {
        Grants::Stand => Seq::MAX,
        Grants::Fall => 0,
        Grants::FallAfter(last) => last,
    }
}
