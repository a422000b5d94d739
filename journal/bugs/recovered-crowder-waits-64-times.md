# After a recovery, a crowding namespace waits 64 times `lasting` before it moves

Scripts: `recovered-crowder-waits-64-times`
State: fixed

A model that tested the core found it. It breaks the promise that a namespace which has its own committee and goes on delaying its neighbours, for `lasting`, moves to nodes with room.

With `lasting` at 1 s, a busy lot moved within a few seconds, in 3 of 3 runs. After a recovery that lost nothing, it had not moved in 30 s, in 3 of 3 runs. In a longer run it moved after 66 s. With the default of 30 s, its neighbours would be delayed for 32 minutes, and one calm review starts that wait again.

## Cause

Each move of a crowding namespace doubles its next wait, up to six times. The moves are counted as half the committee's generation, whose upper half is the era. So every committee of a later era counts as having moved six times. That includes each one that is born there afterwards.

## Where else to look

A search of the crates found no other place that counts by the bare generation.

## Fix

Moves are counted from the era's first generation. The test is `a_recovery_counts_as_no_move`. It costs nothing.
