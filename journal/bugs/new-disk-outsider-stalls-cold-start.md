# An outsider on a new disk stalls the roster's cold start, and `status` says to start it

Scripts: `new-disk-outsider-stalls-cold-start`
State: fixed

A model that tested recoveries found it. Four nodes lose power, and the one outside the roster's committee returns with `--new-disk`. The network does not serve, and `status` says "start those, such as n4" of a node that is running.

`hear_present` in `crates/core/src/restore/roll_call.rs` counts an outsider only if it answers from the disk that the roster lists. That is right, since a new disk has forgotten any move. But the roster cannot list the new disk until it serves, and the advice does not tell such a node from a silent one.

A power cut during `recover apply` can end the same way, and the repeated `apply` then exits 4. `node vouch` on each node ended both waits.

The roll call now remembers who has answered from a new disk. While the silent outsiders could still make a majority, `status` names only those, and says to start or reconnect them, since a silent node may be running behind a closed port. Otherwise it names the new disks, and says to vouch for a majority of the members. The test is `the_status_asks_only_for_outsiders_that_can_still_count`, and the script follows that advice.

The wait itself stays. Counting a new disk would let old images of former members serve, as `an_outsider_that_has_lost_its_disk_does_not_count` shows.

The script later failed in 7 of 14 runs, and in 9 of 14 on 0.5.0. It vouched on only two of the three nodes that `status` names, which left some committees waiting. It now vouches on all three.
