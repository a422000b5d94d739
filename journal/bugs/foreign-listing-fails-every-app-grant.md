# One foreign listing makes every grant of its app fail

Scripts: `foreign-listing-fails-every-app-grant`
State: fixed

A model that tested the clients found it. The changelog says that an app's grants skip, and name, a namespace that none of its owners or admins listed.

The house lists a partner's public feed, or a seller lists a stranger's private namespace. Every `app grant` then reaches the other lots, and exits 5 with "Repeat the command to resume". Only a public namespace that another key listed is skipped.

A sweep took any listing by the caller for an owner's, and failed if it could not read the policy.

The caller's listing now counts only where it has a rank. The catalog's owner also skips a namespace that it cannot read, unless the listing is by its creator. A ban still fails in both. The tests are `a_grant_skips_a_strangers_namespace_and_a_ban_fails_there` and one in `app.test.ts`.
