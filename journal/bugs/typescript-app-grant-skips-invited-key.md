# TypeScript's `app.grant` passed over a key that an inviter had granted

Scripts: `typescript-app-grant-skips-invited-key`, `typescript-app-grant-skips-fallen`
State: fixed

A model that tested apps found it. It counted any grant in the lot's history, whoever had made it and whether or not it stood.

The [comparison of policies](app-rights-went-by-write-ids.md) gives a named key its role unless it has a standing grant from the signer or the lot's owners. The test is "an app's grant keeps a key that a leaked inviter let in, in either order".
