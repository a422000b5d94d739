# Disks that turn up after a recovery revive the replaced committee

Scripts: `found-disks-revive-replaced-committee`
State: fixed

A model that tested recoveries found it. Two members' volumes fail to mount, so they start with `--new-disk`, and the stewards recover with nobody named lost. Era 1 saves writes at 8 to 12. Later the volumes are mounted again, and those two nodes start before the third. They save other writes at 7 to 9, for a client that has not met the decree.

The decree was stored on the new disks only. From reading, the restart notes are kept by disk, and a start on another disk leaves them in place. So the old disks count at once, with no cold start. If the hosts reboot first, they save nothing.

## The fix

A note must show that a disk has forgotten nothing that the *node* promised, and the node had since promised to obey a decree from another disk.
So each start removes the journal notes of the node's other disks, before it answers anybody. A disk that is found again is then gated, as after a reboot, and its committee waits for a member that holds the decree.
One note for each node, with no disk in its name, would do the same, but would gate every node at its upgrade from 0.4.0. The test is `a_disk_loses_its_start_id_once_the_node_has_run_on_another`.

No start can reach a note on another host. A node whose key was taken to a new host must not be started again on the old one before that has rebooted. This is [the fourth limit](../../docs/guarantees.md#old-disks).
