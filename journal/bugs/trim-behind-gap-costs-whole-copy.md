# A bad byte before a trim costs a recovery all of a survivor's copy

Scripts: `trim-behind-gap-costs-whole-copy`
State: fixed

A model that tested recovery found it. docs/guarantees.md promises that a recovery keeps what some survivor knows to be committed.

The nightly backup ends at entry 11. The last survivor has a bad byte in entry 112, and entry 113 trims those below 5. The recovery keeps none of entries 12 to 111, which are sound. With no trim it keeps them all.

## Cause

`Shortened::claim` in crates/recover/src/backup/gaps.rs gives no claim for a first part that lacks the trim for its floor. `take_best` in crates/recover/src/plan/merge.rs [joins only unfinished copies](unfinished-copy-loses-its-entries.md) to others, and no damaged ones. That part could be joined too, or take its leave from the trim behind the gap.

## Fix

Filling gaps and joining unfinished copies were two mechanisms, each with cases that it missed. One splice replaces both (crates/recover/src/plan/merge/splice.rs). It starts at entry 1 or from any copy's remains, and takes each entry from any copy that has it. A trim behind a gap serves as the leave for the floor.
Another era's entries count only once they lead to a known root, so a backup notes a root before each gap.

`a_plan_reaches_as_far_as_the_copies_do_together` draws trims, bad bytes and lost batches for up to four copies, and passed 4,000 seeds. It caught a first draft that ignored remains longer than the damaged copy.

## What is left

- A log has no gaps, so an entry that no backup holds still costs the seed those after it, and bars an export.
- The index has only the larger subtrees. So another era does not fill a gap that lies within a few entries of one that stays.
