//! The entries that a lagging member lacks, cut into steps of which several are asked for at once.
//!
//! A source answers with as much of the start of a step as one message takes. So a step is sized from
//! the answers so far to come whole, and what is left over is asked for again. Answers are taken in order.
//!
//! The remains of trimmed entries cannot be cut beforehand, since each part says where the next begins. So one question
//! asks for several parts, which the source reads and sends one after another.

use crate::Tuning;
use crate::host::Outbox;
use crate::messages::batch::Batch;
use crate::messages::copies::End;
use crate::messages::peer::{Got, Span, Want};
use keelway_format::{NsId, Seq};
use keelway_marks::{mark, rule};
use keelway_store::{Remains, RemainsCursor};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Fewer steps are kept out while answers take this much longer than the quickest.
const PROMPT: Duration = Duration::from_millis(500);
/// The place of a step that is never taken, as when its catch-up breaks off, is free again after this.
const PLACE_LAPSES: Duration = Duration::from_secs(5);

/// The steps that all of a node's catch-ups have out beyond their first, each with its token and its time.
#[derive(Default)]
pub(crate) struct Lookahead(Vec<(u64, Duration)>);

#[derive(Default)]
pub(super) struct Fetches {
    steps: VecDeque<Step>,
    /// What comes after the steps.
    unasked: VecDeque<Span>,
    /// How many steps may be out beside the first.
    ahead: usize,
    /// The size of an entry in the latest answer.
    entry_bytes: Option<usize>,
    /// Where the copy of what is left of the first span's trimmed entries goes on.
    cursor: Option<RemainsCursor>,
    /// The parts that were asked for after the first step's, with no spans of their own. The source may have fewer.
    parts: VecDeque<Step>,
    /// How many such parts the next question may ask for.
    parts_ahead: usize,
    /// The quickest answer to a question of the survey, which is mostly distance.
    round_trip: Option<Duration>,
}

#[derive(Default)]
struct Step {
    spans: VecDeque<Span>,
    /// The token, and when it was sent.
    asked: Option<(u64, Duration)>,
    /// For a step ahead, the bytes that were expected and counted against the node's rate.
    paid: usize,
    answer: Option<Got>,
    is_late: bool,
}

impl Fetches {
    pub fn add(&mut self, spans: Vec<Span>) {
        self.unasked.extend(spans);
    }

    pub fn is_done(&self) -> bool {
        self.steps.is_empty() && self.unasked.is_empty()
    }

    pub fn is_all_asked(&self) -> bool {
        self.unasked.is_empty()
    }

    pub fn is_owed_an_answer(&self) -> bool {
        self.steps.iter().any(|step| step.asked.is_some() && step.answer.is_none())
    }

    pub fn first(&self) -> Option<&Span> {
        self.steps.front().map_or(self.unasked.front(), |step| step.spans.front())
    }

    /// The namespaces that it has yet to copy, in order. One may come several times in a row.
    pub fn namespaces(&self) -> impl Iterator<Item = NsId> + Clone {
        self.steps.iter().flat_map(|step| &step.spans).chain(&self.unasked).map(|span| span.ns)
    }

    pub fn measured(&mut self, round_trip: Duration) {
        self.round_trip = Some(self.round_trip.map_or(round_trip, |known| known.min(round_trip)));
    }

    /// The next question that there is room for, and the bytes to count for it now.
    pub fn ask(
        &mut self,
        token: u64,
        now: Duration,
        (lookahead, out): (&mut Lookahead, &mut Outbox),
        tuning: &Tuning,
    ) -> Option<(Want, usize)> {
        if self.steps.front().is_none_or(|first| first.asked.is_some()) {
            lookahead.0.retain(|(_, since)| now < *since + PLACE_LAPSES);
            let has_room = self.steps.len() <= self.ahead && lookahead.0.len() < tuning.catch_up_steps_ahead;
            if self.unasked.is_empty() || !(self.steps.is_empty() || (has_room && rule("core.steps_overlap")))
            {
                return None;
            }
            if !self.steps.is_empty() {
                mark("core.step_ahead");
                lookahead.0.push((token, now));
            }
            let spans = self.cut(self.step_entries(tuning));
            self.steps.push_back(Step { spans, ..Step::default() });
        }
        let (at, step) = self.steps.iter_mut().enumerate().find(|(_, step)| step.asked.is_none())?;
        step.asked = Some((token, now));
        step.paid =
            self.entry_bytes.filter(|_| at > 0).map_or(0, |bytes| bytes * entries(&step.spans) as usize);
        let want = match &self.cursor {
            Some(cursor) => {
                let room = tuning.catch_up_steps_ahead.saturating_sub(lookahead.0.len());
                let further = Vec::from_iter((0..self.parts_ahead.min(room)).map(|_| out.token()));
                lookahead.0.extend(further.iter().map(|token| (*token, now)));
                let part = |token: &u64| Step { asked: Some((*token, now)), ..Step::default() };
                self.parts = further.iter().map(part).collect();
                Want::Remains(step.spans[0], cursor.clone(), further)
            }
            None => Want::Entries(step.spans.iter().copied().collect()),
        };
        Some((want, step.paid))
    }

    /// Keeps an answer for its turn, and returns the bytes that were counted for it. None if no step awaits it.
    pub fn answer(&mut self, token: u64, got: Got, now: Duration) -> Option<usize> {
        let mut steps = self.steps.iter_mut().chain(&mut self.parts);
        let step = steps.find(|step| step.asked.is_some_and(|(asked, _)| asked == token))?;
        let distance = self.round_trip.filter(|_| rule("core.distance_is_not_lateness")).unwrap_or_default();
        step.answer = Some(got);
        step.is_late = step.asked.is_some_and(|(_, since)| now > since + distance + PROMPT);
        Some(step.paid)
    }

    /// The first step's answer. [`Fetches::tick_off`] or [`Fetches::skip`] must follow.
    pub fn take(&mut self, lookahead: &mut Lookahead) -> Option<Got> {
        let first = self.steps.front_mut()?;
        let got = first.answer.take()?;
        lookahead.free(first);
        Some(got)
    }

    /// Where the first step begins in `ns`, if it has any of it.
    pub fn start_in(&self, ns: NsId) -> Option<Seq> {
        self.steps.front()?.spans.iter().find(|span| span.ns == ns).map(|span| span.from)
    }

    /// Takes these gaps, and then the batch's entries, off the first step. False if the entries are not the start of it.
    pub fn tick_off(
        &mut self,
        (gaps, batch, ends): (&[Remains], &Batch, &[End]),
        lookahead: &mut Lookahead,
        tuning: &Tuning,
    ) -> bool {
        let passed = |gap: &Remains| Some((gap.tree.size() + 1).saturating_sub(self.start_in(gap.ns)?));
        let passed = gaps.iter().filter_map(passed).fold(0, u64::saturating_add);
        let (sections, spans) = (&batch.header.sections, &mut self.steps[0].spans);
        if !gaps.is_empty() {
            let sizes = BTreeMap::from_iter(gaps.iter().map(|gap| (gap.ns, gap.tree.size())));
            [&mut *spans, &mut self.unasked].into_iter().for_each(|spans| pass_over(spans, &sizes));
        }
        let fits = !(sections.is_empty() && gaps.is_empty())
            && sections.iter().all(|section| {
                let Some(span) = spans.front_mut() else { return false };
                let fits = (span.ns, span.from) == (section.ns, section.first) && section.accepted.count > 0;
                span.from = section.end();
                spans.pop_front_if(|span| span.from > span.to);
                fits
            });
        let left = entries(spans);
        let bytes = batch.data.len() + gaps.iter().map(Remains::encoded_len).sum::<usize>();
        let bytes = bytes + borsh::object_length(ends).unwrap_or_default();
        let count =
            sections.iter().fold(passed, |count, one| count.saturating_add(one.accepted.count.into()));
        // An answer runs to the end of an atomic batch. A step that is out already brings that part again.
        if let Some(last) = sections.last().filter(|_| fits)
            && let Some(next) = self.unasked.front_mut().filter(|next| next.ns == last.ns)
        {
            next.from = next.from.max(last.end());
            self.unasked.pop_front_if(|next| next.from > next.to);
        }
        self.entry_bytes = Some(bytes.div_ceil(count.max(1) as usize));
        if left == 0 {
            let is_late = self.steps.pop_front().is_some_and(|step| step.is_late);
            self.ahead =
                if is_late { self.ahead / 2 } else { (self.ahead + 1).min(tuning.catch_up_steps_ahead) };
        } else if left > self.step_entries(tuning) {
            // These entries are far larger than was thought, so the later steps are cut wrongly too.
            self.recall(lookahead);
        }
        fits
    }

    /// A part of what is left of trimmed entries has been filed. With no `cursor` it was the last, and `ns` has `size` entries.
    pub fn skip(
        &mut self,
        (ns, size): (NsId, Seq),
        cursor: Option<RemainsCursor>,
        lookahead: &mut Lookahead,
        tuning: &Tuning,
    ) {
        self.cursor = cursor;
        let first = &mut self.steps[0];
        if let Some(part) = self.parts.pop_front_if(|_| self.cursor.is_some()) {
            mark("core.part_ahead");
            *first = Step { spans: std::mem::take(&mut first.spans), ..part };
            return;
        }
        let may_grow = !first.is_late && rule("core.parts_come_together");
        self.parts_ahead = if may_grow {
            (2 * self.parts_ahead + 1).min(tuning.catch_up_steps_ahead)
        } else {
            self.parts_ahead / 2
        };
        self.recall(lookahead);
        self.ahead = 0;
        if self.cursor.is_none() {
            pass_over(&mut self.unasked, &[(ns, size)].into());
        }
    }

    fn step_entries(&self, tuning: &Tuning) -> u64 {
        self.entry_bytes.map_or(u64::MAX, |bytes| (tuning.catch_up_bytes / 8 * 7 / bytes).max(1) as u64)
    }

    fn cut(&mut self, mut count: u64) -> VecDeque<Span> {
        let mut spans = VecDeque::new();
        while let Some(span) = self.unasked.front_mut().filter(|_| count > 0) {
            let (from, to) = (span.from, span.to.min(span.from.saturating_add(count - 1)));
            spans.push_back(Span { to, ..*span });
            count -= to - from + 1;
            span.from = to.saturating_add(1);
            self.unasked.pop_front_if(|span| span.to == to);
        }
        spans
    }

    /// Gives up every step, and any answer to it.
    fn recall(&mut self, lookahead: &mut Lookahead) {
        for mut step in self.steps.drain(..).chain(self.parts.drain(..)).rev() {
            lookahead.free(&mut step);
            for span in step.spans.into_iter().rev() {
                // One answer to two spans that meet inside an atomic batch would hold its end twice.
                let rest = self.unasked.pop_front_if(|next| next.ns == span.ns && next.from - 1 == span.to);
                self.unasked.push_front(Span { to: rest.map_or(span.to, |rest| rest.to), ..span });
            }
        }
    }
}

impl Lookahead {
    fn free(&mut self, step: &mut Step) {
        let asked = step.asked.take().map(|(token, _)| token);
        self.0.retain(|(token, _)| Some(*token) != asked);
    }
}

/// Leaves out each namespace's entries up to its size.
fn pass_over(spans: &mut VecDeque<Span>, sizes: &BTreeMap<NsId, Seq>) {
    spans.retain_mut(|span| {
        span.from = sizes.get(&span.ns).map_or(span.from, |size| span.from.max(size + 1));
        span.from <= span.to
    });
}

fn entries(spans: &VecDeque<Span>) -> u64 {
    spans.iter().fold(0, |count, span| count.saturating_add((span.to - span.from).saturating_add(1)))
}
