//! Nothing proves a backup's notes, so a plan must bear any.

use crate::paper::{History, Holder, Nodes, STEWARD, options};
use crate::support::{directory, key};
use keelway_format::{Action, Body, Change, Entry, Grants, Owners, Prefix, Time, WriteId, decode, encode};
use keelway_recover::backup::Note;
use keelway_recover::{Backup, Range, Source};

#[test]
fn no_changed_note_stops_a_plan_or_makes_a_steward() {
    let (lot, successor) = (History::created("lot"), Owners::one(key(7).public()));
    let sign = |ns, name, action| {
        Body::new(ns, WriteId::Named { deadline: Time(u64::MAX), name: [name; 16] }, action)
            .sign(&key(STEWARD))
    };
    let entry = |seq, action| {
        Note::Stewards(Entry { seq, time: Time(1), write: sign(directory().network(), seq as u8, action) })
    };
    let revocation = Action::change(Change::Revoke { keys: vec![key(8).public()], grants: Grants::Stand });
    let notes = encode(&vec![
        entry(1, Action::Create((**directory().founding()).clone().into())),
        entry(2, Action::change(Change::SetOwners(successor.clone()))),
        Note::Seat { committee: Prefix::default(), generation: 0, is_pinned: true },
        Note::Doubted(sign(lot.ns(), 3, revocation)),
    ]);
    let holder = Holder::of(&[&lot]);
    let stewards = |notes| {
        let (node, time, tickets, unapplied) = Default::default();
        let source = Source { node, time, directory: directory(), tickets, notes, unapplied };
        let file = holder.finish(Backup::new(source, Range::new(Prefix::default(), &[])));
        Nodes::emptied().plan(options(), &[file]).unwrap().plan.stewards().clone()
    };
    assert_eq!(stewards(decode(&notes).unwrap()), successor);
    for at in 0..notes.len() {
        let mut changed = notes.clone();
        changed[at] ^= 1 << (at % 8);
        if let Ok(changed) = decode(&changed) {
            assert!([&successor, &directory().founding().owners].contains(&&stewards(changed)), "byte {at}");
        }
    }
}
