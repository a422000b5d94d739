# A TypeScript reader of an app that was closed in `onError` skipped other lots' entries

Scripts: `closing-in-on-error-skips-entries`
State: fixed

A model that tested 0.6.0 found it. The reader moves its places and reports failures while it builds a batch. Closed meanwhile, it dropped the batch, and `cursor()` was past it.

It now puts the places back when it drops a batch.

The test is in `sdk/typescript/test/starts.test.ts`.
