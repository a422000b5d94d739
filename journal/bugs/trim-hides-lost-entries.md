# A reader that held lost entries was told only "trimmed"

Scripts: `trim-hides-lost-entries`
State: fixed

A model that tested recovery found it. A recovery lost five entries that a reader had seen, and the owner then trimmed past them. The reader was told to go on from the floor, and kept the lost entries in its books.

A decline carries no head, so the client never met the new era.

A reader that has had entries now asks for a head before it reports a trim or a deletion. If that is of a later era, the policy says whether it has diverged. It costs such a failing read one round trip.

The tests are `a_trim_or_a_deletion_does_not_hide_a_loss` and `test_a_second_recovery_and_a_trim_still_say_what_remains`.
