# One foreign listing makes every grant of its app fail

Scripts: `foreign-listing-fails-every-app-grant`
State: open

A model that tested the clients found it. The changelog says that an app's grants skip, and name, a namespace that none of its owners or admins listed.

The house lists a partner's public feed, or a seller lists a stranger's private namespace. Every `app grant` then reaches the other lots, and exits 5 with "Repeat the command to resume". Only a public namespace that another key listed is skipped.

`Sweep::plan` in `crates/client/src/app/sweep.rs` takes any listing by the caller for an owner's, and fails if it may not read the policy.
