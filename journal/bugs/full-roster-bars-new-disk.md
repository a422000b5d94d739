# Full disks kept operators from adding a node

Scripts: `full-roster-bars-new-disk`, `full-disks-bar-the-cure`
State: fixed

A model that tested the core found it. The roster's entries are data, so they got `disk_full` once its committee was down to the reserve. No node with room could then be added, and a node with a larger new disk never got its seats back.

The roster's writes now go on until the leader has only a quarter of its reserve left. `operators_can_act_while_every_disk_is_full` fails without that.
