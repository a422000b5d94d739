# Callers with no key make a node hold gigabytes outside its budget

Scripts: `burst-of-fills-passes-budget`, `locates-pass-budget`, `tiny-chunks-pass-budget`, `waiting-posts-pass-budget`, `follows-pass-budget`, `policy-calls-pass-budget`, `answered-pings-keep-memory`
State: fixed

A model that tested the limits found them. In each a node grew past 1.5 GiB, while [its budget](../readers-memory.md) of 512 MiB counted next to nothing. Either the memory was taken before it was charged, or the charge ended before it was freed.

| What held it | Fix |
|---|---|
| The answers to a burst of fills or look-ups, all copied in one poll | A poll makes 16 MiB of each, and answers the rest "busy". Equal fills share a page, and each connection's first look-up goes before its others |
| A body in chunks of one byte, each of which kept a buffer | A body is copied into one buffer |
| Headers that had come in part | They are charged as they come |
| A posted write that waited for its outcome | It is charged until then. If it must give up its room, it is answered `unknown` |
| Follows | Those past a connection's first 16 share 256 MiB |
| Tables and queues that a burst had grown | They shrink as they empty |
| A policy's whole history, and three more copies in its replay | Each page is folded as it comes, and the keys are charged |
| Decoded requests that waited for the core | They are charged by their size in memory |

The tests are `budget::` on real processes, the two `a_burst_of_` scripts in the simulator, and unit tests beside each table and queue.

It costs this. Bursts get more "busy" answers. A few connections can hold 262,144 follows between them, where they could hold three times as many.

The first fix for policies kept the history, and so refused one of over 176 MiB. It also made one namespace's callers wait for a replay each. Now no entry is kept past its page, callers who wait share a later replay, and a policy of one page waits for no long one. A reader that only needs the eras keeps only the `Resume` entries. The test is `a_crowd_is_shown_a_policy_of_200_mb`.
