//! The flags that limit each writer.

use crate::exit::Exit;
use crate::values::{self, OrNone, Size};
use anyhow::{Result, ensure};
use keelway_format::{Rate, Setting, limits};

#[derive(clap::Args)]
pub struct Limits {
    /// Turn away larger payloads, such as 1KB, or none
    #[arg(long, value_name = "SIZE")]
    max_payload: Option<OrNone<Size>>,
    /// Limit each key's writes, bytes or both, such as 5/s,1MB/day. `none` lifts those that are not given with it
    #[arg(long, value_name = "RATE", value_delimiter = ',')]
    per_key: Vec<OrNone<PerKey>>,
    /// Take atomic batches, and let ordered writers make them. Clients before 0.6.0 can then no longer read it
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL",
          value_parser = clap::builder::BoolishValueParser::new())]
    batches: Option<bool>,
    /// Let keys leave, and inviters withdraw roles. Clients before 0.6.0 then cannot read the namespace
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true",
          value_parser = clap::builder::BoolishValueParser::new())]
    withdrawals: Option<bool>,
}

#[derive(Clone, Debug, PartialEq)]
struct PerKey(Setting);

impl std::str::FromStr for PerKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (amount, period) =
                text.split_once('/').map(|(amount, period)| (amount.trim(), period.trim()))?;
            let count = if period.starts_with(char::is_alphabetic) { "1" } else { "" };
            let per_ms = values::millis(keelway_node::duration::parse(&format!("{count}{period}")).ok()?);
            let rate = |amount| (amount > 0 && per_ms > 0).then_some(Some(Rate { amount, per_ms }));
            match amount.parse() {
                Ok(writes) => rate(writes).map(Setting::WritesPerKey),
                // `10k` could be either.
                Err(_) if !amount.ends_with(['B', 'b']) => None,
                Err(_) => rate(amount.parse::<Size>().ok()?.0).map(Setting::BytesPerKey),
            }
        };
        parse().map(Self).ok_or(
            "give a number of writes in digits or a size that ends in B, above 0, and a period, such as 5/s, 10000/10m or 1MB/day",
        )
    }
}

impl Limits {
    pub fn list(&self) -> Result<Vec<Setting>> {
        let mut settings = Vec::from_iter(self.per_key.iter().filter_map(|rate| Some(rate.0.clone()?.0)));
        for lifted in [Setting::WritesPerKey(None), Setting::BytesPerKey(None)] {
            let given = settings.iter().filter(|one| one.is_like(&lifted)).count();
            ensure!(
                given <= 1,
                Exit::Usage.because("--per-key takes one number of writes and one size at most")
            );
            if given == 0 && self.per_key.iter().any(|rate| rate.0.is_none()) {
                settings.push(lifted);
            }
        }
        if let Some(OrNone(size)) = self.max_payload {
            let fits = size.is_none_or(|size| size.0 <= limits::PAYLOAD_BYTES as u64);
            ensure!(fits, Exit::Usage.because("no payload is over 1MiB: give --max-payload that or less"));
            settings.push(Setting::MaxPayload(size.map(|size| size.0 as u32)));
        }
        settings.extend(self.batches.map(Setting::Batches));
        settings.extend(self.withdrawals.map(Setting::Withdrawals));
        Ok(settings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_is_of_writes_unless_it_has_a_size() {
        let rate = |amount, per_ms| Some(Rate { amount, per_ms });
        assert_eq!("5/s".parse(), Ok(PerKey(Setting::WritesPerKey(rate(5, 1000)))));
        assert_eq!(" 100 / 10min".parse(), Ok(PerKey(Setting::WritesPerKey(rate(100, 600_000)))));
        assert_eq!("1MB/day".parse(), Ok(PerKey(Setting::BytesPerKey(rate(1_000_000, 86_400_000)))));
        for wrong in ["5", "0/s", "5/0s", "5/", "/s", "-1/s", "0.5/s", "5/7", "10k/day", "1M/day", "2Ki/s"] {
            assert!(wrong.parse::<PerKey>().is_err(), "{wrong}");
        }
    }
}
