# A lost leave of a catalog was repeated for the whole app

Scripts: none
State: fixed

A model that read the journal of 0.6.0 found it. Only an owner's withdrawal in a catalog counts for the app. A key left the catalog, and a recovery lost that. `resume` repeated it as the owner, so the key lost its roles in every lot. An admin's withdrawal went the same way.

The repeat names its original by its hash. That hash now ends in eight zeros if no owner signed the original, and the clients give such a repeat no rank in the app. A new kind of original would have ended readers of 0.6.0, which still count the repeat for the app. A repeat that 0.6.0 made is known by the other 24 bytes, and is not made again.

A lost revocation [has a mark of its own](lost-revocation-bans-from-app.md).

The test is `test_a_lost_leave_of_a_catalog_is_not_repeated_for_its_app`, in each language.
