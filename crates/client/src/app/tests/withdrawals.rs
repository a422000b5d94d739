//! Roles that come and go in an app, under sweeps that are cut short or overtaken.

use super::*;

/// Whether each of two users holds each role. What is missing is not known, or not decided.
type Held = BTreeMap<(u8, Role), bool>;

fn holds(world: &World, at: usize, (user, role): (u8, Role)) -> bool {
    world.policy(at).has_role(&key(user), role)
}

/// The first write of a sweep that was paused after it had planned for a lot.
struct Paused {
    at: usize,
    lot: History,
    change: Change,
}

pub fn live(seed: u64) -> World {
    live_with(seed, |_| ())
}

/// It tells of each paused write that is sent whether it has landed.
fn live_with(seed: u64, mut tell: impl FnMut(bool)) -> World {
    let (mut world, owner) = (World::new(seed), OWNERS[0]);
    let (mut in_app, mut in_lots) = (Held::new(), BTreeMap::<usize, Held>::new());
    let mut overtaken = Vec::<AppChange>::new();
    let mut paused = Vec::<Paused>::new();
    for _ in 0..24 {
        let dice = &mut world.dice;
        let (user, count) = (*USERS[..2].choose(dice).unwrap(), dice.random_range(1..=4));
        let roles = Vec::from_iter(ROLES.sample(dice, count).copied());
        let (at, kind) = (dice.random_range(VAULT + 1..world.spaces.len()), dice.random_range(0..10));
        let writes = if dice.random_ratio(1, 3) { dice.random_range(0..3) } else { u32::MAX };
        let (all, gives) = (Vec::from_iter(roles.iter().map(|role| (user, *role))), kind < 3);
        world.writes_left = u32::MAX;
        match kind {
            0..6 => {
                let asked = if gives { AppChange::grant } else { AppChange::withdraw }(&[key(user)], &roles);
                world.record(owner, &asked).unwrap();
                in_app.extend(all.iter().map(|one| (*one, gives)));
                in_lots.values_mut().for_each(|held| held.retain(|(holder, _), _| *holder != user));
                let lot = world.history(at);
                let change = world.rights().missing(&lot, &key(owner), &asked).into_iter().next();
                paused.extend(change.map(|change| Paused { at, lot, change }));
                world.writes_left = writes;
                for at in world.sweep(owner, &asked) {
                    in_lots.entry(at).or_default().extend(all.iter().map(|one| (*one, gives)));
                }
                overtaken.push(asked);
            }
            6 => {
                let at = world.create(owner);
                world.join(at).unwrap();
                assert!(in_app.iter().all(|(one, held)| holds(&world, at, *one) == *held));
                let barred = in_app.iter().filter(|(_, held)| !**held);
                barred.for_each(|(&(user, role), _)| {
                    assert!(world.policy(at).withdrawn_at(&key(user), &[role]).is_some())
                });
                in_lots.insert(at, in_app.clone());
            }
            // A key leaves one lot, and claims that it is the app's withdrawal for all time to come.
            7 if world.complete(at, owner, None).is_some() => {
                world.change(at, owner, Change::set([Setting::Withdrawals(true)])).unwrap();
                let copy_of = Some(Original::App { app: world.spaces[CATALOG].log.ns(), era: 9, seq: 9 });
                if world
                    .change(
                        at,
                        user,
                        Change::Withdraw { roles: ROLES.into(), keys: vec![key(user)], copy_of },
                    )
                    .is_some()
                {
                    in_lots.entry(at).or_default().extend(ROLES.map(|role| ((user, role), false)));
                }
            }
            // A write arrives that was planned from the catalog and the lot as they were.
            8 if writes != u32::MAX && !paused.is_empty() => {
                let Paused { at, lot, change } = paused.remove(world.dice.random_range(0..paused.len()));
                let gives = change.gives().is_some();
                let has_landed = world.send_planned(at, owner, Action::change(change), Some(&lot)).is_some();
                if has_landed && gives {
                    in_lots
                        .entry(at)
                        .or_default()
                        .retain(|one, held| *held || in_app.get(one) == Some(&false));
                }
                tell(has_landed);
            }
            // An earlier sweep reaches a lot only now.
            8 if let Some(asked) = overtaken.choose(&mut world.dice) => {
                let change =
                    world.rights().missing(&world.history(at), &key(owner), asked).into_iter().next();
                change.into_iter().for_each(|change| world.change(at, owner, change).unwrap());
                // Only what the app has taken back must stay as it is.
                in_lots.entry(at).or_default().retain(|one, held| *held || in_app.get(one) == Some(&false));
            }
            _ => drop(world.sweep(owner, &AppChange::sync())),
        }
        for (at, known) in &in_lots {
            assert!(known.iter().all(|(one, held)| holds(&world, *at, *one) == *held), "seed {seed}");
        }
    }
    world.writes_left = u32::MAX;
    for at in world.sweep(owner, &AppChange::sync()) {
        assert!(in_app.iter().all(|(one, held)| *held || !holds(&world, at, *one)), "seed {seed}");
    }
    world
}

#[test]
fn no_sweep_gives_back_what_was_withdrawn_or_takes_what_was_given_again() {
    let mut outcomes = BTreeSet::new();
    (0..1000).for_each(|seed| drop(live_with(seed, |has_landed| _ = outcomes.insert(has_landed))));
    assert_eq!(outcomes.len(), 2, "some paused writes land, and some are held back");
}

#[test]
fn only_an_owners_withdrawal_counts_for_the_app() {
    let (mut world, user) = (World::new(0), key(USERS[0]));
    world.record(OWNERS[0], &AppChange::grant(&[user], &[Role::Writer])).unwrap();
    assert!(world.rights().is_beyond(&key(MANAGER), &AppChange::withdraw(&[user], &ROLES)));
    world.change(CATALOG, MANAGER, Change::withdraw(ROLES, vec![user])).unwrap();
    let lots = world.sweep(OWNERS[0], &AppChange::sync());
    assert!(holds(&world, lots[0], (USERS[0], Role::Writer)));
}
