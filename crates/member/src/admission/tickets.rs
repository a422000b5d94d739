//! The tickets that a node holds for one app: the latest from each operator's key.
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

    /// The tickets that limit the app's existing namespaces: each operator's latest, whichever of its keys has signed.
    /// The first operator's outlasts its removal, or they would have no limit, or whatever another operator has chosen.
    pub(super) fn limits<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = &'a Ticket> {
        let is_former = move |one: &Ticket| roster.latest_key(one.operator) != one.operator;
        let may_be_replaced = self.tickets.len() > 1 && self.tickets.iter().any(is_former);
        let is_replaced = move |one: &Ticket| {
            may_be_replaced && self.tickets.iter().any(|other| roster.is_replaced_by(one, other))
        };
        let is_first_operators = move |one: &Ticket| {
            let first = self.tickets[0].operator;
            one.operator == first || roster.latest_key(one.operator) == roster.latest_key(first)
        };
        self.tickets
            .iter()
            .filter(move |one| (is_first_operators(one) || roster.has_issuer(one)) && !is_replaced(one))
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
    fn an_operators_latest_ticket_counts_under_any_of_its_keys_and_outlasts_its_removal() {
        let [old, new, other] = [1, 2, 3].map(|seed| PublicKey([seed; 32]));
        let ticket = |operator, issued| Ticket {
            operator,
            ..Ticket::draft(PublicKey::default(), Time(issued), Time(9))
        };
        let mut roster =
            Roster { operators: [(new, "a".into()), (other, "b".into())].into(), ..Roster::default() };
        roster.successions.operators.insert(old, (new, Time(5)));
        let limits = |tickets: &[Ticket], roster: &Roster| {
            let standing = Standing { tickets: tickets.into(), ..Standing::default() };
            Vec::from_iter(standing.limits(roster).map(|one| one.operator))
        };
        assert_eq!(limits(&[ticket(old, 1), ticket(other, 2), ticket(new, 6)], &roster), [other, new]);
        assert_eq!(limits(&[ticket(new, 6), ticket(old, 1)], &roster), [new]);
        assert_eq!(limits(&[ticket(new, 3), ticket(old, 4)], &roster), [old]);
        // The former key has dated this one after its replacement.
        assert_eq!(limits(&[ticket(old, 8), ticket(new, 6)], &roster), [new]);
        roster.operators.remove(&new);
        assert_eq!(limits(&[ticket(old, 1), ticket(new, 6)], &roster), [new]);
        assert_eq!(limits(&[ticket(other, 1), ticket(old, 1), ticket(new, 6)], &roster), [other]);
    }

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
