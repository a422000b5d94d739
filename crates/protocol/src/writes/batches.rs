//! The steps of [gathering](crate::gathering) that open, replace and reopen writes.

use super::{OVERHEAD_BYTES, Open, Writes};
use crate::api::{Draft, Id};
use crate::drafted::Drafted;
use crate::gathering::{Callers, Gathered, Rival};
use crate::job::Work;
use crate::link::Link;
use crate::outcome::Doubt;
use bytes::Bytes;
use keelway_format::wire::{Request, Tag};
use keelway_format::{Action, Body, limits};
use keelway_marks::mark;
use std::time::Duration;

impl Writes {
    /// Gathers what is appended to a sound writer, or else drafts it behind all that was gathered.
    pub(super) fn gather(&mut self, link: &mut Link, id: Id, to: Id, action: Action, timeout: Duration) {
        let Some(writer) = self.writers.get_mut(&to) else { return };
        let ns = writer.ns;
        let action = match if self.allowed.has(ns) { Gathered::payload_of(action) } else { Err(action) } {
            Ok(payload) => {
                return match writer.gathered.push(link, id, payload, timeout) {
                    true => self.draft_gathered(link, to),
                    false => drop(self.gathering.insert(to)),
                };
            }
            Err(action) if writer.gathered.ids.is_empty() => action,
            Err(action) => {
                // That may break the writer.
                self.draft_gathered(link, to);
                return self.append(link, id, to, action, timeout);
            }
        };
        let (key, has_backlog) = (writer.key.clone(), writer.open.len() >= link.tuning.gather_from);
        self.draft(link, id, Draft::shared(ns, key.clone(), action), Some(to), timeout);
        if has_backlog && self.allowed.asks(link, ns) {
            let question = Draft::shared(ns, key, Action::data("")).expect_seq(limits::ASKS_FOR_BATCHES);
            let open = Open::drafted(Callers::Asking(ns), None, Drafted::new(question, link.lived()));
            let give_up = link.after(timeout);
            let tag = self.enlist(link, open, give_up);
            self.find_room(link, tag);
        }
    }

    /// Drafts what has been gathered, if it is due by `now` or no open write is left to wait behind.
    pub(super) fn draft_due(&mut self, link: &mut Link, now: Duration) {
        let is_due = |id: &Id| {
            self.writers.get(id).is_none_or(|writer| writer.open.is_empty() || writer.gathered.due_at <= now)
        };
        for id in Vec::from_iter(self.gathering.iter().copied().filter(is_due)) {
            self.draft_gathered(link, id);
        }
    }

    pub(super) fn draft_gathered(&mut self, link: &mut Link, id: Id) {
        self.gathering.remove(&id);
        let Some(writer) = self.writers.get_mut(&id).filter(|writer| !writer.gathered.ids.is_empty()) else {
            return;
        };
        let Gathered { ids, mut payloads, called_at, give_up, .. } = writer.gathered.take(link);
        let (callers, action) = match ids[..] {
            [only] => (Callers::One(only), Action::data(payloads.remove(0))),
            _ => (Callers::Gathered(ids, Rival::Unsent), Action::batch(payloads)),
        };
        let mut drafted = Drafted::new(Draft::shared(writer.ns, writer.key.clone(), action), called_at);
        drafted.is_gathered = matches!(callers, Callers::Gathered(..));
        let tag = self.enlist(link, Open::drafted(callers, Some(id), drafted), give_up);
        self.find_room(link, tag);
    }

    pub(super) fn rival(&self, tag: Tag) -> Option<&Rival> {
        if let Callers::Gathered(_, rival) = &self.calls.get(tag)?.what.callers { Some(rival) } else { None }
    }

    /// A gathered batch was turned away. Once all before it are saved, its first payload goes in its place.
    pub(super) fn send_rival(&mut self, link: &mut Link, tag: Tag) {
        self.wait_turn(link, tag, Doubt::NoAnswer, 0);
        let Some(open) = self.calls.get_mut(tag).map(|call| &mut call.what) else { return };
        let Some(writer) = open.writer.and_then(|id| self.writers.get(&id)) else { return };
        self.allowed.withdraw(link, writer.ns);
        if writer.open.first() == Some(&tag)
            && let Callers::Gathered(_, rival) = &mut open.callers
            && let Some(batch) = open.signed.take()
        {
            mark("protocol.batch-turned-away");
            let (body, order) = (&batch.0.body, writer.last_saved.into());
            let first = payloads(&body.action).next().expect("a batch has payloads");
            let alone = Body { order, ..Body::new(body.ns, body.id, Action::data(first)) };
            link.run(Work::Sign(vec![(tag, writer.key.clone(), alone)]));
            *rival = Rival::Sent(batch.into());
        }
    }

    /// A copy of the batch has landed after all, and is sent again for its receipt.
    pub(super) fn restore_batch(&mut self, link: &mut Link, tag: Tag) {
        mark("protocol.turned-away-batch-landed");
        self.wait_turn(link, tag, Doubt::NoAnswer, 0);
        if let Some(open) = self.calls.get_mut(tag).map(|call| &mut call.what)
            && let Callers::Gathered(_, rival) = &mut open.callers
            && let Rival::Sent(batch) = std::mem::replace(rival, Rival::Lost)
        {
            open.signed = Some(*batch);
        }
    }

    /// The first payload is saved alone. All behind it are drafted again, a write for each payload.
    pub(super) fn scatter(&mut self, link: &mut Link, tag: Tag) {
        let Some(call) = self.calls.get_mut(tag) else { return };
        let (writer, give_up) = (call.what.writer, call.give_up());
        let mut again = singles(&call.what);
        call.what.callers = again.remove(0).callers;
        let mut again = Vec::from_iter(again.into_iter().map(|open| (open, give_up)));
        for tag in self.cut(writer, tag) {
            let Some(call) = self.calls.remove(tag) else { continue };
            link.send(Request::Cancel { tag });
            self.room.leave(tag, call.what.bytes);
            let give_up = call.give_up();
            match call.what.callers {
                Callers::Gathered(..) => {
                    again.extend(singles(&call.what).into_iter().map(|open| (open, give_up)))
                }
                _ => again.push((Open { signed: None, ..call.what }, give_up)),
            }
        }
        for (open, give_up) in again {
            let tag = self.enlist(link, open, give_up);
            // They had room, and one that left now would leave a gap.
            self.enter_room(link, tag);
        }
    }
}

fn payloads(action: &Action) -> impl Iterator<Item = Bytes> {
    action.payloads().map(Bytes::copy_from_slice)
}

/// A write for each payload of a gathered batch.
fn singles(open: &Open) -> Vec<Open> {
    let (Callers::Gathered(ids, _), Some(drafted)) = (&open.callers, &open.draft) else {
        unreachable!("only a gathered batch is scattered")
    };
    let single = |(id, payload): (&Id, Bytes)| {
        Open::drafted(Callers::One(*id), open.writer, drafted.with(Action::data(payload)))
    };
    ids.iter().zip(payloads(&drafted.draft.action)).map(single).collect()
}

impl Open {
    pub(super) fn drafted(callers: Callers, writer: Option<Id>, drafted: Drafted) -> Self {
        let bytes = borsh::object_length(&drafted.draft.action).unwrap_or_default() + OVERHEAD_BYTES;
        Self { callers, writer, bytes, draft: Some(Box::new(drafted)), signed: None }
    }
}
