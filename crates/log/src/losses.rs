//! What becomes of each kind of change that a backup shows and a recovery has to leave out.
//!
//! These matches have no wildcard, so a new kind or setting must say which it is.

use keelway_format::{Change, Setting};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    /// Its absence gives nobody a right and drops no data, and the owners can make it again at any time.
    Lapses,
    /// A plain resumption repeats it.
    IsRepeated,
    /// It is repeated unless it would close the namespace, whose last data may be lost too. The namespace then stays
    /// shut until its owners say whether it is closed.
    MayClose,
}

impl Loss {
    pub fn of(change: &Change) -> Self {
        use Change::*;
        match change {
            Grant { .. } | GrantRoles { .. } | AppGrant { .. } | Resume { .. } => Self::Lapses,
            // It may follow a snapshot that is lost too. A plan names the one trim that its seed needs.
            Trim { .. } => Self::Lapses,
            Revoke { .. } | Withdraw { .. } | SetOverseers { .. } => Self::IsRepeated,
            SetOwners(_) | Recover(_) | Delete => Self::IsRepeated,
            Close => Self::MayClose,
            Set(_) | SetPublic(_) | SetOpen(_) | SetRecovery(_) | CloseAt(_) | SetRetention(_)
            | SetPlacement(_) => change.settings().iter().map(Self::of_setting).max().unwrap_or(Self::Lapses),
        }
    }

    /// That of a setting which is the last word on its field.
    pub fn of_setting(setting: &Setting) -> Self {
        use Setting::*;
        match setting {
            Public(true) | Open(true) => Self::Lapses,
            Public(false) | Open(false) | Recovery(_) | App(_) | Batches(_) | Withdrawals(_) => {
                Self::IsRepeated
            }
            MaxPayload(_) | WritesPerKey(_) | BytesPerKey(_) | MaxAge(_) | MaxBytes(_) => Self::IsRepeated,
            OwnCommittee(_) | Members(_) | Sites(_) => Self::IsRepeated,
            CloseAt(_) | Extend(_) | CloseBy(_) => Self::MayClose,
        }
    }
}
