# A repair waited for consent, and nothing said so

Scripts: `repair-awaits-consent-in-silence`
State: fixed

A model found it by running the first layout of [two small disks](two-small-disks-starve-repair.md) again. A member was dead and retired, two candidates were too small, and the only large one would have given an operator two seats of three. The committee stayed at two live members, and no log or command named the cause. Nothing was lost.

A leader that finds only moves which need consent now logs that once, with the members to name in `ns consent` and `ns move`. It says nothing of a move that would only even out the seats. `status` still shows only that the committee lacks a member.

The test is `a_leader_says_once_that_the_only_node_with_room_needs_consent`. It costs one more plan in a review that has met a need for consent.
