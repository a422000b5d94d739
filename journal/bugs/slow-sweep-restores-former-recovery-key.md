# A paused sweep brought a former recovery key back

Scripts: `slow-sweep-restores-former-recovery-key`
State: fixed

A model that tested 0.6.0 found it. A sweep kept the catalog as it was when it began, and wrote that commitment over a later sweep's, in up to 900 of 1,000 lots.

A plan now reads the catalog after the lot, and its write is held back once a later sweep has been there, by [the order of sweeps](../ordering-sweeps.md).

It is tested by `a_killed_sweep_brings_no_former_recovery_key_back` and `every_lot_ends_as_a_plain_model_of_the_catalog_says_however_commands_overlap`, with their twins in TypeScript. Once a catalog has changed its recovery keys twice, each lot gets one entry for the last change, even if it already agrees.
