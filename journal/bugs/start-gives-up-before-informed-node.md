# In a large network, a replaced committee restarts and saves for many reviews beside an informed node

Scripts: `start-gives-up-before-informed-node`
State: fixed

A model that tested the fixes to the core found it. A saved write must never be lost. The guarantees say that a majority which was named lost asks its peers when it restarts, and saves only until a review after it reaches a node with the decree.

In a network of 80 nodes, a committee's three members were killed, named lost, replaced and retired. They started again with no reboot, while their links to all nodes but one were down. That one held the decree and was in their address books. With a review every 5 s, they still told a client `saved` after 21 to 33 s, at numbers that the new era had given to other writes. It showed in 3 runs of 3, and not when the informed node was early in their order. In 0.5.0 they saved until the script ended.

There are two causes, both in `control/canvass.rs`.

- The first round ends after three turns of 16 peers, even if most peers have not been asked. The later rounds then begin the same order again, with 1, 3, 7, 15 and 16 peers a review. So the same 48 silent peers are asked again before any other.
- [No informed node calls a lost node that is retired](retired-lost-nodes-are-never-called.md).

The script picks a node that all three ask late. By the code, with 1,200 nodes that holds for about nine nodes in ten, and the wait is about 20 reviews. Lost nodes that are not retired should save too, from the end of the first round until they are called, but that was not run.

Look also at a round that ends because 16 uninformed peers have answered, and at a retired majority that ran on.

## Fix

A start that has too few answers after 2 s now asks every remaining peer, and gives those 2 s more. Later turns double with no cap while peers are silent. The test is `a_node_that_hears_too_few_peers_asks_them_all_before_it_signs`. It costs a node that is cut off a dial to every peer in each review, and a start 4 s at most. Asking them all at once [kept large networks from starting](../dial-storms.md), so the turns now widen step by step.

Random restores found a neighbour of this: a start gave up while a decree that a peer had named was crossing a slow link. It now waits up to 30 s for that, which a lying peer can also make it do. The test is `a_node_that_has_heard_of_a_decree_waits_for_it_though_it_is_slow_to_come`.
