# After a kill, TypeScript's outbox let a later ordered write land without an earlier one

Scripts: `killed-outbox-breaks-order`
State: fixed

A model that tested the clients found it. A writer that repeated some saved names was killed, and about one recovery in thirty left a log such as 393, 395, 396.

Only the client holds a write behind a repeated name in its place. A writer's files were stored, and deleted, in any order. So a kill could leave a hole, which the next run cannot tell from a write that was saved.

A write behind a name is now stored only once all earlier ones are, or once that name is certified to be unused. After a failure the files are deleted from the last to the first.
Numbering the files would have shown the holes, but not which of them were saved.

While it is offline, a writer with names stores one write at a time.

The tests are "a kill while a write…" in `sdk/typescript/test/order.test.ts`.
