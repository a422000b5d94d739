# Dropped payloads stayed on the disks

Scripts: `dropped-payloads-stay`

State: fixed

A trimmed or deleted payload stayed in every member's files until the cleaner wanted the room. [Erasure](../erasure.md) has the design and its cost. The tests are in `crates/sim/tests/traps/erasure.rs`.
