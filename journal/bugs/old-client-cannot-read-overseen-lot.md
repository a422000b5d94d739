# A client of 0.5.0 cannot read a lot that has overseers, or verify an admin's trim

Scripts: `old-client-cannot-read-overseen-lot`, `old-auditor-rejects-admins-trim`
State: open

These are costs of [overseers](banned-admin-keeps-sellers-lots.md) and of letting a group's admins trim its log, which the model that added both named. A reader of 0.5.0 cannot decode `SetOverseers`, blames the node, and times out. Its `verify` calls an admin's trim unauthorised. Nothing is lost.

No fix was tried. A node [cannot tell an old client](old-client-is-not-told-to-upgrade.md) from a new one, and cannot leave an entry out of a proof. The changelog says to upgrade readers before sellers, and to audit with this release.
