//! The one rule for the name of a new namespace. `vectors/names.json` has its cases.
//!
//! Nodes take any name, and a namespace that has one from before this rule is still reached by its ID.

use icu_properties::{CodePointSetData, props::DefaultIgnorableCodePoint};
use keelway_format::{NsId, limits};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    #[error("the name has {0} bytes: use 1 to {most}", most = limits::NAME_BYTES)]
    Length(usize),
    #[error("the name {0:.80?} has a control character, an invisible one, or a space at one end: remove it")]
    Unseen(String),
    /// Calls that take a name or an ID would read it as an ID, and so reach another namespace.
    #[error("the name {0:?} looks like an ID: pick another, such as one with a prefix")]
    LikeId(String),
}

pub fn check_name(name: &str) -> Result<&str, NameError> {
    if name.is_empty() || name.len() > limits::NAME_BYTES {
        Err(NameError::Length(name.len()))
    } else if first_unseen(name).is_some() || name.trim() != name {
        Err(NameError::Unseen(name.into()))
    } else if name.parse::<NsId>().is_ok() {
        Err(NameError::LikeId(name.into()))
    } else {
        Ok(name)
    }
}

/// The first character that steers a terminal or draws nothing, with its offset.
pub fn first_unseen(text: &str) -> Option<(usize, char)> {
    text.char_indices().find(|&(at, c)| steers_a_terminal(c) || hides(&text[..at], c))
}

/// Control characters, line separators, and the marks that change the direction of text.
pub fn steers_a_terminal(c: char) -> bool {
    c.is_control()
        || matches!(c, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Whether `c` draws nothing, and so would let two names print alike. Joiners and variation selectors
/// shape emoji and many scripts, so they pass after a visible character outside ASCII.
fn hides(before: &str, c: char) -> bool {
    let invisible =
        |c: char| !c.is_ascii() && CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(c);
    let shapes = || {
        let base = before.strip_suffix('\u{fe0f}').filter(|_| c == '\u{200d}').unwrap_or(before);
        matches!(c, '\u{200c}' | '\u{200d}' | '\u{fe00}'..='\u{fe0f}')
            && base.ends_with(|base: char| !base.is_ascii() && !invisible(base))
    };
    invisible(c) && !shapes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(serde::Deserialize)]
    struct Case {
        name: String,
        fault: Option<String>,
    }

    #[test]
    fn names_are_judged_as_the_vectors_say() {
        let cases: Vec<Case> = serde_json::from_str(include_str!("../../../vectors/names.json")).unwrap();
        for Case { name, fault } in cases {
            let found = check_name(&name).err().map(|error| match error {
                NameError::Length(_) => "length",
                NameError::Unseen(_) => "unseen",
                NameError::LikeId(_) => "like_id",
            });
            assert_eq!(found, fault.as_deref(), "{name:?}");
        }
    }
}
