# A command that 0.4.0 had saved was refused when it was repeated

Scripts: none
State: fixed

A model that read the changelog against the promises found it. 0.4.0 saved several settings or roles as several entries, with the `--id` on the last. Later releases send one entry, so a repeat was told that it would never be saved.

After a conflict, `ns set` and `grant` now gather every entry under that ID, and give its number if together they say just what the flags do. That costs a read of the policy.

The test is `a_command_that_0_4_0_saved_as_several_entries_is_saved_when_it_is_repeated`.
