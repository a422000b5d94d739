# No admin could ban a demoted admin from an app

Scripts: `demoted-admin-escapes-app-ban`
State: fixed

A model that tested 0.6.0 found it. A key counted as an admin for ever, in the app and in each lot, although that role had been withdrawn. So `app revoke` by a moderator failed, and sweeps passed over its revocation in silence.

A withdrawal now ends that protection. What the key granted as an admin still falls only by an owner's ban, as in any namespace.

It is tested by `an_admin_bans_a_demoted_admin_but_not_its_guests`, which is also in `vectors/apps.json`. It costs nothing.
