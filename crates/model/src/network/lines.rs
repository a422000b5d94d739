//! A namespace's own log, as it runs through seeds, parents and children.

use tinyvec::ArrayVec;

use super::Bounds;
use super::state::{Entry, Source, State};

/// The namespace that is written.
pub const NS: u8 = 2;

/// An entry of a namespace, with the committee that numbered it, and its place there unless it was never saved.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Numbered {
    pub group: u8,
    pub at: Option<u8>,
    pub entry: Entry,
    /// Whether it landed together with the next entry, which is a `Resume`.
    pub was_withheld: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Line(ArrayVec<[Numbered; 24]>);

impl std::ops::Deref for Line {
    type Target = [Numbered];
    fn deref(&self) -> &[Numbered] {
        &self.0
    }
}

impl Line {
    pub fn entries(&self) -> impl DoubleEndedIterator<Item = Entry> {
        self.iter().map(|one| one.entry)
    }

    pub fn has(&self, entry: Entry) -> bool {
        self.entries().any(|one| one == entry)
    }

    /// The era of the latest `Resume`, and whether that is open. A line with none is open in era 0.
    pub fn resumed(&self) -> (u8, bool) {
        let resume = |entry| match entry {
            Entry::Resume { era, is_open, .. } => Some((era, is_open)),
            _ => None,
        };
        self.entries().rev().find_map(resume).unwrap_or((0, true))
    }

    /// The first place at which they have different entries.
    pub fn parting(&self, other: &Self) -> Option<usize> {
        self.iter().zip(other.iter()).position(|(ours, theirs)| ours != theirs)
    }
}

impl Bounds {
    /// The entries of `ns` as of `len` entries of a committee's log.
    pub(super) fn line(&self, state: &State, g: usize, len: u8, ns: u8) -> Line {
        let group = &state.groups[g];
        let mut line = match group.birth {
            Some((parent, born_at)) => self.line(state, parent.into(), born_at, ns),
            None => self.read(state, state.decree_of(g).seed[usize::from(ns)], ns),
        };
        for (entry, at) in group.entries(len).iter().zip(0..) {
            let is_its = match entry {
                Entry::Write | Entry::Cheat | Entry::Revoke => ns == NS,
                Entry::Resume { ns: resumed, .. } => ns == *resumed,
                Entry::Admit | Entry::Retire(_) | Entry::Record { .. } | Entry::Decree(_) => {
                    ns == self.roster
                }
                Entry::Birth | Entry::Joint(_) | Entry::Leave | Entry::Carve => false,
            };
            let numbered = Numbered { group: g as u8, at: Some(at), entry: *entry, was_withheld: false };
            if let Entry::Resume { ns: NS, era, .. } = *entry
                && is_its
                && state.decree_of(g).withholds
                && line.resumed().0 < era
            {
                line.0.push(Numbered { entry: Entry::Write, was_withheld: true, ..numbered });
            }
            line.0.extend(is_its.then_some(numbered));
        }
        line
    }

    pub(super) fn roster_line(&self, state: &State, g: usize, len: u8) -> Line {
        self.line(state, g, len, self.roster)
    }

    pub(super) fn read(&self, state: &State, source: Source, ns: u8) -> Line {
        if source.len == 0 {
            return Line::default();
        }
        let mut line = self.line(state, source.group.into(), source.len, ns);
        let unsaved = Numbered { group: source.group, at: None, entry: Entry::Write, was_withheld: false };
        line.0.extend(std::iter::repeat_n(unsaved, source.unsaved.into()));
        line
    }
}
