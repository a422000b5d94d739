//! When each of one machine's writes is due.

use anyhow::{Context, Result};
use rand_distr::{Distribution, Exp};
use std::{str::FromStr, time::Duration};

#[derive(Clone, Copy)]
pub struct Step {
    seconds: f64,
    per_s: f64,
}

impl Step {
    /// One rate for as long as all of `steps` last.
    pub fn throughout(steps: &[Self], per_s: f64) -> Self {
        Self { seconds: steps.iter().map(|step| step.seconds).sum(), per_s }
    }

    /// The highest of their rates.
    pub fn peak(steps: &[Self]) -> f64 {
        steps.iter().map(|step| step.per_s).fold(0.0, f64::max)
    }
}

impl FromStr for Step {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (seconds, rate) = text.split_once(':').context("write a step as SECONDS:RATE")?;
        Ok(Self { seconds: seconds.parse()?, per_s: rate.parse()? })
    }
}

pub struct Schedule {
    /// From the start of the warm-up, in rising order.
    pub due: Vec<Duration>,
    pub warm_up: Duration,
}

impl Schedule {
    /// Draws Poisson arrivals at one of `parts` equal shares of each step's rate.
    pub fn draw(steps: &[Step], warm_up_s: f64, parts: u32) -> Result<Self> {
        let warm_up = Step { seconds: warm_up_s, ..steps[0] };
        let (mut due, mut from, mut rng) = (Vec::new(), 0.0, rand::rng());
        for step in std::iter::once(&warm_up).chain(steps) {
            let gaps = Exp::new(step.per_s / f64::from(parts))?;
            let mut time = from + gaps.sample(&mut rng);
            from += step.seconds;
            while time < from {
                due.push(Duration::from_secs_f64(time));
                time += gaps.sample(&mut rng);
            }
        }
        Ok(Self { due, warm_up: Duration::from_secs_f64(warm_up_s) })
    }
}
