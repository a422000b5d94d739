//! What a gateway does with grants and live pages, from members and from relays.

use crate::follows::SCOUT;
use crate::recent::log_of;
use crate::sessions::{Call, Open};
use crate::streams::{Step, Stream};
use crate::{Answer, Context, Gateway, Output, Way};
use keelway_flow::Stage;
use keelway_format::wire::{Query, Reply};
use keelway_format::{Era, Head, NsId, Page, Prefix, PublicKey, SealKey, Seq};
use keelway_marks::{mark, rule};
use keelway_peer::{Ask, Asker, OVERHEAD_BYTES, Outlook, Part, Question, Reader, Terms, ToMember, What};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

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
    pub(crate) fn on_grant(&mut self, from: (Prefix, PublicKey), reply: Reply, cx: Context<'_>) {
        if let Reply::Page { tag, .. } | Reply::Declined { tag, .. } = &reply
            && let Some(&call) = self.follows.sent.get(tag)
            && self.takes_arrears(from, call, &reply, cx)
        {
            return;
        }
        let is_awaited = matches!(&reply, Reply::Page { tag, .. } if self.follows.awaits(*tag));
        let started = is_awaited.then(|| self.start_stream(from, &reply, cx)).flatten();
        self.settle_grant(from, reply, cx);
        started.into_iter().for_each(|ns| self.advance(ns, cx));
    }

    /// Starts a namespace's stream, if this is a grant and no other follow of it stands granted.
    pub(crate) fn start_stream(
        &mut self,
        from: (Prefix, PublicKey),
        reply: &Reply,
        cx: Context<'_>,
    ) -> Option<NsId> {
        let Reply::Page { page: head, .. } = reply else { return None };
        let (ns, era) = log_of(head);
        if !head.runs.is_empty()
            || self.routes.source_of(ns, cx) != Some(from.1)
            || self.follows.has_audience(ns)
        {
            return None;
        }
        self.advance(ns, cx);
        self.follows.of(ns).next()?;
        self.heed(ns, from.1, era);
        let has_started = |call| self.sessions.get(call).is_some_and(|open| open.start.is_some());
        let resumes = self.follows.of(ns).any(has_started) && rule("gateway.streams_resume_at_their_cursor");
        let wanted = self.follows.returns.take_earliest(ns);
        self.follows.streams.start(head, resumes, wanted, cx.now);
        let had = self.follows.streams.cursor(ns).unwrap_or_default();
        if had < head.last() {
            self.time_gap(Stage::GapGrant, ns, cx);
        }
        self.witnesses.start(ns, from, had, &mut self.out, cx.now);
        Some(ns)
    }

    /// What another source has sent is not handed out again, since that one may have been left for a forgery.
    fn heed(&mut self, ns: NsId, source: PublicKey, era: Era) -> &mut Stream {
        if self.follows.streams.get(ns).is_some_and(|stream| (stream.source, stream.era) != (source, era)) {
            self.follows.recent.forget(ns);
            self.follows.relays.remove(&ns);
        }
        self.follows.streams.heed(ns, source, era)
    }

    fn settle_grant(&mut self, from: (Prefix, PublicKey), mut reply: Reply, cx: Context<'_>) {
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
        let is_behind = self.follows.streams.get(ns).is_some_and(Stream::is_behind);
        let had = self.follows.streams.cursor(ns).filter(|had| is_behind && *had < head.last());
        let is_resumed = |open: &Open| open.start.is_some_and(|start| Some(start) <= had);
        let is_resumed = self.sessions.get(call).is_some_and(is_resumed);
        let is_granted = self.settle(from, call, Answer::Page(head.head.item.size), cx);
        if is_granted && !is_resumed {
            self.out.reply(session, Reply::Page { tag, page: head.clone() });
            self.send_back(call, head, cx);
        }
        is_granted
    }

    /// Sends requests again because their member has changed. The follows among them go on where they were.
    pub(crate) fn resume(&mut self, calls: Vec<Call>, cx: Context<'_>) {
        for open in
            calls.iter().filter_map(|call| self.sessions.get(*call)).filter(|open| open.start.is_some())
        {
            self.follows.flush(open.ask.ns(), &mut self.out);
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
        let is_source = self.is_source(from, page, cx);
        if let Part::Live(leaves) = part {
            self.pass_on((from, is_source), page, terms, leaves, cx);
        }
        if is_source {
            let stage = if matches!(part, Part::Missed) { Stage::PageResent } else { Stage::PageDirect };
            self.out.time_page(stage, page, cx.wall);
            self.take_page(page, terms, true, cx);
            let committee = cx.directory.owner(page.head.item.ns).committee;
            self.routes.change(committee, |route| route.observe(from, outlook, &mut self.out, cx));
        }
    }

    /// The source and the cursor of a stream that has a granted follow.
    pub(crate) fn running(&self, ns: NsId, cx: Context<'_>) -> Option<(PublicKey, Seq)> {
        let (source, had) = (self.follows.streams.get(ns)?.source, self.follows.streams.cursor(ns)?);
        (self.follows.has_audience(ns) && self.routes.source_of(ns, cx) == Some(source))
            .then_some((source, had))
    }

    /// Takes a page that the source has sent or sealed. A stream with no granted follow stays where it is.
    pub(crate) fn take_page(&mut self, page: &Arc<Page>, terms: Terms, is_direct: bool, cx: Context<'_>) {
        let ns = page.head.item.ns;
        let Some((_, had)) = self.running(ns, cx) else { return };
        let Some(stream) = self.follows.streams.get(ns).filter(|stream| stream.era == terms.era) else {
            return;
        };
        let was_behind = stream.is_behind();
        if page.runs.is_empty() {
            self.end_expired(page, terms, cx);
        } else if page.last() <= had {
            // Its readers may have been left to ask for it.
            if !self.follows.recent.holds(log_of(page), page.first()) {
                self.hand_out(page, terms, cx);
            }
        } else if self.follows.streams.passes(page) {
            self.hand_out(page, terms, cx);
        } else {
            if !was_behind {
                self.time_gap(Stage::GapPage, ns, cx);
            }
            self.follows.streams.hold(page, terms, is_direct, cx.now);
            let age_ms = cx.wall.0.saturating_sub(page.head.item.time.0);
            self.follows.streams.allow_for(ns, Duration::from_millis(age_ms));
            self.advance(ns, cx);
        }
    }

    /// Takes all the steps that a stream can take now.
    pub(crate) fn advance(&mut self, ns: NsId, cx: Context<'_>) {
        while let Some((source, had)) = self.running(ns, cx) {
            let Some(step) = self.follows.streams.next(ns, cx.now) else { return };
            if matches!(&step, Step::Page(page, _) | Step::Head(page) if had < page.left.size()) {
                self.time_gap(Stage::GapLeft, ns, cx);
            }
            match step {
                Step::Page(page, terms) => self.hand_out(&page, terms, cx),
                Step::Head(head) => self.follows.publish(&head, &mut self.out, cx.now),
                Step::End { readers, is_short } => self.end_readers(source, ns, &readers, is_short, cx),
                Step::Ask { had, until } => {
                    let committee = cx.directory.owner(ns).committee;
                    self.out.tell_member(source, ToMember::Resend { committee, ns, had, until });
                }
            }
        }
        let ended = self.follows.streams.abandon(ns);
        if let Some(stream) = self.follows.streams.get(ns).filter(|_| !ended.is_empty()) {
            self.end_readers(stream.source, ns, &ended, true, cx);
        }
    }

    pub(crate) fn on_resent(
        &mut self,
        from: PublicKey,
        ns: NsId,
        had: Seq,
        end: Option<Arc<Page>>,
        cx: Context<'_>,
    ) {
        if let Some(stream) = self.follows.streams.get(ns).filter(|stream| stream.source == from) {
            let end = end.filter(|end| end.runs.is_empty() && log_of(end) == (ns, stream.era));
            self.follows.streams.answered(ns, had, end.as_ref());
            self.advance(ns, cx);
        }
    }

    /// Gives a live page to its readers. The news of every reader that it ends has come before it.
    fn hand_out(&mut self, page: &Arc<Page>, terms: Terms, cx: Context<'_>) {
        self.end_expired(page, terms, cx);
        self.out.time_page(Stage::PageHanded, page, cx.wall);
        if self.follows.has(page.head.item.ns) {
            self.follows.recent.keep(page, cx.now);
        }
        self.follows.publish(page, &mut self.out, cx.now);
        if !terms.is_public {
            // A private page is only for those who are granted now.
            self.follows.flush(page.head.item.ns, &mut self.out);
        }
    }

    /// The follows whose tokens a private page may have outlived are asked for again.
    fn end_expired(&mut self, page: &Page, terms: Terms, cx: Context<'_>) {
        let Head { ns, time, .. } = page.head.item;
        if !terms.is_public && rule("core.follows_end_with_tokens") {
            let latest = if rule("gateway.follows_end_at_a_doubtful_time") { terms.latest } else { time };
            let expired = self.follows.expired(ns, time, latest);
            // The stream may have counted this page, which they do not get.
            self.begin_gaps(&expired, page.left.size());
            self.resend(expired, cx);
        }
    }

    pub(crate) fn time_gap(&mut self, stage: Stage, ns: NsId, cx: Context<'_>) {
        let last =
            self.follows.streams.get(ns).and_then(|one| self.follows.recent.last_came_at((ns, one.era)));
        self.out.trace.ended(stage, last.unwrap_or(cx.now), cx.now);
    }

    /// A member has cut these readers off after an entry, which its relays may not have brought yet.
    pub(crate) fn on_ended(
        &mut self,
        from: PublicKey,
        ns: NsId,
        after: Seq,
        readers: Vec<Reader>,
        cx: Context<'_>,
    ) {
        if self.running(ns, cx).is_some_and(|(source, had)| source == from && had < after) {
            self.follows.streams.end(ns, after, readers, cx.now);
            self.advance(ns, cx);
        } else {
            self.end_readers(from, ns, &readers, false, cx);
        }
    }

    /// Their follows are asked for again, which brings them the reason.
    fn end_readers(
        &mut self,
        from: PublicKey,
        ns: NsId,
        readers: &[Reader],
        is_short: bool,
        cx: Context<'_>,
    ) {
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
        if is_short && rule("gateway.leaves_read_arrears") {
            self.move_on(ended, cx);
        } else {
            self.resend(ended, cx);
        }
    }

    fn pick_follows(&self, ns: NsId, pick: impl Fn(&Open) -> bool) -> Vec<Call> {
        self.follows.of(ns).filter(|call| self.sessions.get(*call).is_some_and(&pick)).collect()
    }

    pub(crate) fn on_terms(
        &mut self,
        from: PublicKey,
        ns: NsId,
        terms: Terms,
        (key, resumes, floor): (Option<SealKey>, Option<Seq>, Option<Seq>),
        cx: Context<'_>,
    ) {
        if self.follows.has(ns) && self.routes.source_of(ns, cx) == Some(from) {
            let stream = self.heed(ns, from, terms.era);
            (stream.key, stream.promised, stream.floor) = (key, resumes, floor);
            if terms.is_public {
                self.follows.crowds.entry(ns).or_default();
            }
        }
    }
}
