# A bid was signed afresh after a sleep

Scripts: `sleep-revives-old-bid`, `clock-step-expires-write`
State: fixed

A model that tested the clients found it. A Python bid that was open during 45 s of sleep was saved after waking, 15 s past its lifetime.

The write's age went by the monotonic clock, which stands still in a sleep. So its expiry looked like the fault of a wrong clock, and it got a new deadline.

The age now includes the time asleep, which Linux's `CLOCK_BOOTTIME` gives. The first fix took it from the wall clock, as TypeScript does, and a model that tested the fixes showed that putting a slow clock right then expired the writes that waited.
The tests are in `crates/protocol/tests/client/outcomes.rs`.

TypeScript has no such clock, and at first took every step forward for a sleep, so a write that needed a second signature was refused as expired. But a sleep moves the committee's time too, and a step does not.
The age is now the lesser of what the wall clock and the certified time show, and never less than the monotonic clock's. The tests are in `sdk/typescript/test/time.test.ts`. The old test of a sleep moved only the wall clock, so it now moves the node's too.

If a TypeScript client has not heard the time since an earlier sleep, it cannot tell the two apart, and errs toward `expired`. So does Rust on other systems than Linux.
