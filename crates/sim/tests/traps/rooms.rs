//! The soft close, limits on writers and an app's invitations, through failovers, trims, moves and wrong clocks.

use crate::stage::*;
use keelway_format::{Action, Change, Invitation, NotYet, NsId, Rate, Refusal, Setting, Time};
use keelway_protocol::{Draft, Outcome};
use keelway_sim::{Failure, ms};

const CLOSED: Outcome = Outcome::Refused(Refusal::Closed);
const EXTEND_MS: u64 = 60_000;
const DAY_MS: i64 = 86_400_000;

/// An auction that only its one bid keeps open, for about a minute.
fn extended() -> Result<Stage, Failure> {
    let mut stage = Stage::new()?;
    let close_at = Setting::CloseAt(Some(stage.time().plus_ms(1_000)));
    stage.change(Change::set([close_at, Setting::Extend(Some(EXTEND_MS))]))?;
    stage.bid(A, "in time")?;
    stage.run_for(ms(2_000))?;
    Ok(stage)
}

fn is_open(stage: &mut Stage, node: usize) -> Verdict {
    expect(matches!(stage.try_bid(node, "late")?, Outcome::Saved(_)), "the auction is open")
}

fn trim_and_move(stage: &mut Stage) -> Verdict {
    stage.run_for(ms(20_000))?;
    stage.change(Change::Trim { floor: 99 })?;
    stage.run_for(ms(10_000))?;
    stage.move_to(root(), &[D, E, F])
}

#[test]
fn an_extension_outlasts_a_restart_of_every_member() {
    needs("extensions-are-restored", "the auction is open", || {
        let mut stage = extended()?;
        stage.run_for(ms(20_000))?;
        stage.restart_with_clocks(0)?;
        is_open(&mut stage, B)?;
        stage.kill(A);
        stage.run_for(ms(EXTEND_MS - 5_000))?;
        is_open(&mut stage, B)?;
        stage.run_for(ms(EXTEND_MS))?;
        expect(stage.try_bid(C, "too late")? == CLOSED, "it closes")?;
        stage.end()
    });
}

#[test]
fn members_that_never_had_the_last_bid_extend_by_it() {
    needs("extensions-are-restored", "the auction is open", || {
        let mut stage = extended()?;
        trim_and_move(&mut stage)?;
        is_open(&mut stage, G)?;
        stage.end()
    });
}

fn offer_settings(stage: &mut Stage, node: usize, change: Change) -> Result<Outcome, Failure> {
    let (user, app) = (stage.via(node), stage.app.clone());
    let sent = stage.send(user, Draft::new(app.ns, &app.owner, Action::change(change)), ms(10_000));
    stage.await_outcome(sent)
}

/// Sends settings as a client does, and returns the `close_at` that the leader has named for them, if any.
fn set_closing(stage: &mut Stage, node: usize, asked: &Change) -> Result<Option<Time>, Failure> {
    let Outcome::NotYet(NotYet::ClosesEarly { close_at }) = offer_settings(stage, node, asked.clone())?
    else {
        return Ok(None);
    };
    let outcome = offer_settings(stage, node, keelway_log::closing_at(asked, close_at))?;
    expect(matches!(outcome, Outcome::Saved(_)), "the time that the leader names will do")?;
    Ok(Some(close_at))
}

#[test]
fn a_first_extension_covers_the_bid_before_it_on_members_that_never_had_that_bid() {
    needs("extensions-cover-earlier-data", "the auction is open", || {
        let mut stage = Stage::new()?;
        stage.bid(A, "before the extension")?;
        let latest = stage.time().plus_ms(10 * EXTEND_MS);
        trim_and_move(&mut stage)?;
        let extend = Change::set([Setting::Extend(Some(10 * EXTEND_MS))]);
        expect(
            set_closing(&mut stage, G, &extend)?.is_none(),
            "a namespace that never closes needs no time",
        )?;
        let soon = Change::CloseAt(Some(stage.time().plus_ms(1_000)));
        let named = set_closing(&mut stage, G, &soon)?;
        expect(named <= Some(latest), "it counts from the bid")?;
        stage.run_for(ms(2_000))?;
        is_open(&mut stage, G)?;
        stage.end()
    });
}

#[test]
fn a_bid_that_races_a_first_extension_is_covered_by_it() {
    needs("extensions-cover-earlier-data", "the auction is open", || {
        let mut stage = Stage::new()?;
        stage.bid(A, "seen")?;
        let close_at = Setting::CloseAt(Some(stage.time().plus_ms(EXTEND_MS)));
        let signed = Change::set([close_at, Setting::Extend(Some(EXTEND_MS))]);
        stage.run_for(ms(5_000))?;
        stage.bid(B, "unseen")?;
        set_closing(&mut stage, C, &signed)?;
        stage.run_for(ms(EXTEND_MS - 3_000))?;
        is_open(&mut stage, B)?;
        stage.end()
    });
}

#[test]
fn a_setting_that_comes_after_its_extension_has_run_out_dates_the_close_by_the_last_bid() {
    holds(|| {
        let mut stage = Stage::new()?;
        let before = stage.time();
        stage.run_for(ms(1_000))?;
        stage.bid(A, "the last")?;
        stage.run_for(ms(5_000))?;
        let late = Change::set([Setting::CloseAt(Some(before)), Setting::Extend(Some(2_000))]);
        expect(
            set_closing(&mut stage, B, &late)? > Some(before.plus_ms(2_000)),
            "it closes after its last bid",
        )?;
        expect(stage.try_bid(C, "too late")? == CLOSED, "it closes at once")?;
        stage.end()
    });
}

#[test]
fn a_leader_takes_a_close_that_no_later_time_would_put_off() {
    holds(|| {
        let mut stage = Stage::new()?;
        stage.bid(A, "before the extension")?;
        let soon = Some(stage.time().plus_ms(30_000));
        let capped = [Setting::CloseAt(soon), Setting::CloseBy(soon), Setting::Extend(Some(EXTEND_MS))];
        expect(set_closing(&mut stage, B, &Change::set(capped))?.is_none(), "close_by ends it anyway")?;
        let uncapped = Change::set([Setting::CloseBy(None)]);
        expect(set_closing(&mut stage, B, &uncapped)?.is_some(), "the extension then counts")?;
        stage.bid(A, "counted")?;
        expect(
            set_closing(&mut stage, B, &Change::CloseAt(soon))?.is_none(),
            "the stored rule covers this bid",
        )?;
        stage.end()
    });
}

#[test]
fn a_trim_extends_nothing_and_a_closed_auction_cannot_be_extended() {
    holds(|| {
        let mut stage = extended()?;
        let closed = stage.time().plus_ms(EXTEND_MS);
        trim_and_move(&mut stage)?;
        let left = ms(closed.0 - stage.time().0);
        stage.run_for(left)?;
        expect(stage.try_bid(G, "too late")? == CLOSED, "it closes a minute after the bid")?;
        for setting in [Setting::Extend(Some(10 * EXTEND_MS)), Setting::CloseAt(None), Setting::CloseBy(None)]
        {
            expect(offer_settings(&mut stage, G, Change::set([setting]))? == CLOSED, "it stays closed")?;
        }
        stage.end()
    });
}

#[test]
fn a_leaders_clock_that_jumps_neither_ends_nor_stretches_an_extension() {
    for clock_ms in [DAY_MS, -DAY_MS] {
        holds(|| {
            let mut stage = extended()?;
            stage.hosts[A].clock_ms = clock_ms;
            is_open(&mut stage, B)?;
            stage.run_for(ms(EXTEND_MS + 1_000))?;
            expect(stage.try_bid(B, "too late")? == CLOSED, "it closes")?;
            stage.end()
        });
    }
}

#[test]
fn a_key_gets_no_further_amount_from_a_new_leader_or_a_clock() {
    needs("core.keys_have_rates", "two bids are saved", || {
        let mut stage = Stage::new()?;
        let rate = Rate { amount: 2, per_ms: 3_600_000 };
        stage.change(Change::set([Setting::WritesPerKey(Some(rate))]))?;
        let saved = |stage: &mut Stage| -> Result<usize, Failure> {
            let outcomes = [D, E, F, G]
                .map(|node| stage.try_bid(node, "again"))
                .into_iter()
                .collect::<Result<Vec<_>, _>>()?;
            let is_told = |outcome: &&Outcome| {
                matches!(outcome, Outcome::NotYet(NotYet::OverRate { retry_ms: 1_700_000..=1_800_000 }))
            };
            Ok(4 - outcomes.iter().filter(is_told).count())
        };
        expect(saved(&mut stage)? == 2, "two bids are saved")?;
        stage.hosts[A].clock_ms = DAY_MS;
        expect(saved(&mut stage)? == 0, "a step of the clock gives nothing")?;
        stage.hosts[A].clock_ms = 0;
        stage.make_leader(root(), B)?;
        expect(saved(&mut stage)? == 0, "a new leader gives nothing")?;
        stage.make_leader(root(), A)?;
        expect(saved(&mut stage)? == 0, "an earlier leader remembers")?;
        stage.change(Change::set([Setting::WritesPerKey(None)]))?;
        expect(saved(&mut stage)? == 4, "the limit is lifted")?;
        stage.end()
    });
}

#[test]
fn a_write_that_is_too_large_lands_once_the_limit_is_raised_and_stays_saved_if_it_is_lowered() {
    needs("core.payloads_are_limited", "it is turned away", || {
        let mut stage = Stage::new()?;
        let bid = stage.signed_bid("five!", 30_000);
        stage.change(Change::set([Setting::MaxPayload(Some(4))]))?;
        expect(
            stage.offer(D, &bid)? == Outcome::NotYet(NotYet::OverSize { max_payload: 4 }),
            "it is turned away",
        )?;
        for limit in [5, 4] {
            stage.change(Change::set([Setting::MaxPayload(Some(limit))]))?;
            expect(stage.offer(D, &bid)? == Outcome::Saved(5), "it is saved")?;
        }
        stage.end()
    });
}

#[test]
fn an_apps_invitation_counts_only_where_an_entry_names_the_app() {
    needs("apps-are-named", "it does not count", || {
        let mut stage = Stage::new()?;
        let (catalog, guest, app, user) = (NsId([7; 32]), stage.new_key(), stage.app.clone(), stage.via(G));
        let expires = stage.time().plus_ms(600_000);
        let invitation = Invitation::sign_for_app(&app.owner, catalog, guest.public(), false, expires);
        let bid = |stage: &mut Stage, bytes: usize| {
            let bid = stage.send(
                user,
                Draft::data(app.ns, &guest, vec![0; bytes]).invitation(invitation.clone()),
                ms(10_000),
            );
            stage.await_outcome(bid)
        };
        for next in [NsId([8; 32]), catalog] {
            expect(bid(&mut stage, 1)? == Outcome::NotYet(NotYet::NotEntitled), "it does not count")?;
            stage.change(Change::set([Setting::App(Some(next))]))?;
        }
        stage.move_to(root(), &[D, E, F])?;
        let over_size = Outcome::NotYet(NotYet::OverSize { max_payload: 64 << 10 });
        expect(bid(&mut stage, 70_000)? == over_size, "a guest has the default limits")?;
        expect(bid(&mut stage, 1)? == Outcome::Saved(5), "it counts")?;
        stage.end()
    });
}

#[test]
fn a_key_gets_no_further_amount_from_members_that_have_joined_or_restarted() {
    for moves in [true, false] {
        needs("core.accounts_are_taken_over", "its amount is used up", || {
            let mut plan = plan();
            plan.tuning.log_window_bytes = 0;
            let mut stage = Stage::with(plan)?;
            stage
                .change(Change::set([Setting::WritesPerKey(Some(Rate { amount: 1, per_ms: 3_600_000 }))]))?;
            expect(matches!(stage.try_bid(G, "first")?, Outcome::Saved(_)), "one bid is saved")?;
            stage.change(Change::Trim { floor: u64::MAX })?;
            stage.run_for(ms(60_000))?;
            if moves {
                stage.move_to(root(), &[D, E, F])?;
            } else {
                [A, B, C].into_iter().for_each(|node| stage.kill(node));
                [A, B, C].into_iter().for_each(|node| stage.start(node));
            }
            stage.run_for(ms(10_000))?;
            let again = stage.try_bid(G, "again")?;
            expect(matches!(again, Outcome::NotYet(NotYet::OverRate { .. })), "its amount is used up")?;
            stage.change(Change::set([Setting::WritesPerKey(None)]))?;
            stage.end()
        });
    }
}

/// How many bids are saved before the first that is not.
fn amount_left(stage: &mut Stage) -> Result<usize, Failure> {
    let mut saved = 0;
    while saved < 100 && matches!(stage.try_bid(G, "again")?, Outcome::Saved(_)) {
        saved += 1;
    }
    Ok(saved)
}

#[test]
fn writes_that_a_leader_took_and_lost_neither_use_nor_renew_an_amount() {
    for (used_meanwhile, restarts) in [(0, false), (0, true), (1, true)] {
        holds(|| {
            let mut stage = Stage::new()?;
            stage
                .change(Change::set([Setting::WritesPerKey(Some(Rate { amount: 5, per_ms: 86_400_000 }))]))?;
            stage.tell("A takes three bids while it is cut off, and another leader saves them");
            let user = stage.via(A);
            stage.isolate(&[A]);
            let bids = [(); 3].map(|()| crate::audience::send_bid(&mut stage, user, "a price"));
            stage.run_for(ms(5_000))?;
            if restarts {
                stage.kill(A);
                stage.start(A);
            }
            stage.mend();
            let outcomes = crate::overload::outcomes(&mut stage, bids.to_vec())?;
            expect(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Saved(_))), "all are saved")?;
            (0..used_meanwhile).try_for_each(|_| stage.bid(G, "meanwhile").map(drop))?;
            stage.make_leader(root(), A)?;
            expect(amount_left(&mut stage)? == 2 - used_meanwhile, "the rest of its amount is left")?;
            stage.change(Change::set([Setting::WritesPerKey(None)]))?;
            stage.end()
        });
    }
}

#[test]
fn members_that_get_a_namespace_back_count_its_writes_once() {
    needs("core.entries_count_once", "it has regained its amount", || {
        let mut plan = plan();
        plan.tuning.log_window_bytes = 0;
        let mut stage = Stage::with(plan)?;
        stage.change(Change::set([Setting::WritesPerKey(Some(Rate { amount: 90, per_ms: 90_000 }))]))?;
        for _ in 0..80 {
            stage.bid(G, "steadily")?;
            stage.run_for(ms(1_100))?;
        }
        stage.move_to(root(), &[D, E, F])?;
        stage.run_for(ms(15_000))?;
        stage.move_to(root(), &[A, B, C])?;
        expect(amount_left(&mut stage)? >= 90, "it has regained its amount")?;
        stage.change(Change::set([Setting::WritesPerKey(None)]))?;
        stage.end()
    });
}
