# A busy container took a lock whose holder was alive

Scripts: `busy-container-takes-live-lock`
State: fixed

A model that tested the clients found it. One container held a cursor's lock and renewed its claim. Another's look at that claim waited 6 s for its turn. It then took the lock, its saved place was erased, and its reader skipped a bid after a restart.

It read the clock before the look. The renewed claim then seemed to be from 6 s in the future, which counts as left over from before a step of the clock.

A claim is now old only by the clock before the look, and ahead only by the clock after it. That costs nothing. A wrong judgement also [no longer loses a save](frozen-container-undoes-save.md).

The test is "a slow look at a live claim does not take the lock" in `sdk/typescript/test/store.test.ts`.
