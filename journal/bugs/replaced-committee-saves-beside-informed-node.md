# A replaced committee can still save writes while an informed node is within reach

Scripts: `start-ignores-unknown-join-node`, `start-ignores-new-key`
State: open

These cases are left by the fixes to [a start that gave up early](start-gives-up-before-informed-node.md), [lost nodes that nobody called](retired-lost-nodes-are-never-called.md) and [a start that did not wait for `join`](start-signs-before-join-answers.md). In each, a majority that a decree named lost comes back with no reboot, and says `saved` of writes that the new era lacks.

They come from reading the code. The ignored test `a_lost_majority_waits_for_a_named_decree_however_long_it_takes` shows the third.

| Case | Cause | It saves until |
|---|---|---|
| The decree is over 32 KiB, and the lost nodes do not know the node that calls them, or it does not list them | Strangers get no more room than that | They get it in another way |
| They know no present address, and no informed node has ever listed them | Nobody has an address to call | They dial an informed node |
| A peer names the decree as they start, but it takes over 30 s to come | The wait is bounded, since the peer may be lying | It comes |
| Sixteen uninformed peers answer first, and no informed member of the roster's committee does | That many answers end the first round | They are called, or a later round asks an informed node |

Two more cases are fixed. Only the members of the roster's committee and of the decree called a lost node that was retired, and nobody called one whose listing a recovery had lost. Every informed node now calls both, which costs it one dial a review until that node answers. The test is `a_lost_majority_that_is_retired_is_called_by_any_informed_node_in_reach`.

A decree of over 32 KiB did not fit in a call, and the caller stopped at the first answer. A node that is called by a peer now calls back for what it lacks, since an answer has room, and the caller goes on until the node has it all.
`a_lost_majority_that_is_called_fetches_a_decree_that_the_call_has_no_room_for` fails without that.

A start asked only its peers, and so passed over a `join` node that was listed after it had stopped. It now introduces itself to such a node, within the 2 s that it already waited for `join`, and the answer holds the decree. The script failed before that change.

A start also passed over a node that had since replaced its key, as restore 930017325 showed: the dial found another key, and failed. Until its first round is over, a node now introduces itself to whichever key it finds at a peer's address. A decree proves itself, so that key need not be known.
The test is `a_lost_majority_that_restarts_asks_a_node_that_has_a_new_key`, and the script is `start-ignores-new-key`.

The third case had an attempt. A start that waits without end for a decree which a peer has named passes that test. But one peer that names an era which does not exist then keeps every starting node from signing, and `a_peer_that_names_a_decree_which_nobody_has_holds_up_a_start_for_under_a_minute` fails.
A short header that the stewards sign would prove the rumour. But most decrees are hardly longer than that header and its rotations, and a peer that cannot deliver the one in 30 s cannot deliver the other.

No wait closes every case. A start cannot tell a slow link to an informed node from a dead node, and a committee must restart while the rest of the network is down. So the random restores allow no stray delay, of up to ten seconds, on the one link that a returning majority has.
