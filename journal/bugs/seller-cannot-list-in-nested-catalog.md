# A seller could not list a lot in a catalog that another app lists

Scripts: none, since [its script is retired](../app-scripts.md)
State: fixed

A model that tested the fixes to apps found it, and no release had it. A creation first cleared the catalog's `app` setting, which a seller may not do. Now only an owner or admin tries.

The test is `a_writer_neither_makes_a_lot_a_catalog_nor_needs_a_say_in_a_catalogs_policy`.
