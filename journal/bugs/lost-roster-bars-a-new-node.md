# A new node could not join a roster that was restored while it waited

Scripts: none
State: fixed

A model that read the code found it. A node that is not listed yet reads the roster from its `join` nodes, from where its copy ends. If the roster was restored meanwhile and was now shorter, every read failed, and the node never saw its own listing.

It now reads the whole roster again and replaces its copy, as a listed node does through its peers. The test is `a_node_that_waits_to_be_added_joins_a_roster_that_was_restored_meanwhile`. It costs nothing otherwise.
