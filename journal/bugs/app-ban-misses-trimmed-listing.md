# An SDK's ban was silent about trimmed listings

Scripts: `app-ban-misses-trimmed-listing`
State: fixed

A model that tested apps found it. After a trim of the catalog, `revoke` returned as if the key were barred everywhere. Only the command line printed a note.

Nothing says which lots the lost entries listed. So both SDKs reach the rest and then fail with `trimmed`, which a program that trims its catalog must catch. The random changes in `app.test.ts` show it.
