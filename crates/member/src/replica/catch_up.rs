//! The source's side of catch-up. It keeps no state for the member that it serves.
//!
//! An offer names a committed position. What the member then fetches is at least that new, and often
//! newer, which does no harm: replaying a batch skips the entries that a namespace already has.

use super::{Replica, charter};
use crate::host::Host;
use crate::messages::peer::{Got, MemberMessage, Offer, Want};
use crate::reads::{Fetcher, Reading};
use keelway_format::{Directory, Member, NsId, Prefix};
use keelway_marks::{mark, rule};

const BIRTHS_PER_STEP: usize = 1024;
/// The encoded length of a prefix that is a whole ID.
const PREFIX_BYTES: usize = 34;
/// That of a namespace and its floor.
const FLOOR_BYTES: usize = 40;

impl Replica {
    pub(super) fn offer(&mut self, to: Member, host: &mut Host) {
        // An offer claims to lead the present term, and this replica may have been deposed since Raft asked for it.
        if !self.raft.is_leader() && rule("core.only_leaders_offer") {
            return;
        }
        // A birth that the directory holds is recorded, so its child no longer depends on the parent,
        // and this node may have left the child.
        let mut ledger = self.ledger.clone();
        ledger.births.retain(|child, _| host.directory.latest(child).is_none());
        let mut offer = Box::new(Offer {
            term: self.raft.term(),
            stamp: self.stamp,
            base: self.raft.base_at(self.applied),
            ledger,
            approvals: self.approvals(host),
            carved: self.carved.committed(),
            chain: host.chain(&self.committee),
            has_accounts: host.apps.has_accounts(),
        });
        let fits = borsh::object_length(&offer).is_ok_and(|bytes| bytes <= host.tuning.offer_bytes);
        let message = if fits || !rule("core.long_offers_go_bare") {
            MemberMessage::Offer(offer)
        } else {
            mark("core.bare_offer");
            offer.carved = Vec::new();
            offer.ledger.births.values_mut().for_each(|birth| birth.carved = Vec::new());
            MemberMessage::BareOffer(offer)
        };
        host.out.post(self.envelope(to), message);
    }

    /// This node may sit on a child that the asker has left. A child is the parent's until its birth is on record,
    /// even if it lies under another whose birth is.
    fn may_copy(&self, from: Member, ns: NsId, directory: &Directory) -> bool {
        let owner = directory.owner(ns);
        let is_nearer = |child: &Prefix| child.covers(ns) && owner.committee.is_above(child);
        let is_unborn = self.ledger.births.keys().any(is_nearer) && rule("core.unborn_children_are_served");
        let is_anothers = self.committee.is_above(&owner.committee)
            && !is_unborn
            && self.is_past_birth_of(&owner.committee)
            && !owner.everyone().any(|member| member.node == from.node);
        self.committee.covers(ns) && !(is_anothers && rule("core.fetches_stay_in_their_committee"))
    }

    /// Takes out of an answer the namespaces that the asker may not copy, since even their IDs are not its to know.
    pub fn screen(&self, asker: Member, got: Got, directory: &Directory) -> Got {
        let hider = |ns| {
            let is_hidden =
                !self.may_copy(asker, ns, directory) && rule("core.lists_stay_in_their_committee");
            // The nearest child, since the asker may need one that lies under another which it does not.
            let unborn = self.ledger.births.keys().copied().filter(|child| child.covers(ns));
            is_hidden.then(|| unborn.chain([directory.owner(ns).committee]).max_by_key(Prefix::bit_len))?
        };
        let screen_next = |next: Option<NsId>| {
            let is_whole = |child: &Prefix| !self.carved.from(*child).take(2).any(|one| child.is_above(&one));
            next.map(|ns| hider(ns).filter(is_whole).map_or(ns, |child| *child.ids().end()))
        };
        match got {
            Got::Floors { mut floors, next } => {
                floors.retain(|(ns, _)| hider(*ns).is_none());
                Got::Floors { floors, next: screen_next(next) }
            }
            Got::List { mut sizes, next } => {
                let mut withheld = Vec::from_iter(next.and_then(hider));
                sizes.retain(|(ns, ..)| hider(*ns).map(|child| withheld.push(child)).is_none());
                withheld.dedup();
                let next = screen_next(next);
                if withheld.is_empty() {
                    Got::List { sizes, next }
                } else {
                    Got::Screened { sizes, next, withheld }
                }
            }
            got => got,
        }
    }

    pub(super) fn on_fetch(&mut self, from: Member, stamp: u64, token: u64, want: Want, host: &mut Host) {
        let fetch = Fetcher { envelope: self.envelope(from), stamp: self.stamp, token };
        let may_copy = |ns| self.may_copy(from, ns, &host.directory);
        let time = self.latest_time(host);
        let mut answer = |got| host.out.post(fetch.envelope, MemberMessage::Fetched { token, got });
        let stands = stamp == self.stamp
            || matches!((stamp, &want), (0, Want::Leave(_) | Want::LeaveAfter(..)))
            || matches!(
                want,
                Want::Witness(..)
                    | Want::Dropped(_)
                    | Want::Expired(_)
                    | Want::Held(..)
                    | Want::NamedIds(..)
                    | Want::Roots(..)
                    | Want::Explained { .. }
                    | Want::OldUses(..)
                    | Want::Heads(_)
            );
        if !stands || !self.raft.config().is_member(from) || !host.reads.has_room() {
            return answer(Got::Withdrawn);
        }
        let leave = |namespaces: Vec<NsId>, after| {
            let mut unapplied = self.left_by_earlier_terms();
            let with_log = |ns| (ns, unapplied.remove(&ns).unwrap_or_default());
            let namespaces = namespaces.into_iter().filter(|ns| may_copy(*ns)).map(with_log).collect();
            Reading::Leave { fetch, namespaces, after, time }
        };
        let reading = match want {
            Want::Witness(index) if index <= self.applied => {
                let own = charter(self.committee, self.raft.config_at(self.applied));
                Reading::Witness(fetch, Got::Witness(self.stamp, own, self.ledger.time))
            }
            Want::Roots(applied, mut sizes) if applied <= self.applied => {
                sizes.retain(|(ns, _)| may_copy(*ns));
                Reading::Roots { fetch, sizes }
            }
            Want::Carved(index, start) => {
                let Some(mut children) = self.carved.as_of(index, start) else {
                    return answer(Got::Withdrawn);
                };
                let count = host.tuning.catch_up_bytes.div_ceil(PREFIX_BYTES);
                let prefixes = children.by_ref().take(count).collect();
                return answer(Got::Carved { prefixes, next: children.next() });
            }
            Want::Tickets(cursor) => return answer(host.apps.copy(cursor, may_copy, host.now)),
            Want::Births(start) => {
                let mut children = self.carved.from(start);
                let some = children.by_ref().take(BIRTHS_PER_STEP);
                let births = some.filter_map(|child| host.directory.birth(&child)).cloned().collect();
                return answer(Got::Births { births, next: children.next() });
            }
            Want::Floors(from) if self.committee.covers(from) => {
                let mut rest = host.upkeep.retention.floors(from..=*self.committee.ids().end());
                let floors = rest.by_ref().take(host.tuning.catch_up_bytes.div_ceil(FLOOR_BYTES)).collect();
                let got = Got::Floors { floors, next: rest.next().map(|(ns, _)| ns) };
                let got = self.screen(fetch.envelope.to, got, &host.directory);
                let withheld = host.upkeep.withheld.within(from..=*self.committee.ids().end());
                let withheld = withheld.filter(|one| one.era == self.seat.era() && may_copy(one.ns));
                return answer(with_withheld(got, withheld, host.tuning.catch_up_bytes));
            }
            Want::Dropped(from) if self.committee.covers(from) => {
                let (ids, limit) = (from..=*self.committee.ids().end(), host.tuning.catch_up_namespaces);
                Reading::Dropped { fetch, ids, limit }
            }
            Want::Expired(mut retentions) if self.raft.leader() == Some(from) => {
                retentions.retain(|(ns, one)| self.owns(*ns) && host.upkeep.retention.of(*ns) == Some(*one));
                Reading::Expired { fetch, retentions, now: host.clocks.own(host.now) }
            }
            Want::Held(applied, mut namespaces) if applied <= self.applied => {
                namespaces.retain(|ns| may_copy(*ns));
                Reading::Held { fetch, namespaces }
            }
            Want::NamedIds(applied, spans, after)
                if applied <= self.applied && spans.iter().all(|span| may_copy(span.ns)) =>
            {
                Reading::NamedIds { fetch, spans, after, max_bytes: host.tuning.catch_up_bytes }
            }
            Want::Heads(mut namespaces) => {
                namespaces.truncate(crate::heads::ASKED_AT_ONCE);
                namespaces.retain(|ns| may_copy(*ns));
                Reading::Heads { fetch, namespaces }
            }
            Want::OldUses(ns, from) if may_copy(ns) => Reading::OldUses { fetch, ns, from },
            Want::Leave(namespaces) => leave(namespaces, 0),
            Want::LeaveAfter(ns, after) => leave(vec![ns], after),
            Want::Explained { mut floors, time, whole_at } if self.raft.leader() == Some(from) => {
                floors.retain(|(ns, _)| self.owns(*ns));
                Reading::Explained { fetch, floors, time, is_whole: whole_at <= self.applied }
            }
            Want::List { from, changed_since } if self.committee.covers(from) => {
                let (ids, limit) = (from..=*self.committee.ids().end(), host.tuning.catch_up_namespaces);
                Reading::List { fetch, ids, changed_since, limit }
            }
            Want::Entries(spans) if spans.iter().all(|span| may_copy(span.ns)) => {
                if let Some(first) = spans.first() {
                    host.upkeep.copied.note_fetch(first.ns, host.now.elapsed, &host.tuning);
                }
                Reading::Entries { fetch, spans, max_bytes: host.tuning.catch_up_bytes }
            }
            Want::Remains(span, cursor, mut further) if may_copy(span.ns) => {
                host.upkeep.copied.note_fetch(span.ns, host.now.elapsed, &host.tuning);
                further.truncate(host.tuning.catch_up_steps_ahead);
                Reading::Remains { fetch, span, cursor, further }
            }
            _ => return answer(Got::Withdrawn),
        };
        // What is listed is in the index already, and the list must hold all that the offer covers.
        let is_list =
            !matches!(reading, Reading::Entries { .. } | Reading::Remains { .. } | Reading::Dropped { .. });
        let epoch = if is_list && rule("core.list_after_index") { host.storage.hurry() } else { 0 };
        host.reads.push(epoch, reading);
    }
}

/// Adds to a page of floors what is withheld from its namespaces. The page ends early if that passes `max_bytes`.
fn with_withheld<'a>(
    got: Got,
    all: impl Iterator<Item = &'a keelway_recover::Withheld>,
    max_bytes: usize,
) -> Got {
    let Got::Floors { mut floors, mut next } = got else { return got };
    let (mut withheld, mut bytes) = (Vec::new(), 0);
    for one in all.filter(|_| rule("core.catch_up_carries_what_is_withheld")) {
        bytes += borsh::object_length(one).expect("it has a length");
        if next.is_some_and(|next| next <= one.ns) {
            break;
        } else if bytes > max_bytes && !withheld.is_empty() {
            floors.retain(|(ns, _)| *ns < one.ns);
            next = Some(one.ns);
            break;
        }
        withheld.push(one.clone());
    }
    if withheld.is_empty() { Got::Floors { floors, next } } else { Got::Withheld { withheld, floors, next } }
}
