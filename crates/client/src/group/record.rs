//! The payloads of a group's entries. Every client must read each alike, or two workers could hold one share.
//! `vectors/groups.json` has the cases.

use super::{Shares, ledger::Member};
use crate::app_reader::ANY_SIZE;
use keelway_format::{Action, Era, Seq, limits};
use keelway_protocol::Cursor;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use std::collections::BTreeMap;

/// The payload of a group's entry, as JSON in ASCII with no escapes. Any other payload is passed over.
/// Before each entry, a worker whose lease has ended by that entry's time is dropped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub(super) enum Record {
    /// Stores those of the starts that the group lacks. `sizes` has, by namespace, the last entry from before the group.
    /// Until any worker is dropped, a start may pass trimmed entries up to there.
    Begin {
        #[serde(deserialize_with = "printed_places")]
        places: Vec<Cursor>,
        sizes: BTreeMap<String, Seq>,
        /// Copies of other groups' places, which workers of 0.5.0 made if they were kept with their own.
        #[serde(default, deserialize_with = "printed_places")]
        forget: Vec<Cursor>,
    },
    /// Ends the worker's last claim. It gets those of the shares that nobody else holds. The fence is the entry's number,
    /// plus 2^40 times the era of the last `Resume`.
    Claim {
        worker: String,
        lease_ms: u32,
        shares: Shares,
        #[serde(default)]
        own_places: bool,
    },
    /// Renews the lease and saves the places in its shares, if the claim still stands. It is `done` if nobody need wait
    /// for the shares that it is due to keep.
    Save {
        worker: String,
        fence: u64,
        #[serde(deserialize_with = "printed_places")]
        places: Vec<Cursor>,
        done: bool,
        /// The entry after which its reads began, if they end. Workers that have joined since must still wait.
        /// With 0, `done` holds only while the claim stands.
        #[serde(default)]
        as_of: Seq,
    },
    Leave {
        worker: String,
    },
    /// Sets places, ends every claim and voids every `done`.
    Seek {
        #[serde(deserialize_with = "printed_places")]
        places: Vec<Cursor>,
    },
    /// One of the `parts` that together are the ledger after entry `at`. A worker writes them when the log has grown
    /// long, and then trims up to there.
    Snapshot(Snapshot),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Snapshot {
    pub at: Seq,
    pub part: usize,
    pub parts: usize,
    pub workers: BTreeMap<String, Member>,
    pub done_at: Vec<Seq>,
    pub era: Era,
    #[serde(default)]
    pub doubts_until: u64,
    #[serde(default)]
    pub last_join: Seq,
    #[serde(default)]
    pub own_places: bool,
    #[serde(deserialize_with = "printed_places")]
    pub places: Vec<Cursor>,
    #[serde(default, deserialize_with = "printed_places")]
    pub starts: Vec<Cursor>,
}

impl Record {
    pub fn parse(payload: &[u8]) -> Option<Self> {
        // Languages differ in how they decode and sort other text.
        let is_plain = payload.is_ascii() && !payload.contains(&b'\\');
        let mut value =
            serde_json::from_slice(payload).ok().filter(|value| is_plain && Value::is_object(value))?;
        level_numbers(&mut value);
        value["op"].is_string().then(|| serde_json::from_value(value).ok())?
    }

    pub fn action(&self) -> Action {
        Action::data(serde_json::to_vec(self).expect("a record is JSON"))
    }
}

/// Reads numbers as JavaScript does: `1.0` is whole, and one past 2^53 is no number that a field takes.
fn level_numbers(value: &mut Value) {
    match value {
        Value::Number(number) => {
            let is_whole = |number: &f64| number.fract() == 0.0 && (0.0..=ANY_SIZE as f64).contains(number);
            *value = number.as_f64().filter(is_whole).map(|number| number as u64).into();
        }
        Value::Array(items) => items.iter_mut().for_each(level_numbers),
        Value::Object(fields) => fields.values_mut().for_each(level_numbers),
        _ => {}
    }
}

/// Passes over each text that is not a cursor as a reader prints it.
fn printed_places<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Cursor>, D::Error> {
    let printed = |text: &String| {
        let cursor: Cursor = text.parse().ok()?;
        let most_era = if cursor.is_ahead() && !cursor.is_mark() { 0 } else { limits::ERA };
        let is_sound =
            cursor.lineage == cursor.lineage.up_to(cursor.seq) && cursor.lineage.written_in() <= cursor.era;
        (is_sound && cursor.to_string() == *text && cursor.seq <= ANY_SIZE && cursor.era <= most_era)
            .then_some(cursor)
    };
    Ok(Vec::<String>::deserialize(deserializer)?.iter().filter_map(printed).collect())
}

#[cfg(test)]
mod tests {
    use super::{super::ledger::Ledger, *};
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    #[test]
    fn a_damaged_record_is_passed_over_or_reads_back_the_same() {
        let cases: Vec<Value> =
            serde_json::from_str(include_str!("../../../../vectors/groups.json")).unwrap();
        let entries = cases.iter().flat_map(|case| case["entries"].as_array().unwrap());
        let payloads = Vec::from_iter(entries.filter_map(|entry| entry["payload"].as_str()));
        let pieces = ["", "0", "9007199254740991", "e400", ".", "-", "\"", "[", "}", ",", ":", "@", "~", "é"];
        let (mut dice, mut ledger, mut taken) = (StdRng::seed_from_u64(0), Ledger::default(), 0);
        for seq in 1..30_000 {
            let mut payload = payloads[dice.random_range(0..payloads.len())].as_bytes().to_vec();
            let at = dice.random_range(0..=payload.len());
            let end = payload.len().min(at + dice.random_range(0..3));
            payload.splice(at..end, pieces[dice.random_range(0..pieces.len())].bytes());
            if let Some(record) = Record::parse(&payload) {
                assert_eq!(Record::parse(&serde_json::to_vec(&record).unwrap()), Some(record.clone()));
                ledger.take(seq, keelway_format::Time(seq), Some(record));
                taken += 1;
            }
        }
        assert!(taken > 1000, "{taken}");
    }
}
