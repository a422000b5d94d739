# Two distant members never elected a leader

Scripts: `far-members-never-elect`
State: fixed

A model that tested under field conditions found it. Two live members were 300 ms apart, and their dials to the dead leader failed at once. They began two terms a second and finished none.

Each failed dial counted as a broken link, which brought the next campaign forward to within 80 ms, even while one was under way. A campaign needs two round trips.

Now only the first break of a voter's link does that. Later ones hurry only a pre-vote that nobody has granted, so members still find each other quickly when a partition ends.

`traps/restless.rs` has the script. One older script, on slow disks, now fails without its own rule by taking many rounds, where it used to elect nobody. The fix costs nothing.
