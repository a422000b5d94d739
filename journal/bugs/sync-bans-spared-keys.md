# A sync banned keys that a fall had spared

Scripts: `sync-bans-all-that-a-former-heir-granted`, `withdrawal-turns-into-ban`, `lost-grant-becomes-ban`
State: fixed

A model that tested [an unreleased fix](plain-fall-spares-thiefs-app-role.md) found it. The holder of a fallen role was spared while it owned the catalog or had a covering role. Once it sold the app, or that role was withdrawn, the next sync banned it for ever, with all that it had granted.

Both conditions were judged as of the sync. A fall now spares a key for good if either has held at any time since. A covering role that falls itself spares nobody.

A recovery can also lose the covering grant, while `resume` repeats the fall. So a sync passes over a fall that was saved while the catalog was shut, once that has opened. The first fall's bans are repeated with it, and `app revoke` still bans the holders when it is asked to.

The tests are `a_fall_that_a_resumption_has_repeated_bans_no_holder_until_that_is_asked_for` and `a_key_that_a_fall_has_spared_is_not_banned_after_a_handover_or_a_withdrawal`, with twins in TypeScript.
