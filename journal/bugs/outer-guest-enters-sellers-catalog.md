# An app's guest can list lots in a nested catalog where only sellers have listed

Scripts: `outer-guest-enters-sellers-catalog`
State: open

A model that tested the fixes to apps found it. An app's invitations are for its lots, and its guests must not list namespaces in a catalog that it lists. docs/rooms.md promises that for a catalog whose owner has listed a namespace.

A house listed a private catalog, in which a seller had listed a lot. After the house's first `invite --app`, the guest listed a namespace of its own there, and `app list` showed it. It showed in 2 of 2 runs, and not when the owner had listed a lot first. With `--late` the owner lists a lot after 300 other entries, which is the case that the manual promises. That showed too. 0.5.0 also lets the guest in.

`App::is_catalog` in crates/client/src/app/sweep.rs counts only a listing by an owner or admin, and only in the first 256 kept entries. A seller's later creation no longer clears the `app` setting either.

Also look at a catalog that was trimmed. A listing that is made again has an ID with `after-`, which `is_catalog` does not count.
