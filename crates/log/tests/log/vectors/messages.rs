//! Vectors for what clients and nodes say to each other.

use super::json::bytes;
use super::{publish, story};
use crate::room::START;
use crate::support::{key, move_away, node_key};
use borsh::BorshSerialize;
use keelway_format::wire::{Judged, Location, Query, Reply, Request, VERSION, Verdicts};
use keelway_format::*;
use serde_json::{Value, json};
use std::{fmt::Debug, sync::Arc};

fn named((name, value): (&str, impl BorshSerialize)) -> Value {
    json!({"name": name, "bytes": bytes(&value)})
}

fn shown(value: impl BorshSerialize + Debug) -> Value {
    named((&format!("{value:?}"), value))
}

#[test]
fn requests_and_replies() {
    let room = story();
    let (ns, size, network) = (room.ns(), room.log.size(), room.network());
    let token = Some(Token::sign(&key(6), ns, START.plus_ms(60_000)));
    let requests = [
        ("tag 1: write entry 6", Request::Write { tag: 1, write: room.entries[5].write.clone() }),
        (
            "tag 2: read 6 from 4, with the token",
            Request::Query { tag: 2, ns, token, query: Query::Read { from: 4, limit: 6 } },
        ),
        ("tag 3: follow", Request::Query { tag: 3, ns, token: None, query: Query::Follow }),
        (
            "tag 4: policy from 1",
            Request::Query { tag: 4, ns, token: None, query: Query::Policy { from: 1 } },
        ),
        ("tag 5: locate", Request::Query { tag: 5, ns, token: None, query: Query::Locate }),
        ("tag 3: cancel", Request::Cancel { tag: 3 }),
        ("founding", Request::Founding),
        ("ping", Request::Ping),
    ];
    let (leader, members) = (node_key(2).public(), room.directory.genesis().nodes[2..].to_vec());
    let location = Box::new(Location { chain: move_away(network).into(), leader, members, size });
    let replies = [
        ("hello", Reply::Hello { version: VERSION, network, node: leader, time: START }),
        ("founding", Reply::Founding(room.directory.founding().clone())),
        ("tag 2: declined, below floor 7", Reply::Declined { tag: 2, why: Decline::Trimmed { floor: 7 } }),
        ("tag 2: entries 4 to 9", Reply::Page { tag: 2, page: room.page(4, 9) }),
        ("live: the last entry", Reply::Live(room.page(size, size))),
        (
            "tag 4: two policy entries, and more",
            Reply::Policy { tag: 4, page: Arc::new(room.policy_page(1, 2)) },
        ),
        ("tag 5: located", Reply::Located { tag: 5, location }),
    ];
    let vectors = json!({
        "requests": requests.map(named),
        "replies": replies.map(named),
        "verdicts": verdicts(),
        "outcomes": outcomes(),
    });
    publish("wire", &vectors);
}

/// One reply that settles two writes, with the receipts that the client rebuilds from it.
fn verdicts() -> Value {
    let room = story();
    let judged = [(1, 1, 5, Verdict::Saved(6)), (6, 3, 6, Verdict::Refused(Refusal::Revoked { at: 5 }))];
    let mut leaves = vec![room.head().item.leaf(); 5];
    let receipts = judged.map(|(tag, position, at, verdict)| {
        let receipt = Receipt { ns: room.ns(), write: room.entries[at].write.hash(), verdict };
        leaves[position as usize] = receipt.leaf();
        json!({"tag": tag, "ns": receipt.ns, "write_hash": receipt.write, "verdict": shown(verdict), "leaf": receipt.leaf()})
    });
    let tree = ItemTree::new(leaves);
    let reply = Reply::Verdicts(Verdicts {
        verdicts: judged.map(|(tag, position, _, verdict)| Judged { tag, position, verdict }).into(),
        proof: tree.prove([1, 3]),
        certificate: room.quorum.sign(6, tree.root()),
    });
    json!({"receipts": receipts, "root": tree.root(), "bytes": bytes(&reply)})
}

/// Every variant, found by trying each tag with a field that reads as 1 in any width.
fn outcomes() -> Value {
    fn variants<T: borsh::BorshDeserialize + BorshSerialize + Debug>(end: u8) -> Vec<Value> {
        let variant = |tag| T::deserialize(&mut &[&[tag, 1][..], &[0; 20]].concat()[..]).ok();
        (0..end).map_while(variant).map(shown).collect()
    }
    let never_sent = encode(&Refusal::ClosingTimePast)[0];
    json!({
        "refusals": variants::<Refusal>(never_sent),
        "not_yets": variants::<NotYet>(u8::MAX),
        "declines": variants::<Decline>(u8::MAX),
    })
}
