//! Entries as JSON, the same on the command line and over HTTP. It is for reading: nothing is
//! signed or hashed in this form.

use crate::ids::{PublicKey, Seq};
use crate::key_text::Printed;
use crate::page::Entry;
use crate::policy::{Change, Grants, Owners, Role};
use crate::setting::Setting;
use crate::write::{Action, Signers};
use base64::{Engine, engine::general_purpose::STANDARD};
use serde::Serialize;
use std::{borrow::Cow, collections::BTreeMap, fmt};

#[derive(Debug, Serialize)]
pub struct EntryJson<'a> {
    pub seq: Seq,
    /// Milliseconds since the Unix epoch.
    pub time: u64,
    /// [`Action::kind`].
    pub kind: &'static str,
    /// The first of them, if several owners signed.
    pub signer: Option<PublicKey>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub signers: Vec<PublicKey>,
    /// A payload that is UTF-8. For a policy entry, what it does, in words.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data: Option<Cow<'a, str>>,
    /// Any other payload, in standard Base64.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data_b64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub invited_by: Option<PublicKey>,
    /// What a grant of one role gives.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub role: Option<&'static str>,
    /// What a grant of several gives, or a withdrawal takes.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub roles: Vec<&'static str>,
    /// The fields that a `Set` lists.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub settings: BTreeMap<&'static str, &'a Setting>,
    /// The keys that are granted, revoked or made owners.
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    pub keys: &'a [PublicKey],
    /// The atomic batch that it is in.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub batch: Option<BatchJson>,
}

#[derive(Debug, Serialize)]
pub struct BatchJson {
    pub first: Seq,
    pub last: Seq,
}

impl<'a> EntryJson<'a> {
    pub fn new(entry @ Entry { seq, time, write }: &'a Entry) -> Self {
        let action = &write.body.action;
        let (data, data_b64) = match write.payload().map(|bytes| str::from_utf8(bytes).map_err(|_| bytes)) {
            Some(Ok(text)) => (Some(text.into()), None),
            Some(Err(bytes)) => (None, Some(STANDARD.encode(bytes))),
            None => ((!write.is_stripped()).then(|| action.to_string().into()), None),
        };
        let (mut role, mut roles, mut settings) = Default::default();
        match action {
            Action::Change(change) => match &**change {
                Change::Grant { role: one, .. } => role = Some(one.name()),
                Change::GrantRoles { roles: all, .. }
                | Change::AppGrant { roles: all, .. }
                | Change::Withdraw { roles: all, .. } => roles = all.iter().map(|one| one.name()).collect(),
                Change::Set(all) => settings = all.iter().map(|one| (one.name(), one)).collect(),
                _ => {}
            },
            Action::Data { .. } | Action::Create(_) => {}
        }
        Self {
            seq: *seq,
            time: time.0,
            kind: action.kind(),
            signer: write.signatures().next().map(|(key, _)| key),
            signers: match &write.signers {
                Signers::Key(..) => Vec::new(),
                Signers::Owners(shares) => shares.iter().map(|(key, _)| *key).collect(),
            },
            data,
            data_b64,
            invited_by: action.invitation().map(|invitation| invitation.issuer),
            role,
            roles,
            settings,
            keys: action.keys(),
            batch: entry.batch().map(|all| BatchJson { first: *all.start(), last: *all.end() }),
        }
    }
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Self::Reader => "reader",
            Self::Writer => "writer",
            Self::Inviter => "inviter",
            Self::Admin => "admin",
        }
    }
}

/// What a decree means to a reader.
#[derive(Debug, serde::Serialize)]
pub struct DecreeJson<'a> {
    pub era: crate::Era,
    /// The keys of the nodes that were named lost.
    pub lost: &'a [PublicKey],
    pub committees: Vec<crate::Prefix>,
}

impl<'a> DecreeJson<'a> {
    pub fn new(decree: &'a crate::Decree) -> Self {
        let committees = decree.committees.iter().map(|new| new.committee).collect();
        Self { era: decree.era, lost: &decree.lost, committees }
    }
}

impl Action {
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Data { .. } => "data",
            Self::Create(_) => "create",
            Self::Change(change) => match **change {
                Change::Grant { .. } => "grant",
                Change::Revoke { .. } => "revoke",
                Change::SetPublic(_) => "set_public",
                Change::SetOpen(_) => "set_open",
                Change::SetOwners(_) => "set_owners",
                Change::SetRecovery(_) => "set_recovery",
                Change::Recover(_) => "recover",
                Change::Close => "close",
                Change::CloseAt(_) => "close_at",
                Change::Trim { .. } => "trim",
                Change::Delete => "delete",
                Change::SetRetention(_) => "set_retention",
                Change::SetPlacement(_) => "set_placement",
                Change::Resume { .. } => "resume",
                Change::Set(_) => "set",
                Change::GrantRoles { .. } => "grant_roles",
                Change::AppGrant { .. } => "app_grant",
                Change::SetOverseers { .. } => "set_overseers",
                Change::Withdraw { .. } => "withdraw",
            },
        }
    }

    /// The keys that are granted, revoked or made owners.
    pub fn keys(&self) -> &[PublicKey] {
        match self {
            Self::Data { .. } => &[],
            Self::Create(first) => &first.owners.keys,
            Self::Change(change) => match &**change {
                Change::SetOwners(owners) | Change::Recover(owners) => &owners.keys,
                Change::AppGrant { keys, .. } | Change::SetOverseers { keys, .. } => keys,
                other => other.listed_keys(),
            },
        }
    }
}

/// What the action does, in words. Data is not shown. With `{:#}`, keys are shortened from their printed form.
impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Data { .. } if let Some(batch) = self.atomic() => {
                write!(f, "write a batch of {} entries", batch.count())
            }
            Self::Data { .. } => f.write_str("write data"),
            Self::Create(first) => {
                write!(f, "create {:?}, owned by ", first.name)?;
                first.owners.fmt(f)?;
                first.changes.iter().try_for_each(|change| f.write_str("; ").and_then(|()| change.fmt(f)))
            }
            Self::Change(change) => change.fmt(f),
        }
    }
}

/// A list short enough to read.
struct Keys<'a>(&'a [PublicKey]);

impl fmt::Display for Keys<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 5;
        match self.0 {
            [first, rest @ ..] if rest.len() < SHOWN => {
                let is_printed = f.alternate();
                let short = |key: &PublicKey| {
                    if is_printed {
                        format!("{:.1$}", key.printed(), Printed::SHORT_CHARS)
                    } else {
                        format!("{key:.8}")
                    }
                };
                f.write_str(&Vec::from_iter([first].into_iter().chain(rest).map(short)).join(", "))
            }
            many => write!(f, "{} keys", many.len()),
        }
    }
}

impl fmt::Display for Owners {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.keys.len() > 1 {
            write!(f, "any {} of ", self.threshold)?;
        }
        Keys(&self.keys).fmt(f)
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Grant { keys, .. } | Self::GrantRoles { keys, .. } => {
                let roles = Vec::from_iter(self.roles().iter().map(|role| role.name()));
                write!(f, "grant {} to ", roles.join(" and "))?;
                Keys(keys).fmt(f)
            }
            Self::AppGrant { roles, keys } => {
                let roles = Vec::from_iter(roles.iter().map(|role| role.name()));
                write!(f, "grant {} in the app's namespaces to ", roles.join(" and "))?;
                Keys(keys).fmt(f)
            }
            Self::Withdraw { roles, keys, .. } => {
                let names = Vec::from_iter(roles.iter().map(|role| role.name())).join(" and ");
                write!(f, "withdraw {} from ", if roles[..] == Role::ALL { "every role" } else { &names })?;
                Keys(keys).fmt(f)
            }
            Self::SetOverseers { app, keys } => {
                write!(f, "hand the oversight for app {app} to ")?;
                Keys(keys).fmt(f)
            }
            Self::Revoke { keys, grants } => {
                f.write_str("revoke ")?;
                Keys(keys).fmt(f)?;
                match grants {
                    Grants::Stand => Ok(()),
                    Grants::Fall => f.write_str(", whose grants fall"),
                    Grants::FallAfter(seq) => write!(f, ", whose grants after {seq} fall"),
                }
            }
            Self::SetPublic(_)
            | Self::SetOpen(_)
            | Self::SetRecovery(_)
            | Self::CloseAt(_)
            | Self::Set(_) => {
                f.write_str(&Vec::from_iter(self.settings().iter().map(Setting::to_string)).join("; "))
            }
            Self::SetOwners(owners) => f.write_str("hand ownership to ").and_then(|()| owners.fmt(f)),
            Self::Recover(owners) => f.write_str("recover ownership for ").and_then(|()| owners.fmt(f)),
            Self::Resume { era, open: true } => write!(f, "resume in era {era}"),
            Self::Resume { era, open: false } => write!(f, "resume in era {era}, for the owners only"),
            Self::Close => f.write_str("close"),
            Self::Trim { floor } => write!(f, "drop the data below {floor}"),
            Self::Delete => f.write_str("delete the namespace and all its data"),
            Self::SetRetention(retention) => {
                f.write_str("keep data")?;
                match (retention.max_age_ms, retention.max_bytes) {
                    (None, None) => f.write_str(" for ever"),
                    (age_ms, bytes) => {
                        let age = age_ms.map(std::time::Duration::from_millis);
                        age.map_or(Ok(()), |age| write!(f, " for {}", humantime::format_duration(age)))?;
                        bytes.map_or(Ok(()), |bytes| write!(f, " up to {bytes} bytes"))
                    }
                }
            }
            Self::SetPlacement(placement) => {
                let own = if placement.own_committee { "its own" } else { "a shared" };
                write!(f, "ask for {own} committee")?;
                placement.members.map_or(Ok(()), |members| write!(f, " of {members}"))?;
                if placement.sites.is_empty() { Ok(()) } else { write!(f, " at {:?}", placement.sites) }
            }
        }
    }
}

/// RFC 3339, in UTC.
impl fmt::Display for crate::ids::Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const END_OF_YEAR_9999_MS: u64 = 253_402_300_799_999;
        let since_epoch = std::time::Duration::from_millis(self.0.min(END_OF_YEAR_9999_MS));
        humantime::format_rfc3339_millis(std::time::UNIX_EPOCH + since_epoch).fmt(f)
    }
}
