//! The single fields of a policy that a change can set.
//!
//! To add a setting, append a variant to [`Setting`]. The compiler then asks for its name, its words, its limits,
//! the rank that it needs and its effect. A client that is written in another language appends the same variant.

use crate::ids::{Hash, NsId, Time};
use crate::limits;
use crate::policy::{Change, Placement, Retention};
use crate::rate::Rate;
use borsh::{BorshDeserialize, BorshSerialize};
use std::{borrow::Cow, fmt, mem::discriminant, time::Duration};

/// One field of a policy, with its new value. As JSON it has the name that a policy's summary gives it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Setting {
    /// Whether anybody may read.
    Public(bool),
    /// Whether any key that isn't revoked may write data.
    Open(bool),
    /// No data stamped at or after this time. It can be moved until it has passed.
    CloseAt(Option<Time>),
    /// The [`crate::Owners::commitment`] of those who may recover the namespace.
    Recovery(Option<Hash>),
    /// [`Retention::max_age_ms`].
    MaxAge(Option<u64>),
    /// [`Retention::max_bytes`].
    MaxBytes(Option<u64>),
    /// [`Placement::own_committee`].
    OwnCommittee(bool),
    /// [`Placement::members`].
    Members(Option<u8>),
    /// [`Placement::sites`].
    Sites(#[borsh(deserialize_with = "crate::codec::short_list")] Vec<String>),
    /// The most bytes in one payload.
    MaxPayload(Option<u32>),
    /// How many data writes each key may make.
    WritesPerKey(Option<Rate>),
    /// How many bytes of payload each key may write.
    BytesPerKey(Option<Rate>),
    /// [`crate::Closing::extend_ms`].
    Extend(Option<u64>),
    /// [`crate::Closing::close_by`].
    CloseBy(Option<Time>),
    /// The catalog of the app whose invitations count here.
    App(Option<NsId>),
    /// Whether writers may send [atomic batches](crate::AtomicBatch), which older clients cannot read.
    Batches(bool),
    /// Whether keys may leave, and inviters [withdraw](crate::Change::Withdraw) roles. Older clients cannot read that.
    Withdrawals(bool),
}

impl Setting {
    /// Whether both set the same field.
    pub fn is_like(&self, other: &Self) -> bool {
        discriminant(self) == discriminant(other)
    }

    /// The field's name in JSON.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Public(_) => "public",
            Self::Open(_) => "open",
            Self::CloseAt(_) => "close_at",
            Self::Recovery(_) => "recovery",
            Self::MaxAge(_) => "max_age_ms",
            Self::MaxBytes(_) => "max_bytes",
            Self::OwnCommittee(_) => "own_committee",
            Self::Members(_) => "members",
            Self::Sites(_) => "sites",
            Self::MaxPayload(_) => "max_payload",
            Self::WritesPerKey(_) => "writes_per_key",
            Self::BytesPerKey(_) => "bytes_per_key",
            Self::Extend(_) => "extend_ms",
            Self::CloseBy(_) => "close_by",
            Self::App(_) => "app",
            Self::Batches(_) => "batches",
            Self::Withdrawals(_) => "withdrawals",
        }
    }

    /// Its value, if that is a time.
    pub fn time(&self) -> Option<Time> {
        if let Self::CloseAt(time) | Self::CloseBy(time) = self { *time } else { None }
    }

    /// Whether the value is within the format's limits.
    pub(crate) fn fits(&self) -> bool {
        match self {
            Self::Members(members) => matches!(members, None | Some(3 | 5 | 7)),
            Self::Sites(sites) => {
                sites.len() <= limits::MEMBERS && sites.iter().all(|site| site.len() <= limits::NAME_BYTES)
            }
            Self::MaxPayload(bytes) => bytes.is_none_or(|bytes| bytes as usize <= limits::PAYLOAD_BYTES),
            Self::WritesPerKey(rate) | Self::BytesPerKey(rate) => {
                rate.is_none_or(|rate| rate.amount > 0 && rate.per_ms > 0)
            }
            Self::Extend(ms) => *ms != Some(0),
            Self::Batches(_) | Self::Withdrawals(_) => true,
            Self::Public(_) | Self::Open(_) | Self::OwnCommittee(_) | Self::CloseBy(_) | Self::App(_) => true,
            Self::CloseAt(_) | Self::Recovery(_) | Self::MaxAge(_) | Self::MaxBytes(_) => true,
        }
    }
}

/// The value alone.
impl serde::Serialize for Setting {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use serde::Serialize as Json;
        match self {
            Self::Public(on)
            | Self::Open(on)
            | Self::OwnCommittee(on)
            | Self::Batches(on)
            | Self::Withdrawals(on) => Json::serialize(on, serializer),
            Self::MaxPayload(bytes) => Json::serialize(bytes, serializer),
            Self::WritesPerKey(rate) | Self::BytesPerKey(rate) => Json::serialize(rate, serializer),
            Self::App(app) => Json::serialize(app, serializer),
            Self::CloseAt(time) | Self::CloseBy(time) => {
                Json::serialize(&time.map(|time| time.to_string()), serializer)
            }
            Self::Recovery(commitment) => Json::serialize(commitment, serializer),
            Self::MaxAge(limit) | Self::MaxBytes(limit) | Self::Extend(limit) => {
                Json::serialize(limit, serializer)
            }
            Self::Members(members) => Json::serialize(members, serializer),
            Self::Sites(sites) => Json::serialize(&Some(sites).filter(|all| !all.is_empty()), serializer),
        }
    }
}

/// What it does, in words.
impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Public(true) => f.write_str("let anybody read"),
            Self::Public(false) => f.write_str("let only granted keys read"),
            Self::Open(true) => f.write_str("let any key that isn't revoked write"),
            Self::Open(false) => f.write_str("let only granted keys write"),
            Self::CloseAt(Some(time)) => write!(f, "close at {time}"),
            Self::CloseAt(None) => f.write_str("clear the closing time"),
            Self::Recovery(Some(commitment)) => write!(f, "allow recovery by commitment {commitment}"),
            Self::Recovery(None) => f.write_str("allow no recovery"),
            Self::MaxAge(Some(ms)) => {
                write!(f, "keep data for {}", humantime::format_duration(Duration::from_millis(*ms)))
            }
            Self::MaxAge(None) => f.write_str("keep data of any age"),
            Self::MaxBytes(Some(bytes)) => write!(f, "keep data up to {bytes} bytes"),
            Self::MaxBytes(None) => f.write_str("keep data of any size"),
            Self::OwnCommittee(true) => f.write_str("ask for its own committee"),
            Self::OwnCommittee(false) => f.write_str("ask for a shared committee"),
            Self::Members(Some(members)) => write!(f, "ask for {members} members"),
            Self::Members(None) => f.write_str("ask for the network's number of members"),
            Self::Sites(sites) if sites.is_empty() => f.write_str("ask for members at any site"),
            Self::Sites(sites) => write!(f, "ask for members at {sites:?}"),
            Self::MaxPayload(Some(bytes)) => write!(f, "limit each payload to {bytes} bytes"),
            Self::MaxPayload(None) => f.write_str("take payloads of any size"),
            Self::WritesPerKey(Some(rate)) => rate.describe("writes", f),
            Self::WritesPerKey(None) => f.write_str("take any number of writes from a key"),
            Self::BytesPerKey(Some(rate)) => rate.describe("bytes", f),
            Self::BytesPerKey(None) => f.write_str("take any number of bytes from a key"),
            Self::Extend(Some(ms)) => {
                write!(
                    f,
                    "stay open for {} after data",
                    humantime::format_duration(Duration::from_millis(*ms))
                )
            }
            Self::Extend(None) => f.write_str("let no data extend the closing time"),
            Self::CloseBy(Some(time)) => write!(f, "close by {time} at the latest"),
            Self::CloseBy(None) => f.write_str("clear the latest closing time"),
            Self::App(Some(app)) => write!(f, "take the invitations of app {app}"),
            Self::App(None) => f.write_str("take no app's invitations"),
            Self::Batches(true) => f.write_str("take batches"),
            Self::Batches(false) => f.write_str("take no batches"),
            Self::Withdrawals(true) => f.write_str("let keys leave, and inviters withdraw roles"),
            Self::Withdrawals(false) => f.write_str("let only owners and admins withdraw roles"),
        }
    }
}

impl Change {
    /// The one change that sets these fields and no others. It is malformed if they are none, or hold a field twice.
    ///
    /// A lone setting that has a variant of its own takes that, so every client and release spells it alike.
    pub fn set(settings: impl IntoIterator<Item = Setting>) -> Self {
        let mut settings = Vec::from_iter(settings);
        settings.sort();
        match settings[..] {
            [Setting::Public(public)] => Self::SetPublic(public),
            [Setting::Open(open)] => Self::SetOpen(open),
            [Setting::CloseAt(time)] => Self::CloseAt(time),
            [Setting::Recovery(commitment)] => Self::SetRecovery(commitment),
            _ => Self::Set(settings),
        }
    }

    /// The fields that this change sets, whichever variant spells it. A grant and the like set none.
    pub fn settings(&self) -> Cow<'_, [Setting]> {
        Cow::Owned(match self {
            Self::Set(settings) => return Cow::Borrowed(settings),
            Self::SetPublic(public) => vec![Setting::Public(*public)],
            Self::SetOpen(open) => vec![Setting::Open(*open)],
            Self::CloseAt(time) => vec![Setting::CloseAt(*time)],
            Self::SetRecovery(commitment) => vec![Setting::Recovery(*commitment)],
            Self::SetRetention(Retention { max_age_ms, max_bytes }) => {
                vec![Setting::MaxAge(*max_age_ms), Setting::MaxBytes(*max_bytes)]
            }
            Self::SetPlacement(Placement { own_committee, members, sites }) => vec![
                Setting::OwnCommittee(*own_committee),
                Setting::Members(*members),
                Setting::Sites(sites.clone()),
            ],
            _ => Vec::new(),
        })
    }

    /// Whether this sets a retention of no time or no bytes. Elsewhere 0 often means no limit, and here it would drop
    /// all data, so clients do not sign it.
    pub fn keeps_nothing(&self) -> bool {
        self.settings().iter().any(|one| matches!(one, Setting::MaxAge(Some(0)) | Setting::MaxBytes(Some(0))))
    }

    /// The closing time that this change sets or clears, if it does.
    pub fn closing_time(&self) -> Option<Option<Time>> {
        self.settings()
            .iter()
            .find_map(|one| if let Setting::CloseAt(time) = one { Some(*time) } else { None })
    }

    /// The recovery commitment that this change sets or clears, if it does.
    pub fn recovery(&self) -> Option<Option<Hash>> {
        self.settings()
            .iter()
            .find_map(|one| if let Setting::Recovery(hash) = one { Some(*hash) } else { None })
    }
}

impl Retention {
    /// This retention with the limits that `change` sets. None if it sets neither.
    pub fn after(self, change: &Change) -> Option<Self> {
        change.settings().iter().fold(None, |so_far, setting| match *setting {
            Setting::MaxAge(max_age_ms) => Some(Self { max_age_ms, ..so_far.unwrap_or(self) }),
            Setting::MaxBytes(max_bytes) => Some(Self { max_bytes, ..so_far.unwrap_or(self) }),
            _ => so_far,
        })
    }
}

impl Placement {
    /// This placement with the parts that `change` sets. None if it sets none.
    pub fn after(&self, change: &Change) -> Option<Self> {
        let mut new = None;
        for setting in change.settings().iter() {
            match setting {
                Setting::OwnCommittee(own) => new.get_or_insert_with(|| self.clone()).own_committee = *own,
                Setting::Members(members) => new.get_or_insert_with(|| self.clone()).members = *members,
                Setting::Sites(sites) => new.get_or_insert_with(|| self.clone()).sites.clone_from(sites),
                _ => {}
            }
        }
        new
    }
}
