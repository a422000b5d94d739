//! Standard output and error.
//!
//! Payloads and names come from strangers. Nothing printed through here can move a terminal's
//! cursor, start a line or reorder one, even at the far end of a pipe.

use crate::stdio::Waiting;
use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use keelway_client::{first_unseen, steers_a_terminal};
use rustix::fs::FileType;
use serde::Serialize;
use std::fmt::{self, Display, Write as _};
use std::io::{self, BufWriter, Stdout, Write};
use std::os::fd::AsFd;
use tokio::{io::Interest, net::unix::pipe::Sender};

const BUFFER_BYTES: usize = 64 << 10;

/// Shows any bytes as one harmless line.
pub struct Escaped<'a>(pub &'a [u8]);

impl Display for Escaped<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for chunk in self.0.utf8_chunks() {
            let mut rest = chunk.valid();
            while let Some((at, c)) = first_unseen(rest) {
                write!(f, "{}{}", &rest[..at], c.escape_default())?;
                rest = &rest[at + c.len_utf8()..];
            }
            write!(f, "{rest}{}", chunk.invalid().escape_ascii())?;
        }
        Ok(())
    }
}

/// JSON that also escapes what the standard allows to stand bare. It decodes to the same strings.
struct HarmlessJson;

impl serde_json::ser::Formatter for HarmlessJson {
    fn write_string_fragment<W: Write + ?Sized>(&mut self, to: &mut W, mut rest: &str) -> io::Result<()> {
        if rest.bytes().fold(0, u8::max) >= 0x7f {
            while let Some((at, c)) = rest.char_indices().find(|(_, c)| steers_a_terminal(*c)) {
                write!(to, "{}\\u{:04x}", &rest[..at], u32::from(c))?;
                rest = &rest[at + c.len_utf8()..];
            }
        }
        to.write_all(rest.as_bytes())
    }
}

pub fn json_line(mut to: impl Write, value: &impl Serialize) -> io::Result<()> {
    value.serialize(&mut serde_json::Serializer::with_formatter(&mut to, HarmlessJson))?;
    to.write_all(b"\n")
}

/// Marks a failure of standard output.
#[derive(Debug, thiserror::Error)]
#[error("cannot print the results")]
pub struct Unprinted;

/// Results, a line each. They are buffered: flush before waiting for more.
pub struct Out {
    pub json: bool,
    to: BufWriter<Waiting<Stdout>>,
    line: String,
}

impl Out {
    pub fn new(json: bool) -> Self {
        Self { json, to: BufWriter::with_capacity(BUFFER_BYTES, Waiting(io::stdout())), line: String::new() }
    }

    /// One result, as JSON or as text.
    pub fn result(&mut self, json: &impl Serialize, text: impl Display) -> Result<()> {
        if self.json { self.json(json) } else { self.text(text) }
    }

    pub fn json(&mut self, value: &impl Serialize) -> Result<()> {
        json_line(&mut self.to, value).context(Unprinted)
    }

    pub fn text(&mut self, text: impl Display) -> Result<()> {
        self.line.clear();
        write!(self.line, "{text}")?;
        writeln!(self.to, "{}", Escaped(self.line.as_bytes())).context(Unprinted)
    }

    /// A JSON object, which as text is a field a line.
    pub fn fields(&mut self, object: &serde_json::Value) -> Result<()> {
        if self.json {
            return self.json(object);
        }
        for (name, value) in object.as_object().into_iter().flatten().filter(|(_, value)| !value.is_null()) {
            self.text(format_args!("{:<14}{}", name.replace('_', " "), plain(value)))?;
        }
        Ok(())
    }

    /// Exactly these bytes.
    pub fn raw(&mut self, bytes: &[u8]) -> Result<()> {
        self.to.write_all(bytes).context(Unprinted)
    }

    pub fn flush(&mut self) -> Result<()> {
        self.to.flush().context(Unprinted)
    }

    /// Whether the results go to another program, which may die with some of them unread.
    pub fn is_piped(&self) -> Result<bool> {
        let kind = FileType::from_raw_mode(rustix::fs::fstat(&self.to.get_ref().0)?.st_mode);
        Ok(matches!(kind, FileType::Fifo | FileType::Socket))
    }

    /// Flushes, and if the results go to a file, makes them outlast a power cut.
    pub fn sync(&mut self) -> Result<()> {
        self.flush()?;
        let file = &self.to.get_ref().0;
        if FileType::from_raw_mode(rustix::fs::fstat(file)?.st_mode) == FileType::RegularFile {
            rustix::fs::fsync(file).context(Unprinted)?;
        }
        Ok(())
    }
}

fn plain(value: &serde_json::Value) -> String {
    match value {
        serde_json::Value::String(text) => text.clone(),
        serde_json::Value::Array(items) => items.iter().map(plain).collect::<Vec<_>>().join(" "),
        other => other.to_string(),
    }
}

/// Waits for `next`, unless the far end of standard output's pipe closes first. Without this,
/// `read --follow | head -1` would last until another entry came.
pub async fn unless_closed<T>(next: impl Future<Output = T>) -> io::Result<T> {
    // A file cannot be watched, and has no far end.
    let closed = async {
        let pipe = Sender::from_owned_fd_unchecked(io::stdout().as_fd().try_clone_to_owned()?)?;
        pipe.ready(Interest::ERROR).await.map(drop)
    };
    tokio::select! {
        biased;
        value = next => Ok(value),
        Ok(()) = closed => Err(io::ErrorKind::BrokenPipe.into()),
    }
}

/// Tells the person, on standard error.
pub fn note(text: impl Display) {
    for line in text.to_string().lines() {
        let _ = writeln!(Waiting(io::stderr()), "{}", Escaped(line.as_bytes()));
    }
}

/// A bar on standard error, drawn only if that is a terminal.
pub fn progress(total: u64, template: &str) -> Result<ProgressBar> {
    let style = ProgressStyle::with_template(template)?;
    Ok(ProgressBar::new(total).with_style(style).with_finish(indicatif::ProgressFinish::AndClear))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE: &str = "a\x1b[2J\r\n\x7f\u{9b}0m\u{202e}é\\\"";

    #[test]
    fn text_keeps_no_control_character() {
        let bytes = [HOSTILE.as_bytes(), b"\x9b\xff"].concat();
        assert_eq!(Escaped(&bytes).to_string(), r#"a\u{1b}[2J\r\n\u{7f}\u{9b}0m\u{202e}é\"\x9b\xff"#);
    }

    #[test]
    fn text_shows_invisible_characters_and_keeps_those_that_shape_a_script() {
        let shown = |text: &str| Escaped(text.as_bytes()).to_string();
        assert_eq!(shown("n\u{200b}2 n\u{200d}2 a\u{ad}\u{feff}"), r"n\u{200b}2 n\u{200d}2 a\u{ad}\u{feff}");
        for shaped in ["می\u{200c}روم", "❤\u{fe0f}\u{200d}🔥"] {
            assert_eq!(shown(shaped), shaped);
        }
    }

    #[test]
    fn json_keeps_no_control_character_and_decodes_to_the_same_text() {
        let mut bytes = Vec::new();
        HOSTILE.serialize(&mut serde_json::Serializer::with_formatter(&mut bytes, HarmlessJson)).unwrap();
        let json = String::from_utf8(bytes).unwrap();
        assert!(!json.contains(steers_a_terminal), "{json}");
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), HOSTILE);
    }
}
