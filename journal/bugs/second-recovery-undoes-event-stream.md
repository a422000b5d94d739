# A second recovery tells an HTTP reader to undo entries that remain

Scripts: `second-recovery-undoes-event-stream`
State: open for lack of time

A model that tested recoveries found it. A reader takes 22 entries of a frozen namespace over HTTP in era 1. A second recovery keeps them all. Its next request gets `diverged`, and is told to undo every entry, though a reader that lost nothing should go on.

Its place has no root, and a log with no `Resume` of the reader's era [counts as sharing nothing](../eras.md) with it.
