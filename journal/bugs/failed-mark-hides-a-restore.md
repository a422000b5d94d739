# A mark that could not be renewed hid a restore

Scripts: none
State: fixed

A model that read the code found it. A node [renews the file `origin`](restore-in-place-forks.md) before it acknowledges a change of members. If that failed, it logged a warning, acknowledged the change and did not try again.
It then left its committee with the mark that an earlier backup held, so a restore in place would have passed for a power cut.

A second try at the next flush would still come after the acknowledgement. So the mark now counts as part of the flush, and a failure stops the node as any failed flush does. The next start renews the mark before the node talks to anybody.
The other steps that read or write the mark already passed their errors on.

The test is `a_node_that_cannot_renew_its_mark_acknowledges_no_change_of_members`. It shows the node going on without the fix, and does not go as far as a fork. The cost is that a node whose data folder takes no new file stops at the next change of members, and not at its next segment.
