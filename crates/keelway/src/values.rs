//! Values as people type them: moments, limits and lists of keys.

use crate::{files, home::Home};
use anyhow::{Context, Result, bail};
use keelway_format::{PublicKey, Role, Time};
use std::collections::HashSet;
use std::path::PathBuf;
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
        (humantime::parse_duration(text).ok().map(Self::In))
            .or_else(|| at().map(Self::At))
            .ok_or("give a wait such as 90s or 2h, or a time with its offset such as 2030-01-05T18:00:00Z")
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

#[derive(Debug, clap::Args)]
pub struct KeyList {
    /// Public keys, or names of local keys
    #[arg(value_name = "KEY", required_unless_present = "keys_from")]
    keys: Vec<String>,
    /// A file with one key a line, or - for standard input. Blank lines and #comments are skipped
    #[arg(long, value_name = "FILE")]
    keys_from: Option<PathBuf>,
}

impl KeyList {
    /// Each key once, in order. One bad line fails the whole list.
    pub fn read(&self, home: &Home) -> Result<Vec<PublicKey>> {
        let mut keys = self.keys.iter().map(|key| home.public_key(key)).collect::<Result<Vec<_>>>()?;
        if let Some(path) = &self.keys_from {
            let text = files::read_text(path)?.replace("\r\n", "\n");
            for (number, line) in (1u64..).zip(text.split(['\n', '\r'])) {
                let key = line.split('#').next().unwrap_or_default();
                let key = key.trim_matches(|c: char| c.is_whitespace() || "\",;".contains(c));
                if key.contains([',', ';', '\t']) {
                    bail!("{}, line {number} has several columns: keep only the key", path.display());
                }
                if !key.is_empty() {
                    keys.push(
                        home.public_key(key).with_context(|| format!("{}, line {number}", path.display()))?,
                    );
                }
            }
            if keys.is_empty() {
                bail!("{} has no keys: put one on each line", path.display());
            }
        }
        let mut seen = HashSet::new();
        keys.retain(|key| seen.insert(*key));
        Ok(keys)
    }
}

/// A secret or a signed note, given in place or as the file that holds it.
pub fn text_or_file(text: &str) -> Result<String> {
    let path = std::path::Path::new(text);
    let text = if text == "-" || path.is_file() { files::read_text(path)? } else { text.to_owned() };
    Ok(text.trim().to_owned())
}
