# A voter that had no witness kept its leader's loss for ever

Scripts: none
State: fixed

The design of catch-up left it open. If a leader's index had lost a namespace under sound checksums, and the third member was away, a voter that caught up copied the loss. Replacing the third member then removed the last copy.

A voter cannot wait for its witness, since the majority may need it. But it never asked again either.

It now records from which log time it took one node's word. Every 10 s, while it is a follower, it asks the other voters. When one answers, it lists what has changed there since that time, and fetches what it lacks.
It checks no batch meanwhile. `a_voter_that_had_no_witness_gets_what_its_leader_had_lost_once_one_returns` fails without this.

Until the witness returned, the two members still agreed that the namespace was absent. The leader now [finds its own loss](bare-majority-calls-namespace-absent.md), and stops.
