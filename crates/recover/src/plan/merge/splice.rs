//! Puts a namespace together from copies that each lack a part: a gap, the remains, or the trim for their floor.
//!
//! A splice follows one copy's history. It starts at entry 1 or from any copy's remains, and takes each further entry
//! from a copy that has it. Copies with the same latest `Resume` are of one history. Any other may have other entries
//! under the same numbers, so what it gives counts only once the splice has reached a root of the history.

use super::blame;
use crate::backup::gaps::Shortened;
use crate::backup::read::{Copy, Data, Reader};
use crate::backup::stock::{Stock, Stretch};
use crate::backup::{Claim, Gap};
use crate::error::Error;
use keelway_format::Seq;
use std::collections::BTreeSet;
use std::io::{Read, Seek};

/// The backups' names and readers.
pub(super) type Files<'a, R> = (&'a [String], &'a mut [Reader<R>]);

/// A first part of a namespace that has no gap.
pub(super) struct Offer<'c> {
    /// The backup whose history it follows.
    pub at: usize,
    pub claim: Claim,
    source: Source<'c>,
}

enum Source<'c> {
    Whole(&'c Copy),
    Spliced(Splice<'c>),
}

/// Each part comes with its backup's position.
struct Splice<'c> {
    remains: Option<(usize, &'c Copy)>,
    stretches: Vec<(usize, Stretch)>,
}

struct Giver<'c> {
    at: usize,
    copy: &'c Copy,
    stock: Stock,
}

/// The copies that are whole, and the longest splice of each other one.
pub(super) fn offers<'c, R: Read + Seek>(
    (names, readers): Files<R>,
    copies: &'c [(usize, Copy)],
) -> Result<Vec<Offer<'c>>, Error> {
    let whole = copies.iter().filter(|(_, copy)| copy.claim.is_usable && !copy.is_damaged());
    let mut offers = Vec::from_iter(whole.map(|(at, copy)| Offer {
        at: *at,
        claim: copy.claim.clone(),
        source: Source::Whole(copy),
    }));
    let is_partial = |copy: &Copy| {
        copy.is_damaged()
            || copy.lacks_its_trim() && keelway_marks::rule("recover.unfinished_copies_are_joined")
    };
    if copies.iter().any(|(_, copy)| is_partial(copy)) {
        let mut givers = Vec::new();
        for (at, copy) in copies {
            let stock = readers[*at].stock(copy).map_err(|why| blame(&names[*at], why.into()))?;
            givers.push(Giver { at: *at, copy, stock });
        }
        for lead in givers.iter().filter(|giver| is_partial(giver.copy)) {
            offers.extend(lead.longest_splice((names, readers), &givers)?);
        }
    }
    Ok(offers)
}

impl<'c> Giver<'c> {
    /// The last number up to which the entries of `other` are known to be of this copy's history.
    fn trusts(&self, other: &Self) -> Seq {
        let is_kin = self.at == other.at || self.copy.era().is_some() && self.copy.era() == other.copy.era();
        if is_kin { self.copy.sure_through().min(other.copy.sure_through()) } else { 0 }
    }

    fn longest_splice<R: Read + Seek>(
        &self,
        (names, readers): Files<R>,
        all: &[Self],
    ) -> Result<Option<Offer<'c>>, Error> {
        let known = |other: &Self| {
            let roots =
                other.copy.roots.iter().copied().chain([(other.copy.claim.size, other.copy.claim.root)]);
            Vec::from_iter(roots.filter(|(size, _)| other.at == self.at || *size <= self.trusts(other)))
        };
        let roots = BTreeSet::from_iter(all.iter().flat_map(known));
        let (mut givers, mut best) = (Vec::from_iter(all), None::<Offer>);
        for era in BTreeSet::from_iter(all.iter().map(|giver| giver.copy.claim.resumed)).into_iter().rev() {
            givers.sort_by_key(|one| {
                (one.at != self.at, self.trusts(one) == 0, one.copy.claim.resumed.abs_diff(era))
            });
            let starts = givers.iter().map(|giver| (giver.stock.trimmed > 0).then_some(*giver));
            for start in starts.chain([None]) {
                let reached = best.as_ref().map_or(0, |best| best.claim.size);
                // Where no root bears a stranger's entries out, it is made again without them.
                let mut last = Seq::MAX;
                while let Some((splice, doubts)) = self.splice(start, &givers, (reached, last)) {
                    let mut shortened = Shortened::new(&self.copy.claim).seeking(&roots);
                    splice.read((names, readers), |data| {
                        shortened.take(data);
                        Ok(())
                    })?;
                    if let Some(doubt) = doubts.iter().find(|doubt| doubt.last > shortened.proved) {
                        last = shortened.proved.max(doubt.first - 1);
                        continue;
                    }
                    let leaves = givers.iter().map(|giver| &giver.stock.leave[..]);
                    if let Some(claim) = shortened.claim(leaves) {
                        best = Some(Offer { at: self.at, claim, source: Source::Spliced(splice) });
                    }
                    break;
                }
            }
        }
        Ok(best)
    }

    /// Takes each entry up to `last` from the first of the `givers` that has it. It returns nothing unless that gets past
    /// `reached`, and otherwise also the numbers that may be of another history.
    fn splice(
        &self,
        start: Option<&Self>,
        givers: &[&Self],
        (reached, last): (Seq, Seq),
    ) -> Option<(Splice<'c>, Vec<Gap>)> {
        let mut splice = Splice { remains: start.map(|start| (start.at, start.copy)), stretches: Vec::new() };
        let (mut size, mut doubts) = (start.map_or(0, |start| start.stock.trimmed), Vec::new());
        doubts.extend(start.filter(|start| self.trusts(start) < size).map(|_| Gap { first: 1, last: size }));
        while size < last {
            let has_next = |(rank, giver): (usize, &&Self)| {
                giver.stock.after(size).filter(|next| next.seqs.first == size + 1).map(|next| (rank, next))
            };
            let Some((rank, mut next)) = givers.iter().enumerate().find_map(has_next) else { break };
            let better = givers[..rank].iter().filter_map(|giver| giver.stock.after(size));
            size = better.map(|better| better.seqs.first - 1).fold(next.seqs.last.min(last), Seq::min);
            size = givers[rank].stock.end_of_write(size);
            next.seqs.last = size;
            splice.stretches.push((givers[rank].at, next));
            let trusted = self.trusts(givers[rank]);
            doubts.extend(
                (trusted < size).then(|| Gap { first: next.seqs.first.max(trusted + 1), last: size }),
            );
        }
        (reached < size && size <= last).then_some((splice, doubts))
    }
}

impl Splice<'_> {
    fn read<R: Read + Seek>(
        &self,
        (names, readers): Files<R>,
        mut take: impl FnMut(Data) -> Result<(), Error>,
    ) -> Result<(), Error> {
        if let Some((at, copy)) = self.remains {
            let take_remains = |data| if let Data::Remains(_) = data { take(data) } else { Ok(()) };
            readers[at].read(copy, |why| blame(&names[at], why), take_remains)?;
        }
        for &(at, stretch) in &self.stretches {
            let entries = readers[at].read_stretch(stretch).map_err(|why| blame(&names[at], why.into()))?;
            take(Data::Entries(entries))?;
        }
        Ok(())
    }
}

impl Offer<'_> {
    pub fn is_spliced(&self) -> bool {
        matches!(self.source, Source::Spliced(_))
    }

    pub fn read<R: Read + Seek>(
        &self,
        (names, readers): Files<R>,
        take: impl FnMut(Data) -> Result<(), Error>,
    ) -> Result<(), Error> {
        match &self.source {
            Source::Whole(copy) => readers[self.at].read(copy, |why| blame(&names[self.at], why), take),
            Source::Spliced(splice) => splice.read((names, readers), take),
        }
    }
}
