# Two readers that saved under one name erased each other's places

Scripts: `two-readers-undo-saves`
State: fixed

A model that tested the clients found it. Two readers of different namespaces saved at once, to one file in Python and under one name in TypeScript. One place was then missing, and a restart from `next` skipped bids in nearly every round.

Saving reads the other namespaces' places, merges and replaces, and did so with no lock.

Python now holds `flock` on the file, which keeps out threads and processes. A first save that is killed can leave the file empty, which counts as no cursor.
TypeScript gives each name's saves turns within a program. Between programs it uses the store's new, optional `lock`: a Web Lock in browsers, and a lock file in `folderStore`.

Node has no `flock`, so a lock file is broken once its holder has ended or it is 30 s old. Two processes that break one at the same instant can still overlap, as can containers that share a folder and do not see each other's processes.

The tests are `test_readers_that_save_to_one_file_at_once_keep_each_others_places`, and the last ones in `reading.test.ts` and `store.test.ts`. No test runs two tabs.
