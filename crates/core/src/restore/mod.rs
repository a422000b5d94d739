//! What keeps old disks from bringing back a committee that has been replaced.

pub(crate) mod eras;
pub(crate) mod inquiry;

pub(crate) struct Restore {
    pub vouched: bool,
    pub is_restore_confirmed: bool,
    pub eras: eras::Eras,
    /// See [`inquiry`].
    pub is_inquiring: bool,
    /// Set by a copy that has lost its leader, for the inquiry to take.
    pub awaits_objections_until: Option<std::time::Duration>,
}
