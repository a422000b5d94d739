# A full member kept changes of policy that a restore had lost

Scripts: none
State: fixed

A model that read the code suspected it, and a simulator script showed it. A member with a full disk was copying changes of policy when the other two were lost and restored. It kept those changes at the numbers of newly saved entries, and the namespace stopped when it was needed.

A full member copies by a path of its own, which left out [the record of what has been copied](broken-catch-up-keeps-lost-entries.md). It now makes that record too.

The test is `a_full_member_keeps_no_lost_changes_of_policy`. It was not run on real processes. After such a restore the member must copy the committee afresh, for which it needs room.
