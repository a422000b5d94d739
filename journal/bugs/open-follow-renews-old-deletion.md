# A program that deletes a namespace which it follows drops a new era's writes

Scripts: `open-follow-renews-old-deletion`
State: fixed

A model that tested the clients' eras found it. docs/clients.md promises that a deletion is `other_era` if it would reach another era's entries.

An archiver in Python or TypeScript follows a namespace, and is busy with entry 11. A recovery loses five entries, and new writes are saved at 8 to 13. Its deletion is saved, and all six are gone. It has had no entry, receipt or error from the new era. If its read does not follow, they stay.

[The fix for trims](open-follow-renews-old-trim.md) leaves deletions out. `Action::numbers` gives none for one, so it takes the view's era, which the follow raised when it connected again in the background. See `era_for` in `crates/protocol/src/writes.rs`, and `sdk/typescript/src/signing-eras.ts`.

[The same record](own-writes-renew-old-trim.md) fixes it: a reader's deletion takes a later era only once its reads have caught up there. The script failed before that and passes now. It costs such a caller a read, or an explicit `era`.
