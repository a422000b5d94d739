//! Which clients can read what. Nodes have versions of their own.
//!
//! A client [names](crate::wire::Request::speaks) the highest version that it knows as it opens a connection, so that a
//! node never sends it what it would take for a lie. Where nothing older will do, the node answers
//! [`NotYet::Outdated`], which ends that request alone.

use crate::{Body, Decline, NotYet, Page, PolicyPage};

pub type Version = u8;

/// That of a client which names none, as those before 0.6.0 do.
pub const UNNAMED: Version = 1;
pub const V0_6: Version = 2;
/// The first that reads [atomic batches](crate::AtomicBatch), and the setting for them.
pub const BATCHES: Version = 3;
/// The first that reads [withdrawals](crate::Change::Withdraw), grants since them, and their setting.
pub const WITHDRAWALS: Version = 4;
/// The first that knows an era to begin [before its `Resume`](Body::kept).
pub const V0_7: Version = 5;
/// What this release's clients name.
pub const LATEST: Version = V0_7;

fn version_for(body: &Body) -> Version {
    if body.kept().is_some() {
        V0_7
    } else if body.needs_withdrawals() {
        WITHDRAWALS
    } else if body.action.needs_batches() {
        BATCHES
    } else {
        UNNAMED
    }
}

impl Page {
    /// Whether a client of this version can decode it. For an older one, that takes a pass over its bytes.
    pub fn is_legible_to(&self, client: Version) -> bool {
        client >= LATEST || !self.runs.iter().any(|run| run.has(|write| client < version_for(&write.body)))
    }
}

impl PolicyPage {
    pub fn is_legible_to(&self, client: Version) -> bool {
        self.entries.iter().all(|entry| client >= version_for(&entry.write.body))
    }
}

impl Decline {
    /// The same answer in words that a client of this version can read. There is no wildcard, so a new reason must say
    /// what older clients get.
    #[must_use]
    pub fn worded_for(self, client: Version) -> Self {
        use NotYet::*;
        let Self::NotYet(why) = self else { return self };
        let (since, earlier) = match why {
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
            | OtherEra
            | Frozen { .. }
            | OverRate { .. }
            | OverSize { .. } => return self,
            // Nobody has the right to make that write.
            ClosesEarly { .. } | Unplaceable => (V0_6, Self::NotYet(NotEntitled)),
            // Its outcome stays unknown, which is the truth.
            Forgotten => (V0_6, Self::Unavailable),
            TicketLapsed => (V0_6, Self::NotYet(NoTicket)),
            // No truer answer ends a read of 0.5.0, which would otherwise ask again for ever.
            Outdated => (V0_6, Self::NotReader),
            NoBatches | OverBurst { .. } | NetworkOutdated => (BATCHES, Self::NotYet(NotEntitled)),
            Withheld { era, .. } => {
                (V0_7, Self::NotYet(if client < V0_6 { Frozen { era } } else { Outdated }))
            }
            Withdrawn { .. } | NoWithdrawals => (WITHDRAWALS, Self::NotYet(NotEntitled)),
        };
        if client >= since { self } else { earlier }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Request;
    use crate::{decode, encode};

    #[test]
    fn a_client_that_names_no_version_gets_only_the_reasons_of_0_5_0() {
        const REASONS_OF_0_5: u8 = 14;
        let every = (0..u8::MAX)
            .filter_map(|tag| (1..=9).find_map(|len| decode(&[tag, 0, 0, 0, 0, 0, 0, 0, 0][..len]).ok()));
        for why in every.map(Decline::NotYet) {
            assert_eq!([LATEST, LATEST + 1].map(|client| why.worded_for(client)), [why; 2]);
            match why.worded_for(UNNAMED) {
                Decline::NotYet(told) => assert!(encode(&told)[0] < REASONS_OF_0_5, "{why:?}"),
                Decline::NotReader => assert_eq!(why, Decline::NotYet(NotYet::Outdated)),
                told => assert_eq!(told, Decline::Unavailable),
            }
        }
    }

    #[test]
    fn a_node_hears_the_versions_of_later_clients_and_takes_no_other_request_for_one() {
        for version in [V0_6, V0_6 + 1, Version::MAX] {
            assert_eq!(Request::speaks(version).spoken(), Some(version));
        }
        for other in [
            Request::STEWARDS,
            Request::Ping,
            Request::Cancel { tag: 7 },
            Request::Cancel { tag: (1 << 53) - 3 },
            Request::Cancel { tag: u64::MAX },
        ] {
            assert_eq!(other.spoken(), None);
        }
    }
}
