//! Faults of this node's own disk. None of them says anything about a write.

use keelway_format::{DecodeError, Seq};
use std::io;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the disk failed: {0}. Check the device and the data folder, then start the node again")]
    Io(String),
    #[error(
        "the data folder is damaged: {0}. If `keelway status` shows that every committee has a quorum without this node, start it with --new-disk: it sets its data aside, and copies it anew from the other members"
    )]
    Damaged(String),
    #[error(
        "the disk is full, or has no inodes or quota left (see `df`, `df -i` and `quota`). Make room outside the data folder, then start the node again"
    )]
    Full,
    #[error(
        "the data folder holds no data. Check its path, and that its disk is mounted. If the data is lost, start the node with --new-disk"
    )]
    Empty,
    #[error("the data folder already holds a node's data. Choose an empty folder")]
    NotEmpty,
    #[error("another process is using the data folder {0}. Stop it, or choose another folder")]
    Locked(String),
    #[error(
        "the data folder is in format {0}, which this version cannot read. Run the version that wrote it"
    )]
    Version(u32),
    #[error(
        "the data folder is at version {found}, and this release speaks up to version {spoken}. The data is sound: install a later release"
    )]
    Raised { found: u16, spoken: u16 },
    #[error("the entries below {floor} have been trimmed. Read from {floor} on")]
    Trimmed { floor: Seq },
    #[error(
        "a batch that this node may have acknowledged before its restart now fails its check ({0}). Start the node again, and it will drop the batch and rejoin its committees. If its version has just changed, report this"
    )]
    Renounced(&'static str),
    /// The caller asked for entries that are not here, or left a gap.
    #[error("the store does not hold {0}")]
    Absent(String),
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Io(error.to_string()),
        }
    }
}

impl From<DecodeError> for StoreError {
    fn from(error: DecodeError) -> Self {
        Self::Damaged(error.to_string())
    }
}
