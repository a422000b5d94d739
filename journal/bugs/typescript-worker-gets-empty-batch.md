# A TypeScript worker gets batches with no entries, which 0.5.0 never gave

Scripts: `typescript-worker-gets-empty-batch`
State: open

A model that tested the fixes to consumers found it. In 0.5.0, only a read from `last` or `next` may give a batch with no entries, and a program that relies on that should still work.

A lot had a retention of 2 s and steady bids. New groups ran a program that looks at each batch's last entry, and 10 of 10 crashed. None of 5 did in the control, with no retention, or under 0.5.0. `readApp` from `earliest` gave such a batch in 8 of 8 runs, and Python's workers in none of 8.

`AppReader.start` makes a batch of every start that has moved, even if entries follow (`sdk/typescript/src/app-reader.ts`). Rust does so only if no entry is there to bring it. The type's comment now allows empty batches, but `docs/groups.md` does not mention them.

From reading, a worker that crashes so leaves its group, after which the starts cannot move, and the next run fails as trimmed. Workers in Rust, Python and the proxy get an empty batch if a lot ages out whole before its first read.
