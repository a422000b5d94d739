//! Steers the writers of a busy committee to a few gateways in each site, its **hubs**.
//!
//! A gateway with a few writes a second has nothing to bundle, so each costs it and its member a wake-up and a packet
//! each way. Such a gateway names a hub to its writers, and goes on serving those who stay. Every gateway finds the same
//! hubs from the roster alone. They belong to the members' operators, who see the committee's payloads anyway.

use crate::Context;
use foldhash::HashMap;
use keelway_flow::{Budget, Rate};
use keelway_format::{NodeInfo, Prefix, PublicKey};
use keelway_peer::Session;
use keelway_roster::placement::{salt, scramble};
use rand::{rngs::ChaCha8Rng, seq::IndexedRandom};
use std::time::Duration;

/// For each member and site.
const HUBS_PER_MEMBER: usize = 2;
/// Writes are counted for this long, so that a short burst moves nobody.
const COUNTED_FOR: Duration = Duration::from_secs(1);
/// A gateway with this many of a committee's writes a second bundles well enough.
const AMPLE_WRITES: usize = 1000;
/// Nobody is steered if a hub would get more writes a second than this, were the whole site as busy as this gateway.
const HUB_WRITES: usize = 20_000;
/// Each hint may cost a hub a handshake.
const HINTS: Rate = Rate::new(100, 8);
const HINT_AGAIN_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Hubs {
    committees: HashMap<Prefix, Count>,
    hinted_at: HashMap<Session, Duration>,
    hints: Budget,
}

#[derive(Default)]
struct Count {
    since: Duration,
    writes: usize,
    /// Where to steer, by the count before this one.
    hubs: Vec<PublicKey>,
}

impl Hubs {
    /// Counts a write that a busy committee has saved.
    pub fn count(&mut self, committee: Prefix, me: PublicKey, cx: Context<'_>) {
        let count = self.committees.entry(committee).or_default();
        if count.writes == 0 || count.since + COUNTED_FOR <= cx.now {
            let is_steady = count.writes > 1 && cx.now < count.since + 2 * COUNTED_FOR;
            let hubs = is_steady.then(|| hubs_for(committee, count.writes, me, cx)).flatten();
            *count = Count { since: cx.now, writes: 0, hubs: hubs.unwrap_or_default() };
        }
        count.writes += 1;
    }

    /// The URL to name to this writer, if any.
    pub fn hint(
        &mut self,
        committee: Prefix,
        session: Session,
        random: &mut ChaCha8Rng,
        cx: Context<'_>,
    ) -> Option<String> {
        let hubs = Some(&self.committees.get(&committee)?.hubs).filter(|hubs| !hubs.is_empty())?;
        let is_due = self.hinted_at.get(&session).is_none_or(|at| *at + HINT_AGAIN_AFTER <= cx.now);
        if !(is_due && self.hints.take(HINTS, cx.now)) {
            return None;
        }
        self.hinted_at.insert(session, cx.now);
        let NodeInfo { url, key, .. } = cx.nodes.get(hubs.choose(random)?)?;
        // With the key, the client need not read the roster.
        Some(if url.starts_with("https://") && !url.contains('#') {
            format!("{url}#{key}")
        } else {
            url.clone()
        })
    }

    pub fn close(&mut self, session: Session) {
        self.hinted_at.remove(&session);
    }
}

/// The hubs in this gateway's site, if one with so many `writes` a second should steer to them.
fn hubs_for(committee: Prefix, writes: usize, me: PublicKey, cx: Context<'_>) -> Option<Vec<PublicKey>> {
    let (site, charter) = (&cx.nodes.get(&me)?.site, cx.directory.latest(&committee)?);
    let members = Vec::from_iter(charter.members.iter().map(|member| member.node));
    if writes >= AMPLE_WRITES || members.contains(&me) {
        return None;
    }
    let mut others =
        Vec::from_iter(cx.nodes.values().filter(|node| node.site == *site && !members.contains(&node.key)));
    let (gateways, mut hubs) = (others.len(), Vec::new());
    for member in members.iter().filter_map(|member| cx.nodes.get(member)) {
        let is_colleague = |node: &mut &NodeInfo| node.operator == member.operator;
        let mut colleagues = Vec::from_iter(others.extract_if(.., is_colleague).map(|node| node.key));
        colleagues.sort_by_key(|node| scramble(salt(&member.key.0), *node));
        hubs.extend(colleagues.into_iter().take(HUBS_PER_MEMBER));
    }
    let gains = gateways >= 2 * hubs.len() && writes * gateways <= HUB_WRITES * hubs.len();
    (gains && !hubs.contains(&me)).then_some(hubs)
}
