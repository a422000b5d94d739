# One bidder used up an app's ticket for good

Scripts: `bidder-burns-quota`
State: fixed

A model that checked an earlier release found it. An invited bidder wrote until the app's ticket was used up. After the owner had revoked it and trimmed the lot, all the app's other lots were still `over_quota`.

An app's count of bytes never fell. The cleaner now notes what each trim frees, by the namespace's creator, in the step that frees it. The node takes that note in the same update in which it stores the lower count, so no stop loses a refund or counts one twice.
Retention and deletion are trims too.

What stays on disk stays in the count: 48 bytes of each entry for its ID, and a second copy of each policy entry, which is now charged when it is written.

A bidder can still fill the ticket until it is revoked, since there is no limit for each key. What was freed before this release is not given back.

The test is `what_a_trim_frees_counts_for_the_app_again_and_only_once`.

The script first wrote ever smaller lines until each size was refused. If retention gave space back between two sizes, that took millions of writes, and the script ran out of time. It now makes at most 16 calls for each size, which is more than 0.3.0 takes to refuse them.
