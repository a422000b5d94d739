# Nobody calls a lost node once it is retired

Scripts: `retired-lost-nodes-are-never-called`
State: fixed

A model that tested the fixes to the core found it. A saved write must never be lost, and so every node that holds a decree is meant to call the nodes that it names lost.

Two of a committee's three members were killed, named lost, replaced and retired. The other nodes then took new peer addresses. The lost processes started again at their old addresses, with no reboot and no link down. Ten reviews later they told a client `saved` at numbers 5 to 7, which the new era had given to other entries. It showed in 3 runs of 3, and in 0.5.0. If they are not retired, they are called and save nothing in the old era.

`take_later_turn` in `control/canvass.rs` passes the lost nodes through `peers_among`, which keeps only those in the address book. A retired node leaves the book after two reviews. From then on it hears of the decree only if it dials an informed node, and it knows no present address of one. Nothing ends that state. A `join` setting that names a living node does, but a founder has none.

The guarantees except a majority that reaches no informed node, which can be read to cover this. But here every informed node can reach the majority and has its addresses in the roster. Following the advice to retire a dead node takes the protection away.

The same should hold where the only informed nodes within reach joined after the loss, such as the lost nodes' replacements at their own site. Look also at lost nodes whose listings a recovery of the roster has dropped.

## Fix

The roster's members and the decree's first members now introduce themselves to each retired lost node in each review, until it answers. An introduction carries the decrees. The test is `a_lost_majority_that_is_retired_and_finds_nobody_is_called`. It costs those nodes a dial in each review to an address that may stay dead for ever. A decree of over 32 KiB does not fit in an introduction, and a node that the roster no longer lists is not called.
