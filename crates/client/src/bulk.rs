//! The order in which to write to very many namespaces.

use keelway_format::NsId;

/// Positions in `ids`, in the order that a network takes fastest.
///
/// A batch costs a flush and a signature on every member, however few writes it has. So writes should go in
/// runs of neighbouring IDs, which share a committee, and successive runs to distant IDs, which do not.
/// A few hundred small writes make a good `run`.
///
/// # Panics
/// If `run` is 0.
pub fn bulk_order(ids: &[NsId], run: usize) -> Vec<usize> {
    let mut by_id: Vec<usize> = (0..ids.len()).collect();
    by_id.sort_unstable_by_key(|at| (ids[*at], *at));
    let mut runs: Vec<(usize, &[usize])> = by_id.chunks(run).enumerate().collect();
    runs.sort_unstable_by_key(|(at, one)| (one.len() < run, at.reverse_bits()));
    runs.into_iter().flat_map(|(_, one)| one).copied().collect()
}
