# A change of node fails every page that was queued on a slow link

Scripts: `failover-fails-queued-pages`
State: open

A model that tested the clients found it. A client fails over to other nodes, and a read goes on across them to its end.

`read --app` read 40 lots of 1 MB on a link of 8 Mbit/s. When its node got SIGTERM after 15 s, it exited 4 with 1,616 of 4,040 entries, though the leader and another node were healthy. It said of 24 lots that no answer came in time. That showed in 10 of 10 runs. With no fault at all, the same read failed in that way in 3 of 7 runs. The control, with a time-out of five minutes, passed 3 of 3.

The reader asks for more pages than the link carries within a time-out. `Reads::extend` gives them more time and marks them overdue. When the connection ends, `Queries::rewind` gives up every overdue query at once, so the next node is never asked (`crates/protocol/src/queries.rs:268`). In runs of Python with no fault, the client left a healthy node by itself, and the errors came at those moments. Why it left was not traced.

Python's `read` of a list of 40 lots failed 17 or 23 of them, in 2 of 3 runs at 4 Mbit/s with its default time-out. `pipe --app --cursor` failed in 1 of 2 runs with no fault. TypeScript read everything in its two runs.
