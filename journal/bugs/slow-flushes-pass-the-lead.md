# With flushes of 3 s or more on every member, the lead does not rest

Scripts: `slow-flushes-pass-the-lead`
State: open for lack of time

A model that tested [the fix for slow flushes](slow-flushes-save-nothing.md) found it, and it is older than that fix. With flushes of 3.5 s, 12 to 14 terms passed in 150 s, and about half of the bids got no number in 30 s. At 2.2 s none of that happens. Nothing is lost.

A job counts as hung after 5 s, and a checkpoint of the index seems to flush more than once in one job. Each member is hung only during its own checkpoint, so it hands over to one that is just as slow. The simulator gives the index a time of its own, and so missed it.
Elections then took about 45 s. The likely cause, which was not traced, is that their slack counts a flush as 2 s at most.

Nothing was tried. The limit for a job could stretch with the node's recent flushes, and an election's slack could count a flush in full.
