# A write that is retried after a change of leader counts twice against its rate

Scripts: `retried-write-counts-twice`
State: fixed

A model that tested the core found it. docs/rooms.md promises that a key may use its whole amount, and that repeats are never limited.

Under `--per-key 2/day`, a leader was paused while it held a key's first write. The write was repeated under its ID, and the new leader saved it once. When the first node led again, the key's second write was `over_rate`, for 12 hours. If the first write is sent after the faults, both are saved.

## Cause

A leader pays a write's charge as it makes the batch, and a follower as it checks it. `Replica::rewind`, in crates/core/src/member/replica/pipeline.rs, takes back a batch that is never committed, but not its charges. The member then counts the same write again in the new leader's batch. Checkpoints and catch-ups carry accounts, so by the code neither a restart nor a move cures it.

## Fix

Accounts hold only committed entries. Later charges wait in the namespace's tip, which a rewind drops, and move into the accounts as they are applied. The trap is `writes_that_a_leader_took_and_lost_neither_use_nor_renew_an_amount`. It costs one more map look-up and insertion for each write that has a rate, which was not measured.
