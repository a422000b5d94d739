# The console and `status` said things that the log did not

Scripts: none
State: fixed

Models that used the console as operators found these. `node/console/test/`, `node/tests/survey.rs` and the tests in `node/src/console/` guard them.

## The plot

A new page plotted 15,600 of 18,600 entries. With a leader 350 ms away it drew half the bursts as zero and the rest twice, and it repeated a hung leader's last second.

All three had one root. A node reported "the last second" with no name for it, and the page drew whatever it held once a second. Two free-running timers sampled each other, so tuning their periods could only move the fault.

A leader now counts by the second in which entries are stamped, and reports its last twelve. The console's node keeps them by second and by node, so a late or repeated report changes nothing, and the page holds no history.
A second is drawn once the node that last had the namespace has reported it, and is a gap until then. The test compares every point with `keelway read`.
An answer about seats grows by twelve lists of up to eight namespaces.
A batch was at first counted when its leader got the certificate, so a pause that ended the term lost it, and with it the longest wait. Its maker now counts it when it is committed, whoever leads by then.

## The rest

| What happened | Cause | Fix |
|---|---|---|
| A revoked key was shown as a writer for 30 s | The page reread the policy only if a change was among the 25 entries in view | It compares the head's policy hash each second |
| "Healthy" stood beside wrong clocks, and the advice to vouch had no warning | The console and `status` each wrote their own sentences | Both print those of `node/src/advice.rs` |
| A dead committee with a dead parent was left out | Only its parent's members know of it | Both say that the list may be short |
| Retired nodes were listed as silent, under their replacements' names | A retired node stays in the address book for 20 s | It is silent only while it holds a seat, and is then named with its key |
| After `ns close` or `ns delete`, the closing time was the planned one | Readers knew that the namespace had ended, but not when | The time of that entry counts as `close_by` does, in `ns policy`, `ns closing`, HTTP and every SDK |
| On an idle network a cut-off member was healthy | The console went only by batches | It has each node ping its fellow members. Past 1,024 nodes it calls each too seldom for that |
| A frozen or shut namespace looked open, or as if its data were gone | HTTP's policy did not say so | It has `frozen` and `shut` |
| A change named a key in hexadecimal, beside the same key as `kw1…` | The page showed the node's words as they came | It prints the keys in them |
