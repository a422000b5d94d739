//! Where a read starts, as people write it.

use keelway_format::Time;
use keelway_protocol::Start;

pub fn parse(text: &str) -> Result<Start, &'static str> {
    let number = || text.parse().ok().map(|seq: u64| Start::At(seq.max(1)));
    // Stamps are whole milliseconds, and none that is before the time may count.
    let stamp = |time: jiff::Timestamp| (time.as_nanosecond().max(0) as u128).div_ceil(1_000_000) as u64;
    match text.to_ascii_lowercase().as_str() {
        "earliest" => Ok(Start::Earliest),
        "last" => Ok(Start::Last),
        "last-data" => Ok(Start::LastData),
        "next" => Ok(Start::Next),
        _ => number().or_else(|| text.parse().ok().map(|time| Start::Time(Time(stamp(time))))).ok_or(
            "give a number, `earliest`, `last`, `last-data`, `next`, or a time with its offset such as \
             2030-01-05T18:00:00Z",
        ),
    }
}
