# An app's guest could write to a catalog that the app listed

Scripts: none
State: fixed

A model that tested apps found it. Nodes know a catalog only by an `AppGrant`, so one with no roles took the outer app's invitations.

Clients now clear the `app` setting of a namespace whose first data is a creation's listing, and of any catalog before they list in it. Marking every catalog would have added an entry to each, which readers of 0.4.0 cannot decode.

A catalog that was filled by hand, or whose listings are all trimmed, is recognised only at its next creation. The test is `an_apps_invitation_counts_in_no_catalog_that_the_app_lists`.
