//! Values as people type them: moments, sizes, numbers and roles.

use crate::{exit::Exit, files};
use anyhow::{Result, bail};
use bytesize::ByteSize;
use keelway_client::Point;
use keelway_format::{Era, NsId, Role, Seq, Time};
use std::str::FromStr;
use std::time::Duration;

pub fn millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

/// This machine's time, for what is signed offline.
pub fn local_time() -> Time {
    Time(jiff::Timestamp::now().as_millisecond().try_into().unwrap_or(0))
}

/// `90s` from now, or `2030-01-05T18:00:00+01:00`. A time with no offset is ambiguous, so refused.
#[derive(Clone, Copy, Debug)]
pub enum When {
    In(Duration),
    At(Time),
}

impl When {
    pub fn time(self, now: Time) -> Time {
        match self {
            Self::In(wait) => now.plus_ms(millis(wait)),
            Self::At(time) => time,
        }
    }
}

impl FromStr for When {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let at = || text.parse::<jiff::Timestamp>().ok()?.as_millisecond().try_into().ok().map(Time);
        (keelway_node::duration::parse(text).ok().map(Self::In))
            .or_else(|| at().map(Self::At))
            .ok_or("give a wait such as 90s or 2h, or a time with its offset such as 2030-01-05T18:00:00Z")
    }
}

/// A length of time.
#[derive(Clone, Copy, Debug)]
pub struct Age(pub Duration);

impl FromStr for Age {
    type Err = humantime::DurationError;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        keelway_node::duration::parse(text).map(Self)
    }
}

/// A value, or `none` to clear it.
#[derive(Clone, Copy, Debug)]
pub struct OrNone<T>(pub Option<T>);

impl<T: FromStr> FromStr for OrNone<T> {
    type Err = T::Err;
    fn from_str(text: &str) -> Result<Self, T::Err> {
        (!text.eq_ignore_ascii_case("none")).then(|| text.parse()).transpose().map(Self)
    }
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum RoleName {
    /// Writes data
    Writer,
    /// Reads a private namespace
    Reader,
    /// Also grants and invites writers and readers
    Inviter,
    /// Also grants inviters, and closes the namespace
    Admin,
}

impl From<RoleName> for Role {
    fn from(name: RoleName) -> Self {
        match name {
            RoleName::Writer => Self::Writer,
            RoleName::Reader => Self::Reader,
            RoleName::Inviter => Self::Inviter,
            RoleName::Admin => Self::Admin,
        }
    }
}

/// A number of bytes with its unit. A bare `10` is more often a slip than ten bytes, and a limit drops data.
#[derive(Clone, Copy, Debug)]
pub struct Size(pub u64);

impl FromStr for Size {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let size = text.parse::<ByteSize>().ok().filter(|_| text.trim_end().ends_with(char::is_alphabetic));
        size.map(|size| Self(size.as_u64())).ok_or("give a size with its unit, such as 10GB, 512MiB or 4096B")
    }
}

/// The one era of a write's numbers, as [`Point::common_era`] gives it.
pub fn era_of(
    ns: NsId,
    points: impl IntoIterator<Item = Point>,
    default: Option<Point>,
) -> Result<Option<Era>> {
    Point::common_era(ns, points, default).map_err(|error| Exit::Usage.because(error))
}

/// The era that wrote entry `seq`, in a log whose later eras began at these numbers.
pub fn written_in(beginnings: &[(Era, Seq)], seq: Seq) -> Era {
    beginnings.iter().rfind(|(_, first)| *first <= seq).map_or(0, |(era, _)| *era)
}

/// The number of a point in a log of `era`. If it carries an era, that must be the log's, or the one that wrote it.
pub fn number_in(point: Point, ns: NsId, era: Era, beginnings: &[(Era, Seq)]) -> Result<Seq> {
    match point.era_in(ns).map_err(|error| Exit::Usage.because(error))? {
        Some(other) if other > era || ![era, written_in(beginnings, point.seq())].contains(&other) => {
            bail!(Exit::Usage.because(format_args!(
                "{point} is no entry of this log, which is that of era {era}: give a number as it is printed now"
            )))
        }
        _ => Ok(point.seq()),
    }
}

/// A secret or a signed note, given in place or as the file that holds it.
pub fn text_or_file(text: &str) -> Result<String> {
    let path = std::path::Path::new(text);
    let text = if text == "-" || path.is_file() { files::read_text(path)? } else { text.to_owned() };
    Ok(text.trim().to_owned())
}
