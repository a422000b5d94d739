# After a recovery, a close was told again only at a later start

Scripts: `surviving-close-is-told-a-run-late`
State: fixed

A model that tested the fixes for 0.7.0 found it, and 0.6.0 has it too. The first worker after a recovery read a closed lot's `resume`, and ended with no notice.

Whether a close had been told was judged once, by the stored place, which was still of the old era.

A namespace's read now keeps the era in which its close was told, and surveys again when its place enters a later one. The test is `test_the_first_run_after_a_recovery_tells_a_close_again`. It costs no more than the later survey did.
