//! Public keys as people give them, one at a time or in a list.
//!
//! A secret key is written like a public one's digits, and a log keeps for ever what it is given. So every key
//! that a command takes comes through here, and no message quotes all of what may be a secret.

use crate::{files, home::Home, home::Label, print, print::Out};
use anyhow::{Context, Result, bail, ensure};
use keelway_client::Changes;
use keelway_format::{NotPublic, ParseIdError, Printed, PublicKey};
use std::path::{Path, PathBuf};

const KEY_DIGITS: usize = 64;
/// Unicode's mandatory line breaks.
const LINE_ENDS: [char; 7] = ['\n', '\u{b}', '\u{c}', '\r', '\u{85}', '\u{2028}', '\u{2029}'];
pub const CURE: &str = "copy the public key again from `keelway key show NAME`";

#[derive(Debug, clap::Args)]
pub struct KeyList {
    /// Public keys, or names of local keys
    #[arg(value_name = "KEY", required_unless_present = "keys_from")]
    keys: Vec<String>,
    /// A file with one key a line, or - for standard input. Blank lines and #comments are skipped
    #[arg(long, value_name = "FILE")]
    keys_from: Option<PathBuf>,
}

/// A key's text, and its file and line if it has them.
struct Given<'a>(&'a str, Option<(&'a Path, usize)>);

pub fn public_keys(home: &Home, texts: &[String]) -> Result<Vec<PublicKey>> {
    resolve(home, &Vec::from_iter(texts.iter().map(|text| Given(text, None))))
}

impl KeyList {
    /// Each key once, in order. One bad line fails the whole list. A person is told how many a file has.
    pub fn read(&self, home: &Home, out: &Out) -> Result<Vec<PublicKey>> {
        let mut given: Vec<_> = self.keys.iter().map(|text| Given(text, None)).collect();
        let text;
        if let Some(path) = &self.keys_from {
            ensure!(
                path.extension().is_none_or(|extension| extension != "key"),
                "{} is named like a secret key: give a list of public keys, under another name",
                path.display()
            );
            text = files::read_text(path)?.replace("\r\n", "\n");
            for (number, line) in (1..).zip(text.split(LINE_ENDS)) {
                let key = key_in(line).with_context(|| format!("{}, line {number}", path.display()))?;
                given.extend(key.map(|key| Given(key, Some((path, number)))));
            }
            ensure!(given.len() > self.keys.len(), "{} has no keys: put one on each line", path.display());
        }
        let keys = Changes::distinct(&resolve(home, &given)?);
        if self.keys_from.is_some() && !out.json {
            print::note(format_args!("Keys in the list: {}", keys.len()));
        }
        Ok(keys)
    }
}

/// None for a blank line or a comment.
fn key_in(line: &str) -> Result<Option<&str>> {
    let (key, comment) = line.split_once('#').unwrap_or((line, ""));
    let is_padding = |c: char| c.is_whitespace() || "\",;\u{feff}".contains(c);
    let key = key.trim_matches(is_padding);
    ensure!(!key.contains([',', ';', '\t']), "it has several columns: keep only the key");
    // Where a line end is missing, the next line's key runs into the comment. A line that is all comment
    // may hold a key that was struck out on purpose, as a word of its own.
    let holds_key = |word: &str| {
        let printed = word.to_ascii_lowercase().find(Printed::START);
        printed.is_some_and(|at| word.len() - at >= Printed::CHARS)
            || word.split(|c: char| !c.is_ascii_hexdigit()).any(|run| run.len() >= KEY_DIGITS)
    };
    let is_struck_out = |word: &str| key.is_empty() && word.trim_matches('#').parse::<PublicKey>().is_ok();
    ensure!(
        !comment.split(is_padding).any(|word| holds_key(word) && !is_struck_out(word)),
        "its comment holds a key: put that key on a line of its own, or remove it"
    );
    Ok((!key.is_empty()).then_some(key))
}

/// A public key in either form, or a local key's name.
pub fn public_key(home: &Home, text: &str) -> Result<PublicKey> {
    Ok(resolve(home, &[Given(text, None)])?[0])
}

fn resolve(home: &Home, given: &[Given]) -> Result<Vec<PublicKey>> {
    let place = |Given(text, line): &Given| {
        let start: String = text.chars().take(KEY_DIGITS / 4).collect();
        let shown = format!("{start:?}{}", if start.len() < text.len() { "…" } else { "" });
        line.map_or(shown.clone(), |(path, number)| format!("{}, line {number}, {shown}", path.display()))
    };
    let keys = given.iter().map(|one| parse(home, one.0).with_context(|| place(one)));
    let keys = keys.collect::<Result<Vec<_>>>()?;
    if let Err(error @ NotPublic { index }) = PublicKey::check_real(&keys) {
        bail!("{}: {error}: {CURE}", place(&given[index]));
    }
    Ok(keys)
}

fn parse(home: &Home, text: &str) -> Result<PublicKey> {
    let parsed = text.parse::<PublicKey>();
    let Ok(key) = parsed else {
        if let Ok(name) = text.parse::<Label>()
            && home.key_path(&name).exists()
        {
            return Ok(home.key(&name)?.public());
        }
        if let Err(error @ ParseIdError::Checksum) = parsed {
            bail!("{error}: {CURE}");
        }
        let fault = match text.chars().find(|c| !c.is_ascii_hexdigit()) {
            Some(stray) => format!("{stray:?} is not one"),
            None => format!("it has {}", text.len()),
        };
        bail!(
            "it is neither the name of a local key nor a public key (kw1…, or 64 hexadecimal digits; {fault}): {CURE}"
        );
    };
    ensure!(key.is_usable(), "it is a weak key, for which anybody could sign: make a new one");
    if let Some(name) = home.key_with_secret(&key.0) {
        bail!("it is the secret half of the key {name}: give the name {name} in its place");
    }
    Ok(key)
}
