//! Open writes, from draft to outcome.
//!
//! A write is only ever sent again as the same bytes, so it lands at most once. The one exception
//! is a draft whose bytes a committee has certified dead.

mod batches;

use crate::api::{Draft, Event, Id};
use crate::brakes::Brakes;
use crate::calls::{Calls, NEVER, Stage};
use crate::drafted::Drafted;
use crate::eras::Height;
use crate::gathering::{Allowed, Callers, Rival, is_only_for_batches};
use crate::held::Held;
use crate::job::Work;
use crate::link::{Fault, Link};
use crate::outcome::{Doubt, Outcome, Written};
use crate::receipt::{HeldReceipt, Receipts};
use crate::view::View;
use crate::writer::{Writer, sent_successors_outcome, unsent_successors_outcome};
use keelway_flow::{Room, Size};
use keelway_format::wire::{Request, Tag, Verdicts};
use keelway_format::{
    Action, Decline, Hash, Hashed, Network, NotYet, NsId, Order, Predecessor, Prefix, Receipt, Refusal, Time,
    Verdict, Write, WriteId, check_writes, limits,
};
use keelway_marks::{mark, rule};
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

/// Drafts in one signing job.
const SIGN_TOGETHER: usize = 64;
/// About what an open write takes beside its action.
const OVERHEAD_BYTES: usize = 768;
/// How many writes are remembered after they were given up.
const MOST_GIVEN_UP: usize = 1024;
/// The longest that a takeover waits to hear its era.
const ERA_WITHIN: Duration = Duration::from_secs(10);

pub(crate) struct Open {
    callers: Callers,
    writer: Option<Id>,
    bytes: usize,
    draft: Option<Box<Drafted>>,
    signed: Option<(Write, Hash)>,
}

impl Open {
    /// Its namespace, if a brake may hold it. A change of policy passes, and an ordered writer paces itself.
    fn brakable(&self) -> Option<NsId> {
        let body = &self.signed.as_ref()?.0.body;
        (self.writer.is_none() && matches!(body.action, Action::Data { .. })).then_some(body.ns)
    }
}

#[derive(Default)]
pub(crate) struct Writes {
    pub calls: Calls<Open>,
    writers: BTreeMap<Id, Writer>,
    /// The writers that may have something to send.
    stirred: BTreeSet<Id>,
    /// Those that may have gathered something.
    gathering: BTreeSet<Id>,
    allowed: Allowed,
    unsigned: Vec<Tag>,
    /// The takeovers that wait to hear which era their namespace is in, and the ordered writes behind them.
    awaiting_era: BTreeMap<NsId, Vec<Tag>>,
    /// The namespaces whose eras are yet to be asked for, each with the time at which to give that up.
    pub era_questions: Vec<(NsId, Duration)>,
    /// The same for their times. Their drafts wait as for an era.
    pub time_questions: Vec<(NsId, Duration)>,
    /// Until when the submitted writes that follow others rest. Each with a back-off of its own would mostly come before
    /// its predecessor.
    chains_rest: Duration,
    brakes: Brakes,
    held: Held,
    /// The latest writes that were given up unanswered. Their verdicts may yet come, in one proof with others.
    given_up: BTreeMap<Tag, (NsId, Hash)>,
    /// A namespace's data is one flow, and its changes of policy are another.
    room: Room<(NsId, bool)>,
}

impl Writes {
    pub fn submit(&mut self, link: &mut Link, id: Id, write: Write, timeout: Duration) {
        let bytes = write.encoded_len() + OVERHEAD_BYTES;
        if let Err(why) = check_form(link, &write) {
            let written = Written { write: Some(write), ..Written::bare(Outcome::Refused(why)) };
            return link.emit(Event::Written(id, written));
        }
        let (tag, hash) = (link.tag(), write.hash());
        let open =
            Open { callers: Callers::One(id), writer: None, bytes, draft: None, signed: Some((write, hash)) };
        self.calls.insert(tag, open, link.after(timeout), Stage::Held);
        self.find_room(link, tag);
        self.calls.set(tag, Stage::Queued);
    }

    pub fn draft(&mut self, link: &mut Link, id: Id, draft: Draft, writer: Option<Id>, timeout: Duration) {
        let (ns, drafted) = (draft.ns, Drafted::new(draft, link.lived()));
        if drafted.era.is_none() {
            self.ask_for_era(link, ns, timeout / 2);
        }
        let give_up = link.after(timeout);
        let tag = self.enlist(link, Open::drafted(Callers::One(id), writer, drafted), give_up);
        self.find_room(link, tag);
    }

    fn ask_for_era(&mut self, link: &Link, ns: NsId, within: Duration) {
        self.awaiting_era.entry(ns).or_insert_with(|| {
            self.era_questions.push((ns, link.after(within.min(ERA_WITHIN))));
            Vec::new()
        });
    }

    /// The question for a namespace's era has been answered or given up. An era that is too old only holds a write back.
    pub fn era_settled(&mut self, link: &Link, ns: NsId) {
        for tag in self.awaiting_era.remove(&ns).unwrap_or_default() {
            if let Some(drafted) = self.calls.get_mut(tag).and_then(|call| call.what.draft.as_mut()) {
                drafted.era.get_or_insert(link.trust.era(ns));
                self.unsigned.push(tag);
            }
        }
    }

    pub fn open_writer(&mut self, id: Id, writer: Writer) {
        self.writers.insert(id, writer);
    }

    pub fn close_writer(&mut self, id: Id) {
        if let Some(writer) = self.writers.get_mut(&id) {
            writer.closed = true;
            self.stirred.insert(id);
        }
    }

    pub fn append(&mut self, link: &mut Link, id: Id, writer: Id, action: Action, timeout: Duration) {
        let outcome = match self.writers.get(&writer) {
            Some(Writer { broken: None, closed: false, .. }) => {
                return self.gather(link, id, writer, action, timeout);
            }
            Some(Writer { broken: Some(outcome), .. }) => *outcome,
            _ => Outcome::Unknown(Doubt::Stopped),
        };
        link.emit(Event::Written(id, Written::bare(outcome)));
    }

    pub fn signed(&mut self, link: &mut Link, writes: Vec<(Tag, Write, Hash)>) {
        for (tag, write, hash) in writes {
            let Some(call) = self.calls.get_mut(tag) else { continue };
            let form = check_form(link, &write);
            call.what.signed = Some((write, hash));
            match (form, call.what.writer) {
                (Err(why), _) => self.finish(link, tag, Outcome::Refused(why), None),
                (Ok(()), Some(writer)) => drop(self.stirred.insert(writer)),
                (Ok(()), None) => self.calls.set(tag, Stage::Queued),
            }
        }
    }

    pub fn has_unsigned(&self) -> bool {
        !self.unsigned.is_empty()
    }

    pub fn has_ordered_under_way(&self) -> bool {
        self.writers.values().any(|writer| writer.unsent.len() < writer.open.len())
    }

    /// The namespace of an open write.
    pub fn ns(&self, tag: Tag) -> Option<NsId> {
        Some(self.calls.get(tag)?.what.signed.as_ref()?.0.body.ns)
    }

    /// Takes verdicts whose certificate's signatures are checked.
    pub fn judged(&mut self, link: &mut Link, view: &mut View, reply: Verdicts) -> Result<(), Fault> {
        let Verdicts { verdicts, proof, certificate } = reply;
        let receipts = verdicts.iter().map(|judged| {
            let open = self.calls.get(judged.tag).and_then(|call| call.what.signed.as_ref());
            let open = open.map(|(write, hash)| (write.body.ns, *hash));
            let (ns, write) = open.or_else(|| self.given_up.remove(&judged.tag))?;
            Some((judged.position, Receipt { ns, write, verdict: judged.verdict }))
        });
        let Some(receipts) = receipts.collect::<Option<Vec<_>>>() else {
            // The proof takes in a write that is forgotten, so it cannot be checked. Asking
            // again gets the others one of their own.
            mark("protocol.verdict-for-closed-write");
            verdicts.iter().for_each(|judged| self.retry(link, judged.tag, Doubt::NoAnswer, 0));
            return Ok(());
        };
        if rule("client-checks-receipts") {
            let items = receipts.iter().map(|(position, receipt)| (*position, receipt));
            certificate.covers(items, &proof).map_err(Fault::lie)?;
        }
        let check_era = |(_, receipt): &(u32, Receipt)| link.trust.check_era(&certificate, receipt.ns);
        receipts.iter().try_for_each(check_era).map_err(Fault::unproven)?;
        link.progressed();
        let era = certificate.statement.era();
        let batch = Arc::new(Receipts { receipts, proof, certificate });
        for (at, judged) in verdicts.iter().enumerate() {
            match judged.verdict {
                Verdict::Saved(first) => {
                    let signed = self.calls.get(judged.tag).and_then(|call| call.what.signed.as_ref());
                    let size =
                        first + signed.map_or(1, |(write, _)| u64::from(write.body.action.entries())) - 1;
                    view.raise(batch.receipts[at].1.ns, Height { era, size });
                }
                // Its rival is saved, and has yet to be told so.
                Verdict::Refused(Refusal::Conflict { .. }) if self.has_open_rival(judged.tag) => {
                    self.wait_turn(link, judged.tag, Doubt::NoAnswer, 0);
                    continue;
                }
                Verdict::Refused(Refusal::Expired { now }) => {
                    link.clock.certify(link.now, batch.certificate.statement.committee, now);
                    if self.sign_again(link, judged.tag) {
                        continue;
                    }
                }
                Verdict::Refused(Refusal::SeqPassed { .. }) if self.only_asks(judged.tag) => {
                    self.finish(link, judged.tag, Outcome::Refused(Refusal::ClosingTimePast), None);
                    continue;
                }
                Verdict::Refused(_) => {}
            }
            self.finish(
                link,
                judged.tag,
                judged.verdict.into(),
                Some(HeldReceipt { batch: batch.clone(), at }),
            );
        }
        Ok(())
    }

    pub fn declined(&mut self, link: &mut Link, tag: Tag, why: Decline) -> Result<(), Fault> {
        let sent = self.calls.get(tag).filter(|call| call.stage() == Stage::Sent);
        let Some((write, _)) = sent.and_then(|call| call.what.signed.as_ref()) else { return Ok(()) };
        match why {
            Decline::Invalid(claimed) if !rule("client-checks-invalid") => {
                self.finish(link, tag, Outcome::Refused(claimed), None);
            }
            Decline::Invalid(Refusal::Malformed) if write.body.asks_for_span() => {
                self.finish(link, tag, Outcome::NotYet(NotYet::NetworkOutdated), None);
            }
            Decline::Invalid(_) => match check_writes([Hashed::new(write.clone())].iter())[..] {
                [Err(why)] => self.finish(link, tag, Outcome::Refused(why), None),
                _ => return Err(Fault::lie("it called a valid write invalid")),
            },
            Decline::NotYet(NotYet::PredecessorMissing) => self.wait_turn(link, tag, Doubt::NoAnswer, 0),
            Decline::NotYet(_) if self.has_open_rival(tag) => self.wait_turn(link, tag, Doubt::NoAnswer, 0),
            Decline::NotYet(_)
                if self.has_saved_successor(tag) || matches!(self.rival(tag), Some(Rival::Lost)) =>
            {
                self.retry(link, tag, Doubt::NoAnswer, 0)
            }
            Decline::NotYet(why)
                if is_only_for_batches(why) && matches!(self.rival(tag), Some(Rival::Unsent)) =>
            {
                self.send_rival(link, tag)
            }
            Decline::NotYet(why @ NotYet::Forgotten) => {
                let ns = write.body.ns;
                if !self.drop_predecessor(link, tag) {
                    // The log's time may be far ahead of every clock, and the next write must be signed by it.
                    if self.time_questions.iter().all(|(asked, _)| *asked != ns) {
                        self.time_questions.push((ns, link.after(ERA_WITHIN)));
                    }
                    self.finish(link, tag, Outcome::NotYet(why), None);
                }
            }
            Decline::NotYet(why) => {
                if let NotYet::DeadlineTooFar { now } = why {
                    slow_clock(link, write.body.ns, now);
                }
                self.finish(link, tag, Outcome::NotYet(why), None);
            }
            Decline::Busy { retry_ms } => {
                let is_full = limits::FULL_HINTS_MS.contains(&retry_ms);
                if let Some(ns) = sent.and_then(|call| call.what.brakable()).filter(|_| is_full) {
                    self.brakes.refused(link, ns);
                }
                self.wait_turn(link, tag, Doubt::Busy, retry_ms);
            }
            Decline::Unavailable => self.retry(link, tag, Doubt::Unavailable, 0),
            _ => return Err(Fault::lie("it answered a write as if it were a read")),
        }
        Ok(())
    }

    /// The node says that these committees are full.
    pub fn held(&mut self, link: &Link, committees: &[Prefix]) {
        let is_held = |ns| {
            // A child that the client knows of is not its parent.
            let known = link.trust.committee(ns);
            committees.iter().take(limits::HELD_COMMITTEES).any(|one| one.covers(ns) && !one.is_above(&known))
        };
        self.held.hear(link, &mut self.calls, |open| {
            open.signed.as_ref().is_some_and(|(write, _)| is_held(write.body.ns))
        });
    }

    /// Gives every open write the outcome `Unknown`, with its bytes if it was signed.
    pub fn stop(&mut self, link: &mut Link) {
        self.draft_due(link, NEVER);
        for tag in self.calls.tags() {
            self.finish(link, tag, Outcome::Unknown(Doubt::Stopped), None);
        }
    }

    pub fn give_up(&mut self, link: &mut Link, ids: &BTreeSet<Id>) {
        self.draft_due(link, NEVER);
        for tag in self.calls.tags() {
            let Some(Open { callers, writer, .. }) = self.calls.get(tag).map(|call| &call.what) else {
                continue;
            };
            if callers.any(|id| ids.contains(id)) || writer.is_some_and(|writer| ids.contains(&writer)) {
                self.finish(link, tag, Outcome::Unknown(Doubt::Busy), None);
            }
        }
    }

    /// Counts a write that has just been opened. If there is no room, it or others are given up.
    fn find_room(&mut self, link: &mut Link, tag: Tag) {
        let (leaving, doubt) =
            self.enter_room(link, tag).map_or((vec![tag], Doubt::Overloaded), |others| (others, Doubt::Busy));
        leaving.into_iter().for_each(|tag| self.finish(link, tag, Outcome::Unknown(doubt), None));
    }

    /// Returns the writes that should leave for this one, or None if it should itself.
    fn enter_room(&mut self, link: &Link, tag: Tag) -> Option<Vec<Tag>> {
        let open = &self.calls.get(tag)?.what;
        let (ns, action) = match (&open.draft, &open.signed) {
            (Some(drafted), _) => (drafted.draft.ns, &drafted.draft.action),
            (None, Some((write, _))) => (write.body.ns, &write.body.action),
            (None, None) => unreachable!("a write is opened as a draft or signed"),
        };
        let (flow, bytes) = ((ns, matches!(action, Action::Data { .. })), link.tuning.open_write_bytes);
        let size = Size { bytes, spare_bytes: bytes / 4 };
        let leaving = self.room.make_way(&flow, open.bytes, size);
        self.room.enter(tag, flow, open.bytes, size);
        leaving
    }

    /// The connection is gone.
    pub fn rewind(&mut self) {
        for (id, writer) in &mut self.writers {
            writer.rewind();
            writer.open.iter().for_each(|tag| self.calls.set(*tag, Stage::Held));
            self.stirred.insert(*id);
        }
        self.calls.rewind();
        self.brakes.rewind();
        self.held = Held::default();
    }

    pub fn poll(&mut self, link: &mut Link) {
        let now = link.now.elapsed;
        self.draft_due(link, now);
        while let Some((tag, doubt)) = self.calls.next_expired(now) {
            self.finish(link, tag, Outcome::Unknown(doubt), None);
        }
        if link.node().is_none() {
            return self.unsigned.retain(|tag| self.calls.get(*tag).is_some());
        }
        self.sign(link);
        while let Some(tag) = self.calls.next_queued() {
            let ns = self.brakes.are_on().then(|| self.calls.get(tag)?.what.brakable()).flatten();
            if ns.is_some_and(|ns| self.brakes.holds(link, ns, tag)) {
                self.calls.hold_back(tag);
            } else {
                send(&mut self.calls, link, tag);
            }
        }
        self.brakes.release(now, |tag| send(&mut self.calls, link, tag));
        self.stirred.retain(|id| {
            let Some(writer) = self.writers.get_mut(id) else { return false };
            if !writer.may_send(now) {
                return true;
            }
            while writer.unsent.first().is_some_and(|tag| send(&mut self.calls, link, *tag)) {
                writer.unsent.pop_first();
            }
            if writer.closed && writer.open.is_empty() && writer.gathered.ids.is_empty() {
                self.writers.remove(id);
            }
            false
        });
        self.held.poll(link, &self.calls);
    }

    pub fn deadline(&self) -> Duration {
        let pauses = self.stirred.iter().filter_map(|id| self.writers.get(id)).map(Writer::deadline);
        let lingers = self.gathering.iter().filter_map(|id| Some(self.writers.get(id)?.gathered.due_at));
        pauses
            .chain(lingers)
            .min()
            .unwrap_or(NEVER)
            .min(self.calls.deadline())
            .min(self.brakes.deadline())
            .min(self.held.deadline())
    }

    fn only_asks(&self, tag: Tag) -> bool {
        self.calls.get(tag).and_then(|call| call.what.draft.as_ref()).is_some_and(|drafted| drafted.only_asks)
    }

    /// Whether a later write of its writer is saved, which could only land after it.
    fn has_saved_successor(&self, tag: Tag) -> bool {
        let writer = self.calls.get(tag).and_then(|call| self.writers.get(&call.what.writer?));
        writer.is_some_and(|writer| writer.saved.range(tag..).next().is_some())
    }

    fn has_open_rival(&self, tag: Tag) -> bool {
        matches!(self.rival(tag), Some(Rival::Sent(_)))
    }

    /// Gives a draft a tag, at the end of its writer's order.
    fn enlist(&mut self, link: &mut Link, open: Open, give_up: Duration) -> Tag {
        let tag = link.tag();
        if let Some(writer) = open.writer.and_then(|id| self.writers.get_mut(&id)) {
            writer.open.insert(tag);
            writer.unsent.insert(tag);
        }
        let may_wait = open.draft.as_ref().filter(|drafted| drafted.era.is_none() || open.writer.is_some());
        let awaiting = may_wait.and_then(|drafted| self.awaiting_era.get_mut(&drafted.draft.ns));
        awaiting.unwrap_or(&mut self.unsigned).push(tag);
        self.calls.insert(tag, open, give_up, Stage::Held);
        tag
    }

    fn sign(&mut self, link: &mut Link) {
        for tags in std::mem::take(&mut self.unsigned).chunks(SIGN_TOGETHER) {
            let mut bodies = Vec::with_capacity(tags.len());
            for &tag in tags {
                let after = self.predecessor(tag);
                let Some(drafted) = self.calls.get_mut(tag).and_then(|call| call.what.draft.as_mut()) else {
                    continue;
                };
                let ns = drafted.draft.ns;
                if link.clock.is_far_behind(link.now, ns) && rule("protocol.slow_clocks_ask_first") {
                    let ask = || {
                        self.time_questions.push((ns, link.after(ERA_WITHIN)));
                        Vec::new()
                    };
                    self.awaiting_era.entry(ns).or_insert_with(ask).push(tag);
                    continue;
                }
                match drafted.body(link, after) {
                    Ok(body) => bodies.push((tag, drafted.draft.key.clone(), body)),
                    Err(why) => self.finish(link, tag, Outcome::Refused(why), None),
                }
            }
            link.run(Work::Sign(bodies));
        }
    }

    /// The write before this one in its writer.
    fn predecessor(&self, tag: Tag) -> Option<Predecessor> {
        let writer = self.writers.get(&self.calls.get(tag)?.what.writer?)?;
        let Some(before) = writer.open.range(..tag).next_back() else {
            return writer.last_saved.map(|id| Predecessor { id, signing: None });
        };
        let before = self.calls.get(*before)?;
        before.what.draft.as_ref()?.as_predecessor()
    }

    /// Signs a write again without its predecessor, if that was reported saved so long ago that it may be forgotten.
    /// It keeps its ID, so it lands only once whatever a node has said.
    fn drop_predecessor(&mut self, link: &mut Link, tag: Tag) -> bool {
        let Some(open) = self.calls.get(tag).map(|call| &call.what) else { return false };
        let (Some((write, _)), Some(drafted), Some(writer)) = (&open.signed, &open.draft, open.writer) else {
            return false;
        };
        let now = link.clock.for_deadline(link.now, write.body.ns);
        let is_old = |id: &WriteId| id.deadline().plus_ms(keelway_format::limits::TRIMMED_IDS_KEPT_MS) < now;
        let saved = self.writers.get(&writer).and_then(|writer| writer.last_saved).filter(is_old);
        if saved.is_none()
            || saved != write.body.order.predecessor().map(|before| before.id)
            || !rule("protocol.idle_writers_go_on")
        {
            return false;
        }
        let order =
            write.body.order.nonce().map_or(Order::Free, |nonce| Order::Signing { nonce, after: None });
        let again = (tag, drafted.draft.key.clone(), keelway_format::Body { order, ..write.body.clone() });
        self.wait_turn(link, tag, Doubt::NoAnswer, 0);
        self.calls.get_mut(tag).into_iter().for_each(|call| call.what.signed = None);
        link.run(Work::Sign(vec![again]));
        true
    }

    /// Starts afresh with a draft that expired before its time, and with all that waited for it.
    fn sign_again(&mut self, link: &mut Link, tag: Tag) -> bool {
        let Some(open) = self.calls.get_mut(tag).map(|call| &mut call.what) else { return false };
        if matches!(open.callers, Callers::Batch(_))
            || !open.draft.as_mut().is_some_and(|drafted| drafted.may_sign_again(link.lived()))
        {
            return false;
        }
        mark("protocol.signed-again");
        let writer = open.writer;
        for tag in std::iter::once(tag).chain(self.cut(writer, tag)) {
            let Some(mut call) = self.calls.remove(tag) else { continue };
            self.drop_rival(link, &mut call.what.callers);
            link.send(Request::Cancel { tag });
            self.room.leave(tag, call.what.bytes);
            let give_up = call.give_up();
            let tag = self.enlist(link, Open { signed: None, ..call.what }, give_up);
            self.find_room(link, tag);
        }
        true
    }

    /// Takes a write and those behind it out of their writer, and returns those behind it.
    fn cut(&mut self, writer: Option<Id>, tag: Tag) -> BTreeSet<Tag> {
        let Some(writer) = writer.and_then(|id| self.writers.get_mut(&id)) else { return BTreeSet::new() };
        writer.unsent.split_off(&tag);
        let mut behind = writer.open.split_off(&tag);
        behind.remove(&tag);
        behind
    }

    /// A node that turns some writes away while it saves others is busy, not broken. Leaving it would send
    /// every open write again, to a node that has the same leader.
    fn wait_turn(&mut self, link: &mut Link, tag: Tag, doubt: Doubt, hint_ms: u32) {
        if link.is_progressing() {
            self.calls.excuse(tag);
        }
        self.retry(link, tag, doubt, hint_ms);
    }

    fn retry(&mut self, link: &mut Link, tag: Tag, doubt: Doubt, hint_ms: u32) {
        let Some(call) = self.calls.get_mut(tag).filter(|call| call.stage() == Stage::Sent) else { return };
        call.doubt = doubt;
        let stage = match call.what.writer.and_then(|id| Some((id, self.writers.get_mut(&id)?))) {
            Some((id, writer)) => {
                writer.turned_away(link, tag, hint_ms);
                self.stirred.insert(id);
                Stage::Held
            }
            None if call
                .what
                .signed
                .as_ref()
                .is_some_and(|(write, _)| write.body.order.predecessor().is_some()) =>
            {
                if self.chains_rest <= link.after(Duration::ZERO) {
                    self.chains_rest = link.backoff(call.tries, hint_ms);
                }
                Stage::Resting(self.chains_rest)
            }
            None => Stage::Resting(link.backoff(call.tries, hint_ms)),
        };
        call.tries += 1;
        self.calls.set(tag, stage);
    }

    fn finish(&mut self, link: &mut Link, tag: Tag, outcome: Outcome, receipt: Option<HeldReceipt>) {
        let Some((callers, written, writer)) = self.close(link, tag, outcome, receipt) else { return };
        match callers {
            Callers::Asking(ns) => return self.allowed.hear(link, ns, outcome),
            Callers::Batch(batch) => return self.hear_rival(link, batch, written),
            Callers::One(_) | Callers::Gathered(..) => {}
        }
        let Some((writer_id, writer)) = writer.and_then(|id| Some((id, self.writers.get_mut(&id)?))) else {
            return callers.tell(link, written);
        };
        self.stirred.insert(writer_id);
        if let Outcome::Saved(_) = outcome {
            return writer.report_saved(link, tag, callers, written);
        }
        callers.tell(link, written);
        for (callers, written) in writer.saved.split_off(&tag).into_values() {
            // Only a doubt can come before a saved write. The caller goes back to the first doubt.
            let outcome = if let Outcome::Unknown(_) = outcome { outcome } else { written.outcome };
            let receipt = written.receipt.filter(|_| outcome == written.outcome);
            callers.tell(link, Written { outcome, receipt, ..written });
        }
        mark("protocol.writer-broken");
        writer.broken = Some(unsent_successors_outcome(outcome));
        let gathered = writer.gathered.take(link);
        for tag in self.cut(Some(writer_id), tag) {
            let Some(call) = self.calls.get_mut(tag) else { continue };
            let was_sent = call.was_sent();
            let outcome = match &call.what.signed {
                Some((write, _)) if was_sent => sent_successors_outcome(outcome, &write.body.action),
                _ => {
                    // Bytes that nobody is given can never land.
                    call.what.signed = None;
                    unsent_successors_outcome(outcome)
                }
            };
            if let Some((callers, written, _)) = self.close(link, tag, outcome, None) {
                callers.tell(link, written);
            }
        }
        for id in gathered.ids {
            link.emit(Event::Written(id, Written::bare(unsent_successors_outcome(outcome))));
        }
    }

    /// Closes one write, and returns what to tell its caller, and its writer.
    fn close(
        &mut self,
        link: &mut Link,
        tag: Tag,
        outcome: Outcome,
        receipt: Option<HeldReceipt>,
    ) -> Option<(Callers, Written, Option<Id>)> {
        let call = self.calls.remove(tag)?;
        if call.stage() == Stage::Sent && receipt.is_none() {
            link.send(Request::Cancel { tag });
            let signed = call.what.signed.as_ref();
            self.given_up.extend(signed.map(|(write, hash)| (tag, (write.body.ns, *hash))));
            if self.given_up.len() > MOST_GIVEN_UP {
                self.given_up.pop_first();
            }
        }
        if let Some((write, _)) = call.what.signed.as_ref().filter(|_| call.stage() != Stage::Held) {
            self.brakes.closed(link, write.body.ns, tag);
        }
        let Open { mut callers, writer, bytes, signed, .. } = call.what;
        self.drop_rival(link, &mut callers);
        self.room.leave(tag, bytes);
        Some((
            callers,
            Written { write: signed.map(|(write, _)| write), receipt, ..Written::bare(outcome) },
            writer,
        ))
    }
}

/// A node's word may set the clock back, which is harmless, and never forward.
fn slow_clock(link: &mut Link, ns: NsId, time: Time) {
    if time < link.clock.for_deadline(link.now, ns) {
        link.clock.correct_deadlines(link.now, link.trust.committee(ns), time);
    }
}

/// Sends a write, unless it is still being signed.
fn send(calls: &mut Calls<Open>, link: &mut Link, tag: Tag) -> bool {
    let Some((write, _)) = calls.get(tag).and_then(|call| call.what.signed.as_ref()) else { return false };
    link.send(Request::Write { tag, write: write.clone() });
    calls.send(tag, link.now.elapsed);
    true
}

/// All that the bytes show without checking a signature.
fn check_form(link: &Link, write: &Write) -> Result<(), Refusal> {
    write.check_form()?;
    let network = link.trust.network();
    match &write.body.action {
        Action::Create(first) if first.network != Network::Id(network) && write.body.ns != network => {
            Err(Refusal::WrongNetwork)
        }
        _ if !write.is_sendable() => Err(Refusal::Malformed),
        _ => Ok(()),
    }
}
