//! What must be in the log before a write.
//!
//! An automatic ID that a client has just drawn is saved by that client or by nobody, so naming it is enough. A name
//! is not like that: an earlier run, or another holder of the key, may save it with none of the writes before it. So
//! a writer gives each signing of such an ID a nonce, and the next write names the ID and the nonce.
//!
//! A recovery gives numbers again, so a write that names a number also names the era in which its signers saw it.
//! It does so in its nonce, which leaves it readable by every client that can read a recovered namespace.
//! A change that was planned from a [`Reading`] names that in its nonce too.

use crate::decree::Era;
use crate::ids::{Domain, Hash, Seq};
use crate::limits;
use crate::policy::{Change, Grants};
use crate::seen::IdKey;
use crate::write::{Action, Author, Fingerprint, WriteId};
use borsh::{BorshDeserialize, BorshSerialize};

/// No log reaches this number, the largest that JavaScript holds exactly.
const NEVER_REACHED: Seq = (1 << 53) - 1;
/// A nonce of this plus an era names that era. Any other order names era 0.
const ERA_NONCES: u64 = u64::from_be_bytes(*b"inera\0\0\0");
/// The first byte of a nonce that names a [`Reading`]. The next is the lowest of its era, and the rest is its number.
const READING_NONCES: u64 = b'r' as u64;
const READING_SEQ_BITS: u32 = 48;

/// How far a namespace's policy had come when a client read it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reading {
    /// That of its last `Resume`.
    pub era: Era,
    pub seq: Seq,
}

impl Reading {
    fn nonce(self) -> u64 {
        let first = READING_NONCES << 8 | u64::from(self.era % 256);
        first << READING_SEQ_BITS | self.seq.min((1 << READING_SEQ_BITS) - 1)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Order {
    Free,
    /// The same author must have saved this ID, by any signing.
    After(WriteId),
    /// A later write can wait for this very signing, by its `nonce`. A signing that is answered as a duplicate is
    /// not in the log, and lets no such write land.
    Signing {
        nonce: u64,
        after: Option<Box<Predecessor>>,
    },
    Since(Box<Since>),
}

/// Says that a grant's signers knew of the entries up to `seq`, so it may give back what those withdrew. In a
/// resumption or a takeover, it is [the last entry that was kept](crate::Body::kept).
///
/// It is no part of the grant's content, so a grant that is signed again with it is still the same write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Since {
    pub era: Era,
    pub seq: Seq,
    /// As [`Order::After`].
    pub after: Option<WriteId>,
}

/// An earlier write by the same author.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Predecessor {
    pub id: WriteId,
    /// The nonce of the one signing that counts. Without it, any does.
    pub signing: Option<u64>,
}

// The box keeps an ordinary write as small in memory as one that can only name an ID.
const _: () = assert!(size_of::<Order>() == size_of::<Option<WriteId>>());

impl Order {
    pub fn in_era(era: Era, after: Option<WriteId>) -> Self {
        match era {
            0 => after.into(),
            _ => Self::Signing {
                nonce: ERA_NONCES + u64::from(era),
                after: after.map(|id| Box::new(Predecessor { id, signing: None })),
            },
        }
    }

    /// For a grant whose signers knew of the entries of `era` up to `seq`. No withdrawal is entry 0.
    pub fn knowing(era: Era, seq: Seq, after: Option<WriteId>) -> Self {
        if seq == 0 { Self::in_era(era, after) } else { Self::Since(Box::new(Since { era, seq, after })) }
    }

    /// For a change that names no number, and must not land once its reading is out of date.
    pub fn planned_from(reading: Reading) -> Self {
        Self::Signing { nonce: reading.nonce(), after: None }
    }

    /// Whether it names a reading from before this entry, or of another era.
    pub fn has_missed(&self, entry: Reading) -> bool {
        self.nonce().is_some_and(|named| {
            let is_same_era = named >> READING_SEQ_BITS == entry.nonce() >> READING_SEQ_BITS;
            named >> (READING_SEQ_BITS + 8) == READING_NONCES && !(is_same_era && named >= entry.nonce())
        })
    }

    /// The last entry that a grant's signers say they knew of.
    pub fn since(&self) -> Option<Seq> {
        if let Self::Since(since) = self { Some(since.seq) } else { None }
    }

    /// The era whose numbers the write names.
    pub fn era(&self) -> Era {
        if let Self::Since(since) = self {
            return since.era;
        }
        let era = self.nonce().and_then(|nonce| Era::try_from(nonce.checked_sub(ERA_NONCES)?).ok());
        era.filter(|era| *era <= limits::ERA).unwrap_or(0)
    }

    pub fn predecessor(&self) -> Option<Predecessor> {
        match self {
            Self::Free => None,
            Self::After(id) => Some(Predecessor { id: *id, signing: None }),
            Self::Signing { after, .. } => after.as_deref().copied(),
            Self::Since(since) => since.after.map(|id| Predecessor { id, signing: None }),
        }
    }

    /// The nonce by which a later write can name this signing.
    pub fn nonce(&self) -> Option<u64> {
        if let Self::Signing { nonce, .. } = self { Some(*nonce) } else { None }
    }
}

impl From<Option<WriteId>> for Order {
    fn from(after: Option<WriteId>) -> Self {
        after.map_or(Self::Free, Self::After)
    }
}

impl Action {
    /// Whether a write with this action must name its era.
    pub fn needs_era(&self, expect_seq: Option<Seq>) -> bool {
        self.last_named(expect_seq) > 0 || matches!(self.changes(), [Change::Recover(_)])
    }

    /// The last entry that the signers of a write vouch for: they drop it, let its grants stand, or follow it
    /// directly. It is 0 if the write means the same in every era.
    pub fn last_named(&self, expect_seq: Option<Seq>) -> Seq {
        let [by_change, by_turn] = self.named(expect_seq);
        by_change.max(by_turn)
    }

    /// Those of the entries that it vouches for which its signers gave by number. A deletion gives none.
    pub fn numbers(&self, expect_seq: Option<Seq>) -> impl Iterator<Item = Seq> + use<> {
        let [by_change, by_turn] = self.named(expect_seq);
        let is_deletion = matches!(self.changes(), [Change::Delete]);
        [if is_deletion { 0 } else { by_change }, by_turn].into_iter().filter(|seq| *seq > 0)
    }

    fn named(&self, expect_seq: Option<Seq>) -> [Seq; 2] {
        let by_change = match self.changes() {
            // It only asks about its ID.
            _ if matches!(expect_seq, Some(0 | NEVER_REACHED..)) => return [0; 2],
            // It has an era of its own.
            [Change::Resume { .. }] => return [0; 2],
            [Change::Trim { floor }] => floor.saturating_sub(1),
            [Change::Delete] => Seq::MAX,
            [Change::Revoke { grants: Grants::FallAfter(last), .. }] => *last,
            _ => 0,
        };
        [by_change, expect_seq.map_or(0, |seq| seq - 1)]
    }
}

impl Predecessor {
    /// Where it is filed once it is saved.
    pub fn key(&self, author: Author) -> IdKey {
        let key = self.id.key(author);
        self.signing.map_or(key, |nonce| key.of_signing(nonce))
    }
}

impl IdKey {
    /// Where one signing of this ID is filed. An ID lands once, so this is filed at most once too.
    pub(crate) fn of_signing(self, nonce: u64) -> Self {
        Self {
            fingerprint: Fingerprint(Hash::of(Domain::Signing, &(self.fingerprint, nonce)).short()),
            ..self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NotYet, encode};

    #[test]
    fn clients_of_0_5_0_can_decode_what_eras_add() {
        for era in [1, limits::ERA] {
            let order = Order::in_era(era, None);
            assert_eq!((encode(&order)[0], order.era()), (2, era));
        }
        assert_eq!(encode(&NotYet::OtherEra), [10]);
        for nonce in [1, ERA_NONCES - 1, ERA_NONCES + u64::from(limits::ERA) + 1, u64::MAX] {
            assert_eq!(Order::Signing { nonce, after: None }.era(), 0);
        }
    }
}
