# A resumption dropped a later closing time in silence

Scripts: `resume-drops-later-closing-time`
State: fixed

A model that tested [the repeating of lost settings](../resumption.md#every-kind-of-change) found it. An owner extended a lot, a recovery lost that, and the earlier time passed. `resume` said `saved`, and the lot was closed for ever.

Clients passed over a lost closing once the namespace had closed by the seed's time, since it refuses a new one. Now [the seed withholds](../withheld-entries.md) the owner's change, and the leader saves it under its own stamp before a shut `Resume`, if the namespace would be closed without it. The client then weighs any lost close, as it does for an open namespace. Where the change cannot be saved, as below network version 13, `resume` fails and names it, and the owners can only confirm the close.

The tests are `test_a_lost_extension_stands_although_the_earlier_time_has_passed` and `a_lost_extension_is_not_dropped_because_the_earlier_time_has_passed`. Such a namespace needs a client of 0.7.0 to resume it.
