//! Sends a deputy the writes whose answers are late. Whichever verdict comes first is taken, and both give one number.
//!
//! A stall begins when the member's oldest write is late. All that it holds is then copied, in order, and so is what it is
//! sent for as long as it is silent. Once the deputy has answered first, new writes go there alone. The stall ends when
//! the member has caught up.
//!
//! Copies must not add to an overload. They are at most a tenth of the bytes that are answered, where one that is answered
//! first counts half, and there are none while writes wait for credit. When it is the leader that is slow, no copy is
//! answered first. So each stall in which none is halves that share, until one is again.
//! A deputy whose leader has gone quiet passes on only one of each bundle.

use super::usual::{Usual, as_ms};
use super::{Deputies, LONGEST_STALL};
use crate::outbox::Outbox;
use crate::sessions::{Call, Open};
use crate::witnesses::Seat;
use crate::{Context, Gateway};
use keelway_flow::Bundle;
use keelway_format::PublicKey;
use keelway_marks::{mark, rule};
use keelway_peer::{Forwarded, ToMember, What};
use std::collections::VecDeque;
use std::time::Duration;

const ANSWERS_PER_COPY: usize = 10;
/// The share and what may be saved up are halved no more often than this.
const MOST_HALVINGS: u32 = 5;
const MOST_SAVED_BYTES: usize = 2 << 20;
/// A member that answers nothing is given up long before so many writes have gone to it.
const MOST_WATCHED: usize = 1 << 16;

struct Stall {
    since: Duration,
    /// When the latest of the writes that the deputy has answered first had left for the member.
    won: Option<Duration>,
    /// Whether the member has sent no receipts since a write was last late.
    is_silent: bool,
    /// The last write that the member was sent.
    last: Option<Call>,
    /// Those that have been copied once.
    copied: VecDeque<(Duration, Call)>,
}

#[derive(Default)]
pub(super) struct Copies {
    usual: Usual,
    /// The writes that have left for the member, and when. One that a later one has passed is late for its own reasons.
    watched: VecDeque<(Duration, Call)>,
    /// Whether the member's last receipts left writes waiting for credit.
    was_held: bool,
    stall: Option<Stall>,
    saved_bytes: usize,
    /// The stalls that have ended since a copy was last answered first.
    stalls_in_vain: u32,
    bundle: Bundle<Forwarded>,
}

impl Copies {
    pub fn has_won(&self) -> bool {
        self.stall.as_ref().is_some_and(|stall| stall.won.is_some())
    }

    pub fn is_stalled(&self) -> bool {
        self.stall.is_some()
    }

    fn end_stall_if(&mut self, is_over: impl FnOnce(&mut Stall) -> bool) {
        let was_vain = self.stall.take_if(is_over).is_some_and(|stall| stall.won.is_none());
        let more = u32::from(was_vain && rule("gateway.vain_copies_back_off"));
        self.stalls_in_vain = MOST_HALVINGS.min(self.stalls_in_vain + more);
    }

    /// There is a new deputy, which has none of the copies.
    pub fn start_again(&mut self) {
        if let Some(Stall { mut copied, .. }) = self.stall.take() {
            copied.append(&mut self.watched);
            self.watched = copied;
        }
        self.bundle = Bundle::default();
    }

    /// The member has changed.
    pub fn forget(&mut self) {
        *self = Self { saved_bytes: self.saved_bytes, ..Self::default() };
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.due().into_iter().chain(self.bundle.deadline()).min()
    }

    /// When a stall begins, unless an answer comes first.
    fn due(&self) -> Option<Duration> {
        let is_held = self.was_held && rule("gateway.held_writes_are_not_copied");
        let (sent_at, _) = self.watched.front().filter(|_| !is_held)?;
        self.usual.due(as_ms(*sent_at))
    }

    fn send(&mut self, (committee, deputy): Seat, pace: Duration, out: &mut Outbox, now: Duration) {
        if let Some(requests) = self.bundle.take(now, pace) {
            out.tell_member(deputy, ToMember::Copies { committee, requests });
        }
    }
}

impl Deputies {
    /// A write has left for `open.sent_to`.
    pub(crate) fn sent(&mut self, open: &Open, now: Duration) {
        if let Some(post) = self.posts.get_mut(&open.committee)
            && post.deputy.is_some()
            && post.member == open.sent_to
            && post.copies.watched.len() < MOST_WATCHED
            && matches!(&open.ask.what, What::Write(write) if write.payload().is_some())
        {
            post.copies.watched.push_back((now, open.call()));
        }
    }

    /// `from` is the first to answer a write.
    pub(crate) fn answered(&mut self, open: &Open, from: PublicKey, now: Duration) {
        let Some((post, sent_at)) = self.posts.get_mut(&open.committee).zip(open.sent_at) else { return };
        let Copies { usual, watched, stall, saved_bytes, stalls_in_vain, .. } = &mut post.copies;
        let halvings = *stalls_in_vain;
        let earned = (open.ask.bytes / ANSWERS_PER_COPY) >> halvings;
        *saved_bytes = (MOST_SAVED_BYTES >> halvings).min(*saved_bytes + earned.max(1));
        if post.member != open.sent_to {
            return;
        }
        if post.member == Some(from) {
            if let Some((oldest, _)) = watched.front().filter(|(oldest, _)| *oldest <= sent_at) {
                usual.note(as_ms(*oldest), now);
            }
            while watched.pop_front_if(|(at, _)| *at <= sent_at).is_some() {}
            post.copies.end_stall_if(|stall| stall.since <= sent_at);
        } else if let Some(stall) = stall {
            mark("gateway.copy_answered_first");
            stall.won = stall.won.max(Some(sent_at));
            (*saved_bytes, *stalls_in_vain) = (*saved_bytes + open.ask.bytes / 2, 0);
        }
    }

    /// A member has answered this request, first or not.
    pub(crate) fn heard_of(&mut self, (committee, from): Seat, call: Call) {
        if let Some(post) = self.posts.get_mut(&committee).filter(|post| post.member == Some(from)) {
            post.copies.end_stall_if(|stall| stall.last == Some(call));
        }
    }
}

impl Gateway {
    /// A member has sent so many receipts, which have been dealt with.
    pub(crate) fn count_receipts(&mut self, (committee, from): Seat, count: usize, now: Duration) {
        let Some(route) = self.routes.get(committee) else { return };
        let deputies = &mut self.deputies;
        if route.pace.is_some()
            && deputies.receipts.add(committee, count as u64, now) >= self.limits.busy_per_s
        {
            deputies.keep_post(committee, now);
        }
        if let Some(post) = deputies.posts.get_mut(&committee).filter(|post| post.member == Some(from)) {
            // In a stall the credit runs out for want of answers.
            post.copies.was_held = post.copies.stall.is_none() && route.credit.holds_any();
            post.copies.stall.iter_mut().for_each(|stall| stall.is_silent = false);
        }
    }

    /// Returns whether the deputy has stood in for too long.
    pub(super) fn drive_copies(&mut self, deputy: Seat, copies: &mut Copies, cx: Context<'_>) -> bool {
        let route = self.routes.of(deputy.0);
        let (pace, is_leader) = (route.pace.unwrap_or_default(), route.leader == route.member);
        if copies.due().is_some_and(|due| due <= cx.now) {
            // They may have been declined or given up.
            copies
                .watched
                .retain(|&(at, call)| self.sessions.get(call).is_some_and(|open| open.sent_at == Some(at)));
        }
        if copies.due().is_some_and(|due| due <= cx.now) {
            let new =
                Stall { since: cx.now, won: None, is_silent: true, last: None, copied: VecDeque::new() };
            copies.stall.get_or_insert(new).is_silent = true;
        }
        let (mut late, mut is_too_long) = (Vec::new(), false);
        if let Some(Stall { since, won, is_silent, last, copied }) = &mut copies.stall {
            // The deputy has dropped the copies that a later one has passed.
            late.extend(std::iter::from_fn(|| copied.pop_front_if(|(at, _)| Some(*at) < *won)));
            *last = copies.watched.back().map(|(_, call)| *call).or(*last);
            if *is_silent || won.is_some() {
                copied.extend(copies.watched.iter().take(MOST_WATCHED.saturating_sub(copied.len())));
                late.extend(copies.watched.drain(..));
            }
            is_too_long = won.is_some() && *since + LONGEST_STALL <= cx.now;
            *since = if is_too_long { cx.now } else { *since };
        }
        for (sent_at, call) in late.into_iter().filter(|_| !is_leader) {
            let is_small = |open: &&mut Open| open.ask.bytes < self.limits.large_write_bytes;
            let open = self.sessions.get_mut(call).filter(|open| open.sent_at == Some(sent_at));
            let Some(open) = open.filter(is_small) else { continue };
            if copies.saved_bytes == 0 && rule("gateway.copies_have_a_budget") {
                break;
            }
            copies.saved_bytes = copies.saved_bytes.saturating_sub(open.ask.bytes);
            open.copied_to = Some(deputy);
            self.deputies.twins.add(open, cx.now);
            self.out.counters.writes_copied += 1;
            let request = Forwarded { session: self.out.alias(call.0), request: open.ask.request() };
            if copies.bundle.push(request, open.ask.bytes) {
                copies.send(deputy, pace, &mut self.out, cx.now);
            }
        }
        copies.send(deputy, pace, &mut self.out, cx.now);
        is_too_long
    }
}
