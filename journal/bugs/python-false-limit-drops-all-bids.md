# `False` or 0 as a limit dropped every bid

Scripts: `python-false-limit-drops-all-bids`
State: fixed

A model that tested the clients found it. Python's `set(max_bytes=False)` saved a limit of 0 bytes, since a `bool` is an `int`. `grants_fall_after=False` made every grant fall. And 0, which many systems read as no limit, kept nothing in every client.

Python now raises for a flag wherever a change takes a number. No client signs a retention of 0: the command line, the proxy and Python name the word for no limit, and Rust and TypeScript give `malformed`. Nodes still accept one, since logs may hold it.

Whoever wants all data gone must now trim. The tests are `test_no_flag_or_zero_is_taken_for_a_limit`, `test_a_change_that_fails_in_one_part_sets_nothing` and `a_write_over_a_limit_is_not_yet_and_lands_once_the_limit_is_lifted`.
