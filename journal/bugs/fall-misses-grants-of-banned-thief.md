# An app's fall missed the grants of a key that was banned before

Scripts: `fall-misses-grants-of-banned-thief`
State: fixed

A model that tested the fixes to apps found it. A thief was banned with its grants standing. Its own role then fell in the app, yet its friend went on bidding in a lot that held a copy of that role.

The search for fallen copies looked only at present rights, and a revoked key has none. It now tightens such a revocation to a fall.

The test is `a_fall_reaches_the_grants_of_a_key_that_was_banned_before`.
