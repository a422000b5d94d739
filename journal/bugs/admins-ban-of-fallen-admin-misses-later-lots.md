# An admin's ban of a fallen admin missed later lots

Scripts: `admins-ban-of-fallen-admin-misses-later-lots`
State: fixed

A model that tested the fixes to apps found it, and no release had it. A moderator banned a thief whose role as admin had fallen. The command exited 0, and the thief bid in the next lot.

An admin's revocation is no ban of an admin, and that rule counted fallen roles too. It now counts those that stood at the revocation. A ban that would not count is `not_entitled` in the catalog.

The test is `a_key_whose_role_has_fallen_can_be_granted_anew_or_banned_by_an_admin`.
