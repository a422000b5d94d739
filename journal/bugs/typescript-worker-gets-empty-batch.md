# A new TypeScript worker gets a batch with no entries

Scripts: `typescript-worker-gets-empty-batch`
State: fixed

A model that tested the fixes to groups found it. On a lot that ages steadily, a program that used the batch's last entry crashed. No release had this bug.

A start that had moved past a trim was given as a batch of its own. In every client, a worker now saves it by itself, and a reader from `earliest` gives it with the next entries.

The test is "a start that moves past a trim gives no empty batch" in `sdk/typescript/test/reading.test.ts`.
