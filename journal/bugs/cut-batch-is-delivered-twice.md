# A reader got the start of a cut batch twice

Scripts: `cut-batch-is-delivered-twice`
State: fixed

A model that tested 0.6.0 found it. A recovered log ended inside a trimmed atomic batch. `diverged` told the reader to keep that start, and the writer's retry [saved the whole batch anew](cut-batch-counts-as-saved.md).

Nothing in the log said where the batch had begun. From network version 13 the `Resume` [names the entry before it](../withheld-entries.md), and expects its own number to say that the entries between are void. `diverged` then has that entry as `kept`, and a cursor at the floor. Until the `Resume`, such a namespace answers reads as `frozen`, since it has no entry to read and could tell a reader only too much.

The tests are `a_reader_keeps_nothing_of_a_batch_that_a_recovery_cuts_short` and `test_a_reader_keeps_nothing_of_a_batch_that_a_recovery_has_cut`. Programs must undo the entries after `kept`, which can now be below the cursor.
