# A slow disk in the majority starved gateways of credit

Scripts: `slow-member-starves-credit`
State: fixed

With one member dead and another's flushes at 600 ms, an idle leader saved 623 of 2,000 writes a second.

**The root.** The leader forgot its gateways' traffic faster than it answered them, and took the wait between its batches for a queue.

**The cure.** It remembers traffic for two answers' time, and [cuts credit only while it is full](../credit-that-cannot-collapse.md). The script then saved 2,008 a second, and held none. The simulator's tests are in `traps/level.rs`.
