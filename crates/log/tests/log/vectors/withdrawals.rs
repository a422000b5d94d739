//! Roles that are withdrawn and given back, and what a resumption repeats of that.

use super::{json, publish};
use crate::room::*;
use keelway_format::*;
use keelway_log::{Decision, repeats};

#[test]
fn a_room_that_keys_leave_and_rejoin() {
    let mut room = Room::new();
    room.must(&[OWNER], Action::change(Change::grant([Role::Reader, Role::Writer], keys(&[6, 7, 8]))));
    room.must(&[OWNER], let_all_withdraw());
    let seed = room.policy_entries();
    room.must(&[6], withdraw(&Role::ALL, &[6]));
    let copy_of = Some(Original::App { app: NsId([7; 32]), era: 1, seq: 9 });
    room.must(
        &[OWNER],
        Action::change(Change::Withdraw { roles: vec![Role::Writer], keys: keys(&[7, 8]), copy_of }),
    );
    room.must(&[OWNER], revoke(&[8], Grants::Stand));
    let lost = Vec::from_iter(room.entries[3..].iter().map(|entry| entry.write.clone()));
    let due = repeats(&lost, &seed);
    room.must(&[OWNER], Action::change(due[1].clone()));
    for after in [None, Some(room.entries[1].write.body.id)] {
        let body =
            Body { order: Order::knowing(0, room.log.size(), after), ..room.body(grant(Role::Writer, &[6])) };
        assert_eq!(room.offer(&sign(body, &[OWNER])), Decision::Accept);
    }
    let entry = |one: &Entry| json!({"seq": one.seq, "time": one.time.0, "write": json::write(&one.write)});
    let vectors = json!({
        "entries": Vec::from_iter(room.entries.iter().map(entry)),
        "kept": 3,
        "lost": [4, 5, 6],
        "repeats": Vec::from_iter(due.iter().map(json::bytes)),
    });
    publish("withdrawals", &vectors);
}
