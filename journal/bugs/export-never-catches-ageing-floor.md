# `export` always failed on a busy namespace whose entries age out

Scripts: `export-never-catches-ageing-floor`
State: fixed

A model that tested the command line found it, at 500 entries a second. [The fix for steady trims](export-fails-under-steady-trims.md) caused it: the export began a new read at each floor that it was told, and that entry had aged out by then.

After two misses it now looks at the policy. Under a retention it reads from `earliest`, whose requests are all judged as of the first. Its older head does no harm there, since a retention explains any floor. That costs a second fetch of the policy.

The test is `an_export_catches_a_retentions_floor_that_has_risen_at_each_new_read`.
