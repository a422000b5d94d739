# A full member that had missed no data never caught up

Scripts: none
State: fixed

The simulator found it (seed 103349245 on `dd7ea27`). All disks were below half of their reserve. One member of three joined a newborn committee late, and another then lost its disk. Nothing could be read or trimmed, so nothing could free the space. Nothing was lost.

At first I blamed the judge, since no majority could store a batch. But the late member had missed only batches with no data, which a full member does take from the log. It turned down every offer to catch up, whatever the copy would hold.

A full voter now begins the catch-up, and is left behind only when the copy brings data or trimmed entries. The judge is as it was.
`a_full_member_that_has_missed_no_data_catches_up` fails without the rule.

A full member that did miss data now lists the changed namespaces and fetches one step before it gives up.
