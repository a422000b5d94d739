# A group or cursor file of 0.5.0 passes over a later lot's trim without a word

Scripts: `upgrade-skips-trimmed-new-lot`
State: open

A model that tested the fixes to consumers found it. A namespace that is listed after a consumer's first read is read from entry 1, and fails if a trim has passed that.

A group and a cursor file ran under 0.5.0. A lot was then added, got 10 bids and was trimmed. With the new build, each gave 4 bids, exited 0 and said nothing. It showed in 3 of 3 runs. In the control the new build made the first runs too, and both reported the trim. Release 0.5.0 has it too: this is `group-skips-trimmed-new-lot`, in the first run after an upgrade.

Only the catalog's mark says that a consumer has begun, and 0.5.0 stored none. So `Group::open` and `Client::read_app` begin anew, and start each lot that has no place at its floor, although the other places show an earlier run.

Such a lot may also have aged out whole before 0.5.0 first ran, so the script accepts a warning. TypeScript's two `begin` functions have the same test. From reading, listings that were trimmed between the two runs are not reported either.
