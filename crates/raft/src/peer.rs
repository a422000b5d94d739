//! A leader's view of one other member, and the flow of entries to it.
//!
//! Entries are streamed without waiting, up to a limit in bytes. After a miss or a long silence the leader only
//! probes, until an answer shows where the logs match. So a dead member costs one small message in each backoff.
//!
//! A commit that has no entries to ride on goes in a notice, once. A member that is not yet counted gets a probe instead,
//! since the commit may lift its gate, which only its answer shows.

use std::time::Duration;

use keelway_marks::{mark, rule};

use crate::log::Log;
use crate::timing::{COMMIT_LULL, STEADY_COMMITS, STEADY_LULL, backoff};
use crate::{Entry, Gate, Index, Member, Standing, Term, Timing};

/// After this many unanswered questions in a row, a member counts as silent.
const SILENCES: u8 = 4;

/// What a leader knows of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The member has flushed and checked the leader's log up to here.
    pub matched: Index,
    /// Its latest answer counts as ungated.
    pub ungated: bool,
    /// When it last answered, or else when this leader began to ask. For the leader itself, when it took office.
    pub heard_at: Duration,
}

/// What to send at the next drain, whatever else is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    Nothing,
    Commit,
    Empty,
    WithEntries,
}

#[derive(Clone, Debug)]
pub(crate) struct Peer<M> {
    pub member: M,
    /// From its latest answer.
    pub standing: Option<Standing>,
    pub matched: Index,
    pub heard_at: Duration,
    /// The last rejoin that this leader appended for it.
    pub rejoin_index: Index,
    pub probing: bool,
    /// It has answered since the leader last began to verify its quorum.
    pub answered: bool,
    /// The next append follows this index.
    sent: Index,
    /// What was sent after this index is in flight.
    settled: Index,
    commit_sent: Index,
    commit_known: Index,
    /// It is being asked where it stands.
    owes_answer: bool,
    /// Whether a commit may go to it in a notice.
    pub takes_notices: bool,
    /// The latest commit index, when it came, and how many came closely before it.
    last_commit: (Index, Duration, u8),
    due: Due,
    silences: u8,
    /// Its link has broken since it last answered.
    is_cut_off: bool,
    resend_at: Option<Duration>,
    notice_at: Option<Duration>,
    next_catch_up_at: Duration,
    /// It was offered a catch-up, and is owed an append that shows it to be back in the log.
    is_catching_up: bool,
}

impl<M: Member> Peer<M> {
    /// A member that is presumed to hold the log up to `sent`.
    pub fn new(now: Duration, member: M, sent: Index) -> Self {
        Self {
            member,
            standing: None,
            matched: 0,
            heard_at: now,
            rejoin_index: 0,
            probing: false,
            answered: false,
            sent,
            settled: sent,
            commit_sent: 0,
            commit_known: 0,
            owes_answer: false,
            takes_notices: false,
            last_commit: (0, now, 0),
            due: Due::Empty,
            silences: 0,
            is_cut_off: false,
            resend_at: None,
            notice_at: None,
            next_catch_up_at: now,
            is_catching_up: false,
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.resend_at.into_iter().chain(self.notice_at).min()
    }

    /// Asks where it stands, and goes on asking until it answers.
    pub fn probe(&mut self) {
        (self.owes_answer, self.silences, self.resend_at) = (true, 0, None);
        self.ask();
    }

    /// Each failed dial to a dead member breaks its link again. That is no news, so the questions keep their backoff.
    pub fn link_reset(&mut self) {
        let is_known = std::mem::replace(&mut self.is_cut_off, true) && self.resend_at.is_some();
        if !(is_known && rule("raft.failed_dials_keep_the_backoff")) {
            self.probe();
        }
    }

    pub fn ask(&mut self) {
        self.due = self.due.max(Due::Empty);
    }

    /// Returns whether it has just come to count as silent.
    pub fn tick(&mut self, now: Duration) -> bool {
        let is_overdue = self.resend_at.take_if(|at| *at <= now).is_some();
        if is_overdue {
            self.probing |= self.silences > 0;
            self.silences = self.silences.saturating_add(1);
            self.ask();
        }
        if self.notice_at.take_if(|at| *at <= now).is_some() {
            self.due = self.due.max(Due::Commit);
        }
        is_overdue && self.silences == SILENCES
    }

    /// Asks whether it is there. One that is silent is being asked already, and keeps its backoff.
    pub fn call_roll(&mut self) {
        self.answered = false;
        if self.silences < SILENCES {
            self.probe();
        } else {
            self.ask();
        }
    }

    fn heard(&mut self, now: Duration, standing: Standing) {
        if self.standing.is_some_and(|known| known.start != standing.start) {
            mark("raft.member_restarted");
            self.lower_mark(0);
            self.commit_known = 0;
        }
        (self.standing, self.heard_at, self.answered) = (Some(standing), now, true);
        (self.silences, self.resend_at, self.is_cut_off, self.owes_answer) = (0, None, false, false);
    }

    fn lower_mark(&mut self, index: Index) {
        if rule("raft.progress_resets") {
            self.matched = self.matched.min(index);
        }
    }

    pub fn on_ack(&mut self, now: Duration, standing: Standing, held: Index, acked: Index, commit: Index) {
        let (resend_at, is_news) = (self.resend_at, acked > self.matched || held >= self.sent);
        // An answer that brings more may only have crossed the notice.
        if self.takes_notices && acked <= self.matched && commit < acked {
            self.commit_sent = self.commit_sent.min(commit);
        }
        self.heard(now, standing);
        // Answers that bring nothing must not put off the question that would find the gap.
        self.resend_at = resend_at.filter(|_| !is_news && rule("raft.empty_answers_delay_nothing"));
        self.lower_mark(acked);
        self.matched = self.matched.max(acked);
        self.settled = self.settled.max(acked);
        self.commit_known = commit;
        if held >= self.sent {
            (self.sent, self.probing) = (held, false);
            if std::mem::take(&mut self.is_catching_up) {
                self.ask();
            }
        }
    }

    /// Steps back to where the logs may match. Returns whether to ask the host for a catch-up.
    pub fn on_miss(
        &mut self,
        now: Duration,
        standing: Standing,
        prev_index: Index,
        (hint_index, hint_term): (Index, Term),
        log: &Log<M>,
        timing: &Timing,
    ) -> bool {
        self.heard(now, standing);
        if self.probing && prev_index != self.sent {
            return false;
        }
        self.lower_mark(hint_index);
        self.probing = true;
        let found = log.last_at_most(hint_index, hint_term).filter(|index| *index < prev_index && *index > 0);
        self.sent = found.unwrap_or(log.base_index());
        self.settled = self.sent;
        if found.is_some() {
            self.due = Due::WithEntries;
            return false;
        }
        let wanted = now >= self.next_catch_up_at;
        if wanted {
            (self.next_catch_up_at, self.is_catching_up) = (now + timing.resend, true);
        }
        wanted
    }

    /// Notes the leader's commit index. The first for a while waits for no lull if the log ends with it, since a next
    /// entry is unlikely, and the wait would cost the leader a wake-up.
    pub fn note_commit(&mut self, now: Duration, commit: Index, last_index: Index) {
        let (last, at, run) = self.last_commit;
        if last < commit {
            let run = if now < at + STEADY_LULL { run.saturating_add(1) } else { 0 };
            self.last_commit = (commit, now, run);
            let is_alone = run == 0 && commit == last_index;
            if is_alone
                && self.takes_notices
                && self.awaits_notice(commit)
                && rule("raft.lone_commits_go_at_once")
            {
                self.due = self.due.max(Due::Commit);
            }
        }
    }

    /// Whether a notice is to go now, in place of an append that would have no entries.
    pub fn take_notice(&mut self, limit: Index, commit: Index) -> bool {
        let goes = self.due == Due::Commit && self.takes_notices && !self.probing && self.sent >= limit;
        if goes {
            (self.due, self.commit_sent, self.notice_at) = (Due::Nothing, commit, None);
        }
        goes
    }

    /// The next append to send, as the index that it follows and its entries, which stop at `limit`.
    pub fn next_append(
        &mut self,
        log: &Log<M>,
        limit: Index,
        commit: Index,
        timing: &Timing,
        mut may_carry: impl FnMut(M, u64) -> bool,
    ) -> Option<(Index, Vec<Entry<M>>)> {
        if self.probing && self.due == Due::Nothing {
            return None;
        }
        if self.sent < log.base_index() {
            mark("raft.member_fell_behind_window");
            (self.sent, self.probing, self.due) = (log.base_index(), true, Due::Empty);
        }
        let prev = self.sent;
        let has_room = log.bytes_between(self.settled, prev) < timing.in_flight_bytes;
        let carries = if self.probing { self.due == Due::WithEntries } else { has_room };
        let mut entries = if carries { log.part(prev, limit, timing.append_bytes()) } else { Vec::new() };
        if !entries.is_empty()
            && !may_carry(self.member, log.bytes_between(prev, prev + entries.len() as Index))
        {
            entries.clear();
        }
        // A gated member may be waiting for just this commit index, so it does not wait for a lull.
        let gated = self.standing.is_some_and(|standing| standing.gate == Gate::Closed);
        if entries.is_empty() && self.due == Due::Nothing && !(gated && self.commit_sent < commit) {
            return None;
        }
        if !self.probing {
            self.sent += entries.len() as Index;
        }
        (self.due, self.commit_sent, self.notice_at) = (Due::Nothing, commit, None);
        Some((prev, entries))
    }

    pub fn awaits_notice(&self, commit: Index) -> bool {
        !self.probing && self.commit_sent < commit
    }

    /// Keeps a deadline for just as long as the member lacks entries, owes an answer, or is owed the commit index.
    pub fn plan(&mut self, now: Duration, limit: Index, commit: Index, timing: &Timing, slack: Duration) {
        let is_asked = self.owes_answer || (self.commit_known < commit && !self.takes_notices);
        if self.probing || self.matched < limit || (is_asked && rule("raft.commit_notice_is_acked")) {
            // When every node is late, questions only add to what makes it so.
            let least = slack.min(backoff(timing.resend, 2));
            self.resend_at.get_or_insert(now + backoff(timing.resend, self.silences).max(least));
        } else {
            self.resend_at = None;
        }
        if self.awaits_notice(commit) {
            let lull = if self.last_commit.2 < STEADY_COMMITS { COMMIT_LULL } else { STEADY_LULL };
            self.notice_at.get_or_insert(now + lull);
        }
    }
}
