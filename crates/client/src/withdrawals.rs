//! Takes roles back, and gives them again.
//!
//! A grant gives back a withdrawn role only if it names an entry since that withdrawal. A call that is told so signs
//! its grant again under the same ID, but only if the withdrawal came before the call. This client knows the order of
//! its own calls, and goes by the entry's proved time for those of others.

use crate::{Changes, Client, Pending};
use keelway_format::{Action, Change, Era, NotYet, NsId, PublicKey, Role, SecretKey, Seq};
use keelway_protocol::{Access, Command, Draft, Outcome, Read, ReadError, Start, Written};
use std::collections::{BTreeSet, HashMap};
use std::sync::MutexGuard;
use std::time::{Duration, Instant};

/// A withdrawal that is stamped no more than this after a grant's call is taken to have come before it.
const STAMP_SLACK: Duration = Duration::from_millis(100);
/// A try is lost only to a further withdrawal from one of its keys.
const TRIES: usize = 4;

/// A resumption names an entry in the same way, if it is told to.
pub(crate) fn may_give_back(draft: &Draft) -> bool {
    let gives = matches!(&draft.action, Action::Change(change) if change.gives().is_some());
    (gives && draft.since.is_none()) || draft.may_thaw()
}

/// The order of one client's grants and withdrawals, as far as its open grants need it.
#[derive(Debug, Default)]
pub(crate) struct CallOrder {
    last_grant: u64,
    open_grants: BTreeSet<u64>,
    /// The last grant that was called before each role's last withdrawal.
    withdrawn_after: HashMap<(NsId, PublicKey, Role), u64>,
}

fn each_role<'a>(
    ns: NsId,
    roles: &'a [Role],
    keys: &'a [PublicKey],
) -> impl Iterator<Item = (NsId, PublicKey, Role)> + 'a {
    keys.iter().flat_map(move |key| roles.iter().map(move |role| (ns, *key, *role)))
}

impl CallOrder {
    fn open(&mut self) -> u64 {
        self.last_grant += 1;
        self.open_grants.insert(self.last_grant);
        self.last_grant
    }

    fn withdraw(&mut self, ns: NsId, roles: &[Role], keys: &[PublicKey]) {
        let Some(&oldest) = self.open_grants.first() else { return };
        if self.withdrawn_after.len() + roles.len() * keys.len() > self.withdrawn_after.capacity() {
            self.withdrawn_after.retain(|_, after| *after >= oldest);
        }
        self.withdrawn_after.extend(each_role(ns, roles, keys).map(|role| (role, self.last_grant)));
    }

    fn is_overtaken(&self, grant: u64, draft: &Draft) -> bool {
        let given = draft.action.changes().iter().filter_map(Change::gives);
        let mut roles = given.flat_map(|(roles, keys)| each_role(draft.ns, roles, keys));
        roles.any(|role| self.withdrawn_after.get(&role) >= Some(&grant))
    }

    fn close(&mut self, grant: u64) {
        self.open_grants.remove(&grant);
        if self.open_grants.is_empty() {
            self.withdrawn_after = HashMap::new();
        }
    }
}

impl Client {
    /// Takes these roles from keys, which can be granted again. What they have granted stands. Long lists are split as
    /// in [`Client::grant`].
    pub fn withdraw(&self, ns: NsId, key: &SecretKey, roles: &[Role], keys: &[PublicKey]) -> Pending {
        let changes = Changes::of_keys(keys, |keys| Change::withdraw(roles.iter().copied(), keys));
        self.change_all(ns, &key.clone().into(), &changes)
    }

    /// Gives up all this key's roles, where [`keelway_format::Setting::Withdrawals`] is on. It is `NotEntitled` if the key has none, or is an owner.
    pub fn leave(&self, ns: NsId, key: &SecretKey) -> Pending {
        self.withdraw(ns, key, &Role::ALL, &[key.public()])
    }

    fn call_order(&self) -> MutexGuard<'_, CallOrder> {
        self.calls.lock().expect("no holder of this lock panics")
    }

    /// Keeps the open grants from giving back what this draft withdraws.
    pub(crate) fn note_withdrawal(&self, draft: &Draft) {
        if let [Change::Withdraw { roles, keys, .. }] = draft.action.changes() {
            self.call_order().withdraw(draft.ns, roles, keys);
        }
    }

    pub(crate) fn give(&self, draft: Draft, done: impl FnOnce(Written) + Send + 'static) {
        let (client, number) = (self.clone(), self.open_changes().open());
        let (grant, called) = (self.call_order().open(), Instant::now());
        let finish = move |client: Client, written| {
            client.call_order().close(grant);
            done(written);
            client.open_changes().settle(number);
        };
        self.start_write(Command::Write { draft: draft.clone(), timeout: self.timeout }, move |written| {
            if let Some(again) = draft.naming_what_was_kept(written.outcome) {
                let draft = Draft { id: draft.id.or(written.id().map(|id| id.to_string())), ..again };
                let (command, sender) = (Command::Write { draft, timeout: client.timeout }, client.clone());
                return sender.start_write(command, move |written| finish(client, written));
            } else if !matches!(written.outcome, Outcome::NotYet(NotYet::Withdrawn { .. })) {
                return finish(client, written);
            }
            tokio::spawn(async move {
                let written = client.give_back(draft, grant, called, written).await;
                finish(client, written);
            });
        });
    }

    /// The present era and entry `at`, if that was in the log when a call was made at `called`. A node could name an
    /// entry that is still to come, so the certified last one stands in for any beyond it.
    async fn if_earlier(&self, draft: &Draft, at: Seq, called: Instant) -> Option<(Era, Seq)> {
        let (access, age) = (Access::Key(draft.key.clone()), called.elapsed().saturating_sub(STAMP_SLACK));
        let head = self.head(draft.ns, access.clone()).await.ok()?;
        let at = at.min(head.item.size);
        let time = match self.look(&Read { access, ..Read::new(draft.ns) }, Start::At(at)).await {
            Err(ReadError::Trimmed { .. }) => 0,
            looked => looked.ok()?.1?.time.0,
        };
        let is_earlier = u128::from(head.item.time.0.saturating_sub(time)) >= age.as_millis();
        is_earlier.then(|| (head.certificate.statement.era(), at))
    }

    async fn give_back(&self, draft: Draft, grant: u64, called: Instant, mut written: Written) -> Written {
        let id = draft.id.clone().or(written.id().map(|id| id.to_string()));
        for _ in 0..TRIES {
            let Outcome::NotYet(NotYet::Withdrawn { at }) = written.outcome else { break };
            let Some((era, at)) = self.if_earlier(&draft, at, called).await else { break };
            // An expected number stays one of the caller's era.
            let is_of_other_era = draft.expect_seq.is_some() && draft.era.unwrap_or(0) != era;
            if is_of_other_era || self.call_order().is_overtaken(grant, &draft) {
                break;
            }
            let draft = Draft { id: id.clone(), era: Some(era), since: Some(at), ..draft.clone() };
            let (pending, done) = Pending::new();
            self.start_write(Command::Write { draft, timeout: self.timeout }, done);
            written = pending.await;
        }
        written
    }
}
