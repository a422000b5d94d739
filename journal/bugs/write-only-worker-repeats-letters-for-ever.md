# A worker that could not read its dead letters repeated them for ever

Scripts: `write-only-worker-repeats-letters-for-ever`
State: fixed

A model that tested the fixes for 0.7.0 found it, and no release had it. A rejected batch needed more letters than the dead-letter namespace took at once. Each try wrote the first few again, so the group never went on.

Such a worker took every earlier letter for trimmed, so that [a replay](replayed-order-gets-no-letter.md) would get a new one. That included the letters of its own last try.

Its letters' names now hold the note of the last letter that the group has gone past, and the note moves only once all of a piece's letters are written. So every try and every successor uses the same names, and a replay gets new ones. Remembering the letters in the worker would not have outlasted a restart. The test is `test_letters_that_take_several_tries_are_written_once_by_a_key_that_cannot_read`.

Each rejected piece costs one more read, which tells whether the key may read.
