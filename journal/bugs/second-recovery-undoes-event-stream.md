# A second recovery tells an HTTP reader to undo entries that remain

Scripts: `second-recovery-undoes-event-stream`
State: fixed

A model that tested recoveries found it. A reader takes 22 entries of a frozen namespace over HTTP in era 1. A second recovery keeps them all. Its next request gets `diverged`, and is told to undo every entry, though a reader that lost nothing should go on.

Its place has no root, and a log with no `Resume` of the reader's era [counts as sharing nothing](../eras.md) with it.
That rule is right, since the reader may have passed a `Resume` that is lost. The fault was in the place, which named the era in which it was read.

**The fix.** An HTTP place now names the era in which its entry was written. No era gives a number twice, so the two name one history, as a term and an index do in Raft. The node follows the `Resume` entries as it sends them.
A recovery's cursor in the SDKs had the same fault, and now carries the root while the log is frozen. A root in each event's ID would have served too, at 64 bytes and a tree's hashing for each event.

**Tests.** The script, `a_cursor_that_a_frozen_log_gave_outlasts_a_second_recovery`, and `conformance/test_eras.py`.

**Cost.** In a recovered namespace, an HTTP read fetches the policy once if it starts past entry 1 with no place, or from a place before the `Resume`.

**Limit.** A recovery's cursor from a log that was already resumed has no root until an entry is read. If a second recovery loses that `Resume`, the cursor is told that no entry is known to remain.
