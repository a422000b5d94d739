# An operator could fill other operators' disks for good

Scripts: `operator-floods-roster`, `repeated-add-never-finishes`
State: fixed

A model that read the code noted it, and the script showed it. One operator wrote 900 MB to the roster in seconds. Its members' disks were then full, and every app on them was told `disk_full`.
Nothing could cure that, since the roster cannot be trimmed. Every node, and every operator's command, also had to read it all.

The roster is exempt from tickets and may use a disk's reserve, and nothing else limited it. Refusing only the entries that are no records would not do, since a node's name can be changed for ever.

Its leader now gives each operator [an allowance](../../docs/limits.md#the-roster), and a second one to that operator's nodes. All other keys share one, because an operator can let in any number of them.
Honest nodes post handovers as fast as committees move, so a leader gives back what a handover cost once it has found it genuine and new.
This is admission: no follower, catch-up or audit repeats it, and no format has changed.

The tests are `an_operator_cannot_flood_the_roster_by_itself_or_through_other_keys` and `new_handovers_are_posted_faster_than_an_allowance_grows`.

A model that tested this fix found that `node add` wrote each card again though nothing had changed. A deploy script could so spend the allowance, and then never get past its old cards.
The command now writes only what the roster lacks (`adding_a_card_again_writes_only_what_has_changed`). A retired node's key also counts among the other keys, since it can still write.

An operator that lists over about 4,000 nodes at once now waits a minute for each further one. The allowances are in memory, so each restart of a member that then leads renews them.
One operator can still add 12 MiB at once and 4 MB a day, until the stewards remove it. Real moves of committees are not limited.
