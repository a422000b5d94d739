//! Finds the committees that only their parents know of, since they have never moved and none of their members answers.

use crate::survey::{Node, Survey};
use keelway_core::{Charted, Children};
use keelway_format::Prefix;

/// Each committee that can have children, with the member to ask for them.
pub fn parents(survey: &Survey) -> impl Iterator<Item = (Prefix, &Node)> {
    let shared = survey.committees.iter().filter(|(prefix, _)| prefix.bit_len() < Prefix::WHOLE_ID_BITS);
    shared.filter_map(|(prefix, one)| Some((*prefix, survey.nodes.get(one.spokesman()?)?)))
}

pub fn path(parent: Prefix, from: Prefix) -> String {
    format!("/v1/children?of={parent}&from={from}")
}

/// Reads at most `pages` of one parent's list.
pub async fn list<Page>(parent: Prefix, pages: usize, page: impl Fn(Prefix) -> Page) -> Vec<Charted>
where
    Page: Future<Output = Children>,
{
    let (mut found, mut from) = (Vec::new(), parent);
    for _ in 0..pages {
        let Children { children, next } = page(from).await;
        found.extend(children);
        let Some(next) = next.filter(|next| *next > from) else { break };
        from = next;
    }
    found
}
