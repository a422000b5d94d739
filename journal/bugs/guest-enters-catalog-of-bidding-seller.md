# An app's guest can list in a nested catalog whose seller also bids in the app

Scripts: none, since [its script is retired](../app-scripts.md)
State: fixed

A model that tested the clients found it. Listed namespaces take an app's invitations, except catalogs that hold roles or listings.

A seller with `writer,reader` in a nested catalog lists a lot there. The house gives that key the same roles in its app, and then invites a guest. The guest lists a namespace of its own in the catalog.

This is a case that [the fix for sellers' catalogs](outer-guest-enters-sellers-catalog.md) misses. `Rights::is_seller` takes a grant for a copy whenever the app gives that key the same role, even if the catalog's grant came first.

A grant that is stamped before the app's is now no copy. The test is `a_seller_is_a_key_that_a_namespace_itself_lets_write_and_read`.
