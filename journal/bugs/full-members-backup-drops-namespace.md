# After a trim, a full member's backup leaves out that whole namespace

Scripts: `full-members-backup-drops-namespace`
State: fixed

A model that tested backups found it. An owner trimmed 9 of 101 entries, and the next backup of a member that was too full to follow held none of the other 92. They are lost if it is the only survivor.

Such a member drops entries on the others' word, without the entry that allows it, so its copy looked like an unfinished catch-up.

It now first fetches the leave: the signed entries that trim the namespace or say who may. The index keeps that, and the backup carries it. `verify` and a plan take the gap only if those signatures allow it. The seed carries the leave too, so the new members' backups hold the namespace. If no leave comes, the member drops the entries anyway and asks again.

That costs one more question for each trim, and a new kind of record in backups and seeds. Appending the trim to the seed would have needed neither, but would give a lost entry's number to it before the owner's `Resume`.

An export needs the trim in the log. So does the backup of a member that joins after such a recovery, since a catch-up brings no leave. The owner mends both by trimming again.

The tests are `a_member_that_was_too_full_for_a_trim_gives_a_recovery_all_the_rest` and `a_gap_is_allowed_by_the_owners_later_trim_and_by_no_other`.
