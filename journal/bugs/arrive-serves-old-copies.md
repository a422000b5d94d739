# `--arrive` served old copies if it was left in a start command

Scripts: `arrive-serves-old-copies`
State: fixed

A model that tested recoveries found it. Three folders of 0.4.0 are moved during the upgrade, and `--arrive` stays in the start command, since the manual said that later starts ignore it. A write is saved. Copies from before the upgrade are then put back, and another write is saved at the same number, with no decree.

Releases before 0.5.0 could not depart, so `provenance` in `crates/node/src/departure.rs` let any of their folders arrive. A moved folder and an old copy of it hold the same bytes, and only the flag tells them apart. Without the flag the copies do not serve.

The same held for a departed folder's archive that was unpacked a second time. The root is that a statement about one start could stand for ever.

| Option | Outcome |
|---|---|
| Make arriving a command of its own | It can be left in a start script just as well, and `node run --arrive` is what scripts use |
| Refuse a start that has the flag and nothing to arrive | Built, as for `--new-disk`. It drives the flag out at the next restart, but the script has none before its restore |
| Remember the arrival outside the folder | Built. Each departure has a rising number, and a folder that could not depart has 0. A copy arrives only if its number is above the recorded one |

The record is kept twice (`crates/node/src/arrivals.rs`): beside the data folder, which outlasts a reboot, and with the restart note, which outlasts a restore of the node's whole folder.
If it cannot be written, the start fails once the folder has arrived, so the node runs only without the flag.

`a_copy_that_is_put_back_does_not_arrive_again` tests both kinds of copy and both records.

**The cost.** A node whose start command keeps the flag does not restart until the flag is removed.

**The limit.** A host that has lost both records holds the same bytes as a new host. With a flag that was left on, that takes a reboot and a restore of the whole folder before the node's first restart.
