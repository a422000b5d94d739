//! A lot with limits, a soft close and an app.

use super::{json, publish};
use crate::room::*;
use keelway_format::*;

#[test]
fn a_lot_with_rules() {
    let (mut room, app) = (Room::new(), NsId([7; 32]));
    let at = |seconds: u64| Some(START.plus_ms(1000 * seconds));
    let set = |settings: &[Setting]| Action::change(Change::set(settings.to_vec()));
    let rules = [
        Setting::CloseAt(at(10)),
        Setting::MaxPayload(Some(1000)),
        Setting::WritesPerKey(Some(Rate { amount: 5, per_ms: 1000 })),
        Setting::BytesPerKey(Some(Rate { amount: 1_000_000, per_ms: 86_400_000 })),
        Setting::Extend(Some(12_000)),
        Setting::CloseBy(at(30)),
        Setting::App(Some(app)),
    ];
    // The second at which each is saved, and the one at which the lot then closes.
    let steps = [
        (0, OWNER, bid(), None),
        (1, OWNER, set(&rules), at(10)),
        (9, 8, room.invited_to_app(OWNER, app, 8), at(21)),
        (11, OWNER, set(&[Setting::Extend(Some(8_000)), Setting::BytesPerKey(None)]), at(17)),
        (16, 8, bid(), at(24)),
        (23, 8, bid(), at(30)),
        (
            31,
            OWNER,
            Action::change(Change::AppGrant { roles: vec![Role::Inviter], keys: keys(&[5]) }),
            at(30),
        ),
    ];
    let mut closes = vec![None];
    for (second, signer, action, closes_at) in steps {
        room.time = at(second).unwrap();
        room.must(&[signer], action);
        assert_eq!(room.policy().closing_time(), closes_at);
        closes.push(closes_at.map(|time| time.0));
    }
    let entries = room.entries.iter().zip(closes).map(|(entry, closes_at)| {
        json!({"seq": entry.seq, "time": entry.time.0, "write": json::write(&entry.write), "closes_at": closes_at})
    });
    publish("rules", &json!({"app": app, "entries": Vec::from_iter(entries)}));
}
