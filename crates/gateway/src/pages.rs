//! What a gateway does with grants and live pages, from members and from relays.

use crate::follows::SCOUT;
use crate::sessions::{Call, Open};
use crate::{Answer, Context, Gateway, Output, Way};
use keelway_flow::Stage;
use keelway_format::wire::{Query, Reply};
use keelway_format::{Head, NsId, Page, Prefix, PublicKey};
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, Asker, OVERHEAD_BYTES, Outlook, Part, Question, Reader, Terms, ToMember, What};
use std::collections::BTreeSet;
use std::sync::Arc;

impl Gateway {
    pub(crate) fn send_scouts(&mut self, cx: Context<'_>) {
        while let Some(ns) = self.follows.restless.pop_first() {
            let Some(member) = self.routes.source_of(ns, cx) else { continue };
            let tag = self.next_order();
            if self.follows.send_scout(ns, (member, tag), self.limits.give_up, cx) {
                self.out.counters.crowd_queries += 1;
                let what = What::Query(Arc::new(Question { ns, token: None, query: Query::Follow }));
                let ask = Ask {
                    is_checked: true,
                    asker: Asker::direct(self.out.me, SCOUT),
                    tag,
                    bytes: OVERHEAD_BYTES,
                    came_at: cx.now,
                    what,
                };
                let committee = cx.directory.owner(ns).committee;
                let pace = self.routes.of(committee).pace.unwrap_or_default();
                self.out.forward((committee, member), &ask, pace, cx.now);
            }
        }
    }

    /// Takes the answer to a follow or a scout.
    pub(crate) fn on_grant(&mut self, from: (Prefix, PublicKey), mut reply: Reply, cx: Context<'_>) {
        if let Reply::Page { tag, .. } | Reply::Declined { tag, .. } = &reply
            && let Some(&call) = self.follows.sent.get(tag)
            && self.takes_arrears(from, call, &reply, cx)
        {
            return;
        }
        if let Reply::Page { page, .. } = &reply
            && page.runs.is_empty()
            && self.routes.source_of(page.head.item.ns, cx) == Some(from.1)
        {
            let Head { ns, size, .. } = page.head.item;
            let is_alone = self.follows.audience(ns).next().is_none();
            self.follows.recent.grant_at(ns, size, is_alone);
            let had = self.follows.size(ns).unwrap_or(size);
            if is_alone && had < size {
                self.time_gap(Stage::GapGrant, ns, cx);
            }
            if self.follows.has(ns) && !self.follows.resumes.granted(from.1, page, had, cx.now) {
                self.follows.tell(page);
            }
            if self.follows.has(ns) && is_alone {
                let size = if self.follows.resumes.is_behind(ns) { had } else { size };
                self.witnesses.start(ns, from, size, &mut self.out, cx.now);
            }
        }
        let (Reply::Page { tag, .. } | Reply::Declined { tag, .. }) = &mut reply else { return };
        let Some(&call) = self.follows.sent.get(tag) else { return self.on_scout(from, reply, cx) };
        *tag = call.1;
        let Reply::Page { page, .. } = &reply else {
            self.on_answer(from, call.0, reply, cx);
            return;
        };
        self.grant(from, call, page, cx);
    }

    /// False if `from` was not asked. A follow that is being resumed gets the head with the entries before it.
    fn grant(
        &mut self,
        from: (Prefix, PublicKey),
        call @ (session, tag): Call,
        head: &Arc<Page>,
        cx: Context<'_>,
    ) -> bool {
        let ns = head.head.item.ns;
        let had = self.follows.size(ns).filter(|_| self.follows.resumes.is_behind(ns));
        let is_resumed = |open: &Open| open.start.is_some_and(|start| Some(start) <= had);
        let is_resumed = self.sessions.get(call).is_some_and(is_resumed);
        let is_granted = self.settle(from, call, Answer::Page(head.head.item.size), cx);
        if is_granted && !is_resumed {
            self.out.reply(session, Reply::Page { tag, page: head.clone() });
        }
        is_granted
    }

    /// Sends requests again because their member has changed. The follows among them go on where they were.
    pub(crate) fn resume(&mut self, calls: Vec<Call>, cx: Context<'_>) {
        for open in
            calls.iter().filter_map(|call| self.sessions.get(*call)).filter(|open| open.start.is_some())
        {
            self.follows.resumes.broke(open.ask.ns());
        }
        self.move_on(calls, cx);
    }

    fn on_scout(&mut self, from: (Prefix, PublicKey), reply: Reply, cx: Context<'_>) {
        let (Reply::Page { tag, .. } | Reply::Declined { tag, .. }) = reply else { return };
        let Some(ns) = self.follows.take_scout(from.1, tag) else { return };
        let Reply::Page { page, .. } = reply else {
            mark("core.scout_declined");
            self.follows.disband(ns, &mut self.out);
            return self.resend(self.pick_follows(ns, |open| open.way == Way::Rides), cx);
        };
        for call in self.follows.crowds[&ns].waiting.clone() {
            let open = self.sessions.get(call).expect("a rider leaves its crowd when it is closed");
            let came_before = open.order < tag || !rule("core.riders_get_fresh_heads");
            if came_before && self.grant(from, call, &page, cx) {
                mark("core.rider_granted");
                self.follows.leave_crowd(ns, call);
            } else {
                self.follows.restless.insert(ns);
            }
        }
    }

    /// Whether `from` is the member that this gateway follows the namespace at. If not, it is told to stop.
    pub(crate) fn is_source(&mut self, from: PublicKey, page: &Page, cx: Context<'_>) -> bool {
        let (ns, committee) = (page.head.item.ns, page.head.certificate.statement.committee);
        let is_source = self.follows.has(ns)
            && (self.routes.source_of(ns, cx) == Some(from) || !rule("gateway.pages_come_from_the_source"));
        if !is_source {
            self.out.tell_member(from, ToMember::Unfollow { committee, ns });
        } else if from != self.out.me {
            self.witnesses.brought(ns, page.last(), cx.now);
            self.out.outputs.push(Output::Expect(from));
        }
        is_source
    }

    pub(crate) fn on_page(
        &mut self,
        from: PublicKey,
        page: &Arc<Page>,
        (terms, part): (Terms, &Part),
        outlook: Outlook,
        cx: Context<'_>,
    ) {
        if self.is_source(from, page, cx) {
            let stage = if matches!(part, Part::Same) { Stage::PageResent } else { Stage::PageDirect };
            self.out.time_page(stage, page, cx.wall);
            self.pass_on(page, terms, part, cx);
            self.take_part(from, page.head.item.ns, part);
            self.hand_out(from, page, terms, cx);
            if let Part::Leaf(relay, _) = part {
                self.take_early(page.head.item.ns, *relay, cx);
            }
            let committee = cx.directory.owner(page.head.item.ns).committee;
            self.routes.change(committee, |route| route.observe(from, outlook, &mut self.out, cx));
        }
    }

    /// Gives a live page to its readers. The news of every reader that it ends has come before it.
    pub(crate) fn hand_out(&mut self, source: PublicKey, page: &Arc<Page>, terms: Terms, cx: Context<'_>) {
        let Head { ns, time, .. } = page.head.item;
        // The follows whose tokens a private page may have outlived are asked for again instead.
        if !terms.is_public && rule("core.follows_end_with_tokens") {
            let latest = if rule("gateway.follows_end_at_a_doubtful_time") { terms.latest } else { time };
            let expired = self.follows.expired(ns, time, latest);
            self.resend(expired, cx);
        }
        self.out.time_page(Stage::PageHanded, page, cx.wall);
        if self.follows.size(ns).is_some_and(|had| had < page.left.size())
            && page.left.size() > self.follows.recent.streamed(ns)
        {
            self.time_gap(if page.runs.is_empty() { Stage::GapLeft } else { Stage::GapPage }, ns, cx);
        }
        self.follows.recent.heed(ns, (source, terms.era));
        self.follows.recent.keep_live(page, cx.now);
        self.follows.publish(page, &mut self.out, cx.now);
        if !terms.is_public {
            // A private page is only for those who are granted now.
            self.follows.flush(ns, &mut self.out);
        }
    }

    pub(crate) fn time_gap(&mut self, stage: Stage, ns: NsId, cx: Context<'_>) {
        self.out.trace.ended(stage, self.follows.recent.last_came_at(ns).unwrap_or(cx.now), cx.now);
    }

    /// A member has cut these readers off. They are asked for again, which brings them the reason.
    pub(crate) fn on_ended(&mut self, from: PublicKey, ns: NsId, readers: &[Reader], cx: Context<'_>) {
        let readers: BTreeSet<_> = readers.iter().collect();
        let is_private = readers.contains(&None)
            && self.routes.source_of(ns, cx) == Some(from)
            && rule("core.riders_end_with_publicity");
        if is_private {
            self.follows.disband(ns, &mut self.out);
        }
        let is_named = |open: &Open| open.follower().is_some_and(|key| readers.contains(&key));
        let is_ended = |open: &Open| {
            (is_private && open.way == Way::Rides) || (open.sent_to == Some(from) && is_named(open))
        };
        let ended = self.pick_follows(ns, is_ended);
        // This news may have overtaken a relay's last pages, which the readers are owed.
        if self.follows.relays.contains_key(&ns) && rule("gateway.leaves_read_arrears") {
            self.move_on(ended, cx);
        } else {
            self.resend(ended, cx);
        }
    }

    fn pick_follows(&self, ns: NsId, pick: impl Fn(&Open) -> bool) -> Vec<Call> {
        self.follows.of(ns).filter(|call| self.sessions.get(*call).is_some_and(&pick)).collect()
    }

    pub(crate) fn on_terms(&mut self, from: PublicKey, ns: NsId, terms: Terms, cx: Context<'_>) {
        if self.follows.has(ns) && self.routes.source_of(ns, cx) == Some(from) {
            self.follows.recent.heed(ns, (from, terms.era));
            if terms.is_public {
                self.follows.crowds.entry(ns).or_default();
            }
        }
    }
}
