# A network was not restored whole if a seat moved between two nodes' backups

Scripts: `staggered-backups-never-restore`
State: fixed

A model that tested the operator's tools found it. Three nodes were backed up, the fourth's seat moved to one of them, and the fourth was then backed up. After all were restored and confirmed, the committee never served.

## The cause

The fourth node has given up its seat, and shows the others the later charter. A member whose log ends before a certified charter stands for no election, which is what keeps restored former members from reviving a committee.

## The fix

The best restored log **adopts** the charter. Its holder stands under the charter's members, in a term past the charter's own, and its first entry makes them the voters. A member that has no replica is admitted with an empty one. It takes all of these:

- Every member of the charter votes for it, and each does so only if an operator has confirmed the restore on its node and it has not rejoined since. So one member that has later data, is away or is unconfirmed prevents it.
- Those members meet every majority of the log's own voters. So the log holds every write from before the earliest backup.
- The log lacks no known birth, and holds none that is uncertified. Such a child may have no data but the parent's.

The log stays shorter than the lost one, so a log also counts as having reached a charter if it has that generation and a later term. Applying the entry sets the aim and the next member number, as the lost aim did.

A confirmed member could instead have ignored the charter. But then one mistaken confirmation would fork a committee that is alive elsewhere, against certified proof.

## What is left

If most members were replaced between the backups, or a child was also born, the committee waits as before, and the manual's way out applies. The ignored `backups_between_which_a_child_was_born_and_a_seat_moved_need_only_confirming` shows the second. In the first, waiting is right: a write from before all backups may be only on members that have left.

## The tests

`traps/adoptions.rs` has a script for each condition, which fails without it. The model confirms every copy, rightly or not, and finds no loss in 1.4 million states. Without the first condition it loses an entry in 8 steps, and without the second in 10.
It takes the election as one step, and the simulator's random runs stage no adoption. `a_network_goes_on_from_backups_between_which_a_seat_moved` uses real processes.

A ballot is nine bytes longer.
