# A survivor's last writes were left out behind a change of owners

Scripts: none
State: fixed

A model found it while it built [the withholding of those writes](../withheld-entries.md). If a namespace's owners changed within the survivor's unsettled batches, the writes after that change were only archived. The frozen log names the former owners, and the accept function refuses their `Resume` after the change, so the leader stopped the tail there.

The new owners can now resume, which lands the whole tail. They cannot read a private frozen log, so their client first sends a shut `Resume` unseen, if the leader says that something is withheld. The former owners get `not_entitled` where their `Resume` would cost a later write. If the change is the tail's last write, or the log does not accept it, they resume as before.

| Weighed | Why not |
|---|---|
| Leave the change out, and save the rest | Every later entry would get another number, and the new owners' writes would be refused |
| Accept the former owners' `Resume` after the change | Every auditor would have to let replaced owners make a change |
| Let whoever comes first resume | The former owners would still lose the writes |

Letting the new owners in was first turned down, since a deposed leader's change may never have counted. But the owners signed it, and their own `resume` repeats it anyway. A recovery key can take over in either case.

The tests are `a_recovery_keeps_a_last_write_that_follows_a_change_of_owners` and, in each language, `test_new_owners_resume_after_a_survivors_change_of_owners_and_later_bid`.
