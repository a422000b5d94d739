# A repeated `apply` leaves half a seed on a node for ever

Scripts: `repeated-apply-leaves-half-a-seed`
State: fixed

A model that tested recovery found it. docs/storage.md promises that a committee which moves away leaves nothing, even on a member that was down. docs/recovery.md promises that an interrupted `apply` can be repeated.

A first member stops while it loads the seed, and the committee moves off it. It returns, and a repeated `apply` exits 0 and names no unfinished node. The owner deletes the namespace. After 90 s the node still has hundreds of its payloads on disk, and its fresh backups hold them. If the move comes after the repeat, nothing is left. Nothing is left on 0.5.0 either.

## Cause

`Run::seed` in crates/recover/src/apply.rs [returns early for a committee that has moved](repeated-apply-founds-era-twice.md), and `clear_others` skips first members. So the node's range stays at `Progress::Loading`. `is_left_over` in crates/core/src/restore/decrees/stragglers.rs takes only ranges with no progress, and `Selection::of_leavings` only those that are done.

A repeat now finishes the members that have begun, which then leave as any former member does. The test is `a_repeat_after_a_move_leaves_no_member_with_half_a_seed`. With no repeat, the half stays.
