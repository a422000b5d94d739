//! Owners that come and go, and what they leave behind.

use super::*;

const HOLDERS: [u8; 3] = [OWNERS[0], OWNERS[1], 6];

impl World {
    /// As a rotation does in the catalog or one listed namespace.
    fn hand_over(&mut self, at: usize, me: u8, new: &Owners, keeps_recovery: bool) -> Option<()> {
        let steps =
            |world: &Self| world.rights().handing_over(&world.history(at), &key(me), new, keeps_recovery);
        let changes = steps(self);
        self.note(at, me, None, &changes);
        self.cases.last_mut()?["handover"] = json!({"owners": new.keys, "keeps_recovery": keeps_recovery});
        changes.into_iter().try_for_each(|change| self.change(at, me, change))?;
        assert_eq!(steps(self), [], "a repeat adds nothing");
        Some(())
    }

    fn lots(&self) -> Vec<usize> {
        Vec::from_iter(VAULT + 1..self.spaces.len())
    }
}

pub fn live(seed: u64) -> World {
    let mut world = World::new(seed);
    world.listings.retain(|(at, _)| *at != VAULT);
    for _ in 0..10 {
        let owners = world.policy(CATALOG).owners().keys.clone();
        let dice = &mut world.dice;
        let (me, holder) = (owners.choose(dice).unwrap().0[0], *HOLDERS.choose(dice).unwrap());
        let (role, count) = (*ROLES.choose(dice).unwrap(), dice.random_range(1..=2));
        let new = Owners::new(1, HOLDERS.sample(dice, count).copied().map(key).collect());
        let (keeps_recovery, cut_after) = (dice.random(), dice.random_range(0..8));
        match dice.random_range(0..6) {
            0 => {
                let asked = AppChange::grant(&[key(holder)], &[role]);
                world.record(me, &asked).unwrap();
                assert_eq!(world.sweep(me, &asked), world.lots());
            }
            1 => {
                for at in [CATALOG, VAULT + 1] {
                    world.change(at, me, Change::grant([role], vec![key(holder)])).unwrap();
                }
            }
            2 => {
                world.change(CATALOG, me, Change::SetRecovery(Some(new.commitment()))).unwrap();
                let at = world.create(me);
                world.list(at, me).unwrap();
                world.sweep(me, &AppChange::sync());
            }
            _ => {
                let (all, recovery) =
                    ([world.lots(), vec![CATALOG]].concat(), world.policy(CATALOG).recovery());
                for writes_left in [cut_after, u32::MAX] {
                    world.writes_left = writes_left;
                    all.iter().try_for_each(|at| world.hand_over(*at, me, &new, keeps_recovery));
                }
                // A former owner's roles do not come back with a sweep, or in a later namespace.
                let (heir, leavers) =
                    (new.keys[0].0[0], Vec::from_iter(owners.iter().filter(|key| !new.keys.contains(key))));
                for is_swept in [false, true] {
                    if is_swept {
                        let at = world.create(heir);
                        world.list(at, heir).unwrap();
                        world.sweep(heir, &AppChange::sync());
                    }
                    for at in world.lots().into_iter().chain([CATALOG]) {
                        let policy = world.policy(at);
                        assert_eq!(policy.owners(), &new, "seed {seed}");
                        assert!(leavers.iter().all(|key| policy.rights(key).count() == 0), "seed {seed}");
                        assert_eq!(
                            policy.recovery(),
                            recovery.filter(|_| keeps_recovery || leavers.is_empty()),
                            "seed {seed}"
                        );
                    }
                }
            }
        }
    }
    world
}

#[test]
fn a_rotation_that_is_repeated_to_its_end_leaves_a_former_owner_nothing() {
    (0..300).for_each(|seed| drop(live(seed)));
}

#[test]
fn a_sweep_takes_what_an_earlier_handover_left_and_nothing_that_was_given_since() {
    let (mut world, [old, new], lot) = (World::new(0), OWNERS, VAULT + 1);
    let asked = AppChange::grant(&[key(old)], &[Role::Inviter]);
    world.record(old, &asked).unwrap();
    world.sweep(old, &asked);
    for at in [lot, CATALOG] {
        world.change(at, old, Change::SetOwners(Owners::one(key(new)))).unwrap();
    }
    world.change(lot, new, Change::grant([Role::Reader], vec![key(old)])).unwrap();
    world.sweep(new, &AppChange::sync());
    assert_eq!(Vec::from_iter(world.policy(lot).rights(&key(old)).map(|right| right.role)), [Role::Reader]);
}

#[test]
fn a_former_owners_copy_counts_for_no_later_withdrawal() {
    for ahead in 0..6 {
        let (mut world, [old, new], lot, friend) = (World::new(0), OWNERS, VAULT + 1, key(USERS[0]));
        let catalog = &world.spaces[CATALOG].log;
        let copy_of = Some(Original::App { app: catalog.ns(), era: 0, seq: catalog.size() + ahead });
        world
            .change(lot, old, Change::Withdraw { roles: ROLES.into(), keys: vec![friend], copy_of })
            .unwrap();
        world.change(lot, old, Change::grant([Role::Admin], vec![friend])).unwrap();
        for at in [lot, CATALOG] {
            world.change(at, old, Change::SetOwners(Owners::one(key(new)))).unwrap();
        }
        let asked = AppChange::withdraw(&[friend], &ROLES);
        world.record(new, &asked).unwrap();
        world.sweep(new, &asked);
        assert_eq!(world.policy(lot).rights(&friend).count(), 0);
    }
}

/// An admin bans a demoted one, whose guest it may not touch.
pub fn after_a_demotion() -> World {
    let (mut world, owner, lot, cheat) = (World::new(0), OWNERS[0], VAULT + 1, USERS[0]);
    let promotion = AppChange::grant(&[key(cheat), key(MANAGER)], &[Role::Admin]);
    let demotion = AppChange::withdraw(&[key(cheat)], &ROLES);
    for asked in [promotion, demotion] {
        world.record(owner, &asked).unwrap();
        world.sweep(owner, &asked);
        world.change(lot, cheat, Change::grant([Role::Writer], vec![key(cheat + GUEST)]));
    }
    let ban = AppChange::revoke(&[key(cheat)], false);
    assert!(!world.rights().is_beyond(&key(MANAGER), &ban));
    world.record(MANAGER, &ban).and_then(|()| world.complete(lot, MANAGER, Some(&ban))).unwrap();
    world.record(MANAGER, &AppChange::revoke(&[key(cheat)], true)).unwrap();
    world.sweep(owner, &AppChange::sync());
    world
}

#[test]
fn an_admin_bans_a_demoted_admin_but_not_its_guests() {
    let (world, cheat) = (after_a_demotion(), USERS[0]);
    assert!(world.policy(VAULT + 1).revoked_at(&key(cheat)).is_some());
    assert!(world.policy(VAULT + 1).may_write(&key(cheat + GUEST), Time(0)));
}
