# A TypeScript writer's write that was submitted again could pass an earlier one

Scripts: `resubmitted-write-passes-earlier`
State: fixed

A model that tested the clients found it. Offline, one writer made order 1, a repeat of the saved order 0, and order 2. All ended `unknown`, and each was submitted again as the manual shows. Order 1 had expired by then, and order 2 landed.

Order 2 names only order 0 as its predecessor. Its writer held it back, but `submit` sent its bytes on their own.

The client now remembers, for the bytes in such an outcome, which writes were before it (`sdk/typescript/src/backlog.ts`). `submit` first sends those, and goes on only once they are saved. Giving out no bytes was weighed, but it would stop every list of named writes from being submitted again after an outage.

It costs a round trip for each such write. Writes with automatic IDs, and those whose predecessor's name was certified unused, go as before. Bytes that a program has copied, or gives to another client, [carry no such order](copied-write-passes-earlier.md), and the manual says how to submit them. Only another format of a write could cure that, as in [two-writers-cross-names](two-writers-cross-names.md).

The tests are "nor when the writes end unknown and are submitted again" and the next in `sdk/typescript/test/order.test.ts`.
