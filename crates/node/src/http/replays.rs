//! Replays of a namespace's whole policy, which take much memory and many signature checks.
//!
//! The callers for one namespace form a line, and each passes on what it has found. No entry is kept past its page.

use super::Api;
use super::local::{Local, compute};
use crate::budget::{Account, Common};
use foldhash::HashMap;
use keelway_format::{Entry, Era, Head, NsId, PolicyPage, Seq};
use keelway_log::{Eras, PolicyStream};
use keelway_protocol::{Access, Answer, Doubt, Question, ReadError};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::{OwnedMutexGuard, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// How many pages are checked at once, and how many replays of more than a page are under way.
const AT_ONCE: usize = 2;
/// What a replay keeps of each key and of each entry.
const KEY_BYTES: usize = 112;
const ENTRY_BYTES: usize = 64;
/// A check makes several copies of its page.
const WORK_PER_BYTE: usize = 4;
const BUSY: ReadError = ReadError::Timeout(Doubt::Busy);

/// A log's eras, as a committee of `era` showed them when it had `size` entries.
pub struct Shown {
    pub eras: Eras,
    pub era: Era,
    pub size: Seq,
}

#[derive(Default)]
pub struct Found {
    pub eras: Option<Shown>,
    /// The answer of `/policy`, as of a head.
    pub summary: Option<(Era, Head, serde_json::Value)>,
}

/// It lasts for as long as any caller waits.
#[derive(Default)]
struct Line {
    found: Arc<tokio::sync::Mutex<Found>>,
    replayed_pages: AtomicU64,
}

pub struct Replays {
    lines: Mutex<HashMap<NsId, Weak<Line>>>,
    places: Arc<Semaphore>,
    checks: Arc<Semaphore>,
    /// One replay may pass its level of the budget, so that no policy is too large to show.
    overdraft: Arc<Semaphore>,
}

/// The right to replay. Only one caller for each namespace has it, so that namespaces take turns.
pub struct First {
    pub found: OwnedMutexGuard<Found>,
    line: Arc<Line>,
    ns: NsId,
    timeout: Duration,
}

/// What a caller makes of the entries as they pass.
pub trait Fold: Clone + Send + Sync + 'static {
    /// How many policies it holds.
    const POLICIES: usize;

    fn take(&mut self, entry: &Entry);
}

pub struct Replay<F> {
    pub stream: PolicyStream,
    pub fold: F,
    charge: Common,
    overdraft: Option<OwnedSemaphorePermit>,
}

impl Default for Replays {
    fn default() -> Self {
        let [places, checks, overdraft] = [AT_ONCE, AT_ONCE, 1].map(Semaphore::new).map(Arc::new);
        Self { lines: Mutex::default(), places, checks, overdraft }
    }
}

impl Replays {
    /// Waits for as long as those ahead replay a page within each `patience`, since their answer may serve this caller too.
    pub async fn line_up(&self, ns: NsId, patience: Duration) -> Result<First, ReadError> {
        let line = crate::weak::entry(&mut self.lines.lock(), ns);
        let mut turn = std::pin::pin!(line.found.clone().lock_owned());
        loop {
            let before = line.replayed_pages.load(Relaxed);
            match timeout(patience, &mut turn).await {
                Ok(found) => return Ok(First { found, line, ns, timeout: patience }),
                Err(_) if line.replayed_pages.load(Relaxed) == before => return Err(BUSY),
                Err(_) => {}
            }
        }
    }
}

impl First {
    async fn one_of(&self, permits: &Arc<Semaphore>) -> Result<OwnedSemaphorePermit, ReadError> {
        let permit = timeout(self.timeout, permits.clone().acquire_owned()).await.map_err(|_| BUSY)?;
        Ok(permit.expect("it is never closed"))
    }

    /// Checks and folds all the policy entries up to a fresh head.
    pub async fn replay<F: Fold>(
        &self,
        api: &Arc<Api>,
        account: &Arc<Account>,
        access: &Access,
        fold: F,
    ) -> Result<(Replay<F>, Head, Era), ReadError> {
        let begin = || Replay {
            stream: PolicyStream::new(api.trust.network(), self.ns),
            fold: fold.clone(),
            charge: account.budget().common(0),
            overdraft: None,
        };
        let (mut replay, mut place, mut last_era) = (begin(), None, None);
        loop {
            let question = Question::PolicyFrom(replay.stream.next());
            let page = match Local::ask(api, account, self.ns, access.clone(), question, self.timeout).await?
            {
                Answer::Policy(page) if page.head.item.size > 0 => page,
                _ => return Err(ReadError::NotFound),
            };
            let (head, era, is_last) = (page.head.item, page.head.certificate.statement.era(), !page.more);
            if last_era.replace(era).is_some_and(|last| last != era) {
                replay = begin();
                continue;
            }
            if !is_last && place.is_none() {
                drop(page);
                place = Some(self.one_of(&api.replays.places).await?);
                continue;
            }
            let bytes =
                borsh::object_length(&page).expect("a page has a length") + size_of_val(&page.entries[..]);
            let held = (account.hold(WORK_PER_BYTE * bytes), account.wait());
            let (check, api) = (self.one_of(&api.replays.checks).await?, api.clone());
            let add = move || {
                let (replay, _done) = (replay.add(&page, &api), (check, held.1));
                held.0.release();
                replay
            };
            replay = compute(false, add).await?;
            self.line.replayed_pages.fetch_add(1, Relaxed);
            if is_last {
                return Ok((replay, head, era));
            }
        }
    }
}

impl<F: Fold> Replay<F> {
    fn keys(&self) -> usize {
        self.stream.policy().map_or(0, |policy| policy.key_count())
    }

    fn add(mut self, page: &PolicyPage, api: &Api) -> Result<Self, ReadError> {
        let (had, directory) = (self.keys(), api.trust.directory().expect("a node knows its network"));
        self.stream.add(page, &directory).map_err(ReadError::BadPolicy)?;
        page.entries.iter().for_each(|entry| self.fold.take(entry));
        let bytes = (self.keys() - had) * KEY_BYTES * (1 + F::POLICIES) + page.entries.len() * ENTRY_BYTES;
        if page.more && self.overdraft.is_none() && !self.charge.may_grow(bytes) {
            self.overdraft = Some(api.replays.overdraft.clone().try_acquire_owned().map_err(|_| BUSY)?);
        }
        self.charge.grow(bytes);
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_crowd_for_one_namespace_holds_up_no_other() {
        let (replays, served) = (Replays::default(), Mutex::new(Vec::new()));
        let call = async |ns: u8| {
            let first = replays.line_up(NsId([ns; 32]), Duration::MAX).await.unwrap();
            let _place = first.one_of(&replays.places).await;
            served.lock().push(ns);
            tokio::task::yield_now().await;
        };
        futures::future::join_all([0; 20].into_iter().chain([1]).map(&call)).await;
        assert_eq!(served.lock()[..2], [0, 1]);
    }
}
