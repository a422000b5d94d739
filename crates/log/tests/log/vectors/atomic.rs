//! A namespace with atomic batches.

use super::{json, json::bytes, publish};
use crate::room::*;
use keelway_format::*;
use serde_json::Value;

#[test]
fn a_namespace_with_batches() {
    let mut room = Room::new();
    room.must(&[OWNER], crate::atomic::allow(true));
    room.must(&[OWNER], Action::batch([&b"opened"[..], b"", &[0, 0xff], b"paid", b"shipped"]));
    room.must(&[OWNER], bid());
    let id = WriteId::from_text("order 7", START.plus_ms(86_400_000));
    let named = sign(Body { id, expect_seq: Some(9), ..room.body(Action::batch(["a", "b"])) }, &[OWNER]);
    assert_eq!(room.offer(&named), keelway_log::Decision::Accept);

    let entry = |entry: &Entry| {
        let action = &entry.write.body.action;
        json!({"seq": entry.seq, "time": entry.time.0, "write": json::write(&entry.write), "leaf": entry.leaf(),
               "index": action.index(), "payloads": Vec::from_iter(action.payloads().map(hex::encode)),
               "stripped": bytes(&entry.write.stripped()), "root": room.tree(0, entry.seq).root()})
    };
    let page = |name: &str, page: &Page| {
        let error = page.open().err().map(variant);
        json!({"name": name, "bytes": bytes(page), "first": page.first(), "last": page.last(), "error": error})
    };
    let altered = |change: fn(&mut Run)| {
        let mut page = (*room.page(5, 7)).clone();
        change(&mut page.runs[0]);
        page
    };
    let stripped = altered(|run| run.writes = encode(&run.writes().unwrap()[0].stripped()).into());
    let pages = [
        page("everything", &room.page(1, 10)),
        page("from inside a batch", &room.page(5, 8)),
        page("a batch's last entry", &room.page(7, 7)),
        page("a batch counted as one entry", &altered(|run| run.count = 1)),
        page("a batch without its payloads", &stripped),
    ];
    // A batch's count and index follow the 53 bytes of a body with an automatic ID and no conditions.
    let undecodable = |(name, count, index): (&str, u32, u32)| -> Value {
        let mut write = encode(&room.entries[2].write);
        write.splice(53..61, encode(&(count, index)));
        assert!(decode::<Write>(&write).is_err());
        json!({"name": name, "bytes": hex::encode(write)})
    };
    let faults = [
        ("too few payloads", 6, 0),
        ("too many", 4, 0),
        ("over the limit", 1025, 1020),
        ("past the end", 5, 5),
    ];
    assert_eq!(encode(&room.entries[2].write)[53..61], encode(&(5u32, 0u32)));
    let entries = Vec::from_iter(room.entries.iter().map(entry));
    publish("batches", &json!({"entries": entries, "pages": pages, "undecodable": faults.map(undecodable)}));
}
