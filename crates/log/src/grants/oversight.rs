//! The keys that stand for an app in a namespace of somebody else's. Only stored logs have them: a leader takes no
//! change of overseers except the one that ends an oversight.
//!
//! The owners' appointment is one grant of `Admin`, which moves from key to key as its holders hand it on. So no chain
//! grows, and it falls with its issuer wherever it has come to.

use super::{Grant, Issuer, Keys, Record, trusted_until};
use crate::{Policy, table::Row};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Change, Grants, NsId, PublicKey, Role, Seq, Write};
use std::collections::BTreeMap;

/// How many apps can have overseers in one namespace. It bounds the work of a check.
const APPS: usize = 32;

/// No list of keys may be empty, so an oversight ends by passing to this key, whose secret nobody can know.
const NOBODY: PublicKey = PublicKey(*b"Keelway's key that nobody holds.");

impl Policy {
    /// The change that ends an app's oversight, if a key still holds it.
    pub fn end_of_oversight(&self, app: NsId) -> Option<Change> {
        let is_held = self.overseers(app).any(|key| *key != NOBODY && self.revoked_at(key).is_none());
        is_held.then(|| Change::SetOverseers { app, keys: vec![NOBODY] })
    }

    /// Only a leader asks this. Followers and auditors go on taking such entries.
    pub fn appoints_overseers(write: &Write) -> bool {
        matches!(write.body.action.changes(), [Change::SetOverseers { keys, .. }] if keys[..] != [NOBODY])
    }
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Oversight {
    /// All that were ever made, in order.
    appointments: Vec<Grant>,
    apps: BTreeMap<NsId, Office>,
}

/// One app's last appointment.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Office {
    appointment: u32,
    holders: Vec<Row>,
    /// When each key last handed it on.
    handed_on: BTreeMap<PublicKey, Seq>,
}

impl Oversight {
    pub fn get(&self, appointment: u32) -> &Grant {
        &self.appointments[appointment as usize]
    }

    /// Takes a key out of every office.
    pub fn release(&mut self, row: Row) {
        self.apps.values_mut().for_each(|office| office.holders.retain(|holder| *holder != row));
    }
}

impl Keys {
    /// The oldest that this key holds and that stands, be the key revoked or not.
    pub fn appointment(&self, record: &Record) -> Option<u32> {
        let held = record.grants.iter().find(|grant| grant.oversees && self.stands(grant))?;
        Some(self.oversight.appointments.partition_point(|one| one.at < held.at) as u32)
    }

    fn office(&self, app: NsId) -> Option<&Office> {
        self.oversight.apps.get(&app).filter(|office| self.stands(self.oversight.get(office.appointment)))
    }

    /// Be they revoked or not.
    pub fn overseers(&self, app: NsId) -> impl Iterator<Item = &PublicKey> {
        self.office(app).into_iter().flat_map(|office| &office.holders).map(|row| self.table.key(*row))
    }

    pub fn oversees(&self, key: &PublicKey, app: NsId) -> bool {
        self.office(app).zip(self.table.get(key)).is_some_and(|(office, record)| {
            record.grants.iter().any(|grant| grant.at == self.oversight.get(office.appointment).at)
        })
    }

    pub fn has_room_for_overseers(&self, app: NsId) -> bool {
        self.oversight.apps.len() < APPS || self.oversight.apps.contains_key(&app)
    }

    pub fn appoint(&mut self, app: NsId, keys: &[PublicKey], issuer: Issuer, at: Seq) {
        self.vacate(app);
        let appointment = self.oversight.appointments.len() as u32;
        self.oversight.appointments.push(Grant { oversees: true, ..Grant::new(Role::Admin, issuer, at) });
        self.fill(app, Office { appointment, ..Office::default() }, keys);
    }

    pub fn hand_on(&mut self, app: NsId, keys: &[PublicKey], signer: PublicKey, at: Seq) {
        if let Some(mut office) = self.vacate(app) {
            office.handed_on.insert(signer, at);
            self.fill(app, office, keys);
        }
    }

    /// The owners' revocation of an overseer must not be outrun by handing on.
    pub fn undo_handing_on(&mut self, keys: &[PublicKey], grants: Grants) {
        let is_undone = |office: &Office| {
            keys.iter().filter_map(|key| office.handed_on.get(key)).any(|at| *at > trusted_until(grants))
        };
        let undone = self.oversight.apps.iter().filter(|(_, office)| is_undone(office));
        for app in Vec::from_iter(undone.map(|(app, _)| *app)) {
            if let Some(office) = self.vacate(app) {
                self.fill(app, office, &[]);
            }
        }
    }

    fn vacate(&mut self, app: NsId) -> Option<Office> {
        let mut office = self.oversight.apps.remove(&app)?;
        let at = self.oversight.get(office.appointment).at;
        office.holders.drain(..).for_each(|row| self.table[row].grants.retain(|grant| grant.at != at));
        Some(office)
    }

    fn fill(&mut self, app: NsId, mut office: Office, keys: &[PublicKey]) {
        let appointment = *self.oversight.get(office.appointment);
        for key in keys {
            let row = self.table.row(key);
            let record = &mut self.table[row];
            if let Err(place) = record.grants.binary_search_by_key(&appointment.at, |grant| grant.at) {
                record.grants.insert(place, appointment);
                record.has_app_role = true;
                office.holders.push(row);
            }
        }
        self.oversight.apps.insert(app, office);
    }
}
