# `ns resume --app` repeats a ban in the catalog, and opens a lot without it

Scripts: `resumed-app-opens-lot-without-ban`
State: fixed

A model that tested recovery found it. docs/guarantees.md promises that opening a namespace repeats the revocations in any copy that a plan left out. The changelog promises that an app's bans reach every listed namespace.

A first recovery loses an app's ban, and a lot is then created. A second recovery is also given a backup with the ban. `ns resume --app` exits 0. The catalog refuses the banned key, and the lot saves its bid.

## Cause

`resume_app` in crates/keelway/src/commands/resume.rs reads the app's rights with `App::sweep` before it resumes the catalog. So they lack [the revocations that this repeats](passed-over-copy-loses-revocation.md), and a lot gets only those in its own left-out copies.

It now reads the rights after it has resumed the catalog, which costs nothing. The test is the script.
