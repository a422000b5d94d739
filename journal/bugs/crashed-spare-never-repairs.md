# A spare that crashed while it was copying stopped all later repairs

Scripts: `crashed-spare-never-repairs`
State: fixed

A model that tested 0.4.0 found it. A spare was killed as it copied, the absent member returned, and the moves were called off. The spare came back with eight empty replicas, and replaced no later dead member.

A leader dismissed a learner only once, and an empty replica knows no voters to ask. Each counted as a copy under way, and no leader gives a seat to a node that reports four. Three other limits turned the same way into a stall:

| What waited for ever | Now |
|---|---|
| A learner that missed its dismissal | It asks the charter's members once in each review's period, and the leader dismisses it again |
| Repairs, behind copies of committees that have lost their majority | A replica with no leader for a period is not counted as copying |
| Every plan, for the emptiest node | Once it has been copying for `dead_after` with no break and has no turn free, other nodes come first |
| A leader's other repairs, behind its four moves to that node | Those moves then take none of its turns. I found this only when the script for the row above still failed |

Turning to another node at once would restore the committee sooner, but a replacement node's share would then be copied twice. The scripts are in `spares.rs`.
