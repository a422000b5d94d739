# TypeScript's `reader.save()` fails when processes share a folder

Scripts: `shared-folder-fails-a-save`
State: fixed

CI showed it first: the test "containers that share a folder" now and then counted too few updates. That test ignored its children's exit codes, so a crash looked like a loss. A model that tested the clients then saw `ENOTDIR` from `save`, with eight processes on one folder. No place was lost.

The lock made its folder with Node's recursive `mkdir`. That is several calls: after `EEXIST` it looks whether the path is a folder, and reports `ENOTDIR` if another holder has removed it in between. The lock tried again only after `ENOENT` and `ENOTEMPTY`.

The lock now makes each folder with one plain `mkdir`. Adding `ENOTDIR` to the list would have made a store whose path is really wrong try for ever.

The test is "a lock is taken while others make and remove its folder" in `sdk/typescript/test/store.test.ts`. The older test now checks its children's exit codes. The fix costs nothing.
