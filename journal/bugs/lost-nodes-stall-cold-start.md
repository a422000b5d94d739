# The roster's cold start waits for nodes that a decree has named lost

Scripts: `lost-nodes-stall-cold-start`
State: fixed

A model that tested recovery found it. Another committee was recovered with three nodes lost. After a later power cut nothing served until those were retired, or the members were vouched for.

## Cause

The roll call read only the decree of the roster's own era.

## Fix

It now also leaves out the nodes that any later decree in its log has named lost. A move tells half of the outsiders from before and after each such decree, since an image may hold either list.
A lost node counts again while a committee of that decree's era seats it. That list is called beside the shorter one, because no move has told it.

The tests are in `traps/decrees/outsiders.rs`. Each removes one of these three rules, and fails without it.

## What was tried

Heeding every decree that the node holds loses writes. An image can learn of a decree from after a move, and then calls a list that the move never told (`OnlyLoggedDecreesCount` in the network's model).

Lost nodes could count as having stored a move, as retired ones do. But a node that is named lost often returns, and would then clear an image from before the decree.

## What it costs

A move of the roster's committee still waits for lost nodes that are most of an earlier list. `status` names them, and says to start or retire them.
Where all the outsiders are lost, a cold start only listens for 3 s, as in any network that has none.
