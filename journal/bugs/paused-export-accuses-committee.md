# An export that spanned a recovery accused an honest committee of certifying two policies

Scripts: `paused-export-accuses-committee`
State: fixed

A model that tested recovery found it. The export held the new era's policy against the old era's head, and exited 6.

It now compares the eras first, and fails as one that is worth another try. The test is `test_an_export_that_spans_a_recovery_blames_nobody`.
