# A stranger's listing makes every ban exit 5

Scripts: none
State: open

A model that worked on [apps' rights](../app-scripts.md) noted it. A key that may write to a catalog lists a private namespace of its own. Each ban then reaches every real lot, names that namespace as foreign, and exits 5.

That is the safe answer. In earlier releases sellers listed their lots in just this way, and a ban that passed over one would be told as whole. The entry does not show which of the two it is, so only the owner could say, by a new kind of listing that disowns it. That has not been built.
The manual says to let no other key write to a catalog. The ignored test is `a_ban_succeeds_beside_a_listing_by_a_key_that_is_banned_itself`.
