# A joined node with a new disk never got its seats back

Scripts: `new-disk-never-replaced`
State: fixed

A model that tested the operator's tools found it. A node that was no founder lost its disk, and its `join` URL no longer worked. It answered its leaders, so it was not replaced, and it never told the roster of its new disk.

It read the roster through its peers only once its own copy listed it. But a peer that speaks to it has it in the roster, so it now reads as soon as one names a longer roster than its own.

`traps/unfinished.rs` has the script. The fix costs nothing.
