# A member that gets a namespace back counts a key's old writes all at once

Scripts: `move-back-counts-writes-again`
State: fixed

A model that tested the core found it. docs/rooms.md promises that a key that has rested may use its whole amount at once.

Under `--per-key 600/min`, a key wrote 9 a second for 40 s. `ns move` took the namespace to three other nodes and back, with no fault. After 8 s of rest, 325 of 580 writes were saved, and the next was `over_rate`. With only the first move, all are saved. By the code, a longer history uses up the whole amount, for up to one period.

## Cause

A member that loses its seat keeps the key's account in memory. When it copies the namespace again, `Candidate::check` counts each old write. `Rates::charge`, in crates/core/src/member/admission/rates.rs, takes `now.max(before.at)`, so it dates them all at the key's last write, with no rest between them.

The source's account would prevent that, by `is_taken_over`. But `Rates::copy` sends none that is whole or has no row.

## Fix

Accounts now [hold only committed entries](retried-write-counts-twice.md), so every account can skip those that it has counted, and the flag is gone. `members_that_get_a_namespace_back_count_its_writes_once` fails without the rule. It costs nothing. Dropping a namespace's accounts with it would have needed a walk through all tables.
