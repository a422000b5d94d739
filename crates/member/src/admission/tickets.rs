//! The tickets that a node holds for one app: the latest from each operator.
//!
//! No operator's ticket replaces another's, so none can stop an app that it did not let in.

use crate::messages::loans::Use;
use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{NotYet, Ticket, Time, decode_all};
use keelway_roster::Roster;

/// What a node keeps on disk about an app.
#[derive(Clone, Debug, Default)]
pub struct Standing {
    pub(super) used: Use,
    /// In the order in which their operators first came.
    pub tickets: Vec<Ticket>,
    pub(super) blocked: bool,
    /// It has a row of its own.
    pub(crate) traffic: Traffic,
}

/// See [`keelway_format::Usage`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Traffic {
    pub written_bytes: u64,
    pub read_bytes: u64,
}

/// Up to 0.3.0 there was one ticket, so the others follow the row as it was then.
impl BorshSerialize for Standing {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.used, self.tickets.first(), self.blocked).serialize(writer)?;
        self.tickets.iter().skip(1).try_for_each(|ticket| ticket.serialize(writer))
    }
}

impl BorshDeserialize for Standing {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (used, first, blocked): (_, Option<Ticket>, _) = BorshDeserialize::deserialize_reader(reader)?;
        let mut rest = Vec::new();
        reader.read_to_end(&mut rest)?;
        let others: Vec<Ticket> = decode_all(&rest).map_err(io::Error::other)?;
        Ok(Self {
            used,
            tickets: first.into_iter().chain(others).collect(),
            blocked,
            traffic: Traffic::default(),
        })
    }
}

impl Standing {
    pub(super) fn is_news(&self, ticket: &Ticket) -> bool {
        self.tickets.iter().all(|held| held.operator != ticket.operator || held.issued < ticket.issued)
    }

    pub(super) fn keep(&mut self, ticket: Ticket) {
        match self.tickets.iter_mut().find(|held| held.operator == ticket.operator) {
            Some(held) => *held = ticket,
            None => self.tickets.push(ticket),
        }
    }

    /// The tickets that limit the app's existing namespaces. The first outlasts its operator, or a removal
    /// would leave them with no limit, or with whatever another operator has chosen.
    pub(super) fn limits<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = &'a Ticket> {
        let others = self.tickets.iter().skip(1).filter(|one| roster.has_issuer(one));
        self.tickets.first().into_iter().chain(others)
    }

    fn in_force<'a>(&'a self, roster: &'a Roster, time: Time) -> impl Iterator<Item = &'a Ticket> {
        let holds = move |one: &&Ticket| {
            one.writes_until.is_none_or(|until| time <= until) && !roster.is_withdrawn(one)
        };
        self.limits(roster).filter(holds)
    }

    /// The limit of the largest ticket that lets the app come to `bytes` at `time`.
    pub(super) fn may_hold(&self, bytes: u64, roster: &Roster, time: Time) -> Result<Use, NotYet> {
        let most = self.in_force(roster, time).map(|one| one.max_bytes).max().ok_or(NotYet::TicketLapsed)?;
        (bytes <= most).then_some(Use { namespaces: u64::MAX, bytes: most }).ok_or(NotYet::OverQuota)
    }

    /// The limits of the largest ticket that lets the app come to `wanted` by a creation at `time`.
    pub(super) fn may_create(&self, wanted: Use, roster: &Roster, time: Time) -> Result<Use, NotYet> {
        let is_valid = |one: &&Ticket| time <= one.expires && roster.has_issuer(one);
        let mut valid = self.in_force(roster, time).filter(is_valid).peekable();
        valid.peek().ok_or(NotYet::NoTicket)?;
        let limits = valid.map(|one| Use { namespaces: one.max_namespaces, bytes: one.max_bytes });
        let largest =
            limits.filter(|limit| wanted.fits_in(*limit)).max_by_key(|limit| (limit.namespaces, limit.bytes));
        largest.ok_or(NotYet::OverQuota)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{PublicKey, decode, encode};

    #[test]
    fn a_row_of_0_3_0_is_read_and_so_is_one_with_several_tickets() {
        let ticket = |seed| Ticket {
            operator: PublicKey([seed; 32]),
            ..Ticket::draft(PublicKey::default(), Time(1), Time(2))
        };
        let mut standing: Standing = decode(&encode(&((3u64, 4u64), Some(ticket(1)), true))).unwrap();
        standing.keep(ticket(2));
        let Standing { used, tickets, blocked, .. } = decode(&encode(&standing)).unwrap();
        assert_eq!((used.namespaces, used.bytes, tickets, blocked), (3, 4, vec![ticket(1), ticket(2)], true));
    }
}
