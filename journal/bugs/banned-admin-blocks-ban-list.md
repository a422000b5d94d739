# A moderator's ban fails for ever if it also names an admin who is banned already

Scripts: `banned-admin-blocks-ban-list`
State: open

A model that tested the fixes to apps found it. docs/rooms.md says that a catalog's admin can ban a key that is no admin, and that a ban is repeated until it succeeds.

The owner had banned an admin of the app. A moderator then ran `app revoke` on a list with that key and a new cheat. Each of three tries exited 5 and said to repeat the command. The cheat was barred from the existing lot, but not in the catalog, and so bid in the next lot. It showed in 2 of 2 runs, and not with a former writer in the list. 0.5.0 records the ban, and keeps the cheat out of the next lot.

`Rights::is_beyond` in crates/client/src/app/rights.rs looks at every key that was asked for, and `was_admin` holds for a banned admin too. `unrecorded` has already left that key out of the change.

Also look at the same check in TypeScript.
