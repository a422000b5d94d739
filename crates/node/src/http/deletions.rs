//! Finds out whether a namespace is deleted, for a node that has no seat for it.

use super::Api;
use super::local::Local;
use crate::driver::Driver;
use keelway_format::{Change, Entry, NsId, PublicKey};
use keelway_protocol::{Access, Answer, Question, Trust};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(10);

/// Asks committees in the node's own name, which may read any policy.
pub struct Deletions(Api);

impl Deletions {
    pub fn new(driver: Arc<Driver>, trust: Trust, node: PublicKey) -> Self {
        Self(Api { is_admin: true, ..Api::new(driver, trust, node) })
    }

    /// Whether a certified policy shows the deletion. The whole policy is fetched only once its last entry says so.
    pub async fn is_proved(&self, ns: NsId) -> bool {
        let account = self.0.driver.sessions.budget.open_account_at(Ipv4Addr::LOCALHOST.into());
        let ask =
            async |question| Local::ask(&self.0, &account, ns, Access::Public, question, PATIENCE).await;
        let deletes = |answer| matches!(answer, Ok(Answer::Policy(page)) if ends_in_deletion(&page.entries));
        let Ok(Answer::Head(head)) = ask(Question::AnyHead).await else { return false };
        head.item.size > 1
            && deletes(ask(Question::PolicyFrom(head.item.size)).await)
            && deletes(ask(Question::Policy).await)
    }
}

/// A deletion is a namespace's last entry.
pub fn ends_in_deletion(entries: &[Entry]) -> bool {
    entries.last().is_some_and(|entry| entry.write.body.action.changes() == [Change::Delete])
}
