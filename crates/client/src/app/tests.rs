//! Random lives of an app on paper, against a plain model. A few are also `vectors/apps.json`.

mod handovers;
mod withdrawals;

use super::history::History;
use super::{AppChange, CatalogOwners, Listing, Rights};
use keelway_format::*;
use keelway_log::{Decision, Known, Log, Policy};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

const OWNERS: [u8; 2] = [1, 2];
const SELLER: u8 = 3;
/// An inviter and an admin of the catalog.
const CLERK: u8 = 4;
const MANAGER: u8 = 5;
const USERS: [u8; 6] = [10, 11, 12, 13, 14, 15];
const ROLES: [Role; 4] = [Role::Reader, Role::Writer, Role::Inviter, Role::Admin];
/// Each user lets in a guest of its own, whose number is this much higher.
const GUEST: u8 = 100;
const CATALOG: usize = 0;
/// The first owner's own, which only the seller lists.
const VAULT: usize = 1;

fn key(number: u8) -> PublicKey {
    PublicKey([number; 32])
}

struct Space {
    log: Log,
    entries: Vec<Entry>,
    owner: u8,
    banned_before: Vec<u8>,
    revoked_here: BTreeSet<u8>,
}

struct World {
    dice: StdRng,
    time: u64,
    /// How many more writes get through before the command is interrupted.
    writes_left: u32,
    spaces: Vec<Space>,
    listings: Vec<(usize, Listing)>,
    /// The model: each grant's issuer, key and role, and whether each banned key's grants fall.
    grants: Vec<(u8, u8, Role)>,
    bans: BTreeMap<u8, bool>,
    cases: Vec<Value>,
}

impl World {
    fn send(&mut self, at: usize, signer: u8, action: Action) -> Option<()> {
        self.send_planned(at, signer, action, None)
    }

    /// A write that was `planned` from an earlier history of its namespace names that, as a sweep's does.
    fn send_planned(
        &mut self,
        at: usize,
        signer: u8,
        action: Action,
        planned: Option<&History>,
    ) -> Option<()> {
        let copies_recovery = at != CATALOG && action.changes().iter().any(|one| one.recovery().is_some());
        let name = copies_recovery.then(|| self.rights().missing_recovery_copy(&self.history(at))).flatten();
        let deadline = Time(self.time + 1);
        let id =
            name.map_or(WriteId::Auto { deadline, nonce: 0 }, |name| WriteId::from_text(&name, deadline));
        self.writes_left = self.writes_left.checked_sub(1)?;
        self.time += 1;
        let (Space { log, entries, .. }, time) = (&mut self.spaces[at], Time(self.time));
        let last = entries.iter().rfind(|entry| entry.write.body.action.kind() == "withdraw");
        let since = last.filter(|_| action.changes().iter().any(|change| change.gives().is_some()));
        let order = match planned {
            Some(lot) if action.changes()[0].gives().is_some() => {
                Order::knowing(0, lot.last_withdrawal, None)
            }
            Some(lot) => Order::planned_from(lot.reading()),
            None => Order::knowing(0, since.map_or(0, |last| last.seq), None),
        };
        let body = Body { order, ..Body::new(log.ns(), id, action) };
        let write = Hashed::new(Write { body, signers: Signers::Key(key(signer), Signature([0; 64])) });
        (log.judge(&write, time, Known::NEW) == Decision::Accept && log.holds_back(&write).is_none()).then(
            || entries.push(Entry { seq: log.append(&write, time, |_, _| {}), time, write: write.write }),
        )
    }

    fn change(&mut self, at: usize, signer: u8, change: Change) -> Option<()> {
        self.send(at, signer, Action::change(change))
    }

    fn create(&mut self, owner: u8) -> usize {
        let (at, left) = (self.spaces.len(), std::mem::replace(&mut self.writes_left, 1));
        let first = FirstPolicy::plain(NsId::default(), key(owner), &at.to_string());
        let (log, banned_before) =
            (Log::new(NsId::default(), first.id()), self.bans.keys().copied().collect());
        self.spaces.push(Space {
            log,
            entries: Vec::new(),
            owner,
            banned_before,
            revoked_here: BTreeSet::new(),
        });
        self.send(at, owner, Action::Create(first.into())).unwrap();
        self.writes_left = left;
        at
    }

    fn policy(&self, at: usize) -> &Policy {
        self.spaces[at].log.policy().unwrap()
    }

    fn history(&self, at: usize) -> History {
        let entries = self.spaces[at].entries.iter().filter(|entry| entry.write.body.action.is_policy());
        History::new(entries.cloned().collect()).unwrap()
    }

    fn rights(&self) -> Rights {
        Rights { catalog: self.history(CATALOG) }
    }

    fn list(&mut self, at: usize, signer: u8) -> Option<()> {
        self.send(CATALOG, signer, Action::data(Listing::payload(self.spaces[at].log.ns(), "lot", &[])))?;
        let entries = &self.spaces[CATALOG].entries;
        self.listings.push((at, CatalogOwners::at(Seq::MAX, entries).take(entries.last()?)?));
        Some(())
    }

    fn note(&mut self, at: usize, me: u8, asked: Option<&AppChange>, changes: &[Change]) {
        let names = |roles: &BTreeSet<Role>| Vec::from_iter(roles.iter().map(|role| role.name()));
        let describe = |one: &AppChange| {
            let mut asked = json!({"keys": one.keys, "roles": one.roles.as_ref().map(names), "grants_fall": one.grants_fall});
            if one.is_withdrawal() {
                asked["withdrawn"] =
                    one.withdrawn.iter().map(|(key, roles)| (key.to_string(), names(roles))).collect();
            }
            if one.is_sync {
                asked["is_sync"] = true.into();
            }
            asked
        };
        self.cases.push(json!({
            "log": at,
            "time": self.time,
            "key": key(me),
            "asked": asked.map(describe),
            "changes": Vec::from_iter(changes.iter().map(|change| hex::encode(encode(change)))),
        }));
    }

    fn complete(&mut self, at: usize, me: u8, asked: Option<&AppChange>) -> Option<()> {
        let nothing_new = AppChange::default();
        let missing = |world: &Self| {
            world.rights().missing(&world.history(at), &key(me), asked.unwrap_or(&nothing_new))
        };
        let changes = missing(self);
        self.note(at, me, asked, &changes);
        for change in changes {
            self.change(at, me, change.clone())?;
            if super::rights::needs_new_plan(&change) {
                return self.complete(at, me, asked);
            }
        }
        assert_eq!(missing(self), [], "a repeat adds nothing");
        Some(())
    }

    fn record(&mut self, me: u8, asked: &AppChange) -> Option<()> {
        let changes = self.rights().unrecorded(&key(me), asked);
        self.note(CATALOG, me, Some(asked), &changes);
        let looks_again = changes.iter().any(super::rights::makes_grants_fall);
        changes.into_iter().try_for_each(|change| self.change(CATALOG, me, change))?;
        if looks_again { self.record(me, asked) } else { Some(()) }
    }

    /// Returns the namespaces in which it is told that all is saved.
    fn sweep(&mut self, me: u8, asked: &AppChange) -> Vec<usize> {
        let mut done = Vec::new();
        for (at, listing) in self.listings.clone() {
            assert_eq!(listing.is_foreign, at == VAULT);
            if at != VAULT {
                let is_done = self.complete(at, me, Some(asked)).is_some();
                let has_say = self.policy(at).is_owner(&key(me));
                assert!(
                    is_done || self.writes_left == 0 || !has_say || self.policy(at).is_owner(&key(OWNERS[0]))
                );
                done.extend(is_done.then_some(at));
            }
        }
        done
    }

    fn roles(&self, user: u8, have_fallen: bool) -> impl Iterator<Item = Role> {
        let fits = move |(issuer, to, _): &&(u8, u8, Role)| {
            *to == user && (self.bans.get(issuer) == Some(&true)) == have_fallen
        };
        self.grants.iter().filter(fits).map(|grant| grant.2)
    }

    fn is_due(&self, user: u8, held: Role) -> bool {
        self.roles(user, false).any(|role| role == held || role >= Role::Inviter.max(held))
    }

    fn assert_granted(&self, at: usize, user: u8, role: Role) {
        assert!(
            self.policy(at).has_role(&key(user), role) || self.policy(at).revoked_at(&key(user)).is_some()
        );
    }

    fn assert_banned(&self, at: usize, banned: u8, falls: bool) {
        assert!(self.policy(at).revoked_at(&key(banned)).is_some());
        assert!(!falls || !self.policy(at).may_write(&key(banned + GUEST), Time(0)));
        for user in USERS.into_iter().filter(|_| falls && banned == OWNERS[0]) {
            assert!(self.policy(at).rights(&key(user)).all(|right| self.is_due(user, right.role)));
        }
    }

    fn join(&mut self, at: usize) -> Option<()> {
        let owner = self.spaces[at].owner;
        self.policy(CATALOG).is_owner(&key(owner)).then_some(())?;
        if self.listings.iter().all(|(listed, _)| *listed != at) {
            self.list(at, owner)?;
        }
        self.complete(at, owner, None)?;
        self.bans
            .iter()
            .filter(|ban| *ban.0 != owner)
            .for_each(|(banned, falls)| self.assert_banned(at, *banned, *falls));
        for user in USERS {
            self.roles(user, false).for_each(|role| self.assert_granted(at, user, role));
        }
        Some(())
    }

    fn step(&mut self) -> Option<()> {
        let (owner, dice) = (self.spaces[CATALOG].owner, &mut self.dice);
        let (user, other, role) = (*USERS.choose(dice)?, *USERS.choose(dice)?, *ROLES.choose(dice)?);
        let (at, falls, kind) =
            (dice.random_range(VAULT + 1..self.spaces.len()), dice.random(), dice.random_range(0..20));
        self.writes_left = if dice.random_ratio(1, 4) { dice.random_range(0..4) } else { u32::MAX };
        match kind {
            0 | 1 => {
                let at = self.create(owner);
                self.join(at)?;
            }
            2 | 3 => self.join(at)?,
            4..=8 => {
                let asked = AppChange::grant(&[key(user), key(other)], &[role]);
                let is_barred = self.rights().bars(&asked).is_some();
                assert_eq!(is_barred, self.bans.contains_key(&user) || self.bans.contains_key(&other));
                (!is_barred).then(|| self.record(owner, &asked))??;
                self.grants.extend([(owner, user, role), (owner, other, role)]);
                self.sweep(owner, &asked).into_iter().for_each(|at| self.assert_granted(at, user, role));
            }
            9..=11 => {
                let banned = if kind == 9 { user } else { OWNERS[0] };
                let asked = AppChange::revoke(&[key(banned)], falls);
                // The model does not follow a ban that is recorded in part.
                let left = std::mem::replace(&mut self.writes_left, u32::MAX);
                self.record(owner, &asked)?;
                self.writes_left = left;
                *self.bans.entry(banned).or_default() |= falls;
                for user in USERS.into_iter().filter(|_| banned == OWNERS[0]) {
                    if let Some(role) = self.roles(user, true).filter(|role| !self.is_due(user, *role)).max()
                    {
                        *self.bans.entry(user).or_default() |= role >= Role::Inviter;
                    }
                }
                self.sweep(owner, &asked).into_iter().for_each(|at| self.assert_banned(at, banned, falls));
            }
            12 => {
                for at in (0..self.spaces.len()).rev().filter(|at| *at != VAULT) {
                    if self.spaces[at].owner == OWNERS[0] {
                        self.change(at, OWNERS[0], Change::SetOwners(Owners::one(key(OWNERS[1]))))?;
                        self.spaces[at].owner = OWNERS[1];
                    }
                }
            }
            13 => drop(self.listings.drain(..self.listings.len() / 2)),
            14 => {
                self.change(
                    at,
                    self.spaces[at].owner,
                    Change::Revoke { keys: vec![key(user)], grants: Grants::Stand },
                )?;
                self.spaces[at].revoked_here.insert(user);
            }
            15 => {
                self.change(CATALOG, CLERK, Change::grant([Role::Writer], vec![key(user)]))?;
                self.change(CATALOG, CLERK, Change::Revoke { keys: vec![key(user)], grants: Grants::Fall })?;
            }
            16 => {
                let grants = Grants::FallAfter(self.spaces[CATALOG].log.size());
                self.change(CATALOG, MANAGER, Change::Revoke { keys: vec![key(user)], grants })?;
                if !self.roles(user, false).any(|role| role == Role::Admin) {
                    self.bans.entry(user).or_default();
                }
            }
            17 => {
                let commitment = falls.then(|| Owners::one(key(user)).commitment());
                self.change(CATALOG, owner, Change::SetRecovery(commitment))?;
                for at in self.sweep(owner, &AppChange::default()) {
                    assert!(self.spaces[at].owner != owner || self.policy(at).recovery() == commitment);
                }
            }
            _ => self.change(at, user, Change::grant([Role::Writer], vec![key(user + GUEST)]))?,
        }
        Some(())
    }

    /// What holds however far a command has come.
    fn check(&self) {
        assert_eq!(self.spaces[VAULT].entries.len(), 1);
        for (at, space) in self.spaces.iter().enumerate().skip(VAULT) {
            assert!(
                space.banned_before.iter().all(|banned| self.policy(at).rights(&key(*banned)).count() == 0)
            );
            for user in USERS.into_iter().filter(|user| self.policy(at).revoked_at(&key(*user)).is_some()) {
                assert!(self.bans.contains_key(&user) || space.revoked_here.contains(&user));
            }
        }
    }

    fn new(seed: u64) -> Self {
        let (spaces, listings, grants, bans, cases) = Default::default();
        let mut world = Self {
            dice: StdRng::seed_from_u64(seed),
            time: 0,
            writes_left: u32::MAX,
            spaces,
            listings,
            grants,
            bans,
            cases,
        };
        let [_, _, lot] = [(); 3].map(|()| world.create(OWNERS[0]));
        for (to, role) in [(SELLER, Role::Writer), (CLERK, Role::Inviter), (MANAGER, Role::Admin)] {
            world.change(CATALOG, OWNERS[0], Change::grant([role], vec![key(to)])).unwrap();
        }
        world.list(VAULT, SELLER).and_then(|()| world.join(lot)).unwrap();
        world
    }

    fn live(seed: u64) -> Self {
        let mut world = Self::new(seed);
        for _ in 0..30 {
            world.step();
            world.check();
        }
        world
    }
}

#[test]
fn random_lives_of_an_app_agree_with_a_plain_model() {
    for seed in 0..500 {
        assert!(std::panic::catch_unwind(|| drop(World::live(seed))).is_ok(), "seed {seed}");
    }
}

#[test]
fn no_block_stops_the_ban_of_those_keys_that_a_lot_has_granted() {
    let mut world = World::live(0);
    let lot = world.create(SELLER);
    world.writes_left = 1;
    world.change(lot, SELLER, Change::grant([Role::Reader], vec![key(200)])).unwrap();
    let asked = AppChange::revoke(&[198, 199, 200].map(key), false);
    let first = world.rights().missing(&world.history(lot), &key(SELLER), &asked).remove(0);
    assert!(world.policy(lot).takes_rights_away(&Action::change(first)));
}

#[test]
fn a_list_of_bans_is_beyond_an_admin_only_while_it_would_change_another_admin() {
    let (mut world, [former, cheat]) = (World::new(0), [200, 201].map(key));
    world.record(OWNERS[0], &AppChange::grant(&[former], &[Role::Admin])).unwrap();
    let is_beyond = |world: &World, falls| {
        world.rights().is_beyond(&key(MANAGER), &AppChange::revoke(&[former, cheat], falls))
    };
    assert!(is_beyond(&world, false));
    world.record(OWNERS[0], &AppChange::revoke(&[former], false)).unwrap();
    assert!(!is_beyond(&world, false));
    assert!(is_beyond(&world, true));
}

/// The second of two falls reaches a role that the first spared, and that the new owner has copied.
fn after_a_wider_fall(is_whole: bool) -> World {
    let (mut world, [old, new], thief) = (World::new(0), OWNERS, key(200));
    let from_now = |world: &World| Grants::FallAfter(world.spaces[CATALOG].log.size());
    let wide = if is_whole { Grants::Fall } else { from_now(&world) };
    world.record(old, &AppChange::grant(&[thief], &[Role::Writer])).unwrap();
    world.change(CATALOG, old, Change::SetOwners(Owners::one(key(new)))).unwrap();
    let lots = [from_now(&world), wide].map(|grants| {
        world.change(CATALOG, new, Change::Revoke { keys: vec![key(old)], grants }).unwrap();
        let lot = world.create(new);
        world.join(lot).unwrap();
        lot
    });
    let bids = |world: &World| lots.map(|lot| world.policy(lot).may_write(&thief, Time(0)));
    assert_eq!(bids(&world), [true, false]);
    world.record(new, &AppChange::revoke(&[key(old)], false)).unwrap();
    lots.into_iter().try_for_each(|lot| world.join(lot)).unwrap();
    assert_eq!(bids(&world), [false, false]);
    world
}

#[test]
fn the_ban_of_a_former_owner_names_the_holders_of_the_roles_that_fell_before() {
    for is_whole in [true, false] {
        assert!(after_a_wider_fall(is_whole).policy(CATALOG).revoked_at(&key(200)).is_some());
    }
}

/// A resumption repeats a fall, and not the grant that had spared the founder's bidder.
fn after_a_repeated_fall() -> World {
    let (mut world, [old, new], bidder) = (World::new(0), OWNERS, key(200));
    world.record(old, &AppChange::grant(&[bidder], &[Role::Writer])).unwrap();
    world.change(CATALOG, old, Change::SetOwners(Owners::one(key(new)))).unwrap();
    let lot = world.create(new);
    world.join(lot).unwrap();
    let fall = Change::Revoke { keys: vec![key(old)], grants: Grants::Fall };
    for change in [Change::Resume { era: 1, open: false }, fall, Change::Resume { era: 1, open: true }] {
        world.change(CATALOG, new, change).unwrap();
    }
    // This is all that a sync can do whose key cannot sign for the catalog alone.
    assert!(world.policy(lot).may_write(&bidder, Time(0)));
    world.complete(lot, new, Some(&AppChange::sync())).unwrap();
    assert!(!world.policy(lot).may_write(&bidder, Time(0)));
    world.record(new, &AppChange::sync()).unwrap();
    let rights = world.rights();
    assert!(!rights.is_banned(&bidder) && rights.withdrawal(&bidder, Role::Writer).is_some());
    assert_eq!(rights.unrecorded(&key(new), &AppChange::sync()), []);
    world
}

#[test]
fn a_fall_that_a_resumption_has_repeated_withdraws_its_roles_and_bans_no_holder() {
    after_a_repeated_fall();
}

/// A lot that has an overseer joins a catalog with two owners.
fn after_an_oversight() -> World {
    let (mut world, [first, second]) = (World::new(0), OWNERS);
    let (lot, app) = (world.create(first), world.spaces[CATALOG].log.ns());
    world.change(lot, first, Change::SetOverseers { app, keys: vec![key(MANAGER)] }).unwrap();
    world.change(CATALOG, first, Change::SetOwners(Owners::new(1, vec![key(first), key(second)]))).unwrap();
    world.join(lot).unwrap();
    world
}

#[test]
fn a_lot_loses_its_overseers_and_gets_the_catalogs_other_owners() {
    let world = after_an_oversight();
    let lot = world.policy(world.spaces.len() - 1);
    assert!(!lot.is_overseer(&key(MANAGER)) && lot.owners() == world.policy(CATALOG).owners());
}

#[test]
fn vectors() {
    let life = |World { spaces, cases, .. }| {
        let entry = |one: &Entry| json!({"time": one.time.0, "bytes": hex::encode(encode(&one.write))});
        let logs = Vec::from_iter(spaces.iter().map(|space| Vec::from_iter(space.entries.iter().map(entry))));
        json!({"logs": logs, "cases": cases})
    };
    let mut lives = serde_json::Value::from_iter(
        (7..12)
            .map(World::live)
            .chain([after_a_wider_fall(false), after_an_oversight()])
            .chain((0..2).map(withdrawals::live))
            .chain((0..3).map(handovers::live))
            .chain([handovers::after_a_demotion(), after_a_repeated_fall()])
            .map(life),
    );
    // The order of keys otherwise depends on which crates are built beside this one.
    lives.sort_all_objects();
    let text = serde_json::to_string_pretty(&lives).unwrap();
    expect_test::expect_file!["../../../../vectors/apps.json"].assert_eq(&(text + "\n"));
}

#[test]
fn a_listing_is_whatever_javascript_takes_for_one_and_no_damage_panics() {
    let (mut entry, id) = (World::live(0).spaces[CATALOG].entries[0].clone(), "aB".repeat(32));
    let mut name_in = |payload: Vec<u8>| {
        entry.write.body.action = Action::data(payload);
        Listing::of(&entry, &[]).map(|listing| listing.name)
    };
    let (plain, mut dice) = (id.to_lowercase(), StdRng::seed_from_u64(0));
    for (json, name) in [
        (r#"{"ns":"ID","name":"lot"}"#, Some("lot")),
        (r#"{"ns":7,"\ud83c":1e999,"n\u0073":"ID","name":"\ud83c"}"#, Some(&plain)),
        (r#"["ID"]"#, None),
        (r#"{"ns":"ID0"}"#, None),
    ] {
        let json = json.replace("ID", &id).into_bytes();
        assert_eq!(name_in(json.clone()).as_deref(), name);
        for _ in 0..20_000 {
            let mut damaged = json.clone();
            (0..2).for_each(|_| damaged[dice.random_range(0..json.len())] = dice.random());
            name_in(damaged);
        }
    }
}
