# A pinned committee that grew and shrank again dropped the nodes that `ns move` had chosen

Scripts: `resize-evicts-chosen-members`
State: fixed

A model that tested the core found it. A namespace was moved to one operator's three nodes, and then asked for five members and for three again. It ended on one chosen node and two that nobody had chosen.

The pin is one flag for all the members, and a shrinking committee kept those that were best spread. Chosen nodes are often the least spread.

Growth adds members at the end of the list, and a replacement takes its predecessor's place there. A pinned committee now shrinks from that end, once its absent members and those that must go have gone.
The test is `a_pinned_committee_that_grows_and_shrinks_again_keeps_the_chosen_members`. If five nodes were chosen and three are then asked for, the first three that were named stay, however they are spread.

## It came back

The script passed on 0.5.0, and failed again once members [judged an operator's fraction of the seats](two-moves-take-every-seat.md). Three seats of three are a larger fraction than three of five, so the return was refused, and the planner let a chosen node go. The test missed it, since each of its nodes has an operator of its own.

The pin cannot excuse the gain, because an operator sets it with no consent. So members read the committee's charters. A pinned committee may shrink to the size that its owners ask for, if each operator then has the seats that it had before the growth and has held ever since.

The tests are `it_keeps_them_though_one_operator_runs_them_all` and `growth_is_undone_only_to_seats_that_were_held_throughout_and_for_no_more_control`. An operator that lost its majority by the growth still needs consent to get it back. So if it ran two of three chosen nodes, a shrink from five lets one of those go.
