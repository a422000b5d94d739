# After four recoveries, TypeScript refuses its own cursor

Scripts: `typescript-refuses-own-long-cursor`
State: fixed

A model that tested recovery found it, under load. docs/guarantees.md promises that a cursor resumes with no gap.

A namespace is recovered and resumed four times. A reader's cursor then ends in `@4~0.1~1.4~2.7~3.10~4.13`, and `read` throws "give a reader's cursor as it was saved". The reader can never resume. It showed in 2 of 2 runs, and not after three recoveries.

## Cause

[A lineage now holds 16 eras](reader-undoes-entries-that-came-back.md), but `CURSOR_LINE` in sdk/typescript/src/reader.ts still took at most four. It now takes any number, as Rust does. The test is "a cursor is read back after any number of recoveries".
