//! Why a node does not answer.

use crate::seats::Seats;
use keelway_format::PublicKey;
use serde::Serialize;
use std::fmt;

/// It holds none of the error's own words. A node's operator chooses its URL, and anybody may read the console.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Silence {
    Refused,
    TimedOut,
    NoAddress,
    NoRoute,
    UnknownAuthority,
    BadCertificate,
    OtherKey,
    OtherAnswer,
}

impl Silence {
    /// What came of asking the node `key` for its seats.
    pub fn judge(key: PublicKey, answer: anyhow::Result<Seats>) -> Result<Seats, Self> {
        answer
            .map_err(|error| Self::of(&error))
            .and_then(|seats| (seats.node == key).then_some(seats).ok_or(Self::OtherKey))
    }

    /// The libraries below hand on their errors as text.
    pub fn of(error: &anyhow::Error) -> Self {
        let signs = [
            ("UnknownIssuer", Self::UnknownAuthority),
            ("invalid peer certificate", Self::BadCertificate),
            ("has no certificate", Self::BadCertificate),
            ("another key", Self::OtherKey),
            ("Connection refused", Self::Refused),
            ("failed to lookup", Self::NoAddress),
            ("unreachable", Self::NoRoute),
            ("No route", Self::NoRoute),
            ("does not answer", Self::TimedOut),
            ("timed out", Self::TimedOut),
        ];
        let text = format!("{error:#}");
        signs.into_iter().find(|(sign, _)| text.contains(sign)).map_or(Self::OtherAnswer, |(_, why)| why)
    }
}

impl fmt::Display for Silence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Refused => "the connection is refused, so the node is stopped or listens at another port",
            Self::TimedOut => "no answer comes in time, so the node is frozen, its host is off, or a firewall drops the call",
            Self::NoAddress => "the host's name in its URL does not resolve",
            Self::NoRoute => "there is no route to its address from here",
            Self::UnknownAuthority => {
                "its certificate is from an unknown certificate authority. Add that to this host's authorities or to \
                 SSL_CERT_FILE, or have the node serve its whole chain"
            }
            Self::BadCertificate => "its certificate has expired, is for another name, or is missing",
            Self::OtherKey => "a node with another key answers at its URL",
            Self::OtherAnswer => "something at its URL hangs up, or does not answer as a node does",
        })
    }
}
