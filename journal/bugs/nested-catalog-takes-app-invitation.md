# An app's guest could write to a catalog that the app listed

Scripts: `nested-catalog-takes-app-invitation`
State: fixed

A model that tested apps found it. Nodes know a catalog only by an `AppGrant`, so one with no roles took the outer app's invitations.

Clients now clear the `app` setting of a namespace in whose first 256 entries an owner or admin has listed another, and such a key clears it before it lists. Marking every catalog would have added an entry to each, which readers of 0.4.0 cannot decode.

A catalog with no roles that only sellers have filled is recognised only at its owner's next creation there. The test is `an_apps_invitation_counts_in_no_catalog_that_the_app_lists`.

In 0.6.0 the guest could enter again, and the script was weakened to allow that. [The catalog's mark](../ordering-sweeps.md#the-catalogs-mark) now keeps it out, and the script has its strict form back.
