//! What happened in a run: always as a hash, and as lines of text when asked.

use foldhash::quality::FixedState;
use std::fmt;
use std::hash::{BuildHasher, Hash};
use std::time::Duration;

/// A line is cut after this many letters.
const LINE_LETTERS: usize = 1200;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Detail {
    #[default]
    Nothing,
    /// Faults, the nodes' events and what applications are told.
    Story,
    /// Every message and job as well.
    Messages,
}

#[derive(Debug)]
pub struct Trace {
    pub detail: Detail,
    hash: u64,
}

impl Trace {
    pub fn new(detail: Detail) -> Self {
        Self { detail, hash: 0 }
    }

    pub fn absorb(&mut self, what: impl Hash) {
        self.hash = FixedState::default().hash_one((self.hash, what));
    }

    pub fn hash(&self) -> u64 {
        self.hash
    }

    pub fn print(&self, now: Duration, line: fmt::Arguments) {
        println!("{:10.6} {:.LINE_LETTERS$}", now.as_secs_f64(), line.to_string());
    }
}

/// Prints a line if the trace is that detailed. Otherwise the arguments cost nothing.
macro_rules! say {
    ($world:expr, $detail:ident, $($line:tt)*) => {
        if $world.trace.detail >= $crate::trace::Detail::$detail {
            $world.trace.print($world.now, format_args!($($line)*));
        }
    };
}
pub(crate) use say;
