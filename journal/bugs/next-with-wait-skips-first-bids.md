# A follow from `next` that waited for its namespace missed the first bids

Scripts: `next-with-wait-skips-first-bids`
State: fixed

A model that tested the clients found it. Python and TypeScript asked for a lot's new entries 3 s before it existed, and missed 2 to 20 of its first 100 bids, with no error.

`next` was fixed by the first head that was not empty, which came only at the next poll.

Once a certified head has shown that the namespace does not exist, such a follow now starts at entry 1, and so also gets the creation.
The first fix mended only `next`, and another model that tested the clients found the same with `last`. That now becomes `earliest`, since it too may pass a trim. It costs TypeScript one more round trip at the start of such a follow with `wait`.

The tests are `a_follow_of_new_entries_that_waits_for_its_namespace_misses_none`, and the two like it in `sdk/typescript/test/reading.test.ts`.
