//! Recognises the settings that an earlier run of the same command has saved.
//!
//! The bytes alone do not show that. A closing time that is given as a wait differs in each run, and 0.4.0 and
//! earlier spelt most settings in other ways.

use super::closing::{self, Waits};
use super::{catalog, revocable};
use crate::{context::Context, print, values};
use anyhow::Result;
use keelway_client::{App, Changes, Outcome, ReadError, Written};
use keelway_format::{
    Action, Author, Change, Entry, NotYet, NsId, PublicKey, Refusal, Role, SecretKey, Seq, Setting, Time,
    WriteId,
};
use keelway_log::Policy;
use std::{collections::BTreeSet, sync::Arc};

/// One command's settings for one namespace.
pub struct Asked<'a> {
    pub context: &'a Context,
    pub ns: NsId,
    pub key: &'a Arc<SecretKey>,
    pub waits: Waits,
}

/// What the entries so far have made of one field.
pub enum Created {
    AsAsked(Seq),
    Otherwise(Seq),
    Unset,
}

impl Asked<'_> {
    /// Sends an `ns set` or a grant. If its ID belongs to entries that the same flags made, that is the answer.
    pub async fn send(&self, changes: Changes) -> Result<Written> {
        let client = self.context.client()?;
        let written = client.change_all(self.ns, self.key, &changes).await;
        closing::note_if_moved(&changes.list()[0], &written);
        let (Outcome::Refused(Refusal::Conflict { at }), Some(id)) = (written.outcome, changes.id()) else {
            return Ok(written);
        };
        let entries = match self.policy().await {
            Err(error) if revocable::is_hopeless(&error) => return Ok(written),
            entries => entries?,
        };
        let named = |name: String| {
            let key = WriteId::from_text(&name, Time(0)).key(Author::Key(self.key.public()));
            entries.iter().find(|Entry { write, .. }| write.body.id.key(write.author()) == key)
        };
        let parts = (1..).map_while(|part| named(format!("{}/{part}", WriteId::from_text(id, Time(0)))));
        let Some(last) = named(id.into()) else { return Ok(written) };
        let parts = Vec::from_iter(parts.chain([last]));
        let earlier = Option::from_iter(parts.iter().map(|entry| change_of(entry).cloned()));
        let moved = || {
            let asked = self.as_of(last, &changes.list()[0]);
            keelway_log::saved_as(&entries, last.seq, &asked).map(|saved| vec![saved.clone()])
        };
        let Some(earlier) = earlier.filter(|_| self.is_spelt_by(changes.list(), &parts)).or_else(moved)
        else {
            return Ok(written);
        };
        print::note(format_args!("An earlier run saved this, up to entry {at}."));
        Ok(client.change_all(self.ns, self.key, &Changes::new(earlier).named(Some(id.into())).alone()).await)
    }

    /// The settings that the same flags gave when `entry` was saved.
    fn as_of(&self, entry: &Entry, asked: &Change) -> Change {
        let saved = change_of(entry).map(Change::settings).unwrap_or_default();
        let then = |setting: &Setting| match (setting, self.waits.of(setting)) {
            (Setting::CloseAt(_), Some(wait)) => {
                Setting::CloseAt(Some(entry.time.plus_ms(values::millis(wait))))
            }
            _ if self.is_in(entry, setting) => {
                saved.iter().find(|one| one.is_like(setting)).unwrap_or(setting).clone()
            }
            _ => setting.clone(),
        };
        Change::set(asked.settings().iter().map(then))
    }

    fn is_spelt_by(&self, asked: &[Change], parts: &[&Entry]) -> bool {
        fn grants<'a>(all: impl Iterator<Item = &'a Change>) -> BTreeSet<(&'a PublicKey, &'a Role)> {
            all.flat_map(|one| {
                one.granted_keys().iter().flat_map(|key| one.roles().iter().map(move |role| (key, role)))
            })
            .collect()
        }
        let settings = asked[0].settings();
        // Only an old change of a whole retention or placement holds fields that were not asked for.
        let is_asked = |entry: &&Entry| match change_of(entry) {
            Some(Change::Set(all)) => all.len() == settings.len(),
            Some(change) if !change.roles().is_empty() => true,
            _ => settings.iter().any(|setting| self.is_in(entry, setting)),
        };
        parts.iter().all(is_asked)
            && settings.iter().all(|setting| parts.iter().any(|entry| self.is_in(entry, setting)))
            && grants(asked.iter()) == grants(parts.iter().filter_map(|entry| change_of(entry)))
    }

    /// All of a creation that follows entry 1. Gives the first step that is not saved, with what it leaves undone, or
    /// else the last settings.
    ///
    /// An app's roles let others write, so the limits come before them. What lets strangers in comes after its bans.
    pub async fn finish_creation(
        &self,
        name: &str,
        settings: Vec<Setting>,
        app: Option<&App>,
    ) -> Result<Option<(Written, &'static str)>> {
        const UNSET: &str = "it exists, but its settings are not saved";
        let opens =
            |one: &Setting| app.is_some() && matches!(one, Setting::Open(true) | Setting::Public(true));
        let (later, first): (Vec<_>, Vec<_>) = settings.into_iter().partition(opens);
        let (mut last, mut next) = (None, 2);
        if !first.is_empty() {
            match last.insert((self.create(&first, next).await?, UNSET)).0.saved() {
                Ok(seq) => next += u64::from(seq == next),
                Err(_) => return Ok(last),
            }
        }
        let Some(app) = app else { return Ok(last) };
        let (copied, undone) = match app.list(self.ns, name).await {
            Ok(listed) => {
                drop(catalog::remember(self.context, app.catalog(), &listed));
                (app.copy_rights(self.ns, next).await, "it exists, but lacks the app's roles and bans")
            }
            Err(error) => (Err(error), "it exists, but is not in the app's catalog"),
        };
        Ok(match copied {
            Err(error) => Some((error.written()?, undone)),
            Ok(_) if later.is_empty() => last,
            Ok(next) => Some((self.create(&later, next).await?, UNSET)),
        })
    }

    /// Saves a creation's settings as one entry, less the fields that any entry has set. So a repeat undoes no
    /// change that came after the first run. `next` is the number that follows the creation's other entries.
    async fn create(&self, settings: &[Setting], next: Seq) -> Result<Written> {
        // That entry can follow no other run's settings, so a new namespace needs no look at its policy.
        let mut written = self.send_created(settings.to_vec(), Some(next), true).await?;
        let mut sent = BTreeSet::new();
        while matches!(written.outcome, Outcome::Refused(_) | Outcome::NotYet(NotYet::NotEntitled)) {
            let entries = match self.policy().await {
                Err(error) if error.downcast_ref() == Some(&ReadError::NotReader) => return Ok(written),
                Err(error) if let Some(&ReadError::Timeout(why)) = error.downcast_ref() => {
                    return Ok(Written::bare(Outcome::Unknown(why)));
                }
                entries => entries?,
            };
            let (mut unset, mut last) = (Vec::new(), 1);
            for setting in settings {
                let is_asked = |entry: &Entry, _: &Setting| self.is_in(entry, setting);
                match created(&entries, setting.name(), is_asked) {
                    Created::AsAsked(seq) => last = last.max(seq),
                    Created::Otherwise(at) => {
                        return Ok(Written::bare(Outcome::Refused(Refusal::Conflict { at })));
                    }
                    Created::Unset => unset.push(setting.clone()),
                }
            }
            if unset.is_empty() {
                return Ok(Written::found(last, keelway_log::Eras::of(&entries).last()));
            }
            // Data can take any name.
            let is_name_free = !matches!(written.outcome, Outcome::Refused(Refusal::Conflict { at })
                if entries.iter().all(|entry| entry.seq != at || change_of(entry).is_none()));
            if !sent.insert((unset.len(), is_name_free)) {
                break;
            }
            written = self.send_created(unset, None, is_name_free).await?;
        }
        Ok(written)
    }

    async fn send_created(
        &self,
        settings: Vec<Setting>,
        expect_seq: Option<Seq>,
        is_named: bool,
    ) -> Result<Written> {
        let change = Change::set(settings);
        let id = is_named.then(|| Policy::creation_id(&change));
        let client = self.context.client()?;
        // The expected number comes from the creation's own receipts.
        let changes =
            Changes::new(vec![change]).named(id).expecting(expect_seq).in_era(client.trust().era(self.ns));
        // One that has only those entries lists nothing.
        let changes = if expect_seq.is_some() { changes.alone() } else { changes };
        Ok(client.change_all(self.ns, self.key, &changes).await)
    }

    async fn policy(&self) -> Result<Vec<Entry>> {
        Ok(self.context.client()?.brief_policy(self.ns, self.context.access()?).await?.entries)
    }

    fn is_in(&self, entry: &Entry, setting: &Setting) -> bool {
        let is_it = |saved: &Setting| match self.waits.of(setting) {
            Some(wait) => saved.is_like(setting) && closing::was_ahead(entry, saved, wait),
            None => saved == setting,
        };
        change_of(entry).is_some_and(|change| change.settings().iter().any(is_it))
    }
}

/// Looks among the policy entries for those that set the field of this name.
pub fn created(entries: &[Entry], name: &str, is_asked: impl Fn(&Entry, &Setting) -> bool) -> Created {
    let mut found = Created::Unset;
    for (entry, change) in entries.iter().filter_map(|entry| Some((entry, change_of(entry)?))) {
        match change.settings().iter().find(|setting| setting.name() == name) {
            Some(setting) if is_asked(entry, setting) => return Created::AsAsked(entry.seq),
            Some(_) => found = Created::Otherwise(entry.seq),
            None => {}
        }
    }
    found
}

fn change_of(entry: &Entry) -> Option<&Change> {
    if let Action::Change(change) = &entry.write.body.action { Some(change) } else { None }
}
