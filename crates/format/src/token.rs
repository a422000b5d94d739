//! A reader's proof of its key.

use crate::codec::{DecodeError, decode, encode};
use crate::ids::{Domain, Hash, NsId, PublicKey, Time};
use crate::signature::{Claim, Purpose, SecretKey, Signature};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, str::FromStr};

/// Lets its bearer read one namespace as `key` until it expires. As text it fits in a URL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Token {
    pub key: PublicKey,
    pub expires: Time,
    pub signature: Signature,
}

impl Token {
    pub fn sign(reader: &SecretKey, ns: NsId, expires: Time) -> Self {
        Self { key: reader.public(), expires, signature: reader.sign(Purpose::Token, &digest(ns, expires)) }
    }

    pub fn claim(&self, ns: NsId) -> Claim {
        Claim {
            key: self.key,
            purpose: Purpose::Token,
            digest: digest(ns, self.expires),
            signature: self.signature,
        }
    }
}

fn digest(ns: NsId, expires: Time) -> Hash {
    Hash::of(Domain::Token, &(ns, expires))
}

/// The encoding in URL-safe Base64, for what people pass from hand to hand.
macro_rules! as_text {
    ($name:ty) => {
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&URL_SAFE_NO_PAD.encode(encode(self)))
            }
        }

        impl FromStr for $name {
            type Err = DecodeError;
            fn from_str(text: &str) -> Result<Self, DecodeError> {
                decode(&URL_SAFE_NO_PAD.decode(text).map_err(|error| DecodeError(error.to_string()))?)
            }
        }
    };
}

as_text!(Token);
as_text!(crate::ticket::Ticket);
as_text!(crate::Invitation);
