//! Invitations, and what a policy keeps of one.
//!
//! An invitation rides with a data write, and the policy outlives that write's payload. So the policy keeps a
//! *redemption* in the write's place: the invitation and the guest's key in an otherwise blank write. The payload's
//! hash and the guest's signature are left out, since either would confirm a guess at the payload.

use crate::codec::invalid;
use crate::ids::{Domain, Hash, NsId, PublicKey, Time};
use crate::signature::{Claim, Purpose, SecretKey, Signature};
use crate::write::{Action, Body, Hashed, Payload, Signers, Write, WriteId};
use borsh::{BorshDeserialize, BorshSerialize, io};

/// A right to write, signed offline for one key. It rides with that key's first write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Invitation {
    pub issuer: PublicKey,
    /// An app's catalog, if it is for every namespace that [names that app](crate::Setting::App), and not for one.
    pub app: Option<NsId>,
    /// Whether the key becomes a reader too.
    pub may_read: bool,
    pub expires: Expiry,
    pub signature: Signature,
}

/// How [`Invitation::app`] and [`Invitation::may_read`] are encoded.
#[derive(BorshSerialize, BorshDeserialize)]
enum Scope {
    Write,
    WriteAndRead,
    App { app: NsId, may_read: bool },
}

impl BorshSerialize for Invitation {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let scope = match (self.app, self.may_read) {
            (None, false) => Scope::Write,
            (None, true) => Scope::WriteAndRead,
            (Some(app), may_read) => Scope::App { app, may_read },
        };
        (self.issuer, scope, self.expires, &self.signature).serialize(writer)
    }
}

impl BorshDeserialize for Invitation {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (issuer, scope, expires, signature): (_, _, Expiry, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (app, may_read) = match scope {
            Scope::Write => (None, false),
            Scope::WriteAndRead => (None, true),
            Scope::App { app, may_read } if expires.is_version_1() => (Some(app), may_read),
            Scope::App { .. } => return Err(invalid("an app's invitation is of version 1")),
        };
        Ok(Self { issuer, app, may_read, expires, signature })
    }
}

/// When an invitation ends, and its version.
///
/// Version 1 has the version in the top 16 bits and the time below them. Any other value is version 0, and is all
/// time. Every write that carries a version 0 invitation is itself a policy entry, as stored logs require.
///
/// 0.1.0 and 0.2.0 read every value as version 0, so what they numbered with a value of version 1 is an *old use*: a
/// policy entry as it stands, that never expired. Its bytes do not show that, and the policy's hash does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Expiry(pub u64);

impl Expiry {
    const TIME_BITS: u32 = 48;
    const LATEST: u64 = (1 << Self::TIME_BITS) - 1;

    /// Version 1. A time past the year 10,000 is brought forward to about then.
    pub fn at(time: Time) -> Self {
        Self(1 << Self::TIME_BITS | time.0.min(Self::LATEST))
    }

    pub fn time(self) -> Time {
        Time(if self.is_version_1() { self.0 & Self::LATEST } else { self.0 })
    }

    /// Whether it reads as a time before there was a version 1, so that it was meant as version 0.
    pub fn predates_its_version(self) -> bool {
        /// The start of 2027.
        const FIRST: Time = Time(1_798_761_600_000);
        self.is_version_1() && self.time() < FIRST
    }

    fn is_version_1(self) -> bool {
        self.0 >> Self::TIME_BITS == 1
    }
}

impl Invitation {
    pub fn sign(issuer: &SecretKey, ns: NsId, guest: PublicKey, may_read: bool, expires: Time) -> Self {
        Self::sign_for(issuer, (ns, None), guest, may_read, expires)
    }

    /// One invitation for all the namespaces of the app whose catalog is `app`.
    pub fn sign_for_app(
        issuer: &SecretKey,
        app: NsId,
        guest: PublicKey,
        may_read: bool,
        expires: Time,
    ) -> Self {
        Self::sign_for(issuer, (app, Some(app)), guest, may_read, expires)
    }

    fn sign_for(
        issuer: &SecretKey,
        (ns, app): (NsId, Option<NsId>),
        guest: PublicKey,
        may_read: bool,
        expires: Time,
    ) -> Self {
        let (expires, signature) = (Expiry::at(expires), Signature([0; 64]));
        let mut invitation = Self { issuer: issuer.public(), app, may_read, expires, signature };
        invitation.signature = issuer.sign(Purpose::Invitation, &invitation.claim(ns, guest).digest);
        invitation
    }

    /// What its issuer must have signed, if `guest` uses it in `ns`.
    pub fn claim(&self, ns: NsId, guest: PublicKey) -> Claim {
        let (domain, target) = self.app.map_or((Domain::Invitation, ns), |app| (Domain::AppInvitation, app));
        let digest = Hash::of(domain, &(target, guest, self.may_read, self.expires));
        Claim { key: self.issuer, purpose: Purpose::Invitation, digest, signature: self.signature }
    }
}

impl Write {
    /// What the policy keeps of this write if it is its invitation's first use. None unless it carries a
    /// version 1 invitation.
    pub fn redemption(&self) -> Option<Self> {
        let invitation = self.body.action.invitation().filter(|one| one.expires.is_version_1())?;
        let Signers::Key(guest, _) = self.signers else { return None };
        let invitation = Some(Box::new(invitation.clone()));
        let action = Action::Data { payload: Payload::Hash(Hash::default()), invitation };
        let body = Body::new(self.body.ns, WriteId::Auto { deadline: Time(0), nonce: 0 }, action);
        Some(Self { body, signers: Signers::Key(guest, Signature([0; 64])) })
    }

    /// Whether this, which is among a namespace's policy entries, is an [old use](Expiry).
    pub fn is_old_use(&self) -> bool {
        self.redemption().is_some_and(|redemption| redemption != *self)
    }

    /// Whether this stands for a write on a policy page. It is in no log, and only its issuer has signed it.
    pub fn is_redemption(&self) -> bool {
        self.is_stripped() && self.redemption().as_ref() == Some(self)
    }
}

impl Hashed {
    /// What to judge in place of an [old use](Expiry).
    #[must_use]
    pub fn never_expiring(&self) -> Self {
        let mut copy = self.clone();
        if let Action::Data { invitation: Some(invitation), .. } = &mut copy.write.body.action {
            invitation.expires = Expiry(u64::MAX);
        }
        copy
    }
}
