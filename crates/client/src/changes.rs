//! A list of keys that is too long for one entry, or any other changes that go in order under one name.
//!
//! The name belongs to the last entry, and each entry names the one before it. So whoever finds the name in the
//! log, by a retry, a receipt or `keelway fate`, knows that the whole change is there, even after a recovery.

use crate::client::{Client, Pending};
use keelway_format::{
    Action, Change, Era, Hash, NsId, PublicKey, Refusal, SecretKey, Seq, Time, Write, WriteId, limits,
};
use keelway_protocol::{Draft, Outcome, Written};
use std::collections::HashSet;
use std::sync::Arc;

/// One or more changes, to be saved in order.
#[derive(Clone, Debug)]
pub struct Changes {
    list: Vec<Change>,
    id: Option<String>,
    /// For the first change.
    expect_seq: Option<Seq>,
    era: Option<Era>,
    is_alone: bool,
}

impl Changes {
    /// Several changes get a random name, because one automatic ID could not retry them all.
    ///
    /// # Panics
    /// If the list is empty.
    pub fn new(list: Vec<Change>) -> Self {
        assert!(!list.is_empty(), "there is a change to make");
        let id = (list.len() > 1).then(|| format!("change-{:.24}", Hash(crate::entropy())));
        Self { expect_seq: None, era: None, is_alone: false, list, id }
    }

    /// Each key once, in order. Repeats would take room in the policy, and make a revocation count as a flood.
    pub fn distinct(keys: &[PublicKey]) -> Vec<PublicKey> {
        let mut seen = HashSet::new();
        keys.iter().copied().filter(|key| seen.insert(*key)).collect()
    }

    /// A grant or a revocation of any number of keys, each once, in as many entries as that takes.
    pub fn of_keys(keys: &[PublicKey], change: impl Fn(Vec<PublicKey>) -> Change) -> Self {
        let keys = Self::distinct(keys);
        let parts = keys.chunks(limits::KEYS_PER_CHANGE).chain(keys.is_empty().then_some(&keys[..]));
        Self::new(parts.map(|part| change(part.to_vec())).collect())
    }

    /// The last change is written under this ID. The others are named after its printed form, as
    /// `named-HEX/1` and so on. Sending them all again under the same ID saves only those that are missing.
    #[must_use]
    pub fn named(self, id: Option<String>) -> Self {
        Self { id: id.or(self.id), ..self }
    }

    /// The changes take this number and the following ones, or none.
    #[must_use]
    pub fn expecting(self, expect_seq: Option<Seq>) -> Self {
        Self { expect_seq, ..self }
    }

    /// Says which era's entries their numbers mean, as [`Draft::era`] does.
    #[must_use]
    pub fn in_era(self, era: impl Into<Option<Era>>) -> Self {
        Self { era: era.into(), ..self }
    }

    /// They change one namespace, even if that is an app's catalog. [`Client::app_to_sync`] says what is then left to do.
    #[must_use]
    pub fn alone(self) -> Self {
        Self { is_alone: true, ..self }
    }

    /// The ID that retries them. A single change with no name has its write's automatic ID.
    pub fn id(&self) -> Option<&str> {
        self.id.as_deref()
    }

    fn draft(&self, ns: NsId, key: Arc<SecretKey>, part: usize) -> Draft {
        let Changes { list, id, expect_seq, era, .. } = self;
        let name = |part| Some(format!("{}/{}", WriteId::from_text(id.as_ref()?, Time(0)), self.label(part)));
        Draft {
            id: if part == list.len() - 1 { id.clone() } else { name(part) },
            expect_seq: expect_seq.map(|seq| seq.saturating_add(part as u64)),
            era: *era,
            after: part.checked_sub(1).and_then(name).map(|name| WriteId::from_text(&name, Time(0))),
            ..Draft::shared(ns, key, Action::change(list[part].clone()))
        }
    }

    /// A resumption leaves out the steps that an earlier try has saved, so their content names them and not their place.
    fn label(&self, part: usize) -> String {
        match self.list.last() {
            Some(Change::Resume { .. }) => Action::change(self.list[part].clone()).content().to_string(),
            _ => (part + 1).to_string(),
        }
    }

    pub fn list(&self) -> &[Change] {
        &self.list
    }
}

/// Changes that are under way. Each write is started by the outcome of the one before it.
struct Sending {
    client: Client,
    ns: NsId,
    key: Arc<SecretKey>,
    changes: Changes,
    /// The last change under the ID of them all, in a form that cannot land.
    question: Option<Write>,
    done: Box<dyn FnOnce(Written) + Send>,
}

impl Sending {
    fn last(&self) -> usize {
        self.changes.list.len() - 1
    }

    fn draft(&self, part: usize) -> Draft {
        self.changes.draft(self.ns, self.key.clone(), part)
    }

    /// Finds out first whether the ID is taken, so that a conflict adds nothing to the log.
    fn ask(mut self) {
        let question = Draft { after: None, ..self.draft(self.last()).expect_seq(Seq::MAX) };
        self.client.clone().send_with(question, move |written| match written.outcome {
            Outcome::Saved(at) => self.compare(0, at, written),
            Outcome::NotYet(_) => {
                self.question = written.write;
                self.send(0);
            }
            _ => (self.done)(written),
        });
    }

    /// The last change is saved, at `at`. The earlier ones must be there too, and none may land after it.
    fn compare(self, part: usize, at: Seq, whole: Written) {
        if part == self.last() {
            return (self.done)(whole);
        }
        self.client.clone().send_with(self.draft(part).question(), move |written| {
            let outcome = match written.outcome {
                Outcome::Saved(_) => return self.compare(part + 1, at, whole),
                Outcome::Refused(Refusal::SeqPassed { .. }) => Outcome::Refused(Refusal::Conflict { at }),
                other => other,
            };
            (self.done)(Written { outcome, receipt: None, ..whole });
        });
    }

    fn send(self, part: usize) {
        self.client.clone().send_with(self.draft(part), move |written| {
            if part == self.last() && written.write.is_some() {
                (self.done)(written);
            } else if written.saved().is_ok() {
                self.send(part + 1);
            } else {
                // An earlier entry's bytes and ID would pass for those of the whole.
                (self.done)(Written { write: self.question, ..Written::bare(written.outcome) });
            }
        });
    }
}

impl Client {
    /// Sends each change once the one before it is saved. The outcome is that of the first that is not
    /// saved, or else of the last. Its ID stands for them all: send them again under it to finish them.
    /// Submitting its `write` gives `Saved` only if all are saved, and sends no earlier change.
    ///
    /// A ban, withdrawal or change of recovery keys in an app's catalog is followed by [`crate::App::sync`]. If that
    /// fails, the outcome is `NotYet` or `Unknown` though the catalog has the change, and a repeat goes on with it.
    pub fn change_all(&self, ns: NsId, key: &Arc<SecretKey>, changes: &Changes) -> Pending {
        let (pending, done) = Pending::new();
        self.change_all_with(ns, key.clone(), changes.clone(), done);
        pending
    }

    /// As [`Client::change_all`]. `done` runs once, on the connection's task, and must not block.
    pub fn change_all_with(
        &self,
        ns: NsId,
        key: Arc<SecretKey>,
        changes: Changes,
        done: impl FnOnce(Written) + Send + 'static,
    ) {
        let (client, number) = (self.clone(), self.open_changes().open());
        let finish = move |client: Client, written| {
            done(written);
            client.open_changes().settle(number);
        };
        let may_sweep = !changes.is_alone && self.may_need_sweep(ns, key.public(), &changes);
        let sweep = may_sweep.then(|| (key.clone(), changes.clone()));
        let done = Box::new(move |written: Written| match sweep {
            None => finish(client, written),
            Some(owed) => client.sweep_if_saved(ns, owed, written, finish),
        });
        let sending = Sending { client: self.clone(), ns, key, changes, question: None, done };
        if sending.last() == 0 { sending.send(0) } else { sending.ask() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resumption_that_starts_again_gives_each_step_the_same_name() {
        let resume = |open| Change::Resume { era: 1, open };
        let steps = [resume(false), Change::Trim { floor: 3 }, Change::Delete, resume(true)];
        let names = |saved: usize| {
            let changes = Changes::new(steps[saved..].to_vec()).named(Some("thaw".into()));
            let name = |part| changes.draft(NsId::default(), crate::new_key().into(), part).id;
            Vec::from_iter((0..steps.len() - saved).map(name))
        };
        assert_eq!(HashSet::<_>::from_iter(names(0)).len(), steps.len());
        (1..steps.len()).for_each(|saved| assert_eq!(names(saved), names(0)[saved..]));
    }

    #[tokio::test]
    async fn each_entry_of_a_long_list_names_the_one_before() {
        let (silent, ns) = (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), NsId::default());
        let client =
            Client::start(crate::Options::new([format!("http://{}", silent.local_addr().unwrap())], ns));
        let (key, changes) = (crate::new_key().into(), Changes::new(vec![Change::Close; 3]));
        let sending =
            Sending { client: client.unwrap(), ns, key, changes, question: None, done: Box::new(drop) };
        let id = |part| sending.draft(part).id.map(|id| WriteId::from_text(&id, Time(0)));
        assert_eq!([0, 1, 2].map(|part| sending.draft(part).after), [None, id(0), id(1)]);
    }
}
