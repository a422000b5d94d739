# A command with `--close-at 1h` was refused when it was repeated

Scripts: `repeat-with-close-at-is-refused`
State: fixed

A model that tested rights found it. The second `ns create lot --close-at 1h` exited 3 with `conflict`, and never reached the later steps, such as the listing in the app's catalog. `ns set --close-at 90s --id X` called a saved change `refused`.

The wait became another time on each run, under the same ID.

After such a conflict the command now reads the entry that holds the ID. If that entry set a closing time which lay the same wait ahead when it was signed, within a tenth of the wait and at most 10 s, the command sends that time instead, and says so on standard error.
The answer is then the committee's own, with a receipt. Another wait is still a conflict. For this to work in a slow list, `ns create -` counts the wait from each namespace's creation, and not from its own start.

Putting the wait into the ID was rejected. Another wait would then have moved the closing time where it should conflict, and an ID that the user gives cannot be changed.

The test is `a_closing_time_given_as_a_wait_is_safe_to_repeat` in `crates/keelway/tests/cli/repeats.rs`. A repeat costs one read of the policy.
If a command took longer than that between reading the time and signing, its repeat is still told `conflict`.
