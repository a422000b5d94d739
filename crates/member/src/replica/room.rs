//! Members whose disks are full.
//!
//! A leader takes data only while a majority that has room keeps up with it. While it cannot tell, data is asked to
//! come again.
//!
//! A full follower takes no data that the committee can commit without it, but it takes every batch that has none. So a
//! committee whose members are all full still answers reads, revocations and trims. Once it has been left
//! behind, no trim reaches it through the log, so it asks the others what they have dropped, and drops what two have.
//! It first fetches the signed changes that allow that, without which no recovery would take the rest of its copy.
//! If the others then find no leader without it, it catches up from its reserve, as far as its share of that goes.

use super::Replica;
use crate::Event;
use crate::host::{BUSY_RETRY_MS, Host};
use crate::messages::batch::Batch;
use crate::messages::copies::{Leave, Parts};
use crate::messages::peer::{Got, MemberMessage, Want};
use keelway_format::{Decline, Member, NotYet, NsId, PublicKey, Seq};
use keelway_marks::{mark, rule};
use keelway_raft::{Entry, Index, Message, Term};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

/// Data that is still uncommitted after this long cannot be committed without this member.
const NEEDED_AFTER: Duration = Duration::from_millis(250);
/// A committee that has had no leader for this long cannot elect one without a member that it has left behind.
const MISSED_AFTER: Duration = Duration::from_secs(5);
/// A member takes only this share of its reserve in such data. That is more than is ever in flight.
const NEEDED_SHARE: u64 = 16;
/// A member that has not stored a committed batch after this long is no reason to take more data.
const ABSENT_AFTER: Duration = Duration::from_secs(1);
/// How often a leader that needs a member asks whether it is still nearly full.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

/// A committed index that a leader has yet to see a majority with room store.
#[derive(Clone, Copy)]
struct Owed {
    term: Term,
    index: Index,
    since: Duration,
    /// No such majority has shown itself in this term.
    is_first: bool,
}

/// The floors that wait for their leave, and where the list of them goes on.
#[derive(Default)]
struct Drops {
    floors: BTreeMap<NsId, Seq>,
    parts: Parts,
    next: Option<NsId>,
}

#[derive(Default)]
pub(super) struct Room {
    owed: Option<Owed>,
    /// The data that it has taken since it has been full.
    needed_bytes: u64,
    /// The last batch that was refused, and when it first was.
    refused: Option<(Index, Duration)>,
    /// Whether the committee has committed entries that this member had no room for.
    is_left_behind: bool,
    /// Whether it takes such entries all the same, since the committee has no leader without it.
    is_missed: bool,
    /// The question about dropped entries that each member has, by its token.
    asked: BTreeMap<Member, (u64, Drops)>,
    /// The floors that it has dropped up to since it has been full.
    dropped: BTreeMap<NsId, Seq>,
    /// The highest floor that has been named for each namespace, and by whom.
    highest: BTreeMap<NsId, (Seq, PublicKey)>,
    /// Whether the committee has no second member to ask.
    has_one_source: bool,
    /// When the next round of those questions may begin.
    ask_at: Duration,
}

fn has_data(entry: &Entry<Member>) -> bool {
    Batch::parse(Batch::bytes_of(entry)).is_ok_and(|batch| batch.has_data())
}

impl Room {
    /// Members with room that are only slow could else have a full one take data to its last byte.
    fn affords(&mut self, bytes: usize, host: &Host) -> bool {
        let affords = self.needed_bytes <= host.tuning.reserve_bytes / NEEDED_SHARE
            || !rule("core.needed_data_is_bounded");
        if affords {
            self.needed_bytes += bytes as u64;
        }
        affords
    }

    /// Whether a full member takes so much committed data. Many committees may miss it at once, so all of them together
    /// leave it a quarter of its reserve.
    pub fn spares(&mut self, bytes: usize, host: &Host) -> bool {
        let reserve = host.tuning.reserve_bytes;
        // What does not fit counts too, so that it does not elect a leader again only to stop at the same entry.
        self.needed_bytes += if self.is_missed { bytes as u64 } else { 0 };
        self.is_missed
            && self.needed_bytes <= reserve / NEEDED_SHARE
            && host.upkeep.free_bytes.is_some_and(|free| free >= reserve / 4)
    }
}

impl Replica {
    /// Whether this member lacks committed entries, and has no room for them.
    pub(crate) fn is_left_behind(&self, host: &Host) -> bool {
        self.room.is_left_behind && host.is_full()
    }

    /// What data is told, unless this leader has disk to spare, and so has a majority that stores its batches.
    pub(crate) fn bar_to_data(&mut self, host: &mut Host) -> Option<Decline> {
        let (raft, reports, now) = (&self.raft, &host.steering.reports, host.now.elapsed);
        let is_full = |voter: Member| voter != raft.me() && reports.is_nearly_full(&voter.node);
        let is_in_doubt = |voter: Member| {
            voter != raft.me()
                && reports.was_nearly_full(&voter.node)
                && rule("core.broken_links_free_no_room")
        };
        let may_be_full = |voter: Member| is_full(voter) || is_in_doubt(voter);
        let is_stored_with_room = |index: Index| {
            let has =
                |voter| voter == raft.me() || raft.progress(voter).is_some_and(|it| it.matched >= index);
            raft.config().has_quorum(|voter| (has(voter) && !may_be_full(voter), true))
        };
        let fresh = Owed { term: raft.term(), index: raft.commit(), since: now, is_first: true };
        self.room.owed.take_if(|owed| owed.term != fresh.term);
        let owed = self.room.owed.get_or_insert(fresh);
        if is_stored_with_room(owed.index) {
            *owed = Owed { is_first: false, ..fresh };
        }
        let heeds_absence = rule("core.absent_members_have_no_room");
        let is_overdue = owed.since + ABSENT_AFTER <= now && heeds_absence;
        let is_unproven = owed.is_first && heeds_absence && rule("core.new_leaders_wait_for_room");
        let needs = |is_short: &dyn Fn(Member) -> bool, is_absent: bool| {
            !raft.config().has_quorum(|voter| (!is_short(voter), true))
                || (is_absent && raft.config().all_voters().any(is_short))
        };
        if host.is_nearly_full() || needs(&is_full, is_overdue) {
            return Some(Decline::NotYet(NotYet::DiskFull));
        }
        if !needs(&may_be_full, is_overdue || is_unproven) {
            return None;
        }
        for voter in Vec::from_iter(raft.config().all_voters().filter(|voter| is_in_doubt(*voter))) {
            host.steering.reports.ask(voter.node, ASK_AGAIN_AFTER, host.view.roster.size, now, &mut host.out);
        }
        Some(Decline::Busy { retry_ms: BUSY_RETRY_MS })
    }

    /// Whether to let Raft have this message.
    pub(super) fn has_room_for(&mut self, from: Member, message: &Message<Member>, host: &mut Host) -> bool {
        let now = host.now.elapsed;
        if !host.is_full() {
            (self.room.refused, self.room.is_left_behind, self.room.needed_bytes) = (None, false, 0);
            self.room.is_missed = false;
            self.room.highest.clear();
            self.room.dropped.clear();
            return true;
        }
        if let Message::Append { term, prev_index, prev_term, commit, .. } = *message
            && (self.raft.leader(), self.raft.term()) == (Some(from), term)
        {
            self.learn_commit_without_room(commit, term);
            self.learn_commit_without_room(commit.min(prev_index), prev_term);
        }
        match *message {
            Message::PreVote(_) if self.room.is_left_behind => {
                self.fall_behind(from, host);
                self.room.is_missed = self.leaderless_since.is_some_and(|since| since + MISSED_AFTER <= now)
                    && rule("core.missed_members_use_their_reserve");
                self.room.is_left_behind = !self.room.spares(0, host);
                true
            }
            // Silence makes the leader back off, where an answer would have it send the same entries again.
            Message::Append { term, .. } if self.room.is_left_behind => {
                if self.raft.follow(now, from, term) {
                    self.fall_behind(from, host);
                }
                false
            }
            Message::Append { prev_index, ref entries, commit, .. }
                if prev_index <= self.raft.last_index() =>
            {
                let is_new = |index: Index, entry: &Entry<Member>| {
                    index > self.raft.commit()
                        && self.raft.entry(index).is_none_or(|held| held.term != entry.term)
                };
                let takes_room = |entry| has_data(entry) || !rule("core.full_members_take_changes");
                let mut numbered = (prev_index + 1..).zip(entries);
                let Some((index, _)) =
                    numbered.find(|(index, entry)| is_new(*index, entry) && takes_room(entry))
                else {
                    return true;
                };
                let bytes =
                    entries[(index - prev_index - 1) as usize..].iter().map(|one| one.data.len()).sum();
                if self.room.spares(bytes, host) {
                    return true;
                }
                mark("core.too_full_to_follow");
                self.room.refused.take_if(|(refused, _)| *refused != index);
                let (_, since) = *self.room.refused.get_or_insert((index, now));
                if index <= commit {
                    self.fall_behind(from, host);
                }
                let is_needed =
                    index > commit && since + NEEDED_AFTER <= now && rule("core.full_members_take_changes");
                is_needed && self.room.affords(bytes, host)
            }
            _ => true,
        }
    }

    /// Applies what it has stored already, so that trims reach it. A leader that has committed `commit` holds an entry
    /// of `term` there or later, or leads in that term. So its log has every entry of that term up to there.
    pub(super) fn learn_commit_without_room(&mut self, commit: Index, term: Term) {
        let mut open = self.raft.commit() + 1..=commit.min(self.raft.last_index());
        if let Some(index) = open.rfind(|index| self.raft.term_at(*index) == Some(term))
            && rule("core.full_members_hear_of_commits")
        {
            self.raft.learn_commit(index, term);
        }
    }

    /// `ahead` has committed entries that this member has no room for. Asks now and then what the voters have dropped.
    pub(super) fn fall_behind(&mut self, ahead: Member, host: &mut Host) {
        if !std::mem::replace(&mut self.room.is_left_behind, true) {
            host.out.event(Event::LeftBehind(self.committee));
        }
        if self.room.ask_at <= host.now.elapsed && rule("core.members_left_behind_trim") {
            // Its own log may be too old to show who the voters are.
            let charter = host.directory.latest(&self.committee);
            let listed = charter.into_iter().flat_map(|charter| charter.everyone().copied());
            let mut others = BTreeSet::from_iter(listed.chain([ahead]));
            others.retain(|member| member.node != self.seat.member.node);
            self.room.has_one_source = others.len() == 1 || !rule("core.drops_have_a_witness");
            for member in others {
                let all = Drops { next: Some(*self.committee.ids().start()), ..Drops::default() };
                self.ask_about(member, all, host);
            }
        }
    }

    fn ask_about(&mut self, member: Member, drops: Drops, host: &mut Host) {
        let want = match drops.next {
            _ if !drops.floors.is_empty() => Want::Leave(drops.floors.keys().copied().collect()),
            Some(from) if host.is_full() => Want::Dropped(from),
            _ => return,
        };
        self.ask_for(member, want, drops, host);
    }

    fn ask_for(&mut self, member: Member, want: Want, drops: Drops, host: &mut Host) {
        let token = host.out.token();
        self.room.asked.insert(member, (token, drops));
        self.room.ask_at = host.now.elapsed + host.tuning.retain_every;
        host.out.post(self.envelope(member), MemberMessage::Fetch { stamp: 0, token, want });
    }

    pub(super) fn awaits_dropped(&self, from: Member, token: u64) -> bool {
        self.room.asked.get(&from).is_some_and(|(asked, _)| *asked == token)
    }

    /// Drops what two other nodes have dropped, even if no leave for it comes.
    pub(super) fn on_dropped(&mut self, member: Member, got: Got, host: &mut Host) {
        let Some((_, mut drops)) = self.room.asked.remove(&member) else { return };
        match got {
            Got::Floors { floors, next } if drops.floors.is_empty() => {
                drops = Drops { floors: self.seconded(member, floors), next, ..drops }
            }
            Got::Leave(leave, _) if leave.iter().any(|one| drops.floors.contains_key(&one.ns)) => {
                let leave = match drops.parts.take(leave, host.version()) {
                    ControlFlow::Break(whole) => whole,
                    ControlFlow::Continue(want) => return self.ask_for(member, want, drops, host),
                };
                for Leave { ns, entries, .. } in leave {
                    if let Some(floor) = drops.floors.remove(&ns) {
                        self.drop_below(ns, floor, entries, host);
                    }
                }
            }
            _ if drops.floors.is_empty() => return,
            _ => {
                drops.parts = Parts::default();
                for (ns, floor) in std::mem::take(&mut drops.floors) {
                    self.drop_below(ns, floor, Vec::new(), host);
                }
            }
        }
        self.ask_about(member, drops, host);
    }

    /// Takes one member's floors, and returns the new ones that another has reached too.
    fn seconded(&mut self, member: Member, floors: Vec<(NsId, Seq)>) -> BTreeMap<NsId, Seq> {
        let mut due = BTreeMap::new();
        for (ns, floor) in floors {
            if !self.owns(ns) {
                continue;
            }
            let highest = self.room.highest.entry(ns).or_insert((floor, member.node));
            let seconded = (highest.1 != member.node).then_some(floor.min(highest.0));
            *highest = (floor, member.node).max(*highest);
            let floor = self.room.has_one_source.then_some(floor).or(seconded);
            due.extend(
                floor.filter(|floor| self.room.dropped.get(&ns) < Some(floor)).map(|floor| (ns, floor)),
            );
        }
        due
    }

    /// With no leave, the next round asks for it again.
    fn drop_below(&mut self, ns: NsId, floor: Seq, leave: Vec<keelway_format::Entry>, host: &mut Host) {
        if !self.owns(ns) || self.room.dropped.get(&ns) >= Some(&floor) {
            return;
        }
        mark("core.trimmed_while_left_behind");
        if !leave.is_empty() && rule("core.full_members_keep_their_leave") {
            self.room.dropped.insert(ns, floor);
            host.storage.keep_leave(ns, leave);
        }
        host.upkeep.trim(ns, floor, &mut host.storage);
    }
}
