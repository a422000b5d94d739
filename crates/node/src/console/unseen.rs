//! Keeps the console's list of the committees none of whose members answers.

use super::watcher::{Answers, CALLS_PER_ROUND, ROUND, SEAT_BYTES, SEATS};
use crate::http::Api;
use crate::{Http, children};
use keelway_core::{Charted, Children};
use keelway_format::{Prefix, PublicKey};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::task::JoinSet;

/// Each shared committee, with the member to ask for its children.
pub type Parents = Vec<(Prefix, PublicKey)>;

#[derive(Default)]
pub struct Unseen {
    found: Arc<[Charted]>,
    /// At most one pass over all the parents.
    pass: JoinSet<Vec<Charted>>,
}

impl Unseen {
    pub fn latest(&mut self) -> Arc<[Charted]> {
        if let Some(Ok(found)) = self.pass.try_join_next() {
            self.found = found.into();
        }
        self.found.clone()
    }

    /// Begins a pass, unless one is under way or every node answers.
    pub fn seek(&mut self, api: &Arc<Api>, http: &Http, parents: Parents, answers: &Answers) {
        if answers.values().all(Option::is_some) {
            *self = Self::default();
        } else if self.pass.is_empty() {
            let up = answers.values().flatten().map(|seats| seats.node).collect();
            let http = http.clone().reading_at_most(Children::MOST * SEAT_BYTES);
            self.pass.spawn(pass(api.clone(), http, parents, up));
        }
    }
}

async fn pass(api: Arc<Api>, http: Http, parents: Parents, up: BTreeSet<PublicKey>) -> Vec<Charted> {
    let (api, http, mut found) = (&api, &http, Vec::new());
    for (parent, member) in parents {
        let page = |from| async move {
            tokio::time::sleep(ROUND / CALLS_PER_ROUND as u32).await;
            match api.driver.peers.node(member) {
                _ if member == api.node => api.driver.children_elsewhere(parent, from),
                Some(node) => http.get(&node.url, &children::path(parent, from)).await.unwrap_or_default(),
                None => Default::default(),
            }
        };
        let listed = children::list(parent, SEATS / Children::MOST, page).await;
        let is_unseen = |child: &Charted| !child.members.iter().any(|member| up.contains(member));
        found.extend(listed.into_iter().filter(is_unseen).take(SEATS - found.len()));
    }
    found
}
