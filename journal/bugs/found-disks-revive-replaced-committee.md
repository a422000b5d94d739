# Disks that turn up after a recovery revive the replaced committee

Scripts: `found-disks-revive-replaced-committee`
State: open for lack of time

A model that tested recoveries found it. Two members' volumes fail to mount, so they start with `--new-disk`, and the stewards recover with nobody named lost. Era 1 saves writes at 8 to 12. Later the volumes are mounted again, and those two nodes start before the third. They save other writes at 7 to 9, for a client that has not met the decree.

The decree was stored on the new disks only. From reading, the restart notes are kept by disk, and a start on another disk leaves them in place. So the old disks count at once, with no cold start. If the hosts reboot first, they save nothing.
