//! A reader's proof of its key.

use crate::codec::{DecodeError, decode, encode};
use crate::ids::{Domain, Hash, NsId, PublicKey, Time};
use crate::signature::{Claim, Purpose, SecretKey, Signature};
use crate::wire::Query;
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, io, str::FromStr};

/// Lets its bearer read one namespace as `key`, within its scope, until it expires. As text it fits in a URL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token {
    scope: Scope,
    pub key: PublicKey,
    pub expires: Time,
    pub signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Scope {
    Any,
    /// The query that it is sent with.
    Sent,
    Query(Query),
}

impl Token {
    /// For handing to somebody else.
    pub fn sign(reader: &SecretKey, ns: NsId, expires: Time) -> Self {
        let signature = reader.sign(Purpose::Token, &digest(ns, expires, Scope::Any));
        Self { scope: Scope::Any, key: reader.public(), expires, signature }
    }

    /// For sending with one query, so that whoever carries it can read nothing else.
    pub fn sign_for(reader: &SecretKey, ns: NsId, expires: Time, query: Query) -> Self {
        let signature = reader.sign(Purpose::Token, &digest(ns, expires, Scope::Query(query)));
        Self { scope: Scope::Sent, key: reader.public(), expires, signature }
    }

    /// Names the query that it came with. Only then can it be checked, or go on with a part of that query.
    pub fn sent_with(self, query: Query) -> Self {
        if self.scope == Scope::Sent { Self { scope: Scope::Query(query), ..self } } else { self }
    }

    /// Whether it was made for one query, and so shows nothing of whoever carries it.
    pub fn is_scoped(&self) -> bool {
        self.scope != Scope::Any
    }

    /// Whether `query` asks for no more than was signed for.
    pub fn covers(&self, query: Query) -> bool {
        let Scope::Query(signed) = self.scope else { return self.scope == Scope::Any };
        match (signed.plain(), query.plain()) {
            (Query::Read { from: first, limit: most }, Query::Read { from, limit }) => {
                first <= from && limit <= most && from - first <= (most - limit).into()
            }
            (signed, query) => signed == query,
        }
    }

    pub fn claim(&self, ns: NsId) -> Claim {
        Claim {
            key: self.key,
            purpose: Purpose::Token,
            digest: digest(ns, self.expires, self.scope),
            signature: self.signature,
        }
    }
}

fn digest(ns: NsId, expires: Time, scope: Scope) -> Hash {
    match scope {
        Scope::Any => Hash::of(Domain::Token, &(ns, expires)),
        _ => Hash::of(Domain::Token, &(ns, expires, scope)),
    }
}

/// The scope stands in the place of the key's type.
impl BorshSerialize for Token {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.scope, self.key.0, self.expires, self.signature).serialize(writer)
    }
}

impl BorshDeserialize for Token {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (scope, key, expires, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { scope, key: PublicKey(key), expires, signature })
    }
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
as_text!(crate::UsageReport);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_changed_bit_widens_a_token() {
        let (ns, read) = (NsId([7; 32]), |from, limit| Query::Read { from, limit });
        let sent = Token::sign_for(&SecretKey::from_seed([1; 32]), ns, Time(9), read(5, 3));
        let gives = |token: Token, query| {
            let token = token.sent_with(query);
            token.covers(query) && token.claim(ns).holds()
        };
        let named = sent.sent_with(read(5, 3));
        assert!(gives(sent, read(5, 3)) && gives(named, Query::Fill { from: 6, limit: 2 }));
        let others = [read(4, 2), read(6, 3), read(5, 7), read(u64::MAX, 3), Query::Follow];
        for token in [sent, named] {
            let flipped = (0..encode(&token).len() * 8).filter_map(|bit| {
                let mut bytes = encode(&token);
                bytes[bit / 8] ^= 1 << (bit % 8);
                decode::<Token>(&bytes).ok().inspect(|other| assert_eq!(encode(other), bytes))
            });
            for token in flipped.chain([token]) {
                assert!(others.iter().all(|query| !gives(token, *query)));
            }
        }
    }
}
