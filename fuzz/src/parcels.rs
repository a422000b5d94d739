//! Links whose messages go through a hub.

#[path = "../../crates/node/src/peers/gather/detour.rs"]
#[allow(dead_code, reason = "the node and the file's own tests use the rest")]
mod detour;
#[path = "../../crates/node/src/peers/gather/note.rs"]
mod note;

use crate::messages::canonical;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use detour::{Detour, Way};
use keelway_format::encode;
use note::{Carriage, Note};
use std::collections::VecDeque;
use std::time::Duration;

#[derive(BorshSerialize, BorshDeserialize)]
enum Step {
    /// The sender seals a message, and hands it to the hub.
    Seal(Vec<u8>),
    /// It sends one on the link's own connection.
    Direct(Vec<u8>),
    /// The receiver reads what is next there.
    Read,
    /// The hub passes on a parcel that it has seen, with these bits flipped.
    Carry {
        nth: u8,
        flips: Vec<u8>,
    },
    /// The receiver confirms what it has.
    Confirm,
    /// The sender lies: with any note, or by skipping numbers.
    Say(Note),
    Skip(u8),
}

enum Direct {
    Message(Vec<u8>),
    Note(Note),
}

fn hear(end: &mut Detour, item: Direct, got: &mut Vec<Vec<u8>>, now: Duration) {
    match item {
        Direct::Message(message) => got.push(message),
        Direct::Note(Note::Key(key)) => end.hear_key(&key),
        Direct::Note(Note::Fence(number)) => end.pass(number, got, now),
        Direct::Note(Note::Confirm(number)) => end.confirm(number),
        Direct::Note(Note::Resent { parcel, is_late }) => {
            _ = end.open(&parcel, Way::Resent { is_late }, got, now)
        }
        Direct::Note(Note::Carried(Carriage { parcel, .. })) => _ = end.open(&parcel, Way::Hub, got, now),
        Direct::Note(Note::Use(_) | Note::Lost(_) | Note::Carry(_)) => {}
    }
}

fn recall(sender: &mut Detour, wire: &mut VecDeque<Direct>, now: Duration) {
    wire.extend(sender.recall(now).map(|(parcel, is_late)| Direct::Note(Note::Resent { parcel, is_late })));
}

/// Whatever the hub does, an honest sender's messages arrive once and in order. A liar causes no panic.
pub fn parcels(bytes: &[u8]) {
    let (mut sender, mut receiver) = (Detour::new(&[0; 32]), Detour::new(&[1; 32]));
    receiver.hear_key(&[0; 32]);
    let (mut wire, mut seen) = (VecDeque::new(), Vec::<Bytes>::new());
    let (mut sent, mut got, mut is_honest, mut now) = (Vec::new(), Vec::new(), true, Duration::ZERO);
    for step in canonical::<Step>(bytes) {
        now += Duration::from_millis(20);
        match step {
            Step::Seal(message) if sender.has_room() && message.len() <= detour::PARCEL_BYTES => {
                seen.push(sender.seal(message.len(), |bytes| bytes.extend(&message), now));
                sent.push(message);
            }
            Step::Seal(message) | Step::Direct(message) => {
                recall(&mut sender, &mut wire, now);
                wire.extend([Direct::Message(message.clone()), Direct::Note(Note::Fence(sender.fence()))]);
                sent.push(message);
            }
            Step::Read => {
                wire.pop_front().into_iter().for_each(|item| hear(&mut receiver, item, &mut got, now))
            }
            Step::Carry { nth, flips } => {
                let mut parcel =
                    seen.iter().nth_back(nth.into()).map_or(Vec::new(), |parcel| parcel.to_vec());
                parcel.resize(parcel.len().max(flips.len()), 0);
                parcel.iter_mut().zip(flips).for_each(|(byte, flip)| *byte ^= flip);
                receiver.open(&parcel, Way::Hub, &mut got, now);
            }
            Step::Confirm => receiver.take_owed(now).into_iter().for_each(|number| sender.confirm(number)),
            Step::Say(note) => {
                is_honest = false;
                wire.push_back(Direct::Note(note));
            }
            Step::Skip(count) => {
                is_honest = false;
                (0..count).for_each(|_| _ = sender.fence());
            }
        }
    }
    recall(&mut sender, &mut wire, now);
    wire.into_iter().for_each(|item| hear(&mut receiver, item, &mut got, now));
    assert!(!is_honest || got == sent);
}

pub fn seed() -> Vec<u8> {
    let carry = |nth| Step::Carry { nth, flips: Vec::new() };
    let [one, two, three] = [1, 2, 3].map(|byte| Step::Seal(vec![byte]));
    let steps =
        [one, two, carry(0), carry(1), Step::Direct(vec![4]), three, carry(0), Step::Read, Step::Confirm];
    steps.iter().flat_map(encode).collect()
}
