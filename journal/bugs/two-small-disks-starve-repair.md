# A repair filled two small disks in turn for ever, though a node with room was at hand

Scripts: `two-small-disks-starve-repair`
State: fixed, except for the wait of an hour

A model that tested the core found it. A member died and was retired. Two candidates were too small for the namespace, and a third had room but shared an operator with a member. The leader turned to the small ones five times in 280 s, and never to the large one, so the committee stayed at two live members. Nothing was lost.

[A node that had had no room](full-member-keeps-moved-data.md) lost only ties. A better spread came first, as soon as the other small node had had room again for 30 s.

Such a node now ranks after every other candidate. `a_node_that_has_had_no_room_is_the_last_resort_however_well_it_spreads` fails without that.

For a day, a committee can thus stay worse spread than a node that has since gained room would allow.

## When no large node may take the seat

The script failed again once [members approved moves](../approving-moves.md). Its large node shared an operator with a member, so that operator would have had two seats of three, which now takes consent. The script's large node now shares only a site.

But the leader also went on filling the two small disks in turn, once a minute, and each time they gave up the leads of their other committees. A lone small newcomer stayed full for good.
A move is now called off when its newcomer is full and no other may take its place. Such a node is tried once more at once, and then hourly, or as soon as it has a new disk (`a_repair_does_not_fill_small_disks_again_and_again`).
So a repair can wait up to an hour for a node that has been given room. A new leader starts the count afresh.
A node reports only whether it is nearly full, and not how much room it has, so a leader cannot tell new room from the room that it had before. The ignored test is `a_repair_soon_tries_a_node_that_has_been_given_room`.
