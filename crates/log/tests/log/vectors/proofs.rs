//! Vectors for trees, certificates, handovers, pages and files.

use super::json::{self, bytes};
use super::{publish, story};
use crate::room::relabelled;
use crate::room::{variant, verify};
use crate::support::{Quorum, charter, directory, move_away};
use keelway_format::*;
use keelway_log::PolicyTrail;
use keelway_log::audit::{self, Evidence, Fork};
use serde_json::{Value, json};
use std::sync::Arc;

/// Null for success, or the error's variant.
fn error<T>(result: Result<T, ProofError>) -> Option<String> {
    result.err().map(variant)
}

#[test]
fn trees() {
    let leaves: Vec<Hash> = (1..=13).map(|byte| Hash([byte; 32])).collect();
    let mut tree = Frontier::default();
    let mut grow = |size: usize| {
        leaves[tree.size() as usize..size].iter().for_each(|leaf| tree.push(*leaf));
        json!({"size": size, "root": tree.root(), "edge": tree.hashes(), "bytes": bytes(&tree)})
    };
    let span = |(from, to)| {
        let subtrees: Vec<Value> =
            subtrees(from, to).map(|s| json!({"level": s.level, "index": s.index})).collect();
        json!({"from": from, "to": to, "subtrees": subtrees})
    };
    let proof = |(items, positions): (usize, &[u32])| {
        let tree = ItemTree::new(leaves[..items].to_vec());
        let proof = tree.prove(positions.iter().copied());
        json!({"items": items, "positions": positions, "siblings": proof.siblings, "root": tree.root(), "bytes": bytes(&proof)})
    };
    let shown: [(usize, &[u32]); 7] = [
        (1, &[0]),
        (2, &[1]),
        (5, &[4]),
        (7, &[0, 6]),
        (8, &[2, 3, 4]),
        (13, &[1, 5, 11, 12]),
        (3, &[0, 1, 2]),
    ];
    let vectors = json!({
        "leaves": leaves,
        "trees": (0..=leaves.len()).map(&mut grow).collect::<Vec<_>>(),
        "spans": ([(0, 0), (0, 13), (5, 13), (7, 8), (1, 9_000_000)].map(span)),
        "proofs": shown.map(proof),
    });
    publish("trees", &vectors);
}

#[test]
fn certificates_and_handovers() {
    let (mut directory, head) = (directory(), story().head().item);
    let (network, all, child) = (directory.network(), Prefix::default(), Prefix::of(head.ns, 5));
    let by = |generation, nodes: &[u32]| Quorum::new(network, generation, nodes);
    let [joint, alone] = move_away(network);
    let rival = charter(all, 1, &[0, 1, 5], &[0, 1, 2]);
    let handovers = [
        ("a generation is skipped", alone.clone()),
        ("only the new half signs", by(1, &[3, 4]).certify(1, joint.item.clone())),
        ("only the old half signs", by(1, &[0, 1]).certify(1, joint.item.clone())),
        ("there is no joint step", by(1, &[3, 4]).certify(1, charter(all, 1, &[2, 3, 4], &[]))),
        ("a joint charter", joint),
        ("the new members alone", alone),
        ("a second generation 1", by(1, &[0, 1]).certify(1, rival)),
        ("a birth on other members", by(2, &[3, 4]).certify(1, charter(child, 0, &[3, 4, 5], &[]))),
        ("a birth", by(2, &[3, 4]).certify(1_000_003, charter(child, 0, &[2, 3, 4], &[]))),
    ]
    .map(|(name, handover)| json!({"name": name, "bytes": bytes(&handover), "error": error(directory.learn(&handover))}));
    let in_child = Quorum { committee: child, ..by(0, &[2, 4]) };
    let elsewhere = Head { ns: NsId(head.ns.0.map(|byte| !byte)), ..head };
    let heads = [
        ("the founders sign", by(0, &[0, 2]).certify(7, head)),
        ("both halves sign", by(1, &[1, 2, 3]).certify(8, head)),
        ("the child signs", in_child.certify(9, head)),
        ("one of three signs", by(0, &[0]).certify(7, head)),
        ("one member signs twice", by(0, &[0, 0]).certify(7, head)),
        ("a stranger signs too", by(0, &[0, 2, 3]).certify(7, head)),
        ("one half signs", by(1, &[3, 4]).certify(8, head)),
        ("an unknown generation", by(3, &[3, 4]).certify(9, head)),
        ("the child signs outside its prefix", in_child.certify(9, elsewhere)),
        ("an altered head", Certified { item: Head { size: 99, ..head }, ..by(0, &[0, 2]).certify(7, head) }),
    ]
    .map(|(name, head)| {
        json!({
            "name": name,
            "head": json::head(&head.item),
            "leaf": head.item.leaf(),
            "committee": head.certificate.statement.committee,
            "statement_bytes": bytes(&head.certificate.statement),
            "statement_digest": head.certificate.statement.digest(network),
            "bytes": bytes(&head),
            "error": error(directory.verify_item(&head)),
        })
    });
    let founding = bytes(directory.founding());
    publish(
        "certificates",
        &json!({"network": network, "founding": founding, "handovers": handovers, "heads": heads}),
    );
}

#[test]
fn pages() {
    let room = story();
    let size = room.log.size();
    let edited = |edit: &dyn Fn(&mut Page)| {
        let mut page = room.page(7, 7);
        edit(Arc::make_mut(&mut page));
        page
    };
    let pages = [
        ("the whole log", room.page(1, size)),
        ("some entries in the middle", room.page(4, 9)),
        ("no entries, at the head", room.page(size + 1, size)),
        ("an altered time", edited(&|page| page.runs[0].time.0 += 1)),
        ("another entry's write", edited(&|page| page.runs[0].writes = encode(&room.entries[5].write).into())),
        ("a dropped payload", edited(&|page| page.runs[0].writes = encode(&room.entries[6].write.stripped()).into())),
        ("a wrong count", edited(&|page| page.runs[0].count = 2)),
        ("a hash too many", edited(&|page| page.right.push(Hash::default()))),
    ]
    .map(|(name, page)| {
        json!({"name": name, "first": page.first(), "last": page.last(), "bytes": bytes(&page), "error": error(page.open())})
    });
    let (whole, mut short) = (room.policy_page(1, 99), room.policy_page(1, 99));
    short.entries.remove(6);
    let mut hidden = whole.clone();
    hidden.entries[6].write = relabelled(&hidden.entries[6].write);
    let policy_pages = [
        ("every policy entry", whole),
        ("a revocation is left out", short),
        ("a revocation is passed off as data", hidden),
    ]
    .map(|(name, page)| {
        let valid = PolicyTrail::new(room.network(), room.ns()).add(&page, &room.directory).is_ok();
        json!({"name": name, "bytes": bytes(&page), "valid": valid})
    });
    publish(
        "pages",
        &json!({"head": json::head(&room.head().item), "pages": pages, "policy_pages": policy_pages}),
    );
}

#[test]
fn files() {
    let mut room = story();
    move_away(room.network()).into_iter().for_each(|handover| room.directory.restore(handover));
    room.quorum = Quorum::new(room.network(), 2, &[2, 3]);
    let [bid, other] = [5, 6].map(|at| &room.entries[at].write);
    let saved = |index, write| room.receipt(index, write, Verdict::Saved(6));
    let fork = Fork(Evidence::receipt(saved(6, bid), bid), Evidence::receipt(saved(7, other), other));
    let files = [
        ("an export", room.export(1, 10)),
        ("an export from the floor", room.export(room.policy().floor(), 99)),
        ("a receipt", audit::receipt_file(&room.directory, &saved(6, bid), Some(bid))),
        ("two receipts for one number", fork.to_file(&room.directory)),
    ]
    .map(|(name, file)| {
        verify(room.network(), &file).unwrap();
        json!({"name": name, "bytes": hex::encode(file)})
    });
    publish("files", &json!({"network": room.network(), "files": files}));
}
