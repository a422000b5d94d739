# A former owner's shut resumption left no recovery key that could take over

Scripts: `former-owners-resume-bars-recovery-key`
State: fixed

A model found it while it fixed [the same bug with one owner](shut-resume-bars-new-recovery-key.md). A recovery lost a change of owners and the new owners' recovery commitment. If the former owners then resumed with `--shut`, the log named the replaced key, which stayed barred.

Their `Resume` cannot follow the change of owners, so the leader cannot save the commitment before it. Saving the lost changes after the `Resume` fails once their deadlines have passed, and a takeover under a commitment that the log lacks would not convince an auditor.

So a shut `resume` now sets the lost commitment itself, as a plain one does. The test is `test_a_lost_recovery_key_counts_after_a_shut_resumption_and_a_second_recovery`. It costs such a resumption a read of the roster and two more entries. A bare `Resume` that is sent as a change still repeats nothing, and any later `resume` then does.
