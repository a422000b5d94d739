//! One line on a terminal's stderr that says what the run is doing. In a pipe there is none,
//! unless each stage is asked for as a line of its own.

use indicatif::{ProgressBar, ProgressStyle};
use std::io::Write;
use std::time::Duration;

#[derive(Clone)]
pub struct Progress {
    bar: ProgressBar,
    /// Whether what happens is also told on stdout, as the demo does.
    narrates: bool,
    logs: bool,
}

impl Progress {
    pub fn new(narrates: bool, logs: bool) -> Self {
        let bar = ProgressBar::no_length();
        bar.enable_steady_tick(Duration::from_millis(250));
        Self { bar, narrates, logs }
    }

    /// Starts a stage of `steps` steps, or of an unknown number if that is 0.
    pub fn stage(&self, what: impl Into<String>, steps: usize) {
        let what = what.into();
        self.log(&what);
        let template = if steps == 0 {
            "{spinner} {prefix} {elapsed}"
        } else {
            "{bar:24} {percent:>3}% {prefix} {wide_msg}"
        };
        self.bar.set_style(ProgressStyle::with_template(template).expect("the template is sound"));
        self.bar.reset();
        self.bar.set_length(steps as u64);
        self.bar.set_prefix(what);
        self.bar.set_message("");
    }

    pub fn advance(&self, steps: usize) {
        self.bar.inc(steps as u64);
    }

    pub fn detail(&self, text: String) {
        self.bar.set_message(text);
    }

    pub fn say(&self, line: &str) {
        if self.narrates {
            self.bar.suspend(|| crate::print(line));
        } else if self.logs {
            self.log(line);
        } else {
            self.bar.println(line);
        }
    }

    /// A line for scripts, after the Unix time. A closed pipe is no error.
    pub fn log(&self, line: &str) {
        if self.logs {
            let time = crate::net::since_epoch().as_secs_f64();
            self.bar.suspend(|| _ = writeln!(std::io::stderr(), "{time:.3} {line}"));
        }
    }

    pub fn finish(&self) {
        self.bar.finish_and_clear();
    }
}
