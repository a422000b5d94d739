//! The shape that nearly every write has, read and written without the general codec.

use crate::{
    Action, Body, DecodeError, NsId, Order, Payload, PublicKey, Signature, Signers, Time, Write, WriteId,
    encode_into,
};
use borsh::BorshDeserialize;
use bytes::Bytes;

/// The bytes before a plain write's payload, and after it.
const BEFORE: usize = 57;
const AFTER: usize = 99;

/// A write with an automatic ID, one signer and a payload, and nothing else.
pub struct Plain<'a> {
    pub ns: &'a [u8; 32],
    pub deadline: u64,
    pub nonce: u64,
    pub payload: &'a [u8],
    pub key: &'a [u8; 32],
    pub signature: &'a [u8; 64],
}

#[inline]
fn at<const N: usize>(bytes: &[u8], start: usize) -> &[u8; N] {
    bytes[start..].first_chunk().expect("each field lies within its part")
}

impl<'a> Plain<'a> {
    #[inline]
    pub fn of(write: &'a Write) -> Option<Self> {
        match (&write.body, &write.signers) {
            (
                Body {
                    ns,
                    id: WriteId::Auto { deadline, nonce },
                    order: Order::Free,
                    expect_seq: None,
                    action: Action::Data { payload: Payload::Bytes(payload), invitation: None },
                },
                Signers::Key(key, signature),
            ) => Some(Self {
                ns: &ns.0,
                deadline: deadline.0,
                nonce: *nonce,
                payload,
                key: &key.0,
                signature: &signature.0,
            }),
            _ => None,
        }
    }

    /// Takes the first write off `bytes`, if it is whole and plain. The zeros are the first variants, the type of key
    /// and the absent options.
    #[inline]
    pub fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let (before, rest) = bytes.split_first_chunk::<BEFORE>()?;
        let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*at(before, 53)) as usize)?;
        let (after, rest) = rest.split_first_chunk::<AFTER>()?;
        (before[32] == 0 && *at(before, 49) == [0; 4] && *at(after, 0) == [0; 3]).then(|| {
            *bytes = rest;
            let [deadline, nonce] =
                [u64::from_le_bytes(*at(before, 33)), u64::from_le_bytes(*at(before, 41))];
            Self { ns: at(before, 0), deadline, nonce, payload, key: at(after, 3), signature: at(after, 35) }
        })
    }

    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.reserve(self.encoded_len());
        out.extend_from_slice(self.ns);
        out.push(0);
        out.extend_from_slice(&self.deadline.to_le_bytes());
        out.extend_from_slice(&self.nonce.to_le_bytes());
        out.extend_from_slice(&((self.payload.len() as u64) << 32).to_le_bytes());
        out.extend_from_slice(self.payload);
        out.extend_from_slice(&[0; 3]);
        out.extend_from_slice(self.key);
        out.extend_from_slice(self.signature);
    }

    #[inline]
    pub fn encoded_len(&self) -> usize {
        BEFORE + self.payload.len() + AFTER
    }
}

impl Write {
    /// Takes the first write off `rest`, which is a part of `whole`. A plain write's payload is not copied, and keeps
    /// all of `whole` in memory.
    #[inline]
    pub fn take(rest: &mut &[u8], whole: &Bytes) -> Result<Self, DecodeError> {
        let Some(Plain { ns, deadline, nonce, payload, key, signature }) = Plain::take(rest) else {
            return Ok(Self::deserialize(rest)?);
        };
        let id = WriteId::Auto { deadline: Time(deadline), nonce };
        let body = Body::new(NsId(*ns), id, Action::data(whole.slice_ref(payload)));
        Ok(Self { body, signers: Signers::Key(PublicKey(*key), Signature(*signature)) })
    }

    /// Appends the write's encoding.
    pub fn put(&self, out: &mut Vec<u8>) {
        match Plain::of(self) {
            Some(plain) => plain.encode(out),
            None => encode_into(self, out),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::{SecretKey, encode};

    /// Runs of plain writes, with one of each other shape between them.
    pub fn mixed_writes(count: u64) -> Vec<Write> {
        let write = |nonce: u64| {
            let (key, id) =
                (SecretKey::from_seed([nonce as u8; 32]), WriteId::Auto { deadline: Time(7), nonce });
            let len = if nonce % 50 < 3 { 700 * (nonce % 50) } else { 64 };
            let body = Body::new(NsId([9; 32]), id, Action::data(vec![nonce as u8; len as usize]));
            match nonce % 50 {
                3 => Body { id: WriteId::from_text("name", Time(7)), ..body }.sign(&key),
                4 => Body { order: Order::After(id), ..body }.sign(&key),
                5 => Body { expect_seq: Some(0), ..body }.sign(&key),
                6 => body.clone().with_shares(vec![body.share(&key)]),
                7 => body.sign(&key).stripped(),
                8 => Body { action: Action::batch(["a", "", "bc"]), ..body }.sign(&key),
                _ => body.sign(&key),
            }
        };
        (0..count).map(write).collect()
    }

    #[test]
    fn the_short_way_agrees_with_the_codec_on_every_shape_cut_and_changed_byte() {
        for write in mixed_writes(9) {
            let mut bytes = Vec::new();
            write.put(&mut bytes);
            assert_eq!((&bytes, bytes.len()), (&encode(&write), write.encoded_len()));
            for at in 0..bytes.len() {
                let mut changed = bytes.clone();
                changed[at] ^= 1;
                for whole in [changed, bytes[..=at].to_vec()].map(Bytes::from) {
                    let (mut short, mut long) = (&whole[..], &whole[..]);
                    let taken = Write::take(&mut short, &whole).ok().map(|write| (write, short));
                    assert_eq!(taken, Write::deserialize(&mut long).ok().map(|write| (write, long)));
                }
            }
        }
    }
}
