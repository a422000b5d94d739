//! A part's name, and the checking of its bytes.

use crate::Error;
use bytes::Bytes;
use keelway_client::audit::{self, Chunk, Report};
use keelway_client::format::{NsId, Page, Seq};
use rayon::prelude::*;
use std::{fmt, sync::Arc};

/// What a part's name claims. Names sort by `last`, so that a listing can begin at any entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Part {
    pub last: Seq,
    pub first: Seq,
    /// The size of its entries' writes, without the proofs and the policy.
    pub bytes: u64,
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-from-{}-{}B.export", Self::prefix(self.last), self.first, self.bytes)
    }
}

impl Part {
    /// Sorts before the name of every part that reaches `last`, and after all others.
    pub(crate) fn prefix(last: Seq) -> String {
        format!("to-{last:020}")
    }

    pub(crate) fn named(name: &str) -> Option<Self> {
        let (last, rest) = name.strip_prefix("to-")?.split_once("-from-")?;
        let (first, bytes) = rest.strip_suffix("B.export")?.split_once('-')?;
        let part = Self { last: last.parse().ok()?, first: first.parse().ok()?, bytes: bytes.parse().ok()? };
        ((1..=part.last).contains(&part.first) && part.to_string() == name).then_some(part)
    }

    /// The part that holds these consecutive pages, if there are any.
    pub(crate) fn of(pages: &[Arc<Page>]) -> Option<Self> {
        let bytes = pages.iter().map(|page| page.payload_bytes() as u64).sum();
        Some(Self { first: pages.first()?.first(), last: pages.last()?.last(), bytes })
    }

    /// Audits the file on all cores, and checks that it is what its name and place claim.
    pub(crate) fn check(self, network: NsId, ns: NsId, file: &Bytes) -> Result<Vec<Arc<Page>>, Error> {
        let check_all = |chunks: Vec<Chunk>| chunks.into_par_iter().map(Chunk::check).collect();
        let unsound = |why| Error::damaged(self, why);
        let report = audit::verify(network, &file[..], check_all, |_| {}).map_err(unsound)?;
        let pages: Vec<_> =
            audit::unopened_pages(network, &file[..]).and_then(Iterator::collect).map_err(unsound)?;
        match report {
            Report::Export(summary) if summary.head.ns == ns && Self::of(&pages) == Some(self) => Ok(pages),
            _ => Err(Error::damaged(self, "it holds something other than those entries of this namespace")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_sort_by_their_last_entry_and_only_exact_ones_are_parts() {
        let parts = [(9, 1), (10, 10), (Seq::MAX, 2)].map(|(last, first)| Part { last, first, bytes: 70 });
        let names = parts.map(|part| part.to_string());
        assert!(names.is_sorted());
        assert!(names[0] < Part::prefix(10) && Part::prefix(10) < names[1]);
        assert_eq!(names.each_ref().map(|name| Part::named(name)), parts.map(Some));
        for (from, to) in
            [("to-0", "to-"), ("from-1", "from-0"), ("from-1", "from-11"), ("export", "export~")]
        {
            assert_eq!(Part::named(&names[0].replace(from, to)), None, "{to}");
        }
    }
}
