# A ticket could not be used while the roster's committee was down

Scripts: `create-needs-the-roster`
State: fixed

A model that tested rights found it. With two of the roster's three members dead, `ns create --ticket` and `ticket use` exited 4, though the nodes took the same creation over HTTP.

The command read the roster to check the ticket's issuer, and took no answer for a failure. That check only gives an earlier and clearer message, since the nodes make it too.
It now gets a third of the time-out, and the command goes on with a note if the roster is not read by then. The check of `--members` and `--sites` does the same.

The test is `a_ticket_is_kept_while_the_roster_cannot_be_read`.
