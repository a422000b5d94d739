# A cursor passed entries that only reached a pipe

Scripts: `cursor-passes-dead-consumer`
State: fixed

A model that built an app found it. With `keelway read NS --cursor FILE | consumer`, a consumer that died had dealt with 3 entries of 100, and the next run brought none of the rest.

The place was saved once the bytes were in the pipe, and a pipe cannot acknowledge. Waiting until the pipe is empty would not help, since a consumer reads ahead of its work.
Printing without moving the place would have repeated every entry at each run, in silence.

`keelway pipe` now runs the consumer for each batch, and moves the place when it exits with 0. `read --cursor` refuses to give an entry to a pipe or a socket. It refuses only when there is an entry, so a script that uses it to check a saved place still works.

`cli/pipes.rs` guards it. Each batch costs the start of a shell, and a flush of the cursor.
