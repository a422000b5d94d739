# A rotation passes over lots whose listings were trimmed, in silence

Scripts: `rotation-skips-trimmed-lots`
State: open

A model that tested overseers found it, and no release had it. `ns rotate` of a catalog hands its oversight on, and the command line's bans reach the namespaces that its home has seen listed.

The house trims its catalog and then rotates it. The command exits 0 with no warning. The former key still reads and closes a seller's private lot. The new key has no right there, so its bans exit 5.

`App::lots` reads only the entries that the catalog keeps. Unlike a ban, it neither recalls the home's listings nor reports that entries were trimmed. TypeScript's `app.rotate` reads in the same way.
