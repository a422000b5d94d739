# A member that copied a trimmed namespace did not count it

Scripts: `copied-namespaces-not-counted`
State: fixed

A model that tested the operator's tools found it. After each disk had been replaced in turn, `node apps` showed none of an app's three namespaces, and the app created three more than its ticket allowed.

A member counted what it applied. Trimmed entries are not applied: catch-up brings only their IDs and policy entries. Those are now counted when their last part arrives, with the bytes that the other members still count after a trim.

The test is `a_member_that_copies_a_trimmed_namespace_counts_it_as_the_others_do`. Counts that are already too low stay so until that disk is replaced.
