# Entries that had aged out were served for up to 47 s

Scripts: `busy-retentions-run-late`

State: fixed

A model that tested storage gave 150,000 busy namespaces a retention of 2 s. Entries of others, with a retention of 1 s, were served for 36 to 47 s.

A read was judged only by the agreed floor, and a leader raised about 5,000 floors a second, in turns with its other chores. Any pace would have had a load that beats it, so the cure is at the read.

| Option | Why not |
|---|---|
| The serving member answers "trimmed" by its own reckoning | The next member, or a lifted retention, would then give a lower floor. That is what [one floor](../agreed-floor.md) cured |
| Keep each namespace's oldest stamp in the leader's memory | It changes at every trim, and only the disk knows the next one |
| **The member withholds the page, and has the floor agreed at once** | Chosen |

With each range the leader says which stamps have aged out, by the same time that a look for floors goes by: the majority's, less any [doubt](../agreed-time.md). So nothing ends early.
If the page's first entry is older, the member answers "busy" and tells the leader, which looks at that namespace ahead of its round. The client's next try is told the new floor.

That alone starves a reader of a log that is written steadily, since the entry at the new floor has aged out by the time that it is asked for. [The first cure for that was itself a bug](respite-serves-aged-entries.md).

Rounds now run beside the other chores, and pause for a quarter as long, so that disks and tickets are freed sooner too. A limit on bytes still goes by the rounds alone.
A revoked reader's arrears were judged by the owners' trims only, and now heed a retention's floor too.

`what_has_aged_out_is_not_served_however_late_the_round_is` and `a_log_whose_entries_age_out_steadily_can_be_read_from_its_earliest` show the two halves.
