//! A committee's own replicated state, apart from its namespaces and its Raft configuration.

use super::early::EarlyStamps;
use super::record::Origin;
use borsh::{BorshDeserialize, BorshSerialize, io};
use keelway_format::{Member, Prefix, Retention, Time};
use keelway_marks::rule;
use keelway_raft::{Base, Config, Term};
use std::collections::BTreeMap;

/// No committee gets this far by elections. Terms from here on follow a restore under 0.4.0.
pub(crate) const LEAP: Term = 1 << 20;
/// Begins a [`Birth`]. Releases up to 0.4.0 began it with a term or a generation, which was never this high.
const BIRTH_OF_0_5: u64 = u64::MAX;
/// Begins a [`Ledger`] that has joints. Any other begins as in 0.4.0: with a time, or with `u64::MAX`.
const LEDGER_OF_0_5: u64 = u64::MAX - 1;

#[derive(Clone, Debug, Default)]
pub struct Ledger {
    pub time: Time,
    pub early: EarlyStamps,
    /// The members that it works toward. Empty if it has never been asked to move.
    pub aim: Vec<Member>,
    /// Whether an operator chose that aim.
    pub pinned: bool,
    /// Higher than any member's number so far.
    pub next_number: u32,
    /// The children whose births are not recorded yet. Until then the parent changes no members, and
    /// its catch-up carries their namespaces, since a majority of them may not have started.
    pub births: BTreeMap<Prefix, Birth>,
    /// The log time of the joint entry before the latest, and that of the latest, here or in an ancestor. Either is
    /// zero if there is none, or if a release before 0.5.0 applied it.
    pub joints: [Time; 2],
}

impl BorshSerialize for Ledger {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { time, early, aim, pinned, next_number, births, joints } = self;
        if *joints != [Time(0); 2] {
            (LEDGER_OF_0_5, joints).serialize(writer)?;
        }
        early.write_with(*time, writer)?;
        (aim, pinned, next_number, births).serialize(writer)
    }
}

impl BorshDeserialize for Ledger {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (joints, (early, time)) = match u64::deserialize_reader(reader)? {
            LEDGER_OF_0_5 => {
                (BorshDeserialize::deserialize_reader(reader)?, EarlyStamps::read_with_time(reader)?)
            }
            first => {
                let first = first.to_le_bytes();
                let mut whole = io::Read::chain(&first[..], &mut *reader);
                (Default::default(), EarlyStamps::read_with_time(&mut whole)?)
            }
        };
        let (aim, pinned, next_number, births) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { time, early, aim, pinned, next_number, births, joints })
    }
}

impl Ledger {
    /// The time by which to judge a retention, when a majority's clocks have reached `now`. An entry whose stamp may
    /// be early, or that is not applied yet, is not found too old by it.
    pub(crate) fn time_for(&self, retention: Retention, now: Time) -> Time {
        let Some(age_ms) = retention.max_age_ms.filter(|_| rule("core.early_stamps_age_nothing")) else {
            return now;
        };
        let oldest = self.early.surely_before(Time(now.0.saturating_sub(age_ms))).min(self.time.plus_ms(1));
        now.min(oldest.plus_ms(age_ms))
    }
}

/// What a child starts from.
#[derive(Clone, Debug)]
pub struct Birth {
    /// The parent's at the carve-out. Its rejoins carry each member's gate over.
    pub config: Config<Member>,
    /// The term in which the child's log begins: that of the carve-out if it is past a `LEAP`, and otherwise 0.
    pub term: Term,
    /// The log time of the joint entry that seated its members. See `Ledger::joints`.
    pub seated: Time,
    pub time: Time,
    pub early: EarlyStamps,
    pub next_number: u32,
    pub carved: Vec<Prefix>,
}

impl BorshSerialize for Birth {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { config, term, seated, time, early, next_number, carved } = self;
        (BIRTH_OF_0_5, term, seated, config).serialize(writer)?;
        early.write_with(*time, writer)?;
        (next_number, carved).serialize(writer)
    }
}

impl BorshDeserialize for Birth {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (term, seated, config) = match u64::deserialize_reader(reader)? {
            BIRTH_OF_0_5 => BorshDeserialize::deserialize_reader(reader)?,
            first => {
                let (voters, outgoing, learners, rejoins) = BorshDeserialize::deserialize_reader(reader)?;
                let config = Config { generation: 0, voters, outgoing, learners, rejoins };
                (if first >= LEAP { first } else { 0 }, Time(0), config)
            }
        };
        let (early, time) = EarlyStamps::read_with_time(reader)?;
        let (next_number, carved) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { config, term, seated, time, early, next_number, carved })
    }
}

impl Birth {
    /// Logs start after index 1, so that an empty replica, at 0, always has to catch up.
    pub fn origin(self) -> Origin {
        let generation = keelway_format::first_generation(keelway_format::era_of(self.config.generation));
        let config = Config { generation, learners: Vec::new(), ..self.config };
        let ledger = Ledger {
            time: self.time,
            early: self.early,
            next_number: self.next_number,
            joints: [self.seated; 2],
            ..Ledger::default()
        };
        Origin { base: Base { index: 1, term: self.term, config }, ledger, carved: self.carved }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{decode, encode};

    #[test]
    fn a_ledger_keeps_its_joints() {
        for joints in [[Time(0); 2], [Time(0), Time(4)]] {
            let read: Ledger =
                decode(&encode(&Ledger { time: Time(5), joints, ..Ledger::default() })).unwrap();
            assert_eq!((read.time, read.joints), (Time(5), joints));
        }
    }

    #[test]
    fn a_birth_keeps_its_term_apart_from_its_generation_and_those_of_0_4_0_are_read() {
        let birth = |generation, term| Birth {
            config: Config { generation, ..Config::default() },
            term,
            seated: Time(0),
            time: Time(5),
            early: EarlyStamps::default(),
            next_number: 3,
            carved: vec![Prefix::default()],
        };
        let read = |bytes: &[u8]| encode(&decode::<Birth>(bytes).unwrap());
        assert_eq!(read(&encode(&birth(7 << 32, 0))), encode(&birth(7 << 32, 0)));
        // An older birth is the same from its configuration on.
        for (first, term) in [(4, 0), (7 << 32, 7 << 32)] {
            assert_eq!(read(&encode(&birth(first, 0))[24..]), encode(&birth(0, term)));
        }
    }
}
