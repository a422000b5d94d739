# Data got `disk_full` for 37 s after a majority had room

Scripts: `full-leader-outstays-room`
State: fixed

A model that tested the operator's tools found it. All three disks were below the reserve, and space was then freed on the two followers. The full leader kept the lead and turned data away.

It came from [the cure for disks that hover at the reserve](restless-leads.md): for 30 s a node that had been full ranked with one that still was, so no heir was fitter.

A leader that has been nearly full for 5 s now hands over to such a node too, if a majority has room. Ranking "lately full" above "full" with no such wait would let hovering disks pass the lead round again.

The test is `a_full_leader_makes_way_as_soon_as_a_majority_has_room`. Disks that take turns at being full can now move the lead every 5 s.
