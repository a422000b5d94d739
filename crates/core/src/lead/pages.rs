//! Gets each live page to its gateways: from here, or through deputies once the copies add up.
//!
//! Between sites the extra hop is too short to notice. Within one it shows, so there the leader goes on
//! sending a busy namespace itself until batches begin to queue.
//!
//! A gateway's deputy is the least loaded one in its site. The leader sends a few copies itself, where
//! no deputy is as near. It sends more only for want of any deputy, and not while replication is strained.

use super::Lead;
use super::deputies::{Distance, understands};
use crate::admission::Budget;
use crate::deputy::{DeputyMessage, Order, Secret};
use crate::gateway::RelayMessage;
use crate::host::Host;
use crate::message::{MemberMessage, Message};
use crate::replica::Replica;
use keelway_format::{Member, NsId, Page, PublicKey, Seq};
use keelway_marks::{mark, rule};
use rand::RngExt;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// How long a feed outlasts its last page, in pulses. A complaint about that page comes within two.
const KEPT_PULSES: u32 = 4;

pub(super) struct Live {
    pub page: Arc<Page>,
    /// Its section's place in the batch.
    pub section: usize,
    pub is_public: bool,
}

/// The namespaces with many gateways that have grown lately.
#[derive(Default)]
pub(super) struct Feeds {
    all: BTreeMap<NsId, Feed>,
    sweep_at: Duration,
}

#[derive(Default)]
struct Feed {
    /// What the copies would cost. The feed is busy from when this is spent until it is whole again.
    budget: Budget,
    is_busy: bool,
    /// Once so, it stays so for as long as it is busy.
    is_delegated: bool,
    grew_at: Duration,
    shared: BTreeMap<PublicKey, Shared>,
}

/// What the leader has agreed with a gateway.
struct Shared {
    secret: Secret,
    since: Seq,
    /// Who had to send the last page that did not go from here.
    deputy: Option<PublicKey>,
}

impl Shared {
    fn tell(&self, gateway: PublicKey, ns: NsId, host: &mut Host) {
        host.out.send(
            gateway,
            Message::Deputy(DeputyMessage::Secret { ns, secret: self.secret, size: self.since }),
        );
    }
}

impl Feeds {
    /// No later page is sealed with the secret that the gateway has now.
    pub fn revoke(&mut self, ns: NsId, gateway: PublicKey) {
        self.all.get_mut(&ns).map(|feed| feed.shared.remove(&gateway));
    }

    pub fn revoke_all(&mut self, gateway: PublicKey) {
        self.all.values_mut().for_each(|feed| _ = feed.shared.remove(&gateway));
    }

    /// A gateway keeps a secret only if it is following, and takes this node for the leader.
    pub fn remind(&self, ns: NsId, gateway: PublicKey, host: &mut Host) {
        let shared = self.all.get(&ns).and_then(|feed| feed.shared.get(&gateway));
        shared.into_iter().for_each(|shared| shared.tell(gateway, ns, host));
    }

    pub fn take_deputy(&mut self, ns: NsId, gateway: PublicKey) -> Option<PublicKey> {
        self.all.get_mut(&ns)?.shared.get_mut(&gateway)?.deputy.take()
    }

    /// Counts a page's copies, and returns whether deputies should send them.
    fn count(&mut self, page: &Page, copies: usize, is_worth_a_hop: impl Fn() -> bool, host: &Host) -> bool {
        let (now, rate, kept) =
            (host.now.elapsed, host.tuning.busy_feed, KEPT_PULSES * host.tuning.pulse_every);
        if now >= self.sweep_at {
            self.sweep_at = now + kept;
            self.all.retain(|_, feed| now < feed.grew_at + kept);
        }
        if copies <= host.tuning.own_copies {
            return false;
        }
        let feed = self.all.entry(page.head.item.ns).or_default();
        let was_busy = feed.is_busy && !feed.budget.is_whole(now);
        feed.budget.spend_kib(copies * page.payload_bytes(), rate, now);
        (feed.is_busy, feed.grew_at) = (was_busy || feed.budget.is_spent(rate, now), now);
        feed.is_delegated = feed.is_busy && ((was_busy && feed.is_delegated) || is_worth_a_hop());
        feed.is_delegated
    }
}

/// Who sends a page to whom.
#[derive(Default)]
struct Shares {
    own: Vec<PublicKey>,
    deputies: Vec<(Member, Vec<PublicKey>)>,
}

impl Lead {
    /// Returns whether some gateway does not get the page from here.
    pub(super) fn push(
        &mut self,
        live: Live,
        mut to: Vec<PublicKey>,
        replica: &Replica,
        host: &mut Host,
    ) -> bool {
        let Live { page, section, is_public } = live;
        let (ns, me, all) = (page.head.item.ns, host.out.me, to.len());
        let mut deputies = Vec::new();
        let copies = to.iter().filter(|gateway| **gateway != me).count();
        let is_worth_a_hop = || {
            let is_far = |member: &Member| Distance::between(me, member.node, host) == Distance::Far;
            copies > host.tuning.fan_out
                || replica.raft.config().voters.iter().any(is_far)
                || (self.deputies.are_queueing(self.flight_time, host)
                    && rule("core.queues_bring_in_deputies"))
        };
        if self.feeds.count(&page, copies, is_worth_a_hop, host) {
            Shares { own: to, deputies } = self.share_out(ns, to, replica, host);
        }
        let mut digest = None;
        for (deputy, gateways) in deputies.into_iter().filter(|(_, gateways)| !gateways.is_empty()) {
            mark("core.page_delegated");
            let digest = *digest.get_or_insert_with(|| page.digest());
            let feed = self.feeds.all.get_mut(&ns).expect("it is busy");
            let seal = |gateway| {
                let shared = feed.shared.entry(gateway).or_insert_with(|| {
                    let shared =
                        Shared { secret: host.random.random(), since: page.left.size(), deputy: None };
                    shared.tell(gateway, ns, host);
                    shared
                });
                shared.deputy = Some(deputy.node);
                (gateway, digest.seal(&shared.secret, is_public))
            };
            let to = gateways.into_iter().map(seal).collect();
            let (left, head) = (page.left.clone(), page.head.clone());
            let order = Order::Push { section: section as u32, left, head, is_public, to };
            host.out.post(replica.envelope(deputy), MemberMessage::Order(Box::new(order)));
        }
        let message = if is_public { Message::Relay(RelayMessage::Page(page)) } else { Message::Live(page) };
        to.iter().for_each(|gateway| host.out.send(*gateway, message.clone()));
        to.len() < all
    }

    /// The same gateways and deputies always give the same shares, so that pages keep their order.
    fn share_out(
        &mut self,
        ns: NsId,
        mut gateways: Vec<PublicKey>,
        replica: &Replica,
        host: &mut Host,
    ) -> Shares {
        let (me, now, fit) = (host.out.me, host.now.elapsed, self.deputies.fit(replica, host));
        let mut loads = vec![0; fit.len()];
        let mut shares =
            Shares { own: Vec::new(), deputies: fit.iter().map(|one| (*one, Vec::new())).collect() };
        // Past twice its fair share, a deputy is no better than a far one.
        let most = 2 * gateways.len().div_ceil(fit.len().max(1));
        let (mut copies, leaving) = (0, self.losing_readers(ns));
        gateways.sort_by_cached_key(|gateway| Distance::between(me, *gateway, host));
        // One that shuns its usual deputy has a second turn after the rest, so that it moves nobody else.
        let mut turns = VecDeque::from_iter(gateways.into_iter().map(|gateway| (gateway, false)));
        while let Some((gateway, is_second)) = turns.pop_front() {
            let may_delegate = understands(gateway, host);
            let may_serve = |at: usize| self.deputies.may_serve(fit[at].node, gateway, now);
            let nearest = (0..fit.len())
                .filter(|at| may_delegate && (!is_second || may_serve(*at)))
                .map(|at| match Distance::between(fit[at].node, gateway, host) {
                    Distance::SameSite if loads[at] >= most => (Distance::Far, loads[at], at),
                    distance => (distance, loads[at], at),
                })
                .min();
            let has_room = copies < host.tuning.own_copies;
            match nearest {
                _ if gateway == me => shares.own.push(gateway),
                Some((distance, _, at)) if distance < Distance::Far || !has_room => {
                    loads[at] += 1;
                    if leaving.contains(&gateway) {
                        shares.own.push(gateway);
                    } else if may_serve(at) {
                        shares.deputies[at].1.push(gateway);
                    } else {
                        turns.push_back((gateway, true));
                    }
                }
                _ if has_room || !(self.deputies.is_strained(now) && rule("core.pages_yield_to_batches")) => {
                    copies += 1;
                    shares.own.push(gateway);
                }
                _ => {
                    mark("core.page_withheld");
                    host.counters.pages_withheld += 1;
                }
            }
        }
        shares
    }
}
