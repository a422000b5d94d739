//! A part's name, and the checking of its bytes.

use crate::Error;
use bytes::Bytes;
use keelway_client::audit::{self, Chunk, Report, Summary};
use keelway_client::format::{Era, NsId, Page, Seq};
use keelway_log::Eras;
use rayon::prelude::*;
use std::{fmt, sync::Arc};

/// What a part's name claims. Names sort by `last`, so that a listing can begin at any entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Part {
    /// The era in which its entries were read.
    pub era: Era,
    pub last: Seq,
    pub first: Seq,
    /// The size of its entries' writes, without the proofs and the policy.
    pub bytes: u64,
}

/// A part that has passed its audit.
pub(crate) struct Checked {
    pub pages: Vec<Arc<Page>>,
    pub eras: Eras,
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-from-{}-{}B.export", Self::prefix(self.era, self.last), self.first, self.bytes)
    }
}

impl Part {
    pub(crate) fn row(era: Era) -> String {
        format!("era-{era}")
    }

    /// Sorts before the name of every part of that era that reaches `last`, and after its others.
    pub(crate) fn prefix(era: Era, last: Seq) -> String {
        format!("{}/to-{last:020}", Self::row(era))
    }

    /// `name` is without its row.
    pub(crate) fn named(era: Era, name: &str) -> Option<Self> {
        let (last, rest) = name.strip_prefix("to-")?.split_once("-from-")?;
        let (first, bytes) = rest.strip_suffix("B.export")?.split_once('-')?;
        let part =
            Self { era, last: last.parse().ok()?, first: first.parse().ok()?, bytes: bytes.parse().ok()? };
        ((1..=part.last).contains(&part.first) && part.to_string().ends_with(name)).then_some(part)
    }

    /// The part that holds these consecutive pages, if there are any.
    pub(crate) fn of(pages: &[Arc<Page>]) -> Option<Self> {
        let (first, last) = pages.first().zip(pages.last())?;
        let bytes = pages.iter().map(|page| page.payload_bytes() as u64).sum();
        Some(Self {
            era: last.head.certificate.statement.era(),
            first: first.first(),
            last: last.last(),
            bytes,
        })
    }

    /// Audits the file on all cores, and checks that it is what its name and place claim.
    pub(crate) fn check(self, network: NsId, ns: NsId, file: &Bytes) -> Result<Checked, Error> {
        let check_all = |chunks: Vec<Chunk>| chunks.into_par_iter().map(Chunk::check).collect();
        let unsound = |why| Error::damaged(self, why);
        let report = audit::verify(network, &file[..], check_all, |_| {}).map_err(unsound)?;
        let pages: Vec<_> =
            audit::unopened_pages(network, &file[..]).and_then(Iterator::collect).map_err(unsound)?;
        match report {
            Report::Export(Summary { head, policy: Some(policy), .. })
                if head.ns == ns && Self::of(&pages) == Some(self) =>
            {
                Ok(Checked { pages, eras: policy.eras().clone() })
            }
            _ => Err(Error::damaged(self, "it holds something other than those entries of this namespace")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_sort_by_their_last_entry_and_only_exact_ones_are_parts() {
        let parts =
            [(9, 1), (10, 10), (Seq::MAX, 2)].map(|(last, first)| Part { era: 0, last, first, bytes: 70 });
        let names = parts.map(|part| part.to_string());
        assert!(names.is_sorted());
        assert!(names[0] < Part::prefix(0, 10) && Part::prefix(0, 10) < names[1]);
        let names = names.map(|name| name.replace("era-0/", ""));
        assert_eq!(names.each_ref().map(|name| Part::named(0, name)), parts.map(Some));
        for (from, to) in
            [("to-0", "to-"), ("from-1", "from-0"), ("from-1", "from-11"), ("export", "export~")]
        {
            assert_eq!(Part::named(0, &names[0].replace(from, to)), None, "{to}");
        }
    }
}
