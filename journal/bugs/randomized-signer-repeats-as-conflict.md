# A named batch that Safari repeated was a conflict

Scripts: none
State: fixed

A model found it by reading. A batch's salt is the hash of a signature, and Safari randomizes those. So the same batch under the same name had other content in each run, and was `refused: conflict` although it was saved.

A TypeScript `Key` now has a second unreadable secret, its `salter`, which `browserKey` stores and `fromSeed` derives. The key signs twice at its first batch. If the two differ it makes salts by HMAC, and otherwise as before, so no name that is saved changes its content. Another signer can give a `salt` method.

The test is "a named batch is a repeat in a later run, also where signatures are randomized". It stands in for Safari by randomizing the salt's signature, and no real Safari was run.
A batch that such a browser has saved is still a conflict if another kind of client repeats it with the same seed.
