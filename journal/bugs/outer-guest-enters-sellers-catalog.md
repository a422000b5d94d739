# An app's guest can list lots in a nested catalog where only sellers have listed

Scripts: `outer-guest-enters-sellers-catalog`
State: fixed

A model that tested the fixes to apps found it. An app's invitations are for its lots, and its guests must not list namespaces in a catalog that it lists. docs/rooms.md promises that for a catalog whose owner has listed a namespace.

A house listed a private catalog, in which a seller had listed a lot. After the house's first `invite --app`, the guest listed a namespace of its own there, and `app list` showed it. It showed in 2 of 2 runs, and not when the owner had listed a lot first. With `--late` the owner lists a lot after 300 other entries, which is the case that the manual promises. That showed too. 0.5.0 also lets the guest in.

Clients counted only a listing by an owner or admin, only in the first 256 kept entries, and not one that was made again after a trim.

They now read the whole namespace before they let guests in. A seller's listing counts if it names the seller's own namespace, and the seller may write and read by a grant that is no copy of the app's. So an app's bidders still [cannot shut its guests out](first-bid-shuts-out-apps-guests.md).

An app's first inviter or admin now costs one read of each existing lot. Bans are sent before it. Marking each catalog instead would have shifted its numbers, and a seller cannot make a mark.

The tests are `an_apps_invitation_counts_in_no_catalog_that_only_sellers_have_filled`, `a_catalog_is_known_by_a_late_listing_or_one_that_was_made_again`, and one in `app.test.ts`.

In 0.6.0 the guest could enter again, and the script was weakened to allow that. [The catalog's mark](../ordering-sweeps.md#the-catalogs-mark) now keeps it out, and the script has its strict form back.
