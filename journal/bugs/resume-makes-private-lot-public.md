# A resumption made a private namespace public again

Scripts: `resume-makes-private-lot-public`
State: fixed

A model that tested [the resumption](../resumption.md) found it. `ns set --public=false --open=false` lay behind a bad byte, and the backup held it. After `ns resume` a stranger read the owner's new entries and wrote its own, and the plan had said nothing.

Such a setting takes every stranger's rights away, as a ban takes one key's. But it can be undone, so its order matters, and its write names no era. The plan therefore decides, by the entries' stamps, whether it is the last word on its field. If so it records the setting for its own era, as it does a floor. A client repeats it unless the log has set that field in that era or a later one. A needless repeat costs one `ns set`.

The tests are `strangers_stay_out_if_that_was_the_last_word` and `test_a_namespace_that_was_closed_to_strangers_stays_so`.
