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
| A policy's whole history, and three more copies in its replay | Each page is charged as it comes, and the replay goes in parts |
| Decoded requests that waited for the core | They are charged by their size in memory |

The tests are `budget::` on real processes, the two `a_burst_of_` scripts in the simulator, and unit tests beside each table and queue.

It costs this. Bursts get more "busy" answers. A few connections can hold 262,144 follows between them, where they could hold three times as many. HTTP cannot show a policy whose entries take over 176 MiB, nor read its recovered namespace from a bare number. The SDKs can. Folding the pages as they come would lift that, and needs a client that hands them on.
