# A rotation that was refused ended the app's recovery keys

Scripts: `refused-rotation-ends-recovery-keys`
State: fixed

A model that tested 0.6.0 found it, in the work on 0.7.0. `ns rotate --app` to a banned key handed nothing over and said that the catalog was as it had been, but the catalog and its lots had lost their recovery keys.

A rotation clears those keys first, or another sweep would copy them again, and names the new owners in the catalog last. Nothing had checked that it could.

It now refuses, before any write, owners that are malformed or that the catalog has revoked. One that fails in a single lot has still ended the recovery keys, since the other lots have changed hands. Its message now says only that the catalog keeps its owners.

It is tested by `a_rotation_that_the_catalog_would_refuse_leaves_the_recovery_keys` and its twin in TypeScript. The check uses a policy that was already read.
