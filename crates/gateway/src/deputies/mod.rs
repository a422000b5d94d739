//! Hides a member's stall from a busy gateway's clients, by keeping a second member ready: its deputy.
//!
//! The gateway asks all members once a second who can serve, which keeps those links open, and the best of the others is
//! the deputy. It gets [copies] of the writes whose answers are late, and [covers] the streams whose pages are. While
//! the member is prompt the deputy is sent no write and sends no page.
//!
//! Nothing here bears on a request's fate. The member still owes every answer and every page, and is judged on them.

mod copies;
mod covers;
pub(crate) mod twins;
mod usual;

use crate::{Context, Gateway};
use copies::Copies;
use covers::Cover;
use foldhash::HashMap;
use keelway_format::{NsId, Prefix, PublicKey};
use keelway_marks::{mark, rule};
use keelway_peer::ToMember;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::time::Duration;

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// How long an offer to serve counts, and how long a route or a stream stays busy.
const LASTS: Duration = Duration::from_millis(2500);
/// A member that its deputy has stood in for so long is left.
const LONGEST_STALL: Duration = Duration::from_millis(600);

/// Counts events by the second.
struct Tally<K> {
    counts: HashMap<K, u64>,
    ends_at: Duration,
}

impl<K> Default for Tally<K> {
    fn default() -> Self {
        Self { counts: HashMap::default(), ends_at: Duration::ZERO }
    }
}

impl<K: Eq + Hash> Tally<K> {
    /// Returns the key's count in this second.
    fn add(&mut self, key: K, count: u64, now: Duration) -> u64 {
        if self.ends_at <= now {
            (self.counts, self.ends_at) = (HashMap::default(), now + Duration::from_secs(1));
        }
        let sum = self.counts.entry(key).or_default();
        *sum = sum.saturating_add(count);
        *sum
    }
}

/// One busy route's second member.
#[derive(Default)]
struct Post {
    deputy: Option<PublicKey>,
    /// The member that it stands by for.
    member: Option<PublicKey>,
    /// When each member last offered to serve.
    offers: BTreeMap<PublicKey, Duration>,
    has_news: bool,
    busy_at: Duration,
    review_at: Duration,
    copies: Copies,
    covers: BTreeMap<NsId, Cover>,
}

#[derive(Default)]
pub(crate) struct Deputies {
    posts: BTreeMap<Prefix, Post>,
    receipts: Tally<Prefix>,
    entries: Tally<NsId>,
    pub twins: twins::Twins,
}

impl Deputies {
    /// `node` has offered to serve now, or else has dropped what it held.
    pub fn hear(&mut self, committee: Prefix, node: PublicKey, offered_at: Option<Duration>) {
        if let Some(post) = self.posts.get_mut(&committee) {
            post.offers.remove(&node);
            post.offers.extend(offered_at.map(|at| (node, at)));
            post.deputy.take_if(|deputy| *deputy == node && offered_at.is_none());
            post.has_news = true;
        }
    }

    pub fn link_broke(&mut self, node: PublicKey) {
        Vec::from_iter(self.posts.keys().copied())
            .into_iter()
            .for_each(|committee| self.hear(committee, node, None));
    }

    pub fn deadline(&self) -> Option<Duration> {
        let of_post = |post: &Post| {
            let covers = post.covers.values().filter_map(Cover::deadline);
            let late = covers.chain(post.copies.deadline()).min().filter(|_| post.deputy.is_some());
            late.map_or(post.review_at, |late| late.min(post.review_at))
        };
        self.posts.values().map(of_post).min()
    }

    fn keep_post(&mut self, committee: Prefix, now: Duration) -> Option<&mut Post> {
        let post =
            rule("gateway.busy_routes_have_deputies").then(|| self.posts.entry(committee).or_default())?;
        post.busy_at = now;
        Some(post)
    }
}

impl Gateway {
    pub(crate) fn drive_deputies(&mut self, cx: Context<'_>) {
        self.deputies.twins.expire(cx.now);
        let mut posts = std::mem::take(&mut self.deputies.posts);
        posts.retain(|&committee, post| {
            if post.review_at <= cx.now {
                if post.busy_at + LASTS <= cx.now {
                    let route = self.routes.of(committee);
                    (route.deputy, route.detour) = (None, None);
                    return false;
                }
                self.review_post(committee, post, cx);
            }
            self.fill_post(committee, post, cx);
            let route = self.routes.of(committee);
            (route.deputy, route.detour) = (post.deputy, post.deputy.filter(|_| post.copies.has_won()));
            let (Some(member), Some(deputy)) = (post.member, post.deputy) else { return true };
            let mut is_too_long = self.drive_copies((committee, deputy), &mut post.copies, cx);
            for (ns, cover) in &mut post.covers {
                is_too_long |= self.drive_cover((committee, deputy), *ns, cover, cx);
            }
            if is_too_long {
                mark("gateway.stall_outlasted");
                self.routes.change(committee, |route| route.lagging(member, &mut self.out, cx));
            }
            true
        });
        self.deputies.posts = posts;
    }

    fn review_post(&mut self, committee: Prefix, post: &mut Post, cx: Context<'_>) {
        (post.review_at, post.has_news) = (cx.now + REVIEW_EVERY, true);
        post.offers.retain(|_, at| cx.now < *at + LASTS);
        post.deputy.take_if(|deputy| !post.offers.contains_key(deputy));
        post.covers.retain(|_, cover| cover.review(cx.now));
        let route = self.routes.of(committee);
        let me = self.out.me;
        for node in route.members(cx).filter(|node| Some(*node) != route.member && *node != me) {
            self.out.tell_member(node, ToMember::Who(committee));
        }
    }

    /// Picks the deputy again, if anything that the choice rests on has changed.
    fn fill_post(&mut self, committee: Prefix, post: &mut Post, cx: Context<'_>) {
        let (route, me) = (self.routes.of(committee), self.out.me);
        let has_moved = std::mem::replace(&mut post.member, route.member) != route.member;
        if !(std::mem::take(&mut post.has_news) || has_moved) {
            return;
        }
        // A member on this node stalls only together with the gateway.
        let others =
            post.offers.keys().copied().filter(|node| ![Some(*node), Some(me)].contains(&route.member));
        let deputy =
            route.best_of(others.filter(|node| *node != me && route.may_use(*node, cx)), &self.out, cx);
        let is_standing_in = post.copies.is_stalled() || post.covers.values().any(Cover::is_asked);
        if has_moved {
            post.copies.forget();
            post.covers.values_mut().for_each(Cover::forget);
        } else if post.deputy == deputy
            || (is_standing_in && post.deputy.is_some_and(|one| route.may_use(one, cx)))
        {
            return;
        }
        post.deputy = deputy;
        post.copies.start_again();
        post.covers.values_mut().for_each(Cover::start_again);
    }
}
