# A bad byte before a trim costs a recovery all of a survivor's copy

Scripts: `trim-behind-gap-costs-whole-copy`
State: open

A model that tested recovery found it. docs/guarantees.md promises that a recovery keeps what some survivor knows to be committed.

The nightly backup ends at entry 11. The last survivor has a bad byte in entry 112, and entry 113 trims those below 5. The recovery keeps none of entries 12 to 111, which are sound. With no trim it keeps them all.

## Cause

`Shortened::claim` in crates/recover/src/backup/gaps.rs gives no claim for a first part that lacks the trim for its floor. `take_best` in crates/recover/src/plan/merge.rs [joins only unfinished copies](unfinished-copy-loses-its-entries.md) to others, and no damaged ones. That part could be joined too, or take its leave from the trim behind the gap.
