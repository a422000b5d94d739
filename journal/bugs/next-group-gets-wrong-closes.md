# A group that began with the next entries got an old close, and missed a new one

Scripts: `next-group-gets-wrong-closes`
State: fixed

A model that tested 0.6.0 found it. A close counted as older than the group only if its exact time was known and not after the group's start. That time is unknown once the last data is dropped. And it lies before the close itself if an entry shortens the extension, or sets a time that is past.

A close is now older if its latest bound, and the last entry that set any closing time, are both no later than the start. A later trim would loosen that bound, so the group stores a note of each older close. If dropped data leaves it open which came first, the close is told.

The cost is one note in the group's log for each namespace that had closed before.

The test is `test_a_new_group_is_told_only_of_later_closes` in `conformance/test_closes.py`.
