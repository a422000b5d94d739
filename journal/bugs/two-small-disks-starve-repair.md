# A repair filled two small disks in turn for ever, though a node with room was at hand

Scripts: `two-small-disks-starve-repair`
State: fixed

A model that tested the core found it. A member died and was retired. Two candidates were too small for the namespace, and a third had room but shared an operator with a member. The leader turned to the small ones five times in 280 s, and never to the large one, so the committee stayed at two live members. Nothing was lost.

[A node that had had no room](full-member-keeps-moved-data.md) lost only ties. A better spread came first, as soon as the other small node had had room again for 30 s.

Such a node now ranks after every other candidate. `a_node_that_has_had_no_room_is_the_last_resort_however_well_it_spreads` fails without that.

For a day, a committee can thus stay worse spread than a node that has since gained room would allow.
