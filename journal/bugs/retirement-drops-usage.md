# `usage` leaves out a retired node's counts in silence

Scripts: `retirement-drops-usage`, `retired-nodes-counts-are-lost`
State: the silence is fixed, and the loss of the counts is open

A model that tested 0.6.0 found it. The command asked the nodes in its gateway's address book, which soon drops a retired node. It then exited 0 with too small a total.

It now takes the nodes from the roster. It names each retired one as missing, and exits 4 if the roster cannot be read. It also asks the nodes that its gateway has not heard of, and no longer takes a new node at a retired one's address for the same node. The first script is the test.

The counts themselves still go with the node. Handing them to another node would need a new message, would not serve a node that is retired because it is dead, and would count twice for those who bill by each node's growth.
The second script shows that by failing. No handover has been built.
