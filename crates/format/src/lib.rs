//! Everything that Keelway signs, hashes or sends to a client.
//!
//! There is one binary encoding, [Borsh](https://borsh.io). It is canonical: a value has one
//! encoding, and unknown variants and trailing bytes are refused. This crate proves who said what.
//! Whether they had the right to is `keelway-log`'s question.

mod atomic;
mod certificate;
pub mod challenge;
mod closing;
mod codec;
mod consent;
mod decree;
mod directory;
mod hashes;
mod ids;
mod invitation;
pub mod json;
mod key_text;
pub mod limits;
mod lost;
mod merkle;
mod network;
mod notice;
mod order;
mod outcome;
mod page;
mod plain;
mod policy;
mod prefix;
mod proof;
mod rate;
pub mod recovery;
mod run;
mod seal;
mod seen;
mod setting;
mod signature;
mod stewardship;
mod ticket;
mod token;
mod usage;
pub mod version;
pub mod wire;
mod write;

pub use atomic::AtomicBatch;
pub use certificate::{Certificate, Certified, Head, Item, ProofError, Receipt, Statement};
pub use closing::Closing;
pub use codec::{DecodeError, decode, decode_all, encode, encode_into};
pub use consent::{Consent, Move};
pub use decree::{Decree, DecreeProof, Decreed, Era, ProvenDecree, era_of, first_generation};
pub use directory::{Directory, Handover, Reach};
pub use hashes::item_leaves;
pub use ids::{DiskId, Hash, NsId, ParseIdError, PublicKey, Seq, Time};
pub use invitation::{Expiry, Invitation};
pub use key_text::{NotPublic, Printed};
pub use lost::LostRevocation;
pub use merkle::{Frontier, Leaves, Subtree, leaf_hash, next_policy_hash, subtrees};
pub use network::{Charter, Genesis, Member, NetworkSettings, NodeInfo, Operator};
pub use notice::StopNotice;
pub use order::{Order, Predecessor, Reading, Since};
pub use outcome::{Decline, NotYet, Refusal, Verdict};
pub use page::{Entry, Page, PolicyPage};
pub use plain::Plain;
pub use policy::{Change, FirstPolicy, Grants, Network, Original, Owners, Placement, Retention, Role};
pub use prefix::{ParsePrefixError, Prefix, PrefixMap};
pub use proof::{ItemTree, Proof};
pub use rate::Rate;
pub use run::Run;
pub use seal::{Seal, SealKey};
pub use seen::{Bucket, IdKey, Seen};
pub use setting::Setting;
pub use signature::{
    Claim, Purpose, SecretKey, Signature, backend, signatures_per_millisecond, verifier_is_sound,
    verify_each, verify_every_way,
};
pub use stewardship::Stewardship;
pub use ticket::Ticket;
pub use token::Token;
pub use usage::{Usage, UsageReport};
pub use write::{Action, Author, Body, Fingerprint, Hashed, Payload, Signers, Write, WriteId, check_writes};
