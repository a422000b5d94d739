# TypeScript's `submit` said `not_yet` of a name that was saved

Scripts: `submit-denies-saved-name`
State: fixed

A model that tested the clients found it. A writer's writes a, b and c ended `unknown`. Another process saved c, and other content as a. `submit` of c then said `not_yet: predecessor_missing` every time.

[An earlier fix](resubmitted-write-passes-earlier.md) made `submit` send a writer's earlier writes first. When one of those failed, it answered without asking about the write's own name. A write that was recovered from the outbox behind a refused one had the same fault.

The client now asks about that name with a write that cannot land. If the name is taken, the write's own bytes cannot land either, so it sends them and reports their certified outcome. If the question gets no answer, `submit` says `unknown`.

It costs a signature and one or two round trips for each write behind a failed one. A client without the signer's key asks with the write's own bytes, which name the one signing that they may follow. Those that 0.4.0 stored do not, so it leaves them `not_yet`.

The tests are "a saved name of this run keeps its number when it is submitted behind a refused write" and the next two, and "a client without the key finds a saved name behind a refused write too", in `sdk/typescript/test/order.test.ts`.
