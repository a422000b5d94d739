# A log that is trimmed still uses up its ticket

Scripts: `trimmed-lines-use-up-ticket`
State: fixed

A model that ran an app's log under a small ticket found it. Each trimmed entry's ID counted 48 bytes for good, so the app ended over its quota with no data left to trim.

Automatic IDs no longer count, and [are forgotten](../forgetting-ids.md) about 80 minutes after their entries. Named IDs stay, and count. The tests are in `traps/forgetting.rs`.
