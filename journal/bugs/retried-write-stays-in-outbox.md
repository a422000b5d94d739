# Each retry left a copy of a write in the TypeScript outbox

Scripts: `retried-write-stays-in-outbox`
State: fixed

A model that tested the clients found it. `submit` stored its bytes under a new name, and an outcome dropped only that call's copy. So the store grew with each time-out, and the next run reported every copy.

The outbox now remembers where each `unknown` write lies. A retry of the same bytes takes that place, and a write that is saved drops all other signings of its ID. The test is "retries leave no copy of a saved write in the outbox".
