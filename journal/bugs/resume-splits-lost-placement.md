# A resumption split a lost placement, and never opened the namespace

Scripts: `resume-splits-lost-placement`
State: fixed

A model that tested [the repeating of lost settings](../resumption.md#every-kind-of-change) found it. A recovery lost one change that asked for five members at five sites. `resume` sent the members first, which did not fit the three former sites, so every try ended as `unplaceable`.

The lost fields of a placement now go in one entry, as those of the closing do. The tests are `test_a_lost_placement_is_repeated_in_one_entry` and `the_last_word_on_every_other_field_is_repeated`. The fix has no cost.
