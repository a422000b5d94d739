//! What a policy lets each writer send.
//!
//! Leaders apply these limits as they admit data. The accept function never does: it must judge a write alike once
//! its payload is gone, and a rate depends on entries that a trim may have dropped.

use crate::Policy;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{Rate, Setting, Signers, Write};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, BorshSerialize, BorshDeserialize)]
pub struct Limits {
    pub max_payload: Option<u32>,
    pub writes_per_key: Option<Rate>,
    pub bytes_per_key: Option<Rate>,
}

impl Limits {
    const NONE: Self = Self { max_payload: None, writes_per_key: None, bytes_per_key: None };

    /// For a key that only an invitation lets in. In a day it can use under 2% of a ticket of the default size.
    pub const OF_GUESTS: Self = Self {
        max_payload: Some(64 << 10),
        writes_per_key: Some(Rate { amount: 600, per_ms: 60_000 }),
        bytes_per_key: Some(Rate { amount: 16 << 20, per_ms: 86_400_000 }),
    };

    fn set(&mut self, setting: &Setting) {
        match *setting {
            Setting::MaxPayload(bytes) => self.max_payload = bytes,
            Setting::WritesPerKey(rate) => self.writes_per_key = rate,
            Setting::BytesPerKey(rate) => self.bytes_per_key = rate,
            _ => {}
        }
    }
}

/// A field that a change sets, even to none, holds for every key. Until then guests have its default.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct WriterRules {
    all: Limits,
    guests: Limits,
}

impl WriterRules {
    pub const DEFAULT: Self = Self { all: Limits::NONE, guests: Limits::OF_GUESTS };

    pub fn set(&mut self, setting: &Setting) {
        self.all.set(setting);
        self.guests.set(setting);
    }
}

impl Policy {
    fn rules(&self) -> &WriterRules {
        self.writer_rules.as_deref().unwrap_or(&WriterRules::DEFAULT)
    }

    /// The limits on every key, owners included.
    pub fn limits(&self) -> Limits {
        self.rules().all
    }

    /// The limits on a key that only an invitation lets write.
    pub fn guest_limits(&self) -> Limits {
        self.rules().guests
    }

    /// The limits on a write that this policy accepts, if it has any. Only data can have.
    pub fn limits_on(&self, write: &Write) -> Option<&Limits> {
        let rules = write.payload().map(|_| self.rules())?;
        let may_be_guest =
            (self.keys.has_guests || write.body.action.invitation().is_some()) && !self.is_open();
        let is_guest = may_be_guest
            && matches!(&write.signers, Signers::Key(key, _) if !self.is_owner(key) && !self.keys.writes_uninvited(key));
        Some(if is_guest { &rules.guests } else { &rules.all }).filter(|limits| **limits != Limits::default())
    }
}
