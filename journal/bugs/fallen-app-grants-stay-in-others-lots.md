# A banned owner's app grants stood in other keys' lots

Scripts: `fallen-app-grants-stay-in-others-lots`
State: fixed

A model that tested apps found it. A copy of a role has its copier as issuer, so it did not fall when the key that made the original was banned with `--grants fall`.

No entry can make one grant fall, so the ban now revokes the holder in such a lot, for ever. It spares a key whose role a trusted owner has granted too. Where the banned key was itself the copier, the roles that still stand in the app are copied anew.

The role that an owner's `invite --app` gives itself also outlasted a rotation. New lots now get it only while that key owns the catalog.

The test is `a_former_owners_app_grants_fall_wherever_they_were_copied`.
