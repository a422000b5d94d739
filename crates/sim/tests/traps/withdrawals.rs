//! Withdrawals: when they may be used, and what they do to readers, old grants and a member that catches up.

use crate::audience::*;
use crate::stage::*;
use crate::upgrades::knows_raise;
use keelway_format::{Action, Body, Change, NotYet, Order, Role, SecretKey, Write};
use keelway_protocol::{Outcome, ReadError};
use keelway_roster::version::WITHDRAWALS;
use keelway_sim::{Plan, ms};

fn withdrawal(key: &SecretKey) -> Change {
    Change::withdraw(Role::ALL, vec![key.public()])
}

impl Stage {
    fn by_owner(&mut self, change: Change, since: u64) -> Write {
        let deadline = self.time().plus_ms(200_000);
        let body = self.world.sign(self.app.ns, &self.app.owner, Action::change(change), deadline).body;
        Body { order: Order::knowing(0, since, None), ..body }.sign(&self.app.owner)
    }

    fn regrant(&mut self, since: u64) -> Write {
        self.by_owner(Change::grant([Role::Writer], vec![self.bidder.public()]), since)
    }
}

#[test]
fn withdrawals_and_grants_since_them_wait_for_the_version() {
    const WAITS: &str = "neither is sent on while an older release may run";
    needs("core.batches_wait_for_the_version", WAITS, || {
        let mut plan = Plan { old_nodes: vec![G], ..plan() };
        plan.tuning.version = WITHDRAWALS;
        let mut stage = crate::repair::stage(plan)?;
        stage.install(C, WITHDRAWALS - 1);
        let writes = [stage.regrant(3), stage.by_owner(withdrawal(&stage.bidder.clone()), 0)];
        for write in &writes {
            expect(stage.offer(D, write)? == Outcome::NotYet(NotYet::NetworkOutdated), WAITS)?;
        }
        stage.raise(A)?;
        stage.demand("all hear of it", |world| [A, D].iter().all(|node| knows_raise(world, *node)))?;
        let outcomes = [stage.offer(D, &writes[1])?, stage.offer(D, &writes[0])?];
        expect(outcomes == [3, 4].map(Outcome::Saved), "both are saved after the raise")?;
        stage.end()
    });
}

#[test]
fn a_write_that_only_a_renewed_grant_allows_waits_for_the_version() {
    const WAITS: &str = "no follower of the older release is sent a write that it would reject";
    needs("core.renewals_wait_for_the_version", WAITS, || {
        let mut stage = crate::upgrades::rolled()?;
        let [admin, desk, bidder] = [(); 3].map(|()| stage.new_key());
        let (user, owner, ns) = (stage.via(A), stage.app.owner.clone(), stage.app.ns);
        let (inviter, writer) = ((Role::Inviter, &desk), (Role::Writer, &bidder));
        for (issuer, (role, key)) in [
            (&owner, (Role::Admin, &admin)),
            (&admin, inviter),
            (&desk, writer),
            (&owner, inviter),
            (&desk, writer),
        ] {
            stage.save(user, ns, issuer, Action::change(Change::grant([role], vec![key.public()])))?;
        }
        stage.change(Change::Revoke { keys: vec![admin.public()], grants: keelway_format::Grants::Fall })?;
        stage.bidder = bidder;
        let bid = stage.signed_bid("on the second grant", 200_000);
        expect(stage.offer(D, &bid)? == Outcome::NotYet(NotYet::NetworkOutdated), WAITS)?;
        stage.install(G, crate::upgrades::OLD + 1);
        stage.raise(A)?;
        stage.demand("all hear of it", |world| [A, D].iter().all(|node| knows_raise(world, *node)))?;
        expect(matches!(stage.offer(D, &bid)?, Outcome::Saved(_)), "it is saved after the raise")?;
        stage.end()
    });
}

#[test]
fn a_member_that_catches_up_past_a_trim_lets_no_old_grant_land() {
    const OLD: &str = "the old grant is turned away";
    needs("old-grants-give-nothing-back", OLD, || {
        let mut plan = plan();
        plan.tuning.log_window_bytes = 1;
        let mut stage = Stage::with(plan)?;
        stage.kill(C);
        let old = stage.regrant(0);
        stage.bid(A, "before")?;
        let at = stage.change(withdrawal(&stage.bidder.clone()))?;
        stage.change(Change::Trim { floor: at + 1 })?;
        stage.run_for(ms(20_000))?;
        stage.start(C);
        stage.run_for(ms(10_000))?;
        stage.make_leader(root(), C)?;
        expect(stage.offer(C, &old)? == Outcome::NotYet(NotYet::Withdrawn { at }), OLD)?;
        let new = stage.regrant(at);
        expect(stage.offer(C, &new)? == Outcome::Saved(at + 2), "a new one is saved")?;
        stage.bid(A, "after")?;
        stage.end()
    });
}

#[test]
fn a_reader_that_loses_its_role_during_a_change_of_members_gets_every_entry_before() {
    needs("gateway.revoked_readers_get_arrears", "every entry before", || {
        let (mut stage, _) = audience(three_sites(), [])?;
        let (key, reader) = new_reader(&mut stage, E)?;
        stage.freeze(B);
        large_bids(&mut stage, 5)?;
        let at = stage.change(withdrawal(&key))?;
        stage.hosts[E].listens_for = Some((b"a secret", false));
        stage.bid(A, "a secret")?;
        stage.run_for(ms(3_000))?;
        expect(stage.reading(reader).end == Some(Err(ReadError::NotReader)), "the reader is told")?;
        expect(stage.reading(reader).at == at - 1, "it has every entry before the withdrawal")?;
        expect(
            stage.hosts[E].listens_for.is_some_and(|(_, has_come)| !has_come),
            "its node gets nothing later",
        )?;
        stage.end()
    });
}
