# A namespace that is recovered without its trim cannot be exported

Scripts: `lost-trim-bars-export`
State: fixed

A model that tested recovery found it. docs/guarantees.md promises that an export verifies offline, and docs/recovery.md that an owner can export from a backup.

The last survivor has a bad byte in entry 32, and entry 33 trims those below 5. The recovery keeps entries 5 to 31, and the owner resumes and writes. `keelway export` then exits 4 through every node, blames that node's floor, and says to use another. From a fresh backup it exits 5, and says to back up again. Neither helps. A retention that was set behind the gap does the same.

## Cause

[A splice](trim-behind-gap-costs-whole-copy.md) takes the trim behind the gap as the leave for its floor (`Shortened::claim` in crates/recover/src/backup/gaps.rs). So the recovered log starts at a floor that its own entries do not allow. The exports in crates/client/src/proofs.rs and crates/recover/src/backup/export.rs know no leave.

Here the nightly backup holds entries 1 to 4, but `longest_splice` keeps the first of equally long splices, which starts from the damaged copy's remains. docs/recovery.md says to repeat a lost trim, but neither error points there.

## Fix

The plan puts the floor of such a seed in the roster, and `resume` [trims to it](../resumption.md) before the namespace opens. Until then an export still fails, and both errors now say to resume. A namespace that an earlier release's plan recovered has no such record, so its owners trim it themselves.

The tests are `a_log_is_trimmed_to_the_floor_that_its_seed_starts_from_and_no_further`, `test_a_trim_and_a_ban_behind_a_bad_byte_are_repeated`, and the simulator's trap for the rule `recover.floors_are_repeated`.
