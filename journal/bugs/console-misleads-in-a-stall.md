# The console said untrue things in a stall, under a retention and after a change

Scripts: none
State: fixed

A model found these while it tried the console in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| With a majority down, a namespace's page looked current for 10 s and was then empty | It waited for its own request to fail | After 3 s with no answer it is marked as old, with the committee's trouble and cure. The front page names the stalled namespaces that it has seen |
| Under `--max-age` a page froze, and showed a revoked key as a writer | A 410 dropped the whole refresh, and the floor had always risen again by the next | The read goes on from the floor that the 410 gives |
| An extended closing time was stale for 30 s | The policy was cached by its hash, which an extension leaves alone | Under a soft close it is fetched again after any write, which costs the node a replay a second for each such page |
| No warning named a member that stores nothing | Only `status` puts committees to a trial | A member is named if it lacks a batch that was seen five rounds earlier. An idle committee still shows nothing |
| With more than eight busy namespaces, bursts vanished | A node reported eight of its 32 slots, so idle seconds were unknown, and a lone point drew no line | It reports all 32, which makes a busy node's traffic report up to four times as long. A lone point is a dot |
| A namespace that was made private was listed twice, and by name | Earlier seconds kept the whole ID and the name | All seconds take the form of the latest |
| Limits and the soft close were missing, keys were hexadecimal, and a long name overflowed on a phone | | They are shown, printed as `kw1…`, and wrapped |

The page still lists only 100 keys, since the HTTP API gives no more. It says so, and names the command that lists them all.

The tests are in `crates/node/console/test/faults.test.js`, and `a_second_accounts_for_every_write_while_the_slots_suffice`.
