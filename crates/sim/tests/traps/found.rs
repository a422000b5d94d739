//! Traps that random runs found. A seed's story changes with the code, and a script's does not.

use crate::stage::*;
use keelway_format::{Change, Grants, PublicKey, Role};
use keelway_protocol::{Command, Id, Outcome, Read};
use keelway_sim::{Party, ms};

fn follow(stage: &mut Stage, user: usize, read: Read) -> Id {
    stage.call(user, Command::Read(read.follow()))
}

#[test]
fn open_follows_leave_room_for_reads_and_writes() {
    holds(|| {
        let mut plan = plan();
        (plan.tuning.session_bytes, plan.tuning.gateway_bytes) = (2 << 10, 2 << 10);
        let mut stage = Stage::with(plan)?;
        let (user, read) = (stage.via(D), Read::new(stage.app.ns).key(&stage.app.owner));
        let follows: Vec<Id> = (0..20).map(|_| follow(&mut stage, user, read.clone())).collect();
        stage.run_for(ms(1_000))?;
        stage.bid(D, "past the followers")?;
        stage.demand("all follow", |world| follows.iter().all(|id| world.reading(*id).at == 3))?;
        stage.end()
    });
}

#[test]
fn a_revoked_reader_gets_nothing_from_a_connection_that_it_shares() {
    holds(|| {
        let mut stage = Stage::new()?;
        let (user, reader) = (stage.via(D), stage.new_key());
        stage.change(Change::Grant { role: Role::Reader, keys: vec![reader.public()] })?;
        let reads = [&reader, &stage.app.owner].map(|key| Read::new(stage.app.ns).key(key));
        let [revoked, _] = reads.map(|read| follow(&mut stage, user, read));
        stage.run_for(ms(100))?;
        stage.tell("one of two readers is revoked, and its gateway cannot ask why it was cut off");
        stage.cut_one_way(Party::Node(D), Party::Node(A));
        stage.change(Change::Revoke { keys: vec![reader.public()], grants: Grants::Stand })?;
        stage.bid(A, "for the owner only")?;
        stage.run_for(ms(50))?;
        expect(stage.reading(revoked).at <= 4, "the revoked reader stops at its revocation")?;
        stage.end()
    });
}

#[test]
fn a_large_namespace_stays_awake_while_its_followers_load_it() {
    holds(|| {
        let mut plan = plan();
        plan.tuning.sleep_after = ms(2);
        let mut stage = Stage::with(plan)?;
        let keys = (0..9_000u32).map(|n| PublicKey(std::array::from_fn(|at| 9 ^ n.to_le_bytes()[at % 4])));
        stage.change(Change::Grant { role: Role::Reader, keys: keys.collect() })?;
        stage.run_for(ms(2_000))?;
        stage.bid(A, "wakes it")?;
        stage.end()
    });
}

#[test]
fn an_idle_leader_that_talks_but_hears_nothing_is_replaced() {
    holds(|| {
        let mut plan = plan();
        plan.tuning.repair.review_every = ms(100);
        let mut stage = Stage::with(plan)?;
        stage.tell("A hears no other node, and goes on asking its members how they are");
        stage.nodes().for_each(|node| stage.cut_one_way(Party::Node(node), Party::Node(A)));
        expect(stage.try_bid(D, "past a deaf leader")? == Outcome::Saved(3), "the bid is saved")?;
        stage.end()
    });
}

/// The leavers have gone, every member is gated, and C takes D and E for strangers.
#[test]
fn a_power_cut_just_after_a_move_does_not_strand_a_member_that_missed_it() {
    needs("core.handovers_are_learned_from_the_tail", STUCK, || {
        let mut stage = Stage::new()?;
        stage.cut_power(C);
        stage.plan.tuning.index_every = ms(60_000);
        for node in [A, B, D, E, F, G] {
            stage.restart(node);
        }
        stage.make_leader(root(), A)?;
        stage.move_to(root(), &[C, D, E])?;
        for node in [A, B, D, E, F, G] {
            stage.cut_power(node);
        }
        [C, D, E].into_iter().for_each(|node| stage.start(node));
        stage.bid(D, "afterwards")?;
        stage.end()
    });
}
