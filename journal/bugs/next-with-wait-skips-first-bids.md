# A follow from `next` that waited for its namespace missed the first bids

Scripts: `next-with-wait-skips-first-bids`
State: fixed

A model that tested the clients found it. Python and TypeScript asked for a lot's new entries 3 s before it existed, and missed 2 to 20 of its first 100 bids, with no error.

`next` was fixed by the first head that was not empty, which came only at the next poll.

Once a certified head has shown that the namespace does not exist, such a follow now starts at entry 1, and so also gets the creation. It costs TypeScript one more round trip at the start of a follow from `next` with `wait`.

The tests are `a_follow_of_new_entries_that_waits_for_its_namespace_misses_none`, and the one of that name in `sdk/typescript/test/reading.test.ts`.
