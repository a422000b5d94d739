# After a retention, `first_seq` was wrong and the console's page was blank

Scripts: `console-blank-after-retention`
State: fixed

A model that tested the clients found it. `ns policy` and `GET /policy` named entry 1 as the first, though a retention had dropped it. The console read from there, and showed nothing.

The number came from the policy's entries, and a retention makes none. Both now ask where a read from the earliest entry would start.

The test is `a_policy_names_the_floor_that_a_retention_has_reached` in `crates/keelway/tests/cli/repeats.rs`. Each call costs one more query.
