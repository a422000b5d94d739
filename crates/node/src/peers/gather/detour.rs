//! One end of a link, some of whose messages go through a hub that is trusted with nothing.
//!
//! Such a message is a **parcel**: numbered, sealed with a key that only the two ends know, and kept until the other
//! end has confirmed it. Before anything else goes on the link's own connection, the parcels that are kept go there
//! again, and a **fence** follows it, which takes the next number. The other end delivers by number. So whatever the hub
//! drops, repeats, reorders or makes up, every message arrives once and in order.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub type Key = [u8; 32];

/// The longest message that is made a parcel. A larger one fills its own packets.
pub const PARCEL_BYTES: usize = 4 << 10;
/// The most parcels that are kept, and so the most that can have overtaken another.
const WINDOW: usize = 256;
/// Each parcel confirms those from the other end. If none leaves for this long, a note does.
const CONFIRM_AFTER: Duration = Duration::from_millis(100);
/// A parcel that is not confirmed after this long is overdue.
const OVERDUE_AFTER: Duration = Duration::from_millis(400);
/// A parcel that is sent again after this long is late, and is missed if it arrives before its copy from the hub.
const LATE_AFTER: Duration = Duration::from_millis(50);
const NUMBER_BYTES: usize = 8;

fn cipher(key: &Key) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has the right length"))
}

/// Each key seals in one direction, and no number is used twice.
fn nonce(number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..NUMBER_BYTES].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

/// How a parcel has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    Hub,
    Resent { is_late: bool },
}

pub struct Detour {
    sealing: LessSafeKey,
    opening: Option<LessSafeKey>,
    /// The last number that was given out, and the last that was delivered.
    sent: u64,
    delivered: u64,
    /// The unconfirmed parcels, each with its number and when it left.
    kept: VecDeque<(u64, Duration, Bytes)>,
    /// The messages that have overtaken an earlier number.
    early: BTreeMap<u64, Vec<u8>>,
    owes_since: Option<Duration>,
    /// A late parcel's number and when it came, until that one or a later one comes through the hub. It is no proof
    /// against the hub, since a slow end reads and writes its connections in any order.
    pub missed: Option<(u64, Duration)>,
}

impl Detour {
    /// The other end must be told `key`, on the link's own connection.
    pub fn new(key: &Key) -> Self {
        let (kept, early) = Default::default();
        Self {
            sealing: cipher(key),
            opening: None,
            sent: 0,
            delivered: 0,
            kept,
            early,
            owes_since: None,
            missed: None,
        }
    }

    pub fn hear_key(&mut self, key: &Key) {
        self.opening.get_or_insert_with(|| cipher(key));
    }

    pub fn has_room(&self) -> bool {
        self.kept.len() < WINDOW
    }

    /// Makes a parcel of the message that `write` appends, which has about `len` bytes. The last message on the link's own
    /// connection must have been followed by a [fence](Self::fence).
    pub fn seal(&mut self, len: usize, write: impl FnOnce(&mut Vec<u8>), now: Duration) -> Bytes {
        (self.sent, self.owes_since) = (self.sent + 1, None);
        let mut bytes = Vec::with_capacity(2 * NUMBER_BYTES + len + AES_256_GCM.tag_len());
        bytes.extend(self.sent.to_le_bytes());
        write(&mut bytes);
        bytes.extend(self.delivered.to_le_bytes());
        let tag = self.sealing.seal_in_place_separate_tag(
            nonce(self.sent),
            Aad::empty(),
            &mut bytes[NUMBER_BYTES..],
        );
        bytes.extend(tag.expect("a parcel is short").as_ref());
        let parcel = Bytes::from(bytes);
        self.kept.push_back((self.sent, now, parcel.clone()));
        parcel
    }

    /// The parcels that must now go on the link's own connection, each with whether its hub should have brought it.
    pub fn recall(&mut self, now: Duration) -> impl Iterator<Item = (Bytes, bool)> {
        self.kept.drain(..).map(move |(_, sent_at, parcel)| (parcel, sent_at + LATE_AFTER <= now))
    }

    /// The number of a fence. Nothing may be kept.
    pub fn fence(&mut self) -> u64 {
        self.sent += 1;
        self.sent
    }

    /// Takes a parcel, and appends the messages that are now due. Returns whether it is genuine, and news.
    pub fn open(&mut self, parcel: &[u8], way: Way, due: &mut Vec<Vec<u8>>, now: Duration) -> bool {
        let Some(((number, sealed), key)) = parcel.split_first_chunk().zip(self.opening.as_ref()) else {
            return false;
        };
        let number = u64::from_le_bytes(*number);
        let was_missed = way == Way::Hub && self.missed.is_some_and(|(missed, _)| missed <= number);
        // The other end has the key, and what it sends early is kept.
        let is_in_bounds = number <= self.delivered + 1 + WINDOW as u64 && parcel.len() <= 2 * PARCEL_BYTES;
        if (number <= self.delivered && !was_missed) || !is_in_bounds {
            return false;
        }
        let mut message = sealed.to_vec();
        let opened = key.open_in_place(nonce(number), Aad::empty(), &mut message);
        let Some((body, confirmed)) = opened.ok().and_then(|opened| opened.split_last_chunk()) else {
            return false;
        };
        self.missed.take_if(|_| was_missed);
        if number <= self.delivered {
            return true;
        } else if way == (Way::Resent { is_late: true }) {
            self.missed.get_or_insert((number, now));
        }
        let len = body.len();
        self.confirm(u64::from_le_bytes(*confirmed));
        message.truncate(len);
        if number > self.delivered + 1 {
            return self.early.insert(number, message).is_none();
        }
        due.push(message);
        self.owes_since.get_or_insert(now);
        self.advance(due, now);
        true
    }

    /// Takes a fence, and appends the messages that are now due.
    pub fn pass(&mut self, fence: u64, due: &mut Vec<Vec<u8>>, now: Duration) {
        if fence == self.delivered + 1 {
            // The other end keeps nothing from before a fence.
            self.owes_since = None;
            self.advance(due, now);
        }
    }

    fn advance(&mut self, due: &mut Vec<Vec<u8>>, now: Duration) {
        self.delivered += 1;
        while let Some(message) = self.early.remove(&(self.delivered + 1)) {
            due.push(message);
            self.delivered += 1;
            self.owes_since.get_or_insert(now);
        }
    }

    /// The other end has delivered every number up to this.
    pub fn confirm(&mut self, number: u64) {
        while self.kept.pop_front_if(|(kept, ..)| *kept <= number).is_some() {}
    }

    /// The number to confirm by a note, if that is due.
    pub fn take_owed(&mut self, now: Duration) -> Option<u64> {
        self.owes_since.take_if(|since| *since + CONFIRM_AFTER <= now).map(|_| self.delivered)
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        self.kept.front().is_some_and(|(_, sent_at, _)| *sent_at + OVERDUE_AFTER <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::ChaCha8Rng;
    use rand::{RngExt, SeedableRng};

    /// What is on a link's own connection.
    enum Direct {
        Plain(Vec<u8>),
        Parcel(Bytes),
        Fence(u64),
        Confirm(u64),
    }

    fn ends() -> [Detour; 2] {
        let mut ends = [Detour::new(&[0; 32]), Detour::new(&[1; 32])];
        ends[0].hear_key(&[1; 32]);
        ends[1].hear_key(&[0; 32]);
        ends
    }

    fn take(end: &mut Detour, item: Direct, got: &mut Vec<Vec<u8>>, now: Duration) {
        match item {
            Direct::Plain(message) => got.push(message),
            Direct::Parcel(parcel) => _ = end.open(&parcel, Way::Resent { is_late: true }, got, now),
            Direct::Fence(number) => end.pass(number, got, now),
            Direct::Confirm(number) => end.confirm(number),
        }
    }

    #[test]
    fn every_message_arrives_once_and_in_order_whatever_the_hub_does() {
        for seed in 0..200 {
            let (mut random, mut ends) = (ChaCha8Rng::seed_from_u64(seed), ends());
            let (plain_share, hub_speed) = (random.random_range(0.0..0.3), random.random_range(0.0..1.0));
            // By the end that has sent them. The hub has every parcel that it ever saw, from both.
            let [mut sent, mut got] = <[[Vec<Vec<u8>>; 2]; 2]>::default();
            let (mut wires, mut seen): ([VecDeque<Direct>; 2], Vec<Bytes>) = Default::default();
            for step in 0..3000u32 {
                let (from, now) = (random.random_range(0..2), step * Duration::from_millis(1));
                let (end, wire, message) = (&mut ends[from], &mut wires[from], step.to_le_bytes().to_vec());
                if random.random_bool(0.5) {
                    if !end.has_room() || end.is_overdue(now) || random.random_bool(plain_share) {
                        wire.extend(end.recall(now).map(|(parcel, _)| Direct::Parcel(parcel)));
                        wire.extend([Direct::Plain(message.clone()), Direct::Fence(end.fence())]);
                    } else {
                        seen.push(end.seal(0, |bytes| bytes.extend(&message), now));
                    }
                    sent[from].push(message);
                }
                wire.extend(end.take_owed(now).map(Direct::Confirm));
                while let Some(item) = wire.pop_front_if(|_| random.random_bool(0.4)) {
                    take(&mut ends[1 - from], item, &mut got[from], now);
                }
                while !seen.is_empty() && random.random_bool(0.9 * hub_speed) {
                    let mut parcel =
                        seen[random.random_range(seen.len().saturating_sub(6)..seen.len())].to_vec();
                    match random.random_range(0..10 * parcel.len()) {
                        at if at < parcel.len() => parcel[at] ^= 1,
                        at if at < 2 * parcel.len() => parcel.truncate(at - parcel.len()),
                        _ => {}
                    }
                    ends[1 - from].open(&parcel, Way::Hub, &mut got[from], now);
                }
            }
            for from in 0..2 {
                wires[from]
                    .extend(ends[from].recall(Duration::ZERO).map(|(parcel, _)| Direct::Parcel(parcel)));
                wires[from]
                    .drain(..)
                    .for_each(|item| take(&mut ends[1 - from], item, &mut got[from], Duration::ZERO));
            }
            assert!(sent == got, "seed {seed}");
        }
    }

    #[test]
    fn a_late_parcel_is_missed_until_the_hub_brings_its_genuine_copy() {
        let ([mut leaf, mut member], mut got) = (ends(), Vec::new());
        let copies = [1, 2].map(|byte| leaf.seal(0, |bytes| bytes.push(byte), Duration::ZERO));
        member.open(&copies[0], Way::Hub, &mut got, Duration::ZERO);
        for (parcel, is_late) in leaf.recall(LATE_AFTER) {
            member.open(&parcel, Way::Resent { is_late }, &mut got, LATE_AFTER);
        }
        let forged = [&copies[1][..NUMBER_BYTES], &copies[0][NUMBER_BYTES..]].concat();
        for (parcel, missed) in [(&copies[0][..], Some(2)), (&forged, Some(2)), (&copies[1], None)] {
            member.open(parcel, Way::Hub, &mut got, LATE_AFTER);
            assert_eq!(member.missed.map(|(number, _)| number), missed);
        }
        assert_eq!(got, [[1], [2]]);
    }

    #[test]
    fn a_parcel_that_no_honest_end_would_make_is_not_kept() {
        let ([mut leaf, mut member], now) = (ends(), Duration::ZERO);
        leaf.fence();
        for (len, is_kept) in [(PARCEL_BYTES, true), (2 * PARCEL_BYTES, false)] {
            let parcel = leaf.seal(len, |bytes| bytes.extend(vec![0; len]), now);
            assert_eq!(member.open(&parcel, Way::Resent { is_late: false }, &mut Vec::new(), now), is_kept);
        }
    }

    #[test]
    fn a_hub_cannot_read_a_parcel_and_an_answer_confirms_it() {
        let ([mut leaf, mut member], mut got, now) = (ends(), Vec::new(), Duration::ZERO);
        let parcel = leaf.seal(0, |bytes| bytes.extend(b"a sealed bid"), now);
        assert!(!parcel.windows(6).any(|window| window == b"sealed"));
        assert!(
            member.open(&parcel, Way::Hub, &mut got, now) && !member.open(&parcel, Way::Hub, &mut got, now)
        );
        assert!(leaf.is_overdue(OVERDUE_AFTER));
        assert!(leaf.open(&member.seal(0, |bytes| bytes.push(1), now), Way::Hub, &mut got, now));
        assert!(!leaf.is_overdue(OVERDUE_AFTER) && member.take_owed(OVERDUE_AFTER).is_none());
        assert_eq!((leaf.take_owed(now), leaf.take_owed(CONFIRM_AFTER)), (None, Some(1)));
        assert_eq!(got, [&b"a sealed bid"[..], &[1]]);
    }
}
