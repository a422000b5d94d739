//! Judges the reads that start at the last data or at a time, and those that take only the latest entries.

use crate::App;
use crate::world::{Failure, World};
use keelway_format::{Action, Entry, NsId};
use keelway_protocol::{Id, Start};

fn is_data(entry: &Entry) -> bool {
    matches!(entry.write.body.action, Action::Data { .. })
}

fn misread(id: Id, what: &'static str) -> Failure {
    Failure::Misread { reader: id.0, what }
}

impl World {
    /// A read of the latest gets one data entry at a time, never an earlier one, and never too soon.
    pub(crate) fn judge_sample(&mut self, id: Id, entries: &[Entry]) {
        let reading = self.calls.readings.get_mut(&id).expect("it is a read");
        let Some((every, due)) = &mut reading.pace else { return };
        if self.now < std::mem::replace(due, self.now + *every) {
            self.fail(misread(id, "got an entry before its pause had ended"));
        } else if !matches!(entries, [entry] if entry.seq > reading.at && is_data(entry)) {
            self.fail(misread(id, "got something other than one later data entry"));
        }
    }

    /// `log` lacks the data that has been trimmed by now, which a reader may or may not have found.
    pub(crate) fn judge_starts(&self, ns: NsId, log: &[Entry]) -> Result<(), Failure> {
        let kept_data = || log.iter().filter(|entry| entry.write.payload().is_some());
        for (id, reading) in self.calls.readings.iter().filter(|(_, reading)| reading.ns == ns) {
            let (Some(head), first) = (&reading.head, reading.started_at + 1) else { continue };
            let entry = log.iter().find(|entry| entry.seq == first);
            let is_right = match reading.from {
                // All of a namespace that did not exist yet is new.
                Start::LastData if reading.waits && kept_data().all(|data| data.seq >= first) => true,
                Start::LastData if first > head.item.size => kept_data().all(|data| data.seq >= first),
                Start::LastData => {
                    entry.is_none_or(is_data)
                        && kept_data().all(|data| data.seq <= first || data.seq > head.item.size)
                }
                Start::Time(time) => {
                    kept_data().all(|data| data.seq >= first || data.time < time)
                        && reading.entries.iter().all(|entry| entry.time >= time)
                }
                _ => true,
            };
            if !is_right {
                return Err(misread(*id, "started at the wrong entry"));
            }
        }
        Ok(())
    }

    /// Every read of the latest that is still open gets the last data entry, unless that ages out meanwhile.
    pub(crate) fn await_samplers(&mut self, user: usize, app: &App, log: &[Entry]) -> Result<(), Failure> {
        let Some(last) = log.iter().rfind(|entry| entry.write.payload().is_some()) else { return Ok(()) };
        let lagging = |world: &Self| {
            let mut open = world
                .calls
                .readings
                .iter()
                .filter(|(_, reading)| reading.ns == app.ns && reading.end.is_none());
            open.find(|(_, reading)| reading.pace.is_some() && reading.at < last.seq).map(|(id, _)| *id)
        };
        self.run_until(self.followers_patience(), |world| lagging(world).is_none())?;
        match lagging(self) {
            Some(id) if self.final_log(user, app)?.contains(last) => {
                Err(misread(id, "never got the last data entry"))
            }
            _ => Ok(()),
        }
    }
}
