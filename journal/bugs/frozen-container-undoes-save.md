# A container that was frozen in the middle of a save erased another's cursor

Scripts: `frozen-container-undoes-save`
State: fixed

A model that tested the clients found it. One container was stopped while it flushed a cursor. Another took the lock after 5 s and saved. The first went on and overwrote that, and the second's reader skipped a bid after a restart.

Nothing kept a holder that had lost its lock from renaming its file into place.

A claim is now a folder, and its holder writes the new file inside it. Whoever takes the lock deletes that folder before it reads the value. So the rename either came before that read, or fails, and the first holder then takes the lock again and repeats its update.

It costs a folder in place of a file for each save. A killed holder's draft goes with its claim.

The tests are "a holder that loses its lock while it is frozen before writeFile undoes no update" and the next in `sdk/typescript/test/store.test.ts`.
