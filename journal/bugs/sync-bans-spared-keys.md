# A sync banned keys that a fall had spared

Scripts: `sync-bans-all-that-a-former-heir-granted`, `withdrawal-turns-into-ban`, `lost-grant-becomes-ban`, `spared-key-keeps-thiefs-role`, `fall-while-shut-spares-thiefs-admin`, `joint-fall-while-shut-spares-thiefs-admin`
State: fixed

A model that tested [an unreleased fix](plain-fall-spares-thiefs-app-role.md) found it. The holder of a fallen role was spared while it owned the catalog or had a covering role. Once it sold the app, or that role was withdrawn, the next sync banned it for ever, with all that it had granted.

Both conditions were judged as of the sync. A fall now spares a key for good if either has held at any time since. A covering role that falls itself spares nobody.

A recovery can also lose the covering grant, while `resume` repeats the fall. So a sync bans nobody for a fall that was saved while the catalog was shut, once that has opened. The first fall's bans are repeated with it.

A second tester then showed that such keys kept the lots' copies of their fallen roles, also if a thief had given them. An owner's sweep now withdraws each fallen role whose holder it does not ban. Where its key cannot sign for the catalog alone, it does so in each lot that had the role before the fall, or fails. A grant can undo that, which a ban cannot. What such a key has granted stands until `app revoke` names it.

The tests are `a_fall_that_a_resumption_has_repeated_withdraws_its_roles_and_bans_no_holder` and `a_key_that_a_fall_has_spared_is_not_banned_after_a_handover_or_a_withdrawal`, with twins in TypeScript.
