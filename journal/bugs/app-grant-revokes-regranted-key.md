# An `app grant` revoked a key that had been granted anew

Scripts: `app-grant-revokes-regranted-key`
State: fixed

A model that tested the fixes to apps found it, and no release had it. A desk's role in the app had fallen, and the owner made it an inviter of one lot. The next `app grant` of another key revoked it there for ever.

Any grant of a fallen role by the lot's owner passed for a copy. Now one that follows the lot's own ban of the issuer does not, since bans are copied first. Nor does one that is stamped over ten minutes outside the original's life. A creation that finds it has raced such a ban still takes its own late grants for copies.

The test is `a_key_whose_role_has_fallen_can_be_granted_anew_or_banned_by_an_admin`.
