# A reader inside the surviving start of a cut batch was not told to undo it

Scripts: none
State: fixed

A model found it while it built [the withholding of a survivor's last writes](../withheld-entries.md). A recovered log can end in the trimmed start of an atomic batch whose end is lost. A cursor at that very end has a root that holds, and its next entry is there. So its reader went on, and kept part of a batch that a retry then saved again.

That next entry is the `Resume` which says that the batch was cut. The Rust and TypeScript readers now look at it, and end as `diverged` with the entry before the batch as `kept`. A cursor further inside was told already, since its next entry is trimmed. The test is `test_a_reader_keeps_nothing_of_a_batch_that_a_recovery_has_cut`.
