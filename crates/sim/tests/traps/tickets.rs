//! Whose tickets a node honours. The command line turns the others away, so only a script can show one to a node.

use crate::admissions::{govern, opened};
use crate::stage::*;
use keelway_format::{
    Action, Change, FirstPolicy, NotYet, Prefix, Role, Setting, Ticket, encode, wire::Request,
};
use keelway_protocol::{Command, Doubt, Draft, Outcome};
use keelway_sim::{App, Detail, Failure, Plan, World, ms};

#[test]
fn only_a_ticket_that_an_operator_has_signed_lets_an_app_create() {
    holds(|| {
        let mut world = World::new(Plan { tickets: true, ..plan() }, 0, Detail::Story);
        world.make_leader(root(), A)?;
        let (app, stranger, operator) =
            (world.app_under(root()), world.new_key(), world.operator_keys[A].clone());
        let draft = Ticket::draft(app.owner.public(), world.time(), world.time().plus_ms(600_000));
        let [foreign, real] = [&stranger, &operator].map(|key| draft.signed(key, world.network()));
        let forged = Ticket { operator: operator.public(), ..foreign };
        let no_ticket = Outcome::NotYet(NotYet::NoTicket);
        for (ticket, outcome) in [(foreign, no_ticket), (forged, no_ticket), (real, Outcome::Saved(1))] {
            let user = world.user(&[A], false);
            world.call(user, Command::UseTicket(Box::new(ticket)));
            let creation = world.send(user, Draft::new(app.ns, &app.owner, app.creation()), ms(2_000));
            expect(world.await_outcome(creation)? == outcome, "only the operator's ticket counts")?;
        }
        world.judge(&[app]).map(drop)
    });
}

const OVER_QUOTA: Outcome = Outcome::NotYet(NotYet::OverQuota);

/// Shows `node` a ticket from the operator of the node `operator`.
fn show(world: &mut World, node: usize, operator: usize, app: &App, max_bytes: u64) -> Verdict {
    world.run_for(ms(10))?;
    let draft = Ticket::draft(app.owner.public(), world.time(), world.time().plus_ms(600_000));
    let ticket = Ticket { max_bytes, ..draft }.signed(&world.operator_keys[operator], world.network());
    world.request(node, Request::Ticket(Box::new(ticket)));
    Ok(())
}

/// An app that A's operator has given 5,000 bytes, and that has used 3,000.
fn small_app() -> Result<(World, App), Failure> {
    let mut world = opened()?;
    let (app, user) = (world.app_under(root()), world.user(&[A], false));
    show(&mut world, A, A, &app, 5_000)?;
    world.save(user, app.ns, &app.owner, app.creation())?;
    expect(write_3000(&mut world, &app)? == Outcome::Saved(2), "the first write fits")?;
    world.run_for(ms(300)).map(|()| (world, app))
}

fn write_3000(world: &mut World, app: &App) -> Result<Outcome, Failure> {
    let user = world.user(&[A], false);
    let write = world.send(user, Draft::data(app.ns, &app.owner, vec![0; 3_000]), ms(3_000));
    world.await_outcome(write)
}

#[test]
fn a_ticket_outlasts_a_kill_of_every_member() {
    needs("core.tickets_are_logged", "the quota holds", || {
        let (mut world, app) = small_app()?;
        [A, B, C].into_iter().for_each(|node| world.kill(node));
        [A, B, C].into_iter().for_each(|node| world.start(node));
        world.make_leader(root(), B)?;
        expect(write_3000(&mut world, &app)? == OVER_QUOTA, "the quota holds")
    });
}

#[test]
fn a_member_that_was_away_learns_a_larger_ticket() {
    holds(|| {
        let (mut world, app) = small_app()?;
        world.run_for(ms(10_000))?;
        world.kill(C);
        show(&mut world, A, A, &app, 50_000)?;
        expect(write_3000(&mut world, &app)? == Outcome::Saved(3), "the larger ticket counts")?;
        world.start(C);
        world.make_leader(root(), C)?;
        expect(write_3000(&mut world, &app)? == Outcome::Saved(4), "it counts under the next leader")
    });
}

#[test]
fn new_members_learn_the_tickets_of_a_quiet_app() {
    needs("core.catch_up_carries_tickets", "the quota holds", || {
        let (mut world, app) = small_app()?;
        world.run_for(ms(10_000))?;
        world.move_to(root(), &[D, E, F])?;
        [B, C].into_iter().for_each(|former| world.kill(former));
        expect(write_3000(&mut world, &app)? == OVER_QUOTA, "the quota holds")
    });
}

#[test]
fn another_operator_can_raise_a_limit_while_it_lasts_and_never_lower_it() {
    holds(|| {
        let (mut world, app) = small_app()?;
        show(&mut world, A, F, &app, 50_000)?;
        show(&mut world, A, G, &app, 1)?;
        expect(write_3000(&mut world, &app)? == Outcome::Saved(3), "the largest ticket counts")?;
        let (steward, operator) = (world.roster.owner.clone(), world.operator_keys[F].public());
        govern(&mut world, &steward, keelway_roster::Roster::default().dismissal(operator))?;
        expect(write_3000(&mut world, &app)? == OVER_QUOTA, "a removed operator's ticket does not count")
    });
}

fn create(world: &mut World, app: &App) -> Result<Outcome, Failure> {
    let user = world.user(&[A], false);
    let creation = world.send(user, Draft::new(app.ns, &app.owner, app.creation()), ms(3_000));
    world.await_outcome(creation)
}

#[test]
fn a_removed_operators_ticket_creates_nothing() {
    holds(|| {
        let mut world = opened()?;
        let (app, steward) = (world.app_under(root()), world.roster.owner.clone());
        show(&mut world, A, G, &app, 5_000)?;
        let removal = keelway_roster::Roster::default().dismissal(world.operator_keys[G].public());
        govern(&mut world, &steward, removal)?;
        expect(create(&mut world, &app)? == Outcome::NotYet(NotYet::NoTicket), "the ticket is void")
    });
}

#[test]
fn a_leader_with_a_slow_clock_takes_a_fresh_ticket() {
    needs("core.tickets_go_by_all_clocks", "the ticket counts", || {
        let mut world = opened()?;
        world.hosts[A].clock_ms = -3_600_000;
        world.kill(A);
        world.start(A);
        world.make_leader(root(), A)?;
        let app = world.app_under(root());
        show(&mut world, A, B, &app, 5_000)?;
        expect(create(&mut world, &app)? == Outcome::Saved(1), "the ticket counts")
    });
}

#[test]
fn a_member_that_copies_a_trimmed_namespace_counts_it_as_the_others_do() {
    needs("core.remains_are_counted", "D counts as A does", || {
        let (mut world, app) = small_app()?;
        let user = world.user(&[A], false);
        world.save(user, app.ns, &app.owner, Action::change(Change::Trim { floor: u64::MAX }))?;
        world.run_for(ms(2_000))?;
        world.move_to(root(), &[A, B, D])?;
        world.run_for(ms(2_000))?;
        let count = |node| {
            let counted = world.app_counts(node).into_iter().find(|one| one.app == app.owner.public());
            counted.map_or((0, 0), |one| (one.namespaces, one.bytes))
        };
        let (on_a, on_d) = (count(A), count(D));
        // Entries take a few bytes more or less in a copy than in a batch.
        expect(on_d.0 == 1 && on_d.1.abs_diff(on_a.1) < 48, "D counts as A does")
    });
}

#[test]
fn a_member_whose_entries_are_trimmed_while_it_is_away_counts_their_ids() {
    needs("core.overtaken_ids_are_counted", "C counts as A does", || {
        let (mut world, app) = small_app()?;
        let user = world.user(&[A], false);
        let write = |world: &mut World, name: u32| {
            let write =
                world.send(user, Draft::data(app.ns, &app.owner, "").id(name.to_string()), ms(10_000));
            expect(matches!(world.await_outcome(write)?, Outcome::Saved(_)), "it is saved")
        };
        show(&mut world, A, A, &app, 1 << 20)?;
        (0..100).try_for_each(|name| write(&mut world, name))?;
        world.run_for(ms(2_000))?;
        world.hosts[C].memory.disk().index.write(Default::default(), true).expect("the disk works");
        world.kill(C);
        (100..110).try_for_each(|name| write(&mut world, name))?;
        world.save(user, app.ns, &app.owner, Action::change(Change::Trim { floor: u64::MAX }))?;
        world.run_for(ms(6_000))?;
        world.plan.tuning.log_window_bytes = 0;
        [A, B].into_iter().for_each(|node| world.kill(node));
        [A, B].into_iter().for_each(|node| world.start(node));
        world.run_for(ms(6_000))?;
        world.start(C);
        world.run_for(ms(20_000))?;
        let [on_a, on_c] = [A, C].map(|node| world.app_counts(node).iter().map(|one| one.bytes).sum::<u64>());
        println!("A counts {on_a} bytes, and C {on_c}.");
        expect(on_a > 110 * 48, "named IDs count though their entries are trimmed")?;
        expect(on_c.abs_diff(on_a) < 48, "C counts as A does")
    });
}

#[test]
fn short_entries_of_batches_buy_few_small_trims_and_any_large_one() {
    const FEW: &str = "the small trims are stopped";
    needs("core.small_trims_are_bounded", FEW, || {
        let (mut world, app) = small_app()?;
        let (user, trim) = (world.user(&[A], false), |floor| Action::change(Change::Trim { floor }));
        let offer = |world: &mut World, action: Action| {
            let write = world.send(user, Draft::new(app.ns, &app.owner, action), ms(10_000));
            world.await_outcome(write)
        };
        offer(&mut world, Action::change(Change::set([Setting::Batches(true)])))?;
        expect(offer(&mut world, Action::batch([b""; 128]))? == Outcome::Saved(4), "the batch fits")?;
        // Taking batches no longer does not make the entries any dearer.
        offer(&mut world, Action::change(Change::set([Setting::Batches(false)])))?;
        let mut floor = 2;
        while floor < 50 && offer(&mut world, trim(floor))? != OVER_QUOTA {
            floor += 1;
        }
        expect((10..40).contains(&floor), FEW)?;
        expect(matches!(offer(&mut world, trim(120))?, Outcome::Saved(_)), "a large trim is taken")
    });
}

#[test]
fn a_reader_that_leaves_adds_no_long_list_to_the_policy() {
    holds(|| {
        let mut stage = Stage::new()?;
        let (reader, user, roles) = (stage.new_key(), stage.via(A), vec![Role::Reader]);
        let ns = stage.app.ns;
        stage.change(Change::set([Setting::Withdrawals(true)]))?;
        let granted = stage.change(Change::Grant { role: Role::Reader, keys: vec![reader.public()] })?;
        for (copies, outcome) in [(1_000, OVER_QUOTA), (1, Outcome::Saved(granted + 1))] {
            let leave =
                Change::Withdraw { roles: roles.clone(), keys: vec![reader.public(); copies], copy_of: None };
            let write = stage.send(user, Draft::new(ns, &reader, Action::change(leave)), ms(2_000));
            expect(stage.await_outcome(write)? == outcome, "only the short list is taken")?;
        }
        stage.end()
    });
}

#[test]
fn what_a_trim_frees_counts_for_the_app_again_and_only_once() {
    needs("core.trims_are_refunded", "there is room again", || {
        let (mut world, app) = small_app()?;
        let (user, trim) = (world.user(&[A], false), Action::change(Change::Trim { floor: u64::MAX }));
        for (leader, seq) in [(A, 4), (B, 6)] {
            expect(write_3000(&mut world, &app)? == OVER_QUOTA, "the quota holds")?;
            world.save(user, app.ns, &app.owner, trim.clone())?;
            world.run_for(ms(2_000))?;
            world.kill(leader);
            world.start(leader);
            world.make_leader(root(), leader)?;
            world.run_for(ms(2_000))?;
            expect(write_3000(&mut world, &app)? == Outcome::Saved(seq), "there is room again")?;
        }
        expect(write_3000(&mut world, &app)? == OVER_QUOTA, "the quota holds")
    });
}

#[test]
fn a_ticket_that_a_rival_shows_to_a_later_member_does_not_become_the_apps_first() {
    needs("core.apps_adopt_their_tickets", "its own ticket counts", || {
        let (mut world, app) = small_app()?;
        show(&mut world, D, G, &app, 1)?;
        world.move_to(root(), &[B, C, D])?;
        world.make_leader(root(), D)?;
        let (steward, operator) = (world.roster.owner.clone(), world.operator_keys[A].public());
        let (user, removal) =
            (world.user(&[D], false), Action::change(keelway_roster::Roster::default().dismissal(operator)));
        world.save(user, world.network(), &steward, removal)?;
        world.run_for(ms(3_000))?;
        world.make_leader(root(), D)?;
        let bid = world.send(user, Draft::data(app.ns, &app.owner, "a bid"), ms(3_000));
        expect(world.await_outcome(bid)? == Outcome::Saved(3), "its own ticket counts")
    });
}

#[test]
fn an_app_whose_committee_moved_under_0_3_0_keeps_its_quota() {
    needs("core.lost_tickets_are_recalled", "the quota holds", || {
        let (mut world, app) = small_app()?;
        move_as_0_3_0_did(&mut world, &[D, E, F])?;
        expect(write_3000(&mut world, &app)? == OVER_QUOTA, "the quota holds")
    });
}

fn move_as_0_3_0_did(world: &mut World, to: &[usize]) -> Verdict {
    world.run_for(ms(10_000))?;
    keelway_marks::without_rule("core.catch_up_carries_tickets", || world.move_to(root(), to))
}

#[test]
fn one_members_ticket_does_not_stand_in_for_a_lost_one() {
    needs("core.tickets_need_a_majority", "the app goes on", || {
        let (mut world, app) = small_app()?;
        move_as_0_3_0_did(&mut world, &[D, E, F])?;
        world.tell("a rival's node says that the app may hold one byte");
        let draft = Ticket::draft(app.owner.public(), world.time(), world.time().plus_ms(600_000));
        let ticket = Ticket { max_bytes: 1, ..draft }.signed(&world.operator_keys[F], world.network());
        let row = encode(&((1u64, 3_000u64), Some(ticket), false));
        world.kill(F);
        let index = world.hosts[F].memory.disk().index;
        index.write([(encode(&(b'm', 8u8, ticket.app)), Some(row))].into(), true).expect("the disk works");
        world.start(F);
        world.make_leader(root(), D)?;
        [A, B, C].into_iter().for_each(|node| world.kill(node));
        let user = world.user(&[D], false);
        let bid = world.send(user, Draft::data(app.ns, &app.owner, "a bid"), ms(3_000));
        expect(world.await_outcome(bid)? == Outcome::Saved(3), "the app goes on")
    });
}

/// A and B hold the app's first ticket. C, D and E hold a larger one. F leads E and G, and holds none.
fn renewed_between_moves() -> Result<(World, App), Failure> {
    let (mut world, app) = small_app()?;
    move_as_0_3_0_did(&mut world, &[C, D, E])?;
    world.make_leader(root(), C)?;
    show(&mut world, C, A, &app, 8_000)?;
    expect(create(&mut world, &app)? == Outcome::Saved(1), "the creation is repeated")?;
    move_as_0_3_0_did(&mut world, &[E, F, G])?;
    world.make_leader(root(), F).map(|()| (world, app))
}

#[test]
fn a_lost_ticket_comes_from_the_latest_members_that_had_one() {
    holds(|| {
        let (mut world, app) = renewed_between_moves()?;
        expect(write_3000(&mut world, &app)? == Outcome::Saved(3), "the larger ticket counts")?;
        expect(write_3000(&mut world, &app)? == OVER_QUOTA, "the quota holds")
    });
}

#[test]
fn new_disks_do_not_bring_back_an_older_ticket() {
    let script = || {
        let (mut world, app) = renewed_between_moves()?;
        for node in [C, D] {
            world.kill(node);
            world.wipe(node);
            world.start(node);
        }
        world.run_for(ms(3_000))?;
        expect(write_3000(&mut world, &app)? == Outcome::Saved(3), "the app goes on")
    };
    holds(script);
    // 0.3.0 passed no renewal on to former members.
    keelway_marks::without_rule("core.tickets_are_passed_on", || {
        needs_beside(
            "core.former_members_await_proof",
            "core.new_disks_deny_no_ticket",
            "the app goes on",
            script,
        )
    });
}

#[test]
fn a_seat_that_returns_is_counted_once() {
    for is_trimmed in [false, true] {
        needs("core.moves_are_refunded", "C counts as A does", || {
            let (mut world, app) = small_app()?;
            if is_trimmed {
                let user = world.user(&[A], false);
                world.save(user, app.ns, &app.owner, Action::change(Change::Trim { floor: u64::MAX }))?;
            }
            for third in [D, C, D, C] {
                world.move_to(root(), &[A, B, third])?;
                world.run_for(ms(10_000))?;
            }
            let [on_a, on_c, on_d] = [A, C, D].map(|node| {
                let counted = world.app_counts(node).into_iter().find(|one| one.app == app.owner.public());
                counted.map(|one| (one.namespaces, one.bytes))
            });
            expect(on_c == on_a && on_d == Some((0, 0)), "C counts as A does")
        });
    }
}

/// C follows in two committees, which A and D lead. It returns an app of one owner's for each of them in turn.
fn two_leaders(max_namespaces: u64, max_bytes: u64) -> Result<(World, Vec<App>), Failure> {
    let mut world =
        World::new(Plan { tickets: true, ..Plan::calm(7, &[&[A, B, C], &[D, E, C]]) }, 0, Detail::Story);
    let halves = ["00/1", "80/1"].map(|half| half.parse::<Prefix>().expect("it is a prefix"));
    world.make_leader(halves[0], A)?;
    world.make_leader(halves[1], D)?;
    let app = world.app_under(halves[0]);
    let named =
        |number| App::new(app.owner.clone(), FirstPolicy { name: format!("n{number}"), ..app.first.clone() });
    let mut names = (0..).map(named);
    let apps =
        (0..40).map(|at| names.find(|one| halves[at % 2].covers(one.ns)).expect("names never end")).collect();
    let draft = Ticket::draft(app.owner.public(), world.time(), world.time().plus_ms(600_000));
    let ticket =
        Ticket { max_namespaces, max_bytes, ..draft }.signed(&world.operator_keys[A], world.network());
    [A, D].into_iter().for_each(|node| world.request(node, Request::Ticket(Box::new(ticket))));
    Ok((world, apps))
}

/// Sends them all at once, to A and D in turn, and returns what C then counts.
fn flood(world: &mut World, drafts: impl Iterator<Item = Draft>) -> Result<(u64, u64), Failure> {
    let users = [A, D].map(|node| world.user(&[node], false));
    let sent =
        Vec::from_iter(drafts.enumerate().map(|(at, draft)| world.send(users[at % 2], draft, ms(20_000))));
    for write in sent {
        // A gateway passes on only a trickle of the writes of a key that is over its quota.
        let is_fit = matches!(
            world.await_outcome(write)?,
            Outcome::Saved(_) | OVER_QUOTA | Outcome::Unknown(Doubt::Busy)
        );
        expect(is_fit, "each is saved or turned away")?;
    }
    world.run_for(ms(1_000))?;
    // A move opens the roster, which counts as the stewards' app.
    let counts = world.app_counts(C).into_iter().filter(|one| one.app != world.roster.owner.public());
    Ok(counts.fold((0, 0), |sum, one| (sum.0 + one.namespaces, sum.1 + one.bytes)))
}

fn creations(apps: &[App]) -> impl Iterator<Item = Draft> {
    apps.iter().map(|app| Draft::new(app.ns, &app.owner, app.creation()))
}

#[test]
fn a_follower_of_two_leaders_comes_to_the_limit_on_namespaces_and_no_further() {
    needs("core.members_lend_their_room", "the limit holds", || {
        let (mut world, apps) = two_leaders(10, 1 << 30)?;
        expect(flood(&mut world, creations(&apps))?.0 == 10, "the limit holds")
    });
}

#[test]
fn a_follower_of_two_leaders_comes_to_the_limit_on_bytes_and_no_further() {
    needs("core.members_lend_their_room", "the limit holds", || {
        let (mut world, apps) = two_leaders(10, 1_000_000)?;
        flood(&mut world, creations(&apps[..2]))?;
        let writes = (0..2_000).map(|at| Draft::data(apps[at % 2].ns, &apps[0].owner, vec![0; 700]));
        expect((985_000..=1_000_000).contains(&flood(&mut world, writes)?.1), "the limit holds")
    });
}

#[test]
fn a_node_that_was_away_holds_one_limit_for_each_committee_and_then_stops_both() {
    for (while_away, held) in [(30, 20), (14, 14)] {
        holds(|| {
            let (mut world, apps) = two_leaders(10, 1 << 30)?;
            world.kill(C);
            flood(&mut world, creations(&apps[..while_away]))?;
            world.start(C);
            world.run_for(ms(10_000))?;
            expect(flood(&mut world, creations(&apps[while_away..]))?.0 == held, "the bound holds")
        });
    }
}

#[test]
#[ignore = "fails: each committee goes on without the absent node, and knows nothing of the other's writes"]
fn a_node_that_was_away_holds_no_more_than_the_limit() {
    holds(|| {
        let (mut world, apps) = two_leaders(10, 1 << 30)?;
        world.kill(C);
        flood(&mut world, creations(&apps[..30]))?;
        world.start(C);
        world.run_for(ms(10_000))?;
        expect(flood(&mut world, creations(&apps[30..]))?.0 <= 10, "the limit holds")
    });
}

#[test]
fn a_move_passes_a_limit_by_what_it_brings_and_no_more() {
    holds(|| {
        let (mut world, apps) = two_leaders(10, 1 << 30)?;
        let second = "80/1".parse().expect("it is a prefix");
        world.move_to(second, &[D, E, F])?;
        flood(&mut world, creations(&apps[..14]))?;
        world.move_to(second, &[D, E, C])?;
        expect(flood(&mut world, creations(&apps[14..]))?.0 == 14, "the bound holds")
    });
}

#[test]
fn a_member_that_is_down_stops_no_write() {
    holds(|| {
        let (mut world, apps) = two_leaders(100, 1 << 30)?;
        world.kill(C);
        let user = world.user(&[A], false);
        for draft in creations(&apps).step_by(2) {
            let creation = world.send(user, draft, ms(3_000));
            expect(world.await_outcome(creation)? == Outcome::Saved(1), "it is saved")?;
        }
        Ok(())
    });
}

#[test]
fn a_killed_nodes_backup_has_the_ticket_that_only_its_journal_holds() {
    needs("core.unapplied_ops_count", "the ticket is saved", || {
        let mut world = opened()?;
        world.run_for(ms(12_000))?;
        let (app, user) = (world.app_under(root()), world.user(&[A], false));
        let draft = Ticket::draft(app.owner.public(), world.time(), world.time().plus_ms(600_000));
        let ticket = draft.signed(&world.operator_keys[A], world.network());
        world.request(A, Request::Ticket(Box::new(ticket)));
        world.save(user, app.ns, &app.owner, app.creation())?;
        world.run_for(ms(500))?;
        world.kill(B);
        let (file, ticket) = (crate::stored_heads::stopped_backup(&world, B), encode(&ticket));
        expect(file.windows(ticket.len()).any(|bytes| bytes == ticket), "the ticket is saved")
    });
}
