# A follow of an app from `next` misses entries that are saved after the call

Scripts: `app-follow-from-next-starts-late`
State: fixed

A model that tested the clients found it, by opening a follow, writing and then reading.

The call returned once the catalog was open, and each namespace's `next` was fixed only when it was first read. For one that was private or down, that could be much later.

The call now reads the catalog to its head and fixes every start before it returns. A private namespace's start comes from the head that needs no right to read. One that does not answer is later searched by halves for the last entry before the time of the catalog's head. If the reader ends before that, its cursor goes on from entry 1, which skips nothing.

A first read costs one more request for each namespace, and one time-out for each 1,024 that are down.

The tests are `test_next_is_fixed_when_the_call_returns` in `conformance/test_starts.py`, for all three clients, and `a_lot_that_is_down_when_a_follow_begins_starts_where_it_was_then` in `crates/keelway/tests/cli/groups.rs`.
