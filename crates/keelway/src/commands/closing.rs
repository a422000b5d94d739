//! Closing times, which cannot be undone once they have passed.

use crate::{context::Context, exit::Exit, print, print::Out, values};
use anyhow::{Result, bail, ensure};
use keelway_client::{ClosingState, Outcome, PolicyTrail, ReadError, Written};
use keelway_format::{Action, Body, Change, Entry, NotYet, NsId, Refusal, Setting, Write, limits};
use std::time::Duration;

/// How far apart a command may have read the time and signed its change: a tenth of the wait, within these bounds.
const SIGNED_WITHIN_MS: (u64, u64) = (1_000, 10_000);

/// The client makes this check only on the changes that it signs itself.
pub fn refuse_past<'a>(actions: impl IntoIterator<Item = &'a Action>) -> Result<()> {
    ensure!(!actions.into_iter().any(is_long_past), Outcome::Refused(Refusal::ClosingTimePast));
    Ok(())
}

fn is_long_past(action: &Action) -> bool {
    action.changes().iter().any(|change| change.closes_long_before(values::local_time()))
}

/// As [`refuse_past`], for a write that was signed earlier. If it is saved already, sending it only gets its number.
pub async fn refuse_past_unless_saved(context: &Context, body: &Body) -> Result<()> {
    if !is_long_past(&body.action) {
        return Ok(());
    }
    let client = context.client()?;
    let is_saved = match (&body.action, client.brief_policy(body.ns, context.access()?).await) {
        (Action::Create(_), Ok(page)) => !page.entries.is_empty(),
        (Action::Create(_), Err(ReadError::NotReader)) => true,
        (_, Ok(page)) => page.entries.iter().any(|entry| entry.write.body == *body),
        (_, Err(ReadError::NotFound)) => false,
        (_, Err(ReadError::NotReader)) => bail!(Exit::NotYet.because(
            "nothing was sent, because its closing time is over a day past. To learn whether it was saved \
             earlier, repeat this with a key that may read the namespace"
        )),
        (_, Err(error)) => return Err(error.into()),
    };
    if is_saved { Ok(()) } else { refuse_past([&body.action]) }
}

/// Submits a proposed write. If the leader wants a later `close_at` first, the profile's key sets that if it may.
pub async fn submit(context: &Context, write: Write) -> Result<Written> {
    let client = context.client()?;
    let written = match context.signer() {
        Ok(signer) => client.submit_moving_close(write, &signer.key).await,
        Err(_) => client.submit(write).await,
    };
    if let Outcome::NotYet(NotYet::ClosesEarly { close_at }) = written.outcome {
        print::note(format_args!(
            "Propose it again with `--close-at {close_at}` or later. If it gives no --close-at, an admin can \
             submit it as it is."
        ));
    }
    Ok(written)
}

/// Says so if `asked` was saved with a later `close_at`, which stays when the extension is changed again.
pub fn note_if_moved(asked: &Change, written: &Written) {
    if let (Ok(_), Some(write)) = (written.saved(), &written.write)
        && let [saved] = write.body.action.changes()
        && let Some(Setting::CloseAt(Some(time))) =
            saved.settings().iter().find(|one| !asked.settings().contains(one))
    {
        print::note(format_args!(
            "It also sets --close-at {time}, so that the extension covers the last data. That time stays if \
             the extension is shortened."
        ));
    }
}

/// The close as of a trail's head.
pub async fn state(context: &Context, trail: &PolicyTrail) -> Result<ClosingState> {
    Ok(context.client()?.closing_at(trail, context.access()?).await?.state())
}

/// `keelway ns closing`.
pub async fn show(context: &Context, out: &mut Out, ns: NsId, follow: bool) -> Result<Exit> {
    let mut watch = context.client()?.closing(ns, context.access()?).await?;
    loop {
        let state = watch.state();
        let text = match (state.closed, state.closes_at) {
            (Some(true), _) => "closed".into(),
            (Some(false), Some(time)) => format!("closes at {time}"),
            (Some(false), None) => "open".into(),
            (None, _) => "not known, since it is frozen or its last data has been dropped".into(),
        };
        out.result(&state, text)?;
        out.flush()?;
        if !follow || print::unless_closed(watch.changed()).await??.is_none() {
            return Ok(Exit::Done);
        }
    }
}

/// The closing times that a command gave as waits.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Waits {
    pub close_at: Option<Duration>,
    pub close_by: Option<Duration>,
}

impl Waits {
    pub fn of(self, setting: &Setting) -> Option<Duration> {
        match setting {
            Setting::CloseAt(_) => self.close_at,
            Setting::CloseBy(_) => self.close_by,
            _ => None,
        }
    }
}

/// Whether this setting of an entry is a time that was `wait` ahead when the entry was signed or saved.
pub fn was_ahead(entry: &Entry, setting: &Setting, wait: Duration) -> bool {
    let Some(time) = setting.time() else { return false };
    let signed = entry.write.body.id.deadline().0.saturating_sub(limits::DEFAULT_DEADLINE_MS);
    let within = (values::millis(wait) / 10).clamp(SIGNED_WITHIN_MS.0, SIGNED_WITHIN_MS.1);
    // A slow clock makes the deadline early, and a stall makes the time stamp late.
    let fits = |began: u64| time.0.abs_diff(began.saturating_add(values::millis(wait))) <= within;
    fits(signed) || fits(entry.time.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{Change, SecretKey, Time, WriteId};

    #[test]
    fn a_wait_is_recognised_whether_the_clock_was_slow_or_the_entry_late() {
        let (began, hour) = (1_800_000_000_000, Duration::from_secs(3600));
        let closing = Time(began + values::millis(hour));
        for (slow_ms, late_ms) in [(0, 0), (20_000, 0), (0, 20_000)] {
            let id = WriteId::from_text("closing", Time(began - slow_ms + limits::DEFAULT_DEADLINE_MS));
            let body = Body::new(NsId::default(), id, Action::change(Change::CloseAt(Some(closing))));
            let write = body.sign(&SecretKey::from_seed([1; 32]));
            let entry = Entry { seq: 2, time: Time(began + late_ms), write };
            assert_eq!(
                [hour, 2 * hour].map(|wait| was_ahead(&entry, &Setting::CloseAt(Some(closing)), wait)),
                [true, false]
            );
        }
    }
}
