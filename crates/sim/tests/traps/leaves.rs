//! A member that catches up is shown its leave to pass a gap, whoever has signed that and however long the policy is.

use crate::catching_up::floor;
use crate::stage::*;
use keelway_format::{Action, Change, FirstPolicy, Owners, PublicKey, Role};
use keelway_protocol::{Draft, Outcome};
use keelway_sim::{App, Failure, ms};

const TOO_LONG: &str = "over the limit";

/// C is away, and will have to copy.
fn without_c() -> Result<Stage, Failure> {
    let mut plan = plan();
    plan.tuning.log_window_bytes = 0;
    let mut stage = Stage::with(plan)?;
    stage.checkpoint(C);
    stage.kill(C);
    Ok(stage)
}

/// Drops a few entries of the app's by a trim that `key` signs.
fn trim(stage: &mut Stage, app: &App, key: &keelway_format::SecretKey) -> Verdict {
    let (user, mut floor) = (stage.via(A), 0);
    for _ in 0..3 {
        floor = stage.save(user, app.ns, key, Action::data("a bid"))?;
    }
    stage.save(user, app.ns, key, Action::change(Change::Trim { floor })).map(drop)
}

/// C comes back as B stops, so A can commit only once C has passed every gap on A's word.
fn c_takes_over_from_b(stage: &mut Stage) -> Verdict {
    stage.run_for(ms(7_000))?;
    stage.freeze(B);
    stage.start(C);
    stage.bid(A, "on A and C").map(drop)
}

/// Keys that nobody holds.
fn strangers(count: u32, tag: u8) -> Vec<PublicKey> {
    let key =
        |number: u32| PublicKey(std::array::from_fn(|at| *number.to_be_bytes().get(at).unwrap_or(&tag)));
    (0..count).map(key).collect()
}

#[test]
fn a_member_that_hears_only_its_leader_passes_over_what_a_groups_admin_has_trimmed() {
    needs("recover.leaves_prove_admins", STUCK, || {
        let mut stage = without_c()?;
        let (owner, worker, user) = (stage.new_key(), stage.new_key(), stage.via(A));
        let name = FirstPolicy::group_prefix(stage.app.ns, false) + "mail";
        let group = App::new(owner.clone(), FirstPolicy::plain(stage.network(), owner.public(), &name));
        stage.create(A, &group)?;
        let grant = Change::Grant { role: Role::Admin, keys: vec![worker.public()] };
        stage.save(user, group.ns, &owner, Action::change(grant))?;
        trim(&mut stage, &group, &worker)?;
        c_takes_over_from_b(&mut stage)?;
        let apps = [stage.app.clone(), group];
        stage.judge(&apps).map(drop)
    });
}

#[test]
fn the_leaves_of_many_large_first_policies_take_several_answers() {
    needs("core.leaves_are_bounded", TOO_LONG, || {
        let mut stage = without_c()?;
        let mut apps = vec![stage.app.clone()];
        for _ in 0..17 {
            let App { owner, mut first, .. } = stage.app_under(root());
            first.changes = vec![Change::Grant { role: Role::Writer, keys: strangers(16_384, 1) }];
            let lot = App::new(owner, first);
            stage.create(A, &lot)?;
            trim(&mut stage, &lot, &lot.owner)?;
            apps.push(lot);
        }
        c_takes_over_from_b(&mut stage)?;
        stage.judge(&apps).map(drop)
    });
}

/// The auction's owners change more often than one message can tell, and the last of them trims it.
fn after_many_owners() -> Result<Stage, Failure> {
    let mut stage = without_c()?;
    let (user, app) = (stage.via(A), stage.app.clone());
    let mut keys = strangers(31, 1);
    keys.push(app.owner.public());
    let rotation = Action::change(Change::SetOwners(Owners::new(1, keys)));
    for _ in 0..16 {
        let draft = || Draft::new(app.ns, &app.owner, rotation.clone());
        for write in Vec::from_iter((0..500).map(|_| stage.send(user, draft(), ms(30_000)))) {
            expect(matches!(stage.await_outcome(write)?, Outcome::Saved(_)), "the owners change")?;
        }
    }
    let heir = stage.new_key();
    stage.change(Change::SetOwners(Owners::new(1, vec![heir.public()])))?;
    stage.app.owner = heir.clone();
    trim(&mut stage, &app, &heir)?;
    Ok(stage)
}

#[test]
fn a_leave_that_is_longer_than_a_message_stops_no_catch_up() {
    needs("core.leaves_are_bounded", TOO_LONG, || {
        let mut stage = after_many_owners()?;
        stage.run_for(ms(7_000))?;
        stage.start(C);
        stage.run_for(ms(7_000))?;
        expect(floor(&stage, C) > 8_000, "C has passed the gap")?;
        stage.end()
    });
}

#[test]
fn a_member_that_hears_only_its_leader_fetches_all_of_such_a_leave() {
    needs("core.leaves_come_in_parts", STUCK, || {
        let mut stage = after_many_owners()?;
        c_takes_over_from_b(&mut stage)?;
        stage.end()
    });
}
