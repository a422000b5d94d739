//! Keeps the console's list of the committees for which no member answers.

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

    /// Begins a pass, unless one is under way.
    pub fn seek(&mut self, api: &Arc<Api>, http: &Http, parents: Parents, answers: &Answers) {
        if self.pass.is_empty() && !parents.is_empty() {
            let http = http.clone().reading_at_most(Children::MOST * SEAT_BYTES);
            self.pass.spawn(pass(api.clone(), http, parents, Seen::in_these(answers)));
        }
    }
}

struct Seen {
    committees: BTreeSet<Prefix>,
    /// The nodes with more seats than they list. They list first those that are in trouble.
    crowded: BTreeSet<PublicKey>,
}

impl Seen {
    fn in_these(answers: &Answers) -> Self {
        let answers = || answers.values().flatten();
        let votes = answers().flat_map(|one| &one.seats).filter(|seat| seat.votes);
        Self {
            committees: votes.map(|seat| seat.committee).collect(),
            crowded: answers().filter(|one| one.total > one.seats.len()).map(|one| one.node).collect(),
        }
    }

    fn lacks(&self, child: &Charted) -> bool {
        !self.committees.contains(&child.committee)
            && !child.members.iter().any(|one| self.crowded.contains(one))
    }
}

async fn pass(api: Arc<Api>, http: Http, parents: Parents, seen: Seen) -> Vec<Charted> {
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
        found.extend(listed.into_iter().filter(|child| seen.lacks(child)).take(SEATS - found.len()));
    }
    found
}
