//! Which of a namespace's numbers a client has given to its caller in each era, and so which era a bare one means.
//!
//! Any other number came from elsewhere, perhaps from before a recovery. So it is signed for era 0, in which it
//! reaches no entry that a later era wrote. One that was given in two eras drops no unread entry of the later.

use keelway_format::{Action, Change, Era, Seq};
use std::{fmt, ops::RangeInclusive};

/// How many runs of consecutive numbers are remembered, beside the highest of each era and sight.
const RUNS: usize = 256;

/// How the caller came by a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sight {
    /// It was the log's end, or a read has gone on from there.
    Head,
    Receipt,
    /// It is also a receipt, of the caller's own `Resume`.
    Resume,
    /// A read gave it. If that is all, the read began at a number that may be another era's.
    Entry,
    /// That read had missed no earlier entry.
    Whole,
    /// Such a read has reached the log's end.
    End,
}

use Sight::*;

const NAMES: [(Sight, &str); 6] = [
    (Head, ""),
    (Receipt, " receipt"),
    (Resume, " resume"),
    (Entry, " entry"),
    (Whole, " whole"),
    (End, " end"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Run {
    era: Era,
    sight: Sight,
    first: Seq,
    last: Seq,
}

impl Run {
    fn kind(&self) -> (Era, Sight) {
        (self.era, self.sight)
    }
}

/// Ascending runs, of which no two of one era and sight touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Shown(Vec<Run>);

impl Shown {
    pub fn add(&mut self, sight: Sight, era: Era, numbers: RangeInclusive<Seq>) {
        let (mut first, mut last) = numbers.into_inner();
        if last < first {
            return;
        } else if era == 0 || sight == End {
            // Only the highest matters.
            first = 0;
        }
        let kind = (era, sight);
        let from = self.0.partition_point(|run| (run.kind(), run.last.saturating_add(1)) < (kind, first));
        let to = self.0.partition_point(|run| (run.kind(), run.first) <= (kind, last.saturating_add(1)));
        for run in self.0.drain(from..to) {
            (first, last) = (first.min(run.first), last.max(run.last));
        }
        self.0.insert(from, Run { era, sight, first, last });
        if self.0.len() > RUNS
            && let Some(lowest) = self.0.windows(2).position(|pair| pair[0].kind() == pair[1].kind())
        {
            self.0.remove(lowest);
        }
    }

    pub fn add_all(&mut self, other: &Self) {
        other.0.iter().for_each(|run| self.add(run.sight, run.era, run.first..=run.last));
    }

    /// For a caller that has passed on none of the entries that it read.
    pub fn forget_reads(&mut self) {
        self.0.retain(|run| matches!(run.sight, Head | Receipt | Resume));
    }

    /// The era, up to `latest`, for which a write's bare numbers are signed.
    pub fn era_for(&self, action: &Action, expect_seq: Option<Seq>, latest: Era) -> Era {
        if action.last_named(expect_seq) == 0 {
            return latest;
        }
        let by_change = match *action.changes() {
            [Change::Delete] => self.era_to_delete(),
            [Change::Trim { floor: floor @ 2.. }] => Some(self.era_to_drop(floor - 1, floor)),
            _ => action.numbers(None).next().map(|seq| self.era_to_drop(seq, seq)),
        };
        let by_turn = expect_seq.filter(|seq| *seq > 1).map(|seq| {
            self.0.iter().rfind(|run| (run.first..=run.last).contains(&(seq - 1))).map_or(0, |run| run.era)
        });
        by_change.into_iter().chain(by_turn).fold(latest, Era::min)
    }

    /// Whether `seq` was given in a way that owes nothing to an earlier era's numbers.
    pub(crate) fn is_fresh(&self, era: Era, seq: Seq) -> bool {
        self.is_read_up_to(era, seq)
            || [Head, Receipt].iter().any(|sight| self.run(*sight, era, seq).is_some())
    }

    /// The era of the entries up to `last`. The caller may have worked that out from `named`.
    fn era_to_drop(&self, last: Seq, named: Seq) -> Era {
        let is_meant = |&era: &Era| {
            let mut rivals = self.0.iter().filter(|run| run.era < era && last <= run.last).peekable();
            let has_asked = self.run(Head, era, last).is_some();
            let is_clear = rivals.peek().is_none()
                || (self.is_own_up_to(era, last) && (has_asked || rivals.all(|run| run.sight != Entry)));
            let is_named =
                self.run(Receipt, era, named).is_some() || self.runs(Head, era).any(|run| run.last == named);
            let is_fresh = self.is_fresh(era, last) || (is_named && self.run(Entry, era, last).is_none());
            self.is_read_up_to(era, last) || (is_clear && is_fresh)
        };
        self.eras().rfind(is_meant).unwrap_or(0)
    }

    /// A reader deletes what it has read. It is None if the caller has read nothing.
    fn era_to_delete(&self) -> Option<Era> {
        let (mut meant, mut read) = (0, None);
        for era in self.eras() {
            let last = self.runs(Entry, era).last().map(|run| run.last);
            let has_caught_up = match read {
                Some(before) => self.runs(End, era).next().is_some() || self.is_read_up_to(era, before),
                None => last.is_some_and(|last| self.is_fresh(era, last)),
            };
            let highest = self.0.iter().filter(|run| run.era == era).map(|run| run.last).max();
            if has_caught_up || highest.is_some_and(|highest| self.is_own_up_to(era, highest)) {
                meant = era;
            }
            read = read.max(last);
        }
        read.map(|_| meant)
    }

    /// Whether reads have given every entry that `era` wrote, up to `seq`.
    fn is_read_up_to(&self, era: Era, seq: Seq) -> bool {
        self.run(Entry, era, seq).is_some_and(|read| {
            self.runs(Whole, era).any(|whole| whole.first <= seq && read.first <= whole.last)
        })
    }

    /// Whether the caller has itself resumed the namespace, and written all from there up to `seq`.
    fn is_own_up_to(&self, era: Era, seq: Seq) -> bool {
        self.run(Receipt, era, seq)
            .is_some_and(|own| self.runs(Resume, era).any(|resume| (own.first..=seq).contains(&resume.first)))
    }

    fn eras(&self) -> impl DoubleEndedIterator<Item = Era> {
        self.0.chunk_by(|one, next| one.era == next.era).map(|runs| runs[0].era)
    }

    fn runs(&self, sight: Sight, era: Era) -> impl Iterator<Item = &Run> {
        self.0.iter().filter(move |run| run.kind() == (era, sight))
    }

    fn run(&self, sight: Sight, era: Era, seq: Seq) -> Option<&Run> {
        self.runs(sight, era).find(|run| (run.first..=run.last).contains(&seq))
    }

    /// Reads what was printed, and passes over any line that is damaged or has no end.
    pub fn parse(text: &str) -> Self {
        let run = |line: &str| {
            let (numbers, rest) = line.strip_suffix('\n')?.split_once('@')?;
            let (first, last) = numbers.split_once('-')?;
            let (era, name) = rest.split_at(rest.find(' ').unwrap_or(rest.len()));
            let (sight, _) = NAMES.into_iter().find(|known| known.1 == name)?;
            Some((sight, era.parse().ok()?, first.parse().ok()?..=last.parse().ok()?))
        };
        let mut shown = Self::default();
        for (sight, era, numbers) in text.split_inclusive('\n').filter_map(run) {
            shown.add(sight, era, numbers);
        }
        shown
    }
}

/// A line of `FIRST-LAST@ERA SIGHT` for each run.
impl fmt::Display for Shown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|Run { era, sight, first, last }| {
            writeln!(f, "{first}-{last}@{era}{}", NAMES[*sight as usize].1)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn era_of(shown: &Shown, seq: Seq) -> Era {
        shown.era_for(&Action::data("next"), Some(seq + 1), Era::MAX)
    }

    fn trim(shown: &Shown, floor: Seq) -> Era {
        shown.era_for(&Action::change(Change::Trim { floor }), None, 1)
    }

    #[test]
    fn any_three_runs_show_just_their_numbers() {
        let spans = || (1..6).flat_map(|first| (first..6).map(move |last| first..=last));
        let runs = Vec::from_iter((0..3).flat_map(|era| spans().map(move |span| (era, span))));
        for code in 0..runs.len().pow(3) {
            let added = [0, 1, 2].map(|place| &runs[code / runs.len().pow(place) % runs.len()]);
            let mut shown = Shown::default();
            added.iter().for_each(|(era, span)| shown.add(NAMES[code % 5].0, *era, span.clone()));
            for seq in 1..7 {
                let eras = added.iter().filter(|(_, span)| span.contains(&seq)).map(|(era, _)| *era);
                assert_eq!(era_of(&shown, seq), eras.max().unwrap_or(0), "{seq} in {added:?}");
            }
            assert_eq!(Shown::parse(&shown.to_string()), shown);
        }
    }

    #[test]
    fn it_forgets_the_lowest_runs_and_damaged_lines() {
        let mut shown = Shown::default();
        (1..=RUNS as Seq + 1).for_each(|run| shown.add(Head, 1, 2 * run..=2 * run));
        assert_eq!([2, 3, 4].map(|seq| era_of(&shown, seq)), [0, 0, 1]);
        assert_eq!(Shown::parse("9-3@1\nx\n4-5@2\n8-9@2 who\n6-7@1").to_string(), "4-5@2\n");
    }

    #[test]
    fn it_never_forgets_how_far_an_earlier_era_was_read() {
        let mut shown = Shown::parse("1-1000@0 entry\n");
        (1..=501).for_each(|run| shown.add(Receipt, 1, 2 * run..=2 * run));
        assert_eq!([1001, 1003].map(|floor| trim(&shown, floor)), [0, 1]);
    }

    #[test]
    fn a_number_of_two_eras_drops_only_what_the_caller_has_seen() {
        let (read, wrote, own) = ("1-11@0 entry\n", "11-11@0 receipt\n", "7-7@1 resume\n7-13@1 receipt\n");
        for (before, after, eras) in [
            (read, "8-13@1 receipt\n", [0, 0]),
            (read, "11-11@1\n11-11@1 entry\n", [0, 0]),
            (read, "6-7@1 entry\n6-7@1 whole\n9-13@1 entry\n", [0, 0]),
            (read, "6-7@1 entry\n6-7@1 whole\n8-13@1 entry\n", [1, 1]),
            (read, "1-9@1 entry\n1-9@1 whole\n9-9@1 end\n", [0, 1]),
            (read, own, [0, 1]),
            (read, &format!("{own}11-11@1\n"), [1, 1]),
            (wrote, own, [1, 1]),
            (wrote, "7-7@1 resume\n7-7@1 receipt\n11-11@1 receipt\n", [0, 1]),
            ("", "9-13@1 entry\n12-12@1 receipt\n", [0, 0]),
            ("", "12-12@1 receipt\n", [1, 1]),
        ] {
            let shown = Shown::parse(&[before, after].concat());
            let deletion = shown.era_for(&Action::change(Change::Delete), None, 1);
            assert_eq!([trim(&shown, 12), deletion], eras, "{shown}");
        }
    }
}
