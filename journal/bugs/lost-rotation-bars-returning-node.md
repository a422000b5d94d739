# A node that knows of a lost change of stewards refuses the decree

Scripts: `lost-rotation-bars-returning-node`
State: open

A model that tested recovery found it. A lost node returned with a change of stewards that the recovery had lost. It took the decree for the work of former stewards, kept its old seat, and logged nothing.

The node cannot tell this from an attack by former stewards, so it still refuses. It now logs the cause and the way back, which is a backup and a new disk. The test is `a_node_that_knows_of_a_lost_change_of_stewards_says_so_and_can_rejoin_on_a_new_disk`. `status` still says nothing of it.
