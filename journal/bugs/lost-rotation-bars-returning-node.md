# A node that knows of a lost change of stewards refuses the decree

Scripts: `lost-rotation-bars-returning-node`
State: fixed

A model that tested recovery found it. A lost node returned with a change of stewards that the recovery had lost. It took the decree for the work of former stewards, kept its old seat, and logged nothing.

The node demanded that the decree's rotations lead through its own stewards, though the signer was still one of them. Now it also takes a decree that enough of its own stewards have signed, as clients do. The test is `a_node_takes_a_decree_whose_signers_a_lost_rotation_left_in_office`, which fails without the rule. [Fewer rotations are lost](last-rotation-bars-recovery.md) too.

If the lost rotation put the signers out of office, the node cannot tell the decree from an attack by former stewards, and still refuses. It logs the way back, which is a backup and a new disk. The test is `a_node_that_knows_of_a_lost_change_of_stewards_says_so_and_can_rejoin_on_a_new_disk`.
Believing most members of the roster's committee would cure that. But members on new disks know only the founders, so former stewards could then turn the one survivor that knows better.
