# A client of 0.5.0 cannot read a lot that has overseers, or verify an admin's trim

Scripts: `old-auditor-rejects-admins-trim`
State: open

These are costs of [overseers](banned-admin-keeps-sellers-lots.md) and of letting a group's admins trim its log, which the model that added both named. A reader of 0.5.0 cannot decode `SetOverseers`, blames the node, and times out. Its `verify` calls an admin's trim unauthorised. Nothing is lost.

No fix was tried. A node [cannot tell an old client](old-client-is-not-told-to-upgrade.md) from a new one, and cannot leave an entry out of a proof. The changelog says to audit with this release.

No new lot gets overseers, so only lots that `09b51ef6` stored are affected, and [the script for them is retired](../app-scripts.md).
