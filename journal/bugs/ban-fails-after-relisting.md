# `app revoke` goes on exiting 5 once another home's listing has been trimmed

Scripts: none
State: open

A model that worked on apps' rights found it. The ban reaches every listed lot, and says that it may have missed others, even when each seller has listed its lot again.

The trimmed entry is gone, so nothing shows which lot it named. A new listing could say which entry it replaces, but any seller could claim another's, and the ban would then succeed without reaching that lot. A needless failure is the safer answer.

The ignored test is `a_ban_succeeds_once_each_trimmed_listing_is_made_again`.
