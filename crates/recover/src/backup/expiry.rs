//! Which of other copies' floors the entries of a fuller copy explain.

use super::Claim;
use super::gaps::Shortened;
use super::read::Data;
use keelway_format::{Action, Retention, Seq, Time};
use std::collections::BTreeMap;

pub(crate) struct Expiry<'a> {
    copy: Shortened<'a>,
    data_bytes: u64,
    /// For each floor, the stamp of the entry before it, and the bytes of data up to there.
    floors: BTreeMap<Seq, Option<(Time, u64)>>,
}

impl<'a> Expiry<'a> {
    pub fn new(claim: &'a Claim, floors: impl Iterator<Item = Seq>) -> Self {
        Self {
            copy: Shortened::new(claim),
            data_bytes: 0,
            floors: floors.map(|floor| (floor, None)).collect(),
        }
    }

    pub fn take(&mut self, data: Data) {
        if let Data::Entries(entries) = &data {
            for entry in entries.open().unwrap_or_default() {
                let starts_write = entry.write.body.action.index() == 0 || entry.seq == entries.first;
                if matches!(entry.write.body.action, Action::Data { .. }) && starts_write {
                    self.data_bytes += entry.write.encoded_len() as u64;
                }
                self.floors
                    .entry(entry.seq.saturating_add(1))
                    .and_modify(|at| *at = Some((entry.time, self.data_bytes)));
            }
        }
        self.copy.take(data);
    }

    /// The highest floor that the copy's trims or its retention have reached. Only data that leads to its root counts.
    pub fn highest_at(mut self, now: Time) -> Option<Seq> {
        let (root, log) = (self.copy.whole.root, self.copy.log());
        let policy = log.policy().filter(|_| log.tree().root() == root)?;
        let Retention { max_age_ms, max_bytes } = policy.retention();
        let has_expired = |(time, bytes): (Time, u64)| {
            max_age_ms.is_some_and(|age_ms| time.plus_ms(age_ms) < now)
                || max_bytes.is_some_and(|most| self.data_bytes - bytes >= most)
        };
        let reached = self
            .floors
            .into_iter()
            .rfind(|(floor, before)| *floor <= policy.floor() || before.is_some_and(has_expired));
        reached.map(|(floor, _)| floor)
    }
}
