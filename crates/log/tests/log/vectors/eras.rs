//! Vectors for decrees, and for all that carries an era.

use super::json::bytes;
use super::publish;
use crate::eras::recovered;
use crate::room::{OWNER, Room, bid, public, sign, variant, verify};
use crate::support::*;
use keelway_format::wire::{Query, Reply, Request};
use keelway_format::*;
use keelway_log::audit;
use serde_json::{Value, json};
use std::sync::Arc;

const STEWARD: u8 = 198;

enum Step {
    Decree(Arc<DecreeProof>),
    Handover(Handover),
    Head(Certified<Head>),
}

fn steps() -> Vec<Value> {
    let (mut directory, all) = (directory(), Prefix::default());
    let network = directory.network();
    let [kept, lost] = ["80/1", "40/2"].map(|text| text.parse::<Prefix>().unwrap());
    let quorum = |committee, generation, nodes: &[u32]| Quorum {
        committee,
        ..Quorum::new(network, generation, nodes)
    };
    let head = |committee: Prefix, generation, nodes| {
        let head = keelway_log::Log::new(network, *committee.ids().start()).head(Time(1));
        Step::Head(quorum(committee, generation, nodes).certify(1, head))
    };
    let birth = |child, generation, nodes| {
        Step::Handover(quorum(all, generation, nodes).certify(2, charter(child, generation, nodes, &[])))
    };
    let signed = |era, keeps: &[Prefix], rotations: &[(u8, Change)], signer| {
        let action = decree(network, era, vec![decreed(all, keeps, &[3, 4, 5])]).write.body.action.clone();
        let rotation =
            |(by, change): &(u8, Change)| roster_write(network, *by, Action::change(change.clone()));
        let (rotations, write) =
            (rotations.iter().map(rotation).collect(), roster_write(network, signer, action));
        Step::Decree(Arc::new(DecreeProof { rotations, write }))
    };
    let one = |number| Owners::one(public(number));
    let rotated = [(STEWARD, Change::SetOwners(one(1)))];
    let taken_over = |by| {
        [
            rotated[0].clone(),
            (1, Change::SetRecovery(Some(one(2).commitment()))),
            (by, Change::Recover(one(by))),
        ]
    };
    let mut forged = Arc::unwrap_or_clone(decree(network, 1, vec![decreed(all, &[], &[3])]));
    forged.write.body.id = WriteId::from_text("another", Time(1));
    let (era_1, old, new) = (first_generation(1), &[0, 1, 2], &[3, 4, 5]);
    let joint = quorum(all, era_1 + 1, &[3, 4]).certify(3, charter(all, era_1 + 1, &[3, 4, 6], new));
    let steps = [
        ("the founders, before any decree", head(all, 0, old)),
        ("a child that will be lost", birth(lost, 0, old)),
        ("era 1, before its decree", head(all, era_1, new)),
        ("a birth in era 1, before its decree", birth(lost, era_1, new)),
        ("a stranger's decree", signed(1, &[kept], &[], 1)),
        ("a decree whose signature does not hold", Step::Decree(forged.into())),
        ("a rotation that the new steward signed", signed(1, &[kept], &[(1, rotated[0].1.clone())], 1)),
        ("a decree by the steward who was rotated out", signed(1, &[kept], &rotated, STEWARD)),
        ("a decree whose keeps are out of order", signed(1, &[kept, lost], &rotated, 1)),
        ("a decree for era 0", signed(0, &[kept], &rotated, 1)),
        ("the decree of era 1, after a rotation", signed(1, &[kept], &rotated, 1)),
        ("the same again", signed(1, &[kept], &rotated, 1)),
        ("another decree for era 1", signed(1, &[], &rotated, 1)),
        ("era 1", head(all, era_1, new)),
        ("the founders, in era 1's name", head(all, era_1, old)),
        ("the founders, who are replaced", head(all, 0, old)),
        ("the lost child, which is replaced", head(lost, 0, old)),
        ("the kept child's birth, by its replaced parent", birth(kept, 0, old)),
        ("the kept child", head(kept, 0, old)),
        ("a birth in era 1 under the kept child", birth("c0/2".parse().unwrap(), era_1, new)),
        ("a birth in era 1", birth(lost, era_1, new)),
        ("the child of era 1", head(lost, era_1, new)),
        ("a move in era 1", Step::Handover(joint)),
        ("era 1 after its move", head(all, era_1 + 1, &[3, 4])),
        ("a later decree by the former steward", signed(2, &[], &[], STEWARD)),
        ("a takeover by a key that was not committed to", signed(2, &[], &taken_over(3), 3)),
        ("the decree of era 2, after a takeover", signed(2, &[], &taken_over(2), 2)),
        ("the child that era 1 kept and era 2 did not", head(kept, 0, old)),
        ("era 2", head(all, first_generation(2), new)),
    ];
    let offer = |(name, step)| {
        let (kind, bytes, result) = match step {
            Step::Decree(proof) => ("decree", bytes(&proof), directory.learn_decree(&proof).map(drop)),
            Step::Handover(handover) => ("handover", bytes(&handover), directory.learn(&handover).map(drop)),
            Step::Head(head) => ("head", bytes(&head), directory.verify_item(&head)),
        };
        json!({"name": name, "kind": kind, "bytes": bytes, "error": result.err().map(variant)})
    };
    steps.into_iter().map(offer).collect()
}

fn needs_era() -> Vec<Value> {
    let revoke = |grants| Change::Revoke { keys: vec![public(2)], grants };
    let changes = [
        Change::Trim { floor: 1 },
        Change::Trim { floor: 2 },
        Change::Delete,
        Change::Close,
        revoke(Grants::Fall),
        revoke(Grants::FallAfter(0)),
        revoke(Grants::FallAfter(1)),
        Change::Resume { era: 1, open: true },
        Change::Recover(Owners::one(public(2))),
    ];
    let cases = |action: Action| {
        [None, Some(0), Some(1), Some(2), Some((1 << 53) - 1)].map(
            |seq| json!({"action_bytes": bytes(&action), "expect_seq": seq, "needs": action.needs_era(seq)}),
        )
    };
    changes.map(Action::change).into_iter().chain([bid()]).flat_map(cases).collect()
}

#[test]
fn decrees_and_eras() {
    let mut room = recovered(Room::new(), 1);
    let resume = room.write(&[OWNER], Action::change(Change::Resume { era: 1, open: true }));
    room.offer(&resume);
    room.must(&[OWNER], bid());
    let receipt =
        audit::receipt_file(&room.directory, &room.receipt(2, &resume, Verdict::Saved(2)), Some(&resume));
    let file = |(name, file): (&str, Vec<u8>)| {
        assert!(verify(room.network(), &file).is_ok());
        json!({"name": name, "bytes": hex::encode(file)})
    };
    let request = Request::Query { tag: 6, ns: room.ns(), token: None, query: Query::Decree { era: 1 } };
    let reply = Reply::Decree { tag: 6, proof: room.directory.decree(1).unwrap().proof.clone() };
    let files = [("an export in era 1", room.export(1, 10)), ("a receipt of era 1", receipt)].map(file);
    let order = Order::in_era(1, Some(resume.body.id));
    let trim = sign(Body { order, ..room.body(Action::change(Change::Trim { floor: 4 })) }, &[OWNER]);
    let vectors = json!({
        "trim": {"era": 1, "floor": 4, "bytes": bytes(&trim), "hash": trim.hash()},
        "needs_era": needs_era(),
        "steps": steps(),
        "resume": {"era": 1, "open": true, "bytes": bytes(&resume), "hash": resume.hash()},
        "requests": [{"name": "tag 6: the decree of era 1", "bytes": bytes(&request)}],
        "replies": [{"name": "tag 6: the decree", "bytes": bytes(&reply)}],
        "files": files,
    });
    publish("eras", &vectors);
}
