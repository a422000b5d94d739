# A node that starts signs before its `join` nodes have answered

Scripts: `start-signs-before-join-answers`
State: fixed

A model that tested the fixes to the core found it. A saved write must never be lost. The guarantees say that a majority which was named lost first asks its peers when it restarts, for up to 3 s.

A committee's three members were killed, named lost and replaced, and the other nodes took new peer addresses. The lost processes started again with no reboot and no link down. Their `join` settings named the others, as the operators' guide says for new addresses. A round trip to those URLs took 200 ms. For 0.6 s they saved writes in the old era, 42 to 45 in each of 3 runs, and none of those is in the log. 0.5.0 does the same. Nothing was lost if the others kept their addresses, or if the URLs had no delay.

The first round in `control/canvass.rs` gives a peer up after two failed dials, which takes milliseconds at a closed port. It waits neither for `join::addresses`, which brings the peers' new addresses, nor for `join::roster`, which brings the decree.

Look also at other dials that fail at once, such as to a name that does not resolve yet, or while a route is missing.

## Fix

No dial now fails until the `join` nodes have answered once, or 2 s have passed, and a dial that is under way also tries the address that they give. The test is `a_start_waits_for_the_join_nodes_before_it_gives_a_peer_up`. It costs a start up to 2 s if a peer's port is closed and a `join` node is silent. A `join` node that the starting node has never heard of still tells it only through the roster, a moment later.
