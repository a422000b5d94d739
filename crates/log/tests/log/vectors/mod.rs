//! The files in `vectors/` are what this code makes. `UPDATE_EXPECT=1` rewrites them.

mod atomic;
mod closing;
mod eras;
mod json;
mod messages;
mod proofs;
mod rules;
mod withdrawals;

use crate::room::{OWNER, Room, START, bid, grant, keys, public, revoke, sign};
use crate::support::{directory, key};
use json::bytes;
use keelway_format::*;
use keelway_log::Decision;
use serde_json::{Value, json};

fn publish(name: &str, vectors: &Value) {
    let mut vectors = vectors.clone();
    vectors.sort_all_objects();
    let path = format!("{}/../../vectors/{name}.json", env!("CARGO_MANIFEST_DIR"));
    expect_test::expect_file![path].assert_eq(&format!("{vectors:#}\n"));
}

/// A namespace's life up to its deletion, with every kind of write.
fn story() -> Room {
    let (mut room, change) = (Room::new(), Action::change);
    let (pair, heirs) = (Owners::new(2, keys(&[1, 2, 3])), Owners::one(public(9)));
    let placement =
        Placement { own_committee: true, members: Some(5), sites: vec!["east".into(), "west".into()] };
    room.must(&[OWNER], grant(Role::Admin, &[4]));
    room.must(&[4], grant(Role::Inviter, &[5]));
    room.must(&[5], grant(Role::Writer, &[6, 7]));
    room.must(&[5], grant(Role::Reader, &[6]));
    room.time = room.time.plus_ms(1000);
    room.must(&[6], bid());
    room.must(&[6], Action::data(""));
    let after = room.entries.last().map(|entry| entry.write.body.id);
    let id = WriteId::from_text("lot 7, bid 2", room.time.plus_ms(86_400_000));
    let body = Body {
        id,
        order: after.into(),
        expect_seq: Some(8),
        ..room.body(Action::data(vec![0, 0xff, b'\r', b'\n']))
    };
    assert_eq!(room.offer(&sign(body, &[6])), Decision::Accept);
    room.must(&[8], room.invited_by_version_0(5, 8, true));
    let rest: [(&[u8], Action); 15] = [
        (&[5], revoke(&[7], Grants::Stand)),
        (&[4], revoke(&[5], Grants::FallAfter(4))),
        (&[4], change(Change::CloseAt(Some(START.plus_ms(3_600_000))))),
        (&[4], change(Change::CloseAt(None))),
        (&[4], change(Change::SetPlacement(placement))),
        (&[1], change(Change::SetPublic(true))),
        (&[1], change(Change::SetOpen(true))),
        (&[1], change(Change::SetRetention(Retention { max_age_ms: Some(86_400_000), max_bytes: None }))),
        (&[1], change(Change::SetRecovery(Some(heirs.commitment())))),
        (&[1], change(Change::SetOwners(pair))),
        (&[2, 3], revoke(&[4], Grants::Fall)),
        (&[1, 3], bid()),
        (&[9], change(Change::Recover(heirs))),
        (&[9], change(Change::Close)),
        (&[9], change(Change::Trim { floor: 7 })),
    ];
    for (signers, action) in rest {
        room.time = room.time.plus_ms(7);
        room.must(signers, action);
    }
    room
}

#[test]
fn keys_and_ids() {
    let pair = |number| json!({"seed": hex::encode(key(number).seed()), "public": public(number), "printed": public(number).printed().to_string()});
    let plain = |name| FirstPolicy::plain(directory().network(), public(OWNER), name);
    let changes = vec![Change::SetPublic(true), Change::Grant { role: Role::Writer, keys: keys(&[6]) }];
    let shared = FirstPolicy { owners: Owners::new(2, keys(&[1, 2, 3])), changes, ..plain("shared") };
    let firsts = [plain("auction"), plain(""), plain("vente aux enchères 競売"), shared];
    let write_id = |text| {
        let id = WriteId::from_text(text, START);
        assert_eq!(WriteId::from_text(&id.to_string(), START), id, "what is printed as an ID is that ID");
        json!({"text": text, "id": json::id(&id), "bytes": bytes(&id), "printed": id.to_string()})
    };
    let texts = [
        "lot 7, bid 2",
        "",
        "auto-000001a3185c5000fedcba9876543210",
        "auto-1",
        "named-00112233445566778899aabbccddeeff",
        "named-00112233445566778899AABBCCDDEEFF",
        "named-1",
    ];
    // A y of 2 is no point of the curve, and a y of 1 is the identity. The last is the prime plus 3.
    let y = |low, rest, high| PublicKey(std::array::from_fn(|at| [low, rest, high][at.div_ceil(30).min(2)]));
    let in_policies = [public(1), y(2, 0, 0), y(0, 0, 0), y(1, 0, 0), y(1, 0, 0x80), y(0xf0, 0xff, 0x7f)]
        .map(|key| json!({"key": key, "valid": key.is_usable()}));
    let printed = public(1).printed().to_string();
    let key_texts = [
        printed.clone(),
        printed.to_uppercase(),
        format!("KW1{}", &printed[3..]),
        public(1).to_string().to_uppercase(),
        printed.replacen('q', "p", 1),
        printed[..60].into(),
        format!("{printed}q"),
        // Sound in themselves, with the older checksum, another prefix, spare bits that are set, and 31 bytes.
        "kw132yw8ht5p8cetl2jmvknewjawt9xwzdlrk2pyxlnwjyqrdq0dawqenvm5s".into(),
        "kx132yw8ht5p8cetl2jmvknewjawt9xwzdlrk2pyxlnwjyqrdq0dawqda6dwu".into(),
        "kw132yw8ht5p8cetl2jmvknewjawt9xwzdlrk2pyxlnwjyqrdq0dawp3egzvq".into(),
        "kw13r3a6aqf7x2l65km957t5htjefnsn0cajsfphum53qqmgrm0tsx4u46c".into(),
    ]
    .map(|text| json!({"key": text.parse::<PublicKey>().ok(), "text": text}));
    let vectors = json!({
        "key_texts": key_texts,
        "keys": (1..=9).chain(198..=204).map(pair).collect::<Vec<_>>(),
        "network": json::first_policy(directory().founding()),
        "first_policies": firsts.each_ref().map(json::first_policy),
        "write_ids": texts.map(write_id),
        "keys_in_policies": in_policies,
    });
    publish("ids", &vectors);
}

#[test]
fn every_kind_of_write() {
    let mut room = story();
    let every_field = [
        Setting::Public(false),
        Setting::Open(false),
        Setting::Recovery(Some(Owners::one(public(1)).commitment())),
        Setting::MaxAge(None),
        Setting::MaxBytes(Some(1 << 30)),
        Setting::OwnCommittee(false),
        Setting::Members(Some(7)),
        Setting::Sites(vec!["north".into()]),
    ];
    room.must(&[9], Action::change(Change::set(every_field)));
    room.must(&[9], Action::change(Change::set([Setting::MaxAge(Some(3_600_000))])));
    room.must(&[9], Action::change(Change::grant([Role::Writer, Role::Reader], keys(&[2, 3]))));
    let mut after = None;
    for (name, nonce) in [("first", u64::MAX), ("second", 7)] {
        let id = WriteId::from_text(name, room.time.plus_ms(30_000));
        let order = Order::Signing {
            nonce,
            after: after.replace(Predecessor { id, signing: Some(nonce) }).map(Box::new),
        };
        let body = Body { id, order, ..room.body(grant(Role::Reader, &[1])) };
        assert_eq!(room.offer(&sign(body, &[9])), Decision::Accept);
    }
    room.must(&[9], Action::change(Change::Delete));
    let mut policy_hash = Hash::default();
    let mut describe = |entry: &Entry| {
        if entry.write.body.action.is_policy() {
            policy_hash = next_policy_hash(&policy_hash, &entry.leaf());
        }
        json!({
            "seq": entry.seq,
            "time": entry.time.0,
            "write": json::write(&entry.write),
            "stripped_bytes": entry.write.payload().map(|_| bytes(&entry.write.stripped())),
            "leaf": entry.leaf(),
            "root": room.tree(0, entry.seq).root(),
            "policy_hash": policy_hash,
        })
    };
    let entries: Vec<Value> = room.entries.iter().map(&mut describe).collect();
    assert_eq!(policy_hash, room.head().item.policy_hash);
    publish("writes", &json!({"network": room.network(), "entries": entries, "invalid": invalid_writes()}));
}

fn invalid_writes() -> Vec<Value> {
    let mut room = Room::new();
    let sound = room.write(&[6], bid());
    let edited = |edit: fn(&mut Vec<u8>)| {
        let mut bytes = encode(&sound);
        edit(&mut bytes);
        bytes
    };
    let mut unsorted = room.write(&[1, 2], bid());
    unsorted.signers = Signers::Owners(unsorted.signatures().collect::<Vec<_>>().into_iter().rev().collect());
    let weak = Change::Grant { role: Role::Writer, keys: vec![PublicKey([0; 32])] };
    let too_few = Change::SetOwners(Owners::new(2, keys(&[1])));
    let misnamed = Action::Create(Box::new(FirstPolicy { name: "other".into(), ..room.first.clone() }));
    let (borrowed, undecodable) = (room.invited_by_version_0(1, 8, false), "Undecodable");
    let mut changing = |change| encode(&room.write(&[1], Action::change(change)));
    let (public, age) = (Setting::Public(true), Setting::MaxAge(None));
    let roles = |roles: &[Role]| Change::GrantRoles { roles: roles.into(), keys: keys(&[6]) };
    let changes = [
        ("no settings", Change::Set(Vec::new())),
        ("settings out of order", Change::Set(vec![age.clone(), public.clone()])),
        ("a field that is set twice", Change::Set(vec![age, Setting::MaxAge(Some(1))])),
        ("a committee of four", Change::Set(vec![public, Setting::Members(Some(4))])),
        ("a rate of nothing", Change::set([Setting::WritesPerKey(Some(Rate { amount: 0, per_ms: 1 }))])),
        ("a rate in no time", Change::set([Setting::BytesPerKey(Some(Rate { amount: 1, per_ms: 0 }))])),
        ("a limit over 1 MiB", Change::set([Setting::MaxPayload(Some((1 << 20) + 1))])),
        ("an extension of no time", Change::set([Setting::Extend(Some(0))])),
        ("no roles in an app", Change::AppGrant { roles: Vec::new(), keys: keys(&[6]) }),
        ("a withdrawal of no role", Change::withdraw([], keys(&[6]))),
        ("one role as several", roles(&[Role::Writer])),
        ("roles out of order", roles(&[Role::Writer, Role::Reader])),
    ]
    .map(|(name, change)| (name, changing(change), "Malformed"));
    let cases = [
        ("a byte too many", edited(|bytes| bytes.push(0)), undecodable),
        ("a byte too few", edited(|bytes| bytes.truncate(bytes.len() - 1)), undecodable),
        ("an unknown kind of ID", edited(|bytes| bytes[32] = 2), undecodable),
        ("an unknown kind of order", edited(|bytes| bytes[49] = 4), undecodable),
        ("an option tag of 2", edited(|bytes| bytes[50] = 2), undecodable),
        ("an unknown key type", edited(|bytes| *bytes.iter_mut().nth_back(96).unwrap() = 1), undecodable),
        ("an altered payload", edited(|bytes| bytes[57] ^= 1), "BadSignature"),
        ("another namespace", edited(|bytes| bytes[0] ^= 1), "BadSignature"),
        ("another key's invitation", encode(&room.write(&[7], borrowed)), "BadSignature"),
        ("data that is signed since an entry", encode(&room.again(6, bid())), "Malformed"),
        ("owners out of order", encode(&unsorted), "Malformed"),
        ("a grant to no keys", encode(&room.write(&[1], grant(Role::Writer, &[]))), "Malformed"),
        ("a grant to a small-order key", encode(&room.write(&[1], Action::change(weak))), "Malformed"),
        ("fewer owners than the threshold", encode(&room.write(&[1], Action::change(too_few))), "Malformed"),
        ("a first policy under another ID", encode(&room.write(&[1], misnamed)), "Malformed"),
    ];
    let case = |(name, bytes, error): (&str, Vec<u8>, &str)| {
        let found =
            decode(&bytes).map(|write| check_writes([&Hashed::new(write)].into_iter())[0].unwrap_err());
        assert_eq!(found.map_or(undecodable.into(), |refusal| format!("{refusal:?}")), error, "{name}");
        json!({"name": name, "bytes": hex::encode(bytes), "error": error})
    };
    cases.into_iter().chain(changes).map(case).collect()
}

#[test]
fn tickets() {
    let network = directory().network();
    let draft = Ticket::draft(public(OWNER), START, START.plus_ms(86_400_000));
    let unlimited = draft.signed(&key(9), network);
    let limited = Ticket { max_namespaces: 1000, max_bytes: 1 << 30, ..draft }.signed(&key(9), network);
    let lapsing = Ticket { writes_until: Some(START.plus_ms(60_000)), ..limited }.signed(&key(9), network);
    let cases = [
        ("no limits", unlimited, true),
        ("1,000 namespaces and 1 GiB", limited, true),
        ("a raised limit", Ticket { max_namespaces: 1001, ..limited }, false),
        ("a later expiry", Ticket { expires: limited.expires.plus_ms(1), ..limited }, false),
        ("another app", Ticket { app: public(2), ..limited }, false),
        ("another operator", Ticket { operator: public(8), ..limited }, false),
        ("for another network", draft.signed(&key(9), Room::new().ns()), false),
        ("one that lapses", lapsing, true),
        ("a later lapse", Ticket { writes_until: Some(START.plus_ms(60_001)), ..lapsing }, false),
        ("its lapse left out", Ticket { writes_until: None, ..lapsing }, false),
    ];
    let case = |(name, ticket, valid): (&str, Ticket, bool)| {
        let claim = ticket.claim(network);
        assert_eq!(claim.holds(), valid, "{name}");
        json!({
            "name": name,
            "operator": ticket.operator,
            "app": ticket.app,
            "issued": ticket.issued.0,
            "expires": ticket.expires.0,
            "writes_until": ticket.writes_until.map(|until| until.0),
            "max_namespaces": ticket.max_namespaces.to_string(),
            "max_bytes": ticket.max_bytes.to_string(),
            "digest": claim.digest,
            "message": hex::encode(Purpose::Ticket.message(&claim.digest)),
            "signature": bytes(&ticket.signature),
            "bytes": bytes(&ticket),
            "text": ticket.to_string(),
            "request_bytes": bytes(&wire::Request::Ticket(Box::new(ticket))),
            "valid": valid,
        })
    };
    publish("tickets", &json!({"network": network, "tickets": cases.map(case)}));
}

#[test]
fn invitations_and_tokens() {
    let (ns, expires) = (Room::new().ns(), START.plus_ms(60_000));
    let invitation = |may_read| {
        let invitation = Invitation::sign(&key(5), ns, public(8), may_read, expires);
        let digest = invitation.claim(ns, public(8)).digest;
        json!({"ns": ns, "guest": public(8), "digest": digest, "invitation": json::invitation(&invitation)})
    };
    let token = Token::sign(&key(6), ns, expires);
    let token = json!({
        "ns": ns,
        "key": token.key,
        "expires": expires.0,
        "digest": token.claim(ns).digest,
        "signature": bytes(&token.signature),
        "bytes": bytes(&token),
        "text": token.to_string(),
    });
    let mut room = Room::new();
    let before = room.head().item.policy_hash;
    room.must(&[8], room.invited(OWNER, 8, true));
    let redemption = json!({
        "entry_bytes": bytes(&room.entries[1]),
        "policy_entry_bytes": bytes(&room.policy_entries()[1]),
        "policy_hash_before": before,
        "policy_hash_after": room.head().item.policy_hash,
    });
    let invitations = [false, true].map(invitation);
    publish(
        "capabilities",
        &json!({"invitations": invitations, "redemptions": [redemption], "tokens": [token]}),
    );
}
