# A writer of a catalog can draw the owner's other namespaces into the app

Scripts: `catalog-writer-gains-vault`
State: fixed

A model that tested apps found it. A key that may only write to the catalog lists the ID of the owner's private namespace under a lot's name. The owner's next `app grant` gives that key its role there, and it reads and writes.

From reading, every listing counts, whoever signed it, and nothing in a namespace says that it has joined an app.

Five places parsed listings, and none asked who had signed one. Each language now has one reader of catalogs. A listing counts only if its signer owns the catalog, or if the ID follows from that signer and the listed name, which needs no further read. Asking each listed namespace for its present owners would have cost a policy read for each.
