# After a shut resumption no recovery key could take over

Scripts: `shut-resume-bars-new-recovery-key`
State: fixed

A model that tested the fix of [a revived recovery key](resume-revives-replaced-recovery-key.md) found it. The lost change was saved again only before a takeover of the frozen log. After `resume --shut` the log named the barred key, and its successor had no right.

The change cannot be saved later, since its deadline has passed by the stamp of the `Resume`. So the leader now saves it before whichever write resumes the namespace. The test is `test_a_lost_recovery_key_counts_after_a_shut_resumption_and_a_second_recovery`.

Such a namespace needs a client of 0.7.0 to resume it. After a lost change of owners, [the client repeats the commitment](former-owners-resume-bars-recovery-key.md).
