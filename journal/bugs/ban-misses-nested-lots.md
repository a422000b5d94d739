# An app's ban does not reach the lots of a catalog that it lists

Scripts: `ban-misses-nested-lots`
State: open

The model that wrote [the catalog's mark](../ordering-sweeps.md#the-catalogs-mark) named it. A sweep gives its bans to a listed catalog and exits 0, but does not go on into that one's list. The banned key can write to the inner lots until their own app is synced. No fix has been tried.
