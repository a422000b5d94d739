//! Shrinks runs of encoded writes on their way over one connection.
//!
//! A link between two sites carries every entry of a busy namespace, and its bytes are what a spike runs out of first.
//! Of the 156 bytes that a plain write has beside its payload, only the signature and the nonce are news. The namespace
//! and most of the deadline repeat the write before, and the key has usually crossed the link a moment ago.
//!
//! Unpacking gives back exactly the bytes that were packed, whatever they were. Payloads are copied and never
//! compared, so the length of a message says nothing about what they hold. A general compressor would leak that.

use borsh::BorshDeserialize;
use keelway_format::{DecodeError, Plain, Write};
use std::time::Duration;

/// The two ends remember one key for each value of a key's first two bytes, which takes 2 MiB at each.
const KEY_SLOTS: usize = 1 << 16;
/// They do so only while a connection carries this many writes a second.
const BUSY_WRITES_PER_S: usize = 4096;
/// A member has a table for each of its links, so few slots are in the cache. It fetches those of so many writes at once.
const LOOK_AHEAD: usize = 32;

/// What each packed item starts with. Without `PLAIN`, a length and so many bytes follow.
const PLAIN: u8 = 1;
const NEW_NAMESPACE: u8 = 2;
const KNOWN_KEY: u8 = 4;

fn take<'a, const N: usize>(bytes: &mut &'a [u8]) -> Option<&'a [u8; N]> {
    let (first, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(first)
}

fn put_number(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let [byte] = *take(bytes)?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

fn put_counted(bytes: &[u8], out: &mut Vec<u8>) {
    put_number(bytes.len() as u64, out);
    out.extend_from_slice(bytes);
}

fn take_counted<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = usize::try_from(take_number(bytes)?).ok()?;
    bytes.split_off(..len)
}

/// What both ends of a connection know. Each must see every run, in order.
#[derive(Default)]
struct Memory {
    ns: [u8; 32],
    deadline: u64,
    /// Empty while the connection is not busy.
    keys: Vec<[u8; 32]>,
}

impl Memory {
    fn keep_keys(&mut self, keeps: bool) {
        if keeps == self.keys.is_empty() {
            self.keys = vec![[0; 32]; if keeps { KEY_SLOTS } else { 0 }];
        }
    }

    fn slot(&mut self, start: [u8; 2]) -> Option<&mut [u8; 32]> {
        self.keys.get_mut(usize::from(u16::from_le_bytes(start)))
    }
}

/// The sending end.
#[derive(Default)]
pub struct Packer {
    memory: Memory,
    /// The writes since a time, and whether the second before it was busy.
    writes: (usize, Duration),
    was_busy: bool,
}

impl Packer {
    /// `bytes` should hold encoded writes from `writes_at` on. Whatever else it holds is sent as it is.
    pub fn pack(&mut self, bytes: &[u8], writes_at: usize, now: Duration) -> Vec<u8> {
        let is_busy = self.writes.0 >= BUSY_WRITES_PER_S;
        if now >= self.writes.1 + Duration::from_secs(1) {
            (self.was_busy, self.writes) = (is_busy, (0, now));
        }
        self.memory.keep_keys(is_busy || self.was_busy);
        let (head, mut rest) = bytes.split_at(writes_at.min(bytes.len()));
        let mut out = Vec::with_capacity(bytes.len() + 16);
        out.push(u8::from(!self.memory.keys.is_empty()));
        put_counted(head, &mut out);
        let mut plains = Vec::new();
        while !rest.is_empty() {
            plains.extend(std::iter::from_fn(|| Plain::take(&mut rest)).take(LOOK_AHEAD));
            if !plains.is_empty() {
                self.writes.0 += plains.len();
                // In this short loop, the waits for memory overlap.
                for plain in &plains {
                    std::hint::black_box(
                        self.memory.slot([plain.key[0], plain.key[1]]).map(|slot| slot[0] ^ slot[31]),
                    );
                }
                plains.drain(..).for_each(|plain| self.pack_plain(&plain, &mut out));
                continue;
            }
            let mut after = rest;
            let len = Write::deserialize(&mut after).map_or(rest.len(), |_| rest.len() - after.len());
            out.push(0);
            put_counted(&rest[..len], &mut out);
            rest = &rest[len..];
        }
        out
    }

    fn pack_plain(&mut self, plain: &Plain<'_>, out: &mut Vec<u8>) {
        let memory = &mut self.memory;
        let is_new_namespace = std::mem::replace(&mut memory.ns, *plain.ns) != *plain.ns;
        let slot = memory.slot([plain.key[0], plain.key[1]]);
        let is_known_key = slot.is_some_and(|slot| std::mem::replace(slot, *plain.key) == *plain.key);
        let step = plain.deadline.wrapping_sub(std::mem::replace(&mut memory.deadline, plain.deadline));
        out.push(PLAIN | (u8::from(is_new_namespace) * NEW_NAMESPACE) | (u8::from(is_known_key) * KNOWN_KEY));
        out.extend_from_slice(&plain.ns[..if is_new_namespace { 32 } else { 0 }]);
        // The sign goes to the lowest bit, so that a small step back is a small number too.
        put_number((step << 1) ^ (step.cast_signed() >> 63).cast_unsigned(), out);
        out.extend_from_slice(&plain.nonce.to_le_bytes());
        put_counted(plain.payload, out);
        out.extend_from_slice(&plain.key[..if is_known_key { 2 } else { 32 }]);
        out.extend_from_slice(plain.signature);
    }
}

/// The receiving end.
#[derive(Default)]
pub struct Unpacker(Memory);

impl Unpacker {
    /// The result is never much more than twice as long. After an error the connection must end.
    pub fn unpack(&mut self, packed: &[u8]) -> Result<Vec<u8>, DecodeError> {
        self.try_unpack(packed).ok_or_else(|| DecodeError("packed writes are cut short or damaged".into()))
    }

    fn try_unpack(&mut self, mut packed: &[u8]) -> Option<Vec<u8>> {
        let (memory, mut out, rest) = (&mut self.0, Vec::with_capacity(packed.len() * 3 / 2), &mut packed);
        memory.keep_keys(*take(rest)? == [1]);
        out.extend_from_slice(take_counted(rest)?);
        while let Some(&[flags]) = take(rest) {
            if flags & PLAIN == 0 {
                out.extend_from_slice(take_counted(rest)?);
                continue;
            }
            if flags & NEW_NAMESPACE != 0 {
                memory.ns = *take(rest)?;
            }
            let step = take_number(rest)?;
            memory.deadline = memory.deadline.wrapping_add((step >> 1) ^ (step & 1).wrapping_neg());
            let (nonce, payload) = (u64::from_le_bytes(*take(rest)?), take_counted(rest)?);
            let key = if flags & KNOWN_KEY != 0 { *memory.slot(*take(rest)?)? } else { *take(rest)? };
            if let Some(slot) = memory.slot([key[0], key[1]]) {
                *slot = key;
            }
            let (ns, deadline) = (&memory.ns, memory.deadline);
            Plain { ns, deadline, nonce, payload, key: &key, signature: take(rest)? }.encode(&mut out);
        }
        // A member holds its batches for a while, and counts only their lengths.
        out.shrink_to_fit();
        Some(out)
    }
}
