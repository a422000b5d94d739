//! Decides who reads a range for a reader: this node while that costs little, and otherwise a deputy.
//!
//! Each has a budget. While replication is strained nobody goes past it, and readers are told to wait.

use super::Lead;
use super::deputies::{Distance, understands};
use crate::deputy::{DeputyMessage, Order, Referred};
use crate::host::{Asker, Host};
use crate::message::{MemberMessage, Message};
use crate::reads::{Range, Reading};
use crate::replica::Replica;
use keelway_format::wire::Tag;
use keelway_format::{Decline, Member};
use keelway_marks::{mark, rule};

impl Lead {
    pub(super) fn serve(&mut self, asker: Asker, tag: Tag, range: Range, replica: &Replica, host: &mut Host) {
        let (now, rate) = (host.now.elapsed, host.tuning.ranges);
        let is_strained = self.deputies.is_strained(now) && rule("core.ranges_yield_to_batches");
        let is_remote = asker.gateway != host.out.me;
        let is_spent = is_remote && host.reads.sent.is_spent(rate, now);
        if is_spent && let Some(deputy) = self.deputy_for(asker, is_strained, replica, host) {
            mark("core.range_referred");
            host.counters.ranges_referred += 1;
            self.referred.entry(deputy.node).or_default().spend_kib(range.likely_bytes(), rate, now);
            let (Asker { session, gateway }, token) = (asker, host.out.token());
            let head = Box::new(range.head.clone());
            let referral = DeputyMessage::Referral { session, tag, deputy: deputy.node, token, head };
            host.out.send(gateway, Message::Deputy(referral));
            let order = Order::Read(Referred { gateway, token, range });
            host.out.post(replica.envelope(deputy), MemberMessage::Order(Box::new(order)));
        } else if is_spent && is_strained {
            mark("core.range_held_back");
            host.counters.busy_answers += 1;
            host.out.decline(asker, tag, Decline::Busy { retry_ms: super::BUSY_RETRY_MS });
        } else {
            if is_remote {
                host.reads.sent.spend_kib(range.likely_bytes(), rate, now);
            }
            let head = range.head.item;
            read(asker, tag, &head, Reading::Page { asker, tag, range }, host);
        }
    }

    fn deputy_for(
        &mut self,
        asker: Asker,
        is_strained: bool,
        replica: &Replica,
        host: &mut Host,
    ) -> Option<Member> {
        if !(understands(asker.gateway, host) && rule("core.ranges_are_referred")) {
            return None;
        }
        let (now, fit) = (host.now.elapsed, self.deputies.fit(replica, host));
        let offers =
            fit.into_iter().filter(|deputy| self.deputies.may_serve(deputy.node, asker.gateway, now));
        let offers = offers.map(|deputy| {
            let budget = self.referred.get(&deputy.node).copied().unwrap_or_default();
            let distance = Distance::between(deputy.node, asker.gateway, host);
            (budget.is_spent(host.tuning.ranges, now), distance, budget, deputy)
        });
        offers.min().filter(|(is_spent, ..)| !(*is_spent && is_strained)).map(|(.., deputy)| deputy)
    }
}

/// Answers from this node's disk, once the index has reached `head`.
pub(super) fn read(asker: Asker, tag: Tag, head: &keelway_format::Head, reading: Reading, host: &mut Host) {
    if !host.reads.has_room() {
        return host.out.decline(asker, tag, Decline::Busy { retry_ms: super::BUSY_RETRY_MS });
    }
    let epoch = host.epoch_of(head);
    host.reads.push(epoch, reading);
}
