# TypeScript's outbox and store lost writes and cursors

Scripts: `close-skips-outbox`, `resigning-empties-outbox`, `full-disk-truncates-store`
State: fixed

Models that tested the clients found three ways. Of 50 writes made just before `close`, none was recovered. A kill while writes were signed again lost about 20 of 200.
On a nearly full disk, `folderStore` put a cut-off file in place and reported success, after which no client could start on that store.

A write that ended while it was being signed was never stored. Signing again deleted the stored copy before the new one existed. And `write-file-atomic` ignores a short write.

A write that ends `unknown` is now stored once it is signed, and its outcome waits for that, within its time-out. A new signature replaces the old copy under the same name.
`folderStore` uses Node's `writeFile`, which goes on after a short write and so meets the error. A copy that is already damaged is reported as `unknown` and removed.

The tests are `sdk/typescript/test/outbox.test.ts` and "a value that fits only in part" in `store.test.ts`. The other test there now also sees the new file's own flush, which the library made by a call that it did not watch.

A cursor that an earlier version cut at the end of a line cannot be told from a whole one.
