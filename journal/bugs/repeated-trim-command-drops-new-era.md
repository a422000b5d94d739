# A repeated `ns trim --id` dropped the writes of a new era

Scripts: `repeated-trim-command-drops-new-era`
State: fixed

A model that listed the known faults found it. An archiver read eleven entries and trimmed them under an ID. A recovery lost five of them, and the trim. The repeated command exited 0, and the new era's saved writes 8 to 11 were gone.

[The fix for retries](retried-trim-drops-new-era.md) signed for the era that a client had last seen. But the client is not always whoever read the number.

| Who else | Now |
|---|---|
| An earlier command | The home folder keeps the eras in which it has seen each namespace, and the era of its last 1,024 named commands there |
| An earlier call, under the same ID | A client keeps the era of its last 65,536 calls that name a number |
| Another caller of one proxy | The proxy signs for the first era in which it saw the log reach that number |
| A group's worker, or a first extension | Each names the era of the state that it read |
| A program that stored the number | It can pass `era` |

| Rejected | Why |
|---|---|
| Demanding the era with every number | Every program of 0.5.0 would fail for ever in a recovered committee |
| The latest decree that a home knows | A read of one namespace would renew the numbers of all |
| Counting only reads as a sight of the new era | A program that trims below its own receipts would be held back |

A new client or home that is given a bare number cannot tell it from a fresh one: the two calls are the same, and the log has lost the first. It signs for the present era.

It costs an empty file in the home for each namespace, and a flush before a named command with a number. After a loss, a proxy's callers must pass `era` until the log has grown past its old end.

The tests are `a_repeat_keeps_its_era_though_the_client_has_seen_the_next`, `a_shared_client_holds_back_only_the_numbers_that_it_has_shown_twice`, `test_a_repeat_keeps_the_era_of_its_number`, `test_commands_keep_the_era_of_their_numbers` and `test_one_callers_read_does_not_renew_anothers_number`.
