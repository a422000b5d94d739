# A guest stayed free of its limits after the grant that lifted them had fallen

Scripts: `fallen-grant-still-lifts-guest-limits`
State: fixed

A model that tested apps found it. A grant by the guest's own inviter recorded nothing, and only cleared a flag on the invitation, which has an earlier number and so did not fall.

Such a grant is now kept apart, with its own number, and lifts the limits only while it stands. Recording it as a right would have changed how committed entries are judged. It costs 24 bytes for each policy in memory, and a row for each such guest.

The test is `a_guest_is_limited_again_once_the_grant_that_freed_it_has_fallen`.
