# A second grant by the same key falls with its first

Scripts: `second-grant-falls-with-first`
State: fixed

A model that tested 0.6.0 found it. crates/log/README.md promises that a grant stands while the right that it was made with stands.

An admin makes a desk an inviter, and the desk grants a bidder. The owner then makes the desk an inviter itself, or an owner. The desk grants the bidder again, and is told `saved`. When the admin's grants fall, the bidder cannot write. It showed in 4 of 4 runs.

## Cause

A key's record took no grant of a role from an issuer whose earlier one stood. A grant rests only on rights that came before it, so the two are not the same.

## Fix

Such a grant of `Writer` or `Reader` is now kept as a renewal (crates/log/src/grants/renewals.rs). A leader turns away such a grant of `Inviter` with `over_quota`, where it used to save it to no effect. One function now decides both what the fold keeps and what a leader admits.
The TypeScript client folds a policy for its apps, and knew of no spares. It now keeps spares and renewals, so that it sees every role that it may have to withdraw.

| Option | Verdict |
|---|---|
| Replace the first grant in the record | The first may outlast the second, if the issuer is revoked with `FallAfter` |
| Put the second in the record too | It would take a place that a stored log gave to another issuer, and its issuer would have a say in who may revoke the key. Stored entries could then be invalid |
| Make it a spare | The same, for the places of the spares |
| **A list of its own, which only ever allows more** | Every stored entry stays valid |
| Renew `Inviter` too | A rank protects its key from other inviters, so a stored revocation could become invalid. It needs a mark in the signed grant, which readers of 0.6.0 could not decode |

A member of 0.6.0 would reject a write that only a renewal allows. A leader answers it with `network_outdated` until the network is at version 13.

## Test

Three stories at the end of crates/log/tests/log/rights.rs, the random histories against the naive policy, sdk/typescript/test/app-history.test.ts, and `a_write_that_only_a_renewed_grant_allows_waits_for_the_version` in the simulator.

## Cost

A second grant that 0.6.0 saved counts from now on, so a key that had lost its role with the first has it again. `keelway verify` of 0.6.0 rejects a log with a write that only a renewal allows.
