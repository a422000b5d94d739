# A node that stopped over damage started again, and passed for healthy

Scripts: `found-damage-forgotten`
State: fixed

A model that tested the core changed one byte of an old entry. A read stopped the node, its supervisor started it again, and every check called it healthy. The entry had one copy fewer for good.

A start checks only what it replays, and the finding was kept nowhere.

A job that meets damage now leaves a mark in the data folder. A start that finds the mark reads all the data. It refuses while the damage is there, and otherwise removes the mark, so a passing fault or a mended file costs one slow start.
`a_node_that_has_met_damage_does_not_start_on_it_again` fails without the mark.

The cost is that the node stays down until an operator acts. One who has no other copy can delete the mark, as the error says.
