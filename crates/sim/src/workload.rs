//! What applications do during a storm. None waits for an answer, so their steps race freely.

use crate::dice::{Dice, ms};
use crate::script::App;
use crate::world::World;
use keelway_format::{
    Action, Body, Change, FirstPolicy, Grants, Invitation, Network, NsId, Owners, Placement, PublicKey, Rate,
    Retention, Role, SecretKey, Setting, Write, WriteId,
};
use keelway_protocol::{Access, Command, Cursor, Draft, Id, Question, Read, Start};
use keelway_roster::version;
use std::sync::Arc;
use std::time::Duration;

/// How many of an app's keys its first policy or its first change makes writers.
const FIRST_WRITERS: usize = 3;
const KEYS: usize = 6;
/// Enough keys to make a namespace slow to load.
const CROWD: usize = 9_000;
/// Few enough that named IDs are often used twice.
const NAMES: usize = 4;
/// Nodes never read an app's catalog, so it need not exist.
const CATALOG: NsId = NsId([7; 32]);
/// No key regains anything of a rate with this period within a run.
pub(crate) const YEAR_MS: u64 = 365 * 86_400_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Create,
    Data,
    Named,
    Chain,
    ExpectSeq,
    Invite,
    Twins,
    Retry,
    Grant,
    Revoke,
    CoSign,
    Settings,
    Prune,
    End,
    Read,
    Follow,
    Ask,
    Cancel,
    Hop,
    Crowd,
    Quota,
    SoftClose,
    Limits,
    App,
    Batches,
    Withdraw,
}

const MIX: [(Step, u32); 26] = [
    (Step::Data, 24),
    (Step::Create, 2),
    (Step::Named, 6),
    (Step::Chain, 4),
    (Step::ExpectSeq, 3),
    (Step::Invite, 3),
    (Step::Twins, 3),
    (Step::Retry, 8),
    (Step::Grant, 3),
    (Step::Revoke, 2),
    (Step::CoSign, 1),
    (Step::Settings, 2),
    (Step::Prune, 2),
    (Step::End, 1),
    (Step::Read, 4),
    (Step::Follow, 3),
    (Step::Ask, 6),
    (Step::Cancel, 1),
    (Step::Hop, 3),
    (Step::Crowd, 2),
    (Step::Quota, 2),
    (Step::SoftClose, 3),
    (Step::Limits, 1),
    (Step::App, 1),
    (Step::Batches, 2),
    (Step::Withdraw, 2),
];

struct Tenant {
    app: App,
    co_owners: [SecretKey; 2],
    inviter: SecretKey,
    keys: Vec<SecretKey>,
    is_begun: bool,
}

pub struct Workload {
    dice: Dice,
    mix: Vec<(Step, u32)>,
    tenants: Vec<Tenant>,
    users: usize,
    payloads: u64,
    /// Ordered writers, with their users.
    writers: Vec<(usize, Id)>,
    has_crowd: bool,
    /// The chance that data is an atomic batch.
    batch_share: f64,
}

impl Workload {
    pub fn new(world: &mut World, mut dice: Dice) -> Self {
        let mut mix = MIX.to_vec();
        mix[1..].iter_mut().for_each(|(_, weight)| *weight *= dice.pick(&[0, 1, 1, 3]));
        let users = 2 + dice.below(4);
        for user in 0..users {
            world.user(&dice.shuffled(world.nodes()), dice.chance(0.5));
            world.users[user].clock_ms = dice.pick(&[0, 0, 0, 0, 0, 700, -4_000, 86_400_000, -86_400_000]);
        }
        let batch_share = dice.pick(&[0.0, 0.0, 0.2, 0.7]);
        // On an older network, such a creation would have to wait for a raise that may never come.
        let is_new = version::founded_at(&world.founding) >= version::BATCHES;
        let tenants = 0..dice.pick(&[1, 2, 3, 6]);
        let tenants =
            Vec::from_iter(tenants.map(|at| tenant(world, &mut dice, at, is_new && batch_share > 0.0)));
        for Tenant { app, .. } in &tenants {
            world.issue_ticket(app, 1, dice.pick(&[1_000, 8_000, u64::MAX]));
        }
        Self { dice, mix, tenants, users, payloads: 0, writers: Vec::new(), has_crowd: false, batch_share }
    }

    pub fn apps(&self) -> Vec<App> {
        self.tenants.iter().map(|tenant| tenant.app.clone()).collect()
    }

    /// Takes one step, and returns about how many requests that makes.
    pub fn step(&mut self, world: &mut World) -> usize {
        let at = self.dice.below(self.tenants.len()).min(self.dice.below(self.tenants.len()));
        let is_first = !self.tenants[at].is_begun && self.dice.chance(0.8);
        self.tenants[at].is_begun |= is_first;
        let step = if is_first { Step::Create } else { self.dice.weighted(&self.mix) };
        let (user, timeout) = (self.user(), self.dice.pick(&[ms(300), ms(3_000), ms(20_000)]));
        let tenant = &self.tenants[at];
        let (ns, owner, inviter) = (tenant.app.ns, tenant.app.owner.clone(), tenant.inviter.clone());
        let key = self.dice.pick(&tenant.keys).clone();
        let writer = self.dice.pick(&tenant.keys[..FIRST_WRITERS]).clone();
        let change = |by: &SecretKey, change| Draft::new(ns, by, Action::change(change));
        let draft = match step {
            Step::Create => return self.create(world, at, user),
            Step::Chain => return self.chain(world, at, user),
            Step::Revoke => return self.revoke(world, at),
            Step::Withdraw => return self.withdraw(world, at),
            Step::CoSign => return self.co_sign(world, at),
            Step::Twins | Step::Retry => return self.repeat(world, at, step == Step::Twins),
            Step::Read | Step::Follow | Step::Ask | Step::Cancel | Step::Hop => {
                return self.look(world, at, user, step);
            }
            Step::Crowd if !self.has_crowd => {
                self.gather_crowd(world, at);
                change(&owner, Change::SetPublic(self.dice.chance(0.7)))
            }
            Step::Quota if world.plan.tickets => {
                let (namespaces, bytes) =
                    (self.dice.pick(&[0, 1, 1, 9]), self.dice.pick(&[0, 4_000, 1 << 20]));
                world.issue_ticket(&tenant.app, namespaces, bytes);
                return 0;
            }
            Step::Data | Step::Crowd | Step::Quota => {
                Draft::new(ns, if self.dice.chance(0.9) { &writer } else { &key }, self.data())
            }
            Step::Named => {
                let name = format!("order {}", self.dice.below(NAMES));
                let same = Action::batch(vec![&name; if self.batch_share > 0.5 { 4 } else { 1 }]);
                Draft::new(ns, &owner, if self.dice.chance(0.7) { same } else { self.data() }).id(name)
            }
            Step::ExpectSeq => Draft::new(ns, &writer, self.data()).expect_seq(self.dice.within(1..=30)),
            Step::Invite => {
                let expires = world.time().plus_ms(self.dice.pick(&[50, 60_000]));
                let (guest, may_read) = (key.public(), self.dice.chance(0.5));
                let invitation = match self.dice.chance(0.3) {
                    true => Invitation::sign_for_app(&inviter, CATALOG, guest, may_read, expires),
                    false => Invitation::sign(&inviter, ns, guest, may_read, expires),
                };
                Draft::new(ns, &key, Action::data(self.payload())).invitation(invitation)
            }
            Step::Grant => {
                let crowd = if self.dice.chance(0.01) { CROWD } else { 0 };
                let keys = (0..crowd).map(|_| PublicKey(self.dice.bytes())).chain([key.public()]).collect();
                let role = self.dice.pick(&[Role::Writer, Role::Writer, Role::Reader, Role::Admin]);
                change(self.dice.pick(&[&owner, &inviter]), Change::Grant { role, keys })
            }
            Step::Settings => {
                let is_on = self.dice.chance(0.5);
                let alone = Change::SetPlacement(Placement { own_committee: is_on, ..Placement::default() });
                change(&owner, self.dice.pick(&[Change::SetPublic(is_on), Change::SetOpen(is_on), alone]))
            }
            Step::Prune => {
                let by_age = Retention {
                    max_age_ms: Some(self.dice.pick(&[50, 1_000, 60_000, 60_000])),
                    max_bytes: None,
                };
                let by_size = Retention { max_age_ms: None, max_bytes: Some(self.dice.pick(&[1, 4_000])) };
                let retain = self.dice.pick(&[
                    Change::SetRetention(by_age),
                    Change::set([Setting::MaxAge(by_age.max_age_ms)]),
                    Change::set([Setting::MaxBytes(by_size.max_bytes), Setting::Public(true)]),
                    Change::SetRetention(Retention::default()),
                ]);
                let trim = Change::Trim { floor: self.dice.within(1..=40) };
                change(&owner, if self.dice.chance(0.4) { trim } else { retain })
            }
            Step::SoftClose => {
                let is_soon = self.dice.pick(&[true, false]);
                let by = Setting::CloseBy(self.dice.chance(0.3).then(|| world.time().plus_ms(5_000)));
                let extend_ms = self.dice.pick(&[400, 2_000, 20_000, 20_000]);
                // The later time covers all earlier data, but not a bid that races the setting.
                let at = Setting::CloseAt(Some(world.time().plus_ms(if is_soon { 300 } else { extend_ms })));
                change(&owner, Change::set([at, by, Setting::Extend(Some(extend_ms))]))
            }
            Step::Limits => {
                let limits = [
                    Setting::MaxPayload(self.dice.pick(&[Some(100), Some(1_000), None])),
                    Setting::WritesPerKey(
                        self.dice.chance(0.5).then_some(Rate { amount: 2, per_ms: YEAR_MS }),
                    ),
                    Setting::BytesPerKey(
                        self.dice.chance(0.5).then_some(Rate { amount: 400, per_ms: YEAR_MS }),
                    ),
                ];
                change(&owner, Change::set([self.dice.pick(&limits)]))
            }
            Step::App => {
                change(&owner, Change::set([Setting::App(self.dice.chance(0.8).then_some(CATALOG))]))
            }
            Step::Batches => change(&owner, Change::set([Setting::Batches(self.dice.chance(0.8))])),
            Step::End => {
                let soon = Some(world.time().plus_ms(self.dice.pick(&[500, 3_000, 120_000])));
                change(&owner, self.dice.pick(&[Change::Close, Change::CloseAt(soon), Change::Delete]))
            }
        };
        world.send(user, draft.lifetime(self.lifetime()), timeout);
        1
    }

    fn user(&mut self) -> usize {
        self.dice.below(self.users)
    }

    fn lifetime(&mut self) -> Duration {
        self.dice.pick(&[ms(30), ms(400), ms(3_000), ms(30_000), ms(30_000)])
    }

    fn data(&mut self) -> Action {
        if !self.dice.chance(self.batch_share) {
            return Action::data(self.payload());
        }
        let count = self.dice.weighted(&[(2, 300), (3, 300), (9, 300), (70, 50), (1_024, 1)]);
        let (first, len) = (self.payload(), self.dice.pick(&[0, 1, 64]));
        Action::batch([first].into_iter().chain((1..count).map(|at: u16| vec![at as u8; len])))
    }

    /// A payload that no other write has.
    fn payload(&mut self) -> Vec<u8> {
        self.payloads += 1;
        let len = self.dice.weighted(&[(8, 2_000), (200, 500), (5_000, 100), (600_000, 1)]);
        self.payloads.to_le_bytes().repeat(len / 8)
    }

    fn signed(&mut self, world: &mut World, at: usize, key: &SecretKey) -> Write {
        let (ns, user) = (self.tenants[at].app.ns, self.user());
        let deadline = world.time_for(user, ns).plus_ms(self.lifetime().as_millis() as u64);
        world.sign(ns, key, self.data(), deadline)
    }

    fn create(&mut self, world: &mut World, at: usize, user: usize) -> usize {
        let tenant @ Tenant { app, .. } = &self.tenants[at];
        let grants =
            if app.first.changes.is_empty() { first_grants(&tenant.inviter, &tenant.keys) } else { vec![] };
        for action in [app.creation()].into_iter().chain(grants.into_iter().map(Action::change)) {
            world.send(user, Draft::new(app.ns, &app.owner, action), ms(20_000));
        }
        2
    }

    /// A follower of the namespace at every node, which gives every member subscribers, and relays work once it is public.
    fn gather_crowd(&mut self, world: &mut World, at: usize) {
        self.has_crowd = true;
        let mut nodes = Vec::from_iter(world.nodes());
        for _ in world.nodes() {
            let user = world.user(&nodes, false);
            let Tenant { app, keys, .. } = &self.tenants[at];
            let read = Read { wait: true, ..Read::new(app.ns).follow() };
            let read = match self.dice.below(4) {
                0 => read.key(&app.owner),
                1 => read.key(&self.dice.pick(keys)),
                _ => read,
            };
            world.call(user, Command::Read(read));
            nodes.rotate_left(1);
        }
    }

    fn chain(&mut self, world: &mut World, at: usize, user: usize) -> usize {
        if self.writers.is_empty() || self.dice.chance(0.5) {
            let tenant = &self.tenants[at];
            let key = Arc::new(self.dice.pick(&tenant.keys[..FIRST_WRITERS]));
            self.writers.push((user, world.call(user, Command::OpenWriter { ns: tenant.app.ns, key })));
        }
        let ((user, writer), count) = (self.dice.pick(&self.writers), self.dice.pick(&[2, 5, 20]));
        for _ in 0..count {
            world.call(user, Command::Append { writer, action: self.data(), timeout: ms(20_000) });
        }
        count / 2
    }

    /// Revokes a key amid its own writes, which go through every user's node.
    fn revoke(&mut self, world: &mut World, at: usize) -> usize {
        let tenant = &self.tenants[at];
        let app = tenant.app.clone();
        let key =
            if self.dice.chance(0.2) { tenant.inviter.clone() } else { self.dice.pick(&tenant.keys[1..]) };
        let grants = self.dice.pick(&[Grants::Stand, Grants::Fall, Grants::FallAfter(5)]);
        let revocation = Action::change(Change::Revoke { keys: vec![key.public()], grants });
        let (writes, turn) = (self.users + 2, self.dice.below(self.users));
        for number in 0..writes {
            if number == turn {
                world.send(self.user(), Draft::new(app.ns, &app.owner, revocation.clone()), ms(20_000));
            }
            world.send(number % self.users, Draft::new(app.ns, &key, self.data()), ms(3_000));
        }
        writes
    }

    /// A key loses roles amid its own writes, and is granted again by one who may or may not know of that.
    fn withdraw(&mut self, world: &mut World, at: usize) -> usize {
        let Tenant { app, inviter, keys, .. } = &self.tenants[at];
        let (ns, key) = (app.ns, if self.dice.chance(0.2) { inviter.clone() } else { self.dice.pick(keys) });
        let roles = self.dice.pick(&[
            &Role::ALL[..],
            &[Role::Writer],
            &[Role::Reader],
            &[Role::Inviter, Role::Admin],
        ]);
        let withdrawal = Action::change(Change::withdraw(roles.iter().copied(), vec![key.public()]));
        let grant = Action::change(Change::grant(roles.iter().copied(), vec![key.public()]));
        let since = Some(self.dice.pick(&[0, 5, 20, 1 << 20, 1 << 20]));
        let allow = Action::change(Change::set([Setting::Withdrawals(self.dice.chance(0.9))]));
        let changes = [
            Draft::new(ns, &app.owner, allow),
            Draft::new(ns, self.dice.pick(&[&key, &app.owner, &app.owner, inviter]), withdrawal),
            Draft { since, ..Draft::new(ns, &app.owner, grant) },
        ];
        for change in changes.into_iter().take(2 + usize::from(self.dice.chance(0.8))) {
            world.send(self.user(), Draft::new(ns, &key, self.data()), ms(3_000));
            world.send(self.user(), change, ms(20_000));
            world.send(self.user(), Draft::new(ns, &key, self.data()), ms(3_000));
        }
        8
    }

    /// One change, signed by two different pairs of owners.
    fn co_sign(&mut self, world: &mut World, at: usize) -> usize {
        let Tenant { app, co_owners, keys, .. } = &self.tenants[at];
        let id =
            WriteId::from_text(&format!("change {}", self.dice.below(NAMES)), world.time().plus_ms(5_000));
        let body = Body::new(
            app.ns,
            id,
            Action::change(Change::Grant { role: Role::Reader, keys: vec![keys[0].public()] }),
        );
        for other in co_owners {
            let write = body.clone().with_shares(vec![body.share(&app.owner), body.share(other)]);
            world.submit(self.dice.below(self.users), &write, ms(3_000));
        }
        2
    }

    /// Sends a new write through two users, or an old one again, whatever became of it.
    fn repeat(&mut self, world: &mut World, at: usize, is_new: bool) -> usize {
        let old: Vec<&Write> =
            world.calls.written.values().filter_map(|written| written.write.as_ref()).collect();
        let write = if is_new || old.is_empty() {
            let write = self.signed(world, at, &self.tenants[at].keys[1].clone());
            world.submit(self.user(), &write, ms(3_000));
            write
        } else {
            self.dice.pick(&old).clone()
        };
        world.submit(self.user(), &write, ms(3_000));
        1
    }

    fn look(&mut self, world: &mut World, at: usize, user: usize, step: Step) -> usize {
        let Tenant { app, keys, .. } = &self.tenants[at];
        let (ns, key) = (app.ns, self.dice.pick(keys));
        let access =
            self.dice.pick(&[Access::Public, (&key).into(), (&app.owner).into(), (&app.owner).into()]);
        let readings: Vec<_> = world.calls.readings.iter().filter(|(_, reading)| reading.ns == ns).collect();
        let earlier = (!readings.is_empty()).then(|| self.dice.pick(&readings));
        let resumed = earlier.and_then(|(_, reading)| reading.head.as_ref()).map(|head| {
            let era = head.certificate.statement.era();
            Start::After(Cursor {
                ns,
                seq: head.item.size,
                root: Some(head.item.root),
                era,
                lineage: Default::default(),
            })
        });
        let starts =
            [Start::At(1), Start::At(self.dice.within(1..=20)), Start::Last, resumed.unwrap_or(Start::Next)];
        let read = Read { access: access.clone(), from: self.dice.pick(&starts), ..Read::new(ns) };
        let command = match (step, earlier) {
            (Step::Cancel, Some((&id, _))) => {
                world.cancel(id);
                return 0;
            }
            (Step::Read, _) => Command::Read(read.timeout(ms(5_000))),
            (Step::Follow, _) => Command::Read(Read { wait: self.dice.chance(0.7), ..read.follow() }),
            (Step::Hop, _) if self.dice.chance(0.7) => Command::SwitchNode,
            (Step::Hop, _) => Command::DialLeader(ns),
            _ => {
                let question =
                    self.dice.weighted(&[(Question::Head, 4), (Question::Policy, 1), (Question::Locate, 1)]);
                Command::Ask { ns, access, question, timeout: ms(5_000) }
            }
        };
        world.call(user, command);
        1
    }
}

fn first_grants(inviter: &SecretKey, keys: &[SecretKey]) -> Vec<Change> {
    vec![
        Change::Grant {
            role: Role::Writer,
            keys: keys[..FIRST_WRITERS].iter().map(SecretKey::public).collect(),
        },
        Change::Grant { role: Role::Inviter, keys: vec![inviter.public()] },
    ]
}

fn tenant(world: &mut World, dice: &mut Dice, number: usize, has_batches: bool) -> Tenant {
    let [owner, second, third, inviter] = std::array::from_fn(|_| world.new_key());
    let keys: Vec<SecretKey> = (0..KEYS).map(|_| world.new_key()).collect();
    let mut first = FirstPolicy {
        network: Network::Id(world.network()),
        name: format!("app {number}"),
        owners: Owners::new(1, vec![owner.public(), second.public(), third.public()]),
        changes: if dice.chance(0.7) { first_grants(&inviter, &keys) } else { Vec::new() },
    };
    if has_batches && !first.changes.is_empty() {
        first.changes.push(Change::set([Setting::Batches(true)]));
    }
    Tenant { app: App::new(owner, first), co_owners: [second, third], inviter, keys, is_begun: false }
}
