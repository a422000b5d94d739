# A node that led many committees never repaired some

Scripts: `repair-skips-committees`
State: fixed

A model that tested the operator's tools found it. With over 256 committees on one leader, a retired member of a later one stayed for good.

A review takes 256 committees, and a move needs a fresh report from the newcomer. The review asked for one and moved on, and the answer was stale by the time that it came round again.

A review that waits for an answer now looks at the same committees once more, and an idle sweep is spread over one period instead of taking a period for each part.

`traps/unfinished.rs` has the script. A node that leads thousands of committees reviews more often while it is idle, at most 16 times in a period.
