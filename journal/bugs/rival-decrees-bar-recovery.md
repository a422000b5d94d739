# Two decrees of one era barred every later recovery

Scripts: none
State: fixed

A model that tested recoveries found it. With a threshold of one in two, both stewards applied a plan for era 1 while the roster was down, and nodes stored different decrees. Every later `apply` was refused, so the network stayed down.

`apply` has each node store all earlier decrees, and a node refuses a second one for an era. `plan` also stopped on two backups that held different ones.

Now each node keeps the decree that it has. On a refusal, `apply` fetches the rival, and goes on if later eras replace all that both decrees do. The nodes then agree on every living committee. `plan` takes the first decree that it reads for an era.
Having nodes swap decrees was the other option. It would need a new call, and would undo the stop of a replica.

`a_later_era_goes_ahead_of_two_rival_decrees` and `the_backups_of_nodes_with_rival_decrees_make_one_plan` each fail without their rule. `a_later_era_that_leaves_part_of_a_rival_in_force_is_stopped` tests the guard.

Two limits are left. If a rival replaces a committee that still has a leader, its holder must be named lost. If a rival's era had begun, the backups that hold its certificates can fail their check, and one history must be left out.
