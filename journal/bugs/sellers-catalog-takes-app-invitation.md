# An app's guest can write to a listed catalog that only sellers have filled

Scripts: none
State: open after a failed attempt

This is what [the first fix](nested-catalog-takes-app-invitation.md) leaves. Taking any writer's listing as the mark of a catalog [let a bidder shut out a lot's guests](first-bid-shuts-out-apps-guests.md). A cure needs a mark that the catalog's owner makes. Any `app grant` there is one.

The ignored test is `an_apps_invitation_counts_in_no_catalog_that_only_sellers_have_filled`.
