# `ns closing` and the SDKs said that a deleted lot was open

Scripts: `deleted-lot-reads-open`
State: fixed

A model that tested the close found it. Only a `Close` counted as an end.

A `Delete` now counts too. A running watch that is cut off by a deletion or a trim reads the policy again, and so reports the close or goes on. The test is `test_a_watch_outlasts_a_trim_and_ends_with_a_deletion`.
