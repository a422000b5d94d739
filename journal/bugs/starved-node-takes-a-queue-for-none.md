# On a starved host, readers hold up writes on a thin link

Scripts: `readers-hold-up-writes`
State: open in part. The main cause is fixed

A model ran that script with its nine nodes and 16 busy loops on one core. The worst waits of three runs were 2.1, 5.2 and 8.9 s, and 0.25 s in one run without readers.

A node that was run late took a sounding that had waited 100 ms for a clear link, and doubled the readers' window. It halved the window only past 200 ms. A trace showed windows of up to 16 MiB on links of 2.5 MB/s.

The window now grows only after a sounding that has waited at most 10 ms, however late the node runs. A wait that the node's own lateness may explain leaves it as it is, and any over 100 ms halves it.
`a_node_that_is_run_late_takes_no_queue_for_a_clear_link` fails with the old margins.

| Rule | Worst wait in each run, s | Readers on that core with no limit on the links, MB/s |
|---|---|---|
| Before | 2.1 to 8.9, in three runs | 33, 45 |
| No allowance for lateness | 0.5, 1.0 | 3, 13 |
| Grow only when clear, and halve past 200 ms | 0.8 to 3.3, in four runs | 30, 43 |
| **Grow only when clear, and halve past 100 ms** | 0.5 to 1.1 in nine runs, and 2.2 in one | 28, 34 |

Other work shared the host, so these figures are rough. The last column is the cost.

A stall that meets a node's first sounding [still passes for up to 150 ms of distance](stall-passes-for-distance.md), and a write still waits for the pages that are on the link.
`bids_are_prompt_though_a_stall_has_met_the_first_sounding` failed until [pages fitted the window](thin-site-link-stops-writer-again.md).

That window has since been [replaced](../pacing-readers.md), along with the tests of its own workings. With the new one, `site-link-holds-up-writes` [fails about one run in four](thin-site-link-stops-writer-again.md) on such a host.
Since [a trial must save two fifths](../pacing-readers.md#wide-links-that-stall), it has passed 12 runs of 12 at loads of 135 to 210, with worst bids of 0.2 to 1.7 s against its limit of 2. The failures were never traced, so that change is not known to be the cure.
