//! The rules of `crates/log/README.md`, word for word, with no thought for speed or memory.
//!
//! It keeps every grant that was ever made, and works out whether one stands each time it is asked.
//! It knows nothing of duplicates, deadlines or order, which are not rights.

use keelway_format::{
    Action, Change, FirstPolicy, Grants, Hash, Invitation, Network, NsId, Owners, PublicKey, Retention, Role,
    Seq, Setting, Signers, Time, Write,
};
use std::collections::{BTreeMap, BTreeSet};

/// How many issuers' standing grants of one role to one key are recorded.
const ISSUERS: usize = 4;
/// How many apps can have had overseers.
const APPS: usize = 32;

/// Why the policy does not allow a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Forbidden {
    #[error("it is for another namespace or network")]
    Misplaced,
    #[error("a first policy is entry 1, and only that")]
    NotFirst,
    #[error("a first policy may not hold one of its changes")]
    BadFirstChange,
    #[error("the namespace was deleted at {at}")]
    Deleted { at: Seq },
    #[error("it carries or names a key that was revoked at {at}")]
    Revoked { at: Seq },
    #[error("the namespace is closed")]
    Closed,
    #[error("its invitation has expired")]
    InvitationExpired,
    #[error("its signers may not write")]
    NotWriter,
    #[error("its signers, or its invitation's issuer, lack the rank")]
    NotEntitled,
    #[error("its payload is larger than the policy's limit")]
    OverSize,
    #[error("it lets the namespace close less than its extension after its last data")]
    ClosesEarly,
    #[error("it is a batch, and the namespace takes none")]
    NoBatches,
    #[error("it gives a role that was withdrawn at {at}, and was not signed since")]
    Withdrawn { at: Seq },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    None,
    Inviter,
    Admin,
    Overseer,
    Owner,
}

fn rank_of(role: Role) -> Rank {
    match role {
        Role::Reader | Role::Writer => Rank::None,
        Role::Inviter => Rank::Inviter,
        Role::Admin => Rank::Admin,
    }
}

#[derive(Clone, Copy, Debug)]
struct Grant {
    role: Role,
    at: Seq,
    /// None for "the owners".
    issuer: Option<PublicKey>,
    by_owner: bool,
    is_invited: bool,
    /// The number of the appointment that its issuer held.
    by_overseer: Option<Seq>,
}

#[derive(Clone, Debug)]
struct Withdrawal {
    at: Seq,
    roles: Vec<Role>,
    /// That of its key, just before.
    rank: Rank,
}

/// One app's overseers.
#[derive(Clone, Debug)]
struct Office {
    appointed_at: Seq,
    keys: Vec<PublicKey>,
    handed_on: Vec<(PublicKey, Seq)>,
}

/// One namespace's rights after some entries. Before the first, nobody has any.
#[derive(Clone, Debug)]
pub struct Policy {
    network: NsId,
    ns: NsId,
    owners: Option<Owners>,
    ever_owners: BTreeSet<PublicKey>,
    recovery: Option<Hash>,
    grants: BTreeMap<PublicKey, Vec<Grant>>,
    spares: BTreeMap<PublicKey, Vec<Grant>>,
    renewals: BTreeMap<PublicKey, Vec<Grant>>,
    revocations: BTreeMap<PublicKey, Vec<(Seq, Grants)>>,
    revoking_entries: BTreeSet<Seq>,
    withdrawals: BTreeMap<PublicKey, Vec<Withdrawal>>,
    appointments: BTreeMap<Seq, Grant>,
    offices: BTreeMap<NsId, Office>,
    is_group: bool,
    public: bool,
    open: bool,
    batches: bool,
    lets_all_withdraw: bool,
    closed: bool,
    closes_at: Option<Time>,
    extend_ms: Option<u64>,
    closes_by: Option<Time>,
    ever_extended: bool,
    /// Of the last data entry since an extension was first set.
    data_time: Option<Time>,
    /// The time of the last data entry, whether or not that counts. None if it has been trimmed.
    last_data: Option<Time>,
    max_payload: Option<u32>,
    app: Option<NsId>,
    is_catalog: bool,
    deleted_at: Option<Seq>,
    floor: Seq,
    ever_had_retention: bool,
}

impl Policy {
    pub fn new(network: NsId, ns: NsId) -> Self {
        Self {
            network,
            ns,
            owners: None,
            ever_owners: BTreeSet::new(),
            recovery: None,
            grants: BTreeMap::new(),
            spares: BTreeMap::new(),
            renewals: BTreeMap::new(),
            revocations: BTreeMap::new(),
            revoking_entries: BTreeSet::new(),
            withdrawals: BTreeMap::new(),
            appointments: BTreeMap::new(),
            offices: BTreeMap::new(),
            is_group: false,
            public: false,
            open: false,
            batches: false,
            lets_all_withdraw: false,
            closed: false,
            closes_at: None,
            extend_ms: None,
            closes_by: None,
            ever_extended: false,
            data_time: None,
            last_data: None,
            max_payload: None,
            app: None,
            is_catalog: false,
            deleted_at: None,
            floor: 1,
            ever_had_retention: false,
        }
    }

    /// Whether `write`, stamped `time`, may be entry `seq`, given that all before it were applied.
    pub fn allows(&self, seq: Seq, time: Time, write: &Write) -> Result<(), Forbidden> {
        require(write.body.ns == self.ns, Forbidden::Misplaced)?;
        require((seq == 1) == matches!(write.body.action, Action::Create(_)), Forbidden::NotFirst)?;
        if let Some(at) = self.deleted_at {
            return Err(Forbidden::Deleted { at });
        }
        self.none_revoked(write.signatures().map(|(key, _)| key))?;
        require(self.batches || write.body.action.atomic().is_none(), Forbidden::NoBatches)?;
        match &write.body.action {
            Action::Create(first) => self.allows_first(first, &write.signers),
            Action::Data { invitation, .. } => self.allows_data(time, &write.signers, invitation.as_deref()),
            Action::Change(change) => self.allows_change(time, &write.signers, change),
        }?;
        self.gives_nothing_back(write)
    }

    fn gives_nothing_back(&self, write: &Write) -> Result<(), Forbidden> {
        let since = write.body.order.since().filter(|_| write.body.kept().is_none());
        require(since.is_none() || !self.withdrawals.is_empty(), Forbidden::NotEntitled)?;
        let (roles, keys) = match (&write.body.action, write.body.action.changes()) {
            (Action::Data { invitation: Some(_), .. }, _) => {
                let guests = write.signatures().map(|(key, _)| key);
                (vec![Role::Writer], guests.filter(|guest| !self.is_writer(guest)).collect())
            }
            (_, [Change::Grant { role, keys }]) => (vec![*role], keys.clone()),
            (_, [Change::GrantRoles { roles, keys } | Change::AppGrant { roles, keys }]) => {
                (roles.clone(), keys.clone())
            }
            _ => return Ok(()),
        };
        let unknown = (keys.iter().flat_map(|key| self.withdrawals_from(key)))
            .find(|one| one.roles.iter().any(|role| roles.contains(role)) && since < Some(one.at));
        unknown.map_or(Ok(()), |one| Err(Forbidden::Withdrawn { at: one.at }))
    }

    /// Whether a leader may admit a write that the policy allows.
    pub fn admits(&self, write: &Write) -> Result<(), Forbidden> {
        let fits = write
            .payload()
            .zip(self.max_payload)
            .is_none_or(|(payload, most)| payload.len() <= most as usize);
        require(fits, Forbidden::OverSize)?;
        require(!self.cuts_extension_short(write), Forbidden::ClosesEarly)
    }

    fn cuts_extension_short(&self, write: &Write) -> bool {
        let (Some(last), None, Action::Change(change)) = (self.last_data, self.data_time, &write.body.action)
        else {
            return false;
        };
        let (mut at, mut by, mut extend_ms) = (self.closes_at, self.closes_by, self.extend_ms);
        for setting in change.settings().iter() {
            match *setting {
                Setting::CloseAt(time) => at = time,
                Setting::CloseBy(time) => by = time,
                Setting::Extend(ms) => extend_ms = ms,
                _ => {}
            }
        }
        let closes = at.filter(|closes| by.is_none_or(|by| *closes < by));
        change.sets_closing() && closes.zip(extend_ms).is_some_and(|(closes, ms)| closes < last.plus_ms(ms))
    }

    /// Takes in data that was stamped `time`, or no later than that if it has been trimmed.
    pub fn apply_data(&mut self, time: Time) {
        (self.data_time, self.last_data) = (self.ever_extended.then_some(time), None);
    }

    /// Takes in an entry that [`Policy::allows`].
    pub fn apply(&mut self, seq: Seq, time: Time, write: &Write) {
        if matches!(write.body.action, Action::Data { .. }) {
            self.apply_data(time);
            self.last_data = Some(time);
        }
        let mut signers = write.signatures().map(|(key, _)| key);
        let issuer = signers.next().filter(|_| signers.next().is_none());
        match &write.body.action {
            Action::Create(first) => {
                self.set_owners(&first.owners);
                self.is_group = first.is_group();
                first.changes.iter().for_each(|change| self.change(seq, issuer, true, change));
            }
            Action::Change(change) => {
                self.change(seq, issuer, self.rank(&write.signers) == Rank::Owner, change)
            }
            Action::Data { invitation: Some(invitation), .. } => {
                let by_owner = self.rank_of_key(&invitation.issuer) == Rank::Owner;
                let by_overseer = self.appointment(&invitation.issuer).filter(|_| !by_owner);
                let roles = [Some(Role::Writer), invitation.may_read.then_some(Role::Reader)];
                for (role, guest) in roles.into_iter().filter_map(|role| role.zip(issuer)) {
                    if self.withdrawals_from(&guest).any(|one| one.roles.contains(&role)) {
                        continue;
                    }
                    self.grant(
                        guest,
                        Grant {
                            role,
                            at: seq,
                            issuer: Some(invitation.issuer),
                            by_owner,
                            is_invited: true,
                            by_overseer,
                        },
                    );
                }
            }
            Action::Data { .. } => {}
        }
    }

    pub fn may_read(&self, key: Option<&PublicKey>) -> bool {
        let has_right = |key| self.is_owner(key) || self.holds(key, |role| role != Role::Writer);
        self.public || key.is_some_and(has_right)
    }

    /// Whether `key` alone may write data stamped `time`, with no invitation.
    pub fn may_write(&self, key: &PublicKey, time: Time) -> bool {
        self.deleted_at.is_none() && !self.is_closed(time) && self.is_writer(key)
    }

    pub fn has_role(&self, key: &PublicKey, role: Role) -> bool {
        self.holds(key, |held| held == role)
    }

    pub fn revoked_at(&self, key: &PublicKey) -> Option<Seq> {
        self.revocations.get(key).map(|revocations| revocations[0].0)
    }

    pub fn deleted_at(&self) -> Option<Seq> {
        self.deleted_at
    }

    /// The lowest readable number.
    pub fn floor(&self) -> Seq {
        self.floor
    }

    pub(crate) fn expires_data(&self) -> bool {
        self.ever_had_retention
    }

    pub(crate) fn revokes_at(&self, seq: Seq) -> bool {
        self.revoking_entries.contains(&seq)
    }

    pub(crate) fn may_be_closed(&self) -> bool {
        self.closed || self.closes_at.is_some() || self.closes_by.is_some()
    }

    fn allows_first(&self, first: &FirstPolicy, signers: &Signers) -> Result<(), Forbidden> {
        let network = match first.network {
            Network::Id(network) => network,
            Network::Founding(_) => self.ns,
        };
        require(first.id() == self.ns && network == self.network, Forbidden::Misplaced)?;
        use Change::*;
        let fits = |change: &Change| {
            !matches!(
                change,
                Revoke { .. }
                    | Withdraw { .. }
                    | SetOwners(_)
                    | Recover(_)
                    | Close
                    | Trim { .. }
                    | Delete
                    | Resume { .. }
                    | SetOverseers { .. }
            )
        };
        require(first.changes.iter().all(fits), Forbidden::BadFirstChange)?;
        require(act_as(&first.owners, signers), Forbidden::NotEntitled)
    }

    fn allows_data(
        &self,
        time: Time,
        signers: &Signers,
        invitation: Option<&Invitation>,
    ) -> Result<(), Forbidden> {
        self.none_revoked(invitation.map(|invitation| invitation.issuer))?;
        require(!self.is_closed(time), Forbidden::Closed)?;
        match (invitation, signers) {
            (Some(invitation), _) => {
                require(invitation.expires.time() >= time, Forbidden::InvitationExpired)?;
                let is_named = |app| self.app == Some(app) && app != self.ns && !self.is_catalog;
                require(invitation.app.is_none_or(is_named), Forbidden::NotEntitled)?;
                require(self.rank_of_key(&invitation.issuer) >= Rank::Inviter, Forbidden::NotEntitled)
            }
            (None, Signers::Key(key, _)) => require(self.is_writer(key), Forbidden::NotWriter),
            (None, owners) => require(self.rank(owners) == Rank::Owner, Forbidden::NotWriter),
        }
    }

    fn allows_change(&self, time: Time, signers: &Signers, change: &Change) -> Result<(), Forbidden> {
        use Change::*;
        match change {
            Grant { keys, .. }
            | GrantRoles { keys, .. }
            | SetOverseers { keys, .. }
            | SetOwners(Owners { keys, .. })
            | Recover(Owners { keys, .. }) => {
                self.none_revoked(keys.iter().copied())?;
            }
            Set(settings)
                if settings.iter().any(|one| {
                    matches!(one, Setting::CloseAt(_) | Setting::Extend(_) | Setting::CloseBy(_))
                }) =>
            {
                require(!self.is_closed(time), Forbidden::Closed)?;
            }
            CloseAt(_) => require(!self.is_closed(time), Forbidden::Closed)?,
            _ => {}
        }
        let rank = self.rank(signers);
        let entitled = match change {
            Grant { role, .. } => rank > rank_of(*role),
            GrantRoles { roles, .. } => roles.iter().all(|role| rank > rank_of(*role)),
            Set(settings) => settings.iter().all(|setting| match setting {
                Setting::Public(_)
                | Setting::Open(_)
                | Setting::Recovery(_)
                | Setting::MaxAge(_)
                | Setting::MaxBytes(_) => rank == Rank::Owner,
                _ => rank >= Rank::Admin,
            }),
            Revoke { keys, grants } => keys.iter().all(|key| {
                self.may_revoke(signers, key)
                    && (*grants == Grants::Stand || self.withdrawals_from(key).all(|one| one.rank < rank))
            }),
            Withdraw { .. } if rank < Rank::Admin && !self.lets_all_withdraw => false,
            Withdraw { roles, keys, .. } => keys.iter().all(|key| {
                let is_own = matches!(signers, Signers::Key(signer, _) if signer == key);
                self.may_revoke(signers, key)
                    || (is_own && !self.is_owner(key) && self.holds(key, |role| roles.contains(&role)))
            }),
            Recover(owners) => self.recovery == Some(owners.commitment()) && act_as(owners, signers),
            Close | CloseAt(_) | SetPlacement(_) => rank >= Rank::Admin,
            Trim { .. } if self.is_group => rank >= Rank::Admin,
            SetOverseers { app, .. } => match (self.offices.get(app), signers) {
                (office, _) if rank == Rank::Owner => office.is_some() || self.offices.len() < APPS,
                (Some(office), Signers::Key(key, _)) => self.is_in(office, key),
                _ => false,
            },
            SetPublic(_)
            | SetOpen(_)
            | SetRetention(_)
            | SetOwners(_)
            | SetRecovery(_)
            | Trim { .. }
            | Resume { .. }
            | AppGrant { .. }
            | Delete => rank == Rank::Owner,
        };
        require(entitled, Forbidden::NotEntitled)
    }

    fn may_revoke(&self, signers: &Signers, key: &PublicKey) -> bool {
        let standing: Vec<&Grant> = self.standing(key).collect();
        let below = |rank| {
            !self.ever_owners.contains(key)
                && self.appointment(key).is_none()
                && standing.iter().all(|grant| rank_of(grant.role) < rank)
        };
        match (self.rank(signers), signers) {
            (Rank::Owner, _) => !self.is_owner(key),
            (rank @ (Rank::Overseer | Rank::Admin), _) => below(rank),
            (Rank::Inviter, Signers::Key(inviter, _)) => {
                let is_its_own = |grant: &Grant| grant.issuer == Some(*inviter);
                let all_its_own = (!standing.is_empty()
                    || self.standing_in(&self.renewals, key).any(is_its_own))
                    && standing.iter().copied().all(is_its_own);
                below(Rank::Inviter) && all_its_own && !self.open
            }
            _ => false,
        }
    }

    fn change(&mut self, at: Seq, issuer: Option<PublicKey>, by_owner: bool, change: &Change) {
        let by_overseer = issuer.and_then(|issuer| self.appointment(&issuer)).filter(|_| !by_owner);
        match change {
            Change::SetOverseers { app, keys } if by_owner => {
                let role = Role::Admin;
                self.appointments
                    .insert(at, Grant { role, at, issuer, by_owner, is_invited: false, by_overseer });
                self.offices
                    .insert(*app, Office { appointed_at: at, keys: keys.clone(), handed_on: Vec::new() });
            }
            Change::SetOverseers { app, keys } => {
                let office = self.offices.get_mut(app).expect("its signer is in it");
                office.keys.clone_from(keys);
                office.handed_on.extend(issuer.map(|issuer| (issuer, at)));
            }
            Change::Grant { role, keys } => {
                keys.iter().for_each(|key| {
                    self.grant(
                        *key,
                        Grant { role: *role, at, issuer, by_owner, is_invited: false, by_overseer },
                    )
                });
            }
            Change::Revoke { keys, grants } => {
                self.revoking_entries.insert(at);
                for office in self.offices.values_mut().filter(|_| by_owner) {
                    if office.handed_on.iter().any(|(key, at)| keys.contains(key) && fells(*grants, *at)) {
                        office.keys.clear();
                    }
                }
                keys.iter().for_each(|key| self.revocations.entry(*key).or_default().push((at, *grants)));
            }
            Change::Withdraw { roles, keys, .. } => {
                for key in keys {
                    let ranks = self.standing(key).map(|grant| rank_of(grant.role));
                    let rank = ranks.chain(self.appointment(key).map(|_| Rank::Overseer)).max();
                    let withdrawal =
                        Withdrawal { at, roles: roles.clone(), rank: rank.unwrap_or(Rank::None) };
                    self.withdrawals.entry(*key).or_default().push(withdrawal);
                    for office in self.offices.values_mut().filter(|_| roles.contains(&Role::Admin)) {
                        office.keys.retain(|holder| holder != key);
                    }
                }
            }
            Change::SetPublic(public) => self.public = *public,
            Change::SetOpen(open) => self.open = *open,
            Change::SetOwners(owners) => self.set_owners(owners),
            Change::SetRecovery(recovery) => self.recovery = *recovery,
            Change::Recover(owners) => {
                self.set_owners(owners);
                self.recovery = None;
            }
            Change::AppGrant { .. } => self.is_catalog = true,
            Change::Close => self.closed = true,
            Change::CloseAt(time) => self.closes_at = *time,
            Change::Trim { floor } => self.floor = self.floor.max(at.min(*floor)),
            Change::Delete => (self.deleted_at, self.floor) = (Some(at), at),
            Change::SetRetention(retention) => self.ever_had_retention |= *retention != Retention::default(),
            Change::SetPlacement(_) | Change::Resume { .. } => {}
            Change::GrantRoles { roles, keys } => {
                for &role in roles {
                    self.change(at, issuer, by_owner, &Change::Grant { role, keys: keys.clone() });
                }
            }
            Change::Set(settings) => settings.iter().for_each(|setting| match *setting {
                Setting::Public(public) => self.public = public,
                Setting::Open(open) => self.open = open,
                Setting::Batches(on) => self.batches = on,
                Setting::Withdrawals(on) => self.lets_all_withdraw = on,
                Setting::CloseAt(time) => self.closes_at = time,
                Setting::CloseBy(time) => self.closes_by = time,
                Setting::Extend(ms) => {
                    (self.extend_ms, self.ever_extended) = (ms, self.ever_extended || ms.is_some())
                }
                Setting::MaxPayload(bytes) => self.max_payload = bytes,
                Setting::App(app) => self.app = app,
                Setting::WritesPerKey(_) | Setting::BytesPerKey(_) => {}
                Setting::Recovery(recovery) => self.recovery = recovery,
                Setting::MaxAge(limit) | Setting::MaxBytes(limit) => {
                    self.ever_had_retention |= limit.is_some()
                }
                Setting::OwnCommittee(_) | Setting::Members(_) | Setting::Sites(_) => {}
            }),
        }
    }

    fn grant(&mut self, key: PublicKey, grant: Grant) {
        let is_alike = |old: &&Grant| old.role == grant.role;
        let held: Vec<_> = self.standing(&key).filter(is_alike).collect();
        let spares: Vec<_> = self.standing_in(&self.spares, &key).filter(is_alike).collect();
        let fits = |all: &[&Grant]| all.len() < ISSUERS && all.iter().all(|old| old.issuer != grant.issuer);
        let is_repeat = held.iter().any(|old| old.issuer == grant.issuer && !old.is_invited);
        if fits(&held) {
            self.grants.entry(key).or_default().push(grant);
        } else if !grant.is_invited && !is_repeat && rank_of(grant.role) == Rank::None && fits(&spares) {
            self.spares.entry(key).or_default().push(grant);
        } else if !grant.is_invited && rank_of(grant.role) == Rank::None {
            let renewals: Vec<_> = self.standing_in(&self.renewals, &key).filter(is_alike).collect();
            let all = held.iter().chain(&spares).chain(&renewals);
            let earlier: Vec<_> = all.filter(|old| old.issuer == grant.issuer && !old.is_invited).collect();
            let is_news = !earlier.is_empty() && earlier.iter().all(|old| self.may_outlast(&grant, old));
            if is_news && renewals.len() < ISSUERS {
                self.renewals.entry(key).or_default().push(grant);
            }
        }
    }

    /// Whether a grant rests on a right that its issuer lacked when it made `old`.
    fn may_outlast(&self, grant: &Grant, old: &Grant) -> bool {
        let Some(issuer) = old.issuer.filter(|_| !old.by_owner) else { return false };
        let is_later = |above: &Grant| old.at < above.at && rank_of(above.role) > Rank::None;
        grant.by_owner
            || grant.by_overseer != old.by_overseer
            || (grant.by_overseer.is_none() && self.standing(&issuer).any(is_later))
    }

    fn standing_in<'a>(
        &'a self,
        list: &'a BTreeMap<PublicKey, Vec<Grant>>,
        key: &'a PublicKey,
    ) -> impl Iterator<Item = &'a Grant> {
        let grants = list.get(key).into_iter().flatten();
        grants.filter(|grant| self.stands(grant) && !self.has_ended(key, grant, Seq::MAX))
    }

    fn set_owners(&mut self, owners: &Owners) {
        self.ever_owners.extend(&owners.keys);
        self.owners = Some(owners.clone());
    }

    fn grants_to(&self, key: &PublicKey) -> impl Iterator<Item = &Grant> {
        self.grants.get(key).into_iter().flatten()
    }

    fn standing(&self, key: &PublicKey) -> impl Iterator<Item = &Grant> {
        self.grants_to(key).filter(|grant| self.stands(grant) && !self.has_ended(key, grant, Seq::MAX))
    }

    fn withdrawals_from(&self, key: &PublicKey) -> impl Iterator<Item = &Withdrawal> {
        self.withdrawals.get(key).into_iter().flatten()
    }

    /// Whether a grant to this key was withdrawn before entry `by`.
    fn has_ended(&self, key: &PublicKey, grant: &Grant, by: Seq) -> bool {
        self.withdrawals_from(key)
            .any(|one| one.roles.contains(&grant.role) && grant.at < one.at && one.at < by)
    }

    fn stands(&self, grant: &Grant) -> bool {
        let Some(issuer) = &grant.issuer else { return true };
        let fell =
            self.revocations.get(issuer).into_iter().flatten().any(|(_, grants)| fells(*grants, grant.at));
        if let Some(appointed_at) = grant.by_overseer {
            return !fell && self.stands(&self.appointments[&appointed_at]);
        }
        let backs = |above: &Grant| {
            above.at < grant.at
                && rank_of(above.role) > rank_of(grant.role)
                && self.stands(above)
                && !self.has_ended(issuer, above, grant.at)
        };
        !fell && (grant.by_owner || self.grants_to(issuer).any(backs))
    }

    fn holds(&self, key: &PublicKey, wanted: impl Fn(Role) -> bool) -> bool {
        let lesser = self.standing_in(&self.spares, key).chain(self.standing_in(&self.renewals, key));
        self.revoked_at(key).is_none()
            && (self.standing(key).chain(lesser).any(|grant| wanted(grant.role))
                || (wanted(Role::Admin) && self.appointment(key).is_some()))
    }

    fn is_in(&self, office: &Office, key: &PublicKey) -> bool {
        office.keys.contains(key) && self.stands(&self.appointments[&office.appointed_at])
    }

    /// The number of the oldest that the key holds.
    fn appointment(&self, key: &PublicKey) -> Option<Seq> {
        self.offices.values().filter(|office| self.is_in(office, key)).map(|office| office.appointed_at).min()
    }

    fn is_owner(&self, key: &PublicKey) -> bool {
        self.owners.as_ref().is_some_and(|owners| owners.keys.contains(key))
    }

    fn is_writer(&self, key: &PublicKey) -> bool {
        (self.open && self.revoked_at(key).is_none())
            || self.is_owner(key)
            || self.holds(key, |role| role != Role::Reader)
    }

    pub fn is_closed(&self, time: Time) -> bool {
        let is_extended =
            self.data_time.zip(self.extend_ms).is_some_and(|(last, ms)| time < last.plus_ms(ms));
        self.closed
            || self.closes_by.is_some_and(|closes| time >= closes)
            || (self.closes_at.is_some_and(|closes| time >= closes) && !is_extended)
    }

    fn rank(&self, signers: &Signers) -> Rank {
        match signers {
            Signers::Key(key, _) => self.rank_of_key(key),
            shares if self.owners.as_ref().is_some_and(|owners| act_as(owners, shares)) => Rank::Owner,
            Signers::Owners(_) => Rank::None,
        }
    }

    fn rank_of_key(&self, key: &PublicKey) -> Rank {
        if self.is_owner(key) && self.owners.as_ref().is_some_and(|owners| owners.threshold == 1) {
            Rank::Owner
        } else if self.revoked_at(key).is_none() && self.appointment(key).is_some() {
            Rank::Overseer
        } else if self.has_role(key, Role::Admin) {
            Rank::Admin
        } else if self.has_role(key, Role::Inviter) {
            Rank::Inviter
        } else {
            Rank::None
        }
    }

    fn none_revoked(&self, keys: impl IntoIterator<Item = PublicKey>) -> Result<(), Forbidden> {
        keys.into_iter()
            .find_map(|key| self.revoked_at(&key))
            .map_or(Ok(()), |at| Err(Forbidden::Revoked { at }))
    }
}

/// Whether a revocation undoes what its key did at this number.
fn fells(grants: Grants, at: Seq) -> bool {
    match grants {
        Grants::Stand => false,
        Grants::Fall => true,
        Grants::FallAfter(after) => after < at,
    }
}

/// Whether `signers` are all among `owners`, and reach their threshold.
fn act_as(owners: &Owners, signers: &Signers) -> bool {
    let keys: BTreeSet<PublicKey> = match signers {
        Signers::Key(key, _) => BTreeSet::from([*key]),
        Signers::Owners(shares) => shares.iter().map(|share| share.0).collect(),
    };
    keys.iter().all(|key| owners.keys.contains(key)) && keys.len() >= owners.threshold.into()
}

fn require(holds: bool, otherwise: Forbidden) -> Result<(), Forbidden> {
    if holds { Ok(()) } else { Err(otherwise) }
}
