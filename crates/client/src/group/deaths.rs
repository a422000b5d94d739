//! Finds an entry that kills each worker which gets it, in a group that has dead letters.
//!
//! For a while after a lease has run out, workers say in the group's log what they are about to try. If one's lease
//! then runs out too, its successor gives those entries in smaller batches, and in the end one by one. A write that has
//! ended three workers by itself is given up, if the sink has taken other data between two of its deaths. Otherwise the
//! sink may only be down, and its workers be killed as they wait. All of this is a hint: a trim of the log only costs more deaths.

use super::{ledger::Ledger, memos, record::Record};
use crate::app_reader::Piece;
use keelway_format::{Entry, NsId, Time};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;

/// The most writes in a batch at each level of suspicion from 1. Each death raises the level.
const MOST_WRITES: [usize; 3] = [256, 16, 1];
const LONE_DEATHS: usize = 3;
/// How long after a lease has run out the workers are wary.
const WARY_MS: u64 = 60_000;
pub(super) const ERROR: &str = "3 workers died while they had only this";

/// An entry of the group's log that names a worker's batch, until its next such entry or claim. It is no record.
#[derive(Serialize, Deserialize)]
#[serde(tag = "op", rename = "trying")]
pub(super) struct Trying {
    worker: String,
    /// The level of suspicion, should the worker die.
    level: usize,
    /// Whether the sink has taken other data since a worker died with this.
    is_proved: bool,
    /// By namespace, twice the number of the batch's last entry, and one more for a notice.
    last: HashMap<String, u64>,
}

impl Trying {
    /// Says that the worker's batch has done it no harm.
    pub fn nothing(worker: &str) -> Self {
        Self { worker: worker.into(), level: 0, is_proved: false, last: HashMap::new() }
    }
}

/// What a worker must do about a batch.
pub(super) enum Care {
    None,
    /// It first writes this.
    Announce(Trying),
    /// It halves the batch, or gives up the one write that is left.
    Withhold,
}

struct Suspicion {
    last: u64,
    level: usize,
    is_proved: bool,
    /// The worker that had the entries. They are cleared if it turns out to be alive.
    worker: String,
}

#[derive(Default)]
pub(super) struct Deaths {
    last_lapse: Option<Time>,
    trying: HashMap<String, Trying>,
    suspicions: HashMap<NsId, Suspicion>,
}

/// The numbers of a piece's first and last entry or notice, as `Trying` counts them.
fn span(piece: &Piece) -> Option<(u64, u64)> {
    let first = memos::giving_up(piece)?.seq;
    Some((first, piece.entries.last().map_or(first, |last| 2 * last.seq)))
}

impl Deaths {
    /// Takes an entry of the group's log, before the `ledger` has it.
    pub fn see(&mut self, ledger: &Ledger, entry: &Entry, record: Option<&Record>) {
        ledger.lapsed_by(entry.time).for_each(|worker| self.lose(worker, entry.time));
        match record {
            Some(Record::Leave { worker }) => _ = self.trying.remove(worker),
            Some(Record::Claim { worker, .. }) => {
                self.trying.remove(worker);
                self.suspicions.retain(|_, suspicion| suspicion.worker != *worker);
            }
            Some(Record::Save { places, .. }) if !self.suspicions.is_empty() => {
                for place in places {
                    if self.suspicions.get(&place.ns).is_some_and(|suspicion| suspicion.last <= 2 * place.seq)
                    {
                        self.suspicions.remove(&place.ns);
                    }
                }
            }
            Some(Record::Seek { .. }) => *self = Self::default(),
            Some(_) => {}
            None => {
                let payload = entry.write.payload().map_or(&[][..], |bytes| bytes);
                if let Ok(trying) = serde_json::from_slice::<Trying>(payload) {
                    self.trying.insert(trying.worker.clone(), trying);
                }
            }
        }
    }

    fn lose(&mut self, worker: &str, time: Time) {
        self.last_lapse = Some(time);
        let Some(Trying { worker, level, is_proved, last }) = self.trying.remove(worker) else { return };
        let suspicion = |(ns, last): (String, u64)| {
            Some((ns.parse::<NsId>().ok()?, Suspicion { last, level, is_proved, worker: worker.clone() }))
        };
        self.suspicions.extend(last.into_iter().filter_map(suspicion));
    }

    fn suspicion(&self, piece: &Piece) -> Option<&Suspicion> {
        self.suspicions.get(&piece.ns()).filter(|one| span(piece).is_some_and(|(first, _)| first <= one.last))
    }

    /// Whether a worker has died with one write of this namespace alone. The others then go first.
    pub fn is_dire(&self, ns: NsId) -> bool {
        self.suspicions.get(&ns).is_some_and(|one| one.level > MOST_WRITES.len())
    }

    /// `now` is the latest time in the group's log. The worker `has_taken` data under its present claim.
    pub fn care(&self, worker: &str, batch: &[Piece], now: Time, has_taken: bool) -> Care {
        let Some(lapse) = self.last_lapse else { return Care::None };
        let work = || batch.iter().filter_map(|piece| Some((piece, span(piece)?.1)));
        let worst = batch.iter().filter_map(|piece| self.suspicion(piece)).max_by_key(|one| one.level);
        let (level, was_proved) = worst.map_or((0, false), |one| (one.level, one.is_proved));
        let writes: usize = work().map(|(piece, _)| piece.cuts().len() + 1).sum();
        let smallness = MOST_WRITES.iter().filter(|most| writes <= **most).count();
        let was_there =
            work().any(|(piece, _)| piece.entries.first().is_none_or(|first| first.time <= lapse));
        if smallness < level.min(MOST_WRITES.len()) || was_proved && level >= MOST_WRITES.len() + LONE_DEATHS
        {
            Care::Withhold
        } else if level > 0 || was_there && now <= lapse.plus_ms(WARY_MS) {
            Care::Announce(Trying {
                worker: worker.into(),
                level: level.max(smallness).saturating_add(1),
                is_proved: was_proved || level > 0 && has_taken,
                last: work().map(|(piece, last)| (piece.ns().to_string(), last)).collect(),
            })
        } else {
            Care::None
        }
    }
}
