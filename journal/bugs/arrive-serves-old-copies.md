# `--arrive` serves any copy from before 0.5.0

Scripts: `arrive-serves-old-copies`
State: open for lack of time

A model that tested recoveries found it. Three folders of 0.4.0 are moved during the upgrade, and `--arrive` stays in the start command, since the manual said that later starts ignore it. A write is saved. Copies from before the upgrade are then put back, and another write is saved at the same number, with no decree.

Releases before 0.5.0 could not depart, so `provenance` in `crates/node/src/departure.rs` lets any of their folders arrive. A moved folder and an old copy of it hold the same bytes, and only the flag tells them apart. Without the flag the copies do not serve.

The manual now says to remove the flag, which is no cure. If arriving were a command that is run once, it could not be left in a start command. That is not built.
