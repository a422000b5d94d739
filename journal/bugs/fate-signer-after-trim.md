# `fate` denied saved writes

Scripts: `fate-signer-after-trim`, `fate-never-of-owners-write`, `fate-says-not-so-far-during-trim`
State: fixed

Models that tested the connectors and the clients found two cases. After any trim, `fate --signer` exited 5, "not so far", for a write that `read` printed. And a write that the owners had signed together was "not saved, and never will be".

The search began at entry 1, and its error had the exit code of "not so far". The owners have IDs of their own, and both the search and the question knew only a single key's.

The search now starts at the earliest entry, and takes any entry that has the ID and the key's signature. If the write may be among trimmed or deleted data, or the key may not read, it exits 4 and says that it cannot tell.
Before the question gives a negative answer, it is put in the owners' name too, and the log is searched if the key has been one owner of several.

A later model that tested the clients got exit 5 again, from a trim that overtook the search. Only errors at the read's start had been handled, and now those on the way are too.

The tests are `a_search_that_a_trim_overtakes_does_not_deny_a_saved_write`, and those in `sdk/typescript/test/fate.test.ts`, since only that client signs data as the owners.

A negative answer now costs a second question and a fetch of the policy. A key that was one owner of several, and may no longer read, cannot be told from a stranger, and is answered only about its own writes.
