# One member's backup revived a move that a restore had undone

Scripts: none
State: fixed

The simulator's random restores found it. A whole network had been restored to before a move, and confirmed. Later one member was put back from a backup of after the move, and nobody confirmed that. The moved committee came back to life, the present members gave way to it, and saved writes were lost.

The copy admitted the move's other members, which made empty replicas. Their nodes had run since the confirmation, so they did not count as copies, and all members together are a quorum unless most are copies.

An unconfirmed copy now counts an empty replica as one more copy. So it goes on with such votes only once it has been confirmed itself, which is the cost. [An objection](lost-history-goes-on-beside-the-present.md) stops it even then.

The test is `one_lost_backup_revives_no_move_with_the_votes_of_nodes_that_were_confirmed_long_ago`, which fails without the rule. The model has the rule too. It also makes [one backup with the longest log wait](longest-copy-waits-for-confirming.md).
