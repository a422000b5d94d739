# A replaced committee can still save writes while an informed node is within reach

Scripts: none
State: open

These cases are left by the fixes to [a start that gave up early](start-gives-up-before-informed-node.md), [lost nodes that nobody called](retired-lost-nodes-are-never-called.md) and [a start that did not wait for `join`](start-signs-before-join-answers.md). In each, a majority that a decree named lost comes back with no reboot, and says `saved` of writes that the new era lacks.

The simulator shows the first. The others come from reading the code, and have not been run.

| Case | Cause | It saves until |
|---|---|---|
| The lost nodes are retired and know no present address. The informed nodes in reach are members of neither the roster's committee nor the decree's. | Only those members call, in `call_retired` | Such a member reaches them |
| They are retired and know no present address, and the decree is over 32 KiB | It does not fit in an introduction | They get it in another way |
| They know no present address, and the roster no longer lists them | Nobody has an address to call | They dial an informed node |
| A peer names the decree as they start, but it takes over 30 s to come | The wait is bounded, since the peer may be lying | It comes |
| The only informed node is a `join` node that they have never heard of | A start does not wait for the roster that brings the decree | The roster comes |
| Sixteen uninformed peers answer first, and no informed member of the roster's committee does | That many answers end the first round | They are called, or a later round asks an informed node |

The test of the first is `a_lost_majority_that_is_retired_is_called_by_any_informed_node_in_reach`, which is ignored since it fails. The old committee still saves a minute after its start. The test stands in for unknown addresses by withholding the lost nodes' questions.

No fix has been tried. For the first two, every informed node could call, less often as the silence grows, and an introduction could name a decree that it cannot carry.
