# Two readers that saved under one name erased each other's places

Scripts: `two-readers-undo-saves`, `killed-saver-stalls-restart`
State: fixed

A model that tested the clients found it. Two readers of different namespaces saved at once, to one file in Python and under one name in TypeScript. One place was then missing, and a restart from `next` skipped bids in nearly every round.

Saving reads the other namespaces' places, merges and replaces, and did so with no lock.

Python now holds `flock` on the file, which keeps out threads and processes. A first save that is killed can leave the file empty, which counts as no cursor.
TypeScript gives each name's saves turns within a program. Between programs it uses the store's new, optional `lock`: a Web Lock in browsers, and a folder of claims in `folderStore`.

Node has no `flock`. The first version made a lock file and then wrote its holder into it. A model that tested the fix ended a reader between the two, and its next save waited 30 s.
Each claim is now a file that is named after its process, and counts until that has ended or the claim is 30 s old. [Containers](containers-undo-saves.md) needed more.

The tests are `test_readers_that_save_to_one_file_at_once_keep_each_others_places`, the last in `reading.test.ts`, and those about processes in `store.test.ts`. No test runs two tabs.
