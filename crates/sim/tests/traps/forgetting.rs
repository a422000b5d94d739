//! The automatic IDs of trimmed entries are forgotten, at a different moment by each member.

use crate::stage::*;
use keelway_format::{Action, Change, NotYet, Refusal, Seq, Time, Write, WriteId, limits};
use keelway_protocol::{Command, Draft, Outcome};
use keelway_sim::{Failure, ms};

const FORGOTTEN: Outcome = Outcome::NotYet(NotYet::Forgotten);

fn save(stage: &mut Stage, write: &Write) -> Result<Seq, Failure> {
    let Outcome::Saved(seq) = stage.offer(A, write)? else { return expect(false, "it is saved").map(|()| 0) };
    Ok(seq)
}

fn bid_after(stage: &mut Stage, before: &Write) -> Result<Outcome, Failure> {
    let draft = Draft {
        after: Some(before.body.id),
        ..Draft::new(stage.app.ns, &stage.bidder, Action::data("next"))
    };
    let user = stage.via(A);
    let write = stage.send(user, draft, ms(10_000));
    stage.await_outcome(write)
}

fn has_forgotten(stage: &Stage, node: usize) -> bool {
    let disk = stage.hosts[node].memory.disk();
    keelway_store::forgotten(&disk, stage.app.ns).is_ok_and(|forgotten| forgotten.through > 0)
}

/// Trims, and lets so much time pass that A forgets. A trim that drops nothing more wakes the cleaner.
pub fn trim_and_age(stage: &mut Stage, floor: Seq) -> Verdict {
    stage.change(Change::Trim { floor })?;
    stage.run_for(ms(limits::TRIMMED_IDS_KEPT_MS + 1_800_000))?;
    stage.change(Change::Trim { floor })?;
    stage.run_for(ms(10_000))?;
    expect(has_forgotten(stage, A), "A has forgotten some IDs")
}

#[test]
fn a_forgotten_write_is_neither_saved_again_nor_called_expired() {
    const UNKNOWN: &str = "its fate is not known";
    needs("core.forgotten_ids_get_no_verdict", "", || {
        let mut stage = Stage::new()?;
        let [trimmed, mut named, kept] =
            ["trimmed", "named", "kept"].map(|text| stage.signed_bid(text, 30_000));
        named.body.id = WriteId::from_text("order 1", named.body.id.deadline());
        let named = named.body.sign(&stage.bidder);
        save(&mut stage, &trimmed)?;
        let (name_at, floor) = (save(&mut stage, &named)?, save(&mut stage, &kept)?);
        trim_and_age(&mut stage, floor)?;
        let late = stage.signed_bid("late", 1_000);
        stage.move_to(root(), &[A, B, E])?;
        stage.run_for(ms(10_000))?;
        for leader in [A, E] {
            stage.make_leader(root(), leader)?;
            expect(stage.offer(D, &trimmed)? == FORGOTTEN, UNKNOWN)?;
            expect(stage.offer(D, &named)? == Outcome::Saved(name_at), "a name stays")?;
            expect(
                stage.offer(D, &kept)? == Outcome::Saved(floor),
                "so does the ID of an entry that is kept",
            )?;
            let outcome = stage.offer(D, &late)?;
            expect(
                matches!(outcome, Outcome::Refused(Refusal::Expired { .. })),
                "a recent write has its verdict",
            )?;
        }
        stage.end()
    });
}

#[test]
fn a_client_whose_clock_is_hours_behind_still_writes_to_a_trimmed_log() {
    needs("protocol.slow_clocks_ask_first", "may have been saved", || {
        let mut stage = Stage::new()?;
        let floor = stage.bid(A, "trimmed")? + 1;
        stage.bid(A, "kept")?;
        trim_and_age(&mut stage, floor)?;
        let (ns, bidder, user) = (stage.app.ns, stage.bidder.clone(), stage.via(D));
        stage.tell("a deadline within what the log keeps gets the refusal on which any client signs again");
        let deadline = Time(stage.time().0 - limits::TRIMMED_IDS_KEPT_MS - 400_000);
        let early = stage.sign(ns, &bidder, Action::data("early"), deadline);
        expect(
            matches!(stage.offer(D, &early)?, Outcome::Refused(Refusal::Expired { .. })),
            "it has expired",
        )?;
        stage.set_user_clock(user, -86_400_000);
        stage.save(user, ns, &bidder, Action::data("from a slow clock"))?;
        stage.end()
    });
}

#[test]
fn a_newcomer_copies_an_entry_whose_predecessor_is_forgotten() {
    needs("core.forgotten_predecessors_pass", "", || {
        let mut stage = Stage::new()?;
        let first = stage.signed_bid("first", 30_000);
        let floor = save(&mut stage, &first)? + 1;
        expect(bid_after(&mut stage, &first)? == Outcome::Saved(floor), "the next follows it")?;
        trim_and_age(&mut stage, floor)?;
        stage.move_to(root(), &[D, E, F])?;
        expect(has_forgotten(&stage, D), "the copy says what it lacks")?;
        stage.move_to(root(), &[A, B, G])?;
        stage.bid(G, "it goes on")?;
        stage.end()
    });
}

#[test]
fn an_ordered_writer_goes_on_after_its_last_write_is_forgotten() {
    const GOES_ON: &str = "its next writes are saved in order";
    needs("protocol.idle_writers_go_on", GOES_ON, || {
        let mut stage = Stage::new()?;
        let (user, ns, key) = (stage.via(D), stage.app.ns, stage.bidder.clone().into());
        let writer = stage.call(user, Command::OpenWriter { ns, key });
        let append = |stage: &mut Stage| {
            stage.call(user, Command::Append { writer, action: Action::data("line"), timeout: ms(10_000) })
        };
        let first = append(&mut stage);
        expect(stage.await_outcome(first)? == Outcome::Saved(3), "its first write is saved")?;
        trim_and_age(&mut stage, 4)?;
        for (write, seq) in [append(&mut stage), append(&mut stage)].into_iter().zip(6..) {
            expect(stage.await_outcome(write)? == Outcome::Saved(seq), GOES_ON)?;
        }
        stage.end()
    });
}

#[test]
fn no_write_passes_a_predecessor_that_was_never_saved_and_may_be_forgotten() {
    holds(|| {
        let mut stage = Stage::new()?;
        let unsent = stage.signed_bid("never sent", 30_000);
        let floor = stage.bid(A, "trimmed")? + 1;
        trim_and_age(&mut stage, floor)?;
        expect(bid_after(&mut stage, &unsent)? == FORGOTTEN, "the next is held back")?;
        stage.end()
    });
}

#[test]
fn a_clients_first_write_is_saved_once_fast_clocks_are_put_right() {
    holds(|| {
        let mut stage = Stage::new()?;
        let floor = stage.bid(A, "trimmed")? + 1;
        stage.restart_with_clocks(86_400_000)?;
        trim_and_age(&mut stage, floor)?;
        stage.restart_with_clocks(0)?;
        expect(matches!(stage.try_bid(D, "the first")?, Outcome::Saved(_)), "it is saved")
    });
}

#[test]
fn a_clients_first_write_is_saved_however_long_log_time_stays_ahead() {
    const SAVED: &str = "a new client's write is saved";
    needs("core.ids_are_forgotten_by_the_clock_too", SAVED, || {
        let mut stage = Stage::new()?;
        stage.restart_with_clocks(86_400_000)?;
        stage.bid(A, "takes log time ahead")?;
        stage.restart_with_clocks(0)?;
        let floor = stage.bid(A, "signed by the log's time")? + 1;
        stage.change(Change::Trim { floor })?;
        stage.run_for(ms(2 * limits::TRIMMED_IDS_KEPT_MS))?;
        stage.change(Change::Trim { floor })?;
        stage.run_for(ms(10_000))?;
        expect(matches!(stage.try_bid(D, "the first")?, Outcome::Saved(_)), SAVED)
    });
}

#[test]
#[ignore = "fails: IDs that fast clocks both signed and forgot lie ahead of a new write's deadline"]
fn a_clients_first_write_is_saved_after_fast_clocks_have_forgotten_their_own_writes() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.restart_with_clocks(86_400_000)?;
        let floor = stage.bid(A, "trimmed")? + 1;
        trim_and_age(&mut stage, floor)?;
        stage.restart_with_clocks(0)?;
        expect(matches!(stage.try_bid(D, "the first")?, Outcome::Saved(_)), "it is saved")
    });
}
