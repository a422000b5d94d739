# A moderator's ban fails for ever if it also names an admin who is banned already

Scripts: `banned-admin-blocks-ban-list`
State: fixed

A model that tested the fixes to apps found it. docs/rooms.md says that a catalog's admin can ban a key that is no admin, and that a ban is repeated until it succeeds.

The owner had banned an admin of the app. A moderator then ran `app revoke` on a list with that key and a new cheat. Each of three tries exited 5 and said to repeat the command. The cheat was barred from the existing lot, but not in the catalog, and so bid in the next lot. It showed in 2 of 2 runs, and not with a former writer in the list. 0.5.0 records the ban, and keeps the cheat out of the next lot.

`Rights::is_beyond` looked at every key that was asked for, and a banned admin still counts as an admin. But that key was no part of the change. In Rust and TypeScript, the check and the change now take their keys from one function, `unbanned`. The fix cost nothing. A list that would still change an admin's ban is refused whole in the catalog, as before.

The tests are `a_list_of_bans_is_beyond_an_admin_only_while_it_would_change_another_admin` and TypeScript's "an admin's list of bans may name another admin who is banned already". Both fail without the fix.
