# A plan that `apply` turned down has a later one replace a whole committee

Scripts: `refused-apply-replaces-whole-committee`
State: open

A model that tested the fixes to recovery found it. docs/recovery.md promises that a decree replaces a committee that has lost its majority, and the brief that other namespaces keep working.

The stewards sign a plan for a namespace's three members, which then return. `recover apply` exits 3 before any change: "the plan is out of date, because n6, which it names lost, is back with its data". Later the power fails everywhere, and only the roster's committee loses disks. The new plan also replaces the namespace's committee, which has all its disks. The namespace is frozen, and leaves the members that `ns move` chose. No write is lost. It showed in 2 of 2 runs, and not when `apply` was never run.

So the fix of `abandoned-plan-replaces-whole-committee` is incomplete. A refusal is the usual way in which stewards learn that a plan is to be dropped.

## Cause

`ApplyArgs::run` in crates/keelway/src/commands/operate/recover.rs notes the plan as applied before it asks any node, and never takes that back. `remember` in crates/recover/src/plan/mod.rs then counts the decree as in force.

From reading, an `apply` that lacks some signatures or cannot find its seed does the same. A first run that ends in `check_before_any_change` has sent the decree to nobody, and could restore the earlier note.
