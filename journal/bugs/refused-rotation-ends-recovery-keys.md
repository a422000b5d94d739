# A rotation that was refused ended the app's recovery keys

Scripts: `refused-rotation-ends-recovery-keys`
State: fixed, except for a fault in the middle of a rotation

A model that tested 0.6.0 found it, in the work on 0.7.0. `ns rotate --app` to a banned key handed nothing over and said that the catalog was as it had been, but the catalog and its lots had lost their recovery keys.

A rotation clears those keys first, or another sweep would copy them again, and names the new owners in the catalog last. Nothing had checked that it could.

It now refuses, before any write, owners that are malformed or that the catalog has revoked. Its message says only that the catalog keeps its owners.

It is tested by `a_rotation_that_the_catalog_would_refuse_leaves_the_recovery_keys` and its twin in TypeScript. The check uses a policy that was already read.

## A lot that fails

A rotation that failed in one lot had still ended the keys, and left the catalog with owners whose key may have leaked. One that is about to clear them now first reads every lot. It stops if a lot has revoked a new owner, belongs to another key, or does not answer. No such rotation could have reached the catalog.
That costs one more reading of each lot's policy, only in an app that has recovery keys. The test is `a_rotation_that_one_lot_is_sure_to_fail_changes_nothing`, and TypeScript's twin has those cases too.

A fault that begins after that check still leaves the keys ended until the command is repeated. `a_rotation_that_a_fault_cuts_short_leaves_the_catalog_its_recovery_keys` is ignored, and shows it.
Clearing the catalog's keys last, or putting them back, would be worse. A sweep by the new owner then copies them into a lot that has changed hands, where the former owner can neither see nor clear them, so its repeat would succeed and leave a way back in.
