# Disks that were all slow made gateways move and leaders hand over

Scripts: none
State: fixed

The simulator found it, when two scripts that had only ever run with one seed were run with 100. No write was lost or answered wrongly.

With flushes of 700 ms on every member, gateways left their member and sent their requests again in 13 runs. A range waits for its batch and then for the member's index, which took over 4 s, while later writes were answered. The gateway took that for a dropped request.
A range now also gets four times as long as the answer that passed it took.

With flushes of 1.5 s, the leader handed over for a hung flush in 2 runs. It judges its flush by how long batches take, and counted only those that got their certificates. Batches that were given up after 2 s then counted too, until [slow batches were no longer given up](slow-flushes-save-nothing.md).

Both scripts then passed with 500 seeds. `a_range_that_waits_for_slow_disks_is_not_taken_for_one_that_was_dropped` and `a_leader_stays_when_every_disk_takes_seconds` run several seeds each, and fail without their rules.

On a slow committee, a member that does drop ranges is left later. A quick one is judged as before.
