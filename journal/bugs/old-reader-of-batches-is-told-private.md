# A client of 0.5.0 is told that a namespace with batches is private

Scripts: none
State: open

A model that tested atomic batches found it with the released clients. Once the owners have run `ns set --batches`, their reads of that namespace end at once, saying that it is private. The old `verify` calls an export of it damaged. Neither is so, and no wrong entry is given.

Those releases have no answer that means "upgrade". [The first attempt](../batches.md#wrong-guesses) made them dial again for ever.
Upgrade the readers before turning batches on.
