# A bid was signed afresh after a sleep

Scripts: `sleep-revives-old-bid`, `clock-step-expires-write`
State: fixed

A model that tested the clients found it. A Python bid that was open during 45 s of sleep was saved after waking, 15 s past its lifetime.

The write's age went by the monotonic clock, which stands still in a sleep. So its expiry looked like the fault of a wrong clock, and it got a new deadline.

The age now includes the time asleep, which Linux's `CLOCK_BOOTTIME` gives. The first fix took it from the wall clock, as TypeScript does, and a model that tested the fixes showed that putting a slow clock right then expired the writes that waited.
The tests are in `crates/protocol/tests/client/outcomes.rs`.

TypeScript, and Rust on other systems, have only the wall clock. There a clock that is set forward passes for a sleep, and a write that is not yet signed, or needs a second signature, can be refused as expired.
