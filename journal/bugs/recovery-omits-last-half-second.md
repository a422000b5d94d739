# A recovery leaves out a survivor's last writes

Scripts: none
State: open after a failed attempt

The docs admitted it, and a model that listed the known faults ranked it as lost data. After a power cut, a recovery lacked the writes of the survivor's last half second, or 5 s on a slow disk, though its journal held them.

A quiet node noted its commits only with the next update of the index. A commit that finds no flush to ride on now gets its own, after 5 ms and twice the time of the last flush, unless the next checkpoint comes sooner. So a lone write costs each member a second flush, and a busy member pays nothing. The test is `so_does_one_that_crashes_a_moment_after_the_last_write`.

**What is left cannot be cured.** A member can stop just after it has stored a batch. In one history the others then commit that batch. In another they elect a new leader and save other writes under those numbers. Once they are lost, the survivor's bytes are the same in both. A seed that took the batch would, in the second history, give readers different entries under saved numbers before any owner had consented, and `diverged` would name the wrong entries as kept. The network model shows that without `CommittedOnly`. So the writes in flight are counted by the plan and archived by the node. A model that then recovered from killed nodes under load, 12 times, saw only the last 28 ms of saved writes left out.
