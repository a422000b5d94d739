# A lot that takes an app's guests keeps them when a seller makes it a catalog

Scripts: none
State: fixed, since [an app holds only what its owner lists](../owners-of-an-app.md). The rest of this page describes `09b51ef6`.

This is what [looking for sellers' listings](outer-guest-enters-sellers-catalog.md) leaves. An empty namespace that its owner lists in an app is a lot by every sign, and takes the app's guests. A seller who then lists in it may not change its policy.

Refusing that seller [broke plain use](seller-cannot-list-in-nested-catalog.md), and letting any writer clear the setting would [let a bidder shut guests out](first-bid-shuts-out-apps-guests.md). Only the owner knows which it is: a seller's first listing and a bidder's imitation leave the same entries, so no new rank or rule can tell them apart. Its own creation there, or any `app grant`, ends the fault.

For the same reason, a public catalog whose sellers are only writers passes for a lot. And a bidder whom a lot has itself made writer and reader can pass for a seller, until the app's first inviter.

The ignored test is `an_apps_invitation_counts_in_no_lot_that_a_seller_then_makes_a_catalog`.
