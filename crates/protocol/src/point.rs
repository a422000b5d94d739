//! How a caller names a point in a log. A recovery gives numbers again, so a number means an entry only with its era.
//!
//! That era is what the caller passes, and otherwise 0. No client works it out from what it has seen.

use crate::cursor::Cursor;
use keelway_format::{Certified, Era, Head, NsId, Seq, limits};
use std::{fmt, str::FromStr};

/// A number, a cursor, a receipt or a head. A trim drops what lies before it, an expected write comes directly after
/// it, and the grants after it fall. A number stands for itself in each case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Point {
    /// As text it is `11`, or `11@1` with its era.
    Number { seq: Seq, era: Option<Era> },
    /// The entry that a receipt is for.
    Entry { ns: NsId, seq: Seq, era: Era },
    /// The entries that a batch's receipt is for.
    Batch { ns: NsId, first: Seq, last: Seq, era: Era },
    /// The place after an entry, as a cursor or a head names it.
    After { ns: NsId, seq: Seq, era: Era },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PointError {
    #[error("give a whole number, NUMBER@ERA as it was printed after a recovery, or a reader's cursor")]
    Malformed,
    #[error("an era is a whole number from 0 to {}", limits::ERA)]
    EraTooLarge,
    #[error("the cursor, receipt or head is of namespace {0}: give one of the namespace that is written to")]
    OtherNamespace(NsId),
    #[error("one write cannot name both era {0} and era {1}: give all its numbers with the same era")]
    TwoEras(Era, Era),
}

impl Point {
    /// A number as it is shown to people. Era 0 goes without saying.
    pub fn printed(seq: Seq, era: Era) -> Self {
        Self::Number { seq, era: (era > 0).then_some(era) }
    }

    /// A point that says only which era the other numbers of a write are in.
    pub fn in_era(era: Era) -> Self {
        Self::Number { seq: 0, era: Some(era) }
    }

    /// For an option that takes an era, or any point that carries one. A bare number is then the era itself.
    pub fn as_era(self) -> Result<Self, PointError> {
        match self {
            Self::Number { seq, era: None } => checked_era(seq).map(Self::in_era),
            point => Ok(point),
        }
    }

    /// Its own number, which for a cursor or a head is that of the entry before it. A batch's is its last.
    pub fn seq(self) -> Seq {
        let (Self::Number { seq, .. }
        | Self::Entry { seq, .. }
        | Self::Batch { last: seq, .. }
        | Self::After { seq, .. }) = self;
        seq
    }

    /// The lowest number that a trim to this point keeps.
    pub fn floor(self) -> Seq {
        match self {
            Self::Batch { first, .. } => first,
            Self::After { seq, .. } => seq.saturating_add(1),
            _ => self.seq(),
        }
    }

    /// The number that a write takes if it is expected at this point.
    pub fn expected(self) -> Seq {
        self.seq().saturating_add((!matches!(self, Self::Number { .. })).into())
    }

    /// The era that it carries, if it does. It fails if the point is in another namespace.
    pub fn era_in(self, wanted: NsId) -> Result<Option<Era>, PointError> {
        match self {
            Self::Number { era, .. } => era.map(|era| checked_era(era.into())).transpose(),
            Self::Entry { ns, .. } | Self::Batch { ns, .. } | Self::After { ns, .. } if ns != wanted => {
                Err(PointError::OtherNamespace(ns))
            }
            Self::Entry { era, .. } | Self::Batch { era, .. } | Self::After { era, .. } => {
                checked_era(era.into()).map(Some)
            }
        }
    }

    /// The one era for which a write with these `points` is signed. Those that carry none are in that of `default`,
    /// or else in era 0. It is None if nothing is given.
    pub fn common_era(
        ns: NsId,
        points: impl IntoIterator<Item = Self>,
        default: Option<Self>,
    ) -> Result<Option<Era>, PointError> {
        let default = default.map(|point| point.era_in(ns)).transpose()?.flatten();
        points.into_iter().try_fold(default, |common, point| {
            let era = point.era_in(ns)?.or(default).unwrap_or(0);
            match common {
                Some(other) if other != era => Err(PointError::TwoEras(other.min(era), other.max(era))),
                _ => Ok(Some(era)),
            }
        })
    }
}

fn checked_era(era: u64) -> Result<Era, PointError> {
    Era::try_from(era).ok().filter(|era| *era <= limits::ERA).ok_or(PointError::EraTooLarge)
}

impl From<Seq> for Point {
    fn from(seq: Seq) -> Self {
        Self::Number { seq, era: None }
    }
}

impl From<Cursor> for Point {
    fn from(Cursor { ns, seq, era, .. }: Cursor) -> Self {
        Self::After { ns, seq, era }
    }
}

impl From<&Certified<Head>> for Point {
    fn from(head: &Certified<Head>) -> Self {
        Self::After { ns: head.item.ns, seq: head.item.size, era: head.certificate.statement.era() }
    }
}

/// `NUMBER`, or `NUMBER@ERA` if it carries an era.
impl fmt::Display for Point {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Number { seq, era: None } => write!(f, "{seq}"),
            Self::Number { seq, era: Some(era) }
            | Self::Entry { seq, era, .. }
            | Self::Batch { last: seq, era, .. }
            | Self::After { seq, era, .. } => write!(f, "{seq}@{era}"),
        }
    }
}

impl FromStr for Point {
    type Err = PointError;
    fn from_str(text: &str) -> Result<Self, PointError> {
        if text.contains(':') {
            return text.parse::<Cursor>().map(Self::from).or(Err(PointError::Malformed));
        }
        let number = |text: &str| text.parse::<u64>().or(Err(PointError::Malformed));
        Ok(match text.split_once('@') {
            Some((seq, era)) => Self::Number { seq: number(seq)?, era: Some(checked_era(number(era)?)?) },
            None => number(text)?.into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NS: NsId = NsId([7; 32]);

    fn era_of(points: &[&str], default: Option<&str>) -> Result<Option<Era>, PointError> {
        let points = points.iter().map(|text| text.parse().unwrap());
        Point::common_era(NS, points, default.map(|text| text.parse().and_then(Point::as_era).unwrap()))
    }

    #[test]
    fn a_number_stands_for_itself_and_a_trim_keeps_a_receipts_entry() {
        let cursor = format!("{NS}:11@1~0.1~1.7").parse().unwrap();
        let points = [Point::printed(11, 1), Point::Entry { ns: NS, seq: 11, era: 1 }, cursor];
        assert_eq!(points.map(Point::floor), [11, 11, 12]);
        assert_eq!(points.map(Point::expected), [11, 12, 12]);
        assert_eq!(points.map(|point| point.era_in(NS)), [Ok(Some(1)); 3]);
    }

    #[test]
    fn what_is_printed_is_taken_back_and_nothing_else() {
        for (seq, era, text) in [(11, 0, "11"), (11, 1, "11@1")] {
            assert_eq!(Point::printed(seq, era).to_string(), text);
            assert_eq!(text.parse(), Ok(Point::printed(seq, era)));
        }
        for text in ["", "@1", "11@", "11@1@1", "-1", "1.5", "11@x", "lot:11"] {
            assert_eq!(text.parse::<Point>(), Err(PointError::Malformed), "{text}");
        }
        assert_eq!("11@4294967296".parse::<Point>(), Err(PointError::EraTooLarge));
    }

    #[test]
    fn a_bare_number_never_takes_the_era_of_another() {
        assert_eq!(era_of(&[], None), Ok(None));
        assert_eq!(era_of(&["11"], None), Ok(Some(0)));
        assert_eq!(era_of(&["11", "14@1"], Some("1")), Ok(Some(1)));
        assert_eq!(era_of(&["11"], Some(&format!("{NS}:14@2"))), Ok(Some(2)));
        assert_eq!(era_of(&["11", "14@1"], None), Err(PointError::TwoEras(0, 1)));
        assert_eq!(era_of(&["11@0"], Some("1")), Err(PointError::TwoEras(0, 1)));
        let other = NsId([8; 32]);
        assert_eq!(era_of(&[&format!("{other}:11")], None), Err(PointError::OtherNamespace(other)));
    }
}
