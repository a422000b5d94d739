# A survivor's last writes are left out behind a change of owners

Scripts: none
State: open

A model found it while it built [the withholding of those writes](../withheld-entries.md). If a namespace's owners changed within the survivor's unsettled batches, which are its last few milliseconds, the writes after that change are only archived.

The frozen log names the former owners, so only they can read it and resume it. Their `Resume` must come after the withheld entries, and the accept function refuses it after the change. So the leader stops the tail there, and `resume` repeats the change.

| Weighed | Why not |
|---|---|
| Leave the change out, and save the rest | Every later entry would get another number, and the new owners' writes would be refused |
| Accept the former owners' `Resume` after the change | Every auditor would have to let replaced owners make a change |
| Let the new owners read and resume | It would keep the writes if they resume first. But a deposed leader's change, which never counted, would show them a private log before any consent |

The test is `a_recovery_keeps_a_last_write_that_follows_a_change_of_owners`, which is ignored.
