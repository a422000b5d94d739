# A member that had just been held at `version = 1` was given an entry that it rejects

Scripts: `repair-loses-the-pin`
State: fixed

A model that tested the operator's tools found it. A member was restarted with `version = 1`, and `ns move` came before the next review. The member rejected the pin for ever, and stored nothing more.

The leader went by the member's last report, however old. It now asks again any member whose link has broken since, and waits a quarter of a review's period for the answer, even if that member was silent before.

The test is `a_member_that_has_just_been_held_at_an_older_version_is_given_no_pin`.

A model that tested this fix found that a repair then waited for its dead member too. The new aim had ended the pin, and a second repair or a new leader in that time lost it for good.
A committee that is pinned already now waits for nobody (`a_repair_keeps_the_pin_though_its_leader_restarts_at_once`).

A first chosen move with a member down starts 2.5 s later. A member that is down during the move, and then returns at an older version, still cannot follow until that setting is removed.

Nodes can no longer be held at a version, since [the stewards raise it](../rolling-upgrades.md) for all. The leader asks nobody before a pin, and the two scripts that held a member back are gone.
