# After a recovery, a deleted lot was frozen for ever, and every read of its app failed

Scripts: `deleted-lot-stays-frozen`
State: fixed

A model that tested the operator's tools found it. A granted key's `read --app` exited 5, and said that a deleted lot was frozen until its owners resumed it. A deleted namespace takes no `Resume`.

A deleted namespace is no longer frozen, since no entry can have followed its deletion. One that was deleted while it was shut tells its guests `deleted`. The test is `a_guest_is_told_that_a_deleted_namespace_is_deleted`.
