//! Lengths of time as people write them, such as `90s` or `1h 30m`.

use humantime::DurationError;
use serde::{Deserialize, Deserializer, de::Error};
use std::time::Duration;

pub use humantime_serde::serialize;

/// `humantime` panics on a sum that only just overflows, so it is given one term at a time.
pub fn parse(mut text: &str) -> Result<Duration, DurationError> {
    let mut sum = Duration::ZERO;
    loop {
        let unit_at = text.find(char::is_alphabetic).unwrap_or(text.len());
        let next_at =
            text[unit_at..].find(|one: char| one.is_ascii_digit()).map_or(text.len(), |at| unit_at + at);
        let (term, rest) = text.split_at(next_at);
        sum = sum.checked_add(humantime::parse_duration(term)?).ok_or(DurationError::NumberOverflow)?;
        if rest.is_empty() {
            return Ok(sum);
        }
        text = rest;
    }
}

/// For a setting that may be left out.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Duration>, D::Error> {
    let wrong = |why| D::Error::custom(format!("expected a duration such as 30s: {why}"));
    Option::<String>::deserialize(deserializer)?.map(|text| parse(&text).map_err(wrong)).transpose()
}

/// A time with its offset, as in `2030-01-05T18:00:00Z`. One before 1970 counts as that.
pub fn parse_time(text: &str) -> Option<keelway_format::Time> {
    let time: jiff::Timestamp = text.parse().ok()?;
    Some(keelway_format::Time(time.as_millisecond().try_into().unwrap_or(0)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_are_added_and_a_sum_that_overflows_is_an_error() {
        for text in [
            "0",
            "90s",
            "1h 30m",
            " 1h30m5ms ",
            "1.5h2µs",
            "1 0s",
            "2days 1 min",
            "",
            "5",
            "s",
            "1h 5",
            "1h,5s",
        ] {
            assert_eq!(parse(text).ok(), humantime::parse_duration(text).ok(), "{text}");
        }
        for tail in ["s1000ms", "s 500ms 500ms", ".5s 0.5s", "s 1000000000ns", "s1s"] {
            assert_eq!(parse(&format!("{}{tail}", u64::MAX)), Err(DurationError::NumberOverflow), "{tail}");
        }
    }
}
