//! Hashes, keys and numbers. As text, all the byte strings are hexadecimal. A key also has a [printed form](crate::Printed).

use crate::codec::invalid;
use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};
use std::{fmt, io, str::FromStr};

/// An entry's number, from 1. A namespace's size is the number of its last entry.
pub type Seq = u64;

/// Milliseconds since the Unix epoch.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Time(pub u64);

impl Time {
    #[must_use]
    pub fn plus_ms(self, ms: u64) -> Self {
        Self(self.0.saturating_add(ms))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ParseIdError {
    #[error("{what} is {digits} hexadecimal digits")]
    NotDigits { what: &'static str, digits: usize },
    #[error("a public key is kw1 and 58 more characters, or 64 hexadecimal digits")]
    NotKey,
    #[error("the key fails its checksum, so a character is wrong, missing or extra")]
    Checksum,
}

macro_rules! hex_id {
    ($(#[$meta:meta])* $name:ident, $bytes:literal, $what:literal) => {
        hex_id! {
            $(#[$meta])* $name, $bytes, otherwise |_| Err(ParseIdError::NotDigits { what: $what, digits: 2 * $bytes })
        }
    };
    // `$other` parses any text that is not the digits.
    ($(#[$meta:meta])* $name:ident, $bytes:literal, otherwise $other:expr) => {
        $(#[$meta])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $bytes]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut digits = [0; 2 * $bytes];
                hex::encode_to_slice(self.0, &mut digits).expect("each byte has room for two digits");
                f.pad(str::from_utf8(&digits).expect("digits are ASCII"))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&hex::encode(&self.0[..4]))
            }
        }

        impl FromStr for $name {
            type Err = ParseIdError;
            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                hex::FromHex::from_hex(text).map(Self).or_else(|_| ($other)(text))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as serde::Deserialize>::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}

hex_id! {
    /// A SHA-256 hash.
    #[derive(BorshSerialize, BorshDeserialize)]
    Hash, 32, "a hash"
}
hex_id! {
    /// The hash of a namespace's first policy. The roster's is the network ID.
    #[derive(BorshSerialize, BorshDeserialize)]
    NsId, 32, "an ID"
}
hex_id! {
    /// Drawn when a data folder is made, so that an empty disk cannot pass for the one before it.
    #[derive(BorshSerialize, BorshDeserialize)]
    DiskId, 16, "a disk identity"
}
hex_id! {
    /// An Ed25519 public key. It is encoded after a byte that names the key type.
    PublicKey, 32, otherwise crate::key_text::parse_printed
}

const ED25519: u8 = 0;

impl BorshSerialize for PublicKey {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (ED25519, self.0).serialize(writer)
    }
}

impl BorshDeserialize for PublicKey {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match BorshDeserialize::deserialize_reader(reader)? {
            (ED25519, key) => Ok(Self(key)),
            _ => Err(invalid("unknown key type")),
        }
    }
}

/// The first byte of everything that is hashed, so that no two kinds of value share a hash.
/// RFC 6962 fixes the first two.
#[derive(Clone, Copy)]
pub(crate) enum Domain {
    Leaf = 0,
    Node = 1,
    FirstPolicy = 2,
    Payload = 3,
    Body = 4,
    Write = 5,
    Content = 6,
    Identity = 7,
    PolicyChain = 8,
    Item = 9,
    Statement = 10,
    Invitation = 11,
    Token = 12,
    Owners = 13,
    Name = 14,
    Weights = 15,
    Ticket = 16,
    Move = 17,
    Signing = 20,
    Call = 24,
    Answer = 25,
    AppInvitation = 26,
    Stop = 41,
    LapsingTicket = 43,
    Usage = 44,
    Seal = 54,
    LostLabel = 60,
    LostCheck = 61,
    LostStream = 62,
    Link = 70,
    Batch = 71,
    BatchLeaf = 72,
    Salt = 73,
    SaltDigest = 74,
    Span = 75,
}

impl Hash {
    /// SHA-256 of the domain's byte and the value's encoding.
    pub(crate) fn of(domain: Domain, value: &(impl BorshSerialize + ?Sized)) -> Self {
        struct Sink(Sha256);
        impl io::Write for Sink {
            fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
                self.0.update(bytes);
                Ok(bytes.len())
            }
            fn flush(&mut self) -> io::Result<()> {
                Ok(())
            }
        }
        let mut sink = Sink(Sha256::new_with_prefix([domain as u8]));
        value.serialize(&mut sink).expect("hashing cannot fail");
        Self(sink.0.finalize().into())
    }

    /// The first `N` bytes.
    pub fn short<const N: usize>(&self) -> [u8; N] {
        std::array::from_fn(|i| self.0[i])
    }
}
