//! Takes roles back, and gives them again.
//!
//! A grant gives back a withdrawn role only if it names an entry since that withdrawal. A call that is told so signs
//! its grant again under the same ID. It takes the number from a certified head, since a node could name a later one,
//! and keep the grant to undo a withdrawal that is still to come.

use crate::{Changes, Client, Pending};
use keelway_format::{Action, Change, NotYet, NsId, PublicKey, Role, SecretKey};
use keelway_protocol::{Access, Command, Draft, Outcome, Written};

/// A try is lost only to a further withdrawal from one of its keys.
const TRIES: usize = 4;

/// A resumption names an entry in the same way, if it is told to.
pub(crate) fn may_give_back(draft: &Draft) -> bool {
    let gives = matches!(&draft.action, Action::Change(change) if change.gives().is_some());
    (gives && draft.since.is_none()) || draft.may_thaw()
}

fn is_withdrawn(written: &Written) -> bool {
    matches!(written.outcome, Outcome::NotYet(NotYet::Withdrawn { .. }))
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

    pub(crate) fn give(&self, draft: Draft, done: impl FnOnce(Written) + Send + 'static) {
        let (client, number) = (self.clone(), self.open_changes().open());
        let finish = move |client: Client, written| {
            done(written);
            client.open_changes().settle(number);
        };
        self.start_write(Command::Write { draft: draft.clone(), timeout: self.timeout }, move |written| {
            if let Some(again) = draft.naming_what_was_kept(written.outcome) {
                let draft = Draft { id: draft.id.or(written.id().map(|id| id.to_string())), ..again };
                let (command, sender) = (Command::Write { draft, timeout: client.timeout }, client.clone());
                return sender.start_write(command, move |written| finish(client, written));
            } else if !is_withdrawn(&written) {
                return finish(client, written);
            }
            tokio::spawn(async move {
                let written = client.give_back(draft, written).await;
                finish(client, written);
            });
        });
    }

    async fn give_back(&self, draft: Draft, mut written: Written) -> Written {
        let id = draft.id.clone().or(written.id().map(|id| id.to_string()));
        for _ in 0..TRIES {
            let Ok(head) = self.head(draft.ns, Access::Key(draft.key.clone())).await else { break };
            let era = head.certificate.statement.era();
            // An expected number stays one of the caller's era.
            if draft.expect_seq.is_some() && draft.era.unwrap_or(0) != era {
                break;
            }
            let draft =
                Draft { id: id.clone(), era: Some(era), since: Some(head.item.size), ..draft.clone() };
            let (pending, done) = Pending::new();
            self.start_write(Command::Write { draft, timeout: self.timeout }, done);
            written = pending.await;
            if !is_withdrawn(&written) {
                break;
            }
        }
        written
    }
}
