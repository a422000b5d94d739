# TypeScript's `app.grant` passes over a namespace where that grant has fallen

Scripts: `typescript-app-grant-skips-fallen`
State: fixed

A model that tested apps found it. An inviter grants a key in one lot, and is banned with its grants. The owner's `app.grant` of that key then returns, and the key is still `not_writer` there.

From reading, `Rights.missing` counts every grant in the log, fallen or not. The command line had [the same fault](app-grant-says-saved-after-fall.md).

Only a grant by the namespace's owners, or by the key that is copying the rights, now counts as given.
