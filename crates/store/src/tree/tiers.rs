//! Which tables to merge.
//!
//! A table's tier is the logarithm of its size, and [`FANOUT`] neighbours of one tier become one of the
//! next. So a row is written once for each tier, and the tables grow in number as that logarithm.

use std::ops::Range;

const FANOUT: usize = 8;
/// All tables are merged into one once more than one row in this many is a tombstone.
const ROWS_PER_TOMBSTONE: u64 = 4;

/// What counts of a table. The lists here are oldest first.
#[derive(Clone, Copy)]
pub(super) struct Size {
    /// Its length, in units of the shortest that is worth telling apart.
    pub units: u64,
    pub rows: u64,
    pub tombstones: u64,
    /// Whether a merge has it already.
    pub is_taken: bool,
}

fn tier(units: u64) -> u32 {
    units.max(1).ilog(FANOUT as u64)
}

/// The merges that are due, the most useful first. They may overlap.
pub(super) fn due(sizes: &[Size]) -> Vec<Range<usize>> {
    let (mut due, mut start) = (Vec::new(), 0);
    for free in sizes.split(|size| size.is_taken) {
        let end = start + free.len();
        // A band ends with the last table of the highest tier that is left.
        while let Some(last) = (start..end).max_by_key(|at| tier(sizes[*at].units)) {
            due.extend((last + 1 - start >= FANOUT).then_some(start..last + 1));
            start = last + 1;
        }
        start = end + 1;
    }
    due.reverse();
    due
}

/// Whether so much has been deleted that the space is worth a merge of everything.
pub(super) fn is_littered(sizes: &[Size]) -> bool {
    let sum = |count: fn(&Size) -> u64| sizes.iter().map(count).sum::<u64>();
    let is_large = tier(sum(|size| size.units)) > 0;
    is_large && sum(|size| size.tombstones) * ROWS_PER_TOMBSTONE > sum(|size| size.rows)
}

/// Adds to a merge its older neighbours of a lower tier than its result, which would else be stranded behind it.
pub(super) fn widen(sizes: &[Size], mut merge: Range<usize>) -> Range<usize> {
    let result = tier(sizes[merge.clone()].iter().map(|size| size.units).sum());
    let is_small = |size: &&Size| !size.is_taken && tier(size.units) < result;
    merge.start -= sizes[..merge.start].iter().rev().take_while(is_small).count();
    merge
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most tables at any time, and how often a unit is written on average.
    fn run(inflow: impl Iterator<Item = u64>) -> (usize, f64) {
        let (mut sizes, mut most, mut given, mut written) = (Vec::new(), 0, 0, 0);
        let table = |units| Size { units, rows: units, tombstones: 0, is_taken: false };
        for units in inflow {
            given += units;
            sizes.push(table(units));
            let mut next = Some(sizes.len() - 1..sizes.len());
            while let Some(merge) = next.map(|merge| widen(&sizes, merge)) {
                let units = sizes[merge.clone()].iter().map(|size| size.units).sum();
                sizes.splice(merge, [table(units)]);
                written += units;
                next = due(&sizes).into_iter().next();
            }
            most = most.max(sizes.len());
        }
        (most, written as f64 / given as f64)
    }

    #[test]
    fn tables_stay_few_and_rows_are_seldom_written_whatever_the_sizes() {
        assert_eq!(run((0..4096).map(|_| 600)), (28, 5.0));
        let patterns: [fn(u64) -> u64; 3] =
            [|at| if at % 4 == 0 { 600 } else { 1 }, |at| 500 + at % 2 * 24, |at| 1 << (at * at % 11)];
        for units in patterns {
            let (most, written) = run((0..4096).map(units));
            assert!(most <= 42 && written < 6.0, "{most} tables, {written} writes");
        }
    }
}
