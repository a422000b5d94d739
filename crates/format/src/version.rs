//! Which clients can read what.
//!
//! A client names the highest version that it knows when it opens its socket. Every reply and every write has the
//! lowest version that can read it, so a node never sends what a client would take for a lie. The matches here have no
//! wildcard: whoever adds a variant must say which version it begins with.

use crate::wire::Reply;
use crate::{Certificate, Change, Decline, NotYet, Order, Page, Plain, Write};
use borsh::BorshDeserialize;

pub type Version = u16;

/// Releases 0.1.0 to 0.4.0, whose clients name no version. It is the oldest that nodes serve.
pub const FIRST: Version = 1;
/// Release 0.5.0. From here on, a client ends one request, and keeps its connection, on [`NotYet::Outdated`].
const SECOND: Version = 2;
/// What this build's clients name.
pub const LATEST: Version = SECOND;

fn second_if(is_new: bool) -> Version {
    if is_new { SECOND } else { FIRST }
}

impl Reply {
    /// The lowest version of a client that can read and check this.
    pub fn version(&self) -> Version {
        match self {
            Self::Hello { .. } => FIRST,
            Self::Hint { .. } => SECOND,
            Self::Founding(first) => of_changes(&first.changes),
            Self::Verdicts(verdicts) => of_certificate(&verdicts.certificate),
            Self::Declined { why, .. } => why.version(),
            Self::Page { page, .. } | Self::Live(page) => of_page(page),
            Self::Policy { page, .. } => (page.entries.iter().map(|entry| entry.write.version()))
                .fold(of_certificate(&page.head.certificate), Version::max),
            Self::Located { location, .. } => {
                second_if(location.chain.iter().any(|step| step.item.era() > 0))
            }
            Self::Decree { .. } | Self::Recovered { .. } | Self::Latest { .. } => SECOND,
        }
    }
}

impl Decline {
    fn version(self) -> Version {
        use NotYet::*;
        match self {
            Self::NotYet(Frozen { .. } | OverRate { .. } | OverSize { .. } | Outdated | TicketLapsed) => {
                SECOND
            }
            Self::NotYet(
                NoNamespace
                | NotWriter
                | NotEntitled
                | SeqAhead { .. }
                | PredecessorMissing
                | DeadlineTooFar { .. }
                | NoTicket
                | OverQuota
                | Blocked
                | DiskFull
                | StaleCopy,
            )
            | Self::Invalid(_)
            | Self::Busy { .. }
            | Self::Unavailable
            | Self::NotReader
            | Self::TokenTime { .. }
            | Self::Trimmed { .. }
            | Self::Deleted { .. } => FIRST,
        }
    }

    /// The same outcome in the words of an older client, if it has any.
    #[must_use]
    pub fn worded_for(self, client: Version) -> Self {
        match self {
            Self::NotYet(NotYet::OverRate { .. } | NotYet::OverSize { .. } | NotYet::TicketLapsed)
                if client < SECOND =>
            {
                Self::NotYet(NotYet::OverQuota)
            }
            _ => self,
        }
    }
}

impl Write {
    /// The lowest version of a client that can decode this.
    pub fn version(&self) -> Version {
        let order = match self.body.order {
            Order::Free | Order::After(_) => FIRST,
            Order::Signing { .. } => SECOND,
        };
        let action = &self.body.action;
        let invitation = second_if(action.invitation().is_some_and(|invitation| invitation.app.is_some()));
        order.max(invitation).max(of_changes(action.changes()))
    }
}

fn of_changes(changes: &[Change]) -> Version {
    use Change::*;
    let of_change = |change: &Change| match change {
        Grant { .. }
        | Revoke { .. }
        | SetPublic(_)
        | SetOpen(_)
        | SetOwners(_)
        | SetRecovery(_)
        | Recover(_)
        | Close
        | CloseAt(_)
        | Trim { .. }
        | Delete
        | SetRetention(_)
        | SetPlacement(_) => FIRST,
        Resume { .. } | Set(_) | GrantRoles { .. } | AppGrant { .. } => SECOND,
    };
    changes.iter().map(of_change).fold(FIRST, Version::max)
}

fn of_certificate(certificate: &Certificate) -> Version {
    second_if(certificate.statement.era() > 0)
}

/// Bytes that are no write count for nothing, since every client must find those false for itself.
fn of_page(page: &Page) -> Version {
    let mut version = of_certificate(&page.head.certificate);
    for run in &page.runs {
        let mut rest = &run.writes[..];
        while !rest.is_empty() {
            if Plain::take(&mut rest).is_none() {
                let Ok(write) = Write::deserialize(&mut rest) else { break };
                version = version.max(write.version());
            }
        }
    }
    version
}
