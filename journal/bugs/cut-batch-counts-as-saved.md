# A batch that a recovery had cut short still counted as saved

Scripts: none
State: fixed

A model found it by reading, and the simulator showed it. A member that has copied the remains of a trim, and not yet the next entries, can end inside an atomic batch.
A recovery from that copy alone lost the rest of the batch. A retry was still told `Saved` at the first number, although later entries took the rest of its numbers.

The remains carry the batch's ID, and the plan put them in the seed as they were. It needs a retention or a kept leave, since a plan otherwise passes over a copy that has not reached its trim.

The plan now looks for a span that reaches past the copy's end. It files that batch's rows under keys that no write has, and ends the span where the copy ends. A retry saves the whole batch anew, as it does any lost write.
`a_batch_that_a_recovery_cuts_short_is_saved_anew` fails without the rule. No format changes. A plan reads a copy once more if all its entries are trimmed.

| Rejected | Why |
|---|---|
| Drop the batch's rows | Catch-up demands a row for each trimmed entry, and would reject the new members' copies |
| Refuse the copy | It may be the last one, and the namespace's policy and other IDs would go with it |
| End the copy before the batch | The remains hold the tree only at their own end |

The batch's trimmed entries keep their numbers, and nobody can read them.
