# A flood of long messages takes a node past its memory

Scripts: none
State: fixed

The flood tests showed it, and passed because they allowed 1,248 MiB. 250 sockets that each sent most of a 7 MB message made a node grow by 803 MiB, where 768 are documented.

[The budget](../readers-memory.md) leaves out the clients that it has dropped, but those free their buffers only when their tasks next run. Every other connection can have its turn first, and read megabytes in it. Now no client's stream is read into a buffer of over 16 KiB while more than the whole budget is held. The same flood took 525 to 545 MiB in five runs.

The first guess was the allocator's delay in purging. Without that delay the flood took 830 MiB.

The tests are `bulk_waits_until_those_who_were_dropped_have_freed_their_room` and `crates/devnet/tests/floods.rs`, which now allows 768 MiB. Its two floods of large, rightful writes took 545 to 747 MiB, and may also have the 256 MiB of open requests.

It costs a connection that sends long messages a pause until the dropped ones have gone, which can take 2 s.
