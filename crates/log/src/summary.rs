//! A policy as JSON, the same on the command line and over HTTP.

use crate::closing::as_text;
use crate::{ClosingState, Limits, Policy};
use keelway_format::{Hash, Head, NsId, PublicKey, Seq, Time};
use serde::Serialize;

#[derive(Debug, Serialize)]
pub struct Summary<'a> {
    ns: NsId,
    name: &'a str,
    last_seq: Seq,
    first_seq: Seq,
    owners: &'a [PublicKey],
    threshold: u8,
    recovery: Option<Hash>,
    public: bool,
    open: bool,
    batches: bool,
    withdrawals: bool,
    #[serde(flatten)]
    closing: ClosingState,
    #[serde(serialize_with = "as_text")]
    close_at: Option<Time>,
    extend_ms: Option<u64>,
    #[serde(serialize_with = "as_text")]
    close_by: Option<Time>,
    deleted_at: Option<Seq>,
    max_age_ms: Option<u64>,
    max_bytes: Option<u64>,
    own_committee: bool,
    members: Option<u8>,
    sites: Option<&'a [String]>,
    #[serde(flatten)]
    limits: Limits,
    /// None unless they differ from everybody's.
    guest_limits: Option<Limits>,
    app: Option<NsId>,
}

/// What one key may do.
#[derive(Debug, Serialize)]
pub struct Holder {
    pub key: PublicKey,
    pub roles: Vec<&'static str>,
    pub revoked_at: Option<Seq>,
}

impl Policy {
    /// The owners and settings. This is the policy after `head`.
    pub fn summary(&self, head: &Head, closing: ClosingState) -> Summary<'_> {
        let (retention, placement) = (self.retention(), self.placement());
        Summary {
            ns: head.ns,
            name: self.name(),
            last_seq: head.size,
            first_seq: self.floor(),
            owners: &self.owners().keys,
            threshold: self.owners().threshold,
            recovery: self.recovery(),
            public: self.is_public(),
            open: self.is_open(),
            batches: self.takes_batches(),
            withdrawals: self.takes_withdrawals,
            closing,
            close_at: self.closing.close_at,
            extend_ms: self.closing.extend_ms,
            close_by: self.closing.close_by,
            deleted_at: self.deleted_at(),
            max_age_ms: retention.max_age_ms,
            max_bytes: retention.max_bytes,
            own_committee: placement.own_committee,
            members: placement.members,
            sites: (!placement.sites.is_empty()).then_some(&placement.sites),
            limits: self.limits(),
            guest_limits: Some(self.guest_limits()).filter(|limits| *limits != self.limits()),
            app: self.app(),
        }
    }

    /// The owners, and then every other key that the policy remembers.
    pub fn holders(&self) -> impl Iterator<Item = &PublicKey> {
        self.owners().keys.iter().chain(self.keys().filter(|key| !self.is_owner(key)))
    }

    pub fn holder(&self, key: &PublicKey) -> Holder {
        let mut roles: Vec<_> = self.rights(key).map(|right| right.role.name()).collect();
        roles.extend(self.is_owner(key).then_some("owner"));
        roles.sort_unstable();
        roles.dedup();
        Holder { key: *key, roles, revoked_at: self.revoked_at(key) }
    }
}
