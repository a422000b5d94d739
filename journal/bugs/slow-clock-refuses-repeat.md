# With a slow local clock, a repeat of `--close-at 1h` was refused

Scripts: `slow-clock-refuses-repeat`
State: fixed

A model that tested the clients found it. On a machine that was 20 s slow, a saved `ns create --close-at 1h` was told that entry 2 had given the lot another setting.

A repeat accepts the saved closing time if that was the same wait ahead when it was signed, and worked out that moment from the write's deadline. A slow clock makes the deadline early.

The entry's time stamp now counts as well. A command that stalls for over a tenth of the wait, or 10 s, between reading the time and signing is still not recognised by its repeat.

The test is `a_wait_is_recognised_whether_the_clock_was_slow_or_the_entry_late`.
