//! Random histories of grants, invitations, revocations, rotations and replays, each judged by the
//! accept function and by `keelway-check`'s naive policy.

use crate::room::*;
use keelway_format::*;
use keelway_log::audit::{AuditError, Report};
use keelway_log::{ClosingBounds, ClosingState, Decision, Folded, Log, MayWrite, PolicyTrail};
use proptest::prelude::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use std::collections::BTreeSet;
use std::sync::LazyLock;

const STEPS: usize = 200;
const KEYS: u8 = 16;
const APP: NsId = NsId([7; 32]);
const ROLES: [Role; 4] = [Role::Reader, Role::Writer, Role::Inviter, Role::Admin];
static PUBLIC: LazyLock<Vec<PublicKey>> = LazyLock::new(|| (0..KEYS).map(public).collect());

struct Story {
    rng: ChaCha8Rng,
    room: Room,
    naive: keelway_check::Policy,
    heirs: Owners,
    sent: Vec<Write>,
    refused: Vec<Hashed>,
    /// The grants that a withdrawal has come before.
    outrun: Vec<Hashed>,
    /// Whether the naive policy let a key write at a number.
    could_write: Vec<(PublicKey, Seq, bool)>,
    outcomes: BTreeSet<String>,
}

fn some_keys(rng: &mut ChaCha8Rng, most: usize) -> Vec<PublicKey> {
    (0..rng.random_range(1..=most)).map(|_| *PUBLIC.choose(rng).unwrap()).collect()
}

fn some_owners(rng: &mut ChaCha8Rng) -> Owners {
    let keys = Owners::new(1, some_keys(rng, 3)).keys;
    Owners::new(rng.random_range(1..=keys.len() as u8), keys)
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let admins = Change::Grant { role: Role::Admin, keys: some_keys(&mut rng, 2) };
        let room =
            Room::unborn(some_owners(&mut rng), rng.random_bool(0.5).then_some(admins).into_iter().collect());
        let (naive, heirs) = (keelway_check::Policy::new(room.network(), room.ns()), some_owners(&mut rng));
        Self {
            rng,
            room,
            naive,
            heirs,
            sent: vec![],
            refused: vec![],
            outrun: vec![],
            could_write: vec![],
            outcomes: BTreeSet::new(),
        }
    }

    fn anybody(&mut self) -> u8 {
        self.rng.random_range(0..KEYS)
    }

    /// Mostly a key with a rank, so that chains grow deep.
    fn delegate(&mut self) -> u8 {
        let ranked =
            |key: &u8| ROLES[2..].iter().any(|role| self.naive.has_role(&PUBLIC[*key as usize], *role));
        let ranked: Vec<u8> = (0..KEYS).filter(ranked).collect();
        ranked
            .choose(&mut self.rng)
            .copied()
            .filter(|_| self.rng.random_bool(0.8))
            .unwrap_or_else(|| self.anybody())
    }

    /// Mostly enough of `owners`, and now and then too few, or a stranger among them.
    fn among(&mut self, owners: &Owners) -> Vec<u8> {
        let count = usize::from(owners.threshold) + usize::from(self.rng.random_bool(0.2));
        let number = |key| PUBLIC.iter().position(|known| known == key).unwrap() as u8;
        let mut signers: Vec<u8> = owners.keys.sample(&mut self.rng, count).map(number).collect();
        match self.rng.random_range(0..12) {
            0 => signers.truncate(1),
            1 => signers.push(self.anybody()),
            _ => {}
        }
        signers
    }

    fn change(&mut self) -> Change {
        let (rng, size) = (&mut self.rng, self.room.log.size());
        match rng.random_range(0..400) {
            ..30 => Change::grant(ROLES.sample(rng, 2).copied(), some_keys(rng, 2)),
            30..50 => {
                let fields = [
                    Setting::Public(rng.random_bool(0.4)),
                    Setting::Open(rng.random_bool(0.2)),
                    Setting::CloseAt(rng.random_bool(0.2).then(|| self.room.time.plus_ms(90_000))),
                    Setting::Recovery(Some(self.heirs.commitment())),
                    Setting::MaxAge(None),
                    Setting::OwnCommittee(true),
                    Setting::Members(Some(3)),
                ];
                Change::set(fields.sample(rng, 2).cloned())
            }
            50..70 => {
                let mut soon = |most_ms| Some(self.room.time.plus_ms(rng.random_range(0..most_ms)));
                let fields = [Setting::CloseAt(soon(4_000)), Setting::CloseBy(soon(200_000))];
                let extend = Setting::Extend(rng.random_bool(0.9).then(|| rng.random_range(1..12_000)));
                Change::set(fields.into_iter().filter(|_| rng.random_bool(0.5)).chain([extend]))
            }
            70..85 => Change::set([Setting::App(
                *[None, Some(APP), Some(APP), Some(self.room.ns())].choose(rng).unwrap(),
            )]),
            85..88 => Change::AppGrant { roles: vec![Role::Admin], keys: some_keys(rng, 2) },
            88..230 => Change::Grant { role: *ROLES.choose(rng).unwrap(), keys: some_keys(rng, 2) },
            230..300 => {
                let after = Grants::FallAfter(rng.random_range(0..=size + 1));
                let grants = *[Grants::Stand, Grants::Fall, after].choose(rng).unwrap();
                Change::Revoke { keys: some_keys(rng, 1 + usize::from(size % 5 == 0)), grants }
            }
            300..325 => Change::SetOwners(some_owners(rng)),
            325..340 => Change::SetRecovery(rng.random_bool(0.8).then(|| self.heirs.commitment())),
            340..355 => Change::Recover(self.heirs.clone()),
            355..365 => Change::SetOpen(rng.random_bool(0.4)),
            365..375 => Change::SetPublic(rng.random_bool(0.4)),
            375..383 => Change::CloseAt(
                rng.random_bool(0.7).then(|| self.room.time.plus_ms(rng.random_range(0..90_000))),
            ),
            383..392 => Change::Trim { floor: rng.random_range(0..size + 3) },
            392..395 => Change::SetRetention(Retention::default()),
            395..398 => Change::SetPlacement(Placement::default()),
            398 => Change::Close,
            _ => Change::Delete,
        }
    }

    fn write(&mut self) -> Write {
        let owners = self.room.log.policy().map_or(&self.room.first.owners, |policy| policy.owners()).clone();
        let (action, mut signers) = match self.rng.random_range(0..100) {
            roll if roll == 0 || (roll < 50 && self.room.log.size() == 0) => {
                (self.room.create(), self.among(&owners))
            }
            ..10 if !self.sent.is_empty() => return self.sent.choose(&mut self.rng).unwrap().clone(),
            ..25 => (Action::data(vec![self.rng.random_range(0..2)]), vec![self.anybody()]),
            25..28 => (bid(), self.among(&owners)),
            28..33 => {
                let (issuer, guest) = (self.delegate(), self.anybody());
                let app = if self.rng.random_bool(0.8) { APP } else { self.room.ns() };
                (self.room.invited_to_app(issuer, app, guest), vec![guest])
            }
            33..43 => {
                let (issuer, guest) = (self.delegate(), self.anybody());
                (self.room.invited(issuer, guest, self.rng.random()), vec![guest])
            }
            roll => match self.change() {
                Change::Recover(heirs) => {
                    (Action::change(Change::Recover(heirs.clone())), self.among(&heirs))
                }
                change if roll < 60 => (Action::change(change), self.among(&owners)),
                change => (Action::change(change), vec![self.delegate()]),
            },
        };
        if action.invitation().is_none() && self.rng.random_bool(0.05) {
            signers.push(signers[0]);
        }
        let mut body = self.room.body(action);
        let (rng, time) = (&mut self.rng, self.room.time);
        match rng.random_range(0..40) {
            0..4 => body.id = WriteId::from_text(&rng.random_range(0..3).to_string(), time.plus_ms(9000)),
            4..7 => body.order = self.sent.choose(rng).map(|earlier| earlier.body.id).into(),
            10..18 => {
                let recent = &self.sent[self.sent.len().saturating_sub(4)..];
                let signing = rng.random_bool(0.8).then(|| rng.random_range(0..2));
                let after = recent.choose(rng).map(|earlier| Predecessor { id: earlier.body.id, signing });
                body.order = Order::Signing {
                    nonce: rng.random_range(0..2),
                    after: after.filter(|_| rng.random_bool(0.3)).map(Box::new),
                };
            }
            7..9 => body.expect_seq = Some(self.room.log.size() + rng.random_range(0..4)),
            9 => {
                body.id =
                    WriteId::Auto { deadline: time.plus_ms(rng.random_range(290_000..310_000)), nonce: 0 }
            }
            _ => {}
        }
        sign(body, &signers)
    }

    /// What the naive policy and a plain search of the entries say: accepted, or else the number of a saved copy.
    fn expected(&self, write: &Write) -> (bool, Option<Seq>) {
        let (body, time, next) = (&write.body, self.room.time, self.room.log.size() + 1);
        let find = |id: WriteId| {
            let same_id = |other: WriteId| match (id, other) {
                (WriteId::Named { name, .. }, WriteId::Named { name: other, .. }) => name == other,
                _ => id == other,
            };
            self.room
                .entries
                .iter()
                .find(|entry| entry.write.author() == write.author() && same_id(entry.write.body.id))
        };
        let are_signers = |owners: &Owners| {
            write.signatures().count() >= owners.threshold.into()
                && write.signatures().all(|(key, _)| owners.keys.contains(&key))
        };
        let owners_before = |seq: Seq| {
            self.room.entries[..seq as usize - 1].iter().rev().find_map(|entry| {
                match &entry.write.body.action {
                    Action::Create(first) => Some(first.owners.clone()),
                    Action::Change(change) => match &**change {
                        Change::SetOwners(owners) | Change::Recover(owners) => Some(owners.clone()),
                        _ => None,
                    },
                    Action::Data { .. } => None,
                }
            })
        };
        let is_own = |copy: &&Entry| {
            write.author() != Author::Owners
                || (copy.seq..=next).filter_map(owners_before).any(|owners| are_signers(&owners))
        };
        if let Some(copy) = find(body.id).filter(is_own) {
            return (false, (copy.write.body.action.content() == body.action.content()).then_some(copy.seq));
        }
        let created = matches!(&body.action, Action::Create(first) if are_signers(&first.owners))
            && next > 1
            && self.naive.deleted_at().is_none();
        let accepted = self.naive.allows(next, time, write).is_ok()
            && find(body.id).is_none()
            && time <= body.id.deadline()
            && (matches!(body.id, WriteId::Named { .. }) || body.id.deadline().0 - time.0 <= 300_000)
            && body.expect_seq.is_none_or(|seq| seq == next)
            && body.order.predecessor().is_none_or(|Predecessor { id, signing }| {
                find(id).is_some_and(|saved| signing.is_none() || saved.write.body.order.nonce() == signing)
            });
        (accepted, created.then_some(1))
    }

    fn step(&mut self) {
        let write = self.write();
        self.offer(write);
    }

    /// Appoints overseers or hands that on, for one of two apps.
    fn oversee(&mut self) {
        let app = *[APP, NsId::default()].choose(&mut self.rng).unwrap();
        let change = Action::change(Change::SetOverseers { app, keys: some_keys(&mut self.rng, 2) });
        let signers = match self.room.log.policy().map(|policy| policy.owners().clone()) {
            Some(owners) if self.rng.random_bool(0.2) => self.among(&owners),
            _ => vec![self.delegate()],
        };
        let write = self.room.write(&signers, change);
        self.offer(write);
    }

    /// Withdraws roles, leaves, or grants with a number that may be before or after the last withdrawal.
    fn come_or_go(&mut self) {
        let owners = self.room.log.policy().map_or(&self.room.first.owners, |policy| policy.owners()).clone();
        let mut signers = if self.rng.random_bool(0.4) { self.among(&owners) } else { vec![self.delegate()] };
        let (count, size) = (self.rng.random_range(1..=4), self.room.log.size());
        let roles = Vec::from_iter(ROLES.sample(&mut self.rng, count).copied());
        let (target, mut since) = (if self.rng.random() { self.delegate() } else { self.anybody() }, 0);
        let change = match self.rng.random_range(0..20) {
            ..4 => {
                signers = vec![target];
                Change::withdraw(roles, keys(&[target]))
            }
            4..7 => Change::withdraw(roles, keys(&[target])),
            7 => Change::withdraw(roles, some_keys(&mut self.rng, 3)),
            8 => Change::set([Setting::Withdrawals(self.rng.random_bool(0.9))]),
            roll => {
                since = size.saturating_sub(*[0, 0, 0, 1, 2, 9].choose(&mut self.rng).unwrap());
                let (roles, keys) = (roles[..1].to_vec(), some_keys(&mut self.rng, 2));
                if roll == 9 { Change::AppGrant { roles, keys } } else { Change::grant(roles, keys) }
            }
        };
        let body = Body { order: Order::knowing(0, since, None), ..self.room.body(Action::change(change)) };
        self.offer(sign(body, &signers));
    }

    fn offer(&mut self, write: Write) {
        let pause = if self.rng.random_bool(0.01) { 70_000 } else { 400 };
        self.room.time = self.room.time.plus_ms(self.rng.random_range(0..pause));
        let hashed = Hashed::new(write.clone());
        let decision = self.room.judge(&hashed);
        assert_eq!(self.room.judge(&Hashed::new(write.stripped())), decision);
        let saved = if let Decision::Final(Verdict::Saved(seq)) = decision { Some(seq) } else { None };
        assert_eq!(
            (decision == Decision::Accept, saved),
            self.expected(&write),
            "{decision:?} for {write:?}"
        );
        match decision {
            Decision::Accept => self.accept(&write),
            Decision::Final(Verdict::Refused(_)) => self.refused.push(hashed),
            Decision::NotYet(NotYet::Withdrawn { .. }) if write.payload().is_none() => {
                self.outrun.push(hashed)
            }
            _ => {}
        }
        for earlier in &self.refused {
            let now = self.room.judge(earlier);
            assert!(matches!(now, Decision::Final(_)), "{earlier:?} was refused, and is now {now:?}");
        }
        assert!(self.outrun.iter().all(|earlier| self.room.judge(earlier) != Decision::Accept));
        self.outcomes.insert(match decision {
            Decision::Accept => variant(decision),
            Decision::Final(Verdict::Refused(why)) => variant(why),
            Decision::Final(verdict) => variant(verdict),
            Decision::NotYet(why) => variant(why),
        });
        self.sent.push(write);
    }

    fn accept(&mut self, write: &Write) {
        if write.body.action.invitation().is_none() && self.room.log.size() > 0 {
            let key = *PUBLIC.choose(&mut self.rng).unwrap();
            self.could_write.push((
                key,
                self.room.log.size() + 1,
                self.naive.may_write(&key, self.room.time),
            ));
        }
        let seq = self.room.force(write);
        self.naive.apply(seq, self.room.time, write);
        self.assert_same_policy(&self.room.log);
    }

    fn assert_same_policy(&self, log: &Log) {
        let (policy, naive, time) = (log.policy().unwrap(), &self.naive, self.room.time);
        assert_eq!((policy.floor(), policy.deleted_at()), (naive.floor(), naive.deleted_at()));
        assert_eq!(policy.may_read(None), naive.may_read(None));
        for key in &*PUBLIC {
            assert_eq!(policy.may_write(key, time), naive.may_write(key, time));
            assert_eq!(policy.may_read(Some(key)), naive.may_read(Some(key)));
            assert_eq!(policy.revoked_at(key), naive.revoked_at(key));
            assert_eq!(
                ROLES.map(|role| policy.has_role(key, role)),
                ROLES.map(|role| naive.has_role(key, role))
            );
        }
    }

    /// A node that restarts, a reader of policy entries and an auditor all reach the same state.
    fn assert_replays_agree(&mut self) {
        let room = &self.room;
        let restored =
            Log::restore(room.network(), room.ns(), room.log.tree().clone(), room.policy_entries());
        let last_data = room.entries.iter().rfind(|entry| entry.write.payload().is_some());
        let restored = restored.with_data_time(last_data.map_or(room.time, |entry| entry.time));
        assert_eq!(restored.policy().unwrap().closing_time(), room.policy().closing_time());
        assert_eq!(restored.head(room.time), room.log.head(room.time));
        self.assert_same_policy(&restored);

        let (mut kept, mut stored) = (Folded::default(), Folded::default());
        for entry in room.policy_entries() {
            stored = decode(&encode(&stored)).unwrap();
            [&mut kept, &mut stored].into_iter().for_each(|folded| folded.add(&entry));
        }
        assert_eq!(encode(&stored), encode(&kept));
        let stored = Log::of(room.network(), room.ns(), room.log.tree().clone(), stored);
        let stored = stored.with_data_time(last_data.map_or(room.time, |entry| entry.time));
        assert_eq!(stored.head(room.time), room.log.head(room.time));
        self.assert_same_policy(&stored);

        let mut bounds = ClosingBounds::new(&room.policy_entries(), &room.head().item, 0);
        let ends = [room.policy().closed_at(), room.policy().deleted_at()].into_iter().flatten();
        let ended_at = ends.map(|seq| room.entries[seq as usize - 1].time);
        let truth = ClosingState {
            closes_at: ended_at.chain(room.policy().closing_time()).min(),
            closed: Some(self.naive.is_closed(room.time) || self.naive.deleted_at().is_some()),
        };
        let ClosingState { closes_at, closed } = bounds.state();
        assert_eq!((closes_at.or(truth.closes_at), closed.or(truth.closed)), (truth.closes_at, truth.closed));
        if let Some(seq) = bounds.unread() {
            bounds.learn(room.entries[seq as usize - 1].time, 0);
        }
        assert_eq!(bounds.state(), truth);

        let mut trail = PolicyTrail::new(room.network(), room.ns());
        while !trail.add(&room.answer(trail.query(), 16), &room.directory).unwrap() {}
        for &(key, seq, could) in &self.could_write {
            let may = match trail.may_write_at(&key, seq).unwrap() {
                MayWrite::Before(closing) => room.entries[seq as usize - 1].time < closing,
                MayWrite::WhileOpen if last_data.is_some_and(|last| last.seq < seq) => continue,
                answer => answer == MayWrite::Yes,
            };
            assert_eq!(may, could, "{key:?} at {seq}");
        }
        let is_allowed = |first| first <= self.naive.floor() || self.naive.deleted_at().is_some();
        for first in [1, self.naive.floor(), self.rng.random_range(1..=room.log.size() + 1)] {
            match verify(room.network(), &room.export(first, 20)) {
                Ok(Report::Export(summary)) => assert!(summary.head == room.head().item && is_allowed(first)),
                other => assert!(matches!(other, Err(AuditError::LeftOut { .. })) && !is_allowed(first)),
            }
        }
    }

    fn run(seed: u64) -> Self {
        let mut story = Self::new(seed);
        (0..STEPS).for_each(|_| story.step());
        story.assert_replays_agree();
        story
    }
}

proptest! {
    #[test]
    fn the_accept_function_agrees_with_the_naive_policy_and_never_takes_a_refusal_back(seed: u64) {
        Story::run(seed);
    }

    #[test]
    fn both_policies_agree_on_withdrawals_and_no_old_grant_undoes_one(seed: u64) {
        let mut story = Story::new(seed);
        for step in 1..STEPS {
            match step % 10 {
                0 if seed % 4 == 0 => story.oversee(),
                1 | 3 | 5 | 7 => story.come_or_go(),
                _ => story.step(),
            }
        }
        story.assert_replays_agree();
    }
}

#[test]
fn the_histories_reach_every_outcome_that_a_sound_namespace_can_give() {
    let reached: BTreeSet<String> = (0..40).flat_map(|seed| Story::run(seed).outcomes).collect();
    let all = "Accept Closed Conflict DeadlineTooFar Deleted Expired InvitationExpired IssuerRevoked NamesRevokedKey \
               NoNamespace NotEntitled NotWriter PredecessorLost PredecessorMissing Revoked Saved SeqAhead SeqPassed";
    assert_eq!(reached, all.split(' ').map(String::from).collect());
}

#[test]
fn both_policies_agree_on_overseers() {
    for seed in 0..100 {
        let mut story = Story::new(seed);
        (1..STEPS).for_each(|step| if step % 4 == 0 { story.oversee() } else { story.step() });
        story.assert_replays_agree();
    }
}
