//! Where the eras of a reader's entries began.
//!
//! A second recovery can lose the first one's `Resume`, and with it the log's only record of where that era parted
//! from the one before. So the reader keeps that record, in its cursor.

use keelway_format::{Entry, Era, Seq};
use keelway_log::{Eras, era_begins_at};
use std::{fmt, str::FromStr};

/// How many eras are remembered. A recovery from a copy that is older than all of them keeps nothing for sure.
const ERAS: usize = 16;

/// The latest eras that wrote a history, oldest first, each with its first number. It is empty if they are unknown,
/// or if the namespace has never been recovered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    eras: [Era; ERAS],
    /// Zero past the last.
    firsts: [Seq; ERAS],
}

impl Lineage {
    /// That of entries which were all written in era 0.
    pub(crate) const ORIGINAL: Self = {
        let mut firsts = [0; ERAS];
        firsts[0] = 1;
        Self { eras: [0; ERAS], firsts }
    };

    /// That of a log's entries up to `seq`.
    pub fn of(eras: &Eras, seq: Seq) -> Self {
        let begun = eras.beginnings().iter().copied().filter(|(_, first)| *first <= seq);
        begun.fold(Self::ORIGINAL, Self::then)
    }

    pub fn is_empty(&self) -> bool {
        self.firsts[0] == 0
    }

    /// The era that wrote the last entry. No era gives a number twice, so the two name one history up to there, as a
    /// root does. The era in which it was read does not: a frozen log has no entry of that era.
    pub fn written_in(&self) -> Era {
        self.beginnings().last().map_or(0, |(era, _)| era)
    }

    /// That of the same history with its next entry.
    #[must_use]
    pub(crate) fn after(self, entry: &Entry) -> Self {
        match entry.write.resumed_era() {
            Some(era) if era > self.written_in() => {
                let former = self.beginnings().last().map_or(1, |(_, first)| first);
                self.then((era, era_begins_at(&entry.write, entry.seq, former)))
            }
            _ => self,
        }
    }

    /// That of the same history up to `seq`.
    #[must_use]
    pub fn up_to(self, seq: Seq) -> Self {
        self.beginnings().filter(|(_, first)| *first <= seq.max(1)).fold(Self::default(), Self::then)
    }

    /// Up to which number a log with these `eras` is known to have this history.
    pub(crate) fn shared_with(&self, eras: &Eras) -> Seq {
        let lasts = self.beginnings().skip(1).map(|(_, first)| first - 1).chain([Seq::MAX]);
        self.beginnings()
            .zip(lasts)
            .map(|((era, _), last)| last.min(eras.shared_with(era)))
            .max()
            .unwrap_or(0)
    }

    fn beginnings(&self) -> impl Iterator<Item = (Era, Seq)> + use<> {
        self.eras.into_iter().zip(self.firsts).take_while(|(_, first)| *first > 0)
    }

    fn then(mut self, (era, first): (Era, Seq)) -> Self {
        let count = self.beginnings().count();
        if count == ERAS {
            self.eras.rotate_left(1);
            self.firsts.rotate_left(1);
        }
        let at = count.min(ERAS - 1);
        (self.eras[at], self.firsts[at]) = (era, first);
        self
    }
}

/// `~ERA.FIRST` for each era.
impl fmt::Display for Lineage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.beginnings().try_for_each(|(era, first)| write!(f, "~{era}.{first}"))
    }
}

impl FromStr for Lineage {
    type Err = crate::ParseCursorError;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut parts = text.split('~');
        let add = |so_far: Self, part: &str| {
            let (era, first) = part.split_once('.')?;
            let (era, first) = (era.parse().ok()?, first.parse().ok()?);
            let ascends = so_far.beginnings().last().map_or(first > 0, |last| last.0 < era && last.1 < first);
            ascends.then(|| so_far.then((era, first)))
        };
        let start = parts.next().filter(|lead| lead.is_empty());
        start.and_then(|_| parts.try_fold(Self::default(), add)).ok_or(crate::ParseCursorError)
    }
}
