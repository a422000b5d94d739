//! The steps of [gathering](crate::gathering) that open, replace and reopen writes.

use super::{OVERHEAD_BYTES, Open, Writes};
use crate::api::{Draft, Id};
use crate::drafted::Drafted;
use crate::gathering::{Callers, Gathered, Rival};
use crate::link::Link;
use crate::outcome::{Doubt, Outcome, Written};
use bytes::Bytes;
use keelway_format::wire::{Request, Tag};
use keelway_format::{Action, limits};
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

    /// A gathered batch was turned away. Once all before it are saved, its first payload competes for its ID.
    pub(super) fn send_rival(&mut self, link: &mut Link, tag: Tag) {
        self.wait_turn(link, tag, Doubt::NoAnswer, 0);
        let Some(call) = self.calls.get(tag) else { return };
        let Open { writer, draft: Some(drafted), signed: Some((batch, _)), .. } = &call.what else { return };
        let Some(writer) = writer.and_then(|id| self.writers.get(&id)) else { return };
        self.allowed.withdraw(link, writer.ns);
        if writer.open.first() == Some(&tag) {
            mark("protocol.batch-turned-away");
            let first = payloads(&batch.body.action).next().expect("a batch has payloads");
            let mut alone = drafted.with(Action::data(first));
            alone.draft.id = Some(batch.body.id.to_string());
            alone.draft.after = batch.body.order.predecessor().map(|before| before.id);
            let rival = self.enlist(link, Open::drafted(Callers::Batch(tag), None, alone), call.give_up());
            self.enter_room(link, rival);
            self.set_rival(tag, Rival::Sent(rival));
        }
    }

    /// The rival of this batch has its outcome.
    pub(super) fn hear_rival(&mut self, link: &mut Link, batch: Tag, written: Written) {
        self.set_rival(batch, Rival::Lost);
        match written.outcome {
            Outcome::Saved(_) => self.scatter(link, batch, written),
            Outcome::Refused(_) => mark("protocol.turned-away-batch-landed"),
            _ if self.has_saved_successor(batch) => {}
            failed => self.finish(link, batch, failed, None),
        }
    }

    fn set_rival(&mut self, tag: Tag, to: Rival) {
        if let Some(Callers::Gathered(_, rival)) = self.calls.get_mut(tag).map(|call| &mut call.what.callers)
        {
            *rival = to;
        }
    }

    /// Closes the rival of a batch that has ended or is signed afresh.
    pub(super) fn drop_rival(&mut self, link: &mut Link, callers: &mut Callers) {
        if let Callers::Gathered(_, rival) = callers
            && let Rival::Sent(tag) = std::mem::replace(rival, Rival::Unsent)
        {
            self.close(link, tag, Outcome::Unknown(Doubt::Stopped), None);
        }
    }

    /// The `first` payload is saved alone. All behind it are drafted again, a write for each payload.
    fn scatter(&mut self, link: &mut Link, batch: Tag, first: Written) {
        let Some(call) = self.calls.get(batch) else { return };
        let (writer, mut again) = (call.what.writer, Vec::new());
        for tag in std::iter::once(batch).chain(self.cut(writer, batch)) {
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
        let mut again = again.into_iter();
        if let (Some((id, writer)), Some((Open { callers, .. }, _))) =
            (writer.and_then(|id| Some((id, self.writers.get_mut(&id)?))), again.next())
        {
            writer.report_saved(link, batch, callers, first);
            self.stirred.insert(id);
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
        // One that is too large is refused as it is signed, and must not be turned away for room before that.
        let length = borsh::object_length(&drafted.draft.action).unwrap_or_default();
        let bytes = length.min(keelway_format::limits::WRITE_BYTES) + OVERHEAD_BYTES;
        Self { callers, writer, bytes, draft: Some(Box::new(drafted)), signed: None }
    }
}
