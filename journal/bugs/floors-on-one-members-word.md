# Followers take a retention's floor on their leader's word

Scripts: none
State: open for lack of time

The design of the agreed floor left it open. In a namespace that has ever had a retention, a leader with a fault could name too high a floor, and every member would drop those entries.
A member that is left behind for want of room, or that catches up, likewise believes what its source says has been dropped. A member that reports a floor from 0.2.0 is believed in the same way. No run has shown a sound node doing so.

Two cures were considered. A follower could reject such a batch, but its arithmetic depends on how its own runs were cut and on how far its index has got, so two members could judge one batch differently.
Or it could keep the bytes that its own arithmetic does not let go. But a committed floor never goes back, so no reader could have them.

A fix needs the size and time of each trimmed run in the batch, where a follower can check them against the log. That is a change of format.
