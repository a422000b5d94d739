# A refused `app grant` reached later lots

Scripts: `refused-app-grant-reaches-later-lots`
State: fixed

A model that tested apps found it. The list held a banned key. The catalog saved it in silence, and each lot refused it, so only later lots got the other keys.

Such a grant is now refused before anything is sent. A key that only one lot has revoked is left out there, and no longer keeps the rest of the list out. The test is `a_grant_that_names_a_banned_key_changes_nothing`.
