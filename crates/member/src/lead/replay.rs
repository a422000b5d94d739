//! Keeps a [thaw](super::thaw) from leaving a namespace otherwise than its owners last did.
//!
//! A signed change is saved again whole, so the one that is needed for its recovery commitment or its closing time may
//! set other fields too. Such a field is **astray** until a later change has put it right, and no thaw lands meanwhile.

use keelway_format::{Change, Setting, Time, Write};
use keelway_log::{Loss, Policy};
use keelway_marks::rule;
use keelway_recover::LastWords;
use std::collections::{BTreeMap, BTreeSet};

/// One of the writes that may go before a thaw.
pub(super) struct Step<'a> {
    /// Its position among them.
    pub at: usize,
    pub write: &'a Write,
    /// The time at which it was first saved.
    pub stamp: Time,
    /// Whether it now gets a later one, since the log has gone on without it.
    pub is_late: bool,
    pub is_tail: bool,
}

pub(super) struct Replay<'a> {
    last_words: &'a LastWords,
    frozen: &'a Policy,
    is_takeover: bool,
    /// The position of the last write that sets each field.
    last_set_at: BTreeMap<&'static str, usize>,
    astray: BTreeSet<&'static str>,
}

fn settings(write: &Write) -> impl Iterator<Item = Setting> {
    write.body.action.changes().iter().flat_map(|change| change.settings().into_owned())
}

impl<'a> Replay<'a> {
    pub fn new<'w>(
        last_words: &'a LastWords,
        frozen: &'a Policy,
        is_takeover: bool,
        writes: impl Iterator<Item = &'w Write>,
    ) -> Self {
        let fields =
            writes.enumerate().flat_map(|(at, write)| settings(write).map(move |one| (one.name(), at)));
        Self { last_words, frozen, is_takeover, last_set_at: fields.collect(), astray: BTreeSet::new() }
    }

    pub fn may_end(&self) -> bool {
        self.astray.is_empty()
    }

    pub fn is_mended_by(&self, write: &Write) -> bool {
        settings(write).any(|setting| self.astray.contains(setting.name()))
    }

    /// False if it would do what no later write can put right.
    pub fn allows(&self, step: &Step) -> bool {
        let gives_back = |change: &Change| {
            change.granted_keys().iter().any(|key| self.frozen.withdrawn_at(key, change.roles()).is_some())
        };
        let stays_astray = |one: Setting| self.strays(&one, step) && self.last_set_at[one.name()] == step.at;
        !(settings(step.write).any(stays_astray)
            || (step.is_late && step.write.body.action.changes().iter().any(gives_back)))
    }

    pub fn take(&mut self, step: &Step) {
        for setting in settings(step.write) {
            match self.strays(&setting, step) {
                true => self.astray.insert(setting.name()),
                false => self.astray.remove(setting.name()),
            };
        }
    }

    fn strays(&self, setting: &Setting, step: &Step) -> bool {
        let is_overruled = self.last_words.overrule(setting, step.stamp);
        let retention = self.frozen.retention();
        let keeps_less = |limit, present: Option<u64>| present.is_none_or(|present| limit < present);
        let strays = match *setting {
            // A tail's data is worth more than a setting that the resumption puts right before it has any effect.
            _ if step.is_tail => is_overruled && *setting == Setting::Public(true),
            // Under its own stamp, the resumption weighs it against the later ones.
            _ if Loss::of_setting(setting) == Loss::MayClose => is_overruled && step.is_late,
            _ if is_overruled => true,
            // These lapse, and only a takeover cannot do without them. It leaves the namespace shut, and the resumption
            // puts them back. But strangers could read meanwhile.
            Setting::Public(true) if !self.frozen.is_public() => step.is_late || !self.is_takeover,
            _ if self.is_takeover => false,
            Setting::Open(true) => !self.frozen.is_open(),
            Setting::MaxAge(Some(limit)) => step.is_late && keeps_less(limit, retention.max_age_ms),
            Setting::MaxBytes(Some(limit)) => step.is_late && keeps_less(limit, retention.max_bytes),
            _ => false,
        };
        strays && rule("core.thaws_leave_settings_as_the_owners_did")
    }
}
