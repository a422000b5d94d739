# A pinned committee that grew and shrank again dropped the nodes that `ns move` had chosen

Scripts: `resize-evicts-chosen-members`
State: fixed

A model that tested the core found it. A namespace was moved to one operator's three nodes, and then asked for five members and for three again. It ended on one chosen node and two that nobody had chosen.

The pin is one flag for all the members, and a shrinking committee kept those that were best spread. Chosen nodes are often the least spread.

Growth adds members at the end of the list, and a replacement takes its predecessor's place there. A pinned committee now shrinks from that end, once its absent members and those that must go have gone.
The test is `a_pinned_committee_that_grows_and_shrinks_again_keeps_the_chosen_members`. If five nodes were chosen and three are then asked for, the first three that were named stay, however they are spread.
