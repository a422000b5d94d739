# A recovery left out all that a member had copied before it reached a trim

Scripts: none
State: fixed

The simulator found it, in restores 420055620 and 420004413. A newcomer had passed over a namespace's trimmed entries and copied later ones, but not yet the `Trim`. The other members were then lost. The plan took a much shorter backup, or lost the namespace whole.

No policy explained that copy's floor, so its backup held only its size and root. So did its archive, and the node then erased what was the last copy of those entries.

A backup now holds such a copy's data. A plan joins it to any other copy that reaches its first entry, and uses its policy entries too. The root, or a shared `Resume`, shows that the two are one history. The seed keeps the other copy's floor. The test is `an_unfinished_copy_adds_all_that_follows_another_copy_or_begins_the_log`. It costs a plan one more reading of that namespace for each such pair of copies.

That still lost the entries beyond a gap that no source fills. So a catch-up now fetches and keeps [the leave](full-members-backup-drops-namespace.md) before it passes over a gap, which makes its copy usable as it is. That costs a row for each such namespace, and a question beside the one to its witnesses. Joining remains for the copies that have no leave. The test is `a_catch_up_that_has_passed_a_gap_gives_a_recovery_all_that_it_has_copied`.

The recovered log then has a floor whose trim is lost, so no export verifies until the owner trims again. The judge allows that only up to a source's floor, and only if the owner has signed such a trim.
