//! What nodes make of the roster's stewards and operators.

use crate::damage::lose_rows;
use crate::stage::*;
use keelway_format::{
    Action, Change, Grants, NodeInfo, NotYet, Owners, Prefix, Role, SecretKey, Ticket, encode,
};
use keelway_marks::without_rule;
use keelway_protocol::{Command, Draft, Outcome};
use keelway_roster::{Record, Standing, admission};
use keelway_sim::{Detail, Failure, Plan, World, ms};

/// A network with tickets, whose roster is open.
pub fn opened() -> Result<World, Failure> {
    let mut world = World::new(Plan { tickets: true, ..plan() }, 0, Detail::Story);
    world.make_leader(root(), A)?;
    let (roster, user) = (world.roster.clone(), world.user(&[A], false));
    world.save(user, roster.ns, &roster.owner, roster.creation())?;
    Ok(world)
}

/// Changes the roster, and gives every node time to read it.
pub fn govern(world: &mut World, key: &SecretKey, change: Change) -> Result<Outcome, Failure> {
    let (user, draft) = (world.user(&[A], false), Draft::new(world.network(), key, Action::change(change)));
    let write = world.send(user, draft, ms(2_000));
    let outcome = world.await_outcome(write)?;
    world.run_for(ms(3_000)).map(|()| outcome)
}

/// What comes of a new app's creation with a ticket from `operator`.
fn create_by(world: &mut World, operator: &SecretKey) -> Result<Outcome, Failure> {
    let (app, user) = (world.app_under(root()), world.user(&[A], false));
    let draft = Ticket::draft(app.owner.public(), world.time(), world.time().plus_ms(600_000));
    world.call(user, Command::UseTicket(Box::new(draft.signed(operator, world.network()))));
    let creation = world.send(user, Draft::new(app.ns, &app.owner, app.creation()), ms(2_000));
    world.await_outcome(creation)
}

#[test]
fn an_admission_falls_at_a_node_that_has_restarted_since_or_has_an_older_fold() {
    holds(|| {
        for left_out in ["", "core.admissions_are_stored"] {
            let (mut world, steward, heir, rogue) = without_rule(left_out, || {
                let mut world = opened()?;
                let (steward, heir, rogue) = (world.roster.owner.clone(), world.new_key(), world.new_key());
                govern(&mut world, &steward, admission(rogue.public()))?;
                govern(&mut world, &steward, Change::SetOwners(Owners::one(heir.public())))?;
                world.run_for(ms(10_000)).map(|()| (world, steward, heir, rogue))
            })?;
            world.kill(A);
            world.start(A);
            world.make_leader(root(), A)?;
            expect(create_by(&mut world, &rogue)? == Outcome::Saved(1), "it is an operator")?;
            govern(
                &mut world,
                &heir,
                Change::Revoke { keys: vec![steward.public()], grants: Grants::FallAfter(1) },
            )?;
            expect(create_by(&mut world, &rogue)? == Outcome::NotYet(NotYet::NoTicket), "it is one no more")?;
        }
        Ok(())
    });
}

#[test]
fn a_former_steward_revokes_only_its_own_nodes() {
    needs("core.operators_revoke_their_own", "another's node is safe", || {
        let mut world = opened()?;
        let (steward, heir) = (world.roster.owner.clone(), world.new_key());
        govern(&mut world, &steward, admission(steward.public()))?;
        govern(&mut world, &steward, Change::SetOwners(Owners::one(heir.public())))?;
        let revoke = Change::Revoke { keys: vec![world.key_of(G)], grants: Grants::Stand };
        let outcome = govern(&mut world, &steward, revoke.clone())?;
        expect(outcome == Outcome::NotYet(NotYet::NotEntitled), "another's node is safe")?;
        expect(matches!(govern(&mut world, &heir, revoke)?, Outcome::Saved(_)), "the stewards may revoke it")
    });
}

#[test]
fn an_operator_cannot_bar_a_founder_whose_grant_has_fallen() {
    needs("core.operators_revoke_their_own", "the founder is safe", || {
        let mut world = opened()?;
        let (steward, heir, rogue) = (world.roster.owner.clone(), world.new_key(), world.new_key());
        govern(&mut world, &steward, Change::SetOwners(Owners::one(heir.public())))?;
        govern(&mut world, &heir, Change::Revoke { keys: vec![steward.public()], grants: Grants::Fall })?;
        govern(&mut world, &heir, admission(rogue.public()))?;
        let keys = vec![world.operator_keys[G].public()];
        govern(&mut world, &rogue, Change::Grant { role: Role::Writer, keys: keys.clone() })?;
        let outcome = govern(&mut world, &rogue, Change::Revoke { keys, grants: Grants::Stand })?;
        expect(outcome == Outcome::NotYet(NotYet::NotEntitled), "the founder is safe")
    });
}

/// Writes to the roster until `key` is refused even 3,000 bytes. Returns how many it has added, which is 8 MB at most.
fn flood(world: &mut World, key: &SecretKey) -> Result<usize, Failure> {
    let (user, mut added) = (world.user(&[A], false), 0);
    for bytes in [1_000_000, 50_000, 3_000] {
        while added < 8_000_000 {
            let write = world.send(user, Draft::data(world.network(), key, vec![0xff; bytes]), ms(10_000));
            match world.await_outcome(write)? {
                Outcome::Saved(_) => added += bytes,
                Outcome::NotYet(NotYet::OverQuota) => break,
                _ => return Err(Failure::Unexpected("a flood is saved or over its quota")),
            }
        }
    }
    Ok(added)
}

#[test]
fn an_operator_cannot_flood_the_roster_by_itself_or_through_other_keys() {
    needs("core.the_roster_is_metered", "the flood is bounded", || {
        let mut world = opened()?;
        let (rogue, guests) = (world.operator_keys[G].clone(), [(); 2].map(|()| world.new_key()));
        let keys = Vec::from(guests.each_ref().map(SecretKey::public));
        govern(&mut world, &rogue, Change::Grant { role: Role::Writer, keys: keys.clone() })?;
        for key in [&rogue, &world.hosts[F].key.clone(), &guests[0]] {
            expect((4_000_000..4_300_000).contains(&flood(&mut world, key)?), "the flood is bounded")?;
        }
        expect(flood(&mut world, &guests[1])? < 10_000, "another key brings no new allowance")?;
        let (user, roster, operator) =
            (world.user(&[A], false), world.roster.clone(), world.operator_keys[F].clone());
        world.save(
            user,
            roster.ns,
            &operator,
            Record::Standing(world.key_of(F), Standing::Retired).action(),
        )?;
        world.save(user, roster.ns, &rogue, Action::change(Change::Revoke { keys, grants: Grants::Fall }))?;
        expect(flood(&mut world, &roster.owner)? >= 8_000_000, "the stewards have no limit")
    });
}

#[test]
fn a_retired_node_spends_no_allowance_of_its_operators_nodes() {
    holds(|| {
        let mut world = opened()?;
        let (user, roster, operator) =
            (world.user(&[A], false), world.network(), world.operator_keys[F].clone());
        let (retired, other) = (world.hosts[F].key.clone(), world.new_key());
        let info = NodeInfo { key: other.public(), name: "other".into(), ..world.cards[F].clone() };
        world.save(user, roster, &operator, Record::Node(Box::new(info)).action())?;
        world.save(
            user,
            roster,
            &operator,
            Record::Standing(retired.public(), Standing::Retired).action(),
        )?;
        govern(&mut world, &operator, Change::Grant { role: Role::Writer, keys: vec![other.public()] })?;
        flood(&mut world, &retired)?;
        expect(flood(&mut world, &other)? >= 4_000_000, "the other node has its allowance")
    });
}

#[test]
fn new_handovers_are_posted_faster_than_an_allowance_grows() {
    needs("core.new_handovers_are_free", "the end of a move", || {
        let mut world = opened()?;
        let (child, leader) = (Prefix::whole(world.app_under(root()).ns), world.hosts[A].key.clone());
        world.carve(root(), child)?;
        world.make_leader(child, A)?;
        flood(&mut world, &leader)?;
        world.run_for(ms(200_000))?;
        let size = |world: &World| world.status(A).map(|status| status.roster_size);
        for third in [D, C].repeat(6) {
            let before = size(&world);
            world.move_to(child, &[A, B, third])?;
            world.run_until(ms(15_000), |world| size(world) > before)?;
            expect(size(&world) > before, "each move is posted")?;
        }
        Ok(())
    });
}

#[test]
fn an_older_fold_goes_on_if_the_roster_was_trimmed() {
    needs("core.trimmed_rosters_keep_their_fold", "the new operator counts", || {
        let mut world = without_rule("core.admissions_are_stored", || {
            let mut world = opened()?;
            let (steward, trim) = (world.roster.owner.clone(), Change::Trim { floor: 2 });
            world.run_for(ms(3_000))?;
            without_rule("roster-is-guarded", || govern(&mut world, &steward, trim))?;
            world.run_for(ms(10_000)).map(|()| world)
        })?;
        world.kill(A);
        world.start(A);
        world.make_leader(root(), A)?;
        let (steward, newcomer) = (world.roster.owner.clone(), world.new_key());
        govern(&mut world, &steward, admission(newcomer.public()))?;
        expect(create_by(&mut world, &newcomer)? == Outcome::Saved(1), "the new operator counts")
    });
}

#[test]
fn admissions_fall_on_a_roster_that_was_trimmed() {
    for fell_before in [false, true] {
        needs("core.trimmed_rosters_have_admissions", "it is an operator no more", || {
            let (mut world, heir, rogue, fall) = without_rule("core.admissions_are_stored", || {
                let mut world = opened()?;
                let (steward, heir, rogue) = (world.roster.owner.clone(), world.new_key(), world.new_key());
                govern(&mut world, &steward, admission(rogue.public()))?;
                govern(&mut world, &steward, Change::SetOwners(Owners::one(heir.public())))?;
                without_rule("roster-is-guarded", || govern(&mut world, &heir, Change::Trim { floor: 3 }))?;
                let fall = Change::Revoke { keys: vec![steward.public()], grants: Grants::FallAfter(1) };
                world.run_for(ms(10_000)).map(|()| (world, heir, rogue, fall))
            })?;
            if fell_before {
                // A's fold passes the revocation as an older release's would, with no admissions to go by.
                without_rule("core.trimmed_rosters_have_admissions", || {
                    restart_a(&mut world)?;
                    govern(&mut world, &heir, fall.clone())
                })?;
                lose_rows(&mut world, A, |key| key == encode(&(b'm', FALLEN_ROW)))?;
            } else {
                // The second start reads what the first has stored.
                (0..2).try_for_each(|_| restart_a(&mut world))?;
                expect(create_by(&mut world, &rogue)? == Outcome::Saved(1), "it is an operator")?;
                govern(&mut world, &heir, fall)?;
            }
            world.run_for(ms(3_000))?;
            expect(
                create_by(&mut world, &rogue)? == Outcome::NotYet(NotYet::NoTicket),
                "it is an operator no more",
            )
        });
    }
}

/// The kind of row that marks a fold as being of a release after 0.3.0.
const FALLEN_ROW: u8 = 15;

fn restart_a(world: &mut World) -> Verdict {
    world.kill(A);
    world.start(A);
    world.make_leader(root(), A)?;
    world.run_for(ms(10_000))
}

#[test]
fn a_node_on_a_new_disk_judges_a_ticket_only_once_it_has_read_the_roster() {
    const COUNTS: &str = "a later operator's ticket counts";
    needs("core.verdicts_wait_for_the_roster", COUNTS, || {
        let mut world = opened()?;
        let (steward, operator) = (world.roster.owner.clone(), world.new_key());
        govern(&mut world, &steward, admission(operator.public()))?;
        world.wipe(D);
        world.start(D);
        let (app, user) = (world.app_under(root()), world.user(&[D], false));
        let draft = Ticket::draft(app.owner.public(), world.time(), world.time().plus_ms(600_000));
        world.request(
            D,
            keelway_format::wire::Request::Ticket(Box::new(draft.signed(&operator, world.network()))),
        );
        let creation = world.send(user, Draft::new(app.ns, &app.owner, app.creation()), ms(20_000));
        expect(world.await_outcome(creation)? == Outcome::Saved(1), COUNTS)?;
        world.judge(&[app]).map(drop)
    });
}
