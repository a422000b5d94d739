# A ticket could not be used while the roster's committee was down

Scripts: `create-needs-the-roster`
State: fixed

A model that tested rights found it. With two of the roster's three members dead, `ns create --ticket` and `ticket use` exited 4, though the nodes took the same creation over HTTP.

The command read the roster to check the ticket's issuer, and took no answer for a failure. That check only gives an earlier and clearer message, since the nodes make it too.
It now gets a third of the time-out, and the command goes on with a note if the roster is not read by then. The check of `--members` and `--sites` does the same.

The script still failed in 8 of 40 later runs, with exit 4 after `saved`. Before a name stands for another key's namespace, the command asks whether the profile's own namespace of that name exists, and that one's committee had lost the same two members.
With no answer, `ns create` and `submit` now leave the name as it is, say so, and exit 0.

The tests are `a_ticket_is_kept_while_the_roster_cannot_be_read` and `a_creation_is_done_though_the_names_other_namespace_cannot_be_reached`.
