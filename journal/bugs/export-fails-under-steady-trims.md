# `export` gave up while a large lot was trimmed steadily

Scripts: `export-fails-under-steady-trims`
State: fixed

A model that tested the fix for `export-without-its-first-bids-verifies` suspected it. With 200,000 bidders and a trim every 10 ms, 30 of 30 exports exited 4. 0.3.0 passes the script, so that fix caused this.

An export may start only where its own policy allows. The command fetched and replayed the policy first, and by then a later trim had raised the floor.

It now opens the read first, at the floor that the node names, and takes the head that comes with the first page. That head has every trim which moved the start. The policy is fetched once, afterward, and cut at that head.
Fetching only the new policy entries at each try would have left a race of two round trips in place of one.

The read still has to reach the floor before the next trim does, and tries 64 times. And entries past what it has read ahead can be trimmed while it runs, as for any read.

The test is `an_export_outruns_a_trim_that_lands_after_each_fetch_of_the_policy`.
