# A second recovery revived a replaced recovery key

Scripts: `second-recovery-revives-recovery-key`
State: fixed

A model that tested the fix of [the first recovery](resume-revives-replaced-recovery-key.md) found it. The owner resumed with `--shut`, all disks were lost again, and the leaked key took the namespace.

Members kept the bar after the `Resume`, and backups carried it. But a plan worked its bar out only from the lost changes that it saw itself. Now it keeps the latest bar in any backup, unless the seed or a lost change has a later word on the commitment.

The test is `test_a_lost_recovery_key_counts_after_a_shut_resumption_and_a_second_recovery`. A plan reads the policy entries of a namespace that has such a bar once more.
