//! The owners of the namespaces: they revoke bidders, and resume after a decree.

use super::copies::{change_in, last_resume};
use super::{Run, Verdict};
use crate::dice::ms;
use crate::script::App;
use crate::trace::say;
use crate::world::{Failure, World};
use keelway_format::{Action, Author, Change, Decree, DecreeProof, Entry, Grants, PolicyPage, Prefix};
use keelway_format::{Role, SecretKey, decode};
use keelway_log::Resumption;
use keelway_marks::mark;
use keelway_protocol::{Answer, Command, Draft, Outcome, Question, Read, ReadError, Start};
use keelway_roster::{Record, version};

pub struct Owner {
    pub app: App,
    pub bidder: SecretKey,
    /// The bidders whose revocations it has signed, whether or not those were saved.
    pub revoked: Vec<SecretKey>,
    /// Whether it withdraws their role in place of that, and never gives it back.
    withdraws: bool,
}

fn grant(bidder: &SecretKey) -> Action {
    Action::change(Change::Grant { role: Role::Writer, keys: vec![bidder.public()] })
}

impl Owner {
    fn bar(&self, bidder: &SecretKey) -> Change {
        let keys = vec![bidder.public()];
        if self.withdraws {
            Change::withdraw([Role::Writer], keys)
        } else {
            Change::Revoke { keys, grants: Grants::Stand }
        }
    }

    pub fn found(world: &mut World, user: usize) -> Result<Self, Failure> {
        let (app, bidder) = (world.app_under(Prefix::default()), world.new_key());
        world.issue_ticket(&app, 100, u64::MAX);
        world.save(user, app.ns, &app.owner, app.creation())?;
        world.save(user, app.ns, &app.owner, grant(&bidder))?;
        let withdraws =
            version::founded_at(&world.founding) >= version::WITHDRAWALS && bidder.public().0[0] % 2 == 0;
        Ok(Self { app, bidder, revoked: Vec::new(), withdraws })
    }
}

impl World {
    /// The steps by which a client's `resume` opens the namespace that `user` has read this policy of. None if the
    /// roster holds losses, and is not read in time.
    pub fn resumption(&mut self, user: usize, policy: &PolicyPage) -> Result<Option<Vec<Change>>, Failure> {
        let resumption @ Resumption { era, .. } = Resumption::new(policy, true);
        let directory = self.users[user].trust.directory();
        let deadline = directory.and_then(|all| Some(all.decree(era)?.proof.write.body.id.deadline()));
        if resumption.is_done() || deadline != Some(DecreeProof::AFTER_LOSSES) {
            return Ok(Some(resumption.steps(&[])));
        }
        let read = self.call(user, Command::Read(Read::new(self.network).start(Start::Earliest).follow()));
        let is_stewards = |entry: &&Entry| entry.write.author() == Author::Owners;
        let is_decree = |entry: &Entry| Decree::of(&entry.write).is_some_and(|decree| decree.era >= era);
        let has_decree = |world: &Self| world.reading(read).entries.iter().filter(is_stewards).any(is_decree);
        if !self.run_until(ms(5_000), has_decree)? {
            return Ok(None);
        }
        let mut lost = Vec::new();
        for entry in self.reading(read).entries.iter().filter(is_stewards).take_while(|one| !is_decree(one)) {
            if let Some(Ok(Record::Revocations(sealed))) = entry.write.payload().map(|bytes| decode(bytes)) {
                lost.extend(sealed.iter().filter_map(|one| one.open(&policy.entries[0].write)));
            }
        }
        Ok(Some(resumption.steps(&lost)))
    }
}

impl Run {
    /// The owner revokes its bidder, grants another, and waits for neither.
    pub(super) fn replace_bidder(&mut self, at: usize) {
        let (next, owner) = (self.world.new_key(), &mut self.owners[at]);
        let former = std::mem::replace(&mut owner.bidder, next);
        say!(self.world, Story, "-- {:?} revokes its bidder", owner.app.ns);
        let actions = [Action::change(owner.bar(&former)), grant(&owner.bidder)];
        owner.revoked.push(former);
        let app = owner.app.clone();
        let node = self.dice.pick(&self.present());
        self.send_via(node, actions.map(|action| Draft::new(app.ns, &app.owner, action)));
    }

    /// The owner creates its namespace again if that is gone, and resumes it as clients do. Before it opens, the
    /// owner also repeats the revocations that only it remembers.
    /// It stops at the first step that fails, and returns whether the namespace is open.
    pub(super) fn tend(&mut self, at: usize) -> Result<bool, Failure> {
        let nodes = self.dice.shuffled(self.present());
        let user = self.world.user(&nodes, false);
        let is_open = loop {
            let draft = match self.next_chore(user, at)? {
                Ok(draft) => draft,
                Err(is_open) => break is_open,
            };
            say!(self.world, Story, "-- the owner of {:?} sends {:?}", draft.ns, draft.action);
            let sent = self.ledger.send(&mut self.world, user, None, draft.clone());
            let mut outcome = self.world.await_outcome(sent)?;
            if let Some(again) = draft.naming_what_was_kept(outcome) {
                mark("sim.resumption_names_what_was_kept");
                let sent = self.ledger.send(&mut self.world, user, None, again);
                outcome = self.world.await_outcome(sent)?;
            }
            if !matches!(outcome, Outcome::Saved(_)) {
                break false;
            }
            self.cheat(at);
            self.wait(ms(20))?;
        };
        self.world.dismiss(user);
        Ok(is_open)
    }

    /// What the owner writes next, or else whether its namespace is open.
    fn next_chore(&mut self, user: usize, at: usize) -> Result<Result<Draft, bool>, Failure> {
        let owner @ Owner { app, revoked, .. } = &self.owners[at];
        let policy = match self.world.ask(user, app, Question::Policy, ms(5_000))? {
            Ok(Answer::Policy(policy)) => policy,
            Err(ReadError::NotFound) => {
                mark("sim.namespace_is_created_again");
                return Ok(Ok(Draft::new(app.ns, &app.owner, app.creation())));
            }
            _ => return Ok(Err(false)),
        };
        let Some(steps) = self.world.resumption(user, &policy)? else { return Ok(Err(false)) };
        let (era, (resumed, _)) = (policy.head.certificate.statement.era(), last_resume(&policy.entries));
        let is_saved = |change: &Change| policy.entries.iter().filter_map(change_in).any(|one| one == change);
        let change =
            match (&steps[..], revoked.iter().map(|key| owner.bar(key)).find(|change| !is_saved(change))) {
                ([], _) => return Ok(Err(true)),
                ([_], Some(_)) if resumed < era => Change::Resume { era, open: false },
                ([_], Some(revocation)) => revocation,
                ([next, ..], _) => next.clone(),
            };
        match change {
            Change::Revoke { .. } => mark("sim.revocation_is_repeated"),
            Change::Withdraw { copy_of: Some(_), .. } => mark("sim.withdrawal_is_repeated"),
            Change::Trim { .. } => mark("sim.trim_is_repeated"),
            _ => {}
        }
        Ok(Ok(Draft::new(app.ns, &app.owner, Action::change(change)).in_era(era)))
    }

    /// Each revoked bidder tries to write. One that only lost its role does so behind a grant from before that.
    pub(super) fn cheat(&mut self, at: usize) {
        let Owner { app, revoked, withdraws, .. } = &self.owners[at];
        let old_grants =
            revoked.iter().filter(|_| *withdraws).map(|key| Draft::new(app.ns, &app.owner, grant(key)));
        let drafts = Vec::from_iter(
            old_grants.chain(revoked.iter().map(|key| Draft::data(app.ns, key, "a revoked bid"))),
        );
        if !drafts.is_empty() {
            let node = self.dice.below(super::NODES);
            self.send_via(node, drafts);
        }
    }

    pub(super) fn tend_all(&mut self) -> Verdict {
        for at in 0..self.owners.len() {
            if !(self.tend(at)? || self.tend(at)? || self.tend(at)?) {
                return Err(self.world.stuck("an owner cannot open its namespace"));
            }
        }
        Ok(())
    }
}
