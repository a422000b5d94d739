# Named writes ended `unknown` before they were in TypeScript's outbox

Scripts: `named-writes-miss-outbox`
State: fixed

A model that tested [the fix for a killed outbox](killed-outbox-breaks-order.md) found it, and that fix had caused it. An offline writer made 1,000 named writes with a time-out of 5 s. All ended `unknown`, the program exited, and the next run recovered about half.

Such writes are stored one at a time. An outcome waited for the store only until the write's time-out, which had just passed.

It now waits for as long as the store keeps taking writes, and gives up after 5 s with none. A model that read this fix noted that the 5 s also ran while the store was idle or the program paused. They no longer do, and "an outcome waits for a store that was idle before it" shows the first. So an outcome can come later than its time-out. A kill still loses the writes that wait their turn, and leaves a prefix.
The test is "a named write that times out is in the outbox when its outcome is told".
