# An app's mark makes a plain reader of its catalog skip every listing

Scripts: `apps-mark-hides-listings-from-plain-reader`
State: open

A model that tested the clients found it, and no release had it. A program that stores its cursors with its results gets each entry exactly once.

A program keeps all its cursors in one table, by namespace. It reads an app, and then the catalog for the lots' names. The second reader gets none of three listings, and no error. Under 0.5.0 it gets all.

`batch.cursors` now holds `ID:NUMBER:listed` under the catalog's own ID, and the changelog says to store it. A plain read takes that mark for a place that is ahead (`Cursor::is_ahead`), and starts after it.
