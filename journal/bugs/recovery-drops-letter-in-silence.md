# A recovery lost a dead letter, and nobody was told

Scripts: `recovery-drops-letter-in-silence`
State: fixed

A model that tested 0.6.0 found it. An order survived a recovery and its letter did not. The worker's place in PostgreSQL was past the order, so there was no row, letter, error or lag.

Nothing tied a place to the letters before it. Each namespace's place now comes with a note of its last letter's number and era, which is committed with it. If the dead-letter namespace is in a later era, the worker checks that the letter has survived. If not, it holds that namespace until a seek to a plain number.

The test is `test_a_letter_that_a_recovery_has_lost_holds_its_namespace`. A namespace that has had a letter stores one more cursor with each batch.

| Limit | Why |
|---|---|
| The error does not name the first lost letter's entry | That would take a note for every letter |
| Letters from before 0.7.0 are not checked | They have no note |
| A key that may not read the letters is held after any recovery of them | It cannot tell what survived |
| A follow that goes on through the recovery notices at its next letter or restart | It checks when it opens a namespace |
