# A shut resumption made a private namespace public

Scripts: `shut-resume-makes-private-log-public`
State: fixed

A model that tested 0.6.0 and this release's fixes found it. No release had it. A recovery lost a change that set `--public` with a recovery key, and the one that made the namespace private again. After `resume --shut` a stranger read what the owner wrote.

The leader saved the first change whole, for its commitment, and only a plain `resume` repeated the second. That is the root of [the revived settings](takeover-revives-undone-settings.md), and has the same fix. A survivor's tail now also stops before a `--public` whose undoing cannot be saved.

A namespace whose seed was public also stayed so while it was shut. So a shut `resume` now repeats a lost `--public=false`, at the cost of two entries. The tests are `test_a_lost_recovery_key_lets_no_stranger_in_with_it` and `test_a_namespace_that_was_closed_to_strangers_stays_so`.
