# A plan found no node, since all that were left had new keys

Scripts: none
State: fixed

Restore 950038169 on `65b60282` found it: `recover plan` said that no node which answers can take a seat, while five were running.

The roster's only backup was old. Of the five nodes that it listed, two were away, and three had replaced their keys since. A plan learns of other nodes from those that answer, and none answered under a listed key.
The fresh backups held the records of those changes, with the new keys and URLs, but the plan read them only later.

It now asks at those keys too. Such a lead counts as a node's word does: the node gets a seat only if the recovered roster lists it.
The test is `a_plan_finds_the_nodes_that_answer_only_under_keys_which_the_rosters_backup_lacks`. While the roster is down, a plan reads its backups' copies of the roster once more.

Restore 1310005079 later met the same words where they were right, since no backup or node knew of any node that was left. The simulated stewards now do as the message says, and give one with `--seat`.
