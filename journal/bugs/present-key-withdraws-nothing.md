# `ticket withdraw` said "withdrawn" of the operator's present key

Scripts: none
State: fixed

A model that tested tickets found it. An operator who named its own present key was told that its tickets were withdrawn, and every customer went on writing.

One argument names either an app or a former key. The present key is neither in practice, and the roster took it for an app.

The command now refuses that key with exit code 2, and writes nothing. The other cure was to end all the tickets that the key has signed. It was not chosen, because the reason to want that is a leak, and a thief who has the present key can date a new ticket after the withdrawal. So the message names `operator rotate`.
An operator who has issued a ticket to its own key ends it with a later one that has `--writes-until`.

`an_operator_is_told_that_its_present_key_withdraws_nothing` failed before the fix.
