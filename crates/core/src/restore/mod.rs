//! What keeps old disks from bringing back a committee that has been replaced.

pub(crate) mod backup;
pub(crate) mod decrees;
pub(crate) mod inquiry;
pub(crate) mod leaps;

pub(crate) struct Restore {
    pub vouched: bool,
    pub decrees: decrees::Decrees,
    pub leaps: leaps::Leaps,
    /// See [`inquiry`].
    pub is_inquiring: bool,
}
