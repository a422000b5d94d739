//! A namespace's policy: the fold of its policy entries.

use crate::cost::Size;
use crate::eras::Eras;
use crate::grants::{GRANTS_PER_ROLE, Issuer, Keys, Rank, Record, Right};
use crate::readings::LastChanges;
use crate::writers::WriterRules;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{
    Action, Change, Closing, Era, FirstPolicy, Hash, NsId, Owners, Placement, PublicKey, Retention, Role,
    Seq, Setting, Signers, Time, Write, WriteId, encode,
};
use std::borrow::Cow;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Policy {
    name: String,
    creator: PublicKey,
    owners: Owners,
    /// Each earlier set of owners, with the number of the entry that replaced it.
    pub(crate) former_owners: Vec<(Seq, Owners)>,
    recovery: Option<Hash>,
    pub(crate) keys: Keys,
    pub(crate) size: Size,
    public: bool,
    open: bool,
    batches: bool,
    /// Whether keys below an admin may withdraw roles.
    pub(crate) takes_withdrawals: bool,
    pub(crate) eras: Eras,
    shut: bool,
    closed_at: Option<Seq>,
    pub(crate) closing: Closing,
    /// The number of the first entry that set an extension, or `Seq::MAX`.
    extends_after: Seq,
    /// None until a limit is set.
    pub(crate) writer_rules: Option<Box<WriterRules>>,
    app: Option<Box<NsId>>,
    /// Whether it holds an app's roles.
    holds_app_roles: bool,
    /// Whether it has named itself as its app.
    is_marked: bool,
    pub(crate) last_changes: LastChanges,
    /// Whether its name is that of a group's log.
    pub(crate) is_group: bool,
    deleted_at: Option<Seq>,
    floor: Seq,
    retention: Retention,
    /// The number of the last entry that ended or replaced a retention.
    retained_until: Seq,
    placement: Placement,
    /// A bit for each field that some entry has set.
    set_fields: u32,
}

fn fields_of(change: &Change) -> u32 {
    change.settings().iter().fold(0, |fields, setting| fields | 1 << encode(setting)[0])
}

fn sole_signer(write: &Write) -> Option<PublicKey> {
    let mut signers = write.signatures();
    signers.next().filter(|_| signers.next().is_none()).map(|(key, _)| key)
}

impl Policy {
    /// The name in the first policy.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The first key that signed entry 1. Nodes count use by it, and it has no rights for that.
    pub fn creator(&self) -> PublicKey {
        self.creator
    }

    pub fn owners(&self) -> &Owners {
        &self.owners
    }

    pub fn is_owner(&self, key: &PublicKey) -> bool {
        self.owners.keys.contains(key)
    }

    /// The [`Owners::commitment`] of those who may recover the namespace.
    pub fn recovery(&self) -> Option<Hash> {
        self.recovery
    }

    /// Whether anybody may read.
    pub fn is_public(&self) -> bool {
        self.public
    }

    /// Whether writers may send atomic batches.
    pub fn takes_batches(&self) -> bool {
        self.batches
    }

    /// Whether any key that isn't revoked may write data.
    pub fn is_open(&self) -> bool {
        self.open
    }

    /// The era of the last `Resume`, or 0.
    pub fn era(&self) -> Era {
        self.eras.last()
    }

    /// Whether it admits only the owners, since a shut `Resume` or a takeover thawed it.
    pub fn is_shut(&self) -> bool {
        self.shut
    }

    /// The number of the first `Close`.
    pub fn closed_at(&self) -> Option<Seq> {
        self.closed_at
    }

    /// When it closes, unless more data extends that.
    ///
    /// A policy that was folded without some data entries has the latest time that they can have led to.
    pub fn closing_time(&self) -> Option<Time> {
        self.closing.time()
    }

    /// The catalog of the app whose invitations count here.
    pub fn app(&self) -> Option<NsId> {
        self.app.as_deref().copied().filter(|_| !self.holds_app_roles)
    }

    /// Whether it is known to be an app's catalog: it holds an app's roles, or has once named itself as its app.
    pub fn is_catalog(&self) -> bool {
        self.holds_app_roles || self.is_marked
    }

    /// The keys that stand for this app, be they revoked or not.
    pub fn overseers(&self, app: NsId) -> impl Iterator<Item = &PublicKey> {
        self.keys.overseers(app)
    }

    /// Whether the key stands for some app, be it revoked or not. It then holds the role `Admin` too.
    pub fn is_overseer(&self, key: &PublicKey) -> bool {
        self.keys.table.get(key).is_some_and(|record| self.keys.appointment(record).is_some())
    }

    /// Takes in the time of the last data entry among the first `size`, once all their policy entries are folded.
    pub(crate) fn restore_data_time(&mut self, size: Seq, time: Time) {
        if self.size.last_data_before(size + 1) > self.extends_after {
            self.closing.see_data(time);
        }
    }

    /// Whether the last data among the first `size` entries came before the first extension.
    pub(crate) fn has_uncounted_data(&self, size: Seq) -> bool {
        (1..self.extends_after).contains(&self.size.last_data_before(size + 1))
    }

    /// Whether data stamped `time` comes too late.
    pub fn is_closed(&self, time: Time) -> bool {
        self.closing.is_closed(time)
    }

    pub fn deleted_at(&self) -> Option<Seq> {
        self.deleted_at
    }

    /// The lowest number that can be read: 1 if nothing was ever trimmed.
    pub fn floor(&self) -> Seq {
        self.floor
    }

    /// Whether a trim, a retention or a deletion may have dropped all the data below `first`.
    pub fn may_start_at(&self, first: Seq) -> bool {
        first <= self.floor.max(self.retained_until)
            || self.deleted_at.is_some()
            || self.retention != Retention::default()
    }

    pub fn retention(&self) -> Retention {
        self.retention
    }

    pub fn placement(&self) -> &Placement {
        &self.placement
    }

    /// The name under which a creation saves this change. It follows from the fields, and not from their values.
    pub fn creation_id(change: &Change) -> String {
        match change {
            Change::Set(all) => format!("create/{}", Vec::from_iter(all.iter().map(Setting::name)).join("+")),
            _ => format!("create/{}", Action::change(change.clone()).kind()),
        }
    }

    /// Whether this is a creation's setting of a field that has been set before. It could put back a limit that has
    /// been lifted, so leaders do not admit it. The accept function takes it.
    pub fn is_stale_creation(&self, write: &Write) -> bool {
        let (Action::Change(change), id) = (&write.body.action, write.body.id) else { return false };
        self.set_fields & fields_of(change) != 0
            && id == WriteId::from_text(&Self::creation_id(change), id.deadline())
    }

    /// How many keys the policy remembers: those granted or revoked, their issuers, and former owners.
    pub fn key_count(&self) -> usize {
        self.keys.table.len()
    }

    /// Those keys, in the order in which the log first names them.
    pub fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.keys.table.iter().map(|(key, _)| key)
    }

    /// The number of the key's first revocation.
    pub fn revoked_at(&self, key: &PublicKey) -> Option<Seq> {
        self.keys.table.get(key)?.revoked_at()
    }

    /// The roles that the key holds, oldest first. Ownership is not a role.
    pub fn rights(&self, key: &PublicKey) -> impl Iterator<Item = Right> {
        self.unrevoked(key).into_iter().flat_map(|record| {
            let is_needed = |spare: &Right| !self.keys.holds(record, |role| role == spare.role);
            self.keys.rights(record).chain(self.keys.spare_rights(key).filter(is_needed))
        })
    }

    /// Whether a grant of a `wanted` role to this key stands, be the key revoked or not.
    fn holds(&self, key: &PublicKey, record: &Record, wanted: impl Fn(Role) -> bool) -> bool {
        self.keys.holds(record, &wanted) || self.keys.spare_rights(key).any(|right| wanted(right.role))
    }

    /// Whether an inviter would revoke a key that another has vouched for by a spare grant, or withdraw its roles. Leaders
    /// do not admit that. The accept function takes it.
    pub fn revokes_anothers_guest(&self, write: &Write) -> bool {
        let (Signers::Key(signer, _), [Change::Revoke { keys, .. } | Change::Withdraw { keys, .. }]) =
            (&write.signers, write.body.action.changes())
        else {
            return false;
        };
        self.rank_of(signer) == Rank::Inviter
            && keys
                .iter()
                .filter(|key| *key != signer)
                .flat_map(|key| self.keys.spare_rights(key))
                .any(|right| right.issuer != Some(*signer))
    }

    /// Whether the key holds one of these roles.
    pub fn has_any_role(&self, key: &PublicKey, roles: &[Role]) -> bool {
        self.unrevoked(key).is_some_and(|record| self.holds(key, record, |held| roles.contains(&held)))
    }

    /// Whether the key holds exactly this role. Owning, or holding a higher role, does not count.
    pub fn has_role(&self, key: &PublicKey, role: Role) -> bool {
        self.has_any_role(key, &[role])
    }

    /// Whether a reader who has proved this key, or none, may read.
    pub fn may_read(&self, key: Option<&PublicKey>) -> bool {
        if self.shut {
            return self.admits_while_shut(key);
        }
        let reads = |key| {
            self.unrevoked(key).is_some_and(|record| self.holds(key, record, |role| role != Role::Writer))
        };
        self.public || key.is_some_and(|key| self.is_owner(key) || reads(key))
    }

    /// The revocation that took the right to read from this key, if its grant still stands, or else the withdrawal.
    pub fn read_until(&self, key: &PublicKey) -> Option<Seq> {
        let record = self.keys.table.get(key)?;
        let revoked_at = record.revoked_at().filter(|_| self.holds(key, record, |role| role != Role::Writer));
        revoked_at.or_else(|| self.keys.read_until(key))
    }

    /// Whether the key may write data stamped `time`, with no invitation.
    pub fn may_write(&self, key: &PublicKey, time: Time) -> bool {
        let record = self.keys.table.get(key);
        self.deleted_at.is_none()
            && !self.is_closed(time)
            && record.and_then(Record::revoked_at).is_none()
            && self.is_writer(key, record)
            && (!self.shut || self.rank_of(key) == Rank::Owner)
    }

    pub(crate) fn is_writer(&self, key: &PublicKey, record: Option<&Record>) -> bool {
        self.open
            || record.is_some_and(|record| self.holds(key, record, |role| role != Role::Reader))
            || self.is_owner(key)
    }

    fn unrevoked(&self, key: &PublicKey) -> Option<&Record> {
        self.keys.table.get(key).filter(|record| record.revoked_at().is_none())
    }

    /// The policy entry that an accepted write makes, if it makes one. `policy` is the one before it.
    pub(crate) fn entry_for<'a>(policy: Option<&Self>, write: &'a Write) -> Option<Cow<'a, Write>> {
        if !write.body.action.is_policy() {
            return None;
        }
        match write.redemption() {
            Some(redemption) => policy?.is_first_use(write).then_some(Cow::Owned(redemption)),
            None => Some(Cow::Borrowed(write)),
        }
    }

    /// Whether a write's invitation would record a grant that its guest lacks.
    pub fn is_first_use(&self, write: &Write) -> bool {
        let Some((invitation, (guest, _))) = write.body.action.invitation().zip(write.signatures().next())
        else {
            return false;
        };
        let records = |role: Role| {
            let recorded = || self.unrevoked(&guest).into_iter().flat_map(|record| self.keys.rights(record));
            let held = || recorded().filter(move |right| right.role == role);
            held().count() < GRANTS_PER_ROLE && held().all(|right| right.issuer != Some(invitation.issuer))
        };
        self.invited_to(&guest, invitation).into_iter().flatten().any(records)
    }

    /// Folds in a policy entry that was accepted at `seq`.
    pub fn fold(policy: &mut Option<Box<Self>>, write: &Write, seq: Seq) {
        if let Some(policy) = policy {
            policy.count(write, seq);
        }
        match (&write.body.action, policy.as_deref_mut()) {
            (Action::Create(first), None) => {
                let policy = policy.insert(Box::new(Self::bare(first, write)));
                policy.count(write, seq);
                first.changes.iter().for_each(|change| policy.change(change, write, seq));
            }
            (Action::Change(change), Some(policy)) => policy.change(change, write, seq),
            (Action::Data { invitation: Some(invitation), .. }, Some(policy)) => {
                let issuer = policy.issuer(&invitation.issuer);
                for (guest, _) in write.signatures() {
                    for role in policy.invited_to(&guest, invitation).into_iter().flatten() {
                        policy.keys.grant(&guest, role, issuer, seq, true);
                    }
                }
            }
            _ => {}
        }
    }

    fn bare(first: &FirstPolicy, write: &Write) -> Self {
        Self {
            name: first.name.clone(),
            creator: write.signatures().next().map(|(key, _)| key).unwrap_or_default(),
            owners: first.owners.clone(),
            former_owners: Vec::new(),
            recovery: None,
            keys: Keys::default(),
            size: Size::default(),
            public: false,
            open: false,
            batches: false,
            takes_withdrawals: false,
            eras: Eras::default(),
            shut: false,
            closed_at: None,
            closing: Closing::default(),
            extends_after: Seq::MAX,
            writer_rules: None,
            app: None,
            holds_app_roles: false,
            is_marked: false,
            last_changes: LastChanges::default(),
            is_group: first.is_group(),
            deleted_at: None,
            floor: 1,
            retention: Retention::default(),
            retained_until: 1,
            placement: Placement::default(),
            set_fields: 0,
        }
    }

    fn change(&mut self, change: &Change, write: &Write, seq: Seq) {
        self.outdate_readings(change, write, seq);
        self.closing.see_change(change);
        if self.closing.heeds_data() {
            self.extends_after = self.extends_after.min(seq);
        }
        self.shut |= self.eras.see(write, seq);
        match change {
            Change::AppGrant { keys, .. } => {
                self.holds_app_roles = true;
                for key in keys {
                    let row = self.keys.table.row(key);
                    self.keys.table[row].has_app_role = true;
                }
            }
            Change::Grant { keys, .. } | Change::GrantRoles { keys, .. } => {
                let issuer = self.issuer_of(write);
                for role in change.roles() {
                    keys.iter().for_each(|key| self.keys.grant(key, *role, issuer, seq, false));
                }
            }
            Change::SetOverseers { app, keys } => match self.issuer_of(write) {
                Issuer::Overseer(row, _) => self.keys.hand_on(*app, keys, *self.keys.table.key(row), seq),
                owners => self.keys.appoint(*app, keys, owners, seq),
            },
            Change::Revoke { keys, grants } => {
                if self.owners.are_signers(&write.signers) {
                    self.keys.undo_handing_on(keys, *grants);
                }
                keys.iter().for_each(|key| self.keys.revoke(key, *grants, seq))
            }
            Change::Withdraw { roles, keys, .. } => {
                keys.iter().for_each(|key| self.keys.withdraw(key, roles, seq))
            }
            Change::SetOwners(owners) => self.rotate(owners, seq),
            Change::Recover(owners) => {
                self.rotate(owners, seq);
                self.recovery = None;
            }
            Change::Resume { open, .. } => self.shut = !open,
            Change::Close => self.closed_at = self.closed_at.or(Some(seq)),
            Change::Trim { floor } => self.floor = self.floor.max(seq.min(*floor)),
            Change::Delete => (self.deleted_at, self.floor) = (Some(seq), seq),
            Change::Set(_)
            | Change::SetPublic(_)
            | Change::SetOpen(_)
            | Change::SetRecovery(_)
            | Change::CloseAt(_)
            | Change::SetRetention(_)
            | Change::SetPlacement(_) => self.set(change, write.body.ns, seq),
        }
    }

    fn set(&mut self, change: &Change, ns: NsId, seq: Seq) {
        self.set_fields |= fields_of(change);
        if let Some(retention) = self.retention.after(change)
            && std::mem::replace(&mut self.retention, retention) != Retention::default()
        {
            self.retained_until = seq;
        }
        if let Some(placement) = self.placement.after(change) {
            self.placement = placement;
        }
        for setting in change.settings().iter() {
            match *setting {
                Setting::Public(public) => self.public = public,
                Setting::Open(open) => self.open = open,
                Setting::Batches(on) => self.batches = on,
                Setting::Withdrawals(on) => self.takes_withdrawals = on,
                Setting::Recovery(commitment) => self.recovery = commitment,
                Setting::App(app) => {
                    self.is_marked |= app == Some(ns);
                    self.app = app.filter(|app| *app != ns).map(Box::new);
                }
                Setting::MaxPayload(_) | Setting::WritesPerKey(_) | Setting::BytesPerKey(_) => {
                    self.writer_rules.get_or_insert_with(|| Box::new(WriterRules::DEFAULT)).set(setting);
                }
                // These are the parts of the closing, the retention and the placement.
                Setting::CloseAt(_) | Setting::Extend(_) | Setting::CloseBy(_) => {}
                Setting::MaxAge(_) | Setting::MaxBytes(_) => {}
                Setting::OwnCommittee(_) | Setting::Members(_) | Setting::Sites(_) => {}
            }
        }
    }

    fn issuer(&mut self, key: &PublicKey) -> Issuer {
        self.keys.table.row(key);
        self.as_issuer(key)
    }

    fn as_issuer(&self, key: &PublicKey) -> Issuer {
        let row = self.keys.table.row_for(key);
        match self.keys.table.get(key).and_then(|record| self.keys.appointment(record)) {
            _ if self.rank_of(key) == Rank::Owner => Issuer::Owner(row),
            Some(appointment) => Issuer::Overseer(row, appointment),
            None => Issuer::Delegate(row),
        }
    }

    fn issuer_of(&mut self, write: &Write) -> Issuer {
        sole_signer(write).map_or(Issuer::Owners, |key| self.issuer(&key))
    }

    /// False if the write grants a role that some key's lists have no room for.
    pub(crate) fn keeps_grants_of(&self, write: &Write) -> bool {
        write.body.action.changes().iter().all(|change| {
            let issuer = sole_signer(write).map_or(Issuer::Owners, |key| self.as_issuer(&key));
            let has_room = |key| change.roles().iter().all(|role| self.keys.has_room(key, *role, issuer));
            change.granted_keys().iter().all(has_room)
        })
    }

    fn rotate(&mut self, owners: &Owners, seq: Seq) {
        let former = std::mem::replace(&mut self.owners, owners.clone());
        for key in &former.keys {
            let row = self.keys.table.row(key);
            self.keys.table[row].former_owner = true;
        }
        self.former_owners.push((seq, former));
    }
}
